//! A recipe as the present revision has it, which the next batch gets.
//!
//! A parameter's point holds the next batch's amount: the recipe's, unless someone has written another. A start uses that
//! up. See `journal/decisions/a-start-uses-up-its-amounts.md`.

use baton_model::{BatchState, BatchUnit, Recipe, Writer};

use super::Values;
use super::course::{Course, digest_of_name};
use super::plan::Plan;
use crate::layout::{Layout, Slot};
use crate::scan::{Scan, Turn};
use crate::settings::MOST_HIDDEN;
use crate::state::Cell;

#[derive(Debug)]
pub struct RecipeBlock {
    pub plan: Plan,
    /// That of its plan, and that of its name.
    pub digest: u64,
    pub name: u64,
    pub start: Slot,
    /// By its steps: a digest of the name of each, and where its state is shown.
    shown: Box<[(u64, Cell<Option<f32>>)]>,
    parameters: Box<[Parameter]>,
}

#[derive(Debug)]
struct Parameter {
    name: String,
    unit: String,
    /// As it is written for the next batch.
    next: Slot,
}

impl RecipeBlock {
    pub fn new(layout: &mut Layout<'_>, unit: &BatchUnit, config: &Recipe) -> Self {
        let parameters = config.parameters.iter().cloned().map(|(name, point)| {
            let unit = layout.line.catalog.unit(point).into();
            Parameter { name, unit, next: layout.slot_showing_each(point) }
        });
        let (parameters, plan) = (parameters.collect(), Plan::of(layout.line, unit, config));
        let shown = config.steps.iter().map(|it| (digest_of_name(&it.name), layout.kept(it.state)));
        Self {
            shown: shown.collect(),
            parameters,
            digest: plan.digest(),
            plan,
            name: digest_of_name(&config.name),
            start: layout.slot_showing_each(config.start),
        }
    }

    /// The values that its parameters had when a start was saved, if those are known.
    pub fn next_parameters(&self, scan: &Scan<'_>, started: Turn) -> Option<Values> {
        let is_another_start = |turn: Turn| {
            turn != started && scan.writes(self.start).any(|it| it.turn == turn && it.value != 0.0)
        };
        // Of a flood of starts, a step has only the last ones. What was written before those may have come with another.
        let mut starts = scan.writes(self.start);
        let known_from = starts.next()?.turn;
        let is_flood = starts.count() + 1 >= MOST_HIDDEN;
        let mut values = Values::new();
        for Parameter { name, next, .. } in &self.parameters {
            let value = match scan.writes(*next).filter(|it| it.turn <= started).last() {
                Some(write) if is_another_start(write.turn) => next.initial(),
                Some(write) if is_flood && write.turn < known_from => return None,
                _ => scan.sure_setting_at(*next, started)?,
            };
            values.push((name.clone(), value));
        }
        Some(values)
    }

    /// Those of its parameters, in their order.
    pub fn units(&self) -> Vec<String> {
        self.parameters.iter().map(|parameter| parameter.unit.clone()).collect()
    }

    /// A batch has been given what was written up to this turn, so the next gets the recipe's amounts again.
    pub fn use_up_amounts(&self, scan: &mut Scan<'_>, started: Turn) {
        for parameter in &self.parameters {
            if scan.writes(parameter.next).all(|write| write.turn <= started) {
                scan.reply(parameter.next, parameter.next.initial());
            }
        }
    }

    /// An amount that came with a start was meant for that start alone, even if it has lapsed or been beaten.
    pub fn drop_amounts_of_starts(&self, scan: &mut Scan<'_>, batch: u64, is_chosen: bool) {
        let starts = Vec::from_iter(scan.writes(self.start).filter(|start| start.value != 0.0));
        for parameter in &self.parameters {
            let Some(last) = scan.writes(parameter.next).last() else { continue };
            // A stopped line may have been revised since control put this back. On a running one, such an entry may be
            // of a revision that this section has yet to take up.
            let is_our_own = scan.is_start
                && scan.step.offers.iter().any(|offer| {
                    offer.index == parameter.next.index
                        && offer.setting.position == last.turn.0
                        && offer.setting.writer == Writer::Control
                });
            if is_our_own || starts.iter().any(|start| start.turn == last.turn) {
                scan.reply(parameter.next, parameter.next.initial());
            }
        }
        // The state that was lost may have begun this batch, and not yet saved what that did to the amounts.
        if scan.is_start
            && is_chosen
            && let Some(start) = starts.last().filter(|start| start.value == batch as f64)
        {
            self.use_up_amounts(scan, start.turn);
        }
    }

    /// Each step shows the state of the batch's step of the same name.
    pub fn compute_points(&self, scan: &mut Scan<'_>, course: &Course) {
        let is_chosen = course.is_of(scan, self.name);
        for (usual, &(name, shown)) in self.shown.iter().enumerate() {
            let position = if is_chosen { course.position_of(scan, name, usual) } else { None };
            let state = position.map_or(BatchState::Idle, |it| course.state_at(scan, it));
            scan.set(shown, Some(state.value() as f32));
        }
    }
}
