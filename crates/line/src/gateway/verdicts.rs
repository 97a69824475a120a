//! What this life of a gateway has decided about one-shot actions. A decision is never changed,
//! except that a running action ends.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::time::Duration;

use baton_model::{Action, ActionId, BootId, Cut, LocalTime, Outcome, Stamp};
use baton_points::{ACTION_RETENTION, Refill};

use super::Record;

/// Beyond this many that have ended, the oldest are forgotten, and anything that could be one of them is unknown.
pub(super) const MOST_REMEMBERED: usize = 16_384;

#[derive(Debug)]
pub(super) struct Verdicts {
    boot: BootId,
    deadline: Duration,
    /// Oldest first. An id comes with a second stamp when the copies have forgotten its first.
    by_id: BTreeMap<ActionId, VecDeque<(Stamp, Outcome)>>,
    /// What the log says of the last actions of earlier lives.
    earlier: BTreeMap<ActionId, Inherited>,
    /// The final verdicts, and when each became so. One that is running is never forgotten.
    in_order: VecDeque<(ActionId, Stamp, LocalTime)>,
    forgotten_up_to: Option<LocalTime>,
    /// Until then an id that should still be taken may be one that the log has lost.
    gap_until: LocalTime,
    /// The records of actions that will never run. A later life must know of those too.
    pub unlogged: Vec<Record>,
}

#[derive(Debug)]
struct Inherited {
    boot: BootId,
    outcome: Outcome,
    /// Until then its id starts nothing, even if the copies have forgotten it, as after a reseed.
    taken_until: LocalTime,
}

impl Verdicts {
    pub fn new(boot: BootId, deadline: Duration) -> Self {
        Self {
            boot,
            deadline,
            by_id: BTreeMap::new(),
            earlier: BTreeMap::new(),
            in_order: VecDeque::new(),
            forgotten_up_to: None,
            gap_until: LocalTime::default(),
            unlogged: Vec::new(),
        }
    }

    pub fn inherit(
        &mut self,
        boot: BootId,
        id: ActionId,
        outcome: Outcome,
        taken_until: LocalTime,
    ) {
        self.earlier.insert(id, Inherited { boot, outcome, taken_until });
    }

    pub fn note_gap(&mut self, until: LocalTime) {
        self.gap_until = self.gap_until.max(until);
    }

    /// Whether every id that should still be taken is.
    pub fn are_complete(&self, now: LocalTime) -> bool {
        now >= self.gap_until
    }

    /// Our answer to a copy that asks which ids are taken, if we are sure.
    pub fn page(&self, now: LocalTime, asked: Stamp, after: &ActionId) -> Option<Refill> {
        let later = (Bound::Excluded(after), Bound::Unbounded);
        // An action ends within an hour of its stamp, or so.
        let is_recent = |&(stamp, outcome): &(Stamp, Outcome)| {
            !outcome.is_final() || stamp.age(self.boot, now) < Some(ACTION_RETENTION * 2)
        };
        let ours = self.by_id.range::<ActionId, _>(later);
        let ours = ours.filter(|(_, uses)| uses.iter().any(is_recent)).map(|(id, _)| id);
        let earlier = self.earlier.range::<ActionId, _>(later);
        let earlier = earlier.filter(|(_, it)| now < it.taken_until).map(|(id, _)| id);
        let enough = Refill::MOST_IDS + 1;
        let ids: BTreeSet<_> = ours.take(enough).chain(earlier.take(enough)).collect();
        self.are_complete(now).then(|| Refill::page(asked, ids))
    }

    /// Earlier lives have decided no ids but these. That closes the gap, unless this life or its log
    /// may have had to drop some for want of room.
    pub fn refill(&mut self, now: LocalTime, ids: BTreeSet<ActionId>) {
        let ids: Vec<_> = ids.into_iter().filter(|id| !self.is_taken(now, id)).collect();
        let all = self.by_id.len() + self.earlier.len() + ids.len();
        if self.forgotten_up_to.is_some() || all > MOST_REMEMBERED {
            return;
        }
        for id in &ids {
            self.inherit(self.boot, id.clone(), Outcome::Unknown, now + ACTION_RETENTION);
        }
        self.gap_until = now;
        self.unlogged.push(Record::LogRefilled { ids });
    }

    /// What has become of the action, or `None` if it has not run and still may.
    pub fn outcome(&mut self, now: LocalTime, action: &Action) -> Option<Outcome> {
        if let Some(outcome) = self.verdict(action) {
            return Some(*outcome);
        }
        let age = action.stamp.age(self.boot, now);
        match age.filter(|&age| self.forgotten_up_to.is_none_or(|then| age < now - then)) {
            None => Some(self.inherited(action).unwrap_or(Outcome::Unknown)),
            Some(_) if self.is_taken(now, &action.id) => {
                Some(self.decide(now, action, Outcome::Reused))
            }
            Some(age) if age >= self.deadline => Some(self.decide(now, action, Outcome::Expired)),
            Some(_) => None,
        }
    }

    pub fn decide(&mut self, now: LocalTime, action: &Action, outcome: Outcome) -> Outcome {
        assert_eq!(self.verdict(action), None, "decided one action twice");
        self.by_id.entry(action.id.clone()).or_default().push_back((action.stamp, outcome));
        self.unlogged.extend(match outcome {
            Outcome::Refused => Some(Record::ActionRefused { id: action.id.clone() }),
            Outcome::Expired => Some(Record::ActionExpired { id: action.id.clone() }),
            _ => None,
        });
        if outcome.is_final() {
            self.remember_for_a_while(now, action);
        }
        outcome
    }

    pub fn end(&mut self, now: LocalTime, action: &Action, outcome: Outcome) {
        *self.verdict(action).expect("a running action is never forgotten") = outcome;
        self.remember_for_a_while(now, action);
    }

    fn remember_for_a_while(&mut self, now: LocalTime, action: &Action) {
        self.in_order.push_back((action.id.clone(), action.stamp, now));
        if self.in_order.len() > MOST_REMEMBERED
            && let Some((id, stamp, final_at)) = self.in_order.pop_front()
        {
            let mut uses = self.by_id.remove(&id).unwrap_or_default();
            uses.retain(|&(used, _)| used != stamp);
            self.by_id.extend((!uses.is_empty()).then_some((id, uses)));
            self.forgotten_up_to = Some(final_at);
            self.note_gap(final_at + ACTION_RETENTION);
        }
    }

    fn is_taken(&self, now: LocalTime, id: &ActionId) -> bool {
        self.by_id.contains_key(id) || self.earlier.get(id).is_some_and(|it| now < it.taken_until)
    }

    fn verdict(&mut self, action: &Action) -> Option<&mut Outcome> {
        let mut uses = self.by_id.get_mut(&action.id)?.iter_mut();
        uses.find(|(stamp, _)| *stamp == action.stamp).map(|(_, outcome)| outcome)
    }

    fn inherited(&self, action: &Action) -> Option<Outcome> {
        let earlier = self.earlier.get(&action.id)?;
        (earlier.boot == action.stamp.boot()).then_some(earlier.outcome)
    }
}

pub(super) fn ending(ran: Duration, cut: Option<Cut>) -> Outcome {
    cut.map_or(Outcome::Done, |why| Outcome::Cut { ran, why })
}

#[cfg(test)]
mod tests {
    use baton_model::ActuatorId;

    use super::*;

    const BOOT: BootId = BootId(1);

    fn at(seconds: u64) -> LocalTime {
        LocalTime::default() + Duration::from_secs(seconds)
    }

    fn action(n: usize, asked_at: LocalTime) -> Action {
        Action {
            id: ActionId(n.to_string()),
            actuator: ActuatorId(0),
            value: 100.0,
            duration: Duration::from_secs(1),
            stamp: Stamp::new(BOOT, asked_at),
        }
    }

    #[test]
    fn a_forgotten_action_is_unknown_even_before_its_deadline() {
        let (now, mut verdicts) = (at(1), Verdicts::new(BOOT, Duration::from_secs(5)));
        for n in 0..=MOST_REMEMBERED {
            assert_eq!(verdicts.outcome(now, &action(n, now)), None);
            verdicts.decide(now, &action(n, now), Outcome::Done);
        }
        assert_eq!(verdicts.outcome(now, &action(0, now)), Some(Outcome::Unknown));
        assert_eq!(verdicts.outcome(now, &action(1, now)), Some(Outcome::Done));
        assert!(!verdicts.are_complete(at(2)) && verdicts.are_complete(now + ACTION_RETENTION));
    }

    #[test]
    fn a_running_action_is_remembered_however_many_are_decided_meanwhile() {
        let (long, mut verdicts) = (action(0, at(1)), Verdicts::new(BOOT, Duration::from_secs(5)));
        verdicts.decide(at(1), &long, Outcome::Running);
        for n in 1..=2 * MOST_REMEMBERED {
            verdicts.decide(at(2), &action(n, at(2)), Outcome::Refused);
        }
        assert_eq!(verdicts.outcome(at(3), &long), Some(Outcome::Running));
        verdicts.end(at(3), &long, Outcome::Done);
        verdicts.decide(at(4), &action(usize::MAX, at(4)), Outcome::Refused);
        assert_eq!(verdicts.outcome(at(4), &long), Some(Outcome::Done));
    }

    #[test]
    fn the_id_of_an_earlier_lifes_action_starts_nothing_until_its_time_is_over() {
        for (now, outcome) in [(at(59), Some(Outcome::Reused)), (at(60), None)] {
            let mut verdicts = Verdicts::new(BOOT, Duration::from_secs(5));
            verdicts.inherit(BootId(9), action(0, now).id, Outcome::Done, at(60));
            assert_eq!(verdicts.outcome(now, &action(0, now)), outcome);
        }
    }
}
