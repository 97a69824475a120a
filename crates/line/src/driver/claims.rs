//! The epochs that this copy has claimed.

use baton_model::{Epoch, LocalTime};

/// Our newest claim, and those that led up to it with no other copy's round in between.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Claims {
    first: Epoch,
    pub newest: Epoch,
    /// When we first made the newest known. A starting gateway can learn it from the voters, long
    /// before we send it as a fence.
    pub announced_at: LocalTime,
}

impl Claims {
    /// We are about to make this epoch known.
    pub fn announce(&mut self, epoch: Epoch, now: LocalTime) {
        if epoch > self.newest {
            let follows = epoch == self.newest.next_for(epoch.owner());
            let first = if follows { self.first } else { epoch };
            *self = Self { first, newest: epoch, announced_at: now };
        }
    }

    /// Whether no majority has elected another copy since this epoch of ours. A claim is for the
    /// round after any that a majority of voters has promised, so we would have had to skip one.
    pub fn are_unbroken_since(&self, epoch: Epoch) -> bool {
        self.first <= epoch
    }
}
