//! Where a gateway's sensors and actuators are, on devices that speak Modbus.

use std::fmt;
use std::net::IpAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use crate::place::{Bus, Parity, Place};
pub use crate::sensors::{Run, Sensors};
pub use crate::shared_devices::Claim;
use crate::{Line, NodeId, PointId, Sockets};

/// The most that the protocol lets one request write. It can read two more.
pub const MOST_REGISTERS: u16 = 123;
/// A number this far outside its span, as a share of it, is a broken wire or a fault code.
pub const OVERRANGE: f64 = 0.1;
/// The share of `max_input_age_ms` for which a reading is good. The rest is for the way to the
/// holder and back, or a device that falls silent would get its whole gateway's commands rejected.
pub const GOOD_FOR: f32 = 0.8;
/// A device's watchdog is fed at each scan. On a slow one, no request leaves after this many cycles without.
pub const FEED_WITHIN_CYCLES: u32 = 2;
/// On a shared wire, a unit that is written may make so many requests before it waits again: any one, and its heartbeat.
pub const REQUESTS_IN_A_ROW: u32 = 2;
/// Behind a pair, only a device with `turn` may have longer for a write. A gateway must give that up, and a frozen
/// one must be killed, before TCP's first repeat at 200 ms.
pub const LONGEST_PAIRED_TIMEOUT: Duration = Duration::from_millis(100);
/// The 11 bits above an epoch count laps.
pub const LAST_LAP: u16 = 2047;
/// An epoch takes four registers and a turn two, each with its high word first.
pub const TURN_REGISTERS: u16 = 6;

/// Modbus TCP gives these to the server itself, which then usually answers to any other id too.
const ANY_UNIT: [u8; 2] = [0, 255];

/// One unit of one server.
#[derive(Clone, Debug)]
pub struct Device {
    /// Its name in diagnostics.
    pub name: String,
    /// Where it listens.
    pub address: Place,
    /// Its address on a second network, which the second gateway of a pair uses.
    pub second_address: Option<IpAddr>,
    /// The unit identifier in each request.
    pub unit_id: u8,
    /// The network on which its address is unique, if the plant has several.
    pub network: Option<String>,
    /// How long it has to answer a request.
    pub timeout: Duration,
    /// How often it is read, if not for each scan. Such a device is never written.
    pub poll: Option<Duration>,
    /// What it asks of its client.
    pub manners: Manners,
    /// A holding register that is given a new number at every scan, for the device's watchdog.
    pub heartbeat: Option<u16>,
    /// The time that its watchdog is set to, if the file says.
    pub watchdog: Option<Duration>,
    /// The first of the holding registers in which a paired gateway names its epoch and turn before it writes.
    pub turn: Option<u16>,
    /// The least that the pair puts above its epoch there, to outrank the numbers of an earlier owner.
    pub lap: u16,
    /// How many reads it takes before it has answered the first.
    pub reads_at_once: usize,
    /// Whether it takes only one connection, which a pair's spare must then leave to the writer.
    pub has_one_connection: bool,
    /// Whether `baton device` plays it.
    pub is_simulated: bool,
    /// Its sensors, in the order of their tables and addresses.
    pub inputs: Sensors,
    /// Those of them that control reads, at a node that has [forgotten](Line::keep_only_the_inputs_of) their channels.
    pub read_by_control: Vec<PointId>,
    /// Its actuators by their positions at the gateway, in the same order.
    pub outputs: Vec<(usize, Channel)>,
}

/// How requests must be made, for a device that takes less than the standard allows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Manners {
    /// Whether it shares no connection with the other units at its address.
    pub has_own_connection: bool,
    /// The most registers in one request. It takes sixteen bits for each.
    pub most_registers: u16,
    /// Whether it is written with functions 5 and 6, one address at a time.
    pub has_single_writes: bool,
    /// The wait between connecting and the first request.
    pub connect_pause: Duration,
    /// The wait between an answer and the next request.
    pub request_pause: Duration,
    /// The settings of its serial port, if it is on one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bus: Option<Bus>,
}

/// Where one value is kept, and how.
#[derive(Clone, Debug, PartialEq)]
pub struct Channel {
    /// Its table.
    pub table: Table,
    /// Its first address, counted from 0.
    pub address: u16,
    /// Its format. A bit counts as a `u16` that is 0 or 1.
    pub format: Format,
    /// The bit of a register that it is, counted from the least significant.
    pub bit: Option<u8>,
    /// The order of the registers of a value that takes several.
    pub word_order: Order,
    /// The order of the two bytes of each register.
    pub byte_order: Order,
    /// The device's numbers for the two ends of `span`.
    pub raw: [f64; 2],
    /// The sensor's span, or 0 to 100 for an actuator.
    pub span: [f64; 2],
    /// How its device signals a failure, if the file says.
    pub validity: Option<Arc<Validity>>,
}

/// Which of a device's numbers are values.
#[derive(Debug, PartialEq)]
pub struct Validity {
    /// Those outside this are not.
    pub range: RangeInclusive<f64>,
    /// Nor are these, which are given as [`Format::bits_of`] has them.
    pub fault_codes: Vec<u64>,
}

/// The four address spaces of a device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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

/// How a number is kept in one register or several.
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
    U64,
    I64,
    F64,
    /// Four decimal digits.
    Bcd16,
    /// Eight decimal digits.
    Bcd32,
}

/// Which part of a value comes first. Between registers the standard does not say, and within one it is not always kept.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Order {
    /// The more significant.
    #[default]
    HighFirst,
    /// The less significant.
    LowFirst,
}

impl Line {
    /// Forgets where the sensors are that `node` never reads. Their channels take megabytes on a large line.
    pub fn keep_only_the_inputs_of(&mut self, node: NodeId) {
        if matches!(node, NodeId::Gateway(_)) {
            self.descriptions = Default::default();
        }
        for section in self.roster().gateway_ids() {
            let readers = [Some(section), self.partner(section)].map(|it| it.map(NodeId::Gateway));
            let crate::GatewayConfig { devices, inputs, .. } = &mut self.gateways[section.index()];
            if !readers.contains(&Some(node)) {
                for device in devices.iter_mut() {
                    let forgotten = std::mem::take(&mut device.inputs);
                    let sensors = forgotten.iter().map(|it| it.0);
                    device
                        .read_by_control
                        .extend(sensors.filter(|it| inputs.binary_search(it).is_ok()));
                }
            }
        }
    }
}

impl Device {
    /// Whether it is read and written at the same addresses as the `other`, in the same forms.
    pub fn has_the_map_of(&self, other: &Self) -> bool {
        let [inputs, other_inputs] =
            [self, other].map(|it| it.inputs.iter().map(|(_, channel)| channel));
        let [outputs, other_outputs] =
            [self, other].map(|it| it.outputs.iter().map(|(_, channel)| channel));
        (self.heartbeat, self.turn, self.lap) == (other.heartbeat, other.turn, other.lap)
            && inputs.eq(other_inputs)
            && outputs.eq(other_outputs)
    }

    /// Unit 1 of a server that keeps to the standard, with no channels yet.
    pub fn new(name: &str, address: impl Into<Place>, timeout: Duration) -> Self {
        Self {
            name: name.into(),
            address: address.into(),
            second_address: None,
            unit_id: 1,
            network: None,
            timeout,
            poll: None,
            manners: Manners {
                has_own_connection: false,
                most_registers: MOST_REGISTERS,
                has_single_writes: false,
                connect_pause: Duration::ZERO,
                request_pause: Duration::ZERO,
                bus: None,
            },
            heartbeat: None,
            watchdog: None,
            turn: None,
            lap: 0,
            reads_at_once: 1,
            has_one_connection: false,
            is_simulated: false,
            inputs: Sensors::default(),
            read_by_control: Vec::new(),
            outputs: Vec::new(),
        }
    }

    /// Where it listens, on each network, unless it is on a serial bus.
    pub fn sockets(&self) -> Option<Sockets> {
        let Place::Tcp(first) = self.address else { return None };
        Some(Sockets::new(first, self.second_address))
    }

    /// Its sockets, or its serial port.
    pub fn places(&self) -> impl Iterator<Item = Place> + use<> {
        let second = self.sockets().and_then(|it| it.all().nth(1));
        [self.address.clone()].into_iter().chain(second.map(Place::Tcp))
    }

    /// The device as the second gateway of a pair reaches it.
    pub fn for_a_partner(mut self) -> Self {
        self.address = self.places().last().expect("it has one or two");
        self.second_address = None;
        self
    }

    /// Whether it has outputs or a heartbeat.
    pub fn is_written(&self) -> bool {
        !self.outputs.is_empty() || self.heartbeat.is_some()
    }

    /// Those of its outputs, its heartbeat and its turn.
    pub fn written_addresses(&self) -> impl Iterator<Item = (Table, u16)> {
        let outputs =
            self.outputs.iter().flat_map(|(_, it)| it.addresses().map(|at| (it.table, at)));
        let turn = self.turn.into_iter().flat_map(|at| at..=at + (TURN_REGISTERS - 1));
        outputs.chain(turn.chain(self.heartbeat).map(|at| (Table::Holding, at)))
    }

    /// Whether the two may be one device, if they have one server.
    pub fn may_be_unit_of(&self, other: &Self) -> bool {
        self.unit_id == other.unit_id
            || [self, other].iter().any(|it| ANY_UNIT.contains(&it.unit_id))
    }

    /// For how long after its request a reading is good.
    pub fn good_for(&self, max_input_age: Duration) -> Duration {
        let between_polls = self.poll.map(|poll| poll * 2 + self.timeout);
        max_input_age.mul_f32(GOOD_FOR).max(between_polls.unwrap_or_default())
    }

    /// The longest that its watchdog can go unfed before a write lands that the gateway thought safe.
    pub fn quickest_watchdog(&self, cycle: Duration) -> Duration {
        cycle * FEED_WITHIN_CYCLES + self.timeout * 2
    }

    /// The longest pause in its feeding after which its outputs still stand. Only a watchdog whose time is stated
    /// is known to outlast what `all` its neighbours can cause.
    pub fn longest_pause(&self, all: &[Self], cycle: Duration) -> Duration {
        let among = |watchdog: Duration| {
            watchdog.saturating_sub(self.timeout).min(self.quickest_watchdog_among(all, cycle))
        };
        (cycle * FEED_WITHIN_CYCLES + self.timeout)
            .max(self.watchdog.map(among).unwrap_or_default())
    }

    /// The longest that it can go unfed however slow its neighbours on a wire are. Each that is written then has a row of requests
    /// ahead of it, and one of the rest has one. Its own timeout is for the request that was waiting.
    pub fn quickest_watchdog_among(&self, all: &[Self], cycle: Duration) -> Duration {
        let shares = |it: &&Self| {
            let has_its_own = it.manners.has_own_connection || self.manners.has_own_connection;
            it.address == self.address && it.name != self.name && !has_its_own
        };
        // A miss resets the connection.
        let pauses = all
            .iter()
            .filter(shares)
            .chain([self])
            .map(|it| it.manners.connect_pause + it.manners.request_pause);
        let pause = pauses.max().unwrap_or_default();
        let timeouts = |are_written| {
            let is_of_the_kind =
                move |it: &&Self| it.written_addresses().next().is_some() == are_written;
            all.iter().filter(shares).filter(is_of_the_kind).map(move |it| it.timeout + pause)
        };
        let rows = timeouts(true).map(|it| it * REQUESTS_IN_A_ROW);
        let held_up = rows.chain(timeouts(false).max()).sum::<Duration>();
        cycle * FEED_WITHIN_CYCLES + self.timeout + held_up.max(pause)
    }
}

impl Channel {
    /// One with the standard's orders, whose span is 0 to 100.
    pub fn new(table: Table, address: u16, format: Format, raw: [f64; 2]) -> Self {
        let (word_order, byte_order, span) = (Order::HighFirst, Order::HighFirst, [0.0, 100.0]);
        Self {
            table,
            address,
            format,
            bit: None,
            word_order,
            byte_order,
            raw,
            span,
            validity: None,
        }
    }

    /// The addresses that it takes in its table.
    pub fn addresses(&self) -> RangeInclusive<u16> {
        self.address..=self.address + (self.format.width() - 1)
    }

    /// The numbers between the ends of `raw`, whichever way round those are.
    pub fn raw_range(&self) -> RangeInclusive<f64> {
        self.raw[0].min(self.raw[1])..=self.raw[0].max(self.raw[1])
    }
}

impl Table {
    /// Whether it holds bits, rather than registers.
    pub fn has_bits(self) -> bool {
        matches!(self, Self::Coil | Self::Discrete)
    }
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl Format {
    /// How many addresses a value takes.
    pub fn width(self) -> u16 {
        match self {
            Self::U16 | Self::I16 | Self::Bcd16 => 1,
            Self::U32 | Self::I32 | Self::F32 | Self::Bcd32 => 2,
            Self::U64 | Self::I64 | Self::F64 => 4,
        }
    }

    /// Whether it holds fractions too.
    pub fn is_float(self) -> bool {
        matches!(self, Self::F32 | Self::F64)
    }

    /// A value with every bit set.
    pub fn all_bits(self) -> u64 {
        u64::MAX >> (64 - 16 * self.width())
    }

    /// The least and the greatest number that it holds.
    pub fn limits(self) -> (f64, f64) {
        let signed = (self.all_bits() / 2) as f64;
        match self {
            Self::U16 | Self::U32 | Self::U64 => (0.0, self.all_bits() as f64),
            Self::I16 | Self::I32 | Self::I64 => (-signed - 1.0, signed),
            // A reading is an `f32`, whatever its device keeps.
            Self::F32 | Self::F64 => (f32::MIN.into(), f32::MAX.into()),
            Self::Bcd16 => (0.0, 9_999.0),
            Self::Bcd32 => (0.0, 99_999_999.0),
        }
    }

    /// The number that these bits stand for, if any.
    ///
    /// No instrument gives a subnormal float, but a float that is read in the wrong order often is one.
    pub fn number_of(self, bits: u64) -> Option<f64> {
        let (single, double) = (f32::from_bits(bits as u32), f64::from_bits(bits));
        match self {
            Self::U16 | Self::U32 | Self::U64 => Some(bits as f64),
            Self::I16 => Some((bits as i16).into()),
            Self::I32 => Some((bits as i32).into()),
            Self::I64 => Some(bits as i64 as f64),
            Self::F32 => (single.is_normal() || single == 0.0).then_some(single.into()),
            Self::F64 => ((double as f32).is_normal() || double == 0.0).then_some(double),
            Self::Bcd16 | Self::Bcd32 => (0..8).rev().try_fold(0.0, |number, place| {
                let digit = bits >> (4 * place) & 0xf;
                (digit < 10).then_some(number * 10.0 + digit as f64)
            }),
        }
    }

    /// The bits of the nearest number that it holds.
    pub fn bits_of(self, number: f64) -> u64 {
        let (whole, float) =
            (number.round() as i128, if (number as f32).is_normal() { number } else { 0.0 });
        match self {
            Self::F32 => (float as f32).to_bits().into(),
            Self::F64 => float.to_bits(),
            Self::Bcd16 | Self::Bcd32 => {
                (0..8).map(|place| (whole as u64 / 10_u64.pow(place) % 10) << (4 * place)).sum()
            }
            Self::U64 => number.round() as u64,
            Self::I64 => number.round() as i64 as u64,
            _ => whole as u64 & self.all_bits(),
        }
    }
}
