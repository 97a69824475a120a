//! Which writes can set something moving, and which can only stop it.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{
    BlockId, Command, Line, Mode, PointId, PointKind, Purpose, Reading, Schedule, Test,
};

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
    /// The conditions on each written point. An alarm that a block reads is taken to stand in that
    /// block's way while it is raised.
    guards: BTreeMap<PointId, Vec<Test>>,
    /// The written points that go into an expression or a program, which may make anything of them.
    opaque: BTreeSet<PointId>,
    /// What control has been given of the points that conditions read, and of each loop's `.MODE`.
    given: BTreeMap<PointId, f64>,
}

impl Kinds {
    pub fn new(line: &Line, schedule: &Schedule) -> Self {
        let motors = line.motors.iter().flat_map(|it| {
            let marks = [it.held, it.locked].map(|mark| (mark, Role::Mark));
            [(it.command, Role::Command), (it.trip, Role::Trip)].into_iter().chain(marks)
        });
        let loops = (line.loops.iter())
            .flat_map(|it| [(it.points.mode, Role::Mode), (it.points.manual, Role::Manual)]);
        let programs =
            line.programs.iter().flat_map(|it| [(it.fault, Role::Trip), (it.locked, Role::Mark)]);
        let (mut guards, mut opaque) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for block in &schedule.blocks {
            let is_written = |it: &&Reading| line.catalog.kind(it.point) == PointKind::Written;
            for &Reading { point, test } in block.readings.iter().filter(is_written) {
                match (test, block.id) {
                    (Some(Test { purpose: Purpose::Feedback, .. }), _) => {}
                    (Some(test), _) => guards.entry(point).or_default().push(test),
                    (None, BlockId::Station(id))
                        if line.actuators[id.index()].follows.is_some() => {}
                    (None, _) => _ = opaque.insert(point),
                }
            }
        }
        let watched =
            guards.keys().chain(&opaque).copied().chain(line.loops.iter().map(|it| it.points.mode));
        Self {
            roles: motors.chain(loops).chain(programs).collect(),
            adjusting: line.loops.iter().flat_map(|it| it.settings()).collect(),
            given: watched.map(|point| (point, line.catalog.initial(point))).collect(),
            guards,
            opaque,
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
        // Whether it stands in the way: as it is, and eased by its deadband.
        let bars = |test: &Test, value| {
            let holds = test.verdict(value, |limit| self.given.get(&limit).copied());
            holds.map(|holds| holds != (test.purpose == Purpose::Permissive))
        };
        let lifts = self.opaque.contains(&point)
            || guards.iter().any(|it| bars(it, given)[1] && !bars(it, value)[1]);
        let forbids = guards.iter().any(|it| !bars(it, given)[0] && bars(it, value)[0]);
        let mut interlocks = guards.iter().filter(|it| it.purpose == Purpose::Interlock).peekable();
        let sets_all = interlocks.peek().is_some() && interlocks.all(|it| bars(it, value)[0]);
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
