//! The registers' values and versions, in 16 bytes each and not a [`Cell`]'s 40.

use serde::{Deserialize, Serialize, Serializer};

use super::Cell;
use crate::{Register, Versions};

/// In a message or on a disk, it is a list of cells.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(from = "Vec<Cell>")]
pub(super) struct Cells {
    values: Vec<f64>,
    versions: Versions,
}

impl Cells {
    pub fn len(&self) -> usize {
        self.values.len()
    }

    pub fn get(&self, register: Register) -> Option<Cell> {
        let at = register.0 as usize;
        Some(Cell { value: *self.values.get(at)?, version: self.versions.get(at) })
    }

    pub fn set(&mut self, register: Register, Cell { version, value }: Cell) {
        self.values[register.0 as usize] = value;
        self.versions.set(register.0 as usize, version);
    }

    pub fn push(&mut self, Cell { version, value }: Cell) {
        self.values.push(value);
        self.versions.push(version);
    }

    fn iter(&self) -> impl ExactSizeIterator<Item = Cell> {
        let cell = |(at, &value)| Cell { version: self.versions.get(at), value };
        self.values.iter().enumerate().map(cell)
    }
}

impl From<Vec<Cell>> for Cells {
    fn from(cells: Vec<Cell>) -> Self {
        Self {
            values: cells.iter().map(|it| it.value).collect(),
            versions: cells.iter().map(|it| it.version).collect(),
        }
    }
}

impl PartialEq for Cells {
    fn eq(&self, other: &Self) -> bool {
        self.iter().eq(other.iter())
    }
}

impl Serialize for Cells {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.collect_seq(self.iter())
    }
}
