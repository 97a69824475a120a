//! How a copy learns where actuators stand. It asks only while a client reads them, so a line that nobody looks at
//! sends nothing.

use std::time::Duration;

use baton_model::{RevisionId, Stamp};
use serde::{Deserialize, Serialize};

/// So many outputs fit in one datagram.
pub const PAGE: usize = 400;
const STEPS_PER_PERCENT: f64 = 100.0;

/// From a copy, for one page of a gateway's actuators.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Question {
    pub asked: Stamp,
    pub revision: RevisionId,
    pub page: u8,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Answer {
    pub question: Question,
    /// How long ago the gateway had last looked.
    pub age: Duration,
    pub outputs: Vec<Output>,
}

/// One more than so many hundredths of a percent, which takes two bytes. Zero is one that is not known.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Output(u16);

impl Output {
    /// NaN is not known.
    pub fn new(percent: f32) -> Self {
        let steps = (f64::from(percent) * STEPS_PER_PERCENT).round();
        Self(if percent.is_nan() { 0 } else { (steps as u16).saturating_add(1) })
    }

    pub fn percent(self) -> Option<f64> {
        self.0.checked_sub(1).map(|steps| f64::from(steps) / STEPS_PER_PERCENT)
    }
}
