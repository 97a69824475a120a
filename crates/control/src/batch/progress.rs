//! How far a timed phase has got, for the record, so that a resume after a blackout need not dose it all again.

use baton_logic::Moment;
use baton_model::BatchState;

use super::logic::is_work;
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
        let unreported = phase.clock.unreported(scan).max(phase.clock.unreported_in_a_hold(scan));
        scan.get(phase.state) != BatchState::Starting
            && !scan.get(phase.is_diverted)
            && phase.routine.memory.code.keeps_time()
            && unreported >= PERIOD << (scan.get(self.bytes) / DOUBLING_BYTES).min(30)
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

    /// After a loss of memory, sets the work's timers as the record last had them. Call it before each scan.
    ///
    /// The work may wait for a pump, or be back at an earlier stage. A timer that it does not run at once is set when it does.
    pub fn recall_timers(&self, scan: &mut Scan<'_>, state: BatchState, moment: Moment) {
        if moment.has_lost_memory {
            scan.set(self.clock.is_recalled, true);
            let is_current = !scan.get(self.clock.is_report_outdated);
            self.clock.owe(scan, |_, _| is_current);
            self.set_timers(scan, BatchState::Running, moment, |_| true);
        } else if is_work(state) {
            let are_due = self.clock.are_due(scan);
            if are_due.contains(&true) {
                self.set_timers(scan, state, moment, |at| are_due[at]);
            }
        }
    }

    /// A trial scan shows where that would cut a dose short: the work may not run a timer, or may add it to a total
    /// that already has that time.
    fn set_timers(
        &self,
        scan: &mut Scan<'_>,
        state: BatchState,
        moment: Moment,
        is_chosen: impl Fn(usize) -> bool,
    ) {
        let (memory, mut budget) = (&self.routine.memory, self.routine.budget);
        let (before, recorded) = (memory.load(&scan.next.state), self.recalled_outputs(scan));
        if !self.clock.recall(scan, &is_chosen) {
            return;
        }
        let mut jump = |scan: &mut Scan<'_>| {
            self.try_scan(scan, state, moment, &mut budget)?;
            let pairs = self.outputs(scan).into_iter().zip(&recorded);
            Some(pairs.map(|(is, was)| (is.1 - was).abs()).sum::<f64>())
        };
        let (with_timers, are_called) = (jump(scan), self.clock.have_gone_on(scan));
        memory.store(&mut scan.next.state, &before);
        let fits = with_timers.zip(jump(scan)).is_some_and(|(with, without)| with <= without);
        memory.store(&mut scan.next.state, &before);
        let is_settled = |at| is_chosen(at) && are_called[at];
        self.clock.recall(scan, |at| fits && is_settled(at));
        self.clock.owe(scan, |at, was_owed| was_owed && !is_settled(at));
    }
}
