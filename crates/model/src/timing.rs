//! The spans of time that a line runs by.

use std::time::Duration;

use serde::Serialize;

/// A line's timing. Every node of the line must have the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Timing {
    /// How often each gateway scans its inputs and expects a command.
    pub cycle: Duration,
    /// The longest that a voter's promise lasts, on the voter's clock.
    pub lease: Duration,
    /// How often the holder renews its lease.
    pub renew: Duration,
    /// How soon an unanswered renewal is asked again.
    pub retry: Duration,
    /// How far any clock's rate may be wrong, in percent.
    pub drift_percent: u32,
    /// The oldest scan from which a command may have been computed.
    pub max_input_age: Duration,
    /// How long outputs hold without a command, before the safe state.
    pub hold: Duration,
    /// How long a one-shot action, or an order, may wait to be accepted.
    pub action_deadline: Duration,
    /// How long control may run on settings that no majority has confirmed.
    pub max_settings_age: Duration,
}

impl Timing {
    /// How long an action or a start can take on a sound line: three cycles as any order, and three for
    /// a step and its commit at another gateway, and again at its own.
    pub fn interlocked_order(&self) -> Duration {
        self.cycle * 6 + self.retry
    }

    /// How long a lease may be used. Even on the slowest clock this ends before the promises
    /// behind it do on the fastest.
    pub fn usable_lease(&self) -> Duration {
        self.least_on_another_clock(self.lease)
    }

    /// For how long after the holder's last word a paired gateway keeps the only connection of a device.
    pub fn connection_kept_for(&self) -> Duration {
        (self.lease / 2).max(self.max_input_age)
    }

    /// The usual timeout of a device that a pair writes. A switch waits it out, and loses no cycle.
    pub fn paired_timeout(&self) -> Duration {
        self.cycle * 2 / 5
    }

    /// How often the holder really renews, since it does so only when a scan comes.
    pub fn renewal_interval(&self) -> Duration {
        self.cycle * self.renew.as_millis().div_ceil(self.cycle.as_millis()) as u32
    }

    /// The least that another clock can count while one counts `span`.
    pub fn least_on_another_clock(&self, span: Duration) -> Duration {
        span * (100 - self.drift_percent) / (100 + self.drift_percent)
    }

    /// The most that another clock can count while one counts `span`.
    pub fn on_another_clock(&self, span: Duration) -> Duration {
        span * (100 + self.drift_percent) / (100 - self.drift_percent)
    }
}

impl Default for Timing {
    fn default() -> Self {
        let ms = Duration::from_millis;
        Self {
            cycle: ms(100),
            lease: ms(1500),
            renew: ms(300),
            retry: ms(50),
            drift_percent: 10,
            max_input_age: ms(500),
            hold: ms(3000),
            action_deadline: ms(5000),
            max_settings_age: ms(30_000),
        }
    }
}
