//! What this life of a gateway has decided about one-shot actions. A decision is never changed,
//! except that a running action ends.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_model::{Action, ActionId, BootId, LocalTime, Outcome, Stamp};

/// Beyond this many the oldest are forgotten, and anything that could be one of them is unknown.
const MOST_REMEMBERED: usize = 16_384;

#[derive(Debug)]
pub(super) struct Verdicts {
    boot: BootId,
    deadline: Duration,
    /// Oldest first. An id comes with a second stamp when the copies have forgotten its first.
    by_id: BTreeMap<ActionId, VecDeque<(Stamp, Outcome)>>,
    /// What the log says of the last actions of earlier lives.
    earlier: Vec<(BootId, ActionId, Outcome)>,
    in_order: VecDeque<(ActionId, LocalTime)>,
    forgotten_up_to: Option<LocalTime>,
}

impl Verdicts {
    pub fn new(boot: BootId, deadline: Duration) -> Self {
        Self {
            boot,
            deadline,
            by_id: BTreeMap::new(),
            earlier: Vec::new(),
            in_order: VecDeque::new(),
            forgotten_up_to: None,
        }
    }

    pub fn inherit(&mut self, boot: BootId, id: ActionId, outcome: Outcome) {
        self.earlier.push((boot, id, outcome));
    }

    /// What has become of the action, or `None` if it has not run and still may.
    pub fn outcome(&mut self, now: LocalTime, action: &Action) -> Option<Outcome> {
        if let Some(outcome) = self.verdict(action) {
            return Some(*outcome);
        }
        let age = action.stamp.age(self.boot, now);
        match age.filter(|&age| self.forgotten_up_to.is_none_or(|then| age < now - then)) {
            None => Some(self.inherited(action).unwrap_or(Outcome::Unknown)),
            Some(_) if self.by_id.contains_key(&action.id) => {
                Some(self.decide(now, action, Outcome::Reused))
            }
            Some(age) if age >= self.deadline => Some(self.decide(now, action, Outcome::Expired)),
            Some(_) => None,
        }
    }

    pub fn boot(&self) -> BootId {
        self.boot
    }

    /// What this life has decided of the action, or has found in the log.
    pub fn known(&mut self, action: &Action) -> Option<Outcome> {
        self.verdict(action).copied().or(self.inherited(action))
    }

    pub fn decide(&mut self, now: LocalTime, action: &Action, outcome: Outcome) -> Outcome {
        assert_eq!(self.verdict(action), None, "decided one action twice");
        self.by_id.entry(action.id.clone()).or_default().push_back((action.stamp, outcome));
        self.in_order.push_back((action.id.clone(), now));
        if self.in_order.len() > MOST_REMEMBERED
            && let Some((id, decided_at)) = self.in_order.pop_front()
        {
            let mut uses = self.by_id.remove(&id).unwrap_or_default();
            uses.pop_front();
            self.by_id.extend((!uses.is_empty()).then_some((id, uses)));
            self.forgotten_up_to = Some(decided_at);
        }
        outcome
    }

    pub fn end(&mut self, action: &Action, outcome: Outcome) {
        if let Some(verdict) = self.verdict(action) {
            *verdict = outcome;
        }
    }

    fn verdict(&mut self, action: &Action) -> Option<&mut Outcome> {
        let mut uses = self.by_id.get_mut(&action.id)?.iter_mut();
        uses.find(|(stamp, _)| *stamp == action.stamp).map(|(_, outcome)| outcome)
    }

    fn inherited(&self, action: &Action) -> Option<Outcome> {
        let mut earlier = self.earlier.iter();
        let found = earlier.find(|(boot, id, _)| (*boot, id) == (action.stamp.boot(), &action.id));
        found.map(|&(.., outcome)| outcome)
    }
}

#[cfg(test)]
mod tests {
    use baton_model::ActuatorKey;

    use super::*;

    #[test]
    fn a_forgotten_action_is_unknown_even_before_its_deadline() {
        let (boot, now) = (BootId(1), LocalTime::default() + Duration::from_secs(1));
        let action = |n: usize| Action {
            id: ActionId(n.to_string()),
            actuator: ActuatorKey(0),
            value: 100.0,
            duration: Duration::from_secs(1),
            stamp: Stamp::new(boot, now),
        };
        let mut verdicts = Verdicts::new(boot, Duration::from_secs(5));
        for n in 0..=MOST_REMEMBERED {
            assert_eq!(verdicts.outcome(now, &action(n)), None);
            verdicts.decide(now, &action(n), Outcome::Done);
        }
        assert_eq!(verdicts.outcome(now, &action(0)), Some(Outcome::Unknown));
        assert_eq!(verdicts.outcome(now, &action(1)), Some(Outcome::Done));
    }
}
