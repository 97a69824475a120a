//! Saved one-shot actions that have no outcome yet.
//!
//! Every copy asks the gateway after them, so the outcome is learned even with no holder. Only the
//! holder's asking can start one. The point plane bounds how many there are.

use std::collections::BTreeMap;

use baton_model::{Action, ActionId, LocalTime, Timing};

#[derive(Debug, Default)]
pub(super) struct Pursuits {
    open: BTreeMap<ActionId, Pursuit>,
}

#[derive(Debug)]
struct Pursuit {
    action: Action,
    asked_at: Option<LocalTime>,
}

impl Pursuits {
    pub fn begin(&mut self, action: Action) {
        self.open.insert(action.id.clone(), Pursuit { action, asked_at: None });
    }

    /// Returns whether it was being pursued.
    pub fn end(&mut self, id: &ActionId) -> bool {
        self.open.remove(id).is_some()
    }

    /// The actions to ask after now. Scans wake a copy often enough that this needs no timer.
    pub fn due(&mut self, now: LocalTime, is_holder: bool, timing: &Timing) -> Vec<Action> {
        let interval = if is_holder { timing.retry } else { timing.renew };
        let is_due =
            |pursuit: &&mut Pursuit| pursuit.asked_at.is_none_or(|at| now - at >= interval);
        let ask = |pursuit: &mut Pursuit| {
            pursuit.asked_at = Some(now);
            pursuit.action.clone()
        };
        self.open.values_mut().filter(is_due).map(ask).collect()
    }
}
