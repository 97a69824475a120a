//! Actions: the log records each under its id, control pursues it, and its gateway's word is logged in turn.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_log::{Dose, LONGEST_WAIT, Note, Operation, Request, Verdict};
use baton_model::{Action, ActionId, ActuatorId, LocalTime, Outcome, Renumbering};

use super::context::Context;
use super::refills;
use crate::registers::Purpose;
use crate::{ACTION_RETENTION, Acted, Effect, Error, Heard, MAX_ACTION_ID, Notice, Ticket};

/// How long a client waits for a saved action's outcome before it is told "pending".
const WAIT_FOR_OUTCOME: Duration = Duration::from_secs(1);

const LEADERS_HEAD_START: Duration = Duration::from_millis(300);

/// Ids grow older only with the log's entries, so even an idle line that remembers any gets one this often.
const AGE_EVERY: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, Default)]
pub(super) struct Actions {
    clients: Vec<Client>,
    /// Those that control has been told to pursue.
    pursued: BTreeSet<ActionId>,
    aged_at: LocalTime,
}

/// What an action asks of an actuator.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Command {
    /// What it moves.
    pub actuator: ActuatorId,
    /// Where to, in percent of span.
    pub value: f32,
    /// For how long.
    pub duration: Duration,
}

#[derive(Clone, Debug)]
struct Client {
    ticket: Ticket,
    since: LocalTime,
    id: ActionId,
    command: Command,
    heard: Option<Heard>,
    /// Its request to the log, until that is answered.
    saving: Option<baton_log::Ticket>,
    is_repeat: bool,
    /// Its answer if the log then has no action of its id.
    refusal: Error,
}

impl Actions {
    /// Takes a client's action, and saves it under its id or finds the one that is saved.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        id: ActionId,
        command: Command,
        heard: Option<Heard>,
        deadline: Option<LocalTime>,
        note: Option<Box<Note>>,
    ) -> Result<Ticket, Error> {
        let Command { actuator, value, duration } = command;
        let is_allowed = (1..=MAX_ACTION_ID).contains(&id.0.len())
            && cx.line.actuators.get(actuator.index()).is_some_and(|actuator| actuator.actions)
            && Action::is_in_range(value, duration);
        if !is_allowed {
            return Err(Error::BadAction);
        }
        let is_repeat = cx.log.state().action(&id).is_some();
        let (saving, refusal) =
            match (!is_repeat).then(|| submit(cx, &id, command, heard, deadline, note)) {
                None => (None, Error::Conflict),
                // It may be a repeat of one that we have missed, which needs no gateway.
                Some(Err(error @ (Error::GatewayUnheard | Error::Untraceable))) => {
                    let confirm = Operation::Confirm(Vec::new()).into();
                    (Some(cx.log.submit(cx.now, confirm, cx.now.local + LONGEST_WAIT)?), error)
                }
                Some(saving) => (Some(saving?), Error::Conflict),
            };
        let is_repeat = is_repeat || refusal != Error::Conflict;
        let ticket = cx.ticket();
        self.clients.push(Client {
            ticket,
            since: cx.now.local,
            id,
            command,
            heard,
            saving,
            is_repeat,
            refusal,
        });
        Ok(ticket)
    }

    pub fn take_answer(
        &mut self,
        cx: &mut Context,
        of: baton_log::Ticket,
        result: Result<Verdict, Error>,
    ) {
        let Some(at) = self.clients.iter().position(|it| it.saving == Some(of)) else { return };
        match result {
            Ok(verdict) => {
                (self.clients[at].saving, self.clients[at].is_repeat) =
                    (None, verdict.is_repeat || self.clients[at].is_repeat)
            }
            Err(error) => {
                cx.effects.push(Effect::Acted(self.clients.remove(at).ticket, Err(error)))
            }
        }
    }

    /// Answers the clients that have nothing more to wait for.
    pub fn answer(&mut self, cx: &mut Context) {
        self.clients.retain(|client| {
            let answer = client.saving.is_none().then(|| client.answer(cx)).flatten();
            answer.map(|it| cx.effects.push(Effect::Acted(client.ticket, it))).is_none()
        });
    }

    /// Tells control whether to pursue the action of this id.
    pub fn follow(&mut self, cx: &mut Context, id: ActionId) {
        let logged = cx.log.state().action(&id).and_then(|it| it.1).map(Outcome::rank);
        cx.chores.retain(|it| !matches!(it, Operation::Report(of, ours) if *of == id && Some(ours.rank()) <= logged));
        match record(cx, &id).filter(|it| !it.1.is_some_and(Outcome::is_final)) {
            Some((action, _)) if self.pursued.insert(id.clone()) => {
                cx.effects.notify(Notice::Action(action))
            }
            None if self.pursued.remove(&id) => cx.effects.notify(Notice::Settled(id)),
            _ => {}
        }
    }

    /// The same for every action.
    pub fn follow_all(&mut self, cx: &mut Context) {
        let open = cx.log.state().actions().filter(|it| !it.2.is_some_and(Outcome::is_final));
        let ids = open.map(|it| ActionId(it.0.into())).chain(self.pursued.clone());
        for id in Vec::from_iter(ids) {
            self.follow(cx, id);
        }
    }

    /// The actuators of the actions that have yet to end.
    pub fn dosed(&self, cx: &Context) -> Vec<ActuatorId> {
        let open = self.pursued.iter().filter_map(|id| record(cx, id));
        open.map(|(action, _)| action.actuator).collect()
    }

    /// Control has forgotten what it pursued. An action whose actuator is gone may or may not have run.
    pub fn renumber(&mut self, cx: &mut Context, ids: &Renumbering) {
        self.clients.retain_mut(|Client { ticket, command, is_repeat, .. }| {
            let stays =
                ids.actuator(command.actuator).filter(|it| cx.line.actuators[it.index()].actions);
            match stays {
                Some(actuator) => command.actuator = actuator,
                None => cx.effects.push(Effect::Acted(
                    *ticket,
                    Ok(Acted { outcome: Some(Outcome::Unknown), is_repeat: *is_repeat }),
                )),
            }
            stays.is_some()
        });
        self.pursued.clear();
        self.follow_all(cx);
    }

    pub fn tick(&mut self, cx: &mut Context) {
        if cx.now.local - self.aged_at < AGE_EVERY {
            return;
        }
        self.aged_at = cx.now.local;
        self.follow_all(cx);
        let remembers = cx.log.state().actions().len() > 0 || cx.log.state().gap().is_some();
        if remembers && cx.log.status().leader == Some(cx.me) {
            cx.chores.add(Operation::Confirm(Vec::new()));
        }
    }

    pub fn take_outcome(&mut self, cx: &mut Context, id: ActionId, outcome: Outcome) {
        if known(cx, &id).is_some_and(|(_, known)| known.map(Outcome::rank) < Some(outcome.rank()))
        {
            // Every copy hears the gateway, and the leader's report is usually enough.
            let wait = if cx.log.status().leader == Some(cx.me) {
                Duration::ZERO
            } else {
                LEADERS_HEAD_START
            };
            cx.chores.add_from(cx.now.local + wait, Operation::Report(id.clone(), outcome));
            self.follow(cx, id);
        }
    }
}

impl Client {
    fn answer(&self, cx: &Context) -> Option<Result<Acted, Error>> {
        let Some((action, outcome)) = record(cx, &self.id) else { return Some(Err(self.refusal)) };
        let Action { actuator, value, duration, .. } = action;
        if self.command != (Command { actuator, value, duration }) {
            return Some(Err(Error::Conflict));
        }
        // The log's time stands still in a blackout, so by the gateway's clock the record may be long forgotten.
        let age = self.heard.and_then(|heard| heard.stamp.since(action.stamp));
        let outcome = if age > Some(ACTION_RETENTION) { Some(Outcome::Reused) } else { outcome };
        let is_due = outcome.is_some() || cx.now.local - self.since >= WAIT_FOR_OUTCOME;
        is_due.then_some(Ok(Acted { outcome, is_repeat: self.is_repeat }))
    }
}

fn submit(
    cx: &mut Context,
    id: &ActionId,
    command: Command,
    heard: Option<Heard>,
    deadline: Option<LocalTime>,
    note: Option<Box<Note>>,
) -> Result<baton_log::Ticket, Error> {
    let Command { actuator, value, duration } = command;
    if cx.is_surviving() {
        return Err(Error::ActionAtSurvivor);
    }
    if cx.peers.is_cut_off(cx.now.local, cx.roster(), cx.me) {
        return Err(Error::ActionWhileCutOff);
    }
    cx.link.check_for_queue()?;
    let Heard { stamp, is_vouched_for } = heard.ok_or(Error::GatewayUnheard)?;
    if !is_vouched_for && refills::may_be_used(cx, cx.line.actuators[actuator.index()].gateway, id)
    {
        return Err(Error::Untraceable);
    }
    let actuator = cx.registers.of(Purpose::Actuator(actuator)).ok_or(Error::CatchingUp)?;
    let act = Operation::Act(id.clone(), Dose { actuator, value, duration, stamp });
    Ok(cx.log.submit(
        cx.now,
        Request { note, ..act.into() },
        deadline.unwrap_or(cx.now.local + LONGEST_WAIT),
    )?)
}

/// The action of this id, unless its actuator is gone.
pub(super) fn record(cx: &Context, id: &ActionId) -> Option<(Action, Option<Outcome>)> {
    let (Dose { actuator, value, duration, stamp }, outcome) = known(cx, id)?;
    let Purpose::Actuator(actuator) = cx.registers.purpose(actuator)? else { return None };
    Some((Action { id: id.clone(), actuator, value, duration, stamp }, outcome))
}

/// A gateway's word counts before it is logged.
fn known(cx: &Context, id: &ActionId) -> Option<(Dose, Option<Outcome>)> {
    let (dose, logged) = cx.log.state().action(id)?;
    let heard = cx.chores.operations().filter_map(|it| match it {
        Operation::Report(of, outcome) if of == id => Some(*outcome),
        _ => None,
    });
    Some((dose, heard.chain(logged).max_by_key(|it| it.rank())))
}

impl super::Replica {
    /// The answer to a repeat of a saved action whose actuator takes actions no more. Nobody pursues that.
    pub fn orphaned_action(
        &self,
        id: &ActionId,
        actuator: &str,
        (value, duration): (f32, Duration),
    ) -> Option<Result<Acted, Error>> {
        if record(&self.cx, id).is_some() {
            return None;
        }
        let (dose, outcome) = known(&self.cx, id)?;
        let register = self.cx.log.state().register(&crate::registers::actuator(actuator));
        let is_same =
            (register, value, duration) == (Some(dose.actuator), dose.value, dose.duration);
        let outcome = outcome.filter(|it| it.is_final()).or(Some(Outcome::Unknown));
        Some(is_same.then_some(Acted { outcome, is_repeat: true }).ok_or(Error::Conflict))
    }
}
