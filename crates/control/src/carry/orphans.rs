//! What a revision does to an actuator whose last owner it takes away. No last stage keeps that safe any more, so its
//! motor is stopped, its loop is put in manual, and what its owners had asked of it is put back. All of that is saved.

use baton_model::{ActuatorId, Actuators, Line, PointId, PointKind, Renumbering};

use super::Side;
use crate::State;
use crate::batch::request_at_rest;
use crate::last_stage::loop_of;
use crate::layout::{Author, Held, Slot};
use crate::owners::Output;
use crate::state::Cell;

#[derive(Debug, Default)]
pub struct Orphans {
    /// The words by which the sweep puts motors and loops to rest.
    blocks: Vec<Cell<bool>>,
    /// Each with its value at rest.
    requests: Vec<(Slot, f64)>,
}

impl Orphans {
    pub(super) fn between(old: &Side, new: &Side, ids: &Renumbering) -> Self {
        let (was, line) = (old.layout.line, new.layout.line);
        let mut orphans = Self::default();
        let of_batches = line.batch_equipment();
        for id in was.batch_equipment().into_iter().filter_map(|id| ids.actuator(id)) {
            if !of_batches.contains(&id)
                && let Some(block) = block_of(line, id)
            {
                orphans.blocks.extend(new.section.owners.ownership(block));
            }
        }
        let requests = written_requests(line);
        for (point, moves) in written_requests(was) {
            let Some(point) = ids.point(point) else { continue };
            let is_moving = moves.into_iter().any(|id| ids.actuator(id).is_some());
            // The sweep sees to the points of blocks, and leaves a setpoint as it is.
            let is_plain = !line.catalog.point(point).name.contains('.');
            if is_moving
                && is_plain
                && requests.iter().all(|&(still, _)| still != point)
                && let Some(index) = new.section.index_of(point)
                && let Some(rest) = request_at_rest(line, point)
            {
                let (_, slot) = new.section.settings[index as usize];
                orphans.requests.push((slot, rest));
            }
        }
        orphans
    }

    pub fn put_to_rest(&self, state: &mut State) {
        for &is_owned in &self.blocks {
            state.set(is_owned, true);
        }
        for &(slot, value) in &self.requests {
            let held = slot.get(state);
            if held.value != value {
                slot.set(state, Held { value, author: Author::Control, ..held });
            }
        }
    }
}

fn block_of(line: &Line, id: ActuatorId) -> Option<Output> {
    let motor = line.motors.iter().position(|motor| motor.actuator == id);
    motor.map(Output::Motor).or_else(|| loop_of(line, id).map(Output::Loop))
}

/// Those of phases and of programs, each with the actuators that it moves.
fn written_requests(line: &Line) -> Vec<(PointId, Actuators)> {
    let mut all = Vec::new();
    for request in line.batch_units.iter().flat_map(|unit| &unit.requests) {
        if line.catalog.kind(request.point) == PointKind::Written {
            all.push((request.point, request.moves.clone()));
        }
    }
    for program in &line.programs {
        all.extend(program.requests.iter().map(|&point| (point, program.owns.clone())));
    }
    all
}
