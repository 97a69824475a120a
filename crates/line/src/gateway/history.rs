//! A gateway's memory of who has driven it. Only a gateway sees both ends of a gap on one clock, so
//! it keeps the record and tells the copies. Nothing is decided by it. Only computed commands count:
//! one that keeps the outputs where they are ends no gap.

use std::collections::VecDeque;
use std::time::Duration;

use baton_lease::Cause;
use baton_model::{Epoch, LocalTime, Loops, Renumbering, RevisionId};
use serde::{Deserialize, Serialize};

/// As many as fit in one datagram.
const MOST_TENURES: usize = 24;
/// A copy that has lost a history has it again after this long.
const RETELL_EVERY: Duration = Duration::from_secs(5);

/// What a gateway has seen in this life.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HolderHistory {
    /// The latest holders, oldest first.
    pub tenures: Vec<Tenure>,
    /// How long ago a holder last missed a cycle and carried on, and the gap that it left.
    pub late: Option<(Duration, Duration)>,
    /// How long ago control began again without its memory, in this life or an earlier one.
    pub approximate: Option<Duration>,
    /// The loops that a fault has stopped.
    pub faulted: Loops,
    /// Those whose last move by hand has been taken back.
    pub dropped_moves: Loops,
    /// The revision that those are of.
    pub revision: RevisionId,
}

/// One epoch at one gateway. `T` is a time on the gateway's clock, or in a message an age.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Tenure<T = Duration> {
    /// The epoch, which names its holder.
    pub epoch: Epoch,
    /// Why the holder says that it was elected. A survivor was not.
    pub cause: Option<Cause>,
    /// From the last command of the tenure before to the first of this, if this life saw both.
    pub gap: Option<Duration>,
    /// Its first command.
    pub first: T,
    /// Its last command so far.
    pub last: T,
}

#[derive(Debug)]
pub(super) struct HistoryKeeper {
    late_after: Duration,
    tenures: VecDeque<Tenure<LocalTime>>,
    late: Option<(LocalTime, Duration)>,
    /// When we learned of it, and how long ago it was then.
    approximate: Option<(LocalTime, Duration)>,
    faulted: Loops,
    dropped_moves: Loops,
    /// When the copies were last told, unless there is news that should not wait.
    told_at: Option<LocalTime>,
}

impl HistoryKeeper {
    pub fn new(cycle: Duration) -> Self {
        Self {
            late_after: cycle * 3 / 2,
            tenures: VecDeque::new(),
            late: None,
            approximate: None,
            faulted: Loops::default(),
            dropped_moves: Loops::default(),
            told_at: None,
        }
    }

    pub fn obeyed(&mut self, now: LocalTime, epoch: Epoch, cause: Option<Cause>) {
        let gap = self.last_cycle().map(|last| now - last);
        if let Some(tenure) = self.tenures.back_mut().filter(|tenure| tenure.epoch == epoch) {
            tenure.last = now;
            // This is not told early: cycles are late when the network has no room to spare.
            self.late =
                gap.filter(|&gap| gap > self.late_after).map(|gap| (now, gap)).or(self.late);
            return;
        }
        if self.tenures.len() == MOST_TENURES {
            self.tenures.pop_front();
        }
        self.tenures.push_back(Tenure { epoch, cause, gap, first: now, last: now });
        self.told_at = None;
    }

    pub fn renumber(&mut self, ids: &Renumbering) {
        (self.faulted, self.told_at) = (ids.loops(&self.faulted), None);
        self.dropped_moves = ids.loops(&self.dropped_moves);
    }

    pub fn note_control(&mut self, now: LocalTime, since_lost_s: Option<u16>, faulted: Loops) {
        let told = since_lost_s.map(|seconds| (now, Duration::from_secs(seconds.into())));
        self.approximate = self.approximate.or(told);
        if self.faulted != faulted {
            (self.faulted, self.told_at) = (faulted, None);
        }
    }

    pub fn note_dropped_moves(&mut self, loops: Loops) {
        if self.dropped_moves != loops {
            (self.dropped_moves, self.told_at) = (loops, None);
        }
    }

    pub fn last_cycle(&self) -> Option<LocalTime> {
        self.tenures.back().map(|tenure| tenure.last)
    }

    pub fn tell_soon(&mut self) {
        self.told_at = None;
    }

    /// The history, if it is time to tell it.
    pub fn due(&mut self, now: LocalTime, revision: RevisionId) -> Option<HolderHistory> {
        if self.tenures.is_empty() || self.told_at.is_some_and(|at| now - at < RETELL_EVERY) {
            return None;
        }
        self.told_at = Some(now);
        let aged = self.tenures.iter().map(|&Tenure { epoch, cause, gap, first, last }| Tenure {
            epoch,
            cause,
            gap,
            first: now - first,
            last: now - last,
        });
        Some(HolderHistory {
            revision,
            tenures: aged.collect(),
            late: self.late.map(|(at, gap)| (now - at, gap)),
            approximate: self.approximate.map(|(at, ago)| ago + (now - at)),
            faulted: self.faulted.clone(),
            dropped_moves: self.dropped_moves.clone(),
        })
    }
}
