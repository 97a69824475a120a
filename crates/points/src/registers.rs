//! The saved values that a copy shows.

use std::collections::BTreeMap;

use baton_model::{ForceSlot, GatewayId, Line, PointId, PointKind};
use serde::{Deserialize, Serialize};

use crate::Version;

/// Something that is saved on a majority: a written point, or after those a stream's era, or after
/// those the time at which a point's last order was issued. No revision moves one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Register(pub u32);

const FIRST_ERA: u32 = PointKind::IDS;
const FIRST_STAMP: u32 = 2 * PointKind::IDS;
/// Each gateway's sensors, and what its cycles compute.
pub(crate) const STREAMS: usize = 2 * GatewayId::SLOTS;

impl Register {
    pub fn of_stream(stream: usize) -> Self {
        Self(FIRST_ERA + stream as u32)
    }

    pub fn of_order(point: PointId) -> Self {
        Self(FIRST_STAMP + point.0)
    }

    pub fn stream(self) -> Option<usize> {
        Some(self.0.checked_sub(FIRST_ERA)? as usize).filter(|&stream| stream < STREAMS)
    }

    /// The point whose order's time it keeps.
    pub fn order(self) -> Option<PointId> {
        self.0.checked_sub(FIRST_STAMP).map(PointId)
    }
}

/// Values that share one version and become visible together.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub version: Version,
    pub values: Vec<(Register, f64)>,
}

/// The most values that are sure to fit in one datagram.
const MOST_IN_A_DATAGRAM: usize = 90;

impl Batch {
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

const BLANK: Cell = Cell { version: Version::INITIAL, value: 0.0, change: 0 };

/// The highest saved version that this copy knows of each register.
#[derive(Clone, Debug, Default)]
pub(crate) struct Registers {
    points: Vec<Cell>,
    others: BTreeMap<Register, Cell>,
    /// The points whose writes can be orders, and the gateways that carry them out.
    orders: Vec<(PointId, GatewayId)>,
    changes: u64,
    digest: u64,
}

impl Registers {
    /// Makes room for a revision's points. One that was never written takes its initial value.
    pub fn fit(&mut self, line: &Line) {
        let points = line.catalog.range_of(PointKind::Written).len();
        self.points.reserve_exact(points.saturating_sub(self.points.len()));
        self.points.resize(points.max(self.points.len()), BLANK);
        for (id, cell) in (0..).map(PointId).zip(&mut self.points[..points]) {
            if cell.version == Version::INITIAL {
                cell.value = line.catalog.initial(id);
            }
        }
        self.orders = line.orders();
    }

    /// Roughly how many there are.
    pub fn len(&self) -> usize {
        self.points.len() + self.orders.len() + STREAMS
    }

    pub fn has(&self, register: Register) -> bool {
        register.order().map_or(register.0, |point| point.0) < self.points()
            || register.stream().is_some()
            || ForceSlot::has(PointId(register.0))
    }

    /// How many of the registers are written points.
    pub fn points(&self) -> u32 {
        self.points.len() as u32
    }

    pub fn of_point(&self, point: PointId) -> Option<Register> {
        (point.0 < self.points() || ForceSlot::has(point)).then_some(Register(point.0))
    }

    pub fn point_of(&self, register: Register) -> Option<PointId> {
        Some(PointId(register.0)).filter(|&point| self.of_point(point).is_some())
    }

    /// If writes of this register can be orders: where their time is kept, and on whose clock.
    pub fn stamp_of(&self, register: Register) -> Option<(Register, GatewayId)> {
        let at = self.orders.binary_search_by_key(&register.0, |(point, _)| point.0).ok()?;
        Some((Register::of_order(self.orders[at].0), self.orders[at].1))
    }

    pub fn get(&self, register: Register) -> (Version, f64) {
        let cell = self.points.get(register.0 as usize).or_else(|| self.others.get(&register));
        let Cell { version, value, .. } = *cell.unwrap_or(&BLANK);
        (version, value)
    }

    /// Takes a later saved value.
    pub fn raise(&mut self, register: Register, version: Version, value: f64) {
        let cell = match self.points.get_mut(register.0 as usize) {
            Some(cell) => cell,
            None => self.others.entry(register).or_insert(BLANK),
        };
        assert!(version > cell.version, "a shown value never goes backward");
        let place = register.0.into();
        self.digest ^= cell.version.hash_at(place) ^ version.hash_at(place);
        self.changes += 1;
        *cell = Cell { version, value, change: self.changes };
    }

    /// Whether every value of the batch, or a later one, is shown.
    pub fn cover(&self, batch: &Batch) -> bool {
        batch.values.iter().all(|&(register, _)| self.get(register).0 >= batch.version)
    }

    pub fn changes(&self) -> u64 {
        self.changes
    }

    /// Equal at two copies when they show the same versions.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn changed_since(&self, changes: u64) -> impl Iterator<Item = (Register, Version, f64)> {
        let others = self.others.iter().map(|(&register, cell)| (register, cell));
        let all = (0..).map(Register).zip(&self.points).chain(others);
        let changed = all.filter(move |(_, cell)| cell.change > changes);
        changed.map(|(register, cell)| (register, cell.version, cell.value))
    }
}
