//! The tests that permissives, interlocks and alarms are made of.

use serde::Serialize;

use crate::PointId;

/// A comparison of one point with a number, written in the file as `"TT201 > 95"`.
#[derive(Clone, Debug, Serialize)]
pub struct Condition {
    /// The point, of any kind.
    pub point: PointId,
    /// How it is compared.
    pub comparison: Comparison,
    /// With what.
    pub limit: f64,
    /// As the file has it, to show to an operator.
    #[serde(skip)]
    pub text: Box<str>,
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
    /// Whether it holds for `value`, with the limit eased by `deadband`.
    pub fn holds(&self, value: f64, deadband: f64) -> bool {
        match self.comparison {
            Comparison::Above => value > self.limit - deadband,
            Comparison::Below => value < self.limit + deadband,
            Comparison::Equal => value == self.limit,
            Comparison::Unequal => value != self.limit,
        }
    }
}
