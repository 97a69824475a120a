//! A holder can fail at any moment, and a scan would find that out only when its command is already due. So one
//! gateway asks after it between scans. Most takeovers are then over before the next scan, and cost no time at all.

use baton_model::{LocalTime, NodeId, Takeover};

use super::Gate;
use crate::{Message, figures};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Look {
    None,
    Due(LocalTime),
    Unanswered,
}

impl Gate {
    /// Call this before each scan goes out. Only the line's first gateway looks, and only where haste can gain something.
    pub(super) fn plan_look(&mut self, now: LocalTime) {
        if self.look == Look::Unanswered {
            self.pulse.restore_repeats();
        }
        let cycle = self.out.timing.cycle;
        let is_of_use = self.out.roster.gateway_ids().next() == Some(self.me)
            && self.out.takeover == Takeover::Fence
            && cycle >= figures::LOOK_AHEAD * 2
            && !self.fence.is_token()
            && !self.network_is_narrow();
        self.look =
            if is_of_use { Look::Due(now + (cycle - figures::LOOK_AHEAD)) } else { Look::None };
    }

    pub(super) fn look_if_due(&mut self, now: LocalTime) {
        if !matches!(self.look, Look::Due(at) if now >= at) {
            return;
        }
        self.look = Look::None;
        if self.pulse.is_calm() && self.report(now).idle.is_some() {
            self.look = Look::Unanswered;
            self.out.send(self.fence.owner(), Message::Look);
            self.pulse.expect_answer(now);
        }
    }

    /// Repeats the look, if that is what is owed an answer. Says whether it did.
    pub(super) fn look_again(&mut self) -> bool {
        let is_owed = self.look == Look::Unanswered;
        if is_owed {
            self.out.send(self.fence.owner(), Message::Look);
        }
        is_owed
    }

    pub(super) fn handle_present(&mut self, from: NodeId) {
        if self.look == Look::Unanswered && from == self.fence.owner().into() {
            self.look = Look::None;
            self.owes_news |= self.pulse.relieve(false);
        }
    }
}
