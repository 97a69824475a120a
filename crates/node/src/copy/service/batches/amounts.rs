//! The amounts that a start gives its batch. Control alone reads those that it leaves out, from the recipe's points.

use std::collections::BTreeMap;

use baton_api::{self as api, BatchOrder, RecipeParameter};
use baton_control::batch::Label;
use baton_model::{BatchUnit, Point, PointId, Recipe};

use super::super::writes::check_meant;
use super::{Refusal, Service};

const LONGEST_LOT: usize = 64;

impl Service {
    /// A recipe, with the amounts of its next batch.
    pub(super) fn listed(&self, recipe: &Recipe) -> Result<api::Recipe, Refusal> {
        let points = recipe.parameters.iter().map(|(_, point)| *point).chain([recipe.start]);
        let (_, readings) = self.sample_at_once(&Vec::from_iter(points))?;
        let (start, amounts) = readings.split_last().expect("the start was asked for");
        let mut parameters = Vec::new();
        for ((name, point), reading) in recipe.parameters.iter().zip(amounts) {
            let Point { unit, min, max, initial, .. } = self.line().catalog.point(*point);
            // What came with a start is that start's alone, and control is about to say so.
            let is_of_a_start = reading.version == start.version && start.latest() != Some(0.0);
            let next = if is_of_a_start { initial } else { reading.latest().unwrap_or(initial) };
            parameters.push(RecipeParameter {
                name: name.clone(),
                unit: unit.into(),
                min,
                max,
                initial: next,
            });
        }
        Ok(api::Recipe { name: recipe.name.clone(), parameters })
    }

    /// Whether this is a start that leaves out an amount which its recipe's last start gave.
    pub(super) fn lacks_amount_of_last_start(&self, unit: &BatchUnit, order: &BatchOrder) -> bool {
        let BatchOrder::Start { recipe, parameters, .. } = order else { return false };
        let all = recipe_named(unit, recipe).into_iter().flat_map(|recipe| &recipe.parameters);
        let mut left_out = all.filter(|(name, _)| !parameters.contains_key(name));
        self.is_latest()
            && left_out.any(|&(_, point)| self.lock().replica.came_with_its_order(point))
    }

    /// The same order, with every amount if it is a start with a formula, and that start's label.
    pub(super) fn with_formulas_amounts(
        &self,
        unit: &BatchUnit,
        order: &BatchOrder,
    ) -> Result<(BatchOrder, Label), Refusal> {
        let mut order = order.clone();
        let BatchOrder::Start { recipe, lot, formula, parameters, units } = &mut order else {
            return Ok((order, Label::default()));
        };
        let recipe = recipe_named(unit, recipe)?;
        for name in parameters.keys().chain(units.keys()) {
            parameter_named(recipe, name)?;
        }
        if let Some(lot) = lot {
            check_text("a lot number", lot, LONGEST_LOT)?;
        }
        let mut label = Label { lot: lot.clone(), ..Label::default() };
        let mut in_formula = BTreeMap::new();
        if let Some(name) = formula {
            let formula = self.formula_named(&unit.name, &recipe.name, name)?;
            (label.formula, in_formula) = (Some((name.clone(), formula.version)), formula.amounts);
        }
        for (name, point) in &recipe.parameters {
            let Point { unit, initial, .. } = self.line().catalog.point(*point);
            // A formula makes the same grade every time, whatever has been written for the next batch.
            let usual = in_formula.get(name).map_or(initial, |&(amount, _)| amount);
            let amount = parameters.get(name).copied().unwrap_or(usual);
            check_meant(name, amount, unit, units.get(name).map_or(unit, |meant| meant))?;
            if formula.is_some() {
                label.departures.extend((amount != usual).then(|| name.clone()));
                parameters.insert(name.clone(), amount);
            }
        }
        Ok((order, label))
    }
}

/// Refuses a text that a table could not show, or that could pass for another.
pub(super) fn check_text(what: &str, text: &str, longest: usize) -> Result<(), Refusal> {
    // These break a line, have no width, or turn the text round.
    let is_unseen = |letter: char| {
        letter.is_control()
            || matches!(letter, '\u{200b}'..='\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}' | '\u{feff}')
    };
    if (1..=longest).contains(&text.chars().count())
        && text.trim() == text
        && !text.contains(is_unseen)
    {
        return Ok(());
    }
    Err(Refusal::Invalid(format!(
        "{what} takes 1 to {longest} visible characters on one line, with no space at either end"
    )))
}

pub(super) fn parameter_named(recipe: &Recipe, name: &str) -> Result<PointId, Refusal> {
    let found = recipe.parameters.iter().find(|(ours, _)| ours == name);
    found.map(|&(_, point)| point).ok_or_else(|| {
        let known = Vec::from_iter(recipe.parameters.iter().map(|(name, _)| &**name)).join(", ");
        Refusal::Invalid(format!("{} has no parameter {name:.80}; it has {known}", recipe.name))
    })
}

pub(super) fn recipe_named<'a>(unit: &'a BatchUnit, name: &str) -> Result<&'a Recipe, Refusal> {
    unit.recipes.iter().find(|recipe| recipe.name == name).ok_or_else(|| {
        let known = Vec::from_iter(unit.recipes.iter().map(|recipe| &*recipe.name)).join(", ");
        Refusal::Invalid(format!("{} has no recipe {name:.80}; it has {known}", unit.name))
    })
}
