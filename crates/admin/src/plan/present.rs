//! What a client can read of a running line.

use std::collections::BTreeMap;

use baton_control::MotorState;
use baton_model::{Line, PointId, PointKind, Target};

use crate::client::{Quality, Reading};

/// By tag: each good reading or computed value, and each value that has been saved. A written point
/// that has only the file's value is left out.
#[derive(Clone, Debug, Default)]
pub struct Present(pub BTreeMap<String, f64>);

impl Present {
    /// From the readings of a line's points.
    pub fn of(line: &Line, readings: impl IntoIterator<Item = (String, Reading)>) -> Self {
        let value = |(tag, reading): (String, Reading)| {
            let counts = match line.catalog.kind(line.catalog.find(&tag)?) {
                PointKind::Written => {
                    reading.version.as_ref()?.contains(|it: char| it.is_alphanumeric() && it != '0')
                }
                _ => reading.quality != Quality::Bad,
            };
            Some((tag, reading.latest().filter(|_| counts)?))
        };
        Self(readings.into_iter().filter_map(value).collect())
    }

    pub(super) fn value(&self, line: &Line, id: PointId) -> Option<f64> {
        self.0.get(line.catalog.point(id).name).copied()
    }

    /// Where loops, motors and programs have put their actuators. One cycle places the others.
    pub(super) fn positions(&self, line: &Line) -> Vec<f32> {
        let mut all = Vec::from_iter(line.actuators.iter().map(|it| it.rest));
        for block in &line.loops {
            if let (Target::Legs(legs), Some(output)) =
                (&block.target, self.value(line, block.points.output))
            {
                legs.iter().for_each(|leg| all[leg.actuator.index()] = leg.position(output) as f32);
            }
        }
        for motor in &line.motors {
            let state = self.value(line, motor.state).and_then(MotorState::of);
            let is_on = matches!(state, Some(MotorState::Running | MotorState::Starting));
            all[motor.actuator.index()] = if is_on == motor.fails_open { 0.0 } else { 100.0 };
        }
        for &(id, point) in line.programs.iter().flat_map(|it| &it.positions) {
            all[id.index()] = self.value(line, point).map_or(all[id.index()], |it| it as f32);
        }
        all
    }
}
