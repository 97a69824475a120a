//! The keys of the stops that the log has, or that control has carried out without it.

use std::collections::{BTreeSet, VecDeque};

use baton_model::{KeyId, PointId};
use baton_points::SavedKeys;

use crate::driver::task::Task;

/// No stop is repeated under a key that its copy has made up, so that matters only while its client waits.
const MOST_MADE_UP: usize = 8_192;

#[derive(Debug, Default)]
pub(in crate::driver) struct Keys {
    /// Clients' keys that the log has, each with the index of its entry, oldest first.
    saved: VecDeque<(u64, KeyId)>,
    made_up: VecDeque<KeyId>,
    /// Those of both kinds whose settings have yet to come.
    pub(super) new: BTreeSet<KeyId>,
    /// The stops that have been carried out without their entries.
    pub spent: BTreeSet<(PointId, KeyId)>,
}

impl Keys {
    pub fn note(&mut self, SavedKeys { kept, new, made_up }: SavedKeys) {
        self.new.extend(new.iter().map(|it| it.1).chain(made_up.iter().copied()));
        self.saved.drain(..self.saved.partition_point(|it| !kept.contains(&it.0)));
        self.saved.extend(new);
        self.made_up.extend(made_up);
        self.made_up.drain(..self.made_up.len().saturating_sub(MOST_MADE_UP));
    }

    /// The clients' keys of the saved stops that a section has yet to pass.
    pub fn beyond(&self, task: &Task) -> Vec<(u64, KeyId)> {
        let passed = task.parent().and_then(|state| task.section.position(state));
        let first = self.saved.partition_point(|it| it.0 <= passed.unwrap_or_default().index);
        self.saved.range(first..).copied().collect()
    }

    pub(super) fn is_saved(&self, key: KeyId) -> bool {
        self.made_up.contains(&key) || self.saved.iter().any(|it| it.1 == key)
    }

    /// Whether control has had this stop, though our log lacks its entry.
    pub(super) fn is_carried_out(&self, tasks: &[Task], point: PointId, key: KeyId) -> bool {
        // One section may have passed the entry, and another still need the stop.
        let mut users = tasks.iter().filter(|task| task.uses(point)).peekable();
        self.spent.contains(&(point, key))
            || users.peek().is_some() && users.all(|task| task.has_passed_unknown_stop(key))
    }
}
