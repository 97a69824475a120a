//! Whether hosts have got our last birth. A broker drops a message that is too large, or that it does
//! not allow, and MQTT 3.1.1 has no way to say so. So we subscribe to our own. There is no I/O here.

use std::time::{Duration, Instant};

/// From when the broker has had the whole birth.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Echo {
    /// The size of the last birth, until one has come back.
    awaited: Option<usize>,
    delivered_at: Option<Instant>,
    is_denied: bool,
}

impl Echo {
    pub fn expect(&mut self, size: usize) {
        self.awaited = Some(size);
    }

    pub fn hear(&mut self) {
        (self.awaited, self.delivered_at) = (None, None);
    }

    /// The broker has refused the subscription, so nothing can be known.
    pub fn deny(&mut self) {
        self.is_denied = true;
    }

    /// All that we have sent has reached the broker.
    pub fn note_delivered(&mut self, now: Instant) {
        if self.awaited.is_some() {
            self.delivered_at.get_or_insert(now);
        }
    }

    /// What is wrong if no birth ever comes back.
    pub fn doubt(&self) -> Option<String> {
        if self.is_denied {
            return None;
        }
        let size = self.awaited?;
        Some(format!(
            "the MQTT broker has not passed on the birth, of {size} bytes: raise its limit on the \
             size of messages, and let this client both publish and subscribe to its NBIRTH topic"
        ))
    }

    pub fn is_overdue(&self, now: Instant) -> bool {
        self.delivered_at.is_some_and(|at| now >= at + PATIENCE)
    }
}
