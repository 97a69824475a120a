//! Saving one record for an action's id: the proposer's side of the [ledger](crate::ledger).

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use baton_model::{Action, ActionId, ActuatorId, Copies, CopyId, LocalTime, Outcome, PatientTime};

use super::context::Context;
use super::tickets::Asker;
use crate::ledger::{ACTION_RETENTION, Entry, Ledger, Origin};
use crate::log::SaveNumber;
use crate::message::Part;
use crate::record::Record;
use crate::retry::Retry;
use crate::{Acted, Error, Heard, MAX_ACTION_ID, Notice, Ticket, Version};

/// How long a client waits for a saved action's outcome before it is told "pending".
const WAIT_FOR_OUTCOME: Duration = Duration::from_secs(1);

/// An id does not age on a disk. A blackout therefore lengthens its time by up to this much.
const SAVE_AGES_EVERY: Duration = Duration::from_secs(5 * 60);

#[derive(Clone, Debug)]
pub(super) struct Actions {
    ledger: Ledger,
    clients: BTreeMap<ActionId, Vec<Client>>,
    attempts: BTreeMap<ActionId, Attempt>,
    rng: fastrand::Rng,
    /// When the disk last got the ids' ages.
    ages_saved: PatientTime,
}

/// What an action asks of an actuator.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Command {
    pub actuator: ActuatorId,
    pub value: f32,
    pub duration: Duration,
}

#[derive(Clone, Debug)]
struct Client {
    ticket: Ticket,
    since: LocalTime,
    command: Command,
    heard: Option<Heard>,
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

impl Client {
    /// Whether the record should have been forgotten, by the gateway's clock. A copy that was down
    /// meanwhile brings it back, and its outcome must not pass for that of a new request.
    fn comes_long_after(&self, action: &Action) -> bool {
        let age = self.heard.and_then(|heard| heard.stamp.since(action.stamp));
        age.is_some_and(|age| age > ACTION_RETENTION)
    }

    /// A record that we learned of only later is another request's unless it has this one's stamp.
    fn answer(&self, action: &Action, outcome: Option<Outcome>) -> Acted {
        let outcome = if self.comes_long_after(action) { Some(Outcome::Reused) } else { outcome };
        let is_ours = self.heard.is_some_and(|heard| heard.stamp == action.stamp);
        Acted { outcome, is_repeat: self.is_known || !is_ours }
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

impl Actions {
    pub fn new(seed: u64) -> Self {
        let (ledger, clients, attempts, ages_saved) = Default::default();
        Self { ledger, clients, attempts, ages_saved, rng: fastrand::Rng::with_seed(seed) }
    }

    pub fn ledger(&self) -> &Ledger {
        &self.ledger
    }

    pub fn is_idle(&self) -> bool {
        self.attempts.is_empty()
    }

    /// Takes a client's action, and saves it under its id or finds the one that is saved.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        id: ActionId,
        command: Command,
        heard: Option<Heard>,
    ) -> Result<Ticket, Error> {
        let Command { actuator, value, duration } = command;
        let is_allowed = (1..=MAX_ACTION_ID).contains(&id.0.len())
            && cx.line.actuators.get(actuator.index()).is_some_and(|actuator| actuator.actions)
            && Action::is_in_range(value, duration);
        if !is_allowed {
            return Err(Error::BadAction);
        }
        if !self.ledger.has_room_for(&id) {
            return Err(Error::LedgerFull);
        }
        let is_known = self.ledger.get(&id).and_then(Entry::action).is_some();
        if !is_known && cx.is_surviving() {
            return Err(Error::ActionAtSurvivor);
        }
        if !is_known && cx.peers.is_cut_off(cx.now.local) {
            return Err(Error::ActionWhileCutOff);
        }
        if !self.ledger.get(&id).is_some_and(Entry::is_saved) {
            cx.link.check_for_queue()?;
        }
        let ticket = cx.tickets.issue(cx.now.local, Asker::Actor)?;
        let client = Client { ticket, since: cx.now.local, command, heard, is_known };
        self.clients.entry(id.clone()).or_default().push(client);
        if self.ledger.get(&id).is_some_and(Entry::is_saved) {
            self.answer_actors(cx, &id);
        } else if !self.attempts.contains_key(&id) {
            self.begin_ballot(cx, &id);
        }
        Ok(ticket)
    }

    fn begin_ballot(&mut self, cx: &mut Context, id: &ActionId) {
        let highest = match self.ledger.get(id) {
            Some(Entry::Open { promised, .. }) => promised.major,
            _ => 0,
        };
        self.begin_phase(cx, id, Version::written(highest.saturating_add(1), cx.me, cx.boot), None);
    }

    fn begin_phase(
        &mut self,
        cx: &mut Context,
        id: &ActionId,
        ballot: Version,
        action: Option<Action>,
    ) {
        let is_proposing = action.is_some();
        let proposal = action.map(|action| (ballot, action));
        self.learn_entry(cx, id, &Entry::Open { promised: ballot, proposal });
        let (save, retry) = (cx.log.barrier(), cx.begin_retry(cx.link.round_trip().timeout()));
        let attempt = Attempt { ballot, is_proposing, agreed: Copies::default(), save, retry };
        self.attempts.insert(id.clone(), attempt);
        self.ask_to_consider(cx, id);
    }

    fn ask_to_consider(&mut self, cx: &mut Context, id: &ActionId) {
        if let Some(entry) = self.ledger.get(id).cloned().map(Box::new) {
            cx.broadcast(&Part::Consider { round: cx.peers.round(), id: id.clone(), entry });
        }
    }

    pub fn consider(
        &mut self,
        cx: &mut Context,
        from: CopyId,
        round: u64,
        id: ActionId,
        entry: &Entry,
    ) {
        self.learn_entry(cx, &id, entry);
        if let Some(entry) = self.ledger.get(&id).filter(|_| cx.is_caught_up()) {
            let entry = Box::new(entry.clone());
            cx.link.send_once_synced(&cx.log, from, Part::Considered { round, id, entry });
        }
    }

    pub fn take_vote(
        &mut self,
        cx: &mut Context,
        from: CopyId,
        round: u64,
        id: &ActionId,
        entry: &Entry,
    ) {
        self.learn_entry(cx, id, entry);
        if let Some(attempt) = self.attempts.get_mut(id)
            && round == cx.peers.round()
            && attempt.is_granted_by(entry)
        {
            attempt.agreed.insert(from);
            self.advance_attempt(cx, id);
        }
    }

    pub fn advance_attempts(&mut self, cx: &mut Context) {
        let ids: Vec<_> = self.attempts.keys().cloned().collect();
        ids.iter().for_each(|id| self.advance_attempt(cx, id));
    }

    fn advance_attempt(&mut self, cx: &mut Context, id: &ActionId) {
        let attempt = &self.attempts[id];
        let Some(entry) = self.ledger.get(id).filter(|&entry| attempt.is_granted_by(entry)) else {
            return;
        };
        let we_count = cx.is_caught_up() && cx.log.has_synced(attempt.save);
        if !cx.is_majority(attempt.agreed.len(), we_count) {
            return;
        }
        // An earlier proposal may be saved already, so it goes before any of our own.
        match entry.action().cloned().or_else(|| self.new_action(cx, id)) {
            Some(action) if attempt.is_proposing => self.decide(cx, action, None),
            Some(action) => self.begin_phase(cx, id, attempt.ballot, Some(action)),
            None => {
                self.attempts.remove(id);
                for client in self.clients.remove(id).unwrap_or_default() {
                    let error = client.heard.map_or(Error::GatewayUnheard, |_| Error::Untraceable);
                    cx.answer_action(client.ticket, Err(error));
                }
            }
        }
    }

    fn new_action(&self, cx: &Context, id: &ActionId) -> Option<Action> {
        self.clients.get(id)?.iter().find_map(|client| {
            let Client { command: Command { actuator, value, duration }, heard, .. } = *client;
            let gateway = cx.line.name_of(cx.line.actuators[actuator.index()].gateway);
            let is_new = !self.ledger.has_gap(gateway) && !self.ledger.get(id)?.is_used();
            let heard = heard.filter(|heard| heard.is_vouched_for || is_new)?;
            Some(Action { id: id.clone(), actuator, value, duration, stamp: heard.stamp })
        })
    }

    /// The reseed of this generation may give up ids.
    pub fn note_reseed(&mut self, cx: &mut Context, generation: u32) {
        let (id, entry) = Ledger::gap(generation);
        self.learn_entry(cx, &id, &entry);
    }

    pub fn take_outcome(&mut self, cx: &mut Context, id: ActionId, outcome: Outcome) {
        if let Some(Entry::Saved { action, .. }) = self.ledger.get(&id) {
            self.decide(cx, action.clone(), Some(outcome));
        }
    }

    fn decide(&mut self, cx: &mut Context, action: Action, outcome: Option<Outcome>) {
        let id = action.id.clone();
        let entry = Box::new(Entry::Saved { action, outcome });
        self.learn_entry(cx, &id, &entry);
        cx.broadcast(&Part::Decided { id, entry });
    }

    /// Takes what a running copy has just said.
    pub fn learn_entry(&mut self, cx: &mut Context, id: &ActionId, theirs: &Entry) {
        self.take_record(cx, id, theirs, Duration::ZERO, Origin::Running);
    }

    pub fn take_record(
        &mut self,
        cx: &mut Context,
        id: &ActionId,
        theirs: &Entry,
        age: Duration,
        origin: Origin,
    ) {
        let was_pursued = self.ledger.get(id).and_then(Entry::to_pursue).is_some();
        let Some(entry) = self.ledger.join(cx.now.patient, id, theirs, age, origin) else { return };
        match entry.to_pursue() {
            Some(action) => cx.effects.notify(Notice::Action(action.clone())),
            None if was_pursued => cx.effects.notify(Notice::Settled(id.clone())),
            None => {}
        }
        if entry.is_saved() {
            self.attempts.remove(id);
            self.answer_actors(cx, id);
        }
        let age = if entry == *theirs { age } else { Duration::ZERO };
        cx.log.record(Record::Action(id.clone(), Box::new(entry), age));
    }

    /// Answers those of an id's clients that have nothing more to wait for.
    fn answer_actors(&mut self, cx: &mut Context, id: &ActionId) {
        let Some(Entry::Saved { action, outcome }) = self.ledger.get(id).cloned() else { return };
        let Action { actuator, value, duration, .. } = action;
        for client in self.clients.remove(id).unwrap_or_default() {
            let acted = client.answer(&action, outcome);
            if client.command != (Command { actuator, value, duration }) {
                cx.answer_action(client.ticket, Err(Error::Conflict));
            } else if acted.outcome.is_some() || cx.now.local - client.since >= WAIT_FOR_OUTCOME {
                cx.answer_action(client.ticket, Ok(acted));
            } else {
                self.clients.entry(id.clone()).or_default().push(client);
            }
        }
    }

    pub fn answer_waiting_actors(&mut self, cx: &mut Context) {
        let ids: Vec<_> = self.clients.keys().cloned().collect();
        ids.iter().for_each(|id| self.answer_actors(cx, id));
    }

    /// A new round has begun, so every promise and vote must be given again.
    pub fn restart_attempts(&mut self) {
        self.attempts.values_mut().for_each(|attempt| attempt.agreed = Copies::default());
    }

    pub fn retry(&mut self, cx: &mut Context) {
        let Actions { clients, attempts, .. } = self;
        clients.retain(|_, clients| {
            clients.retain(|client| cx.tickets.is_open(client.ticket));
            !clients.is_empty()
        });
        attempts.retain(|id, _| clients.contains_key(id));
        for (id, mut attempt) in mem::take(attempts) {
            let is_due = attempt.retry.fire(cx.now.local, cx.link.congestion().grace());
            let is_outbid = !self.ledger.get(&id).is_some_and(|entry| attempt.is_granted_by(entry));
            cx.link.wake_at(attempt.retry.at());
            self.attempts.insert(id.clone(), attempt);
            if is_due && !is_outbid {
                self.ask_to_consider(cx, &id);
            } else if is_due && self.rng.u8(..4) == 0 {
                // Rivals that always bid again at once would outbid each other for ever.
                self.begin_ballot(cx, &id);
            }
        }
    }

    pub fn sweep_ledger(&mut self, cx: &mut Context) {
        for id in self.ledger.sweep(cx.now.patient) {
            cx.effects.notify(Notice::Settled(id));
        }
        if self.ledger.len() == 0 {
            self.ages_saved = cx.now.patient;
        } else if cx.now.patient - self.ages_saved >= SAVE_AGES_EVERY {
            self.ages_saved = cx.now.patient;
            cx.log.rewrite();
        }
    }

    pub fn take_up_recovered(&mut self) {
        self.ledger.take_up_recovered();
    }

    /// We have caught up. A starting peer took what we told it before for recovered, and would forget it.
    pub fn vouch_for_ids(&mut self) {
        self.ledger.mark_all_changed();
    }

    /// Forgets those that were not taken up. Witnesses have every id that is still remembered.
    pub fn discard_recovered(&mut self, cx: &mut Context) {
        let before = self.ledger.len();
        for id in self.ledger.discard_recovered() {
            cx.effects.notify(Notice::Settled(id));
        }
        if self.ledger.len() < before {
            cx.log.rewrite();
        }
    }
}
