//! How the clients fared.

use baton_audit::{Name, Time};

const MAX_EVIDENCE: usize = 5;

/// How one line's clients fared. Whether the answers were true is for the audit to say.
#[derive(Clone, Debug, Default)]
pub struct Tally {
    /// Every write but the recipes, with its retries.
    pub writes: Vec<WriteSample>,
    /// Every recipe, with its retries.
    pub recipes: Vec<WriteSample>,
    /// Reads that some copy answered.
    pub reads: u64,
    /// Reads that none did.
    pub failed_reads: u64,
    /// Actions whose outcome was learned.
    pub actions: u64,
    /// Actions whose outcome was not.
    pub failed_actions: u64,
    /// Values that were streamed to watchers.
    pub watched: u64,
    /// Requests for metrics that were answered.
    pub scrapes: u64,
    /// Requests that were never sent, because too many were unanswered.
    pub shed: u64,
    /// The first few answers that were not even of the right shape. Any of them fails a run.
    pub nonsense: Vec<String>,
}

/// One write, from when it was due until it was saved or given up.
#[derive(Clone, Debug)]
pub struct WriteSample {
    /// The copy that it went to first.
    pub copy: Name,
    /// When it should have been sent.
    pub due: Time,
    /// When its last attempt ended.
    pub ended: Time,
    /// How.
    pub fate: Fate,
    /// Whether it was part of a [`Pressure`](super::Pressure), and not of the workload.
    pub is_pressure: bool,
}

/// How a write ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// A majority has it.
    Saved,
    /// A survivor has it.
    Unsaved,
    /// The last copy that was tried said no.
    Refused,
    /// The last copy that was tried said nothing.
    Unanswered,
    /// It was never sent, because too many requests were unanswered.
    Shed,
}

impl Tally {
    pub(super) fn note_nonsense(&mut self, evidence: String) {
        if self.nonsense.len() < MAX_EVIDENCE {
            self.nonsense.push(evidence);
        }
    }
}
