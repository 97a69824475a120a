//! Saved one-shot actions that have not ended yet.
//!
//! Every copy asks the gateway after them, so the outcome is learned even with no holder. Only the
//! holder's asking can start one. The point plane bounds how many there are.

use std::collections::BTreeMap;

use baton_model::{Action, ActionId, LocalTime, Outcome, Timing};

#[derive(Debug, Default)]
pub(super) struct Pursuits {
    open: BTreeMap<ActionId, Pursuit>,
}

#[derive(Debug)]
struct Pursuit {
    action: Action,
    asked_at: Option<LocalTime>,
    /// Its gateway tells of its end unasked, so asking only makes up for a loss or a restart.
    is_running: bool,
}

impl Pursuits {
    pub fn begin(&mut self, action: Action) {
        if self.open.get(&action.id).is_none_or(|pursuit| pursuit.action != action) {
            let pursuit = Pursuit { action, asked_at: None, is_running: false };
            self.open.insert(pursuit.action.id.clone(), pursuit);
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

    /// The actions to ask after now. Scans wake a copy often enough that this needs no timer.
    pub fn due(&mut self, now: LocalTime, is_holder: bool, timing: &Timing) -> Vec<Action> {
        let is_due = |pursuit: &&mut Pursuit| {
            let interval =
                if is_holder && !pursuit.is_running { timing.retry } else { timing.renew };
            pursuit.asked_at.is_none_or(|at| now - at >= interval)
        };
        let ask = |pursuit: &mut Pursuit| {
            pursuit.asked_at = Some(now);
            pursuit.action.clone()
        };
        self.open.values_mut().filter(is_due).map(ask).collect()
    }
}
