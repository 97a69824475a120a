//! The saved values that a copy shows.

use baton_model::{Line, PointId, PointKind};
use serde::{Deserialize, Serialize};

use crate::Version;

/// Something that is saved on a majority: a written point, or after those, a stream's era.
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

/// The highest saved version that this copy knows of each register.
#[derive(Clone, Debug)]
pub(crate) struct Registers {
    cells: Vec<Cell>,
    points: u32,
    changes: u64,
    digest: u64,
}

impl Registers {
    pub fn new(line: &Line, streams: usize) -> Self {
        let points = line.catalog.range_of(PointKind::Written).end;
        let initial = (0..points).map(|id| line.catalog.initial(PointId(id)));
        let cell = |value| Cell { version: Version::INITIAL, value, change: 0 };
        let cells = initial.chain((0..streams).map(|_| 0.0)).map(cell).collect();
        Self { cells, points, changes: 0, digest: 0 }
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
        register.0.checked_sub(self.points).map(|stream| stream as usize)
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
        let changed = (0..).zip(&self.cells).filter(move |(_, cell)| cell.change > changes);
        changed.map(|(index, cell)| (Register(index), cell.version, cell.value))
    }
}
