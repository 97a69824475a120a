//! Written points as control sees them, and what control writes back.
//!
//! Control sometimes changes a point that operators write too: it records a trip, or takes back an order
//! to run. Such a change is a *reply* to the last write that control has seen of that point, and is
//! ordered just after that write. So however late it is saved, it never lands over a later write.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Alarm, Command, Epoch, GatewayId, Line, PointId, Stamp};

const AUTHOR_BITS: u32 = 3;

/// A write's place in its point's order: its counter, and then the copy that took it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Rank(pub u64);

impl Rank {
    /// The author of replies, which comes after every copy.
    pub const CONTROL: u8 = (1 << AUTHOR_BITS) - 1;

    /// That of a write with this counter and author. The file's initial value has the default.
    pub fn new(counter: u64, author: u8) -> Self {
        Self(counter.saturating_mul(1 << AUTHOR_BITS) | u64::from(author.min(Self::CONTROL)))
    }

    /// The counter of the write, or of the write that a reply answers.
    pub fn counter(self) -> u64 {
        self.0 >> AUTHOR_BITS
    }

    /// The copy that took the write, or [`Self::CONTROL`].
    pub fn author(self) -> u8 {
        self.0 as u8 & Self::CONTROL
    }

    /// That of control's replies to this write.
    pub fn reply(self) -> Self {
        Self(self.0 | u64::from(Self::CONTROL))
    }

    /// Whether control wrote it.
    pub fn is_reply(self) -> bool {
        self == self.reply()
    }
}

/// Orders the replies to one write, by epoch and then by when they were made. No two replies share one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Serial(pub u64);

impl Serial {
    /// From the low bits up: who made it, a count, and the epoch's round and owner. Its generation has the rest.
    const WRITER_BITS: u32 = 8;
    const COUNT_BITS: u32 = 18;
    const ROUND_BITS: u32 = 29;

    /// The next after this one, for a gateway's blocks or, with `None`, for the alarm journal.
    /// The count may overflow into the epoch's bits, which keeps the order.
    pub fn next(self, epoch: Epoch, writer: Option<GatewayId>) -> Self {
        let within = |number: u64, bits: u32| number.min((1 << bits) - 1);
        let generation_bits = u64::BITS - Self::WRITER_BITS - Self::COUNT_BITS - Self::ROUND_BITS;
        let generation = within(epoch.generation().into(), generation_bits - 1);
        let first = generation << Self::ROUND_BITS
            | within(epoch.0 - Epoch::of_generation(epoch.generation()).0, Self::ROUND_BITS);
        let count = ((self.0 >> Self::WRITER_BITS) + 1).max(first << Self::COUNT_BITS);
        Self(count << Self::WRITER_BITS | u64::from(writer.map_or(u8::MAX, |gateway| gateway.0)))
    }
}

/// One version of a written point.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Setting {
    /// Its place in the point's order.
    pub rank: Rank,
    /// And its place among the replies of that rank. Other writes have the default.
    pub serial: Serial,
    /// Its value.
    pub value: f64,
}

impl Setting {
    /// Its whole place in the point's order.
    pub fn place(&self) -> (Rank, Serial) {
        (self.rank, self.serial)
    }
}

/// News of a written point, for control.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Update {
    /// It has a later version.
    Value(PointId, Setting),
    /// Its write of this rank was an order, and was issued then.
    Issued(PointId, Rank, Issued),
}

/// Values that control wants saved, as one batch.
#[derive(Clone, Debug, PartialEq)]
pub struct Reply {
    /// The write that it answers.
    pub rank: Rank,
    /// Its place among the replies.
    pub serial: Serial,
    /// The points and their values.
    pub values: Vec<(PointId, f64)>,
}

/// When an order was issued, on the clock of the gateway that is to carry it out. It is a [`Stamp`]
/// cut down to fit where a point's value does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Issued(u64);

impl Issued {
    /// Eight years of milliseconds.
    const TIME_BITS: u32 = 38;
    /// The two highest bits stay clear, so that as a value it is finite.
    const BOOT_BITS: u32 = 24;

    /// The latest time that the gateway's clock is known to have reached when the order was given.
    pub fn after(stamp: Stamp) -> Self {
        let boot = stamp.boot().0 % (1 << Self::BOOT_BITS);
        Self(boot << Self::TIME_BITS | (stamp.millis() % (1 << Self::TIME_BITS)))
    }

    /// How long before `stamp` it was, unless it is from another life of the gateway.
    pub fn age_at(self, stamp: Stamp) -> Option<Duration> {
        let Self(then) = Self::after(stamp);
        (then >> Self::TIME_BITS == self.0 >> Self::TIME_BITS)
            .then(|| Duration::from_millis(then.saturating_sub(self.0)))
    }

    /// As it is saved.
    pub fn to_value(self) -> f64 {
        f64::from_bits(self.0)
    }

    /// From how it was saved.
    pub fn of_value(value: f64) -> Self {
        Self(value.to_bits())
    }
}

impl Line {
    /// The points whose writes are dated, by id, each with the gateway that acts on it: those that can be
    /// orders, and the [marks](Self::marks) that motors' orders are judged against.
    pub fn orders(&self) -> Vec<(PointId, GatewayId)> {
        let behind = |actuator: crate::ActuatorId| self.actuators[actuator.index()].gateway;
        let loops = self.loops.iter().map(|b| ([b.points.mode, b.points.manual], b.gateway));
        let motors = self.motors.iter().flat_map(|b| {
            [[b.command, b.held], [b.trip, b.locked]].map(|points| (points, behind(b.actuator)))
        });
        let alarms = self.alarms.iter().map(|b| ([b.acknowledged, b.shelve], b.gateway));
        let programs = self.programs.iter().map(|b| ([b.fault, b.locked], b.gateway));
        let blocks = loops.chain(motors).chain(alarms).chain(programs);
        let mut orders: Vec<_> =
            blocks.flat_map(|(points, gateway)| points.map(|point| (point, gateway))).collect();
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
        let others = silenced.map(|b| b.gateway).or(reset.map(|b| b.gateway));
        moved.or(started.map(|b| behind(b.actuator))).or(others)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BootId, CopyId, LocalTime};

    #[test]
    fn a_reply_comes_after_the_write_that_it_answers_and_before_the_next() {
        let (write, next) = (Rank::new(7, 4), Rank::new(8, 0));
        assert!(write < write.reply() && write.reply() < next);
        assert!(write.reply().is_reply() && !write.is_reply());
    }

    #[test]
    fn a_successor_that_knows_nothing_still_outranks_a_thousand_replies() {
        let first = Epoch::NONE.next_for(CopyId(2));
        let token = Epoch::of_token(1, CopyId(0));
        for (old, new) in [(first, first.next_for(CopyId(0))), (first.rounds_later(9_000), token)] {
            let last = (0..1_000).fold(Serial::default(), |serial, _| serial.next(old, None));
            assert!(last < Serial::default().next(new, Some(GatewayId(0))));
        }
    }

    #[test]
    fn an_order_has_an_age_only_in_the_life_of_the_gateway_that_it_was_issued_in() {
        let at = |boot, s| Stamp::new(BootId(boot), LocalTime::default() + Duration::from_secs(s));
        let issued = Issued::of_value(Issued::after(at(u64::MAX, 2)).to_value());
        assert!(issued.to_value().is_finite());
        assert_eq!(issued.age_at(at(u64::MAX, 5)), Some(Duration::from_secs(3)));
        assert_eq!(issued.age_at(at(u64::MAX, 1)), Some(Duration::ZERO));
        assert_eq!(issued.age_at(at(7, 5)), None);
    }
}
