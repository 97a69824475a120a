//! Written points as control sees them, and what control writes back.
//!
//! Control takes writes in the order of the line's log. It also changes points that clients write too, as when it
//! records a trip. Such a *reply* acts at once, and is saved only where no client has written since.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Alarm, Command, GatewayId, Line, OverrideId, OverrideMarks, PointId, Stamp};

/// An entry's place in the line's log. Committed entries sort as they were applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    /// The view that appended it.
    pub view: u64,
    /// How many entries there are up to it.
    pub index: u64,
}

/// Stands for a write's key, together with what it asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyId(pub u64);

impl KeyId {
    /// A key is honoured for at least this long, whatever the rate of writes.
    pub const LEAST_HONOURED: Duration = Duration::from_secs(10);
    /// And for this long, while it is among the [newest](Self::MOST_KEPT).
    pub const USUALLY_HONOURED: Duration = Duration::from_secs(3_600);
    /// How many keys count as the newest.
    pub const MOST_KEPT: usize = 16_384;
}

/// Who wrote a value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Writer {
    /// A client. An order counts only if it has a date.
    Client(Option<Issued>),
    /// Control.
    Control,
}

/// One write of a point.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Setting {
    /// Its value.
    pub value: f64,
    /// Its entry, if it has one.
    pub position: LogPosition,
    /// The override that it was, if it came round the log. All other writes have the default.
    pub origin: OverrideId,
    /// Who wrote it.
    pub writer: Writer,
    /// Whether that write is known to have had no other point, but for [marks](crate::Line::marks).
    pub is_single: bool,
}

/// A point's value is kept for so many of the last orders that go by it.
pub const MOST_AT_ORDERS: usize = 32;

/// What a point held when an order was saved. No later write can hide that.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ValueAtOrder {
    /// The order's entry.
    pub order: LogPosition,
    /// The point's last write up to that entry, if it has had one.
    pub last_write: Option<Setting>,
}

/// What some whole entries have written. A write may be left out if a later one is of the same point.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Writes {
    /// With those before them, these cover the log up to here.
    pub through: LogPosition,
    /// Oldest first.
    pub settings: Vec<(PointId, Setting)>,
    /// What each of those points held at the last orders that [go by it](crate::Halts::operands_of), oldest first.
    pub at_orders: BTreeMap<PointId, Vec<ValueAtOrder>>,
    /// Each of those points' last [halts that a later write could hide](crate::Halts::is_fleeting), oldest first.
    pub halts: BTreeMap<PointId, Vec<Setting>>,
    /// What the log now says of each point that has ever had an override, if these entries write it or change that.
    pub marks: BTreeMap<PointId, OverrideMarks>,
    /// Whether these are the marks of every point, as after a snapshot. A reseed may have given up those of any other.
    pub has_all_marks: bool,
}

/// Values in use that control wants saved, as one batch.
#[derive(Clone, Debug, PartialEq)]
pub struct Reply {
    /// Control had taken every write up to here. No later write of a client's is replaced.
    pub seen: LogPosition,
    /// Orders the replies of one point, among themselves and beside overrides.
    pub id: OverrideId,
    /// For each point whose orders one of those makes void, as a trip does: the date from which they count again.
    pub cutoffs: BTreeMap<PointId, Issued>,
    /// The points and their values, each with the last client's override that it replaces, or the default.
    pub values: Vec<(PointId, f64, OverrideId)>,
}

impl LogPosition {
    /// That of an override, which has no entry. It is later than any that has.
    pub const UNSAVED: Self = Self { view: u64::MAX, index: u64::MAX };

    /// The number of the last reseed lies above so many bits of a view.
    pub const RESEED_SHIFT: u32 = 44;

    /// The number of the last reseed before it.
    pub fn reseed(self) -> u64 {
        self.view >> Self::RESEED_SHIFT
    }
}

impl Setting {
    /// A write that has come by the log.
    pub fn new(value: f64, position: LogPosition, writer: Writer) -> Self {
        Self { value, position, origin: OverrideId::default(), writer, is_single: false }
    }

    /// Its place among the writes that one step takes.
    pub fn turn(&self) -> (LogPosition, OverrideId) {
        (self.position, self.origin)
    }

    /// The same write, which now starts nothing.
    pub fn undated(self) -> Self {
        if self.issued().is_some() { Self { writer: Writer::Client(None), ..self } } else { self }
    }

    /// When it was given, if it is an order.
    pub fn issued(&self) -> Option<Issued> {
        if let Writer::Client(issued) = self.writer { issued } else { None }
    }
}

impl Writes {
    /// Writes of which no more is known.
    pub fn new(through: LogPosition, settings: Vec<(PointId, Setting)>) -> Self {
        Self { through, settings, ..Self::default() }
    }

    /// One entry, whose values all have one writer.
    pub fn of_entry(
        position: LogPosition,
        writer: Writer,
        values: impl IntoIterator<Item = (PointId, f64)>,
    ) -> Self {
        let setting = |(point, value)| (point, Setting::new(value, position, writer));
        Self::new(position, values.into_iter().map(setting).collect())
    }
}

/// When an order was issued, on the clock of the gateway that is to carry it out. It is a [`Stamp`]
/// cut down to one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Issued(u64);

impl Issued {
    /// Eight years of milliseconds.
    const TIME_BITS: u32 = 38;
    const BOOT_BITS: u32 = 24;
    const RECKONED: u64 = 1 << (Self::TIME_BITS + Self::BOOT_BITS);

    /// The latest time that the gateway's clock is known to have reached when the order was given.
    pub fn after(stamp: Stamp) -> Self {
        let boot = stamp.boot().0 % (1 << Self::BOOT_BITS);
        Self(boot << Self::TIME_BITS | (stamp.millis() % (1 << Self::TIME_BITS)))
    }

    /// Whether it is one of the estimates that protocol 14 adds to some writes. Those are passed over.
    pub fn is_reckoned(self) -> bool {
        self.0 & Self::RECKONED != 0
    }

    /// How long before `stamp` it was, unless it is from another life of the gateway.
    pub fn age_at(self, stamp: Stamp) -> Option<Duration> {
        let Self(then) = Self::after(stamp);
        (then >> Self::TIME_BITS == self.0 >> Self::TIME_BITS)
            .then(|| Duration::from_millis(then.saturating_sub(self.0)))
    }

    /// Whether it is earlier than another date, and of the same life of the gateway.
    pub fn precedes(self, other: Self) -> bool {
        self.0 >> Self::TIME_BITS == other.0 >> Self::TIME_BITS && self.0 < other.0
    }
}

impl Line {
    /// The points whose writes can be orders, and so are dated, by id, each with the gateway that acts on it.
    pub fn orders(&self) -> Vec<(PointId, GatewayId)> {
        let behind = |actuator: crate::ActuatorId| self.actuators[actuator.index()].gateway;
        let loops = self.loops.iter().map(|b| ([b.points.mode, b.points.manual], b.gateway));
        let motors = self.motors.iter().map(|b| ([b.command, b.trip], behind(b.actuator)));
        let alarms = self.alarms.iter().map(|b| ([b.acknowledged, b.shelve], b.gateway));
        let pairs = loops.chain(motors).chain(alarms);
        let pairs = pairs.flat_map(|(points, gateway)| points.map(|point| (point, gateway)));
        let mut orders =
            Vec::from_iter(pairs.chain(self.programs.iter().map(|b| (b.fault, b.gateway))));
        orders.extend(self.batch_units.iter().flat_map(|b| b.orders().map(|it| (it, b.gateway))));
        orders.sort_unstable();
        orders
    }

    /// What must be saved along with a client's batch for each stop, lock-out or unshelving in it, so
    /// that no later write of the same point can hide that from control. `written` gives its values.
    pub fn marks(&self, written: impl Fn(PointId) -> Option<f64>) -> Vec<(PointId, f64)> {
        let motors = self.motors.iter().flat_map(|b| {
            let stop = written(b.command).filter(|&value| Command::of(value) == Command::Stop);
            let lock_out = written(b.trip).filter(|&value| value != 0.0);
            [stop.map(|_| (b.held, 1.0)), lock_out.map(|trip| (b.locked, trip))]
        });
        let programs = (self.programs.iter())
            .filter_map(|b| Some((b.locked, written(b.fault).filter(|&value| value != 0.0)?)));
        let unshelved = self.alarms.iter().filter(|b| written(b.shelve) == Some(0.0));
        motors
            .flatten()
            .chain(programs)
            .chain(unshelved.map(|b| (b.shelved, Alarm::LONGEST_SHELF_H)))
            .collect()
    }

    /// The gateway that is to carry out this write, if it is an order whatever state its block is in.
    pub fn gateway_ordered_by(&self, point: PointId, value: f64) -> Option<GatewayId> {
        let behind = |actuator: crate::ActuatorId| self.actuators[actuator.index()].gateway;
        let moved = self.loops.iter().find(|b| point == b.points.manual).map(|b| b.gateway);
        let reset = self.programs.iter().find(|b| point == b.fault && value == 0.0);
        let started = self.motors.iter().find(|b| {
            point == b.command && Command::of(value) != Command::Stop
                || point == b.trip && value == 0.0
        });
        let silenced = self
            .alarms
            .iter()
            .find(|b| point == b.acknowledged && value >= 0.5 || point == b.shelve && value > 0.0);
        let batch = self.batch_units.iter().find(|b| b.is_lapsing(point)).map(|b| b.gateway);
        let others = silenced.map(|b| b.gateway).or(reset.map(|b| b.gateway)).or(batch);
        moved.or(started.map(|b| behind(b.actuator))).or(others)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BootId, LocalTime};

    #[test]
    fn an_order_has_an_age_only_in_the_life_of_the_gateway_that_it_was_issued_in() {
        let at = |boot, s| Stamp::new(BootId(boot), LocalTime::default() + Duration::from_secs(s));
        let issued = Issued::after(at(u64::MAX, 2));
        assert_eq!(issued.age_at(at(u64::MAX, 5)), Some(Duration::from_secs(3)));
        assert_eq!(issued.age_at(at(u64::MAX, 1)), Some(Duration::ZERO));
        assert_eq!(issued.age_at(at(7, 5)), None);
    }
}
