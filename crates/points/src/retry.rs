//! When to ask again.

use std::time::Duration;

use baton_model::LocalTime;

/// Backing off stops here, unless the network itself is slower.
const LONGEST_BACKOFF: Duration = Duration::from_millis(200);

/// What we wait for an answer: never less than a disk may need, nor so long that a write runs out
/// of tries.
const TIMEOUT: (Duration, Duration) = (Duration::from_millis(40), Duration::from_millis(350));

/// The least that we wait for the first copies asked. Less would mostly catch the scheduler.
const LEAST_HEDGE: Duration = Duration::from_millis(5);

/// A round trip is the mean of about so many, or of as many as there have been.
const MEAN_SAMPLES: u32 = 8;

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

    /// For a question that has now gone to everybody, so that only a loss could make a repeat worth while.
    pub fn wait_at_least(&mut self, now: LocalTime, delay: Duration) {
        *self = Self::after(now, self.delay.max(delay));
    }

    /// Says whether it is more than `grace` past its time, and if so sets the next one.
    pub fn fire(&mut self, now: LocalTime, grace: Duration) -> bool {
        let due = now >= self.at + grace;
        if due {
            *self = Self::after(now, (self.delay * 3 / 2).min(LONGEST_BACKOFF).max(self.delay));
        }
        due
    }
}

/// The smoothed time that other copies take to answer. To ask again before an answer can have come adds
/// load just when the network is slow.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RoundTrip {
    mean: Duration,
    samples: u32,
}

impl RoundTrip {
    pub fn sample(&mut self, round_trip: Duration) {
        self.samples = (self.samples + 1).min(MEAN_SAMPLES);
        self.mean = (self.mean * (self.samples - 1) + round_trip.min(TIMEOUT.1)) / self.samples;
    }

    pub fn mean(self) -> Duration {
        self.mean
    }

    /// Whether answers show no sign of a queue, at a disk or in the network.
    pub fn is_quick(self) -> bool {
        self.mean < LEAST_HEDGE
    }

    /// When to ask the other copies too.
    pub fn hedge(self) -> Duration {
        (self.mean * 2).clamp(LEAST_HEDGE, TIMEOUT.1)
    }

    /// When to ask the same copy again.
    pub fn timeout(self) -> Duration {
        (self.mean * 2).clamp(TIMEOUT.0, TIMEOUT.1)
    }
}
