//! Where a gateway's sensors and actuators are, on devices that speak Modbus TCP.

use std::net::SocketAddr;
use std::time::Duration;

use serde::Deserialize;

use crate::PointId;

/// One server, with a connection of its own.
#[derive(Clone, Debug)]
pub struct Device {
    /// Its name in diagnostics.
    pub name: String,
    /// Where it listens.
    pub address: SocketAddr,
    /// The unit identifier in each request.
    pub unit_id: u8,
    /// The network on which its address is unique, if the plant has several.
    pub network: Option<String>,
    /// How long it has to answer a request.
    pub timeout: Duration,
    /// A holding register that is given a new number at every scan, for the device's watchdog.
    pub heartbeat: Option<u16>,
    /// Its sensors, in the order of their tables and addresses.
    pub inputs: Vec<(PointId, Channel)>,
    /// Its actuators by their positions at the gateway, in the same order.
    pub outputs: Vec<(usize, Channel)>,
}

/// Where one value is kept, and how.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Channel {
    /// Its table.
    pub table: Table,
    /// Its first address, counted from 0.
    pub address: u16,
    /// Its format. A bit counts as a `u16` that is 0 or 1.
    pub format: Format,
    /// Which half of a 32-bit value comes first.
    pub word_order: WordOrder,
    /// The device's numbers for the two ends of `span`.
    pub raw: [f64; 2],
    /// The sensor's span, or 0 to 100 for an actuator.
    pub span: [f64; 2],
}

/// The four address spaces of a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Table {
    /// Registers that can be written.
    Holding,
    /// Registers that can only be read.
    Input,
    /// Bits that can be written.
    Coil,
    /// Bits that can only be read.
    Discrete,
}

/// How a number is kept in one register or two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "these are the types of the same names")]
pub enum Format {
    #[default]
    U16,
    I16,
    U32,
    I32,
    F32,
}

/// Which half of a 32-bit value is at the lower address. The standard does not say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WordOrder {
    /// The more significant.
    #[default]
    HighFirst,
    /// The less significant.
    LowFirst,
}

impl Table {
    /// Whether it holds bits, rather than registers.
    pub fn has_bits(self) -> bool {
        matches!(self, Self::Coil | Self::Discrete)
    }
}

impl Format {
    /// How many addresses a value takes.
    pub fn width(self) -> u16 {
        if matches!(self, Self::U16 | Self::I16) { 1 } else { 2 }
    }

    /// The least and the greatest number that it holds.
    pub fn limits(self) -> (f64, f64) {
        match self {
            Self::U16 => (0.0, u16::MAX.into()),
            Self::I16 => (i16::MIN.into(), i16::MAX.into()),
            Self::U32 => (0.0, u32::MAX.into()),
            Self::I32 => (i32::MIN.into(), i32::MAX.into()),
            Self::F32 => (f32::MIN.into(), f32::MAX.into()),
        }
    }
}
