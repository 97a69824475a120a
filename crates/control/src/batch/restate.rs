//! A reseed can give up saved lines of a batch that control still runs. The record then says again how the batch stands.

use baton_model::{BatchState, HoldCause};

use super::{BatchBlock, Entry};
use crate::layout::Layout;
use crate::scan::Scan;
use crate::state::Cell;

#[derive(Clone, Copy, Debug)]
pub struct Restating {
    /// Whatever the record has lost before this line has been dealt with.
    whole_from: Cell<u64>,
    /// How many of the recipe's last steps have yet to be looked at.
    steps_left: Cell<u64>,
}

impl Restating {
    pub fn new(layout: &mut Layout<'_>) -> Self {
        Self { whole_from: layout.cell(), steps_left: layout.cell() }
    }

    /// Control knows nothing from before this line that the record lacks.
    pub fn begin_at(self, scan: &mut Scan<'_>, line: u64) {
        scan.set(self.whole_from, line);
        scan.set(self.steps_left, 0);
    }
}

impl BatchBlock {
    pub(super) fn restate(&self, scan: &mut Scan<'_>) {
        let Restating { whole_from, steps_left } = self.restating;
        if self.has_lost_lines(scan) && self.outbox.has_room(&scan.next.state) {
            let plan = self.plan(scan);
            let gap = Entry::Gap {
                number: scan.get(self.number) as u32,
                recipe: plan.as_ref().map(|plan| plan.recipe.clone()),
                parameters: plan
                    .as_ref()
                    .map(|it| self.course.amounts(scan, it))
                    .unwrap_or_default(),
            };
            let line = self.enter(scan, &gap);
            scan.set(whole_from, line);
            scan.set(steps_left, plan.map_or(0, |plan| plan.steps.len() as u64));
            if let Some(label) = self.label.after_gap(scan) {
                self.enter(scan, &Entry::Label(label));
            }
            self.record_leftovers(scan);
            self.restate_what_orders_name(scan);
            if scan.get(self.state).is_active() {
                self.course.record_again(scan);
                self.record_plan(scan);
            }
        }
        if scan.get(steps_left) == 0 {
            return;
        }
        let Some(plan) = self.plan(scan) else { return scan.set(steps_left, 0) };
        let done = plan.steps.len().saturating_sub(scan.get(steps_left) as usize);
        for (at, step) in plan.steps.iter().enumerate().skip(done) {
            if !self.outbox.has_room(&scan.next.state) {
                return;
            }
            let (phase, state) = (step.phase.clone(), self.course.state_at(scan, at));
            self.enter(scan, &Entry::Found { step: step.name.clone(), phase, state });
            scan.set(steps_left, (plan.steps.len() - at - 1) as u64);
        }
    }

    /// A copy that is behind the state, or is a survivor, may only have yet to get them.
    fn has_lost_lines(&self, scan: &Scan<'_>) -> bool {
        let (step, saved) = (scan.step, self.outbox.saved(&scan.next.state));
        let from = scan.get(self.restating.whole_from).max(scan.get(self.began_at));
        let up_to = |line| self.book_in(scan).partition_point(|it| it.number <= line) as u64;
        (1..=saved).contains(&from)
            && up_to(saved) - up_to(from - 1) <= saved - from
            && step.is_confirmed
            && !step.epoch.is_token()
            && step.through >= scan.section.position(scan.before)
    }

    /// A resume names the line of its state, and an answer that of its question, which its phase then asks again.
    fn restate_what_orders_name(&self, scan: &mut Scan<'_>) {
        let line = scan.get(self.entered_at);
        if line <= self.outbox.saved(&scan.next.state)
            && self.book_in(scan).iter().all(|it| it.number != line)
        {
            let state = scan.get(self.state);
            if let BatchState::Holding | BatchState::Held = state
                && let Some(cause) = HoldCause::from_repr(scan.get(self.cause) as usize)
            {
                self.enter_cause(scan, cause, "a reseed has given up the line that said why");
            }
            self.enter_state(scan, state);
        }
        for it in self.phases.iter() {
            it.withdraw(scan);
        }
    }

    /// Such a batch cannot be resumed once it is recalled, but its phases must still hold and end it.
    pub(super) fn recall_restated(&self, scan: &mut Scan<'_>, line: u64, entry: &Entry) {
        match entry.clone() {
            Entry::Gap { number, recipe, parameters } if self.course.is_of(scan, 0) => {
                scan.set(self.number, number.into());
                let chosen =
                    self.recipes.iter().find(|it| Some(&it.plan.recipe) == recipe.as_ref());
                if let Some(it) = chosen {
                    self.course.begin(scan, &it.plan.recipe, it.digest, &parameters);
                }
            }
            Entry::Found { step, phase, state } => {
                let Some(block) = self.phases.iter().find(|it| it.name == phase) else { return };
                if !block.runs_for(scan, &step) {
                    if !state.is_active() {
                        return;
                    }
                    let (phase, inputs) = (phase.clone(), Vec::new());
                    self.apply(scan, (line, 0), &Entry::Step { step, phase, shape: 0, inputs });
                }
                self.apply(scan, (line, 0), &Entry::Phase { phase, state, outputs: Vec::new() });
            }
            _ => {}
        }
    }
}
