//! How far a watcher is behind its copy. There is no I/O here.

use std::time::{Duration, Instant};

/// Two clocks may each be 10% out. So a watcher that has to wait for an event takes up to this share
/// of the wait for drift. One with a queue does not wait, and is excused nothing.
const DRIFT_DIVISOR: u32 = 4;

#[derive(Debug)]
pub(super) struct Lag {
    /// What the last event said of when it was sent.
    sent: Duration,
    /// When that was on our clock.
    sent_at: Instant,
}

impl Lag {
    /// For a watch whose first event is sent now.
    pub fn new(now: Instant) -> Self {
        Self { sent: Duration::ZERO, sent_at: now }
    }

    pub fn hear(&mut self, now: Instant, sent: Duration, waited: Duration) {
        let interval = sent.saturating_sub(self.sent);
        let step = interval + waited.min(interval) / DRIFT_DIVISOR;
        (self.sent, self.sent_at) = (sent, self.sent_at + step.min(self.at(now)));
    }

    /// The age of the last event.
    pub fn at(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.sent_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The lag after 100 events that say that they are 200 ms apart.
    fn lag_ms(read_every_ms: u64, waits_ms: u64) -> u128 {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut lag = Lag::new(start);
        for n in 1..=100 {
            lag.hear(start + ms(n * read_every_ms), ms(n * 200), ms(waits_ms));
        }
        lag.at(start + ms(100 * read_every_ms)).as_millis()
    }

    #[test]
    fn a_slow_reader_falls_behind_and_a_drifting_clock_does_not() {
        assert_eq!(lag_ms(220, 0), 2_000);
        assert_eq!(lag_ms(240, 230), 0);
        assert_eq!(lag_ms(160, 150), 0);
        assert_eq!(lag_ms(400, 400), 15_000, "nor is a slow link taken for drift");
    }
}
