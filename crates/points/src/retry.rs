//! When to ask again.

use std::time::Duration;

use baton_model::LocalTime;

const LONGEST_DELAY: Duration = Duration::from_millis(200);

/// A timer that backs off: quick after one lost message, cheap when nobody is there.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Retry {
    at: LocalTime,
    delay: Duration,
}

impl Retry {
    pub fn after(now: LocalTime, delay: Duration) -> Self {
        Self { at: now + delay, delay }
    }

    pub fn at(self) -> LocalTime {
        self.at
    }

    /// Makes it due at once.
    pub fn hasten(&mut self) {
        self.at = LocalTime::default();
    }

    /// Says whether it is time, and if so sets the next one.
    pub fn fire(&mut self, now: LocalTime) -> bool {
        let due = now >= self.at;
        if due {
            *self = Self::after(now, (self.delay * 3 / 2).min(LONGEST_DELAY));
        }
        due
    }
}
