//! Where a Modbus server is: on a network, or on a serial bus of its gateway's host.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Above 19,200 baud the standard fixes the silence between frames.
const SHORTEST_SILENCE: Duration = Duration::from_micros(1750);
/// What a request and its answer take besides their registers, in characters.
const FRAMING: u128 = 17;

/// A socket, or the path of a serial port. Either is stored as its text.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Place {
    /// It speaks Modbus TCP.
    Tcp(SocketAddr),
    /// It speaks Modbus RTU.
    Serial(Arc<str>),
}

/// How a serial bus carries its characters, which have eight bits of data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bus {
    /// Bits a second.
    pub baud: u32,
    /// Its parity.
    pub parity: Parity,
    /// One or two.
    pub stop_bits: u8,
}

/// A character's parity bit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "the names say it all")]
pub enum Parity {
    #[default]
    Even,
    Odd,
    None,
}

impl Place {
    /// Whether only one host can reach it.
    pub fn is_local(&self) -> bool {
        !matches!(self, Self::Tcp(socket) if !socket.ip().is_loopback())
    }
}

impl From<SocketAddr> for Place {
    fn from(socket: SocketAddr) -> Self {
        Self::Tcp(socket)
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Tcp(socket) => socket.fmt(f),
            Self::Serial(path) => path.fmt(f),
        }
    }
}

impl Bus {
    /// The silence that ends a frame.
    pub fn silence(self) -> Duration {
        self.character().mul_f32(3.5).max(SHORTEST_SILENCE)
    }

    /// How many registers one request and its answer can carry in this time.
    pub fn registers_within(self, time: Duration) -> u16 {
        let characters =
            time.saturating_sub(self.silence()).as_nanos() / self.character().as_nanos();
        (characters.saturating_sub(FRAMING) / 2).try_into().unwrap_or(u16::MAX)
    }

    fn character(self) -> Duration {
        let bits = 9 + u8::from(self.parity != Parity::None) + self.stop_bits;
        Duration::from_secs(bits.into()) / self.baud
    }
}
