//! How much the clients ask.

/// Requests to each line. They arrive at random and never wait for one another.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Workload {
    /// Writes a second.
    pub writes: f64,
    /// The share of those that are a group of several points, and not one setpoint.
    pub group_share: f64,
    /// Reads a second, of 100 points each.
    pub reads: f64,
    /// One-shot actions a second.
    pub actions: f64,
    /// Whether, beside those, the line gets a recipe once a minute: all its parameters in one batch.
    pub has_recipe: bool,
    /// Whether writes go as the commands' do, each under one key. Otherwise every attempt has values
    /// of its own, so that an audit can tell which took effect. A load keeps the way that it began with.
    pub has_keys: bool,
}

impl Workload {
    /// A little above what a large commercial controller is rated for.
    pub fn standard() -> Self {
        Self { writes: 50.0, reads: 10.0, has_recipe: true, ..Self::default() }
    }

    /// Also puts the promises about actions and batches to the test.
    #[must_use]
    pub fn with_actions(self) -> Self {
        Self { actions: 1.0, group_share: 0.2, ..self }
    }

    /// The same, with the recipe or without.
    #[must_use]
    pub fn with_recipe(self, has_recipe: bool) -> Self {
        Self { has_recipe, ..self }
    }

    /// The same mix, at a multiple of the rate. Recipes come no more often.
    #[must_use]
    pub fn times(self, factor: f64) -> Self {
        let [writes, reads, actions] = [self.writes, self.reads, self.actions].map(|r| r * factor);
        Self { writes, reads, actions, ..self }
    }

    pub(super) fn total(self) -> f64 {
        self.writes + self.reads + self.actions
    }
}

/// Writes on top of the workload, to find out how many one line can take. They are not retried.
#[derive(Clone, Copy, Debug)]
pub enum Pressure {
    /// This many clients, each of which writes again as soon as it has an answer.
    Clients(usize),
    /// This many writes a second, whatever the answers.
    Rate(f64),
}
