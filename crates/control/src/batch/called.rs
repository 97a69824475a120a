//! The phases that a hold, a stop or an abort calls. Each runs once for a hold, and once for an end.

use baton_model::BatchState::{self, *};

use super::BatchBlock;
use super::phase::PhaseBlock;
use crate::scan::Scan;

impl BatchBlock {
    /// Call this before the batch enters a state, whether that line is new or recalled.
    pub(super) fn note_call(&self, scan: &mut Scan<'_>, next: BatchState) {
        let (state, ending) = (scan.get(self.state), scan.get(self.ending));
        for phase in &self.phases {
            let is_new = match next {
                Holding => matches!(state, Running | Restarting),
                // One that a stop has called is not called again by the abort that follows.
                Stopping | Aborting => ending != next && !phase.on.contains(&ending),
                _ => false,
            };
            if is_new {
                let is_due = phase.on.contains(&next) && !scan.get(phase.state).is_active();
                scan.set(phase.is_due, is_due);
            }
        }
    }

    /// The state that such a phase must go to.
    pub(super) fn call(&self, scan: &Scan<'_>, phase: &PhaseBlock) -> Option<BatchState> {
        if scan.get(phase.state).is_active() {
            return if self.is_called(scan, phase) { None } else { Some(Stopped) };
        }
        (self.is_outstanding(scan, phase) && !scan.get(phase.is_suspended)).then_some(Starting)
    }

    /// Whether it has work to do for the batch's present hold or end.
    pub(super) fn is_outstanding(&self, scan: &Scan<'_>, phase: &PhaseBlock) -> bool {
        // Before any step has begun there is nothing to quench.
        let is_due = scan.get(phase.is_due) && scan.get(self.steps_begun) != 0;
        self.is_called(scan, phase) && (is_due || scan.get(phase.state).is_active())
    }

    fn is_called(&self, scan: &Scan<'_>, phase: &PhaseBlock) -> bool {
        if !self.has_vessel(scan, phase.vessels[0]) {
            return false;
        }
        match (scan.get(self.ending), scan.get(self.state)) {
            (Idle, Holding | Held) => phase.on.contains(&Holding),
            (ending, _) => phase.on.contains(&ending),
        }
    }
}
