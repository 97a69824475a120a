//! Expressions of Structured Text over points, and the computed points that they give.

use std::fmt;
use std::sync::Arc;

use baton_logic::Expression;
use serde::Serialize;

use crate::{Condition, GatewayId, PointId};

/// An expression whose names have been found.
#[derive(Clone, Serialize)]
pub struct Formula {
    /// As the file has it.
    pub text: Box<str>,
    /// The point for each of its names.
    pub inputs: Box<[PointId]>,
    /// Give it a value for each of those.
    #[serde(skip)]
    pub code: Arc<Expression>,
}

/// A point that is worked out from others in every scan.
#[derive(Clone, Debug, Serialize)]
pub struct Calculation {
    /// The computed point.
    pub point: PointId,
    /// The gateway whose scans run it.
    pub gateway: GatewayId,
    /// What gives its value, which then passes through whichever it has of the rest, in their order.
    pub formula: Formula,
    /// A characteriser: straight lines between these inputs, which rise, and their outputs.
    pub curve: Vec<(f64, f64)>,
    /// `.DELAY`, written: a dead time in seconds.
    pub delay: Option<PointId>,
    /// `.LAG`, written: a filter's time constant in seconds.
    pub lag: Option<PointId>,
    /// `.LEAD`, written: with a lag, the time constant of a lead.
    pub lead: Option<PointId>,
    /// A totaliser.
    pub total: Option<Total>,
}

/// Adds up a rate.
#[derive(Clone, Debug, Serialize)]
pub struct Total {
    /// The rate is an amount in this many seconds.
    pub per_s: f64,
    /// While this holds, the total is zero.
    pub reset: Condition,
}

impl Formula {
    /// Its value, if it has a good one.
    pub fn value(&self, read: impl Fn(PointId) -> Option<f64>) -> Option<f64> {
        self.code.evaluate(self.inputs.iter().map(|&point| read(point)))
    }
}

impl fmt::Debug for Formula {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        (&self.text, &self.inputs).fmt(out)
    }
}
