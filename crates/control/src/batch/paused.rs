//! A paused step is scanned, so that its outputs stay true. That must not change what it does once it is at work again.
//! A scan has no effect until it is kept, so control tries what one at work would do in its place.

use baton_logic::Moment;
use baton_model::BatchState::{self, *};

use super::phase::PhaseBlock;
use super::readings::DONE;
use crate::program::{Finished, Link};
use crate::scan::Scan;

impl PhaseBlock {
    /// Whether its logic would set `Done` from the first of these variables, and no longer from the second. A sequence
    /// may say that only once, and then begin again.
    pub(super) fn would_lose_its_end(
        &self,
        scan: &Scan<'_>,
        seen: BatchState,
        [before, after]: [&[u64]; 2],
        moment: Moment,
    ) -> bool {
        let is_done = |kept: &[u64]| {
            self.try_as(scan, Running, kept, moment).is_some_and(|it| self.says(&it, DONE))
        };
        if seen == Running || seen == Starting && self.reads_state || !is_done(before) {
            return false;
        }
        let mut after = after.to_vec();
        for prompt in &self.prompts {
            self.put(&mut after, &format!("{}.Answered", prompt.config.name), 0);
        }
        !is_done(&after)
    }

    /// A hold changes no value. So an order to rest that logic gives because it is `Held` does not wait for the resume.
    pub(super) fn drop_what_the_hold_does(
        &self,
        scan: &Scan<'_>,
        seen: BatchState,
        before: &[u64],
        moment: Moment,
        assigned: &mut [Option<f64>],
    ) {
        let is_a_point =
            |at: usize| matches!(self.routine.links[at], Link::Order(_) | Link::Setting(..));
        let points = Vec::from_iter(
            (0..assigned.len()).filter(|&at| is_a_point(at) && assigned[at].is_some()),
        );
        if !matches!(seen, Held | Restarting) || points.is_empty() {
            return;
        }
        let assigns = |state| self.try_as(scan, state, before, moment).map(|it| it.assigned);
        let in_a_hold = if seen == Held { Some(assigned.to_vec()) } else { assigns(Held) };
        let Some((in_a_hold, at_work)) = in_a_hold.zip(assigns(Running)) else { return };
        for at in points {
            if assigned[at] == in_a_hold[at] && assigned[at] != at_work[at] {
                assigned[at] = None;
            }
        }
    }

    pub(super) fn try_as(
        &self,
        scan: &Scan<'_>,
        state: BatchState,
        kept: &[u64],
        moment: Moment,
    ) -> Option<Finished<'_>> {
        let mut kept = kept.to_vec();
        self.put(&mut kept, "VAR_GLOBAL.State", state as u64);
        self.put(&mut kept, DONE, (state != Running).into());
        self.routine.run_on(&kept, moment, |position| self.routine.read(scan, position)).ok()
    }

    pub(super) fn put(&self, kept: &mut [u64], variable: &str, word: u64) {
        if let Some(variable) = self.routine.memory.code.variable(variable) {
            kept[variable.offset as usize] = word;
        }
    }
}
