//! What is allowed in a line's logic, but is likely to be a slip.

use std::collections::BTreeSet;

use crate::Line;

impl Line {
    /// Each names a recipe's parameter that no step gives to its phase, and that no logic reads.
    pub fn logic_warnings(&self) -> Vec<String> {
        let phases = self.batch_units.iter().flat_map(|it| &it.phases).flat_map(|it| &it.bindings);
        let bindings = self.programs.iter().flat_map(|it| &it.bindings).chain(phases);
        let mut used = BTreeSet::from_iter(bindings.filter_map(|it| it.point()));
        let mut warnings = Vec::new();
        for recipe in self.batch_units.iter().flat_map(|it| &it.recipes) {
            let given = recipe.steps.iter().flat_map(|it| &it.with);
            used.extend(given.filter_map(|(_, given)| given.parameter()));
            for (_, parameter) in &recipe.parameters {
                if !used.contains(parameter) {
                    warnings.push(format!(
                        "{}: no step uses the parameter {}, so to change it changes no phase; give it in a step's `with`, or remove it",
                        self.name,
                        self.catalog.name(*parameter)
                    ));
                }
            }
        }
        warnings
    }
}
