//! Counts of what was sent.

use std::ops::Add;
use std::time::Duration;

use super::datagram::OVERHEAD;

/// What nodes have sent, whether or not it arrived.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Messages.
    pub messages: usize,
    /// The datagrams that carried them.
    pub datagrams: usize,
    /// Their bytes, with the seal and the headers of UDP and IP.
    pub bytes: usize,
    /// The datagrams that a full queue dropped.
    pub overflowed: usize,
    /// The most datagrams that one message took.
    pub most_fragments: usize,
}

impl Traffic {
    /// The bytes of the messages alone.
    pub fn payload(self) -> usize {
        self.bytes - self.datagrams * OVERHEAD
    }

    /// Bytes a second, if all this was sent in `span`.
    pub fn rate(self, span: Duration) -> f64 {
        self.bytes as f64 / span.as_secs_f64()
    }
}

impl Add for Traffic {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self {
            messages: self.messages + other.messages,
            datagrams: self.datagrams + other.datagrams,
            bytes: self.bytes + other.bytes,
            overflowed: self.overflowed + other.overflowed,
            most_fragments: self.most_fragments.max(other.most_fragments),
        }
    }
}
