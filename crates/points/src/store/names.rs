//! A file says what its ids stood for. Revisions never change that, but an edit of a line's first file does.

use std::collections::BTreeMap;

use baton_model::{ActuatorKey, CopyId, ForceSlot, GatewayId, Line, PointId, PointKind};
use serde::{Deserialize, Serialize};

use super::OpenError;
use crate::record::Record;
use crate::registers::{Batch, Register};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Names {
    line: String,
    copy: String,
    /// The written points and then the streams. Earlier formats list every register, and number them so.
    registers: Vec<RegisterName>,
    actuators: Vec<String>,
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
    pub fn of(line: &Line, copy: CopyId) -> Self {
        let written = line.catalog.range_of(PointKind::Written);
        // No gateway can have a `#` in its name, so an empty slot's registers stay where they are.
        let gateway =
            |slot| line.gateways.get(slot).map_or(format!("#{slot}"), |it| it.name.clone());
        let gateways = || (0..GatewayId::SLOTS).map(gateway);
        let registers = written
            .map(|id| RegisterName::Point(line.catalog.point(PointId(id)).name.to_owned()))
            .chain(gateways().map(RegisterName::Incarnation))
            .chain(gateways().map(RegisterName::Epoch));
        Self {
            line: line.name.clone(),
            copy: line.name_of(copy).to_owned(),
            registers: registers.collect(),
            actuators: line.keys.actuators.names().map(str::to_owned).collect(),
        }
    }

    pub(super) fn renumbering_to(
        self,
        present: &Self,
        is_dense: bool,
    ) -> Result<Renumbering, OpenError> {
        if (&self.line, &self.copy) != (&present.line, &present.copy) {
            return Err(OpenError::Foreign { line: self.line, copy: self.copy });
        }
        let old = match is_dense {
            true => self.registers.iter().cloned().zip((0..).map(Register)).collect(),
            false => self.by_name(),
        };
        let keys =
            |names: &Self| names.actuators.iter().cloned().zip((0..).map(ActuatorKey)).collect();
        // An edit that moves ids needs a restart of the gateways, which ends every force.
        let forces = ForceSlot::all_points().map(|point| (Register(point.0), Register(point.0)));
        Ok(Renumbering {
            registers: forces.chain(moves(old, present.by_name())).collect(),
            actuators: moves(keys(&self), keys(present)),
        })
    }

    fn by_name(&self) -> BTreeMap<RegisterName, Register> {
        let (mut all, mut streams) = (BTreeMap::new(), (0..).map(Register::of_stream));
        for (name, at) in self.registers.iter().zip(0..) {
            if let RegisterName::Point(point) = name {
                all.insert(name.clone(), Register(at));
                all.insert(RegisterName::Issued(point.clone()), Register::of_order(PointId(at)));
            } else {
                all.extend(streams.next().map(|register| (name.clone(), register)));
            }
        }
        all
    }
}

/// Where each of the old names now is.
fn moves<Name: Ord, Id: Ord + Copy>(
    old: BTreeMap<Name, Id>,
    present: BTreeMap<Name, Id>,
) -> BTreeMap<Id, Id> {
    old.iter().filter_map(|(name, &id)| Some((id, *present.get(name)?))).collect()
}

pub(super) struct Renumbering {
    registers: BTreeMap<Register, Register>,
    actuators: BTreeMap<ActuatorKey, ActuatorKey>,
}

impl Renumbering {
    /// The record under the present ids, without whatever the configuration no longer has.
    pub fn apply(&self, record: Record) -> Option<Record> {
        Some(match record {
            Record::Shown(old, version, value) => {
                Record::Shown(*self.registers.get(&old)?, version, value)
            }
            Record::Pending(batch) => Record::Pending(self.batch(batch)),
            Record::Unsaved(batch) => Record::Unsaved(self.batch(batch)),
            Record::Action(id, mut entry, age) => {
                if let Some(action) = entry.action_mut() {
                    action.actuator = *self.actuators.get(&action.actuator)?;
                }
                Record::Action(id, entry, age)
            }
            Record::Condition(mut vote) => {
                vote.accepted = vote.accepted.map(|(ballot, batch)| (ballot, self.batch(batch)));
                Record::Condition(vote)
            }
            Record::Saved(_) | Record::Vote(..) => record,
        })
    }

    fn batch(&self, Batch { version, values }: Batch) -> Batch {
        let renumber = |(old, value)| Some((*self.registers.get(&old)?, value));
        Batch { version, values: values.into_iter().filter_map(renumber).collect() }
    }
}
