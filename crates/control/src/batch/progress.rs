//! How far a timed phase has got, for the record, so that a resume after a blackout need not dose it all again.

use baton_logic::Moment;
use baton_model::BatchState;

use super::phase::PhaseBlock;
use super::{BatchBlock, Entry, Values};
use crate::scan::{Millis, Scan};

/// How often that is entered while a record is short. A timer that has counted less is left out.
pub const PERIOD: Millis = 10_000;
/// The period doubles with each so many bytes, so that no phase fills its record.
const DOUBLING_BYTES: u64 = 4 << 10;

impl BatchBlock {
    /// While nothing can be saved, such reports must not use up the room for questions and answers.
    pub(super) fn owes_progress(&self, scan: &Scan<'_>, phase: &PhaseBlock) -> bool {
        let is_report = |it| matches!(it, Entry::Report { .. });
        scan.get(phase.state) == BatchState::Running
            && phase.routine.memory.code.keeps_time()
            && phase.clock.unreported(scan)
                >= PERIOD << (scan.get(self.bytes) / DOUBLING_BYTES).min(30)
            && !phase.progress(scan).is_empty()
            && self.outbox.first_unsaved(&scan.next.state, is_report).is_none()
    }
}

impl PhaseBlock {
    /// Its outputs, and the seconds that its timers have counted.
    pub fn progress(&self, scan: &Scan<'_>) -> Values {
        let keeps_time = self.routine.memory.code.keeps_time();
        let counts = keeps_time.then(|| self.clock.counts(scan, scan.get(self.has_lost_memory)));
        [counts.unwrap_or_default(), self.outputs(scan)].concat()
    }

    /// If the first scan of the work after a recall will be its last, that must be given all of the uncounted time.
    pub fn foresee_the_end(&self, scan: &mut Scan<'_>, state: BatchState, moment: Moment) {
        if scan.get(self.clock.is_recalled) {
            let (before, mut budget) =
                (self.routine.memory.load(&scan.next.state), self.routine.budget);
            let ends =
                self.try_scan(scan, state, moment, &mut budget).is_some() && self.is_done(scan);
            self.routine.memory.store(&mut scan.next.state, &before);
            scan.set(self.clock.is_recalled, !ends);
        }
    }

    /// Before its first scan after a loss of memory, sets the work's timers as the record last had them.
    ///
    /// A trial scan shows where that would cut a dose short: the work may be back at an earlier stage, which does not
    /// call a timer, or may add it to a total that already has that time.
    pub fn recall_timers(&self, scan: &mut Scan<'_>, moment: Moment) {
        let (memory, mut budget) = (&self.routine.memory, self.routine.budget);
        let (before, recorded) = (memory.load(&scan.next.state), self.outputs(scan));
        if !self.clock.recall(scan, |_| true) {
            return;
        }
        let mut jump = |scan: &mut Scan<'_>| {
            self.try_scan(scan, BatchState::Running, moment, &mut budget)?;
            let pairs = self.outputs(scan).into_iter().zip(&recorded);
            Some(pairs.map(|(is, was)| (is.1 - was.1).abs()).sum::<f64>())
        };
        let (with_timers, are_called) = (jump(scan), self.clock.have_gone_on(scan));
        memory.store(&mut scan.next.state, &before);
        let fits = with_timers.zip(jump(scan)).is_some_and(|(with, without)| with <= without);
        memory.store(&mut scan.next.state, &before);
        self.clock.recall(scan, |at| fits && are_called[at]);
    }
}
