//! One thread of one node: the loop that a real node runs around a protocol machine.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_audit::Time;
use baton_lease::{Pass, Token, TokenError};
use baton_line::{Driver, DriverEffect, Gateway, GatewayEffect, Inputs};
use baton_model::{
    Clock, CopyId, Epoch, GatewayId, Line, LocalTime, NodeId, Now, PointId, Revision, RevisionId,
    Stamp,
};
use baton_points::{Effect, KnownPositions, Notice, Publisher, Replica, Request, Ticket, Version};

use crate::field::Field;
use crate::judge::Dose;
use crate::network::{MOST_NODES, Reassembly};
use crate::{Answer, CallId, MajorityRead, Plane};

/// How long a node that was asked to stop tries to give its work away.
const LONGEST_LEAVE: Duration = Duration::from_secs(2);

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "most inputs are of the largest kind")]
pub(crate) enum Input {
    Lease(NodeId, baton_line::Message),
    Points(NodeId, baton_points::Message),
    Notice(Notice),
    Request(Request),
    Readings(Readings),
    EpochSaved(Epoch),
    PointsSaved(io::Result<()>),
    HandOver(Option<CopyId>),
    Prefer(GatewayId),
    Leave,
    Token(Token),
    Pass(Box<Pass>),
    Write(CallId, Vec<(PointId, f64)>, Vec<Option<Stamp>>),
    Act(CallId, Dose, Option<Stamp>),
    WriteIf(CallId, PointId, Version),
    MajorityRead(MajorityRead, PointId),
    Activate(Arc<Line>),
    Checked(Revision),
    Revision(Arc<Line>),
}

#[derive(Debug)]
pub(crate) enum Output {
    Driver(DriverEffect),
    Gateway(GatewayEffect),
    Points(Effect),
    Readings(Readings),
    Answer(CallId, Answer),
    TakenBySurvivor(CallId),
    TokenRefused(TokenError),
    Positions(KnownPositions),
    MajorityRead(MajorityRead, Option<(f64, Version)>),
    Activated(RevisionId, Result<(), baton_points::Error>),
    /// One of a gateway's threads has this revision, and passes it to the one on this plane.
    Revision(Plane, Arc<Line>),
    Exit,
}

/// What a gateway's drive thread tells its point thread of each scan.
#[derive(Debug)]
pub(crate) struct Readings {
    changed: Vec<(PointId, f32)>,
    needs_room: bool,
    is_writer: bool,
}

pub(crate) enum Machine {
    Driver {
        driver: Box<Driver>,
        leaving_since: Option<LocalTime>,
    },
    Gateway {
        gateway: Box<Gateway>,
        me: GatewayId,
        inputs: Inputs,
        leaving_since: Option<LocalTime>,
    },
    Replica {
        replica: Box<Replica>,
        tickets: BTreeMap<Ticket, CallId>,
        applies: BTreeMap<Ticket, RevisionId>,
        reads: BTreeMap<Ticket, (MajorityRead, PointId)>,
    },
    Publisher(Box<Publisher>),
}

pub(crate) struct Thread {
    pub machine: Machine,
    pub clock: Clock,
    /// By sender.
    pub reassembly: [Reassembly; MOST_NODES],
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
            clock: Clock::new(readings),
            reassembly: Default::default(),
            unread: Vec::new(),
            inbox: VecDeque::new(),
            outbox: VecDeque::new(),
            stepped: (t, Now::default()),
            wakes_at: Time::NEVER,
            queue_tail: t,
        }
    }

    /// Feeds the machine all that waits, then lets it do what is due.
    pub fn step(&mut self, t: Time, readings: [Duration; 2], field: Option<&mut Field>) {
        let now = self.clock.advance(readings);
        self.stepped = (t, now);
        if let (Machine::Gateway { gateway, .. }, Some(field)) = (&mut self.machine, &field) {
            gateway
                .handle_deliveries(|position, value| field.devices.has_delivered(position, value));
            gateway.handle_settled(now, field.devices.is_settled());
            gateway.handle_unreached(now, field.devices.unreached());
        }
        for input in self.unread.drain(..).chain(self.inbox.drain(..)) {
            self.outbox.extend(self.machine.feed(now, input));
        }
        self.machine.act(t, now, field, &mut self.outbox);
    }

    /// How long it may sleep after its last step, on its own clock.
    pub fn sleep(&self) -> Option<Duration> {
        let deadline = match &self.machine {
            Machine::Driver { driver, .. } => driver.deadline(),
            Machine::Gateway { gateway, .. } => gateway.deadline(),
            Machine::Replica { replica, .. } => replica.deadline(),
            Machine::Publisher(_) => return None,
        };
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
            (Self::Replica { replica, applies, .. }, Input::Activate(line)) => {
                let id = line.revision.id();
                let follows = line
                    .revision
                    .contents()
                    .is_ok_and(|it| it.parent == replica.line().revision.id());
                let ticket = follows.then(|| {
                    replica.check_nodes(&line).map_err(|_| baton_points::Error::Busy)?;
                    replica.handle_activate(now, line.revision.clone())
                });
                match ticket.unwrap_or(Err(baton_points::Error::Overtaken)) {
                    Ok(ticket) => drop(applies.insert(ticket, id)),
                    Err(error) => return Some(Output::Activated(id, Err(error))),
                }
            }
            // A real node has no key for it.
            (Self::Replica { replica, .. }, Input::Points(from, _))
                if !replica.line().has(from) => {}
            (Self::Replica { replica, reads, .. }, Input::MajorityRead(read, point)) => {
                match replica.handle_majority_read(now, &[point]) {
                    Ok(ticket) => drop(reads.insert(ticket, (read, point))),
                    Err(_) => return Some(Output::MajorityRead(read, None)),
                }
            }
            (Self::Replica { replica, tickets, .. }, input) => {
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
            (Self::Gateway { gateway, leaving_since, .. }, Input::Leave) => {
                gateway.leave(now);
                leaving_since.get_or_insert(now.local);
            }
            (Self::Gateway { gateway, .. }, Input::EpochSaved(fence)) => {
                gateway.handle_fence_saved(fence);
            }
            (Self::Publisher(publisher), Input::Points(from, message)) => {
                publisher.handle_message(now, from, message);
            }
            (Self::Gateway { gateway, .. }, Input::Revision(line)) => {
                let is_news = gateway.handle_revision(now, line.clone());
                return is_news.then_some(Output::Revision(Plane::Points, line));
            }
            (Self::Publisher(publisher), Input::Revision(line)) => {
                return publisher
                    .handle_revision(&line)
                    .then_some(Output::Revision(Plane::Lease, line));
            }
            (Self::Publisher(publisher), Input::Readings(readings)) => {
                readings.publish(publisher, now)
            }
            (_, input) => unreachable!("{input:?} is not for a gateway"),
        }
        None
    }

    fn act(&mut self, t: Time, now: Now, field: Option<&mut Field>, outbox: &mut VecDeque<Output>) {
        match self {
            Self::Driver { driver, leaving_since } => {
                if driver.deadline() <= now.local {
                    driver.handle_timeout(now);
                }
                outbox.extend(std::iter::from_fn(|| driver.poll_effect()).map(Output::Driver));
                let may_stop =
                    |since| now.local - since >= LONGEST_LEAVE || driver.elector().may_stop(now);
                outbox.extend(leaving_since.is_some_and(may_stop).then_some(Output::Exit));
            }
            Self::Gateway { gateway, me, inputs, leaving_since } => {
                // As in a real gateway, a move leaves before the devices are next read back.
                outbox.extend(std::iter::from_fn(|| gateway.poll_effect()).map(Output::Gateway));
                let mut must_wait = false;
                for output in &*outbox {
                    if let Output::Gateway(GatewayEffect::Revise(line)) = output {
                        inputs.revise(line, *me);
                    }
                    must_wait |= matches!(
                        output,
                        Output::Gateway(GatewayEffect::Move(_) | GatewayEffect::Revise(_))
                    );
                }
                if must_wait {
                    return;
                }
                let field = field.filter(|_| gateway.scan_is_due(now));
                let changed = field.map(|field| scan(gateway, inputs, field, t, now));
                gateway.handle_timeout(now);
                outbox.extend(std::iter::from_fn(|| gateway.poll_effect()).map(Output::Gateway));
                outbox.extend(changed.map(|it| Output::Readings(Readings::of(gateway, it, now))));
                let may_stop = |since| now.local - since >= LONGEST_LEAVE || gateway.may_stop();
                outbox.extend(leaving_since.is_some_and(may_stop).then_some(Output::Exit));
            }
            Self::Replica { replica, tickets, applies, reads } => {
                if replica.deadline() <= now.local {
                    replica.handle_timeout(now);
                }
                let effects: Vec<_> = std::iter::from_fn(|| replica.poll_effect()).collect();
                outbox.extend(effects.into_iter().map(|effect| match effect {
                    Effect::Current(ticket, result) => {
                        let (read, point) = reads[&ticket];
                        let shown = result.and_then(|()| replica.read(now, &[point])).ok();
                        Output::MajorityRead(
                            read,
                            shown.map(|it| {
                                it[0].value.zip(it[0].version).expect("a majority has a value")
                            }),
                        )
                    }
                    Effect::Activated(ticket, result) => {
                        Output::Activated(applies[&ticket], result)
                    }
                    effect => answer_or_pass(effect, tickets),
                }));
            }
            Self::Publisher(publisher) => {
                outbox.extend(publisher.poll_positions(now).cloned().map(Output::Positions));
                outbox.extend(publisher.poll_revision().map(Effect::Adopt).map(Output::Points));
                let sends = std::iter::from_fn(|| publisher.poll_effect());
                outbox.extend(
                    sends.map(|(to, message)| Output::Points(Effect::Send { to, message })),
                );
            }
        }
    }
}

impl Readings {
    fn of(gateway: &Gateway, changed: Vec<(PointId, f32)>, now: Now) -> Self {
        Self {
            changed,
            needs_room: gateway.needs_room(now.local),
            is_writer: gateway.is_writer(now.local),
        }
    }

    fn publish(self, publisher: &mut Publisher, now: Now) {
        publisher.make_room(self.needs_room);
        if self.is_writer {
            publisher.handle_writing();
        }
        publisher.handle_scan(now, &self.changed);
    }
}

/// Returns the readings that changed.
fn scan(
    gateway: &mut Gateway,
    inputs: &mut Inputs,
    field: &mut Field,
    t: Time,
    now: Now,
) -> Vec<(PointId, f32)> {
    let (changed, findings) = field.scan();
    inputs.update(&changed);
    findings.into_iter().for_each(|finding| gateway.handle_finding(finding));
    gateway.handle_scan(now, t - Time(0), inputs);
    changed
}

fn feed_driver(driver: &mut Driver, now: Now, input: Input) -> Option<Output> {
    match input {
        Input::Lease(from, message) => driver.handle_message(now, from, message),
        Input::Notice(notice) => driver.handle_notice(now, notice),
        Input::EpochSaved(ceiling) => driver.handle_ceiling_saved(now, ceiling),
        // The order may come at a time when there is nothing to hand over.
        Input::HandOver(to) => driver.elector_mut().hand_over(now, to).unwrap_or_default(),
        Input::Prefer(gateway) => driver.elector_mut().prefer_writer(now, gateway),
        // The gateway may have restarted meanwhile.
        Input::Pass(pass) => driver.elector_mut().handle_pass(now, *pass).unwrap_or_default(),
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
        Input::Checked(revision) => replica.handle_checked(now, revision),
        Input::Revision(line) => replica.handle_revision(now, line),
        Input::PointsSaved(result) => replica.handle_saved(now, result),
        Input::Write(call, batch, stamps) => {
            return Some((call, replica.handle_write(now, batch, &stamps)));
        }
        Input::WriteIf(call, point, version) => {
            let (batch, expected) = (vec![(point, call.value())], vec![(point, version)]);
            return Some((call, replica.handle_conditional_write(now, batch, expected, &[])));
        }
        Input::Act(call, Dose { id, pump, value, duration }, stamp) => {
            // No revision of a simulated line moves its pumps.
            let pump = baton_model::ActuatorKey(pump.0);
            return Some((call, replica.handle_action(now, id, pump, value, duration, stamp)));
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
