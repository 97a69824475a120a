//! What one token leaves with the gateways for the next.
//!
//! Two survivors need never have met, and the second may have an empty disk. But every token needs the gateways.
//! If they all forget, the arbiter's own count stands.

use baton_model::{Epoch, LocalTime, SanityLimit};
use serde::{Deserialize, Serialize};

/// The epoch that is as far along its range as a number that keeps generations above so many bits.
pub(crate) fn as_epoch(number: u64, generation_shift: u32) -> Epoch {
    Epoch(number >> (generation_shift - Epoch::of_generation(1).0.trailing_zeros()))
}

/// The highest numbers that were used without a majority's say. Each only rises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Landmarks {
    /// The latest reseed that any copy has heard of. The next goes above it, even if it was made up.
    pub reseed: u32,
    /// The number under which the last survivor wrote. The next goes above that too.
    pub token: u32,
}

impl Landmarks {
    pub(crate) fn join(self, other: Self) -> Self {
        Self { reseed: self.reseed.max(other.reseed), token: self.token.max(other.token) }
    }

    /// The higher of the two, on the scale of a [`SanityLimit`].
    pub(crate) fn height(self) -> Epoch {
        Epoch::of_generation(self.reseed.max(self.token).min(Epoch::LAST_GENERATION + 1))
    }

    /// Takes another node's, if they leave room for the next.
    pub(crate) fn hear(&mut self, now: LocalTime, limit: &mut SanityLimit, theirs: Self) {
        limit.extend_to(self.height());
        if limit.admits(now, theirs.height()) {
            *self = self.join(theirs);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_that_leave_no_room_are_not_kept() {
        let (mut ours, now) = (Landmarks::default(), LocalTime::default());
        let mut limit = SanityLimit::new(Epoch::NONE, now);
        for (reseed, token) in [(u32::MAX, 0), (1 << 28, 0), (0, u32::MAX), (7, 0), (1, 9)] {
            ours.hear(now, &mut limit, Landmarks { reseed, token });
        }
        assert_eq!(ours, Landmarks { reseed: 7, token: 9 });
    }
}
