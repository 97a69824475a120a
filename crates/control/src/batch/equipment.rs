//! What a phase moves, and whether that is doing what it was told.

use baton_model::{ActuatorId, Binding, Command, Line, Mode, Phase, PointId, ROUNDING};

use super::gates::Gates;
use crate::MotorState;
use crate::carry::Scope;
use crate::layout::Layout;
use crate::owners::{Echo, Output, followers_of};
use crate::program::{Kind, Order, Routine};
use crate::scan::Scan;
use crate::state::Cell;
use crate::watch::{GRACE_S, Timer};

#[derive(Debug)]
pub struct Equipment {
    valves: Box<[Valve]>,
    ordered: Box<[Ordered]>,
    /// What it moves behind other gateways.
    echoes: Box<[Echo]>,
    gates: Gates,
    /// For how long a loop that the work relies on has not controlled, or a follower has been kept shut.
    idle_loop: Timer,
}

/// An actuator that the phase assigns to, or that follows one of its outputs.
#[derive(Debug)]
struct Valve {
    id: ActuatorId,
    name: String,
    actuator: Cell<f32>,
    safe: Option<f32>,
}

/// A motor, a loop or a follower that the phase gives orders to.
#[derive(Debug)]
struct Ordered {
    order: Order,
    /// Among the phase's externals.
    position: usize,
    name: String,
    actuators: Box<[Cell<f32>]>,
    /// Those of them that have a safe state, with that.
    safe: Box<[(Cell<f32>, f32)]>,
    /// A motor's `.STATE` and `.TRIP`, or a loop's `.ACTUAL` and `.MODE`.
    points: Option<[PointId; 2]>,
    /// A loop's `.OUT`.
    output: Option<PointId>,
    /// Whether the phase reads what it is doing, and so deals with that itself.
    is_watched: bool,
    /// Or at least whether it has tripped.
    is_trip_watched: bool,
}

impl Equipment {
    pub fn new(layout: &mut Layout<'_>, config: &Phase, routine: &Routine) -> Self {
        let idle_loop = {
            let _named = layout.name(Scope::Item("idle loop"));
            Timer::added(layout)
        };
        let echoes = Echo::all(layout, config);
        let (line, layout) = (layout.line, &*layout);
        let followers = followers_of(line, config.points.iter().map(|it| it.1));
        let valves = config.targets().filter_map(Binding::actuator).chain(followers);
        let valves = valves.filter(|&id| layout.has(id)).map(|id| {
            let config = &line.actuators[id.index()];
            Valve { id, name: config.name.clone(), actuator: layout.output(id), safe: config.safe }
        });
        let reads = |point| config.bindings.contains(&Binding::Point(point));
        let ordered = routine.orders().map(|(position, order)| {
            let (name, points, is_watched) = describe(line, order.output, reads);
            let is_trip_watched =
                order.kind == Kind::Command && points.is_some_and(|it| reads(it[1]));
            let actuators = layout.outputs(order.output.actuators(line));
            let output = if let Output::Loop(at) = order.output {
                Some(line.loops[at].points.output)
            } else {
                None
            };
            let ours = order.output.actuators(line).into_iter().filter(|&id| layout.has(id));
            let safe =
                ours.filter_map(|id| Some((layout.output(id), line.actuators[id.index()].safe?)));
            Ordered {
                safe: safe.collect(),
                order,
                output,
                position,
                name,
                actuators,
                points,
                is_watched,
                is_trip_watched,
            }
        });
        Self {
            valves: valves.collect(),
            ordered: ordered.collect(),
            gates: Gates::new(layout, config),
            echoes,
            idle_loop,
        }
    }

    /// Call this in every step.
    pub fn watch_loops(&self, scan: &mut Scan<'_>, is_at_work: bool) {
        self.echoes.iter().for_each(|it| it.watch(scan));
        self.idle_loop.run(
            scan,
            is_at_work
                && (self.ordered.iter().any(|it| self.is_idle(scan, it))
                    || self.gates.kept_shut(scan).is_some()),
        );
    }

    /// Whether the phase counts on this loop to control, and it did not in the last step.
    fn is_idle(&self, scan: &Scan<'_>, it: &Ordered) -> bool {
        let told = |it: &Ordered| scan.get(it.order.standing).map(f64::from);
        let wants_manual = |other: &Ordered| {
            other.order.output == it.order.output
                && told(other).is_some_and(|value| {
                    other.order.kind == Kind::Manual || other.order.is_halt(value)
                })
        };
        let is_to_control = told(it).is_some_and(|value| match it.order.kind {
            Kind::Mode => !it.order.is_halt(value),
            Kind::Setpoint => value > it.order.span.0 && !self.ordered.iter().any(wants_manual),
            _ => false,
        });
        is_to_control
            && !it.is_watched
            && !matches!(it.doing(scan).map(Mode::of), Some(Mode::Auto | Mode::Cascade))
    }

    /// Whether this position is other than the valve's safe state.
    pub fn opens(&self, id: ActuatorId, position: f32) -> bool {
        self.valves.iter().any(|it| it.id == id && it.safe != Some(position))
    }

    /// The position of an external by which the phase has set something going, or has just `assigned` to, whose device is out of reach.
    pub fn lost(&self, scan: &Scan<'_>, assigned: &[Option<f64>]) -> Option<usize> {
        let is_lost = |it: &&Ordered| {
            let order = assigned[it.position].or(scan.get(it.order.planned).map(f64::from));
            let starts = !it.is_watched && order.is_some_and(|value| !it.order.is_halt(value));
            (starts || it.is_relied_on(scan))
                && it.actuators.iter().any(|&it| scan.upset(it).is_lost)
        };
        self.ordered.iter().find(is_lost).map(|it| it.position)
    }

    /// Says what is not as the phase would have it, if anything is.
    pub fn disobedience(&self, scan: &Scan<'_>) -> Option<String> {
        let is_forced = |&it: &Cell<f32>| scan.upset(it).forced_to.is_some();
        let valves = self.valves.iter().filter(|it| is_forced(&it.actuator)).map(|it| &it.name);
        let ordered =
            self.ordered.iter().filter(|it| !it.is_watched && it.actuators.iter().any(is_forced));
        if let Some(name) = valves.chain(ordered.map(|it| &it.name)).next() {
            return Some(format!("{name} is forced"));
        }
        if let Some(it) = self.echoes.iter().find(|it| it.disobeys(scan)) {
            return Some(format!("what it moves behind {} is forced or out of reach", it.gateway));
        }
        let has_lasted = self
            .idle_loop
            .since(&scan.next.state)
            .is_some_and(|it| scan.seconds_since(it) >= GRACE_S);
        if let Some(name) = has_lasted.then(|| self.gates.kept_shut(scan)).flatten() {
            return Some(format!(
                "{name} is kept in its safe state by the calculation that it follows"
            ));
        }
        let overruled = self.ordered.iter().find(|it| {
            it.is_relied_on(scan) && it.is_overruled(scan) || has_lasted && self.is_idle(scan, it)
        })?;
        Some(format!("{} is not doing what it was told", overruled.name))
    }

    /// Whether a motor that was told to run was off after the last step, or a loop that was to control stood shut or interlocked.
    /// Or a follower that was asked for stood shut.
    pub fn was_held_up(&self, scan: &Scan<'_>) -> bool {
        if self.gates.kept_shut(scan).is_some() {
            return true;
        }
        self.ordered.iter().filter(|it| it.is_relied_on(scan)).any(|it| {
            let doing = it.doing(scan);
            match it.order.output {
                Output::Motor(_) => {
                    scan.get(it.order.standing).map(|it| Command::of(it.into()))
                        == Some(Command::Run)
                        && (!it.is_trip_watched
                            || Command::of(scan.setting(it.order.slot)) == Command::Run)
                        && matches!(
                            doing.and_then(MotorState::of),
                            Some(MotorState::Stopped | MotorState::Blocked | MotorState::Tripped)
                        )
                }
                _ => {
                    self.is_idle(scan, it)
                        && (it.stood_safe(scan) || doing.map(Mode::of) == Some(Mode::Tracking))
                }
            }
        })
    }

    /// Whether a valve that was left open has been found in its safe state.
    pub fn was_found_shut(&self, scan: &Scan<'_>) -> bool {
        self.valves
            .iter()
            .any(|it| scan.upset(it.actuator).is_moved && !it.is_open(scan) && it.safe.is_some())
    }

    /// Whether the safe state has cut the work short behind another gateway.
    pub fn was_cut_afar(&self, scan: &Scan<'_>) -> bool {
        self.echoes.iter().any(|it| it.was_cut(scan))
    }

    pub fn is_at_rest(&self, scan: &Scan<'_>) -> bool {
        !self.valves.iter().any(|it| it.is_open(scan))
            && !self.ordered.iter().any(|it| it.order.owns(scan))
    }

    /// The phase has ceased to run. As when a program stops, that ends the forces on its valves and on what it owns.
    pub fn end_forces(&self, scan: &mut Scan<'_>) {
        self.valves.iter().for_each(|it| scan.claim(it.actuator));
        for it in &self.ordered {
            if it.order.owns(scan) {
                it.actuators.iter().for_each(|&it| scan.claim(it));
            }
        }
    }

    /// The phase misses a scan. Its valves shut, but for those that `stay`. Returns whether any has shut.
    pub fn shut_valves(
        &self,
        scan: &mut Scan<'_>,
        stays: impl Fn(&Scan<'_>, Cell<f32>) -> bool,
    ) -> bool {
        let mut has_shut = false;
        for valve in &self.valves {
            if stays(scan, valve.actuator) {
                scan.grip(Output::Valve(valve.id)).is_kept = true;
            } else if let Some(safe) = valve.safe {
                has_shut |= valve.is_open(scan);
                scan.drive(valve.actuator, safe.into());
            }
        }
        has_shut
    }
}

impl Valve {
    fn is_open(&self, scan: &Scan<'_>) -> bool {
        self.safe.is_some_and(|safe| scan.get(self.actuator) != safe)
    }
}

impl Ordered {
    /// Its `.STATE` or `.ACTUAL` after the last step.
    fn doing(&self, scan: &Scan<'_>) -> Option<f64> {
        scan.section.read(scan.before, self.points?[0])
    }

    fn stood_safe(&self, scan: &Scan<'_>) -> bool {
        !self.safe.is_empty() && self.safe.iter().all(|&(it, safe)| scan.before.get(it) == safe)
    }

    fn is_relied_on(&self, scan: &Scan<'_>) -> bool {
        let is_steered =
            self.order.kind == Kind::Setpoint && scan.get(self.order.standing).is_some();
        !self.is_watched && (is_steered || self.order.owns(scan))
    }

    fn is_overruled(&self, scan: &Scan<'_>) -> bool {
        let second = |state| self.points.and_then(|it| scan.section.read(state, it[1]));
        match self.order.kind {
            Kind::Command if self.is_trip_watched && second(&scan.next.state) != Some(0.0) => false,
            Kind::Command | Kind::Mode | Kind::Followed => {
                scan.get(self.order.standing) != Some(scan.setting(self.order.slot) as f32)
            }
            Kind::Manual => {
                let output = self.output.and_then(|it| scan.section.read(scan.before, it));
                let is_elsewhere = output
                    .zip(scan.get(self.order.standing))
                    .is_some_and(|(is, told)| (is as f32 - told).abs() > ROUNDING);
                self.order.is_taken_over(scan)
                    || is_elsewhere && second(scan.before).map(Mode::of) == Some(Mode::Manual)
            }
            Kind::Setpoint => {
                let [was, is] = [scan.before, &scan.next.state].map(|it| second(it).map(Mode::of));
                is == Some(Mode::Manual) && was != is
            }
        }
    }
}

/// An output's name, its [points](Ordered::points), and whether a phase that `reads` these watches it.
fn describe(
    line: &Line,
    output: Output,
    reads: impl Fn(PointId) -> bool,
) -> (String, Option<[PointId; 2]>, bool) {
    match output {
        Output::Motor(at) => {
            let it = &line.motors[at];
            (it.name.clone(), Some([it.state, it.trip]), reads(it.state))
        }
        Output::Loop(at) => {
            let (it, points) = (&line.loops[at], line.loops[at].points);
            let is_watched = [it.pv, points.actual_mode].into_iter().any(reads);
            (it.name.clone(), Some([points.actual_mode, points.mode]), is_watched)
        }
        Output::Valve(id) => (line.actuators[id.index()].name.clone(), None, false),
        Output::Followed(point) => (line.catalog.point(point).name.into(), None, false),
    }
}
