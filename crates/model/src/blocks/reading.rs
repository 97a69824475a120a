//! What each block reads.

use std::collections::{BTreeMap, BTreeSet};

use baton_logic::Role;

use crate::{
    ActuatorId, Binding, Comparison, Condition, GatewayId, Line, Loop, PointId, PointKind, Program,
    Remote, Target, Tunable,
};

/// A block, by its position in the line's list of its kind. In a circle, blocks run in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum BlockId {
    /// One of [`Line::calculations`].
    Calculation(usize),
    /// One of [`Line::programs`].
    Program(usize),
    /// One of [`Line::batch_units`], with all its phases.
    Batch(usize),
    /// One of [`Line::motors`].
    Motor(usize),
    /// One of [`Line::loops`] with its inner loops, if they end in a selector or in other loops' setpoints.
    Master(usize),
    /// One of [`Line::loops`] with its inner loops, if they end in actuators.
    Cascade(usize),
    /// An actuator that takes actions, or follows a point.
    Station(ActuatorId),
    /// One of [`Line::alarms`].
    Alarm(usize),
}

/// A point that a block reads.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    /// The point.
    pub point: PointId,
    /// All that the block makes of it, unless it goes into arithmetic.
    pub test: Option<Test>,
}

/// A comparison of one point with a number.
#[derive(Clone, Copy, Debug)]
pub struct Test {
    /// What it is to its block.
    pub purpose: Purpose,
    comparison: Comparison,
    pub(crate) limit: f64,
    /// The written point that takes the place of the file's limit.
    movable_limit: Option<PointId>,
    deadband: Tunable,
}

/// What a condition is to its block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// When it holds, it stops what is running.
    Interlock,
    /// When it holds, it raises an alarm.
    Warning,
    /// It must hold for a start, or it suppresses an alarm.
    Permissive,
    /// It shows that a motor has obeyed.
    Feedback,
}

/// A block, with its own points and those that it reads.
#[derive(Debug)]
pub struct Described {
    /// Which block.
    pub id: BlockId,
    /// The gateway whose scans run it.
    pub gateway: GatewayId,
    /// Its own points.
    pub points: Vec<PointId>,
    /// The others that it reads.
    pub readings: Vec<Reading>,
}

impl Test {
    /// Whether a write can move its limit.
    pub(crate) fn is_movable(&self) -> bool {
        self.movable_limit.is_some()
    }

    /// Whether it holds for `value`: as it is, and eased by its deadband. `setting` gives a written point's value.
    pub fn verdict(&self, value: f64, setting: impl Fn(PointId) -> Option<f64>) -> [bool; 2] {
        let limit = self.movable_limit.and_then(&setting).unwrap_or(self.limit);
        let deadband = self.deadband.point.and_then(&setting).unwrap_or(self.deadband.value);
        [0.0, deadband].map(|deadband| self.comparison.holds(value, limit, deadband))
    }
}

impl Line {
    /// For each alarm, whether some block reads it, behind any gateway.
    pub fn watched_alarms(&self) -> Vec<bool> {
        let read = self.every_block().flat_map(|it| it.readings).map(|it| it.point);
        let read: BTreeSet<_> = read.collect();
        self.alarms.iter().map(|it| it.points().iter().any(|at| read.contains(at))).collect()
    }

    /// Each point that a gateway's blocks read from behind another, with the gateway that reads it.
    pub(crate) fn remote_readings(&self) -> BTreeSet<(GatewayId, PointId)> {
        let keepers: BTreeMap<_, _> = self.keepers().collect();
        let origin = |point| match self.catalog.kind(point) {
            PointKind::Measured(gateway) => Some(gateway),
            _ => keepers.get(&point).copied(),
        };
        let readings = self.every_block().flat_map(|Described { gateway, readings, .. }| {
            readings.into_iter().map(move |reading| (gateway, reading.point))
        });
        readings.filter(|&(reader, point)| origin(point).is_some_and(|it| it != reader)).collect()
    }

    /// Every block. A cascade is one, since its loops settle together.
    pub fn every_block(&self) -> impl Iterator<Item = Described> {
        let calculations = self.calculations.iter().enumerate().map(|(at, it)| Described {
            id: BlockId::Calculation(at),
            gateway: it.gateway,
            points: vec![it.point],
            readings: values(it.inputs().into_iter().chain(it.tuning())),
        });
        let outermost = (0..self.loops.len())
            .filter(|&at| !matches!(self.loops[at].remote, Some(Remote::Outer)));
        let stations =
            (0..self.actuators.len() as u16).filter_map(|id| self.station(ActuatorId(id)));
        calculations
            .chain(self.programs.iter().enumerate().map(|(at, it)| self.program(at, it)))
            .chain((0..self.batch_units.len()).map(|at| self.batch_unit(at)))
            .chain((0..self.motors.len()).map(|at| self.motor(at)))
            .chain(outermost.map(|at| self.cascade(at)))
            .chain(stations)
            .chain((0..self.alarms.len()).map(|at| self.alarm(at)))
    }

    fn program(&self, at: usize, it: &Program) -> Described {
        let own = it.targets().filter_map(Binding::actuator).collect();
        let externals = self.read_by(&it.code, &it.bindings, &own);
        let inputs = it.variables().filter(|(it, _)| it.role == Role::Input).map(|it| it.1);
        Described {
            id: BlockId::Program(at),
            gateway: it.gateway,
            points: it.kept_points().collect(),
            readings: values(externals.chain(inputs)),
        }
    }

    fn batch_unit(&self, at: usize) -> Described {
        let it = &self.batch_units[at];
        let own = it.driven();
        let externals = it.phases.iter().flat_map(|it| self.read_by(&it.code, &it.bindings, &own));
        let parameters = it.recipes.iter().flat_map(|it| &it.parameters).map(|it| it.1);
        Described {
            id: BlockId::Batch(at),
            gateway: it.gateway,
            points: it.kept_points().collect(),
            readings: values(
                externals.chain(parameters).chain([it.points.answer, it.points.earlier]),
            ),
        }
    }

    /// The points that some code reads. For an actuator other than its `own`, that is a point of its driver.
    fn read_by(
        &self,
        code: &baton_logic::Program,
        bindings: &[Binding],
        own: &BTreeSet<ActuatorId>,
    ) -> impl Iterator<Item = PointId> {
        let externals = code.externals().iter().zip(bindings).filter(|(it, _)| it.is_read);
        externals.filter_map(|(_, &binding)| match binding {
            Binding::Point(point) => Some(point),
            Binding::Actuator(id) if own.contains(&id) => None,
            Binding::Actuator(id) => self.point_that_moves(id),
        })
    }

    /// A point of whatever drives an actuator.
    fn point_that_moves(&self, id: ActuatorId) -> Option<PointId> {
        let has_leg = |it: &&Loop| matches!(&it.target, Target::Legs(legs) if legs.iter().any(|leg| leg.actuator == id));
        let drives = |it: &&Program| it.targets().any(|own| own == Binding::Actuator(id));
        (self.actuators[id.index()].follows)
            .or_else(|| Some(self.motors.iter().find(|it| it.actuator == id)?.state))
            .or_else(|| Some(self.loops.iter().find(has_leg)?.points.output))
            .or_else(|| Some(self.programs.iter().find(drives)?.fault))
            .or_else(|| {
                Some(self.batch_units.iter().find(|it| it.driven().contains(&id))?.points.state)
            })
    }

    fn motor(&self, at: usize) -> Described {
        let it = &self.motors[at];
        let mut readings = values(it.auto.map(|auto| auto.pv));
        readings.extend(tests(&it.permissives, Purpose::Permissive));
        readings.extend(tests(&it.interlocks, Purpose::Interlock));
        readings.extend(tests(it.confirmation.iter().map(|it| &it.when), Purpose::Feedback));
        let gateway = self.actuators[it.actuator.index()].gateway;
        Described { id: BlockId::Motor(at), gateway, points: it.kept_points().collect(), readings }
    }

    fn cascade(&self, at: usize) -> Described {
        let (mut points, mut readings, mut next) = (Vec::new(), Vec::new(), &self.loops[at]);
        let id = loop {
            points.extend(next.kept_points().chain(next.settings()));
            readings.extend(values(next.inputs()));
            let tracking = next.tracking.iter().flat_map(|it| &it.when);
            readings.extend(tests(tracking, Purpose::Interlock));
            match &next.target {
                &Target::Inner(inner) => next = &self.loops[inner],
                Target::Legs(_) => break BlockId::Cascade(at),
                others => {
                    let modes = others.loops().iter().map(|&it| self.loops[it].points.actual_mode);
                    readings.extend(values(modes));
                    break BlockId::Master(at);
                }
            }
        };
        Described { id, gateway: self.loops[at].gateway, points, readings }
    }

    fn station(&self, id: ActuatorId) -> Option<Described> {
        let it =
            Some(&self.actuators[id.index()]).filter(|it| it.actions || it.follows.is_some())?;
        let owners = self.programs.iter().filter(|program| program.owns.contains(&id));
        let mut readings =
            values(it.follows.into_iter().chain(owners.map(|program| program.fault)));
        readings.extend(tests(&it.interlocks, Purpose::Interlock));
        Some(Described { id: BlockId::Station(id), gateway: it.gateway, points: vec![], readings })
    }

    fn alarm(&self, at: usize) -> Described {
        let it = &self.alarms[at];
        let mut readings = Vec::from_iter(tests([&it.when], Purpose::Warning));
        for test in readings.iter_mut().flat_map(|it| &mut it.test) {
            (test.movable_limit, test.deadband) = (it.limit, it.deadband);
        }
        readings.extend(tests(&it.unless, Purpose::Permissive).chain(values(it.tuning())));
        Described {
            id: BlockId::Alarm(at),
            gateway: it.gateway,
            points: it.points().into(),
            readings,
        }
    }
}

fn values(points: impl IntoIterator<Item = PointId>) -> Vec<Reading> {
    points.into_iter().map(|point| Reading { point, test: None }).collect()
}

fn tests<'a>(
    conditions: impl IntoIterator<Item = &'a Condition>,
    purpose: Purpose,
) -> impl Iterator<Item = Reading> {
    conditions.into_iter().flat_map(move |it| {
        let &Condition { comparison, limit, .. } = it;
        let test =
            Test { purpose, comparison, limit, movable_limit: None, deadband: Tunable::default() };
        let test = it.formula.is_none().then_some(test);
        it.points().iter().map(move |&point| Reading { point, test })
    })
}
