//! Actuators that have no loop or motor.

use baton_model::{ActuatorId, PointKind};

use crate::carry::Scope;
use crate::layout::{Layout, Signal};
use crate::scan::Scan;
use crate::state::Cell;
use crate::watch::{GRACE_S, Guards, Timer, Verdict};

#[derive(Debug)]
pub struct Station {
    actuator: Cell<f32>,
    duty: Duty,
    owners: Option<Programs>,
}

#[derive(Debug)]
enum Duty {
    /// It stands at rest, and the gateway moves it away for the length of an action.
    Actions { rest: f32, safe: f32, interlocks: Guards },
    /// It follows a point, across that point's span. If one that control works out or assigns to stays bad, it goes to its safe state.
    Follow { point: Signal, span: (f64, f64), fallback: Option<(f32, Timer)> },
}

/// The programs that own a follower. It is safe while any of them has stopped.
#[derive(Debug)]
struct Programs {
    safe: f32,
    /// Each one's `-FAULT.CODE`.
    faults: Box<[Signal]>,
    /// For how long one behind another gateway has been out of hearing.
    unheard: Timer,
}

impl Programs {
    fn of(layout: &mut Layout<'_>, id: ActuatorId) -> Option<Self> {
        let line = layout.line;
        let safe = line.actuators[id.index()].safe?;
        let owners = line.programs.iter().filter(|program| program.owns.contains(&id));
        let faults = Box::from_iter(owners.map(|program| layout.signal(program.fault)));
        if faults.is_empty() {
            return None;
        }
        Some(Self { safe, faults, unheard: Timer::new(layout) })
    }

    fn have_stopped(&self, scan: &mut Scan<'_>) -> bool {
        let is_unheard = self.faults.iter().any(|&fault| scan.raw(fault).is_none());
        self.unheard.has_lasted(scan, is_unheard, GRACE_S)
            || self.faults.iter().any(|&fault| scan.raw(fault).is_some_and(|code| code != 0.0))
    }
}

impl Station {
    pub fn new(layout: &mut Layout<'_>, id: ActuatorId) -> Self {
        let _named = layout.name(Scope::Actuator(id));
        let line = layout.line;
        let actuator = &line.actuators[id.index()];
        let duty = match actuator.follows {
            Some(id) => {
                let is_far = |(point, keeper)| point == id && keeper != actuator.gateway;
                let fallback = actuator.safe.and_then(|safe| match line.catalog.kind(id) {
                    PointKind::Computed => Some((safe, Timer::new(layout))),
                    _ => line.keepers().any(is_far).then(|| (safe, Timer::new(layout))),
                });
                Duty::Follow { point: layout.signal(id), span: line.catalog.span(id), fallback }
            }
            None => Duty::Actions {
                rest: actuator.rest,
                safe: actuator.safe.unwrap_or(actuator.rest),
                interlocks: Guards::interlocks(layout, &actuator.name, &actuator.interlocks),
            },
        };
        Self { actuator: layout.output(id), duty, owners: Programs::of(layout, id) }
    }

    pub fn run(&self, scan: &mut Scan<'_>) {
        if let Some(owners) = &self.owners
            && owners.have_stopped(scan)
        {
            return scan.drive(self.actuator, owners.safe.into());
        }
        let output = match &self.duty {
            Duty::Actions { rest, safe, interlocks } => match interlocks.check(scan) {
                Verdict::Clear => f64::from(*rest),
                // A dose cannot be taken back, so doubt forbids one to begin. It ends none: a new
                // holder's first step may have no young reading from behind another gateway.
                Verdict::Unknown => {
                    // The same goes for a force.
                    if scan.upset(self.actuator).forced_to != Some(scan.before.get(self.actuator)) {
                        scan.claim(self.actuator);
                    }
                    return scan.interlock(self.actuator);
                }
                Verdict::Obstacle(_) => {
                    scan.force(self.actuator);
                    scan.claim(self.actuator);
                    f64::from(*safe)
                }
            },
            &Duty::Follow { point, span: (min, max), fallback } => {
                let wanted = scan.raw(point).map(|value| 100.0 * (value - min) / (max - min));
                let safe =
                    fallback.filter(|(_, bad)| bad.has_lasted(scan, wanted.is_none(), GRACE_S));
                if safe.is_some() {
                    scan.claim(self.actuator);
                }
                let Some(output) = wanted.or(safe.map(|(safe, _)| safe.into())) else { return };
                output
            }
        };
        scan.drive(self.actuator, output);
    }
}
