//! What a holder asks of a section about its forces.

use std::time::Duration;

use baton_model::{Force, ForcePhase};

use super::{Millis, Section, State};

impl Section {
    /// The forces of the log's table that `state` has brought further, by id.
    pub fn news_of(&self, state: &State, table: &[Force]) -> Vec<(u32, ForcePhase)> {
        let news = |force: &Force| {
            let phase = self.forces.phase_of(state, force)?;
            (force.phase.is_open() && phase > force.phase).then_some((force.id, phase))
        };
        table.iter().filter_map(news).collect()
    }

    /// What the input at this position is forced to, if `state` is of this age.
    pub fn forced_input(&self, state: &State, age: Duration, position: usize) -> Option<f32> {
        let now = state.get(self.header.clock).saturating_add(age.as_millis() as Millis);
        self.forces.reading(state, position, now)
    }

    /// Whether the log's table has a force on the input at this position.
    pub fn may_be_forced(&self, table: &[Force], position: usize) -> bool {
        table.iter().any(|it| it.phase.is_open() && self.forces.is_of_input(it, position))
    }
}
