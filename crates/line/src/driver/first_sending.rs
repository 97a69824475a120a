//! A holder that was late reads several sendings at once, and answers only the newest.
//!
//! Its answer names the first of them. Otherwise the gateway would take the rest for lost, and would ask as often as on
//! a lossy network, just when the host has no time for that.

use baton_model::{Stamp, Timing};

/// The oldest sending that a gateway has had no answer for.
#[derive(Debug, Default)]
pub(super) struct FirstSending(Option<Stamp>);

impl FirstSending {
    /// One that has long gone unanswered was left so on purpose.
    pub fn note(&mut self, sent: Stamp, timing: &Timing) {
        let is_recent = |first| sent.since(first).is_some_and(|it| it < timing.max_input_age);
        if !self.0.is_some_and(is_recent) {
            self.0 = Some(sent);
        }
    }

    /// It is being answered.
    pub fn take(&mut self) -> Option<Stamp> {
        self.0.take()
    }
}
