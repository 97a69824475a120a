//! What a gateway can tell a starting sibling about tokens that it has *not* heard of.
//!
//! A token may leave a gateway out, but only once the line has lost its majority and that gateway has been taken off
//! its devices. One that has seen neither would have had to co-sign.

use baton_model::{Epoch, LocalTime};

use super::Gate;
use crate::token;

impl Gate {
    /// The gateway reaches none of its actuators.
    pub fn handle_isolated(&mut self) {
        self.alibi_from = self.alibi_from.and(Some(Epoch(self.fence.0 + 1)));
    }

    /// A majority's lease is new to us.
    pub(super) fn note_renewal(&mut self, now: LocalTime, epoch: Epoch) {
        if self.lacks_a_majority(now) || self.alibi_from.is_none() {
            // A holder whose clock stood still goes on in the epoch that it had before the outage.
            self.alibi_from = self.alibi_from.max(Some(epoch.max(Epoch(self.renewed_in.0 + 1))));
        }
        (self.renewed_at, self.renewed_in) = (now, epoch);
    }

    /// Whether we have gone without a majority's new lease for so long that we would co-sign.
    pub(super) fn lacks_a_majority(&self, now: LocalTime) -> bool {
        now - self.renewed_at >= token::hold_off(&self.out.timing)
    }

    /// No token has left us out since this epoch began to drive.
    pub(super) fn alibi(&self, now: LocalTime) -> Option<Epoch> {
        let from = self.alibi_from?;
        if self.lacks_a_majority(now) { None } else { Some(from) }
    }
}
