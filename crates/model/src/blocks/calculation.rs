//! Expressions of Structured Text over points, and the computed points that they give.

use std::fmt;
use std::sync::Arc;

use baton_logic::Expression;
use serde::Serialize;

use crate::{Condition, GatewayId, PointId, as_shown};

/// An expression whose names have been found.
#[derive(Clone, Serialize)]
pub struct Formula {
    /// As the file has it.
    pub text: Box<str>,
    /// The point for each of its names.
    pub inputs: Box<[PointId]>,
    #[serde(skip)]
    pub(crate) code: Arc<Expression>,
}

/// A point that is worked out from others in every scan.
#[derive(Clone, Debug, Serialize)]
pub struct Calculation {
    /// The computed point.
    pub point: PointId,
    /// The gateway whose scans run it.
    pub gateway: GatewayId,
    /// What gives its value, which then passes through whichever it has of the rest, in their order.
    pub input: Input,
    /// A characteriser: straight lines between these inputs, which rise, and their outputs.
    pub curve: Vec<(f64, f64)>,
    /// `.DELAY`, written: a dead time in seconds.
    pub delay: Option<PointId>,
    /// `.LAG`, written: a filter's time constant in seconds.
    pub lag: Option<PointId>,
    /// `.LEAD`, written: with a lag, the time constant of a lead.
    pub lead: Option<PointId>,
    /// With a lag: it gives the filtered value's change in so many seconds.
    pub rate_per_s: Option<f64>,
    /// A totaliser.
    pub total: Option<Total>,
}

/// What a [`Calculation`] begins with.
#[derive(Clone, Debug, Serialize)]
pub enum Input {
    /// An expression.
    Value(Formula),
    /// The middle one of three, or the mean of the two that are good.
    Median(Vec<Formula>),
    /// 1 if two of three hold, and 0 if two do not.
    TwoOfThree(Vec<Condition>),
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
    /// Its value, given one for each of its inputs. It has the precision of a computed point, so that
    /// `0.9 - 0.6` is not above 0.3.
    pub fn value(&self, values: impl Iterator<Item = Option<f64>>) -> Option<f64> {
        self.code.evaluate(values).map(|value| as_shown(value as f32)).filter(|it| it.is_finite())
    }
}

impl fmt::Debug for Formula {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        (&self.text, &self.inputs).fmt(out)
    }
}

impl Calculation {
    /// The points that it is worked out from.
    pub fn inputs(&self) -> Vec<PointId> {
        let mut points = self.input_points();
        points.extend(self.total.iter().flat_map(|it| it.reset.points()));
        points
    }

    /// Those of them that its [`Input`] reads.
    pub fn input_points(&self) -> Vec<PointId> {
        match &self.input {
            Input::Value(formula) => formula.inputs.to_vec(),
            Input::Median(all) => all.iter().flat_map(|it| &it.inputs).copied().collect(),
            Input::TwoOfThree(all) => all.iter().flat_map(Condition::points).copied().collect(),
        }
    }

    /// How many words of 32 bits it can change in every cycle: its value, and two for each thing that it remembers.
    pub fn busy_words(&self) -> usize {
        let parts = self.delay.iter().chain(&self.lag).count() + usize::from(self.total.is_some());
        // Any of those also needs the time at which its input was last good.
        1 + 2 * parts + parts.min(1)
    }

    /// The written points that tune it.
    pub fn tuning(&self) -> impl Iterator<Item = PointId> {
        [self.delay, self.lag, self.lead].into_iter().flatten()
    }
}
