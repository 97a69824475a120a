//! Whether a point that actuators follow is a limit, whose rest would open them and shut none.
//!
//! A request rests by going back to its initial value. A limit, as in `KG > P.Most`, must stay. The calculations are
//! tried both ways over the spans of their other inputs, and on either side of where a follower then leaves its safe state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use baton_model::{Calculation, Line, PointId, PointKind};

use super::{followers_of, upstream_of};
use crate::calculation::{position, work_out};

/// Each other input is tried at the ends and the middle of its span. Beyond so many, some are tried together.
const MOST_AXES: usize = 4;
const HALVINGS: usize = 32;

/// All that lies between one point and its followers.
#[derive(Debug)]
pub struct Limit {
    point: PointId,
    rest: f64,
    /// In an order in which they can be worked out.
    calculations: Box<[Calculation]>,
    /// Their other inputs, each with its span.
    others: Box<[(PointId, (f64, f64))]>,
    followers: Box<[Follower]>,
    /// The bits of the last value that was tried, and the answer. It only saves time.
    last: Mutex<Option<(u64, bool)>>,
}

#[derive(Debug)]
struct Follower {
    point: PointId,
    span: (f64, f64),
    safe: f32,
}

impl Limit {
    pub fn new(line: &Line, point: PointId, rest: f64) -> Self {
        let followers = followers_of(line, [point]).into_iter().filter_map(|id| {
            let it = &line.actuators[id.index()];
            let (point, safe) = (it.follows?, it.safe.unwrap_or(0.0));
            Some(Follower { point, span: line.catalog.span(point), safe })
        });
        let followers = Box::from_iter(followers);
        let followed = upstream_of(line, followers.iter().map(|it| it.point));
        let mut calculations = Vec::from_iter(line.calculations.iter().filter_map(|it| {
            let sources = followed.contains(&it.point).then(|| upstream_of(line, [it.point]))?;
            sources.contains(&point).then_some((sources.len(), it))
        }));
        calculations.sort_by_key(|it| it.0);
        let mut known = BTreeSet::from([point]);
        let mut others = Vec::new();
        for (_, it) in &calculations {
            others.extend(it.input_points().into_iter().filter(|&it| known.insert(it)));
            known.insert(it.point);
        }
        Self {
            point,
            rest,
            calculations: calculations.into_iter().map(|it| it.1.clone()).collect(),
            others: others.into_iter().map(|it| (it, likely_span(line, it))).collect(),
            followers,
            last: Mutex::default(),
        }
    }

    /// What the point is to show with no owner, if it was left at this value.
    pub fn value_at_rest(&self, left: f64) -> f64 {
        if left == self.rest {
            return left;
        }
        let mut last = self.last.lock().expect("no trial panics");
        let known = last.filter(|it| it.0 == left.to_bits()).map(|it| it.1);
        let stays = known.unwrap_or_else(|| self.rest_only_opens(left));
        *last = Some((left.to_bits(), stays));
        if stays { left } else { self.rest }
    }

    fn rest_only_opens(&self, left: f64) -> bool {
        let places = Vec::from_iter((0..self.others.len().min(MOST_AXES)).map(place_of));
        let corners = 0..3_usize.pow(places.len() as u32);
        let edges = corners.clone().flat_map(|at| {
            places.iter().filter(move |&it| at / it % 3 < 2).map(move |it| [at, at + it])
        });
        let thresholds = edges.filter_map(|ends| self.threshold(ends.map(|it| self.corner(it))));
        let mut opens = false;
        for others in corners.map(|it| self.corner(it)).chain(thresholds.flatten()) {
            let [rested, standing] = [self.rest, left].map(|it| self.openings(it, &others));
            if rested.iter().zip(&standing).any(|(rested, standing)| rested < standing) {
                return false;
            }
            opens |= rested != standing;
        }
        opens
    }

    /// Values for the other inputs, by the digits of this number.
    fn corner(&self, number: usize) -> Vec<f64> {
        let value = |(at, &(_, (min, max))): (usize, &(PointId, (f64, f64)))| {
            min + (max - min) * (number / place_of(at) % 3) as f64 / 2.0
        };
        self.others.iter().enumerate().map(value).collect()
    }

    /// Those just before and after a follower opens or shuts on the way between these, with the point at rest.
    fn threshold(&self, mut ends: [Vec<f64>; 2]) -> Option<[Vec<f64>; 2]> {
        let shut = |others: &[f64]| {
            Vec::from_iter(self.openings(self.rest, others).into_iter().map(|it| it == 0.0))
        };
        let first = Some(shut(&ends[0])).filter(|it| *it != shut(&ends[1]))?;
        for _ in 0..HALVINGS {
            // A span may cover many orders of magnitude.
            let halve = |(&a, &b): (&f64, &f64)| {
                if a == b { a } else { a.asinh().midpoint(b.asinh()).sinh() }
            };
            let middle = Vec::from_iter(ends[0].iter().zip(&ends[1]).map(halve));
            let side = usize::from(shut(&middle) != first);
            ends[side] = middle;
        }
        Some(ends)
    }

    /// How far each follower is from its safe state, to which a bad value sends it.
    fn openings(&self, value: f64, others: &[f64]) -> Vec<f32> {
        let others = self.others.iter().map(|it| it.0).zip(others.iter().copied());
        let mut values = BTreeMap::from_iter(others.chain([(self.point, value)]));
        work_out(&self.calculations, &mut values);
        let opening = |it: &Follower| {
            let value = values.get(&it.point).filter(|it| it.is_finite());
            value.map_or(0.0, |&value| (position(value, it.span) - it.safe).abs())
        };
        self.followers.iter().map(opening).collect()
    }
}

fn place_of(input: usize) -> usize {
    3_usize.pow((input % MOST_AXES) as u32)
}

/// A variable of logic has the span of its type. As a factor, a negative one would turn a limit round.
fn likely_span(line: &Line, point: PointId) -> (f64, f64) {
    let (min, max) = line.catalog.span(point);
    let is_variable = line.catalog.kind(point) == PointKind::Computed
        && line.calculations.iter().all(|it| it.point != point);
    (if is_variable && max > 0.0 { min.max(0.0) } else { min }, max)
}
