//! Whether a calculation keeps shut a valve that a phase has asked for, other than by a sound measurement.
//!
//! A shut follower may be just what the phase wants, as in another stage. So the calculations are tried with other
//! values of their other inputs: the phase has asked for whatever its demand would then open.

use std::collections::{BTreeMap, BTreeSet};

use baton_logic::Scalar;
use baton_model::{Binding, Calculation, Input, Line, Phase, PointId, PointKind};

use crate::calculation::along;
use crate::layout::Layout;
use crate::owners::{followers_of, upstream_of};
use crate::scan::Scan;
use crate::state::Cell;

/// Each other input is tried at the ends and the middle of its span, in at most so many combinations.
const MOST_TRIALS: usize = 81;

/// All that lies between one phase and its followers.
#[derive(Debug)]
pub struct Gates {
    /// The points that it assigns to or shows, each with its initial value.
    demands: Box<[(PointId, f64)]>,
    /// In an order in which they can be worked out.
    calculations: Box<[Calculation]>,
    /// Their other inputs, each with its span.
    others: Box<[(PointId, (f64, f64))]>,
    followers: Box<[Follower]>,
}

#[derive(Debug)]
struct Follower {
    name: String,
    actuator: Cell<f32>,
    safe: f32,
    point: PointId,
    span: (f64, f64),
    /// Whether the phase reads the point that it follows, or all that is measured for that, and so deals with this itself.
    is_watched: bool,
    /// Whether a measurement or other logic has a say in it, as in a thermostat. To shut it is then control.
    is_controlled: bool,
}

impl Gates {
    pub fn new(layout: &Layout<'_>, config: &Phase) -> Self {
        let (line, initial) = (layout.line, config.code.initial());
        let written =
            config.targets().filter_map(Binding::point).map(|it| (it, line.catalog.initial(it)));
        let shown = config.points.iter().filter_map(|&(at, it)| {
            Some((it, config.code.variables()[at as usize].number(&initial)?))
        });
        let demands = Box::from_iter(
            written.chain(shown).filter(|it| !followers_of(line, [it.0]).is_empty()),
        );
        let calculations = calculations_from(line, demands.iter().map(|it| it.0).collect());
        let is_calculated = |point| calculations.iter().any(|it| it.point == point);
        let inputs = calculations.iter().flat_map(Calculation::input_points);
        let others =
            inputs.filter(|&it| !is_calculated(it) && demands.iter().all(|own| own.0 != it));
        let others = BTreeMap::from_iter(others.map(|it| (it, line.catalog.span(it))));
        let reads = |point| config.bindings.contains(&Binding::Point(point));
        let ids = followers_of(line, demands.iter().map(|it| it.0)).into_iter();
        let followers = ids.filter(|&id| layout.has(id)).filter_map(|id| {
            let it = &line.actuators[id.index()];
            let point = it.follows.filter(|&it| is_calculated(it))?;
            let sources = upstream_of(line, [point]);
            let (read, unread): (Vec<_>, Vec<_>) =
                others.keys().copied().filter(|it| sources.contains(it)).partition(|&it| reads(it));
            let reads_enough = !read.is_empty()
                && unread.iter().all(|&it| line.catalog.kind(it) == PointKind::Written);
            Some(Follower {
                name: it.name.clone(),
                actuator: layout.output(id),
                safe: it.safe?,
                point,
                span: line.catalog.span(point),
                is_watched: reads(point) || reads_enough,
                is_controlled: !read.iter().chain(&unread).all(|&it| is_set_by_hand(line, it)),
            })
        });
        Self {
            followers: followers.collect(),
            others: others.into_iter().collect(),
            demands,
            calculations: calculations.into(),
        }
    }

    /// The name of a follower that the last step has kept shut, though it opened no other in its place.
    pub fn kept_shut(&self, scan: &Scan<'_>) -> Option<&str> {
        let was_shut = |it: &Follower| scan.before.get(it.actuator) == it.safe;
        let is_meant = |it: &Follower| {
            it.is_watched || it.is_controlled && scan.section.read(scan.before, it.point).is_some()
        };
        let shut = || self.followers.iter().filter(|it| was_shut(it) && !is_meant(it));
        shut().next()?;
        let demanded = |&(point, rest): &(_, f64)| {
            (point, scan.section.read(scan.before, point).unwrap_or(rest))
        };
        let demands = Box::from_iter(self.demands.iter().map(demanded));
        let trials = 3_usize.saturating_pow(self.others.len() as u32).min(MOST_TRIALS);
        (0..trials).filter(|_| demands != self.demands).find_map(|trial| {
            let [asked, unasked] = [&demands, &self.demands].map(|it| self.work_out(it, trial));
            let opened = shut().find(|it| it.is_open_with(&asked) && !it.is_open_with(&unasked))?;
            self.followers
                .iter()
                .all(|it| was_shut(it) || it.is_open_with(&asked))
                .then_some(&*opened.name)
        })
    }

    /// If there are too many other inputs, some are tried together.
    fn work_out(&self, demands: &[(PointId, f64)], trial: usize) -> BTreeMap<PointId, f64> {
        let digits = [1, 3, 9, 27].map(|place| (trial / place % 3) as f64).into_iter().cycle();
        let others = self
            .others
            .iter()
            .zip(digits)
            .map(|(&(point, (min, max)), digit)| (point, min + (max - min) * digit / 2.0));
        let mut values = BTreeMap::from_iter(others.chain(demands.iter().copied()));
        calculate(&self.calculations, &mut values);
        values
    }
}

impl Follower {
    fn is_open_with(&self, values: &BTreeMap<PointId, f64>) -> bool {
        values.get(&self.point).is_some_and(|&it| position(it, self.span) != self.safe)
    }
}

/// Whether it is certain that this value of a point takes no follower away from its safe state. Behind a calculation
/// that is known only of a few switches of phases, whose combinations can all be tried.
pub fn rest_opens_nothing(line: &Line, point: PointId, rest: f64) -> bool {
    let is_switch = is_a_phases_switch(line, point);
    let calculations = calculations_from(line, vec![point]);
    let inputs = calculations.iter().flat_map(Calculation::input_points);
    let others = BTreeSet::from_iter(
        inputs.filter(|&id| id != point && calculations.iter().all(|it| it.point != id)),
    );
    let trials = 2_usize.saturating_pow(others.len() as u32);
    let can_try =
        is_switch && trials <= MOST_TRIALS && others.iter().all(|&it| is_a_phases_switch(line, it));
    let followers = followers_of(line, [point]);
    (calculations.is_empty() || can_try)
        && (0..trials).all(|trial| {
            let [rested, standing] = [rest, 1.0 - rest].map(|value| {
                let others =
                    others.iter().enumerate().map(|(at, &it)| (it, (trial >> at & 1) as f64));
                let mut values = BTreeMap::from_iter(others.chain([(point, value)]));
                calculate(&calculations, &mut values);
                values
            });
            followers.iter().map(|id| &line.actuators[id.index()]).all(|it| {
                let [rested, standing] = [&rested, &standing].map(|values| {
                    Some(position(*values.get(&it.follows?)?, line.catalog.span(it.follows?)))
                });
                rested.is_some() && (rested == it.safe || is_switch && rested == standing)
            })
        })
}

fn is_a_phases_switch(line: &Line, point: PointId) -> bool {
    line.batch_units.iter().flat_map(|it| &it.phases).any(|phase| {
        let scalar = |at: u32| phase.code.variables()[at as usize].kind.scalar();
        phase.points.iter().any(|&(at, it)| it == point && scalar(at) == Some(Scalar::Bool))
    })
}

fn is_set_by_hand(line: &Line, point: PointId) -> bool {
    let phases = line.batch_units.iter().flat_map(|it| &it.phases).flat_map(Phase::targets);
    let mut targets = line.programs.iter().flat_map(|it| it.targets()).chain(phases);
    line.catalog.kind(point) == PointKind::Written && !targets.any(|it| it == Binding::Point(point))
}

fn position(value: f64, (min, max): (f64, f64)) -> f32 {
    (100.0 * (value - min) / (max - min)).clamp(0.0, 100.0) as f32
}

fn calculate(calculations: &[Calculation], values: &mut BTreeMap<PointId, f64>) {
    for it in calculations {
        if let Input::Value(formula) = &it.input {
            let value = formula.value(formula.inputs.iter().map(|it| values.get(it).copied()));
            values.extend(value.map(|value| (it.point, along(&it.curve, value))));
        }
    }
}

/// Those that lead from these points to a follower, and answer at once.
fn calculations_from(line: &Line, points: Vec<PointId>) -> Vec<Calculation> {
    let followed = upstream_of(line, line.actuators.iter().filter_map(|it| it.follows));
    let mut all = Vec::from_iter(line.calculations.iter().filter_map(|it| {
        let is_prompt = it.delay.is_none() && it.rate_per_s.is_none() && it.total.is_none();
        let sources =
            (is_prompt && followed.contains(&it.point)).then(|| upstream_of(line, [it.point]))?;
        points.iter().any(|it| sources.contains(it)).then_some((sources.len(), it))
    }));
    all.sort_by_key(|it| it.0);
    all.into_iter().map(|it| it.1.clone()).collect()
}
