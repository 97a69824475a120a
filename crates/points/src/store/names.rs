//! Ids are positions in a configuration, so a file says what its ids stood for.

use std::collections::BTreeMap;

use baton_model::{ActuatorId, Line, PointId, PointKind};
use serde::{Deserialize, Serialize};

use crate::record::Record;
use crate::registers::{Batch, Register};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Names {
    registers: Vec<RegisterName>,
    actuators: Vec<String>,
}

/// How many names of each kind there are.
#[derive(Clone, Copy)]
pub(super) struct Counts {
    pub registers: usize,
    pub actuators: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum RegisterName {
    Point(String),
    /// The era of the sensors of the gateway with this name.
    Incarnation(String),
    /// The era of what that gateway's cycles compute.
    Epoch(String),
    /// When the last order was issued to the point with this name.
    Issued(String),
}

impl Names {
    pub fn of(line: &Line) -> Self {
        let written = line.catalog.range_of(PointKind::Written);
        let gateways = || line.gateways.iter().map(|gateway| gateway.name.clone());
        let name = |id| line.catalog.point(id).name.to_owned();
        let registers = written
            .map(|id| RegisterName::Point(name(PointId(id))))
            .chain(gateways().map(RegisterName::Incarnation))
            .chain(gateways().map(RegisterName::Epoch))
            .chain(line.orders().into_iter().map(|(id, _)| RegisterName::Issued(name(id))));
        Self {
            registers: registers.collect(),
            actuators: line.actuators.iter().map(|actuator| actuator.name.clone()).collect(),
        }
    }

    pub fn counts(&self) -> Counts {
        Counts { registers: self.registers.len(), actuators: self.actuators.len() }
    }
}

/// From a file's ids to the present ones.
pub(super) struct Renumbering<'a> {
    registers: Places<'a, RegisterName>,
    actuators: Places<'a, String>,
}

impl<'a> Renumbering<'a> {
    /// Any old name that a record turns out to use is added to the `present` ones.
    pub fn new(old: Names, present: &'a mut Names) -> Self {
        Self {
            registers: Places::new(old.registers, &mut present.registers),
            actuators: Places::new(old.actuators, &mut present.actuators),
        }
    }

    /// The record under the present ids, without whatever had no name in its own file.
    pub fn apply(&mut self, record: Record) -> Option<Record> {
        Some(match record {
            Record::Shown(old, version, value) => {
                Record::Shown(self.register(old)?, version, value)
            }
            Record::Inherited(old, version, value) => {
                Record::Inherited(self.register(old)?, version, value)
            }
            Record::Pending(batch) => Record::Pending(self.batch(batch)),
            Record::Unsaved(batch) => Record::Unsaved(self.batch(batch)),
            Record::Saved(_) | Record::Withdrawn(_) | Record::Bound(_) => record,
            Record::Action(id, mut entry, age) => {
                if let Some(action) = entry.action_mut() {
                    let position = self.actuators.of(action.actuator.index())?;
                    action.actuator = ActuatorId(position.try_into().ok()?);
                }
                Record::Action(id, entry, age)
            }
        })
    }

    fn register(&mut self, old: Register) -> Option<Register> {
        self.registers.of(old.0 as usize).map(Register)
    }

    fn batch(&mut self, Batch { version, values }: Batch) -> Batch {
        let renumber = |(old, value)| Some((self.register(old)?, value));
        Batch { version, values: values.into_iter().filter_map(renumber).collect() }
    }
}

/// The old names of one kind, each with its place among the present ones if it has one yet.
struct Places<'a, T> {
    old: Vec<(T, Option<u32>)>,
    present: &'a mut Vec<T>,
}

impl<'a, T: Ord + Clone> Places<'a, T> {
    fn new(old: Vec<T>, present: &'a mut Vec<T>) -> Self {
        let places: BTreeMap<_, _> = present.iter().zip(0..).collect();
        let found: Vec<_> = old.iter().map(|name| places.get(name).copied()).collect();
        Self { old: old.into_iter().zip(found).collect(), present }
    }

    fn of(&mut self, old: usize) -> Option<u32> {
        let (name, place) = self.old.get_mut(old)?;
        Some(*place.get_or_insert_with(|| {
            self.present.push(name.clone());
            self.present.len() as u32 - 1
        }))
    }
}
