//! Turns the time at which we give up into a reading of a copy's clock. There is no I/O here.

use std::time::{Duration, Instant};

use crate::FURTHEST_DEADLINE;

/// What a copy's clock had read by the time that its answer reached us.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    pub theirs: Duration,
    pub heard_at: Instant,
}

impl ClockReading {
    /// What their clock will have reached at `until`, if both run within 10%. A reading that is
    /// older than the wait itself would leave too little of it, and gives nothing.
    pub fn deadline(self, now: Instant, until: Instant) -> Option<Duration> {
        let (age, wait) = (now - self.heard_at, (until - now).min(FURTHEST_DEADLINE));
        (age <= wait).then(|| self.theirs + (age + wait) * 4 / 5)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_deadline_passes_on_a_slow_clock_before_its_client_gives_up() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let reading = ClockReading { theirs: ms(70_000), heard_at: start };
        let deadline = |now, until| reading.deadline(start + ms(now), start + ms(until));
        assert_eq!(deadline(1_000, 5_000), Some(ms(74_000)));
        assert_eq!(deadline(0, 3_600_000), Some(ms(118_000)));
        assert_eq!(deadline(5_000, 9_000), None);
    }
}
