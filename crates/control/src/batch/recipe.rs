//! What a batch remembers of its recipe.
//!
//! A parameter's point holds the next batch's amount: the recipe's, unless someone has written another. A start uses that
//! up. See `journal/decisions/a-start-uses-up-its-amounts.md`.

use baton_model::{BatchState, PointId, Recipe, Writer};

use super::Values;
use crate::carry::Scope;
use crate::layout::{Layout, Slot};
use crate::scan::{Scan, Turn};
use crate::state::Cell;

#[derive(Debug)]
pub struct RecipeBlock {
    pub config: Recipe,
    pub start: Slot,
    /// Whether the present or last batch is of this recipe.
    pub is_chosen: Cell<bool>,
    /// By its steps: the state of each, and where that is shown.
    pub steps: Box<[Cell<BatchState>]>,
    shown: Box<[Cell<Option<f32>>]>,
    parameters: Box<[Parameter]>,
}

#[derive(Debug)]
struct Parameter {
    name: String,
    unit: String,
    point: PointId,
    /// As it is written for the next batch.
    next: Slot,
    /// A batch that began before a revision added it has none.
    is_given: Cell<bool>,
    given: Cell<f64>,
}

impl RecipeBlock {
    pub fn new(layout: &mut Layout<'_>, config: &Recipe) -> Self {
        let parameters = config.parameters.iter().cloned().map(|(name, point)| {
            let (next, _named) =
                (layout.slot_showing_each(point), layout.name(Scope::Batch(point)));
            let unit = layout.line.catalog.unit(point).into();
            Parameter { name, unit, point, next, is_given: layout.cell(), given: layout.cell() }
        });
        Self {
            parameters: parameters.collect(),
            config: config.clone(),
            start: layout.slot_showing_each(config.start),
            is_chosen: layout.cell_of(Scope::Batch(config.start)),
            steps: config.steps.iter().map(|it| layout.cell_of(Scope::Batch(it.state))).collect(),
            shown: config.steps.iter().map(|it| layout.kept(it.state)).collect(),
        }
    }

    /// The values that its parameters had when a start was saved, if those are known.
    pub fn next_parameters(&self, scan: &Scan<'_>, started: Turn) -> Option<Values> {
        let is_another_start = |turn: Turn| {
            turn != started && scan.writes(self.start).any(|it| it.turn == turn && it.value != 0.0)
        };
        let mut values = Values::new();
        for Parameter { name, next, .. } in &self.parameters {
            let value = match scan.writes(*next).filter(|it| it.turn <= started).last() {
                Some(write) if is_another_start(write.turn) => next.initial(),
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
    pub fn drop_amounts_of_starts(&self, scan: &mut Scan<'_>, batch: u64) {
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
            && scan.get(self.is_chosen)
            && let Some(start) = starts.last().filter(|start| start.value == batch as f64)
        {
            self.use_up_amounts(scan, start.turn);
        }
    }

    /// The parameters that the batch began with.
    pub fn given(&self, scan: &Scan<'_>) -> Values {
        let given = self.parameters.iter().filter(|it| scan.get(it.is_given));
        given.map(|it| (it.name.clone(), scan.get(it.given))).collect()
    }

    pub fn has_all(&self, given: &Values) -> bool {
        given.iter().all(|(name, _)| self.parameters.iter().any(|it| it.name == *name))
    }

    /// The batch's own value of a parameter.
    pub fn parameter(&self, scan: &Scan<'_>, point: PointId) -> Option<f64> {
        let it = self.parameters.iter().find(|it| it.point == point)?;
        Some(if scan.get(it.is_given) { scan.get(it.given) } else { it.next.initial() })
    }

    /// A batch begins: of this recipe if there are `parameters`, and otherwise of another.
    pub fn begin(&self, scan: &mut Scan<'_>, parameters: Option<&Values>) {
        scan.set(self.is_chosen, parameters.is_some());
        self.steps.iter().for_each(|&it| scan.set(it, BatchState::Idle));
        for parameter in &self.parameters {
            let given = parameters.into_iter().flatten().find(|it| it.0 == parameter.name);
            scan.set(parameter.is_given, given.is_some());
            scan.set(parameter.given, given.map_or(0.0, |it| it.1));
        }
    }

    /// The positions of the steps that have not begun, and wait for no other.
    pub fn steps_that_can_begin(&self, scan: &Scan<'_>) -> Vec<usize> {
        let state = |position: usize| scan.get(self.steps[position]);
        let can_begin = |&position: &usize| {
            let after = &self.config.steps[position].after;
            state(position) == BatchState::Idle
                && after.iter().all(|&earlier| state(earlier) == BatchState::Complete)
        };
        (0..self.steps.len()).filter(can_begin).collect()
    }

    pub fn compute_points(&self, scan: &mut Scan<'_>) {
        for (&step, &shown) in self.steps.iter().zip(&self.shown) {
            scan.set(shown, Some(scan.get(step).value() as f32));
        }
    }
}
