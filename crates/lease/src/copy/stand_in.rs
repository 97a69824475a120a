//! A copy whose points cannot catch up, for want of an absent copy or of a sync, may still lend its vote.
//!
//! It is certain of the epoch, so its vote is as safe as any. It never stands for the line, and it
//! answers no client. Control goes on from the state that the gateways hold, on settings that no
//! majority confirms, so the vote is of use only for `max_settings_age`. After that it would just
//! keep a holder that computes nothing in the way of the arbiter's token.

use std::time::Duration;

use baton_model::{LocalTime, Now};

use super::Elector;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum StandIn {
    No,
    /// It will, once it knows the newest epoch.
    Willing,
    Until(LocalTime),
}

impl Elector {
    /// The copy's points have not caught up, and will not until an absent copy returns or a disk syncs.
    pub fn handle_points_held_up(&mut self, now: Now) {
        if self.stand_in == StandIn::No {
            self.stand_in = StandIn::Willing;
        }
        self.out.wake_at(now.local);
    }

    pub(super) fn would_stand_in(&self) -> bool {
        self.stand_in == StandIn::Willing && !self.would_unseat_a_survivor()
    }

    /// We have just learned the newest epoch.
    pub(super) fn begin_standing_in(&mut self, now: LocalTime) {
        if !self.is_caught_up {
            self.stand_in = StandIn::Until(now + self.out.timing.max_settings_age);
        }
    }

    /// For how much longer we stand in, if we do.
    pub(super) fn standing_in_for(&self, now: LocalTime) -> Option<Duration> {
        let StandIn::Until(until) = self.stand_in else { return None };
        (now < until && !self.would_unseat_a_survivor()).then(|| until - now)
    }

    /// A survivor is left alone: it can take writes, and a majority that rests on us cannot.
    fn would_unseat_a_survivor(&self) -> bool {
        self.detector.newest_fence().is_token()
    }

    pub(super) fn may_vote(&self, now: LocalTime) -> bool {
        self.is_caught_up || self.standing_in_for(now).is_some()
    }
}
