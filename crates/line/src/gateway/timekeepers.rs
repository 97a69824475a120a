//! The copies' clocks, as a check on the one that times a dose.
//!
//! A gateway that is frozen together with its clock, as a virtual machine can be, notices nothing.
//! But a copy's clock has then run on by more than drift and any delay could explain.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{BootId, CopyId, LocalTime, Stamp, Timing};

use crate::clock_bound::ClockBound;

/// What drift could explain grows with the time since the last answer, and this keeps it near 100 ms.
const ASK_EVERY: Duration = Duration::from_millis(500);
/// After the closing, the verdict waits this long for an answer. With none, our own clock must do.
const PATIENCE: Duration = Duration::from_millis(400);
/// That leaves room for a few lost questions.
const REPEAT_AFTER: Duration = Duration::from_millis(100);

/// A copy's stamp, and one of ours that it had been given by then.
#[derive(Clone, Copy, Debug)]
pub(super) struct Testimony {
    pub copy: CopyId,
    pub theirs: Stamp,
    pub ours: Stamp,
}

#[derive(Debug)]
pub(super) struct Timekeepers {
    bounds: BTreeMap<CopyId, ClockBound>,
    pub ask_at: LocalTime,
    /// The first question after the closing, and when it was asked.
    last_question: Option<(Stamp, LocalTime)>,
    is_answered: bool,
    /// The least for which our clock is known to have stood still.
    pub lost: Duration,
}

impl Timekeepers {
    pub fn new(now: LocalTime) -> Self {
        let (bounds, last_question, is_answered, lost) = Default::default();
        Self { bounds, ask_at: now, last_question, is_answered, lost }
    }

    /// Whether to ask the copies now, under this stamp.
    pub fn ask(&mut self, now: LocalTime, stamp: Stamp, is_closed: bool) -> bool {
        if is_closed && self.last_question.is_none() {
            (self.last_question, self.ask_at) = (Some((stamp, now)), now);
        }
        let is_due = now >= self.ask_at;
        if is_due {
            self.ask_at = now + if is_closed { REPEAT_AFTER } else { ASK_EVERY };
        }
        is_due
    }

    pub fn hear(&mut self, now: LocalTime, boot: BootId, said: Testimony, timing: &Timing) {
        let Some(age) = said.ours.age(boot, now) else { return };
        let bound = self.bounds.entry(said.copy).or_default();
        if let Some(lost) = bound.lost(now, said.theirs, timing) {
            self.lost = self.lost.max(lost);
            self.is_answered |= self.last_question.is_some_and(|(it, _)| !said.ours.precedes(it));
        }
        bound.learn(said.theirs, now - age, timing);
    }

    /// Whether a dose that has closed has nothing more to learn from them.
    pub fn have_spoken(&self, now: LocalTime) -> bool {
        let is_too_late = self.last_question.is_some_and(|(_, at)| now - at >= PATIENCE);
        self.is_answered || is_too_late || self.bounds.is_empty()
    }
}
