//! Where a gateway's sensors and actuators are, on its devices.

use std::collections::BTreeSet;
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::path::PathBuf;
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use serde::Deserialize;

use crate::{PointId, Sockets};

/// One server, with a connection of its own.
#[derive(Clone, Debug, PartialEq)]
pub struct Device {
    /// Its name in diagnostics.
    pub name: String,
    /// How it is reached.
    pub route: Route,
    /// Its address on a second network, which is the one that its gateway's partner uses.
    pub second_address: Option<IpAddr>,
    /// How long it has to answer a request.
    pub timeout: Duration,
    /// How many requests it takes before it has answered the first.
    pub requests_at_once: usize,
    /// Whether it has room for both gateways of a pair.
    pub admits: Admits,
    /// A word that is given a new number in every cycle, for the device's watchdog.
    pub heartbeat: Option<(Table, u16)>,
    /// Whether `baton device` stands in for it.
    pub is_simulated: bool,
    /// Its sensors, in the order of their tables and addresses.
    pub inputs: Inputs,
    /// Its actuators by their positions at the gateway, in the same order.
    pub outputs: Vec<(usize, Channel)>,
}

/// A device's protocol and address.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are the keys of a line's file")]
pub enum Route {
    /// Modbus TCP.
    ModbusTcp { address: SocketAddr, unit_id: u8 },
    /// Modbus RTU. Several devices may share the port.
    ModbusRtu { port: SerialPort, unit_id: u8 },
    /// A controller's tags, by explicit messages. With a slot they go on over its chassis' backplane.
    EtherNetIp { address: SocketAddr, slot: Option<u8> },
}

/// A serial port of the gateway's host. Its characters have eight data bits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SerialPort {
    /// Its device file.
    pub path: PathBuf,
    /// Its bits a second.
    pub baud: u32,
    /// Its parity.
    pub parity: Parity,
    /// One or two.
    pub stop_bits: u8,
}

/// The check bit of each character on a serial line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
#[allow(missing_docs, reason = "these are the usual names")]
pub enum Parity {
    #[default]
    Even,
    Odd,
    None,
}

/// A controller's tag.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Tag {
    /// Such as `Tanks[2].Level`. An array's own index is not part of it.
    pub path: Vec<Segment>,
    /// Whether it is an array, whose elements lie at consecutive addresses.
    pub is_array: bool,
    /// Its type, or `None` for a `BOOL`.
    pub format: Option<Format>,
}

/// One step of the way to a tag.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Segment {
    /// A tag, a program or a member of a structure.
    Name(String),
    /// An element of an array.
    Index(u16),
}

/// How many clients a device serves at a time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Admits {
    /// At least two.
    #[default]
    Many,
    /// Several may read, but once one connection has written, no other may until it has closed.
    OneWriter,
    /// It turns a second connection away.
    OneConnection,
}

/// Sensors with their channels. Every node has the map of every device, so a family of
/// neighbours takes no more room than one of them.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Inputs(Vec<Run>);

/// Consecutive points, kept in the same way at consecutive addresses.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Run {
    first: PointId,
    channel: Channel,
    count: u32,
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

/// An address space of a device: one of Modbus's four, or a tag.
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
    /// The words of a tag, with each element's low word first. A `BOOL` is one word.
    #[serde(skip)]
    Tag(&'static Tag),
}

/// How a number is kept in one register or two.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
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

impl Device {
    /// Everywhere that it listens, unless it is on a serial line.
    pub fn sockets(&self) -> Option<Sockets> {
        Some(Sockets::new(self.route.socket()?, self.second_address))
    }

    /// The same device, as its gateway's partner reaches it.
    pub fn for_partner(&self) -> Self {
        let mut device = self.clone();
        if let Route::ModbusTcp { address, .. } | Route::EtherNetIp { address, .. } =
            &mut device.route
        {
            address.set_ip(self.second_address.unwrap_or(address.ip()));
        }
        device
    }
}

impl Route {
    /// Where it listens, unless it is on a serial line.
    pub fn socket(&self) -> Option<SocketAddr> {
        match *self {
            Self::ModbusTcp { address, .. } | Self::EtherNetIp { address, .. } => Some(address),
            Self::ModbusRtu { .. } => None,
        }
    }
}

impl fmt::Display for Route {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::ModbusTcp { address, unit_id } => write!(out, "unit {unit_id} at {address}"),
            Self::ModbusRtu { port, unit_id } => {
                write!(out, "unit {unit_id} on {}", port.path.display())
            }
            Self::EtherNetIp { address, slot: Some(slot) } => {
                write!(out, "slot {slot} at {address}")
            }
            Self::EtherNetIp { address, slot: None } => write!(out, "the controller at {address}"),
        }
    }
}

impl Tag {
    /// Keeps each distinct tag once, for good, so that a channel stays small and can be copied.
    pub fn into_table(self) -> Table {
        static KNOWN: Mutex<BTreeSet<&Tag>> = Mutex::new(BTreeSet::new());
        let mut known = KNOWN.lock().unwrap_or_else(PoisonError::into_inner);
        let tag = known.get(&self).copied().unwrap_or_else(|| Box::leak(Box::new(self)));
        known.insert(tag);
        Table::Tag(tag)
    }

    /// How many words each element takes.
    pub fn width(&self) -> u16 {
        self.format.unwrap_or_default().width()
    }
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::Tag(tag) = self else {
            return out.write_str(&format!("{self:?}").to_lowercase());
        };
        tag.path.iter().enumerate().try_for_each(|(at, segment)| match segment {
            Segment::Name(name) if at == 0 => write!(out, "{name}"),
            Segment::Name(name) => write!(out, ".{name}"),
            Segment::Index(index) => write!(out, "[{index}]"),
        })
    }
}

impl Inputs {
    /// Each of them, in the order in which they were collected.
    pub fn iter(&self) -> impl Iterator<Item = (PointId, Channel)> {
        self.0.iter().flat_map(|run| (0..run.count).map(|nth| run.member(nth)))
    }

    /// Finds one, if they were collected in the order of their points.
    pub fn channel_of(&self, point: PointId) -> Option<Channel> {
        let run = self.0[..self.0.partition_point(|run| run.first <= point)].last()?;
        Some(point.0 - run.first.0).filter(|&nth| nth < run.count).map(|nth| run.member(nth).1)
    }
}

impl FromIterator<(PointId, Channel)> for Inputs {
    fn from_iter<I: IntoIterator<Item = (PointId, Channel)>>(inputs: I) -> Self {
        let mut runs = Vec::<Run>::new();
        for (first, channel) in inputs {
            match runs.last_mut() {
                Some(run) if run.member(run.count) == (first, channel) => run.count += 1,
                _ => runs.push(Run { first, channel, count: 1 }),
            }
        }
        Self(runs)
    }
}

impl Run {
    fn member(&self, nth: u32) -> (PointId, Channel) {
        let offset = nth * u32::from(self.channel.format.width());
        let address = self.channel.address.wrapping_add(offset as u16);
        (PointId(self.first.0 + nth), Channel { address, ..self.channel })
    }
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
