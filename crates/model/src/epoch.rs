//! Epochs: the fencing tokens that order one holder after another.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{CopyId, Roster};

const COPY_BITS: u32 = 3;
const GENERATION_SHIFT: u32 = 36;

/// An era is far shorter than a ceiling's headroom, so that to open one waits for no disk.
const ERA_ROUNDS: u64 = 1 << 10;
/// The last rounds of each era. They let a token be replaced every hour for ten days.
const TOKEN_ROUNDS: u64 = 1 << 8;

/// From high bits to low: the arbiter's *generation*, a *round* and the copy that owns the epoch.
///
/// No two copies can draw the same epoch, whatever they forget. The rounds are grouped in *eras*. The
/// last rounds of each belong to the arbiter's tokens, so a majority that opens the next era is above
/// them without having heard of any. A reseed opens a generation. Its round 0 counts as a token's, since stored
/// epochs may be such.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Epoch(pub u64);

impl Epoch {
    /// Before any holder.
    pub const NONE: Self = Self(0);

    /// The last generation whose epochs stay below 2^53, so that JSON carries them exactly.
    pub const LAST_GENERATION: u32 = (1 << (53 - GENERATION_SHIFT)) - 1;

    /// The lowest epoch of a generation.
    pub const fn of_generation(generation: u32) -> Self {
        Self((generation as u64) << GENERATION_SHIFT)
    }

    /// The epoch of a token that opens `generation` for `survivor`.
    pub fn of_token(generation: u32, survivor: CopyId) -> Self {
        Self(Self::of_generation(generation).0 | u64::from(survivor.0))
    }

    /// The epoch of `copy` in the first of a majority's rounds after this one.
    pub fn next_for(self, copy: CopyId) -> Self {
        self.rounds_later(1).past_tokens().owned_by(copy)
    }

    /// The epoch of the first token above this one, unless its era has no room for another.
    pub fn next_token_for(self, survivor: CopyId) -> Option<Self> {
        let first = self.era_start().rounds_later(ERA_ROUNDS - TOKEN_ROUNDS);
        let next = self.rounds_later(1).max(first);
        (next < self.next_era()).then(|| next.owned_by(survivor))
    }

    /// How many more tokens fit in its era, above it.
    pub fn tokens_left(self) -> u64 {
        ((self.next_era().0 - self.rounds_later(1).0) >> COPY_BITS).min(TOKEN_ROUNDS)
    }

    /// This epoch if a majority can draw it, and otherwise the lowest above it that one can.
    pub fn past_tokens(self) -> Self {
        match self {
            _ if self.opens_generation() => self.rounds_later(1),
            _ if self.is_token() => self.next_era().past_tokens(),
            _ => self,
        }
    }

    /// The lowest epoch of the era after this one.
    pub fn next_era(self) -> Self {
        self.era_start().rounds_later(ERA_ROUNDS)
    }

    fn era_start(self) -> Self {
        Self(self.0 - self.0 % (ERA_ROUNDS << COPY_BITS))
    }

    /// The epoch of `copy` in this round.
    pub fn owned_by(self, copy: CopyId) -> Self {
        Self(self.rounds_later(0).0 | u64::from(copy.0))
    }

    /// The lowest epoch that is `rounds` after this one.
    pub fn rounds_later(self, rounds: u64) -> Self {
        Self(((self.0 >> COPY_BITS) + rounds) << COPY_BITS)
    }

    /// The only copy that can hold this epoch.
    pub fn owner(self) -> CopyId {
        CopyId((self.0 % (1 << COPY_BITS)) as u8)
    }

    /// The number of the last token whose reseed opened a generation before this epoch was drawn.
    pub fn generation(self) -> u32 {
        (self.0 >> GENERATION_SHIFT) as u32
    }

    /// Whether a token, and not a majority, stands behind this epoch.
    pub fn is_token(self) -> bool {
        self.opens_generation() || self >= self.era_start().rounds_later(ERA_ROUNDS - TOKEN_ROUNDS)
    }

    /// Whether it is that of a token which outranks all earlier epochs, whatever they were.
    pub fn opens_generation(self) -> bool {
        self.generation() > 0 && self == Self::of_token(self.generation(), self.owner())
    }
}

/// The *ceiling* as one copy's log has it: an epoch that is saved ahead of need, below which voters may sign.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LoggedCeiling {
    /// The highest that is committed.
    pub epoch: Epoch,
    /// The log's branch. A later one may have given a ceiling up.
    pub branch: u64,
    /// Whether the log has every entry that was committed before the copy started.
    pub is_current: bool,
}

impl Roster {
    /// Whether a copy that this line has, or has had, could have drawn `epoch`.
    pub fn could_draw(self, epoch: Epoch) -> bool {
        epoch.0 < 1 << 53 && epoch.owner().0 < self.seats.0
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rivals_draw_different_epochs_above_the_same_one() {
        let old = Epoch::NONE.next_for(CopyId(4));
        let (a, b) = (old.next_for(CopyId(0)), old.next_for(CopyId(1)));
        assert!(old < a && a < b);
        assert_eq!((a.owner(), b.owner()), (CopyId(0), CopyId(1)));
    }

    #[test]
    fn a_majority_that_is_told_of_a_generations_last_round_draws_no_tokens_epoch() {
        let last = Epoch(Epoch::of_generation(64).0 - 1);
        assert!(last < last.next_for(CopyId(0)) && !last.next_for(CopyId(0)).is_token());
    }

    #[test]
    fn the_next_era_outranks_every_token_of_this_one() {
        let held = Epoch(8_201);
        let next = |epoch: &Epoch| epoch.next_token_for(CopyId(2));
        let tokens: Vec<_> = std::iter::successors(next(&held), next).collect();
        assert_eq!(tokens.len() as u64, TOKEN_ROUNDS);
        for token in tokens {
            assert!(token.is_token() && held < token && token < held.next_era());
            assert_eq!(token.next_for(CopyId(0)), held.next_era());
        }
    }

    #[test]
    fn a_token_outranks_its_past_and_a_majority_outranks_the_token() {
        let token = Epoch::of_token(1, CopyId(2));
        let after = token.next_for(CopyId(0));
        assert!(Epoch::NONE.rounds_later(1 << 32) < token && token < after);
        assert!(token.is_token() && !after.is_token() && !Epoch::NONE.is_token());
        assert!(
            Epoch::of_token(Epoch::LAST_GENERATION, CopyId(4)).rounds_later(1 << 32).0 < 1 << 53
        );
    }
}
