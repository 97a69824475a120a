//! The newest epoch that this copy has claimed.

use baton_model::{Epoch, LocalTime};

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Claim {
    pub epoch: Epoch,
    /// When we first made it known. A starting gateway can learn it from the voters, long before we
    /// send it as a fence.
    pub announced_at: LocalTime,
}

impl Claim {
    /// We are about to make this epoch known.
    pub fn announce(&mut self, epoch: Epoch, now: LocalTime) {
        if epoch > self.epoch {
            *self = Self { epoch, announced_at: now };
        }
    }
}
