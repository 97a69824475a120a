//! The written points that stop machinery through an interlock. The line's file defines them, so a value alone says
//! whether a write is a stop. See `journal/decisions/the-file-defines-a-stop.md`.

use serde::Serialize;

use crate::{Comparison, Condition, Line};

/// A written point that interlocks read, all by the same comparison.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct StopPoint {
    /// How they compare it.
    pub comparison: Comparison,
    /// With what.
    pub limit: f64,
    /// Whether some other block may open or start something at a value that stops. The stop then counts on the rest
    /// of its write, as any setting does.
    pub may_also_open: bool,
}

impl StopPoint {
    /// Whether this value sets the point's interlocks. No such value stops more than another.
    pub fn holds(&self, value: f64) -> bool {
        self.comparison.holds(value, self.limit, 0.0)
    }
}

impl Line {
    /// The conditions that trip a motor, end an action or make a loop track, each with the name of its block.
    pub(crate) fn stopping_conditions(&self) -> impl Iterator<Item = (&str, &Condition)> {
        let mut conditions = Vec::new();
        for motor in &self.motors {
            conditions.extend(motor.interlocks.iter().map(|it| (&*motor.name, it)));
        }
        for pid in &self.loops {
            conditions
                .extend(pid.tracking.iter().flat_map(|it| &it.when).map(|it| (&*pid.name, it)));
        }
        for actuator in &self.actuators {
            conditions.extend(actuator.interlocks.iter().map(|it| (&*actuator.name, it)));
        }
        conditions.into_iter()
    }

    /// Of the stops that cannot always get through.
    pub fn stop_warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        for (&point, stop) in &self.stops {
            if stop.may_also_open {
                warnings.push(format!(
                    "{}: {} sets an interlock, and may also open or start something, so it is not carried out \
                     if the rest of its write cannot be saved; write it by itself, or give the interlock a point of its own",
                    self.name,
                    self.catalog.name(point)
                ));
            }
        }
        warnings
    }
}
