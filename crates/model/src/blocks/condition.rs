//! The tests that permissives, interlocks and alarms are made of.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;

use crate::{Formula, PointId};

/// A comparison of one point with a number, written in the file as `"TT201 > 95"`, or any expression.
#[derive(Clone, Debug, Serialize)]
pub struct Condition {
    /// The point, of any kind. Of an expression, the first that it names.
    pub point: PointId,
    /// If there is one, its value is compared in place of the point's.
    pub formula: Option<Box<Formula>>,
    /// How it is compared.
    pub comparison: Comparison,
    /// With what.
    pub limit: f64,
    /// As the file has it, to show to an operator.
    #[serde(skip)]
    pub text: Box<str>,
    /// For how long an interlock must hold before it stops anything.
    #[serde(skip_serializing_if = "Duration::is_zero")]
    pub delay: Duration,
    /// What an interlock means, in the file's words.
    #[serde(skip)]
    pub meaning: Option<Arc<str>>,
}

/// How a [`Condition`] compares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Comparison {
    /// `>`
    Above,
    /// `<`
    Below,
    /// `=`, for points that stand for states.
    Equal,
    /// `!=`
    Unequal,
    /// `>=`
    AtLeast,
    /// `<=`
    AtMost,
}

impl Condition {
    /// One that compares a point with a number, at once.
    pub fn new(point: PointId, comparison: Comparison, limit: f64, text: &str) -> Self {
        let (formula, delay, meaning) = Default::default();
        Self { point, formula, comparison, limit, text: text.into(), delay, meaning }
    }

    /// All that the file says of it, such as `No seal water (FLOW < 5 for 3 s)`.
    pub fn in_words(&self) -> Cow<'_, str> {
        let mut words = Cow::from(&*self.text);
        if !self.delay.is_zero() {
            words = format!("{words} for {} s", self.delay.as_secs_f64()).into();
        }
        match &self.meaning {
            Some(meaning) => format!("{meaning} ({words})").into(),
            None => words,
        }
    }

    /// Every point that it reads.
    pub fn points(&self) -> &[PointId] {
        self.formula.as_ref().map_or(std::slice::from_ref(&self.point), |it| &it.inputs)
    }

    /// What it compares, if that has a good value.
    pub fn value(&self, read: impl Fn(PointId) -> Option<f64>) -> Option<f64> {
        match &self.formula {
            Some(formula) => formula.value(formula.inputs.iter().map(|&point| read(point))),
            None => read(self.point),
        }
    }

    /// Whether it holds for `value`.
    pub fn holds(&self, value: f64) -> bool {
        self.comparison.holds(value, self.limit, 0.0)
    }
}

impl Comparison {
    /// Whether it holds for `value`, with the limit eased by `deadband`.
    pub fn holds(self, value: f64, limit: f64, deadband: f64) -> bool {
        match self {
            Self::Above => value > limit - deadband,
            Self::AtLeast => value >= limit - deadband,
            Self::Below => value < limit + deadband,
            Self::AtMost => value <= limit + deadband,
            Self::Equal => value == limit,
            Self::Unequal => value != limit,
        }
    }

    /// Whether its limit is a quantity, and not the code of a state.
    pub fn is_threshold(self) -> bool {
        !matches!(self, Self::Equal | Self::Unequal)
    }
}
