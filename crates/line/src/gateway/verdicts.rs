//! What this life of a gateway has decided about one-shot actions. A decision is never changed.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_model::{Action, ActionId, BootId, LocalTime, Outcome};

/// Beyond this many the oldest are forgotten, and anything that could be one of them is unknown.
const MOST_REMEMBERED: usize = 16_384;

#[derive(Debug)]
pub(super) struct Verdicts {
    boot: BootId,
    deadline: Duration,
    by_id: BTreeMap<ActionId, Outcome>,
    in_order: VecDeque<(ActionId, LocalTime)>,
    forgotten_up_to: Option<LocalTime>,
}

impl Verdicts {
    pub fn new(boot: BootId, deadline: Duration) -> Self {
        Self {
            boot,
            deadline,
            by_id: BTreeMap::new(),
            in_order: VecDeque::new(),
            forgotten_up_to: None,
        }
    }

    /// How the action ended, or `None` if it has not run and still may.
    pub fn outcome(&mut self, now: LocalTime, action: &Action) -> Option<Outcome> {
        if let Some(&outcome) = self.by_id.get(&action.id) {
            return Some(outcome);
        }
        let age = action.stamp.age(self.boot, now);
        match age.filter(|&age| self.forgotten_up_to.is_none_or(|then| age < now - then)) {
            None => Some(Outcome::Unknown),
            Some(age) if age >= self.deadline => Some(self.decide(now, action, Outcome::Expired)),
            Some(_) => None,
        }
    }

    pub fn decide(&mut self, now: LocalTime, action: &Action, outcome: Outcome) -> Outcome {
        let earlier = self.by_id.insert(action.id.clone(), outcome);
        assert_eq!(earlier, None, "decided one action twice");
        self.in_order.push_back((action.id.clone(), now));
        if self.in_order.len() > MOST_REMEMBERED
            && let Some((id, decided_at)) = self.in_order.pop_front()
        {
            self.by_id.remove(&id);
            self.forgotten_up_to = Some(decided_at);
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{ActuatorId, Stamp};

    use super::*;

    #[test]
    fn a_forgotten_action_is_unknown_even_before_its_deadline() {
        let (boot, now) = (BootId(1), LocalTime::default() + Duration::from_secs(1));
        let action = |n: usize| Action {
            id: ActionId(n.to_string()),
            actuator: ActuatorId(0),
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
