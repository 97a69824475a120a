//! Actuators that have no loop or motor.

use baton_model::{ActuatorId, Line, PointId};

use crate::scan::Scan;
use crate::watch::{Guards, Verdict};

#[derive(Debug)]
pub struct Station {
    actuator: ActuatorId,
    duty: Duty,
}

#[derive(Debug)]
enum Duty {
    /// It stands at rest, and the gateway moves it away for the length of an action.
    Actions { rest: f32, safe: f32, interlocks: Guards },
    /// It follows a written point, across that point's span.
    Follow { point: PointId, span: (f64, f64) },
}

impl Station {
    pub fn of(line: &Line, id: ActuatorId) -> Option<Self> {
        let actuator = &line.actuators[id.index()];
        let duty = match actuator.follows {
            Some(point) => Duty::Follow { point, span: line.catalog.span(point) },
            None if actuator.actions => Duty::Actions {
                rest: actuator.rest,
                safe: actuator.safe.unwrap_or(actuator.rest),
                interlocks: Guards::interlocks(&actuator.interlocks),
            },
            None => return None,
        };
        Some(Self { actuator: id, duty })
    }

    pub fn run(&mut self, scan: &mut Scan<'_>) {
        let output = match &mut self.duty {
            // A dose cannot be taken back, so an interlock in doubt forbids it too.
            Duty::Actions { rest, safe, interlocks } => match interlocks.check(scan) {
                Verdict::Clear => f64::from(*rest),
                Verdict::Unknown | Verdict::Obstacle(_) => {
                    scan.interlock(self.actuator);
                    f64::from(*safe)
                }
            },
            Duty::Follow { point, span: (min, max) } => {
                100.0 * (scan.values.setting(*point) - *min) / (*max - *min)
            }
        };
        scan.drive(self.actuator, output);
    }
}
