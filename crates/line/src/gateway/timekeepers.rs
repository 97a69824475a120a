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
/// After the closing, the log waits this long for an answer. Clients wait until one comes, which costs
/// them nothing: they hear of a dose only through a copy.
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

#[derive(Debug, Default)]
struct Witness {
    bound: ClockBound,
    /// The least for which our clock has stood still, if this copy's is right.
    lost: Duration,
}

#[derive(Debug)]
pub(super) struct Timekeepers {
    witnesses: BTreeMap<CopyId, Witness>,
    pub ask_at: LocalTime,
    /// The first question after the closing, and when it was asked.
    last_question: Option<(Stamp, LocalTime)>,
    is_answered: bool,
    /// When one of them first contradicted our clock.
    disputed_at: Option<LocalTime>,
}

impl Timekeepers {
    pub fn new(now: LocalTime) -> Self {
        Self {
            witnesses: BTreeMap::new(),
            ask_at: now,
            last_question: None,
            is_answered: false,
            disputed_at: None,
        }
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
        let witness = self.witnesses.entry(said.copy).or_default();
        if let Some(lost) = witness.bound.lost(now, said.theirs, timing) {
            witness.lost = witness.lost.max(lost);
            self.disputed_at = self.disputed_at.or((!lost.is_zero()).then_some(now));
            self.is_answered |= self.last_question.is_some_and(|(it, _)| !said.ours.precedes(it));
        }
        witness.bound.learn(said.theirs, now - age, timing);
    }

    /// For how long any of them shows our clock to have stood still. One is enough to cast doubt.
    pub fn lost_by_any(&self) -> Duration {
        self.witnesses.values().map(|witness| witness.lost).max().unwrap_or_default()
    }

    /// And most of those that have been heard. One wrong clock must not move an actuator.
    pub fn lost_by_most(&self) -> Duration {
        let mut lost: Vec<_> = self.witnesses.values().map(|witness| witness.lost).collect();
        lost.sort();
        lost.get(lost.len().saturating_sub(1) / 2).copied().unwrap_or_default()
    }

    /// Whether that is proven. One clock against ours proves nothing.
    pub fn prove_a_freeze(&self) -> bool {
        self.witnesses.len() > 1 && !self.lost_by_most().is_zero()
    }

    /// Whether a dose that has closed has nothing more to learn from them.
    pub fn have_spoken(&self) -> bool {
        self.is_answered || self.witnesses.is_empty()
    }

    /// Whether the others have had time to bear out one that has contradicted our clock.
    pub fn have_had_their_say(&self, now: LocalTime) -> bool {
        self.are_overdue(now) && self.disputed_at.is_none_or(|at| now - at >= PATIENCE)
    }

    /// Whether they have kept it waiting for so long that they may be out of reach.
    pub fn are_overdue(&self, now: LocalTime) -> bool {
        self.last_question.is_some_and(|(_, at)| now - at >= PATIENCE)
    }
}
