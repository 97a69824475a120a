//! What follows from the limit `a-paused-writer-obeys-an-old-command`.
//!
//! A faulty clock alone excuses nothing here. Both gateways of a pair must have been seen able to write at once.

use std::time::Duration;

use baton_audit::Time;

/// An old command among the partner's looks like any of these.
const CONSEQUENCES: [&str; 4] = ["G9: ", "G10: ", "old setpoint: ", "old revision: "];

/// When a gateway wrote beside its partner, under a clock that the promises do not allow.
#[derive(Default)]
pub(super) struct TwoWriters(Vec<Time>);

impl TwoWriters {
    pub fn note(&mut self, t: Time) {
        self.0.push(t);
    }

    /// Whether this finding is one of their consequences, and came within `span` of them.
    pub fn explain(&self, t: Time, finding: &str, span: Duration) -> bool {
        CONSEQUENCES.iter().any(|it| finding.starts_with(it))
            && self.0.iter().any(|&at| at <= t + span && t <= at + span)
    }
}
