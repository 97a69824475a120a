//! The tests that permissives, interlocks and alarms are made of.

use serde::Serialize;

use crate::{Formula, PointId};

/// A comparison of one point with a number, written in the file as `"TT201 > 95"`, or any expression.
#[derive(Clone, Debug, Serialize)]
pub struct Condition {
    /// The point, of any kind. Of an expression, the first that it names.
    pub point: PointId,
    /// How it is compared.
    pub comparison: Comparison,
    /// With what.
    pub limit: f64,
    /// As the file has it, to show to an operator.
    #[serde(skip)]
    pub text: Box<str>,
    /// If there is one, its value is compared in place of the point's.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub formula: Option<Box<Formula>>,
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
}

impl Condition {
    /// What it compares, if that has a good value.
    pub fn value(&self, read: impl Fn(PointId) -> Option<f64>) -> Option<f64> {
        self.formula.as_ref().map_or_else(|| read(self.point), |formula| formula.value(&read))
    }

    /// Whether it holds for `value`.
    pub fn holds(&self, value: f64) -> bool {
        self.comparison.holds(value, self.limit, 0.0)
    }
}

impl Comparison {
    /// Whether it holds, with the limit eased by `deadband`.
    pub fn holds(self, value: f64, limit: f64, deadband: f64) -> bool {
        match self {
            Self::Above => value > limit - deadband,
            Self::Below => value < limit + deadband,
            Self::Equal => value == limit,
            Self::Unequal => value != limit,
        }
    }
}
