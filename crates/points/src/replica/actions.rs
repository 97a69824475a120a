//! Saving one record for an action's id: the proposer's side of the [ledger](crate::ledger).

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use baton_model::{Action, ActionId, ActuatorId, Copies, CopyId, LocalTime, Now, Outcome, Stamp};

use super::Replica;
use super::tickets::Asker;
use crate::ledger::{ACTION_RETENTION, Entry};
use crate::log::SaveNumber;
use crate::message::Part;
use crate::record::Record;
use crate::retry::Retry;
use crate::{Acted, Error, MAX_ACTION_ID, Notice, Ticket, Version};

/// How long a client waits for a saved action's outcome before it is told "pending".
const WAIT_FOR_OUTCOME: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub(super) struct Actions {
    clients: BTreeMap<ActionId, Vec<Client>>,
    attempts: BTreeMap<ActionId, Attempt>,
}

#[derive(Clone, Debug)]
struct Client {
    ticket: Ticket,
    since: LocalTime,
    actuator: ActuatorId,
    value: f32,
    duration: Duration,
    stamp: Option<Stamp>,
    /// Whether we knew of a record of its id when it came.
    is_known: bool,
}

/// One phase of one ballot.
#[derive(Clone, Debug)]
struct Attempt {
    ballot: Version,
    /// Whether a majority has promised, so that we now ask for votes.
    is_proposing: bool,
    agreed: Copies,
    save: SaveNumber,
    retry: Retry,
}

impl Actions {
    pub fn is_idle(&self) -> bool {
        self.attempts.is_empty()
    }
}

impl Client {
    /// Whether the record should have been forgotten, by the gateway's clock. A copy that was down
    /// meanwhile brings it back, and its outcome must not pass for that of a new request.
    fn comes_long_after(&self, action: &Action) -> bool {
        let age = self.stamp.and_then(|stamp| stamp.since(action.stamp));
        age.is_some_and(|age| age > ACTION_RETENTION)
    }

    /// A record that we learned of only later is another request's unless it has this one's stamp.
    fn answer(&self, action: &Action, outcome: Option<Outcome>) -> Acted {
        let outcome = if self.comes_long_after(action) { Some(Outcome::Reused) } else { outcome };
        Acted { outcome, is_repeat: self.is_known || self.stamp != Some(action.stamp) }
    }
}

impl Attempt {
    /// Whether an acceptor in this state has promised, or voted, as we asked.
    fn is_granted_by(&self, entry: &Entry) -> bool {
        let Entry::Open { promised, proposal } = entry else { return false };
        let has_voted = proposal.as_ref().is_some_and(|(ballot, _)| *ballot == self.ballot);
        *promised == self.ballot && (has_voted || !self.is_proposing)
    }
}

impl Replica {
    /// Saves an action under its id, or finds the one that is saved. `stamp` is the newest from
    /// the actuator's gateway. The answer is an [`Effect::Acted`](crate::Effect::Acted).
    pub fn handle_action(
        &mut self,
        now: Now,
        id: ActionId,
        actuator: ActuatorId,
        value: f32,
        duration: Duration,
        stamp: Option<Stamp>,
    ) -> Result<Ticket, Error> {
        self.now = now;
        self.check_answering()?;
        let is_allowed = (1..=MAX_ACTION_ID).contains(&id.0.len())
            && self.line.actuators.get(actuator.index()).is_some_and(|actuator| actuator.actions)
            && Action::is_in_range(value, duration);
        if !is_allowed {
            return Err(Error::BadAction);
        }
        if !self.ledger.has_room_for(&id) {
            return Err(Error::Busy);
        }
        if !self.ledger.get(&id).is_some_and(Entry::is_saved) {
            self.check_for_queue()?;
        }
        let ticket = self.tickets.issue(now.local, Asker::Actor)?;
        let is_known = self.ledger.get(&id).and_then(Entry::action).is_some();
        let client =
            Client { ticket, since: now.local, actuator, value, duration, stamp, is_known };
        self.actions.clients.entry(id.clone()).or_default().push(client);
        if self.ledger.get(&id).is_some_and(Entry::is_saved) {
            self.answer_actors(&id);
        } else if !self.actions.attempts.contains_key(&id) {
            self.begin_ballot(&id);
        }
        Ok(ticket)
    }

    fn begin_ballot(&mut self, id: &ActionId) {
        let highest = match self.ledger.get(id) {
            Some(Entry::Open { promised, .. }) => promised.major,
            _ => 0,
        };
        self.begin_phase(id, Version::written(highest.saturating_add(1), self.me, self.boot), None);
    }

    fn begin_phase(&mut self, id: &ActionId, ballot: Version, action: Option<Action>) {
        let is_proposing = action.is_some();
        let proposal = action.map(|action| (ballot, action));
        self.learn_entry(id, &Entry::Open { promised: ballot, proposal }, Duration::ZERO);
        let (save, retry) = (self.log.barrier(), self.begin_retry(self.round_trip.patience()));
        let attempt = Attempt { ballot, is_proposing, agreed: Copies::default(), save, retry };
        self.actions.attempts.insert(id.clone(), attempt);
        self.ask_to_consider(id);
    }

    fn ask_to_consider(&mut self, id: &ActionId) {
        if let Some(entry) = self.ledger.get(id).cloned().map(Box::new) {
            self.broadcast(&Part::Consider { round: self.round, id: id.clone(), entry });
        }
    }

    pub(super) fn consider(&mut self, from: CopyId, round: u64, id: ActionId, entry: &Entry) {
        self.learn_entry(&id, entry, Duration::ZERO);
        if let Some(entry) = self.ledger.get(&id).filter(|_| self.is_caught_up()) {
            let entry = Box::new(entry.clone());
            self.send_once_synced(from, Part::Considered { round, id, entry });
        }
    }

    pub(super) fn take_vote(&mut self, from: CopyId, round: u64, id: &ActionId, entry: &Entry) {
        self.learn_entry(id, entry, Duration::ZERO);
        if let Some(attempt) = self.actions.attempts.get_mut(id)
            && round == self.round
            && attempt.is_granted_by(entry)
        {
            attempt.agreed.insert(from);
            self.advance_attempt(id);
        }
    }

    pub(super) fn advance_attempts(&mut self) {
        let ids: Vec<_> = self.actions.attempts.keys().cloned().collect();
        ids.iter().for_each(|id| self.advance_attempt(id));
    }

    fn advance_attempt(&mut self, id: &ActionId) {
        let attempt = &self.actions.attempts[id];
        let Some(entry) = self.ledger.get(id).filter(|&entry| attempt.is_granted_by(entry)) else {
            return;
        };
        let we_count = self.is_caught_up() && self.log.has_synced(attempt.save);
        if !self.is_majority(attempt.agreed.len(), we_count) {
            return;
        }
        // An earlier proposal may be saved already, so it goes before any of our own.
        match entry.action().cloned().or_else(|| self.new_action(id)) {
            Some(action) if attempt.is_proposing => self.decide(action, None),
            Some(action) => self.begin_phase(id, attempt.ballot, Some(action)),
            None => {
                self.actions.attempts.remove(id);
                for client in self.actions.clients.remove(id).unwrap_or_default() {
                    self.answer_action(client.ticket, Err(Error::GatewayUnheard));
                }
            }
        }
    }

    fn new_action(&self, id: &ActionId) -> Option<Action> {
        self.actions.clients.get(id)?.iter().find_map(|client| {
            let Client { actuator, value, duration, stamp, .. } = *client;
            Some(Action { id: id.clone(), actuator, value, duration, stamp: stamp? })
        })
    }

    pub(super) fn take_outcome(&mut self, id: ActionId, outcome: Outcome) {
        if let Some(Entry::Saved { action, .. }) = self.ledger.get(&id) {
            self.decide(action.clone(), Some(outcome));
        }
    }

    fn decide(&mut self, action: Action, outcome: Option<Outcome>) {
        let id = action.id.clone();
        let entry = Box::new(Entry::Saved { action, outcome });
        self.learn_entry(&id, &entry, Duration::ZERO);
        self.broadcast(&Part::Decided { id, entry });
    }

    pub(super) fn learn_entry(&mut self, id: &ActionId, theirs: &Entry, age: Duration) {
        let was_pursued = self.ledger.get(id).and_then(Entry::to_pursue).is_some();
        let Some(entry) = self.ledger.join(self.now.patient, id, theirs, age) else { return };
        match entry.to_pursue() {
            Some(action) => self.notify(Notice::Action(action.clone())),
            None if was_pursued => self.notify(Notice::Settled(id.clone())),
            None => {}
        }
        if entry.is_saved() {
            self.actions.attempts.remove(id);
            self.answer_actors(id);
        }
        let age = if entry == *theirs { age } else { Duration::ZERO };
        self.log.record(Record::Action(id.clone(), Box::new(entry), age));
    }

    /// Answers those of an id's clients that have nothing more to wait for.
    fn answer_actors(&mut self, id: &ActionId) {
        let Some(Entry::Saved { action, outcome }) = self.ledger.get(id).cloned() else { return };
        let body = (action.actuator, action.value, action.duration);
        for client in self.actions.clients.remove(id).unwrap_or_default() {
            let acted = client.answer(&action, outcome);
            if (client.actuator, client.value, client.duration) != body {
                self.answer_action(client.ticket, Err(Error::Conflict));
            } else if acted.outcome.is_some() || self.now.local - client.since >= WAIT_FOR_OUTCOME {
                self.answer_action(client.ticket, Ok(acted));
            } else {
                self.actions.clients.entry(id.clone()).or_default().push(client);
            }
        }
    }

    pub(super) fn answer_waiting_actors(&mut self) {
        let ids: Vec<_> = self.actions.clients.keys().cloned().collect();
        ids.iter().for_each(|id| self.answer_actors(id));
    }

    /// A new round has begun, so every promise and vote must be given again.
    pub(super) fn restart_attempts(&mut self) {
        self.actions.attempts.values_mut().for_each(|attempt| attempt.agreed = Copies::default());
    }

    pub(super) fn retry_actions(&mut self) {
        let Actions { clients, attempts } = &mut self.actions;
        clients.retain(|_, clients| {
            clients.retain(|client| self.tickets.is_open(client.ticket));
            !clients.is_empty()
        });
        attempts.retain(|id, _| clients.contains_key(id));
        for (id, mut attempt) in mem::take(attempts) {
            let is_due = attempt.retry.fire(self.now.local, self.congestion.grace());
            let is_outbid = !self.ledger.get(&id).is_some_and(|entry| attempt.is_granted_by(entry));
            self.wake_at(attempt.retry.at());
            self.actions.attempts.insert(id.clone(), attempt);
            if is_due && !is_outbid {
                self.ask_to_consider(&id);
            } else if is_due && self.rng.u8(..4) == 0 {
                // Rivals that always bid again at once would outbid each other for ever.
                self.begin_ballot(&id);
            }
        }
    }

    pub(super) fn sweep_ledger(&mut self) {
        for id in self.ledger.sweep(self.now.patient) {
            self.notify(Notice::Settled(id));
        }
    }
}
