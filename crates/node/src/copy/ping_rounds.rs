//! When a copy pings the other nodes' points ports and quiet ports.
//!
//! A ping costs a tenth of the wake-up that it causes. So a line's copies all ping at the same time of day, and each
//! node wakes once for them all. Nothing depends on that: with wrong wall clocks each link keeps its own time.

use std::time::Duration;

use baton_model::{Line, fingerprint_of_bytes};
use baton_wire::TRY_EVERY;

pub struct PingRounds {
    /// Keeps lines out of step, in microseconds.
    phase: u128,
    /// The number of the last round.
    last: u128,
}

impl PingRounds {
    pub fn of(line: &Line) -> Self {
        Self { phase: fingerprint_of_bytes(line.name.as_bytes()).into(), last: 0 }
    }

    /// Whether a round begins at this time of day.
    pub fn begins(&mut self, wall: Duration) -> bool {
        let number = (wall.as_micros() + self.phase) / TRY_EVERY.as_micros();
        std::mem::replace(&mut self.last, number) != number
    }

    pub fn until_next(&self, wall: Duration) -> Duration {
        let passed = (wall.as_micros() + self.phase) % TRY_EVERY.as_micros();
        TRY_EVERY - Duration::from_micros(passed as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copies_that_started_apart_begin_their_rounds_together_and_once_each() {
        let times = [1_000_007, 1_000_420].map(Duration::from_millis).map(|mut wall| {
            let mut rounds = PingRounds::of(&baton_model::example(3));
            while wall < Duration::from_secs(1_003) {
                assert!(rounds.begins(wall) && !rounds.begins(wall));
                wall += rounds.until_next(wall);
            }
            wall
        });
        assert_eq!(times[0], times[1]);
    }
}
