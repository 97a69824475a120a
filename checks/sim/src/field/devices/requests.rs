//! Writes that take time to reach a device, or never do.

use std::time::Duration;

use baton_model::LocalTime;

use crate::ms;

/// How long a gateway waits for an answer: the usual `timeout_ms`.
pub(crate) const TIMEOUT: Duration = ms(200);

pub(super) struct Request {
    /// The values, by position.
    pub moves: Vec<(usize, f32)>,
    /// A retreat that goes unanswered is owed until the device has taken it. A command is not.
    pub is_retreat: bool,
    /// When it left, on its gateway's clock.
    pub sent: LocalTime,
    pub age: Duration,
    /// At what age the device applies it.
    pub takes: Duration,
    pub timeout: Duration,
}

impl Request {
    pub fn has_landed(&self) -> bool {
        self.age >= self.takes
    }

    pub fn has_timed_out(&self) -> bool {
        self.age >= self.timeout
    }
}
