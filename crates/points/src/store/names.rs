//! Ids are positions in a configuration, so a file says what its ids stood for.

use std::collections::BTreeMap;

use baton_model::{ActuatorId, CopyId, Line, PointId, PointKind};
use serde::{Deserialize, Serialize};

use super::OpenError;
use crate::record::Record;
use crate::registers::{Batch, Register};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Names {
    line: String,
    copy: String,
    registers: Vec<RegisterName>,
    actuators: Vec<String>,
}

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    pub fn of(line: &Line, copy: CopyId) -> Self {
        let written = line.catalog.range_of(PointKind::Written);
        let gateways = || line.gateways.iter().map(|gateway| gateway.name.clone());
        let name = |id| line.catalog.point(id).name.to_owned();
        let registers = written
            .map(|id| RegisterName::Point(name(PointId(id))))
            .chain(gateways().map(RegisterName::Incarnation))
            .chain(gateways().map(RegisterName::Epoch))
            .chain(line.orders().into_iter().map(|(id, _)| RegisterName::Issued(name(id))));
        Self {
            line: line.name.clone(),
            copy: line.name_of(copy).to_owned(),
            registers: registers.collect(),
            actuators: line.actuators.iter().map(|actuator| actuator.name.clone()).collect(),
        }
    }

    pub fn renumbering_to(self, present: &Self) -> Result<Renumbering, OpenError> {
        if (&self.line, &self.copy) != (&present.line, &present.copy) {
            return Err(OpenError::Foreign { line: self.line, copy: self.copy });
        }
        Ok(Renumbering {
            registers: positions(&self.registers, &present.registers),
            actuators: positions(&self.actuators, &present.actuators),
        })
    }
}

/// Where each of the old names now is.
fn positions<T: Ord>(old: &[T], present: &[T]) -> Vec<Option<u32>> {
    let present: BTreeMap<_, _> = present.iter().zip(0..).collect();
    old.iter().map(|name| present.get(name).copied()).collect()
}

pub(super) struct Renumbering {
    registers: Vec<Option<u32>>,
    actuators: Vec<Option<u32>>,
}

impl Renumbering {
    /// The record under the present ids, without whatever the configuration no longer has.
    pub fn apply(&self, record: Record) -> Option<Record> {
        Some(match record {
            Record::Shown(old, version, value) => {
                Record::Shown(self.register(old)?, version, value)
            }
            Record::Pending(batch) => Record::Pending(self.batch(batch)),
            Record::Unsaved(batch) => Record::Unsaved(self.batch(batch)),
            Record::Saved(version) => Record::Saved(version),
            Record::Action(id, mut entry, age) => {
                if let Some(action) = entry.action_mut() {
                    let position = (*self.actuators.get(action.actuator.index())?)?;
                    action.actuator = ActuatorId(position as u16);
                }
                Record::Action(id, entry, age)
            }
        })
    }

    fn register(&self, old: Register) -> Option<Register> {
        self.registers.get(old.0 as usize)?.map(Register)
    }

    fn batch(&self, Batch { version, values }: Batch) -> Batch {
        let renumber = |(old, value)| Some((self.register(old)?, value));
        Batch { version, values: values.into_iter().filter_map(renumber).collect() }
    }
}
