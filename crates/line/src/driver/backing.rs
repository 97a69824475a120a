//! Keeps a section from going back to a revision that it has left.
//!
//! A copy takes up a revision as soon as it knows that to be committed, and may die as the only one that does. So a holder
//! computes under it only once a majority has heard of it, and asks a majority before it starts a section approximately.
//! Hearing takes no disk, and no link but the leases'. `journal/decisions/a-revision-behind-a-majority.md` has the reasons.

use std::time::Duration;

use baton_model::{Copies, CopyId, Epoch, Line, LocalTime, RevisionId, Timing};
use serde::{Deserialize, Serialize};

/// A copy that holds no lease is in no hurry.
const TELL_EVERY: Duration = Duration::from_millis(200);
/// A log that has had a leader for so many leases has told of every revision that it has committed.
const SETTLED_AFTER_LEASES: u32 = 2;

/// What two copies' drivers say of revisions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hearsay {
    /// Which is the newest that you have heard of?
    Question {
        /// The number of the revision that the sender runs.
        runs: u64,
        /// The epoch of its lease, if it has one.
        leased: Option<Epoch>,
    },
    /// This one.
    Answer {
        /// Its number.
        heard_of: u64,
        /// The question's, unless this copy has restarted and has yet to catch up.
        leased: Option<Epoch>,
    },
}

#[derive(Debug)]
pub(super) struct Backing {
    me: CopyId,
    /// The newest revision that we have heard of, and when we first did.
    heard_of: u64,
    heard_at: LocalTime,
    pub has_caught_up: bool,
    log_is_led_since: Option<LocalTime>,
    /// The copies that have heard of the revision that we run, and the newest that a majority has.
    told: Copies,
    backed: u64,
    /// The copies that have answered since our lease in this epoch.
    answered: (Epoch, Copies),
    asked_at: Option<LocalTime>,
    deadline: Option<LocalTime>,
}

impl Backing {
    pub fn new(me: CopyId, line: &Line, now: LocalTime) -> Self {
        let mut backing = Self {
            me,
            heard_of: 0,
            heard_at: now,
            has_caught_up: false,
            log_is_led_since: None,
            told: Copies::default(),
            backed: RevisionId::OF_A_FILE.number,
            answered: (Epoch::NONE, Copies::default()),
            asked_at: None,
            deadline: None,
        };
        backing.revise(now, line);
        backing
    }

    /// We run this revision from now on.
    pub fn revise(&mut self, now: LocalTime, line: &Line) {
        self.hear_of(now, line.revision.number);
        (self.told, self.asked_at) = (Copies::default(), None);
        self.note_told(self.me, line);
    }

    pub fn hear_of(&mut self, now: LocalTime, number: u64) {
        if number > self.heard_of {
            (self.heard_of, self.heard_at) = (number, now);
        }
    }

    pub fn note_log_leader(&mut self, now: LocalTime, has_leader: bool) {
        self.log_is_led_since = has_leader.then_some(now);
    }

    /// Returns the answer, if it is a question.
    pub fn handle(
        &mut self,
        now: LocalTime,
        line: &Line,
        from: CopyId,
        hearsay: Hearsay,
    ) -> Option<Hearsay> {
        match hearsay {
            Hearsay::Question { runs, leased } => {
                self.hear_of(now, runs);
                let leased = if self.has_caught_up { leased } else { None };
                Some(Hearsay::Answer { heard_of: self.heard_of, leased })
            }
            Hearsay::Answer { heard_of, leased } => {
                self.hear_of(now, heard_of);
                if heard_of >= line.revision.number {
                    self.note_told(from, line);
                }
                if leased == Some(self.answered.0) {
                    self.answered.1.insert(from);
                }
                None
            }
        }
    }

    /// The questions that are due. We may have a lease, and may have a section to start approximately.
    pub fn poll(
        &mut self,
        now: LocalTime,
        line: &Line,
        leased: Option<Epoch>,
        has_a_start: bool,
    ) -> Vec<(CopyId, Hearsay)> {
        self.forget_what_the_log_lacks(now, line.revision.number, &line.timing);
        let (mut wanted, all) = (Copies::default(), line.roster().voters.all());
        if self.backed < line.revision.number {
            wanted = all.without(self.told);
        }
        if let Some(epoch) = leased
            && has_a_start
            && !epoch.is_token()
        {
            if self.answered.0 != epoch {
                (self.answered, self.asked_at) = ((epoch, [self.me].into_iter().collect()), None);
            }
            if !line.roster().voters.is_majority(self.answered.1) {
                wanted = wanted.with(all.without(self.answered.1));
            }
        }
        if wanted.is_empty() {
            self.deadline = None;
            return Vec::new();
        }
        let pause = if leased.is_some() { line.timing.retry / 2 } else { TELL_EVERY };
        if let Some(due) = self.asked_at.map(|at| at + pause)
            && now < due
        {
            self.deadline = Some(due);
            return Vec::new();
        }
        (self.asked_at, self.deadline) = (Some(now), Some(now + pause));
        let question = Hearsay::Question { runs: line.revision.number, leased };
        wanted.iter().map(|copy| (copy, question)).collect()
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.deadline
    }

    /// Whether a holder may compute under this revision. A survivor has nobody to tell.
    pub fn backs(&self, epoch: Epoch, revision: RevisionId) -> bool {
        epoch.is_token() || revision.number <= self.backed
    }

    /// The number of the newest under which it may.
    pub fn newest(&self, epoch: Epoch, line: &Line) -> u64 {
        if epoch.is_token() { line.revision.number } else { self.backed }
    }

    /// Whether no earlier holder can have computed under a later revision than this `line`'s.
    pub fn may_start(&self, epoch: Epoch, line: &Line) -> bool {
        let (asked_in, answered) = self.answered;
        let has_asked = asked_in == epoch && line.roster().voters.is_majority(answered);
        epoch.is_token() || has_asked && self.heard_of <= line.revision.number
    }

    fn note_told(&mut self, copy: CopyId, line: &Line) {
        self.told.insert(copy);
        if line.roster().voters.is_majority(self.told) {
            self.backed = line.revision.number;
        }
    }

    /// A reseed may have given up the revision that we have heard of, or we may have declined it.
    fn forget_what_the_log_lacks(&mut self, now: LocalTime, runs: u64, timing: &Timing) {
        if let Some(since) = self.log_is_led_since
            && now - since.max(self.heard_at) >= timing.lease * SETTLED_AFTER_LEASES
        {
            self.heard_of = runs;
        }
    }
}
