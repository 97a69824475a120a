//! A batch does not run on without a motor that its steps have left running. Only a person or a step may stop one.

use baton_model::{ActuatorId, Actuators, BatchState, Command, PointId};

use super::BatchBlock;
use super::stops::is_stopped_by_force;
use crate::carry::Scope;
use crate::layout::{Layout, Slot};
use crate::scan::Scan;
use crate::state::Cell;

#[derive(Debug)]
pub struct WatchedMotor {
    id: ActuatorId,
    name: String,
    point: PointId,
    command: Slot,
    /// The command that it should have. Zero is to stop.
    wanted: Cell<f64>,
}

impl WatchedMotor {
    /// Those among this equipment.
    pub fn all(layout: &mut Layout<'_>, equipment: &Actuators) -> Box<[Self]> {
        let mut all = Vec::new();
        for motor in &layout.line.motors {
            if equipment.contains(&motor.actuator) {
                let (id, name, point) = (motor.actuator, motor.name.clone(), motor.command);
                let (command, _named) = (layout.slot(point), layout.name(Scope::Item(&name)));
                all.push(Self { id, name, point, command, wanted: layout.cell() });
            }
        }
        all.into()
    }

    fn is_wanted(&self, scan: &Scan<'_>) -> bool {
        Command::of(scan.get(self.wanted)) != Command::Stop
    }

    fn is_stopped(&self, scan: &Scan<'_>) -> bool {
        Command::of(scan.setting(self.command)) == Command::Stop
    }
}

impl BatchBlock {
    /// Call this before the batch takes its orders.
    pub(super) fn note_motors_stopped_by_hand(&self, scan: &mut Scan<'_>) {
        for motor in &self.motors {
            let is_by_hand = scan.is_written(motor.command) && motor.is_stopped(scan);
            if motor.is_wanted(scan) && (is_by_hand || is_stopped_by_force(scan, motor.point)) {
                scan.set(motor.wanted, 0.0);
            }
        }
    }

    /// Call this after its steps have run.
    pub(super) fn note_wanted_motors(&self, scan: &mut Scan<'_>) {
        if matches!(scan.get(self.state), BatchState::Running | BatchState::Restarting) {
            for motor in &self.motors {
                // A start by hand counts once the motor has taken it.
                let is_going = !motor.is_stopped(scan) && !scan.is_written(motor.command);
                let wanted = match scan.asked(motor.command) {
                    _ if !self.is_in_use(scan, motor.id) => 0.0,
                    Some(asked) => asked,
                    None if is_going => scan.setting(motor.command),
                    None => scan.get(motor.wanted),
                };
                scan.set(motor.wanted, wanted);
            }
        }
    }

    /// Why the batch cannot run on, if one has stopped. A step that owns it sees to that itself.
    pub(super) fn missing_motor(&self, scan: &Scan<'_>) -> Option<String> {
        let motor = self.motors.iter().find(|motor| {
            motor.is_wanted(scan) && motor.is_stopped(scan) && !self.is_a_steps(scan, motor.id)
        })?;
        Some(format!("{} has stopped, and the batch had it running", motor.name))
    }

    /// The command that a motor's `.CMD` should have, unless that is to stop.
    pub(super) fn wanted_command(&self, scan: &Scan<'_>, point: PointId) -> Option<f64> {
        let motor = self.motors.iter().find(|it| it.point == point && it.is_wanted(scan))?;
        (!self.is_a_steps(scan, motor.id)).then(|| scan.get(motor.wanted))
    }

    /// Call this as the batch ceases to run. Only its loans start a motor again.
    pub(super) fn forget_wanted_motors(&self, scan: &mut Scan<'_>) {
        for motor in &self.motors {
            scan.set(motor.wanted, 0.0);
        }
    }
}
