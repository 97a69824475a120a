//! Saved one-shot actions that have not ended yet.
//!
//! Every copy asks the gateway after them, so the outcome is learned even with no holder. Only the
//! holder's asking can start one. The point plane bounds how many there are.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Action, ActionId, LocalTime, Outcome, Timing};

#[derive(Debug, Default)]
pub(super) struct PendingActions {
    open: BTreeMap<ActionId, PendingAction>,
}

#[derive(Debug)]
struct PendingAction {
    action: Action,
    came_at: LocalTime,
    asked_at: Option<LocalTime>,
    /// Its gateway tells of its end unasked, so asking only makes up for a loss or a restart.
    is_running: bool,
}

impl PendingActions {
    /// Returns whether it is new.
    pub fn begin(&mut self, now: LocalTime, action: Action) -> bool {
        let is_new = self.open.get(&action.id).is_none_or(|pending| pending.action != action);
        if is_new {
            let pending = PendingAction { action, came_at: now, asked_at: None, is_running: false };
            self.open.insert(pending.action.id.clone(), pending);
        }
        is_new
    }

    /// Control had been given all that was saved before this action only by then.
    pub fn count_from(&mut self, then: LocalTime, id: &ActionId) {
        if let Some(pending) = self.open.get_mut(id) {
            pending.came_at = then;
        }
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
        self.open.remove(id).is_some()
    }

    /// The actions to ask after now, each with when control had all that was saved before it, and none
    /// twice within `least`. Scans wake a copy often enough that this needs no timer.
    pub fn due(
        &mut self,
        now: LocalTime,
        is_holder: bool,
        least: Duration,
        timing: &Timing,
    ) -> Vec<(Action, LocalTime)> {
        let is_due = |pending: &&mut PendingAction| {
            let interval =
                if is_holder && !pending.is_running { timing.retry } else { timing.renew };
            pending.asked_at.is_none_or(|at| now - at >= interval.max(least))
        };
        let ask = |pending: &mut PendingAction| {
            pending.asked_at = Some(now);
            (pending.action.clone(), pending.came_at)
        };
        self.open.values_mut().filter(is_due).map(ask).collect()
    }
}
