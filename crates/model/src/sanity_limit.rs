//! How high a number from another node is believed.
//!
//! Epochs and the counters of versions only rise, and every node goes on from the highest that it has
//! heard of. So one message with the highest of all would leave no room for the next takeover or write,
//! for ever. A fixed limit does not help, because the limit is then the highest of all.
//!
//! So the range has two halves. Any number in the lower half is believed, since a node that was away
//! can be that far behind. The upper half is believed only bit by bit, as time passes: far faster
//! than a line uses numbers, and so slowly that it takes 45 days of lies to reach the end.

use std::time::Duration;

use crate::{Epoch, LocalTime};

const GENERATION: u64 = Epoch::of_generation(1).0;
const END: u64 = Epoch::of_generation(Epoch::LAST_GENERATION + 1).0;

/// A token is the longest honest step, and nobody grants them faster than this for long.
const TIME_FOR_A_GENERATION: Duration = Duration::from_secs(60);

/// Leaves room for a token straight after a lie.
const MOST_SAVED_UP: u64 = 2 * GENERATION;

/// One node's limit on what it believes, on the scale of epochs.
#[derive(Clone, Debug)]
pub struct SanityLimit {
    believed: u64,
    /// How much further it may move at once.
    saved_up: u64,
    counted_at: LocalTime,
}

impl SanityLimit {
    /// The first number that is not believed outright.
    pub const HALFWAY: Epoch = Epoch(END / 2);

    /// That of a node which has just started, with `ours` on its disk.
    pub fn new(ours: Epoch, now: LocalTime) -> Self {
        Self { believed: ours.max(Self::HALFWAY).0, saved_up: MOST_SAVED_UP, counted_at: now }
    }

    /// Takes a number that we hold already.
    pub fn extend_to(&mut self, ours: Epoch) {
        self.believed = self.believed.max(ours.0);
    }

    /// Whether to believe `theirs`. If not, it is a little nearer the next time, so that a node can
    /// follow others that have been lied to for longer.
    pub fn admits(&mut self, now: LocalTime, theirs: Epoch) -> bool {
        if theirs.0 > self.believed {
            let passed = now - std::mem::replace(&mut self.counted_at, now);
            let earned = GENERATION as f64 * passed.div_duration_f64(TIME_FOR_A_GENERATION);
            self.saved_up = self.saved_up.saturating_add(earned as u64).min(MOST_SAVED_UP);
            let step = (theirs.0 - self.believed).min(self.saved_up);
            (self.believed, self.saved_up) = (self.believed + step, self.saved_up - step);
        }
        theirs.0 <= self.believed && theirs.0 < END
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn minute(minutes: u64) -> LocalTime {
        LocalTime::default() + Duration::from_secs(60 * minutes)
    }

    #[test]
    fn a_node_with_an_empty_disk_believes_any_honest_line_at_once() {
        assert!(SanityLimit::new(Epoch::NONE, minute(0)).admits(minute(0), SanityLimit::HALFWAY));
    }

    #[test]
    fn after_a_month_of_lies_there_is_room_to_go_on() {
        let mut sanity_limit = SanityLimit::new(Epoch::NONE, minute(0));
        let month = 31 * 24 * 60;
        assert!((0..month).all(|at| !sanity_limit.admits(minute(at), Epoch(END - 1))));
        let worst = Epoch(sanity_limit.believed);
        assert!(sanity_limit.admits(minute(month), worst.rounds_later(1 << 20)));
        assert!(worst.generation() < Epoch::LAST_GENERATION - 20_000);
    }

    #[test]
    fn a_node_that_missed_the_lies_follows_in_the_time_that_they_took() {
        let mut sanity_limit = SanityLimit::new(Epoch::NONE, minute(0));
        let theirs = Epoch(SanityLimit::HALFWAY.0 + MOST_SAVED_UP + 10 * GENERATION);
        assert_eq!((0..).find(|&at| sanity_limit.admits(minute(at), theirs)), Some(10));
    }
}
