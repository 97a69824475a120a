//! The computed points that expressions give.

use baton_model::{Calculation, Input, PointId};

use crate::dynamics::Dynamics;
use crate::layout::Layout;
use crate::scan::Scan;
use crate::state::Cell;
use crate::watch::{Evaluator, Test};
use crate::{Shown, State};

/// A change of less than this share of its span is noise, and is not displayed.
const DEADBAND: f64 = 1e-4;

#[derive(Debug)]
pub struct CalculationBlock {
    point: PointId,
    origin: Origin,
    curve: Box<[(f64, f64)]>,
    dynamics: Option<Box<Dynamics>>,
    value: Cell<Option<f32>>,
    deadband: f32,
}

/// See [`Input`].
#[derive(Debug)]
enum Origin {
    Value(Evaluator),
    Median(Vec<Evaluator>),
    TwoOfThree(Vec<Test>),
}

impl CalculationBlock {
    pub fn new(layout: &mut Layout<'_>, config: &Calculation) -> Self {
        let (min, max) = layout.line.catalog.span(config.point);
        let is_noisy = config.total.is_none();
        Self {
            point: config.point,
            origin: match &config.input {
                Input::Value(formula) => Origin::Value(Evaluator::new(layout, formula)),
                Input::Median(all) => {
                    Origin::Median(all.iter().map(|it| Evaluator::new(layout, it)).collect())
                }
                Input::TwoOfThree(all) => {
                    Origin::TwoOfThree(all.iter().map(|it| Test::new(layout, it)).collect())
                }
            },
            curve: config.curve.as_slice().into(),
            dynamics: Dynamics::of(layout, config).map(Box::new),
            value: layout.kept(config.point),
            deadband: if is_noisy { ((max - min) * DEADBAND) as f32 } else { 0.0 },
        }
    }

    pub fn run(&self, scan: &mut Scan<'_>) {
        let value = self.origin.value(scan).map(|value| along(&self.curve, value));
        let value = self.dynamics.as_ref().map_or(value, |dynamics| dynamics.run(scan, value));
        scan.set(self.value, value.map(|value| value as f32));
    }

    pub fn shown(&self, state: &State) -> Shown {
        Shown { point: self.point, value: state.get(self.value), deadband: self.deadband }
    }
}

impl Origin {
    fn value(&self, scan: &Scan<'_>) -> Option<f64> {
        match self {
            Self::Value(formula) => formula.value(scan),
            Self::Median(all) => {
                match Vec::from_iter(all.iter().filter_map(|it| it.value(scan)))[..] {
                    [a, b, c] => Some(a.min(b).max(a.max(b).min(c))),
                    [a, b] => Some(a.midpoint(b)),
                    _ => None,
                }
            }
            Self::TwoOfThree(all) => {
                let votes =
                    |verdict| all.iter().filter(|it| it.holds(scan) == Some(verdict)).count();
                [true, false].into_iter().find(|&verdict| votes(verdict) >= 2).map(f64::from)
            }
        }
    }
}

/// A curve is level beyond its ends, and an empty one changes nothing.
pub fn along(curve: &[(f64, f64)], input: f64) -> f64 {
    let (before, after) = curve.split_at(curve.partition_point(|&(at, _)| at <= input));
    match (before.last(), after.first()) {
        (Some(&(x0, y0)), Some(&(x1, y1))) => y0 + (y1 - y0) * (input - x0) / (x1 - x0),
        (Some(&(_, end)), None) | (None, Some(&(_, end))) => end,
        (None, None) => input,
    }
}
