//! One thread of one node: the loop that a real node runs around a protocol machine.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::time::Duration;

use baton_audit::Time;
use baton_lease::{Token, TokenError};
use baton_line::{CourierEffect, Driver, DriverEffect, Gateway, GatewayEffect, Inputs};
use baton_model::{Clock, CopyId, Epoch, GatewayId, LocalTime, NodeId, Now, Stamp};
use baton_points::{
    Effect, Heard, KnownPositions, Notice, Publisher, Replica, Request, Scanned, Ticket,
};

use crate::field::Field;
use crate::judge::Dose;
use crate::network::{MOST_NODES, Session};
use crate::revising::{News, Revising};
use crate::{Answer, CallId};

/// How long a copy that was asked to stop tries to give the line away.
const LONGEST_LEAVE: Duration = Duration::from_secs(2);

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "most inputs are of the largest kind")]
pub(crate) enum Input {
    Lease(NodeId, baton_line::Message),
    Points(NodeId, baton_points::Message),
    Notice(Notice),
    Request(Request),
    Readings(Scanned),
    Revision(News),
    EpochSaved(Epoch),
    PointsSaved(io::Result<()>),
    /// A client is about to read.
    Reader,
    /// What the records say of alarms that have been raised.
    Raisings(std::collections::BTreeMap<String, u64>),
    HandOver(Option<CopyId>),
    Leave,
    AskToYield(GatewayId, Duration),
    /// Drains this plane of a copy.
    Drain,
    AskToDrain(GatewayId),
    Token(Token),
    Write(CallId, Box<baton_points::Write>, Vec<Option<(Stamp, Duration)>>),
    Force(Box<baton_model::Force>),
    HangUp(CallId),
    Act(CallId, Dose, Option<Heard>),
}

#[derive(Debug)]
pub(crate) enum Output {
    Driver(DriverEffect),
    Gateway(GatewayEffect),
    Courier(CourierEffect),
    Points(Effect),
    Readings(Scanned),
    Revision(News),
    Answer(CallId, Answer),
    TakenBySurvivor(CallId),
    TokenRefused(TokenError),
    Positions(KnownPositions),
    Exit,
}

pub(crate) enum Machine {
    Driver { driver: Box<Driver>, leaving_since: Option<LocalTime> },
    Gateway { gateway: Box<Gateway>, inputs: Inputs, rescans: baton_line::Rescans },
    Replica { replica: Box<Replica>, tickets: BTreeMap<Ticket, CallId> },
    Publisher(Box<Publisher>),
}

pub(crate) struct Thread {
    pub machine: Machine,
    pub revising: Option<Revising>,
    pub clock: Clock,
    /// By peer.
    pub sessions: [Session; MOST_NODES],
    /// Quiet messages, which lie here until something else wakes the thread.
    pub unread: Vec<Input>,
    pub inbox: VecDeque<Input>,
    /// What the last step decided on and the thread has not yet done, perhaps for a stall.
    pub outbox: VecDeque<Output>,
    /// When the last step read the clock, in true time and on that clock.
    pub stepped: (Time, Now),
    pub wakes_at: Time,
    /// When the last item from the node's other thread arrives. The next must not overtake it.
    pub queue_tail: Time,
}

impl Thread {
    pub fn new(machine: Machine, readings: [Duration; 2], t: Time) -> Self {
        Self {
            machine,
            revising: None,
            clock: Clock::new(readings),
            sessions: Default::default(),
            unread: Vec::new(),
            inbox: VecDeque::new(),
            outbox: VecDeque::new(),
            stepped: (t, Now::default()),
            wakes_at: Time::NEVER,
            queue_tail: t,
        }
    }

    /// Feeds the machine all that waits, then lets it do what is due.
    pub fn step(&mut self, t: Time, readings: [Duration; 2], mut field: Option<&mut Field>) {
        let now = self.clock.advance(readings);
        self.stepped = (t, now);
        if let (Machine::Gateway { gateway, .. }, Some(field)) = (&mut self.machine, &field) {
            if let Some(it) = field.devices.reach(now.local) {
                gateway.handle_reach(now, it);
            }
            let is_settled = field.devices.is_settled() && !field.devices.is_busy(now.local);
            gateway.handle_settled(now, is_settled);
            gateway.handle_moves(now, |position| Some(field.devices.last_moves[position]));
        }
        for input in self.unread.drain(..).chain(self.inbox.drain(..)) {
            let input = match &mut self.revising {
                Some(revising) => revising.feed(now, input, &mut self.machine, &mut self.outbox),
                None => Some(input),
            };
            self.outbox.extend(input.and_then(|input| self.machine.feed(now, input)));
        }
        self.machine.act(t, now, field.as_deref_mut(), self.revising.as_ref(), &mut self.outbox);
        if let Some(revising) = &mut self.revising {
            revising.act(now, &mut self.machine, field, &mut self.outbox);
        }
    }

    /// Whether a save that has succeeded is worth waking it.
    pub fn awaits_save(&mut self) -> bool {
        let Machine::Replica { replica, .. } = &mut self.machine else { return true };
        replica.awaits_save()
    }

    /// How long it may sleep after its last step, on its own clock.
    pub fn sleep(&self) -> Option<Duration> {
        let deadline = match &self.machine {
            Machine::Driver { driver, .. } => driver.deadline(),
            Machine::Gateway { gateway, .. } => gateway.deadline(),
            Machine::Replica { replica, .. } => replica.deadline(),
            Machine::Publisher(_) => return None,
        };
        let deadline = self.revising.as_ref().map_or(deadline, |it| it.deadline_or(deadline));
        Some(deadline - self.stepped.1.local)
    }
}

impl Machine {
    fn feed(&mut self, now: Now, input: Input) -> Option<Output> {
        match (self, input) {
            (Self::Driver { leaving_since, driver }, Input::Leave) => {
                driver.elector_mut().leave(now);
                leaving_since.get_or_insert(now.local);
            }
            (Self::Driver { driver, .. }, input) => return feed_driver(driver, now, input),
            (Self::Replica { replica, tickets }, Input::HangUp(call)) => {
                let (&ticket, _) = tickets.iter().find(|&(_, &asked)| asked == call)?;
                replica.handle_hang_up(now, ticket);
            }
            (Self::Replica { replica, tickets }, input) => {
                let (call, ticket) = feed_replica(replica, now, input)?;
                match ticket {
                    Ok(ticket) => assert_eq!(tickets.insert(ticket, call), None),
                    Err(error) => return Some(Output::Answer(call, Answer::Failed(error))),
                }
                return replica.status(now).surviving.then_some(Output::TakenBySurvivor(call));
            }
            (Self::Gateway { gateway, .. }, Input::Lease(from, message)) => {
                gateway.handle_message(now, from, message);
            }
            (Self::Gateway { gateway, .. }, Input::Leave) => gateway.leave(now),
            (Self::Gateway { gateway, .. }, Input::EpochSaved(fence)) => {
                gateway.handle_fence_saved(now, fence);
            }
            (Self::Publisher(publisher), Input::Points(from, message)) => {
                publisher.handle_message(now, from, message);
            }
            (Self::Publisher(publisher), Input::Readings(changed)) => {
                publisher.handle_scan(now, &changed);
            }
            (_, input) => unreachable!("{input:?} is not for a gateway"),
        }
        None
    }

    fn act(
        &mut self,
        t: Time,
        now: Now,
        field: Option<&mut Field>,
        revising: Option<&Revising>,
        outbox: &mut VecDeque<Output>,
    ) {
        match self {
            Self::Driver { driver, leaving_since } => {
                if driver.deadline() <= now.local {
                    driver.set_time_of_day(now.local, t - Time(0));
                    driver.handle_timeout(now);
                }
                outbox.extend(std::iter::from_fn(|| driver.poll_effect()).map(Output::Driver));
                let may_stop =
                    |since| now.local - since >= LONGEST_LEAVE || driver.elector().may_stop(now);
                outbox.extend(leaving_since.is_some_and(may_stop).then_some(Output::Exit));
            }
            Self::Gateway { gateway, inputs, rescans } => {
                // As in a real gateway, a move leaves before the devices are next read back.
                outbox.extend(std::iter::from_fn(|| gateway.poll_effect()).map(Output::Gateway));
                if outbox.iter().any(|it| matches!(it, Output::Gateway(GatewayEffect::Move(..)))) {
                    return;
                }
                let field = field.and_then(|field| {
                    let cut_short = field.devices.cut_short(now.local);
                    rescans.wants_scan(gateway.scan_is_due(now), cut_short).then_some(field)
                });
                let changed = field.map(|field| {
                    let (mut changed, findings) = field.scan(now.local);
                    if let Some(revising) = revising {
                        for it in changed.iter_mut() {
                            it.0 = revising.id_of(it.0);
                        }
                    }
                    inputs.update(&changed);
                    inputs.oldest = Some(now.local - field.sensors.lag);
                    for finding in findings {
                        gateway.handle_finding(now, finding);
                    }
                    gateway.handle_scan(now, t - Time(0), inputs);
                    Scanned {
                        changed,
                        needs_room: gateway.needs_room(),
                        is_hidden: !gateway.shows_sensors(now),
                    }
                });
                gateway.handle_timeout(now);
                outbox.extend(std::iter::from_fn(|| gateway.poll_effect()).map(Output::Gateway));
                outbox.extend(changed.map(Output::Readings));
                outbox.extend(gateway.may_stop(now).then_some(Output::Exit));
            }
            Self::Replica { replica, tickets } => {
                if replica.deadline() <= now.local {
                    replica.handle_timeout(now);
                }
                let effects = std::iter::from_fn(|| replica.poll_effect());
                outbox.extend(effects.map(|effect| answer_or_pass(effect, tickets)));
            }
            Self::Publisher(publisher) => {
                outbox.extend(publisher.poll_positions(now).cloned().map(Output::Positions));
                let sends = std::iter::from_fn(|| publisher.poll_effect());
                outbox.extend(
                    sends.map(|(to, message)| Output::Points(Effect::Send { to, message })),
                );
            }
        }
    }
}

fn feed_driver(driver: &mut Driver, now: Now, input: Input) -> Option<Output> {
    match input {
        Input::Lease(from, message) => driver.handle_message(now, from, message),
        Input::Notice(notice) => driver.handle_notice(now, notice),
        // The order may come at a time when there is nothing to hand over.
        Input::HandOver(to) => driver.elector_mut().hand_over(now, to).unwrap_or_default(),
        Input::AskToYield(writer, within) => {
            driver.elector_mut().ask_to_yield(writer, now.local + within)
        }
        Input::Drain => driver.elector_mut().set_drained(now, true),
        Input::AskToDrain(gateway) => driver.elector_mut().ask_to_drain(gateway, true),
        // The gateway may have restarted meanwhile.
        Input::Token(token) => {
            return driver.elector_mut().handle_token(now, token).err().map(Output::TokenRefused);
        }
        input => unreachable!("{input:?} is not for a driver"),
    }
    None
}

/// Returns a client's call with its ticket, if the input was one.
fn feed_replica(
    replica: &mut Replica,
    now: Now,
    input: Input,
) -> Option<(CallId, Result<Ticket, baton_points::Error>)> {
    match input {
        Input::Points(from, message) => replica.handle_message(now, from, message),
        Input::Request(request) => replica.handle_request(now, request),
        Input::Raisings(raisings) => replica.handle_raisings(now, &raisings),
        Input::Reader => replica.expect_reader(now),
        Input::Drain => replica.set_drained(now, true),
        Input::PointsSaved(result) => replica.handle_saved(now, result),
        Input::Write(call, write, stamps) => {
            return Some((call, replica.handle_write(now, *write, &stamps)));
        }
        Input::Force(force) => {
            let mut table = replica.forces().to_vec();
            table.retain(|it| it.subject != force.subject);
            table.extend(
                (force.span_ms > 0)
                    .then(|| baton_model::Force { id: replica.next_force_id(), ..*force }),
            );
            let note = baton_points::Note {
                signatures: Vec::new(),
                ledger: baton_points::Ledger::Changes,
                unix_ms: 0,
                body: Vec::new(),
            };
            return Some((CallId::UNHEEDED, replica.handle_forces(now, &table, None, note, None)));
        }
        Input::Act(call, Dose { id, pump, value, duration }, heard) => {
            let command = baton_points::Command { actuator: pump, value, duration };
            return Some((call, replica.handle_action(now, id, command, heard, None, None)));
        }
        input => unreachable!("{input:?} is not for a replica"),
    }
    None
}

fn answer_or_pass(effect: Effect, tickets: &mut BTreeMap<Ticket, CallId>) -> Output {
    let (ticket, answer) = match effect {
        Effect::Written(ticket, result) => (ticket, result.map(Answer::Written)),
        Effect::Acted(ticket, result) => (ticket, result.map(|it| Answer::Acted(it.outcome))),
        effect => return Output::Points(effect),
    };
    let call = tickets.remove(&ticket).expect("a ticket was answered twice");
    Output::Answer(call, answer.unwrap_or_else(Answer::Failed))
}
