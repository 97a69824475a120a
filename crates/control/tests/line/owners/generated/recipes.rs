//! The same stories, in which an engineer also revises the recipe under the batch. Each batch must run the steps that it
//! began with, once each and in their order. They have dice of their own, so the stories without them stay as they were.

use super::*;

#[derive(Default)]
pub struct Recipes {
    dice: Option<Rng>,
    /// The last line of the record that has been judged.
    line: u64,
    /// The phases of the present batch's steps, and whether each step is behind it.
    steps: Vec<(String, bool)>,
    /// The number of the batch that the engineer's edits have last met, and how many have been completed after some.
    edited: f64,
    completed: u32,
}

impl Story {
    /// The recipe is put back before the next start, so that the judges of the services know it.
    pub(super) fn meddle(&mut self) {
        let Some(dice) = &mut self.recipes.dice else { return };
        if dice.u8(..5) != 0 || self.is_revised || self.is_silent {
            return;
        }
        let mut steps = self.plant.steps.clone();
        for step in steps.iter_mut().filter(|step| step.starts_with('P')) {
            *step = format!("P{}", dice.usize(..PHASES));
        }
        steps.extend((0..dice.u8(..3)).map(|number| format!("P{number}")));
        let (cycles, has_a_blackout) = (dice.u32(1..90), dice.u8(..4) == 0);
        self.run(2);
        // A batch that has yet to save its recipe has no other copy of it.
        let is_saved = self.rig.sections[0].unsaved_lines(&self.rig.last[0].state, None).is_empty();
        if !state(&self.rig).is_active() || !is_saved {
            return;
        }
        writeln!(self.log, "the recipe is {steps:?} for {cycles}, blackout: {has_a_blackout}")
            .unwrap();
        self.recipes.edited = self.rig.get("K-BATCH.NUMBER");
        let revised_at = record(&self.rig).len();
        self.rig.revise(self.plant.line_with("", &steps));
        if has_a_blackout {
            self.cut_the_power(1, true);
            self.run(10);
        }
        if state(&self.rig) == Held {
            self.go_on();
        }
        self.run(cycles);
        self.rig.revise(self.plant.line_without(""));
        self.run(1);
        let is_held_for_it = |(_, entry): &(u64, Entry)| {
            matches!(entry, Entry::Cause { cause: baton_model::HoldCause::Revised, .. })
        };
        let lines = record(&self.rig);
        self.check(!lines.iter().skip(revised_at).any(is_held_for_it), || "an edit held it".into());
    }

    pub(super) fn judge_steps(&mut self) {
        let lines = self.rig.books.get("batch/K").cloned().unwrap_or_default();
        for line in &lines[lines.partition_point(|line| line.number <= self.recipes.line)..] {
            self.recipes.line = line.number;
            self.judge_line(Entry::of(line).unwrap());
        }
    }

    fn judge_line(&mut self, entry: Entry) {
        let next = self.recipes.steps.iter().position(|(_, is_done)| !is_done);
        match entry {
            Entry::Plan { steps, .. } => {
                self.recipes.steps = steps.into_iter().map(|step| (step.phase, false)).collect();
            }
            Entry::Step { phase, .. } => {
                let is_next = next.is_some_and(|at| self.recipes.steps[at].0 == phase);
                self.check(is_next, || format!("{phase} begins out of turn"));
            }
            Entry::Phase { phase, state: Complete, .. } if phase.starts_with(['P', 'S']) => {
                self.recipes.steps[next.unwrap()].1 = true;
            }
            Entry::State { number, state: Complete } => {
                self.check(next.is_none(), || "a step has been left out".into());
                self.recipes.completed += u32::from(self.recipes.edited == f64::from(number));
            }
            _ => {}
        }
    }
}

#[test]
fn a_batch_runs_the_steps_that_it_began_with_while_its_recipe_is_edited() {
    let (seeds, mut completed) = (crate::rig::seeds(40), 0);
    for seed in seeds.clone() {
        let mut story = Story::new(seed);
        story.recipes.dice = Some(Rng::with_seed(!seed));
        tell_story(&mut story);
        completed += story.recipes.completed;
    }
    println!("{completed} batches were completed after an edit");
    assert!(seeds.count() < 40 || completed >= 40, "only {completed} were judged");
}
