//! The same stories, in which an engineer also revises the recipe under the batch, or an operator corrects it. Each batch
//! must run the steps that it began with, in their order and as often as its record says. They have dice of their own, so the stories without them stay as they were.

use baton_control::batch::{Correction, Plan};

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
    operator: Option<Rng>,
    /// Whether the operator also runs by hand the phases that set the services.
    is_bold: bool,
    /// Those of an engineer who rewrites doses, and how many of those edits were taken and refused under a batch.
    author: Option<Rng>,
    rewrites: [u32; 2],
    /// The present batch's amount, and the phase that it runs by hand.
    grade: f64,
    by_hand: Option<(String, String)>,
    /// How many sets, skips, repeats and runs have been taken.
    corrections: [u32; 4],
}

impl Story {
    /// The recipe is put back before the next start, so that the judges of the services know it.
    pub(super) fn meddle(&mut self) {
        self.rewrite_a_dose();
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

    /// Any edit is refused, or the batch goes on as its judges expect of the phases that it began with.
    fn rewrite_a_dose(&mut self) {
        let Some(dice) = &mut self.recipes.author else { return };
        if dice.u8(..3) != 0 || self.is_revised || self.is_silent {
            return;
        }
        let (line, cycles) =
            (self.plant.with_a_dose_rewritten(dice).line_without(""), dice.u32(1..60));
        self.run(2);
        if !state(&self.rig).is_active() || self.is_stranded() {
            return;
        }
        let is_refused = self.rig.refusal_of(&line).is_some();
        self.recipes.rewrites[usize::from(is_refused)] += 1;
        if !is_refused {
            writeln!(self.log, "a dose is rewritten for {cycles}").unwrap();
            self.rig.revise(line);
            self.run(cycles);
            self.check(!self.is_stranded(), || "an edit that was taken has held it".into());
            self.rig.revise(self.plant.line_without(""));
        }
    }

    /// The steps that set the services are left alone, so that the judges of those know what to expect.
    pub(super) fn correct(&mut self) {
        let Some(dice) = &mut self.recipes.operator else { return };
        let position = dice.usize(..self.plant.steps.len());
        let (step, grade) = (format!("S{position}"), vec![("Grade".into(), dice.u8(1..99).into())]);
        let correction = match dice.u8(..6) {
            0 => Correction::Set(grade),
            1 => Correction::Skip(self.recipes.by_hand.clone().map_or(step, |(step, _)| step)),
            2 => Correction::Repeat(step),
            3 => Correction::Run { phase: format!("P{}", dice.usize(..PHASES)), inputs: grade },
            4 if self.recipes.is_bold => {
                Correction::Run { phase: format!("SET{}", dice.u8(..2)), inputs: Vec::new() }
            }
            _ => return,
        };
        let sets_services = !self.plant.steps[position].starts_with('P')
            || ["K-SET0", "K-SET1"].iter().any(|phase| self.state_of(phase).is_active());
        if state(&self.rig) != Held || sets_services {
            return;
        }
        writeln!(self.log, "the operator asks to {}", correction.words()).unwrap();
        let is_a_run = matches!(correction, Correction::Run { .. });
        self.rig.ask_for("K", correction);
        self.run(2);
        let is_ready = |(_, it): &(u64, Entry)| matches!(it, Entry::Corrected { .. });
        if is_a_run && record(&self.rig).iter().rev().take(2).any(is_ready) {
            self.rig.order_the_run("K");
            (self.may_feed, self.may_quench) = (true, true);
        }
    }

    pub(super) fn judge_steps(&mut self) {
        let running = self.dosers.iter().filter(|doser| doser.state == Running).count();
        self.check(running <= 1, || "two doses run at once".into());
        let lines = self.rig.books.get("batch/K").cloned().unwrap_or_default();
        for line in &lines[lines.partition_point(|line| line.number <= self.recipes.line)..] {
            self.recipes.line = line.number;
            self.judge_line(Entry::of(line).unwrap());
        }
    }

    fn judge_line(&mut self, entry: Entry) {
        let next = self.recipes.steps.iter().position(|(_, is_done)| !is_done);
        match entry {
            Entry::Begun { .. } => (self.recipes.grade, self.recipes.by_hand) = (0.0, None),
            Entry::Corrected { correction, .. } => self.note_correction(correction),
            Entry::Step { step, phase, .. } if Plan::is_by_hand(&step) => {
                self.recipes.by_hand = Some((step, phase));
            }
            Entry::Phase { phase, state, .. }
                if self.recipes.by_hand.as_ref().is_some_and(|(_, ours)| *ours == phase) =>
            {
                self.recipes.by_hand.take_if(|_| !state.is_active());
            }
            Entry::Plan { steps, .. } => {
                self.recipes.steps = steps.into_iter().map(|step| (step.phase, false)).collect();
            }
            Entry::Step { phase, .. } | Entry::Phase { phase, state: Running | Restarting, .. }
                if phase.starts_with(['P', 'S']) =>
            {
                let is_next = next.is_some_and(|at| self.recipes.steps[at].0 == phase);
                let is_alone = self.recipes.by_hand.is_none();
                self.check(is_next && is_alone, || format!("{phase} runs out of turn"));
                if phase.starts_with('P') && self.state_of(&format!("K-{phase}")) == Running {
                    let grade = self.shown(&format!("K-{phase}.Grade"));
                    // A dose that has had all of its amount keeps that.
                    let doser = &self.dosers[phase[1..].parse::<usize>().unwrap()];
                    let is_over = doser.fed + doser.forced >= DOSE;
                    self.check(grade == self.recipes.grade || is_over, || {
                        format!("{phase} has {grade}")
                    });
                }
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

    fn note_correction(&mut self, correction: Correction) {
        let (kind, step) = match &correction {
            Correction::Set(amounts) => {
                self.recipes.grade = amounts[0].1;
                (0, "")
            }
            Correction::Skip(step) => (1, &**step),
            Correction::Repeat(step) => (2, &**step),
            Correction::Run { .. } => (3, ""),
        };
        self.recipes.corrections[kind] += 1;
        if let Some(position) = step.strip_prefix('S').and_then(|it| it.parse::<usize>().ok()) {
            self.recipes.steps[position].1 = matches!(correction, Correction::Skip(_));
        }
    }
}

#[test]
fn a_batch_that_is_corrected_runs_what_its_record_says_and_nothing_beside_it() {
    tell_with_corrections(false);
}

#[test]
fn nothing_moves_on_the_word_of_a_step_that_was_skipped_or_run_by_hand() {
    tell_with_corrections(true);
}

#[test]
fn an_edit_of_a_phase_is_refused_or_leaves_its_batch_as_it_was() {
    let (seeds, mut totals) = (crate::rig::seeds(30), [0; 2]);
    for seed in seeds.clone() {
        let mut story = Story::new(seed);
        story.recipes.author = Some(Rng::with_seed(!seed));
        tell_story(&mut story);
        totals = std::array::from_fn(|at| totals[at] + story.recipes.rewrites[at]);
    }
    println!("{totals:?} edits were taken and refused");
    assert!(seeds.count() < 30 || totals.iter().all(|&count| count >= 20), "hardly any was judged");
}

/// If the operator `is_bold`, some doses have no `owns` either.
fn tell_with_corrections(is_bold: bool) {
    let (seeds, mut totals, mut failed) = (crate::rig::seeds(60), [0; 4], Vec::new());
    for seed in seeds.clone() {
        let told = std::panic::catch_unwind(|| {
            let mut story = Story::new(seed);
            if is_bold {
                story.plant.leave_owns_unsaid();
                story.recipes.is_bold = true;
            }
            if seed % 4 != 0 || is_bold {
                story.plant.blind_the_doses();
                story.rig.revise(story.plant.line_without(""));
            }
            story.recipes.operator = Some(Rng::with_seed(!seed));
            tell_story(&mut story);
            story.recipes.corrections
        });
        match told {
            Ok(counts) => totals = std::array::from_fn(|at| totals[at] + counts[at]),
            Err(_) => failed.push(seed),
        }
    }
    println!("{totals:?} sets, skips, repeats and runs");
    assert!(failed.is_empty(), "these seeds have failed: {failed:?}");
    assert!(seeds.count() < 60 || totals.iter().all(|&count| count >= 20), "hardly any was taken");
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
