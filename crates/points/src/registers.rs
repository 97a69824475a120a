//! The saved values that a copy shows.

use baton_model::{GatewayId, Line, PointId, PointKind};
use serde::{Deserialize, Serialize};

use crate::Version;

/// Something that is saved on a majority: a written point, or after those a stream's era, or after
/// those the time at which a point's last order was issued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Register(pub u32);

/// Values that share one version and become visible together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub version: Version,
    pub values: Vec<(Register, f64)>,
}

/// The most values that are sure to fit in one datagram.
const MOST_IN_A_DATAGRAM: usize = 90;

/// Some registers, in a size that fits a datagram. Two that share none may still seem to meet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Footprint([u64; Self::WORDS]);

impl Footprint {
    const WORDS: usize = 16;

    pub fn meets(&self, other: &Self) -> bool {
        self.0.iter().zip(other.0).any(|(ours, theirs)| ours & theirs != 0)
    }
}

impl FromIterator<Register> for Footprint {
    fn from_iter<I: IntoIterator<Item = Register>>(registers: I) -> Self {
        let mut words = [0; Self::WORDS];
        for Register(at) in registers {
            words[(at / u64::BITS) as usize % Self::WORDS] |= 1 << (at % u64::BITS);
        }
        Self(words)
    }
}

impl Batch {
    pub fn footprint(&self) -> Footprint {
        self.values.iter().map(|&(register, _)| register).collect()
    }

    pub fn is_large(&self) -> bool {
        self.values.len() > MOST_IN_A_DATAGRAM
    }

    /// Roughly its size, in values.
    pub fn weight(&self) -> usize {
        self.values.len() + 4
    }
}

#[derive(Clone, Copy, Debug)]
struct Cell {
    version: Version,
    value: f64,
    /// The count of changes when this one was made, so that a peer can ask for what is new.
    change: u64,
}

/// The highest saved version that this copy knows of each register.
#[derive(Clone, Debug)]
pub(crate) struct Registers {
    cells: Vec<Cell>,
    points: u32,
    /// The first register after the streams', and the orders that it and the rest are for.
    first_stamp: u32,
    orders: Vec<(PointId, GatewayId)>,
    changes: u64,
    digest: u64,
}

impl Registers {
    pub fn new(line: &Line, streams: usize) -> Self {
        let points = line.catalog.range_of(PointKind::Written).end;
        let initial = (0..points).map(|id| line.catalog.initial(PointId(id)));
        let cell = |value| Cell { version: Version::INITIAL, value, change: 0 };
        let orders = line.orders();
        let cells = initial.chain((0..streams + orders.len()).map(|_| 0.0)).map(cell).collect();
        Self { cells, points, first_stamp: points + streams as u32, orders, changes: 0, digest: 0 }
    }

    pub fn len(&self) -> usize {
        self.cells.len()
    }

    /// How many of the registers are written points.
    pub fn points(&self) -> u32 {
        self.points
    }

    pub fn of_point(&self, point: PointId) -> Option<Register> {
        (point.0 < self.points).then_some(Register(point.0))
    }

    pub fn point_of(&self, register: Register) -> Option<PointId> {
        (register.0 < self.points).then_some(PointId(register.0))
    }

    pub fn of_stream(&self, stream: usize) -> Register {
        Register(self.points + stream as u32)
    }

    pub fn stream_of(&self, register: Register) -> Option<usize> {
        let stream = register.0.checked_sub(self.points).filter(|_| register.0 < self.first_stamp);
        stream.map(|stream| stream as usize)
    }

    /// If writes of this register can be orders: where their time is kept, and on whose clock.
    pub fn stamp_of(&self, register: Register) -> Option<(Register, GatewayId)> {
        let at = self.orders.binary_search_by_key(&register.0, |(point, _)| point.0).ok()?;
        Some((Register(self.first_stamp + at as u32), self.orders[at].1))
    }

    /// The point whose order's time this register keeps.
    pub fn order_of(&self, register: Register) -> Option<PointId> {
        Some(self.orders.get(register.0.checked_sub(self.first_stamp)? as usize)?.0)
    }

    pub fn get(&self, register: Register) -> (Version, f64) {
        let Cell { version, value, .. } = self.cells[register.0 as usize];
        (version, value)
    }

    /// Takes a later saved value.
    pub fn raise(&mut self, register: Register, version: Version, value: f64) {
        let cell = &mut self.cells[register.0 as usize];
        assert!(version > cell.version, "a shown value never goes backward");
        let place = register.0.into();
        self.digest ^= cell.version.hash_at(place) ^ version.hash_at(place);
        self.changes += 1;
        *cell = Cell { version, value, change: self.changes };
    }

    /// Puts a register back as it was before any write. Only a reseed does that.
    pub fn reset(&mut self, line: &Line, register: Register) {
        let value = self.point_of(register).map_or(0.0, |point| line.catalog.initial(point));
        let (cell, place) = (&mut self.cells[register.0 as usize], register.0.into());
        self.digest ^= cell.version.hash_at(place) ^ Version::INITIAL.hash_at(place);
        *cell = Cell { version: Version::INITIAL, value, change: 0 };
    }

    /// Whether every value of the batch, or a later one, is shown.
    pub fn cover(&self, batch: &Batch) -> bool {
        self.first_uncovered(batch).is_none()
    }

    pub fn first_uncovered(&self, batch: &Batch) -> Option<Register> {
        let mut registers = batch.values.iter().map(|&(register, _)| register);
        registers.find(|&register| self.get(register).0 < batch.version)
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// Equal at two copies when they show the same versions.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn changed_since(&self, changes: u64) -> impl Iterator<Item = (Register, Version, f64)> {
        let changed = (0..).zip(&self.cells).filter(move |(_, cell)| cell.change > changes);
        changed.map(|(index, cell)| (Register(index), cell.version, cell.value))
    }
}
