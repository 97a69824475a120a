//! How far the present batch has come through its [`Plan`], and whether the present revision can run the rest.
//!
//! These words go by position in the plan and belong to no recipe, so every revision carries them.

use std::borrow::Cow;

use baton_model::BatchState::{self, *};
use baton_model::{BatchUnit, HoldCause, fingerprint_of_bytes};

use super::phase::PhaseBlock;
use super::plan::{Plan, PlannedStep, digest_of};
use super::{BatchBlock, Entry, Values};
use crate::layout::Layout;
use crate::scan::Scan;
use crate::state::{Cell, Word};

/// A step's word has its state in these bits, and a digest of its name in the others.
const STATE_BITS: u64 = 0xff;

#[derive(Debug)]
pub struct Course {
    /// The digests of its recipe's name, and of its plan.
    recipe: Cell<u64>,
    plan: Cell<u64>,
    /// How many of the plan's steps the record has, and whether those are all.
    recorded: Cell<u64>,
    is_recorded: Cell<bool>,
    steps: [Cell<u64>; BatchUnit::MOST_STEPS],
    /// By those: a digest of the name of its phase.
    phases: [Cell<u64>; BatchUnit::MOST_STEPS],
    amounts: [Cell<f64>; BatchUnit::MOST_PARAMETERS],
    /// The word of the step in which a phase is run by hand, until the batch is held after it. And how many there have been.
    by_hand: Cell<u64>,
    steps_by_hand: Cell<u64>,
    /// No step can begin until the record has a line after this.
    pub settled_at: Cell<u64>,
    /// What its record says that it stands on, and the unit's make when that was last found to stand.
    pub footing: Cell<u64>,
    pub judged_for: Cell<u64>,
}

impl Course {
    pub fn new(layout: &mut Layout<'_>) -> Self {
        Self {
            recipe: layout.cell(),
            plan: layout.cell(),
            recorded: layout.cell(),
            is_recorded: layout.cell(),
            steps: std::array::from_fn(|_| layout.cell()),
            phases: std::array::from_fn(|_| layout.cell()),
            amounts: std::array::from_fn(|_| layout.cell()),
            by_hand: layout.cell(),
            steps_by_hand: layout.cell(),
            settled_at: layout.cell(),
            footing: layout.cell(),
            judged_for: layout.cell(),
        }
    }

    pub fn forget(&self, scan: &mut Scan<'_>) {
        let Self { recipe, plan, recorded, by_hand, steps_by_hand, settled_at, .. } = *self;
        let singles = [
            recipe,
            plan,
            recorded,
            by_hand,
            steps_by_hand,
            settled_at,
            self.footing,
            self.judged_for,
        ];
        for cell in singles.iter().chain(&self.steps).chain(&self.phases) {
            scan.set(*cell, 0);
        }
        for amount in self.amounts {
            scan.set(amount, 0.0);
        }
        scan.set(self.is_recorded, false);
    }

    pub fn begin(&self, scan: &mut Scan<'_>, recipe: &str, plan: u64, parameters: &Values) {
        scan.set(self.recipe, digest_of_name(recipe));
        scan.set(self.plan, plan);
        for (&cell, (_, amount)) in self.amounts.iter().zip(parameters) {
            scan.set(cell, *amount);
        }
    }

    /// Whether the batch is of the recipe whose name has this digest.
    pub fn is_of(&self, scan: &Scan<'_>, recipe: u64) -> bool {
        scan.get(self.recipe) == recipe
    }

    /// The record has got these steps of the plan.
    pub fn note_steps(&self, scan: &mut Scan<'_>, first: u8, steps: &[PlannedStep], is_last: bool) {
        for (&cell, step) in self.steps.iter().skip(first.into()).zip(steps) {
            scan.set(cell, digest_of_name(&step.name) & !STATE_BITS | scan.get(cell) & STATE_BITS);
        }
        for (&cell, step) in self.phases.iter().skip(first.into()).zip(steps) {
            scan.set(cell, digest_of_name(&step.phase));
        }
        scan.set(self.recorded, u64::from(first) + steps.len() as u64);
        scan.set(self.is_recorded, is_last);
    }

    /// A reseed may have given up the lines that had the plan.
    pub fn record_again(&self, scan: &mut Scan<'_>) {
        scan.set(self.recorded, 0);
        scan.set(self.is_recorded, false);
    }

    pub fn is_recorded(&self, scan: &Scan<'_>) -> bool {
        scan.get(self.is_recorded)
    }

    /// By position.
    pub fn states<'a>(&'a self, scan: &'a Scan<'_>) -> impl Iterator<Item = BatchState> {
        let words = self.steps.iter().map(|&cell| scan.get(cell)).take_while(|&word| word != 0);
        words.map(|word| BatchState::of_word(word & STATE_BITS))
    }

    /// The digests of the names of the phases whose steps have yet to begin. This needs no plan, so it costs little.
    pub fn phases_to_come<'a>(&'a self, scan: &'a Scan<'_>) -> impl Iterator<Item = u64> {
        let steps = self.states(scan).zip(&self.phases);
        steps.filter(|&(state, _)| state == Idle).map(|(_, &phase)| scan.get(phase))
    }

    pub fn state_at(&self, scan: &Scan<'_>, position: usize) -> BatchState {
        self.steps.get(position).map_or(Idle, |&it| BatchState::of_word(scan.get(it) & STATE_BITS))
    }

    /// That of the step whose name has this digest. It is most likely at the position `usual`.
    pub fn position_of(&self, scan: &Scan<'_>, name: u64, usual: usize) -> Option<usize> {
        let is_it = |&position: &usize| (scan.get(self.steps[position]) ^ name) & !STATE_BITS == 0;
        std::iter::once(usual).chain(0..self.steps.len()).find(is_it)
    }

    pub fn set_state(&self, scan: &mut Scan<'_>, name: u64, state: BatchState) {
        let word = name & !STATE_BITS | state.to_word();
        if self.is_by_hand(scan, name) {
            scan.set(self.by_hand, word);
        } else if let Some(position) = self.position_of(scan, name, 0) {
            scan.set(self.steps[position], word);
        }
    }

    /// Whether the step whose name has this digest is that in which a phase is run by hand.
    pub fn is_by_hand(&self, scan: &Scan<'_>, name: u64) -> bool {
        (scan.get(self.by_hand) ^ name) & !STATE_BITS == 0
    }

    /// The name of the next step in which a phase is run by hand.
    pub fn next_step_by_hand(&self, scan: &Scan<'_>, phase: &str) -> String {
        format!("{phase}.hand{}", scan.get(self.steps_by_hand).wrapping_add(1))
    }

    pub fn begin_by_hand(&self, scan: &mut Scan<'_>, step: &str) {
        scan.set(self.by_hand, digest_of_name(step) & !STATE_BITS);
        scan.set(self.steps_by_hand, scan.get(self.steps_by_hand).wrapping_add(1));
    }

    pub fn state_by_hand(&self, scan: &Scan<'_>) -> Option<BatchState> {
        let word = scan.get(self.by_hand);
        (word != 0).then(|| BatchState::of_word(word & STATE_BITS))
    }

    /// The batch is held, or is leaving a hold. So a step by hand that has ended need hold it no more.
    pub fn forget_ended_step_by_hand(&self, scan: &mut Scan<'_>) {
        if self.state_by_hand(scan).is_some_and(|state| !state.is_active()) {
            scan.set(self.by_hand, 0);
        }
    }

    pub fn set_amount(&self, scan: &mut Scan<'_>, position: usize, amount: f64) {
        if let Some(&cell) = self.amounts.get(position) {
            scan.set(cell, amount);
        }
    }

    /// A bit for the position of each step that is behind the batch.
    pub fn done(&self, scan: &Scan<'_>) -> u64 {
        let done = self.states(scan).enumerate().filter(|&(_, state)| is_done(state));
        done.fold(0, |all, (position, _)| all | 1 << position)
    }

    pub fn is_complete(&self, scan: &Scan<'_>) -> bool {
        self.is_recorded(scan) && self.states(scan).all(is_done)
    }

    pub fn amount(&self, scan: &Scan<'_>, position: usize) -> f64 {
        self.amounts.get(position).map_or(0.0, |&cell| scan.get(cell))
    }

    pub fn amounts(&self, scan: &Scan<'_>, plan: &Plan) -> Values {
        let all = plan.parameters.iter().enumerate();
        all.map(|(position, it)| (it.name.clone(), self.amount(scan, position))).collect()
    }
}

impl BatchBlock {
    /// That of the present batch. Once a revision has changed its recipe, only its record has it, and this copy may
    /// lack those lines. So call this only when something happens.
    pub(super) fn plan(&self, scan: &Scan<'_>) -> Option<Cow<'_, Plan>> {
        let digest = scan.get(self.course.plan);
        if let Some(recipe) = self.recipes.iter().find(|recipe| recipe.digest == digest) {
            return Some(Cow::Borrowed(&recipe.plan));
        }
        let (lines, began_at) = (self.whole_record(scan), scan.get(self.began_at));
        let ours = lines.iter().filter(|line| line.number >= began_at);
        let plan = Plan::in_record(&Vec::from_iter(ours.filter_map(Entry::of)))?;
        (plan.digest() == digest).then_some(Cow::Owned(plan))
    }

    /// No step begins until the record has all of it. All but the longest are entered with the start, so no revision comes between.
    pub(super) fn record_plan(&self, scan: &mut Scan<'_>) {
        let has_room = |scan: &Scan<'_>| match scan.get(self.steps_begun) {
            0 => self.outbox.has_room_for_more(&scan.next.state),
            _ => self.outbox.has_room(&scan.next.state),
        };
        while scan.get(self.state).is_active()
            && !self.course.is_recorded(scan)
            && has_room(scan)
            && let Some(plan) = self.plan(scan)
        {
            let first = scan.get(self.course.recorded).min(plan.steps.len() as u64);
            self.enter(scan, &plan.line_from(first as usize));
        }
    }

    /// Those that have not begun, and wait for no other.
    pub(super) fn steps_that_can_begin<'a>(
        &self,
        scan: &Scan<'_>,
        plan: &'a Plan,
    ) -> Vec<&'a PlannedStep> {
        if self.course.state_by_hand(scan).is_some() {
            return Vec::new();
        }
        let done = self.course.done(scan);
        let steps = plan.steps.iter().zip(self.course.states(scan));
        let ready = steps.filter(|(step, state)| *state == Idle && step.follows_only(done));
        ready.map(|(step, _)| step).collect()
    }

    /// The position of the phase of this name, if a step can run it.
    pub(super) fn phase_named(&self, name: &str) -> Option<usize> {
        self.phases.iter().position(|phase| phase.name == name && phase.on.is_empty())
    }

    /// The phases of the steps that can begin.
    pub(super) fn next_phases(&self, scan: &Scan<'_>) -> Vec<&PhaseBlock> {
        let Some(plan) = self.plan(scan) else { return Vec::new() };
        let steps = self.steps_that_can_begin(scan, &plan).into_iter();
        steps.filter_map(|step| Some(&self.phases[self.phase_named(&step.phase)?])).collect()
    }

    /// The positions of the phases that are in the middle of a step.
    pub(super) fn active_phases(&self, scan: &Scan<'_>) -> Vec<usize> {
        let is_active = |&position: &usize| {
            let phase = &self.phases[position];
            phase.on.is_empty() && scan.get(phase.state).is_active()
        };
        (0..self.phases.len()).filter(is_active).collect()
    }

    pub(super) fn clashes(&self, one: usize, other: usize) -> bool {
        one == other || self.interfaces[one].clashes_with(&self.interfaces[other])
    }

    /// Holds the batch for good if a revision has changed what it stands on. `baton apply` refuses that unless the line is stopped.
    pub(super) fn hold_if_revised(&self, scan: &mut Scan<'_>) {
        let is_open = scan.get(self.state).is_active() && scan.get(self.ending) == Idle;
        if !is_open || scan.get(self.is_stranded) || scan.get(self.course.judged_for) == self.make {
            return;
        }
        if let Some(why) = self.misfit(scan) {
            self.hold(scan, HoldCause::Revised, why);
        } else if self.course.is_recorded(scan) {
            if scan.get(self.course.footing) == 0
                && let Some(footing) = self.footing(scan)
            {
                self.enter(scan, &Entry::Footing(footing));
            }
            scan.set(self.course.judged_for, self.make);
        }
    }

    fn misfit(&self, scan: &Scan<'_>) -> Option<&'static str> {
        let active = self.active_phases(scan);
        let states = self.course.states(scan).chain(self.course.state_by_hand(scan));
        if states.filter(|state| state.is_active()).count() != active.len()
            || active.iter().any(|&position| self.phases[position].is_reshaped(scan))
        {
            return Some("a revision changed a phase in the middle of its step");
        }
        let recorded = scan.get(self.course.footing);
        let fits = self.footing(scan).is_some_and(|now| recorded == 0 || recorded == now);
        (!fits).then_some("a revision changed its units, or a phase that it runs")
    }

    /// That of its unit and of its steps' phases, unless one of those has gone.
    fn footing(&self, scan: &Scan<'_>) -> Option<u64> {
        let mut all = vec![self.unit_footing];
        for (_, &name) in self.course.states(scan).zip(&self.course.phases) {
            let position = self.interfaces.iter().position(|it| it.name == scan.get(name))?;
            all.push(self.phases[position].footing);
        }
        Some(digest_of(&all))
    }
}

pub fn digest_of_name(name: &str) -> u64 {
    fingerprint_of_bytes(name.as_bytes())
}

/// A step that has been skipped is `Stopped`.
pub fn is_done(state: BatchState) -> bool {
    matches!(state, Complete | Stopped)
}
