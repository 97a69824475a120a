//! A copy whose points cannot catch up, for want of an absent copy or of a sync, may still lend its vote.
//!
//! It is certain of the epoch, so its vote is as safe as any. It never stands for the line, and it
//! answers no client. Control goes on from the state that the gateways hold, on settings that no
//! majority confirms, so the vote is of use only for `max_settings_age`. After that it would just
//! keep a holder that computes nothing in the way of the arbiter's token.
//!
//! A survivor's steps count as confirmed, though it may lack saved writes. So stand-ins can follow one
//! only together with enough copies that have caught up to bring those.

use std::time::Duration;

use baton_model::{Copies, Epoch, LocalTime, Now, Roster};

use super::Elector;
use super::detector::Detector;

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

    pub(super) fn would_stand_in(&self, now: LocalTime) -> bool {
        self.stand_in == StandIn::Willing && !self.would_unseat_a_survivor(now)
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
        (now < until && !self.would_unseat_a_survivor(now)).then(|| until - now)
    }

    /// A survivor that drives is left alone: it can take writes, and a majority that rests on us, or has no leader, cannot.
    pub(super) fn would_unseat_a_survivor(&self, now: LocalTime) -> bool {
        let fence = self.detector.newest_fence();
        fence.is_token() && self.may_drive_on(now, fence)
    }

    /// Whether the survivor may still drive on this token, for all that we hear from the gateways.
    pub(super) fn may_drive_on(&self, now: LocalTime, token: Epoch) -> bool {
        self.detector.newest_fence() < token
            || !self.out.roster.gateways.without(self.detector.abandoned(now)).is_empty()
    }

    pub(super) fn may_vote(&self, now: LocalTime) -> bool {
        self.is_caught_up || self.standing_in_for(now).is_some()
    }
}

/// Whether these backers, which have caught up, have every saved write that the last survivor can have lacked.
/// A whole majority always has.
pub(super) fn make_up_for_a_survivor(
    mut backers: Copies,
    detector: &Detector,
    roster: Roster,
) -> bool {
    let last = [detector.newest_fence(), detector.newest_obeyed()];
    last.into_iter().find(|epoch| epoch.is_token()).is_none_or(|token| {
        backers.insert(token.owner());
        roster.voters.are_witnesses(backers)
    })
}
