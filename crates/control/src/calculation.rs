//! Expressions over points, and the computed points that they give.

use std::sync::Arc;

use baton_logic::Expression;
use baton_model::{Calculation, Formula, PointId};

use crate::dynamics::Dynamics;
use crate::layout::{Layout, Source};
use crate::scan::Scan;
use crate::state::Cell;
use crate::{Shown, State};

/// A change of less than this share of its span is noise, and is not displayed.
const DEADBAND: f64 = 1e-4;

/// A formula, and where its inputs are read. It has no words of its own.
#[derive(Debug)]
pub struct Evaluator {
    code: Arc<Expression>,
    inputs: Box<[Source]>,
}

#[derive(Debug)]
pub struct CalculationBlock {
    point: PointId,
    formula: Evaluator,
    curve: Box<[(f64, f64)]>,
    dynamics: Option<Box<Dynamics>>,
    value: Cell<Option<f32>>,
    deadband: f32,
}

impl Evaluator {
    pub fn new(layout: &mut Layout<'_>, formula: &Formula) -> Self {
        let inputs = formula.inputs.iter().map(|&point| layout.source(point)).collect();
        Self { code: formula.code.clone(), inputs }
    }

    /// It has no good value if one of its inputs has none.
    pub fn value(&self, scan: &Scan<'_>) -> Option<f64> {
        self.code.evaluate(self.inputs.iter().map(|&source| scan.read(source)))
    }
}

impl CalculationBlock {
    pub fn new(layout: &mut Layout<'_>, config: &Calculation) -> Self {
        let &Calculation { point, ref formula, .. } = config;
        let (min, max) = layout.line.catalog.span(point);
        let deadband = ((max - min) * DEADBAND) as f32;
        Self {
            point,
            formula: Evaluator::new(layout, formula),
            curve: config.curve.as_slice().into(),
            dynamics: Dynamics::of(layout, config).map(Box::new),
            value: layout.kept(point),
            deadband,
        }
    }

    pub fn run(&self, scan: &mut Scan<'_>) {
        let value = self.formula.value(scan).map(|value| along(&self.curve, value));
        let value = self.dynamics.as_ref().map_or(value, |dynamics| dynamics.run(scan, value));
        scan.set(self.value, value.map(|value| value as f32));
    }

    pub fn shown(&self, state: &State) -> Shown {
        Shown { point: self.point, value: state.get(self.value), deadband: self.deadband }
    }
}

/// A curve is level beyond its ends, and an empty one changes nothing.
fn along(curve: &[(f64, f64)], input: f64) -> f64 {
    let (before, after) = curve.split_at(curve.partition_point(|&(at, _)| at <= input));
    match (before.last(), after.first()) {
        (Some(&(x0, y0)), Some(&(x1, y1))) => y0 + (y1 - y0) * (input - x0) / (x1 - x0),
        (Some(&(_, end)), None) | (None, Some(&(_, end))) => end,
        (None, None) => input,
    }
}
