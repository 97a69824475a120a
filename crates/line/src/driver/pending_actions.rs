//! Saved one-shot actions that have not ended yet.
//!
//! Every copy asks the gateway after them, so the outcome is learned even with no holder. Only the
//! holder's asking can start one. The point plane bounds how many there are.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_lease::Report;
use baton_model::{Action, ActionId, Cut, LocalTime, Outcome, Timing};

#[derive(Debug, Default)]
pub(super) struct PendingActions {
    open: BTreeMap<ActionId, PendingAction>,
}

#[derive(Debug)]
struct PendingAction {
    action: Action,
    saved_at: LocalTime,
    asked_at: Option<LocalTime>,
    /// Its gateway tells of its end unasked, so asking only makes up for a loss or a restart.
    running_since: Option<LocalTime>,
    /// For how long its gateway has since been seen to go on writing.
    ran: Duration,
}

impl PendingActions {
    pub fn begin(&mut self, now: LocalTime, action: Action) {
        if self.open.get(&action.id).is_none_or(|pending| pending.action != action) {
            let pending = PendingAction {
                action,
                saved_at: now,
                asked_at: None,
                running_since: None,
                ran: Duration::ZERO,
            };
            self.open.insert(pending.action.id.clone(), pending);
        }
    }

    /// Takes a gateway's word, and returns whether it is news.
    pub fn hear(&mut self, now: LocalTime, id: &ActionId, outcome: Outcome) -> bool {
        if outcome.is_final() {
            return self.end(id);
        }
        let pending = self.open.get_mut(id).filter(|pending| pending.running_since.is_none());
        pending.map(|pending| pending.running_since = Some(now)).is_some()
    }

    pub fn actions(&self) -> impl Iterator<Item = &Action> {
        self.open.values().map(|pending| &pending.action)
    }

    pub fn handle_report(&mut self, now: LocalTime, report: &Report) {
        let is_in_reach = report.pair.is_some_and(|pair| pair.unreached == 0);
        let Some(idle) = report.idle.filter(|_| is_in_reach) else { return };
        let is_its = |it: &&mut PendingAction| it.action.stamp.boot() == report.quote.stamp.boot();
        for pending in self.open.values_mut().filter(is_its) {
            let ran = pending.running_since.map(|since| (now - idle) - since);
            pending.ran = pending.ran.max(ran.unwrap_or_default());
        }
    }

    /// How an action has ended whose gateway was replaced by its partner, and is not heard. One that may
    /// have run to its end, or not at all, is unknown once its deadline has surely passed.
    pub fn guess(&self, now: LocalTime, id: &ActionId, timing: &Timing) -> Option<Outcome> {
        let PendingAction { action, saved_at, running_since, ran, .. } = self.open.get(id)?;
        if running_since.is_some() && *ran + timing.cycle * 2 < action.duration {
            return Some(Outcome::Cut { ran: *ran, why: Cut::Switch });
        }
        let is_late = now - *saved_at >= timing.on_another_clock(timing.action_deadline);
        is_late.then_some(Outcome::Unknown)
    }

    /// Returns whether it was being pursued.
    pub fn end(&mut self, id: &ActionId) -> bool {
        self.open.remove(id).is_some()
    }

    /// The actions to ask after now. Scans wake a copy often enough that this needs no timer.
    pub fn due(&mut self, now: LocalTime, is_holder: bool, timing: &Timing) -> Vec<Action> {
        let is_due = |pending: &&mut PendingAction| {
            let interval = if is_holder && pending.running_since.is_none() {
                timing.retry
            } else {
                timing.renew
            };
            pending.asked_at.is_none_or(|at| now - at >= interval)
        };
        let ask = |pending: &mut PendingAction| {
            pending.asked_at = Some(now);
            pending.action.clone()
        };
        self.open.values_mut().filter(is_due).map(ask).collect()
    }
}
