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
        let recipe = self.chosen_recipe(scan);
        if self.has_lost_lines(scan) && self.outbox.has_room(&scan.next.state) {
            let gap = Entry::Gap {
                number: scan.get(self.number) as u32,
                recipe: recipe.map(|it| it.config.name.clone()),
                parameters: recipe.map(|it| it.given(scan)).unwrap_or_default(),
            };
            let line = self.enter(scan, &gap);
            scan.set(whole_from, line);
            scan.set(steps_left, recipe.map_or(0, |it| it.steps.len() as u64));
            self.restate_what_orders_name(scan);
        }
        let Some(recipe) = recipe else { return };
        let done = recipe.steps.len().saturating_sub(scan.get(steps_left) as usize);
        for (at, step) in recipe.config.steps.iter().enumerate().skip(done) {
            if !self.outbox.has_room(&scan.next.state) {
                return;
            }
            let (phase, state) = (self.phases[step.phase].name.clone(), scan.get(recipe.steps[at]));
            self.enter(scan, &Entry::Found { step: step.name.clone(), phase, state });
            scan.set(steps_left, (recipe.steps.len() - at - 1) as u64);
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
        self.phases.iter().for_each(|it| it.withdraw(scan));
    }

    /// Such a batch cannot be resumed once it is recalled, but its phases must still hold and end it.
    pub(super) fn recall_restated(&self, scan: &mut Scan<'_>, line: u64, entry: &Entry) {
        match entry.clone() {
            Entry::Gap { number, recipe, parameters } if self.chosen_recipe(scan).is_none() => {
                scan.set(self.number, number.into());
                let chosen =
                    self.recipes.iter().find(|it| Some(&it.config.name) == recipe.as_ref());
                chosen.into_iter().for_each(|it| it.begin(scan, Some(&parameters)));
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
