//! Which writes can set something moving, and which can only stop it.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{Command, Condition, Line, Mode, PointId, PointKind};

/// What a client's write can do.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Kind {
    /// It stops something, whatever else has been saved.
    Halt,
    /// No block moves anything for it that an earlier halt should have prevented.
    Plain,
    /// It can set something moving.
    Release,
}

/// What a point is to its block.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Role {
    Command,
    Trip,
    Mark,
    Mode,
    Manual,
}

#[derive(Debug)]
pub(super) struct Kinds {
    roles: BTreeMap<PointId, Role>,
    /// The loops' setpoints and tuning.
    adjusting: BTreeSet<PointId>,
    /// The conditions on each written point.
    guards: BTreeMap<PointId, Vec<Guard>>,
    /// What control has been given of those points, and of each loop's `.MODE`.
    given: BTreeMap<PointId, f64>,
}

#[derive(Debug)]
struct Guard {
    condition: Condition,
    /// Whether it stands in the way when it holds, or when it does not.
    adverse: bool,
    deadband: f64,
    /// Whether it stops what is running.
    is_interlock: bool,
}

impl Kinds {
    pub fn new(line: &Line) -> Self {
        let motors = line.motors.iter().flat_map(|it| {
            let marks = [it.held, it.locked].map(|mark| (mark, Role::Mark));
            [(it.command, Role::Command), (it.trip, Role::Trip)].into_iter().chain(marks)
        });
        let loops = (line.loops.iter())
            .flat_map(|it| [(it.points.mode, Role::Mode), (it.points.manual, Role::Manual)]);
        let guards = guards(line);
        let watched = guards.keys().copied().chain(line.loops.iter().map(|it| it.points.mode));
        Self {
            roles: motors.chain(loops).collect(),
            adjusting: line.loops.iter().flat_map(|it| it.settings()).collect(),
            given: watched.map(|point| (point, line.catalog.initial(point))).collect(),
            guards,
        }
    }

    pub fn role(&self, point: PointId) -> Option<Role> {
        self.roles.get(&point).copied()
    }

    pub fn of(&self, point: PointId, value: f64) -> Kind {
        self.of_change(point, self.given.get(&point).copied().unwrap_or(value), value)
    }

    pub fn of_change(&self, point: PointId, given: f64, value: f64) -> Kind {
        if let Some(role) = self.role(point) {
            return if role.releases(value) { Kind::Release } else { Kind::Halt };
        }
        let guards = self.guards.get(&point).map_or(&[][..], Vec::as_slice);
        let lifts =
            guards.iter().any(|it| it.bars(given, it.deadband) && !it.bars(value, it.deadband));
        let forbids = guards.iter().any(|it| !it.bars(given, 0.0) && it.bars(value, 0.0));
        let mut interlocks = guards.iter().filter(|it| it.is_interlock).peekable();
        let sets_all = interlocks.peek().is_some() && interlocks.all(|it| it.bars(value, 0.0));
        match () {
            _ if sets_all || forbids && !lifts => Kind::Halt,
            _ if lifts || self.adjusting.contains(&point) => Kind::Release,
            _ => Kind::Plain,
        }
    }

    pub fn note_given(&mut self, point: PointId, value: f64) {
        self.given.entry(point).and_modify(|given| *given = value);
    }

    /// Whether this is the `.MODE` of a loop that control has been told to keep in manual.
    pub fn is_in_manual(&self, point: PointId) -> bool {
        self.role(point) == Some(Role::Mode) && Mode::of(self.given[&point]) == Mode::Manual
    }
}

impl Role {
    fn releases(self, value: f64) -> bool {
        match self {
            Self::Command => Command::of(value) != Command::Stop,
            Self::Trip => value == 0.0,
            Self::Mark => false,
            Self::Mode => Mode::of(value) != Mode::Manual,
            Self::Manual => true,
        }
    }
}

impl Guard {
    fn bars(&self, value: f64, deadband: f64) -> bool {
        self.condition.holds(value, deadband) == self.adverse
    }
}

/// An alarm that a block reads is taken to stand in that block's way while it is raised.
fn guards(line: &Line) -> BTreeMap<PointId, Vec<Guard>> {
    let of_motors = line.motors.iter().flat_map(|it| &it.interlocks);
    let of_loops = line.loops.iter().flat_map(|it| &it.tracking).flat_map(|it| &it.when);
    let of_actions = line.actuators.iter().flat_map(|it| &it.interlocks);
    let interlocks = of_motors.chain(of_loops).chain(of_actions).map(|it| (it, true, 0.0, true));
    let alarms =
        line.alarms.iter().zip(line.watched_alarms()).filter_map(|(it, is)| is.then_some(it));
    let raising = alarms.clone().map(|it| (&it.when, true, it.deadband, false));
    let permissives = line.motors.iter().flat_map(|it| &it.permissives);
    let needed =
        permissives.chain(alarms.flat_map(|it| &it.unless)).map(|it| (it, false, 0.0, false));
    let mut guards = BTreeMap::<_, Vec<_>>::new();
    for (it, adverse, deadband, is_interlock) in interlocks.chain(raising).chain(needed) {
        if line.catalog.kind(it.point) == PointKind::Written {
            let guard = Guard { condition: it.clone(), adverse, deadband, is_interlock };
            guards.entry(it.point).or_default().push(guard);
        }
    }
    guards
}
