//! Whether a calculation keeps shut a valve that a phase has asked for.
//!
//! A shut follower may be just what the phase wants, as in another stage. So the calculations are tried with other
//! values of their other inputs: the phase has asked for whatever its demand would then open.

use std::collections::BTreeMap;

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
        let shut = || self.followers.iter().filter(|it| !it.is_watched && was_shut(it));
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
        for it in &self.calculations {
            if let Input::Value(formula) = &it.input {
                let value = formula.value(formula.inputs.iter().map(|it| values.get(it).copied()));
                values.extend(value.map(|value| (it.point, along(&it.curve, value))));
            }
        }
        values
    }
}

impl Follower {
    fn is_open_with(&self, values: &BTreeMap<PointId, f64>) -> bool {
        let position = |value: f64| 100.0 * (value - self.span.0) / (self.span.1 - self.span.0);
        values
            .get(&self.point)
            .copied()
            .map(position)
            .is_some_and(|it| it.clamp(0.0, 100.0) as f32 != self.safe)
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
