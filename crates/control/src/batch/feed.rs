//! One actuator of a phase's `clock`, and whether the phase is asking for it.

use baton_model::{ActuatorId, Mode, PointId, Request, as_shown};

use super::shares::Share;
use crate::carry::Scope;
use crate::layout::{Layout, Slot};
use crate::owners::value_at_rest;
use crate::program::{Guarded, Kind, Link, Order, Routine, Variable};
use crate::scan::Scan;
use crate::state::Cell;

#[derive(Debug)]
pub struct Feed {
    pub id: ActuatorId,
    pub name: String,
    pub guarded: Guarded,
    /// All by which the phase can move it.
    levers: Box<[Lever]>,
    /// By the phase's last scan.
    pub is_asked: Cell<bool>,
    pub share: Share,
}

#[derive(Clone, Copy, Debug)]
enum Lever {
    /// The actuator itself, as the external at this position.
    Valve {
        position: usize,
    },
    /// A motor's or a loop's.
    Order {
        position: usize,
        order: Order,
    },
    /// It `is_given` if the phase has last assigned anything but rest to it, whoever has put that back since.
    Point {
        position: usize,
        slot: Slot,
        rest: f64,
        is_given: Cell<bool>,
    },
    Output(Variable),
}

impl Feed {
    /// `outputs` are the phase's, and `requests` its unit's.
    pub fn new(
        layout: &mut Layout<'_>,
        id: ActuatorId,
        routine: &Routine,
        outputs: &[(PointId, Variable)],
        requests: &[Request],
    ) -> Self {
        let line = layout.line;
        let moves_it = |point: PointId| {
            requests.iter().any(|request| request.point == point && request.moves.contains(&id))
        };
        let mut levers = Vec::new();
        for (position, &link) in routine.links.iter().enumerate() {
            let slot = match link {
                Link::Actuator(actuator, _) if actuator == id => {
                    if routine.memory.code.externals()[position].is_assigned {
                        levers.push(Lever::Valve { position });
                    }
                    continue;
                }
                Link::Setting(slot, _) | Link::Order(Order { slot, .. }) => slot,
                Link::Actuator(..) | Link::Read(_) => continue,
            };
            let (point, _) = layout.settings[slot.index as usize];
            match link {
                _ if !moves_it(point) => {}
                Link::Order(order) if order.kind != Kind::Followed => {
                    levers.push(Lever::Order { position, order });
                }
                _ => {
                    let _named = layout.name(Scope::Item(&line.actuators[id.index()].name));
                    let (rest, is_given) =
                        (value_at_rest(line, point), layout.cell_of(Scope::Order(point)));
                    levers.push(Lever::Point { position, slot, rest, is_given });
                }
            }
        }
        for &(point, variable) in outputs {
            if moves_it(point) {
                levers.push(Lever::Output(variable));
            }
        }
        let name = line.actuators[id.index()].name.clone();
        let guarded = Guarded::of(layout, id).expect("a feed is near, and has a safe state");
        let _named = layout.name(Scope::Item(&name));
        Self {
            id,
            guarded,
            levers: levers.into(),
            is_asked: layout.cell(),
            share: Share::new(layout),
            name,
        }
    }

    /// Call this with what each scan has assigned.
    pub fn note_points(&self, scan: &mut Scan<'_>, assigned: &[Option<f64>]) {
        for &lever in &self.levers {
            if let Lever::Point { position, rest, is_given, .. } = lever
                && let Some(value) = assigned[position]
            {
                scan.set(is_given, value != rest);
            }
        }
    }

    /// What it knows of those, each with the position of its external.
    pub fn given_points(&self) -> impl Iterator<Item = (usize, Cell<bool>)> {
        self.levers.iter().filter_map(|&lever| match lever {
            Lever::Point { position, is_given, .. } => Some((position, is_given)),
            _ => None,
        })
    }

    /// Whether a scan has assigned to the actuator itself, and so would move it.
    pub fn is_assigned(&self, assigned: &[Option<f64>]) -> bool {
        self.levers.iter().any(|&lever| match lever {
            Lever::Valve { position } => {
                assigned[position].is_some_and(|percent| percent as f32 != self.guarded.safe)
            }
            _ => false,
        })
    }

    /// Whether the phase asks for it, after a scan that has assigned this, and left its outputs so. One that it cannot
    /// move is always wanted.
    pub fn is_wanted(
        &self,
        scan: &Scan<'_>,
        assigned: &[Option<f64>],
        value_of: impl Fn(Variable) -> f64,
    ) -> bool {
        if self.levers.is_empty() || self.is_assigned(assigned) {
            return true;
        }
        let (mut mode, mut setpoint, mut is_opened) = (None, None, false);
        for &lever in &self.levers {
            match lever {
                Lever::Valve { .. } => {}
                Lever::Point { position, rest, .. } if assigned[position] == Some(rest) => {}
                Lever::Point { slot, rest, is_given, .. }
                    if scan.get(is_given) || scan.setting(slot) != rest =>
                {
                    return true;
                }
                Lever::Output(output) if value_of(output) != output.initial() => {
                    return true;
                }
                Lever::Point { .. } | Lever::Output(_) => {}
                Lever::Order { position, order } => {
                    let standing = scan.get(order.standing).map(as_shown);
                    let Some(value) = assigned[position].or(standing) else { continue };
                    let (least, _) = order.span;
                    match order.kind {
                        Kind::Command if !order.is_halt(value) => return true,
                        Kind::Mode => mode = mode.max(Some(Mode::of(value) != Mode::Manual)),
                        Kind::Setpoint => setpoint = setpoint.max(Some(value > least)),
                        Kind::Manual => is_opened |= !order.is_halt(value),
                        Kind::Command | Kind::Followed => {}
                    }
                }
            }
        }
        // A loop is asked for by its output in manual, and otherwise by a setpoint above its least.
        match (mode, setpoint) {
            (Some(true), _) => setpoint != Some(false),
            (Some(false), _) => is_opened,
            (None, _) => is_opened || setpoint == Some(true),
        }
    }

    /// Whether something other than control has shut it, or opened it, since the last step.
    pub fn is_switched(&self, scan: &Scan<'_>) -> bool {
        let Guarded { actuator, safe, .. } = self.guarded;
        let (upset, was_on) = (scan.upset(actuator), self.guarded.was_on(scan));
        upset.was_safe && was_on || upset.is_moved && was_on != (scan.get(actuator) != safe)
    }
}
