//! Saved one-shot actions that have not ended yet.
//!
//! Every copy asks the gateway after them, so the outcome is learned even with no holder. Only the
//! holder's asking can start one. The point plane bounds how many there are.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::{Action, ActionId, LocalTime, Outcome, Timing};

use super::chains::Wait;

#[derive(Debug, Default)]
pub(super) struct PendingActions {
    open: BTreeMap<ActionId, PendingAction>,
    /// Those that were open at the last revision. If it took one's actuator away, its gateway still tells of its end.
    revised: BTreeSet<ActionId>,
}

#[derive(Debug)]
struct PendingAction {
    action: Action,
    /// If it has an interlock that a write can set.
    wait: Option<Wait>,
    asked_at: Option<LocalTime>,
    /// Its gateway tells of its end unasked, so asking only makes up for a loss or a restart.
    is_running: bool,
}

impl PendingActions {
    pub fn begin(&mut self, action: Action, wait: Option<Wait>) {
        if self.open.get(&action.id).is_none_or(|pending| pending.action != action) {
            let pending = PendingAction { action, wait, asked_at: None, is_running: false };
            self.open.insert(pending.action.id.clone(), pending);
        }
    }

    /// The point plane begins again those that go on, under their new ids.
    pub fn revise(&mut self) {
        self.revised = std::mem::take(&mut self.open).into_keys().collect();
    }

    /// Takes a gateway's word, and returns whether it is news.
    pub fn hear(&mut self, id: &ActionId, outcome: Outcome) -> bool {
        if outcome.is_final() {
            return self.end(id);
        }
        self.open.get_mut(id).is_some_and(|p| !std::mem::replace(&mut p.is_running, true))
    }

    /// Returns whether it was being pursued.
    pub fn end(&mut self, id: &ActionId) -> bool {
        self.open.remove(id).is_some() | self.revised.remove(id)
    }

    /// The actions to ask after now, each with whether it may start, and none
    /// twice within `least`. Scans wake a copy often enough that this needs no timer.
    pub fn due(
        &mut self,
        now: LocalTime,
        is_holder: bool,
        least: Duration,
        timing: &Timing,
        is_free: impl Fn(&mut Wait) -> bool,
    ) -> Vec<(Action, bool)> {
        let is_due = |pending: &&mut PendingAction| {
            let interval =
                if is_holder && !pending.is_running { timing.retry } else { timing.renew };
            pending.asked_at.is_none_or(|at| now - at >= interval.max(least))
        };
        let ask = |pending: &mut PendingAction| {
            pending.asked_at = Some(now);
            (pending.action.clone(), is_holder && pending.wait.as_mut().is_none_or(&is_free))
        };
        self.open.values_mut().filter(is_due).map(ask).collect()
    }
}
