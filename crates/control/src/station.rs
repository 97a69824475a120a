//! Actuators that have no loop or motor.

use baton_model::ActuatorId;

use crate::layout::{Layout, Source};
use crate::scan::Scan;
use crate::state::Cell;
use crate::watch::{Guards, Verdict};

#[derive(Debug)]
pub struct Station {
    actuator: Cell<f32>,
    duty: Duty,
}

#[derive(Debug)]
enum Duty {
    /// It stands at rest, and the gateway moves it away for the length of an action.
    Actions { rest: f32, safe: f32, interlocks: Guards },
    /// It follows a written point, across that point's span.
    Follow { point: Source, span: (f64, f64) },
}

impl Station {
    pub fn of(layout: &mut Layout<'_>, id: ActuatorId) -> Option<Self> {
        let line = layout.line;
        let actuator = &line.actuators[id.index()];
        let duty = match actuator.follows {
            Some(id) => Duty::Follow { point: layout.source(id), span: line.catalog.span(id) },
            None if actuator.actions => Duty::Actions {
                rest: actuator.rest,
                safe: actuator.safe.unwrap_or(actuator.rest),
                interlocks: Guards::interlocks(layout, &actuator.interlocks),
            },
            None => return None,
        };
        Some(Self { actuator: layout.output(id), duty })
    }

    pub fn run(&self, scan: &mut Scan<'_>) {
        let output = match &self.duty {
            Duty::Actions { rest, safe, interlocks } => match interlocks.check(scan) {
                Verdict::Clear => f64::from(*rest),
                // A dose cannot be taken back, so doubt forbids one to begin. It ends none: a new
                // holder's first step may have no young reading from behind another gateway.
                Verdict::Unknown => return scan.interlock(self.actuator),
                Verdict::Obstacle(_) => {
                    scan.force(self.actuator);
                    f64::from(*safe)
                }
            },
            Duty::Follow { point, span: (min, max) } => {
                let Some(value) = scan.read(*point) else { return };
                100.0 * (value - min) / (max - min)
            }
        };
        scan.drive(self.actuator, output);
    }
}
