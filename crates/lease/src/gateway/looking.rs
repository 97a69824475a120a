//! What a gateway asks, and of whom, to learn whether its holder is still there.
//!
//! A holder can fail at any moment, and a scan would find that out only when its command is already due. So one
//! gateway also looks between scans. Most takeovers are then over before the next, and cost no time at all.

use baton_model::{CopyId, LocalTime, Stamp, Takeover};

use super::watch::Question;
use super::{Audience, Gate};
use crate::{Message, figures};

impl Gate {
    /// Call this with each scan. Only the line's first gateway looks, and only where haste can gain something.
    pub(super) fn plan_a_look(&mut self, now: LocalTime) {
        let is_of_use = self.out.roster.gateway_ids().next() == Some(self.me)
            && self.out.takeover == Takeover::Fence
            && !self.fence.is_token()
            && !self.network_is_narrow();
        let after = figures::look_after(self.watch.patience.alone(), self.out.timing.cycle);
        self.look_at = if is_of_use { after.map(|after| now + after) } else { None };
    }

    /// Asks what is due. Returns who should be sent a scan or a report.
    pub(super) fn step_watch(&mut self, now: LocalTime) -> Option<Audience> {
        if self.look_at.take_if(|at| now >= *at).is_some() {
            self.look(now, Question::Look);
        }
        let next = self.watch.try_again(now)?;
        // With no holder there is nobody to ask, and each sibling finds that out by itself.
        if self.has_a_holder(now) {
            if next.also_looks || self.unanswered.is_none() {
                self.out.send(self.fence.owner(), Message::Look(self.out.stamp(now)));
            }
            for sibling in self.out.roster.gateway_ids() {
                if next.tells_the_siblings && sibling != self.me {
                    self.out.send(sibling, Message::Doubt(self.fence));
                }
            }
        }
        let needs_a_command = self.unanswered.is_some() || !self.is_served(now);
        match (next.complains, next.repeats_the_scan && needs_a_command) {
            (true, true) => Some(Audience::Everyone),
            (true, false) => Some(Audience::Standbys),
            (false, true) => Some(Audience::Holder),
            (false, false) => None,
        }
    }

    pub(super) fn look(&mut self, now: LocalTime, question: Question) {
        if self.has_a_holder(now) && self.watch.expect_a_word(now, question) {
            self.out.send(self.fence.owner(), Message::Look(self.out.stamp(now)));
        }
    }

    pub(super) fn handle_present(&mut self, now: LocalTime, from: CopyId, asked: Stamp) {
        let Some(took) = asked.age(self.out.boot, now) else { return };
        self.watch.patience.note_present(now, now - took);
        if from == self.fence.owner() && self.is_served(now) {
            let command_is_owed = self.unanswered.is_some();
            self.owes_news |= self.watch.hear_it_is_present(now, now - took, command_is_owed);
        }
    }

    fn has_a_holder(&self, now: LocalTime) -> bool {
        self.window.is_some() || self.since_heartbeat(now).is_some()
    }
}
