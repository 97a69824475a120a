//! What gives a rack's outputs their safe state when its gateways have gone.

use std::time::{Duration, Instant};

/// It is armed by its first food, and again by the first after each trip.
pub struct Watchdog {
    /// How long it may go unfed.
    pub time: Duration,
    fed_at: Option<Instant>,
}

impl Watchdog {
    pub(crate) fn new(time: Duration) -> Self {
        Self { time, fed_at: None }
    }

    pub(crate) fn feed(&mut self) {
        self.fed_at = Some(Instant::now());
    }

    /// It cannot trip before then, however it is fed meanwhile.
    pub(crate) fn holds_until(&self, now: Instant) -> Instant {
        self.fed_at.unwrap_or(now) + self.time
    }

    pub(crate) fn trips(&mut self, now: Instant) -> bool {
        self.fed_at.take_if(|at| now - *at > self.time).is_some()
    }
}
