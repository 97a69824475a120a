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
    /// When the other gateways whose blocks interlock it were found to have the settings of that time.
    relayed_at: Option<LocalTime>,
    asked_at: Option<LocalTime>,
    /// Its gateway tells of its end unasked, so asking only makes up for a loss or a restart.
    is_running: bool,
}

impl PendingActions {
    /// Returns whether it is new.
    pub fn begin(&mut self, now: LocalTime, action: Action) -> bool {
        let is_new = self.open.get(&action.id).is_none_or(|pending| pending.action != action);
        if is_new {
            let pending = PendingAction {
                action,
                came_at: now,
                relayed_at: None,
                asked_at: None,
                is_running: false,
            };
            self.open.insert(pending.action.id.clone(), pending);
        }
        is_new
    }

    /// Control has only now been given all that was saved before this action.
    pub fn count_from(&mut self, now: LocalTime, id: &ActionId) {
        if let Some(pending) = self.open.get_mut(id) {
            (pending.came_at, pending.relayed_at) = (now, None);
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

    /// Notes which actions no longer wait for other gateways, as `is_relayed` says from when each came.
    pub fn note_relayed(
        &mut self,
        now: LocalTime,
        is_relayed: impl Fn(&Action, LocalTime) -> bool,
    ) {
        for pending in self.open.values_mut().filter(|pending| pending.relayed_at.is_none()) {
            pending.relayed_at = is_relayed(&pending.action, pending.came_at).then_some(now);
        }
    }

    /// The actions to ask after now, each with since when it waits only for its own gateway, and none
    /// twice within `least`. Scans wake a copy often enough that this needs no timer.
    pub fn due(
        &mut self,
        now: LocalTime,
        is_holder: bool,
        least: Duration,
        timing: &Timing,
    ) -> Vec<(Action, Option<LocalTime>)> {
        let is_due = |pending: &&mut PendingAction| {
            let interval =
                if is_holder && !pending.is_running { timing.retry } else { timing.renew };
            pending.asked_at.is_none_or(|at| now - at >= interval.max(least))
        };
        let ask = |pending: &mut PendingAction| {
            pending.asked_at = Some(now);
            (pending.action.clone(), pending.relayed_at)
        };
        self.open.values_mut().filter(is_due).map(ask).collect()
    }
}
