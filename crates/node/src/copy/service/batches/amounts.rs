//! The amounts that a start gives its batch. Every route takes them from the recipe's points, as control does.

use std::collections::BTreeMap;

use baton_api::{self as api, BatchOrder, RecipeParameter};
use baton_model::{BatchUnit, Point, Recipe};

use super::super::writes::check_meant;
use super::{Refusal, Service};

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
            let is_of_a_start = reading.version == start.version;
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

    /// The same order, which if it is a start leaves out no parameter.
    pub(super) async fn with_all_amounts(
        &self,
        unit: &BatchUnit,
        order: &BatchOrder,
    ) -> Result<BatchOrder, Refusal> {
        let BatchOrder::Start { recipe: name, parameters: given, units } = order else {
            return Ok(order.clone());
        };
        let recipe = recipe_named(unit, name)?;
        let known = Vec::from_iter(recipe.parameters.iter().map(|(name, _)| name.as_str()));
        if let Some(unknown) =
            given.keys().chain(units.keys()).find(|it| !known.contains(&it.as_str()))
        {
            return Err(Refusal::Invalid(format!(
                "{name} has no parameter {unknown:.80}; it has {}",
                known.join(", ")
            )));
        }
        // An amount may just have been written at another copy.
        if given.len() < known.len() {
            self.confirm(&[]).await?;
        }
        let mut parameters = BTreeMap::new();
        for RecipeParameter { name, unit, initial: next, .. } in self.listed(recipe)?.parameters {
            let amount = given.get(&name).copied().unwrap_or(next);
            check_meant(&name, amount, &unit, units.get(&name).unwrap_or(&unit))?;
            parameters.insert(name, amount);
        }
        Ok(BatchOrder::Start { recipe: name.clone(), parameters, units: units.clone() })
    }
}

pub(super) fn recipe_named<'a>(unit: &'a BatchUnit, name: &str) -> Result<&'a Recipe, Refusal> {
    unit.recipes.iter().find(|recipe| recipe.name == name).ok_or_else(|| {
        let known = Vec::from_iter(unit.recipes.iter().map(|recipe| &*recipe.name)).join(", ");
        Refusal::Invalid(format!("{} has no recipe {name:.80}; it has {known}", unit.name))
    })
}
