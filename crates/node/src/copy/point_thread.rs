//! What a copy's point thread owns: the replica, and its ends of the queues to the other threads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_api::State;
use baton_lease::Status;
use baton_model::{BootId, CopyId, Line, LocalTime, NodeId, Now, Revision, Signed};
use baton_os::clock::SystemClock;
use baton_os::tcp;
use baton_os::threads::Waker;
use baton_points::{Acted, Effect, Error, Notice, Replica, Request, Ticket, Written};
use tokio::sync::oneshot;

use super::busy_host::BusyHost;
use super::change_log::RecordHealth;
use super::drive_thread::{FromDrive, ToDrive, View};
use super::last_look::LastLook;
use super::outputs::Outputs;
use super::point_log::PointLog;
use super::records::clock::hosts_ms;
use super::report::{Adapters, Ailments, Files, History, Impairment, Metrics, events};
use super::revising::Prepared;
use super::service::Client;
use super::start::Start;
use crate::queue;
use crate::revisions::{Offer, Reviser};
use crate::transport::{Payload, Transport};

/// A turn comes at least once a tick. After four without one, the thread has been stalled.
const LONGEST_IN_SOCKET: Duration = Duration::from_millis(400);

/// The clients that wait for an answer. The replica bounds their number.
pub type Waiters<T> = BTreeMap<Ticket, Waiter<T>>;

pub struct Waiter<T> {
    pub answer: oneshot::Sender<Result<T, Error>>,
    /// That of a write, which must not outlive it.
    pub client: Option<Arc<dyn Client>>,
}

pub struct PointThread {
    pub line: Arc<Line>,
    pub me: CopyId,
    pub replica: Replica,
    pub reviser: Reviser<Prepared>,
    /// The applied revision that it runs, if any, and what its file says.
    pub applied: Option<Arc<Signed>>,
    pub file: Arc<Revision>,
    pub transport: Transport,
    pub boot: BootId,
    /// When the sockets were last read.
    pub read_at: LocalTime,
    pub clock: SystemClock,
    pub waker: Waker,
    pub log: PointLog,
    pub host: BusyHost,
    pub to_drive: queue::Sender<ToDrive>,
    pub from_drive: queue::Receiver<FromDrive>,
    pub view: View,
    pub viewed_at: LocalTime,
    /// When the view last gave no reason to think that the holder goes without our vote.
    pub counted_at: LocalTime,
    pub start: Start,
    pub last_look: LastLook,
    /// When that began.
    pub looked_at: LocalTime,
    pub history: History,
    pub files: Files,
    pub tokens: super::token_courier::TokenCourier,
    pub outputs: Outputs,
    pub tallies: Option<super::report::tallies::Tallies>,
    /// What each copy, this one too, last said of being drained.
    pub drained: BTreeMap<NodeId, bool>,
    pub impairment: Impairment,
    pub ailments: Ailments,
    /// Kept by the thread that records changes.
    pub record_health: RecordHealth,
    pub records: super::records::Feed,
    pub adapters: Adapters,
    pub trips: super::trips::Trips,
    pub writes: Waiters<Written>,
    pub actions: Waiters<Acted>,
    pub metrics: Metrics,
}

impl PointThread {
    /// Takes every waiting input, does all that follows, and says how long nothing more is due.
    pub fn turn(&mut self) -> Duration {
        let (now, payloads) = self.receive();
        for (from, payload) in payloads {
            match payload {
                Payload::Points(message) => self.replica.handle_message(now, from, message),
                Payload::Telemetry(telemetry) => {
                    self.files.hear(from, telemetry.file_digest);
                    self.metrics.gateways.hear(from, *telemetry);
                }
                Payload::Presence(digest, is_drained, unix_ms, first_token) => {
                    if let NodeId::Copy(copy) = from {
                        self.records.clocks.hear(now.local, copy, unix_ms);
                        self.records.survivors.hear(copy, first_token);
                    }
                    self.files.hear(from, digest);
                    self.drained.insert(from, is_drained);
                }
                Payload::Outputs(it) => {
                    self.outputs.hear(&self.line, self.boot, now.local, from, it)
                }
                Payload::Leftovers(it) => self.files.hear_leftovers(&self.line, from, it),
                Payload::Ailments(it) => drop(self.ailments.insert(from, (now.local, it))),
                Payload::AskLeftovers(number) => {
                    if let Some(word) = self.files.last_leftovers(&self.line, from) {
                        self.transport.post(now.local, from, Payload::LastLeftovers(number, word));
                    }
                }
                Payload::AskOutputs(_) | Payload::LastLeftovers(..) => {}
                Payload::Tokens(parcel) => self.tokens.courier.handle_parcel(from, parcel),
                Payload::Records(parcel) => {
                    if let NodeId::Copy(from) = from {
                        self.hear_of_records(now.local, from, parcel);
                    }
                }
            }
        }
        self.tokens.run(now.local, &mut self.transport);
        self.ask_for_outputs(now.local);
        self.send_parcels_of_records(now.local);
        if let Some(result) = self.log.take_result() {
            self.replica.handle_saved(self.clock.now(), result);
        }
        let now = self.hear_drive_thread();
        if self.replica.deadline() <= now.local {
            self.replica.handle_timeout(now);
            // That is at least once a tick. A write's turns need not even look at these.
            self.send_presence(now.local);
            self.tend_records(now);
            self.trips.watch(&self.line, &self.replica, now);
            self.replica.set_host_busy(self.host.is_busy(now.local, &self.log));
            self.replica.set_short_of_cores(self.host.is_short_of_cores());
        }
        if self.start != Start::Over || self.last_look != LastLook::Done {
            self.advance_start(now);
        }
        self.drop_abandoned_writes(now);
        self.perform_effects(now);
        self.note_impairment(now);
        self.transport.send_posted(now.local);
        self.to_drive.flush();
        self.log.readers.retain(|(save, _)| self.replica.is_saving(*save));
        if self.log.set_awaited(self.replica.awaits_save()) {
            return Duration::ZERO;
        }
        self.to_drive
            .limit(self.transport.patience(self.clock.now().local, self.replica.deadline()))
    }

    /// The same for a reader, who is shown only what our disk has.
    pub fn turn_for_reader(&mut self) -> Duration {
        self.replica.expect_reader(self.clock.now());
        self.turn()
    }

    fn ask_for_outputs(&mut self, now: LocalTime) {
        for (gateway, question, is_urgent) in self.outputs.poll(&self.line, self.boot, now) {
            if is_urgent {
                self.transport.send(now, gateway.into(), &Payload::AskOutputs(question));
            } else {
                self.transport.post(now, gateway.into(), Payload::AskOutputs(question));
            }
        }
    }

    fn send_presence(&mut self, now: LocalTime) {
        let Some(digest) = self.files.poll(now) else { return };
        let is_drained = self.drained.get(&self.me.into()) == Some(&true);
        let first_token = self.records.survivors.first_token_of(self.me);
        let ailments = Payload::Ailments(self.own_ailments(now));
        for copy in self.line.roster().copy_ids().filter(|&copy| copy != self.me) {
            self.transport.post(
                now,
                copy.into(),
                Payload::Presence(digest, is_drained, hosts_ms(), first_token),
            );
            self.transport.post(now, copy.into(), ailments.clone());
        }
    }

    /// A client that has gone may be writing a newer value elsewhere. This comes after the last message and
    /// before the first poll, so that its old write cannot replace that value. Its task may not have run since it hung up.
    fn drop_abandoned_writes(&mut self, now: Now) {
        let mut gone = Vec::from_iter(
            self.writes.extract_if(.., |_, it| it.answer.is_closed()).map(|(ticket, _)| ticket),
        );
        let clients =
            self.writes.iter().filter_map(|(&ticket, it)| Some((ticket, it.client.as_ref()?)));
        let news = tcp::have_news(clients.clone().map(|(_, client)| client.socket()));
        for ((ticket, client), has_news) in clients.zip(news) {
            if client.has_hung_up(has_news) {
                gone.push(ticket);
            }
        }
        for ticket in gone {
            answer(&mut self.writes, ticket, Err(Error::NoMajority));
            self.replica.handle_hang_up(now, ticket);
        }
    }

    /// The messages that have arrived, and the time. Nothing says when one did, so after a stall all that
    /// lay in the sockets is thrown away, or it would pass for new. Any message may be lost.
    fn receive(&mut self) -> (Now, Vec<(NodeId, Payload)>) {
        let began = self.clock.now().local;
        let mut payloads = self.transport.drain_points(began);
        let now = self.clock.now();
        if now.local - std::mem::replace(&mut self.read_at, began) >= LONGEST_IN_SOCKET {
            payloads.clear();
            self.transport.discard_waiting();
            self.read_at = now.local;
        }
        (now, payloads)
    }

    /// Brings the view up to date, and returns the time. Whatever calls for a turn has woken us for it.
    pub fn hear_drive_thread(&mut self) -> Now {
        let (now, last_view) = (self.clock.now(), self.viewed_at);
        let mut ended_forces = Vec::new();
        for news in self.from_drive.drain() {
            match news {
                FromDrive::Request(request) => {
                    if matches!(request, Request::Computed { .. }) {
                        let age = now.local - self.viewed_at;
                        let left = self.view.lease.lease_left.map(|left| left.saturating_sub(age));
                        self.metrics.count_cycle(left);
                    }
                    if matches!(request, Request::Survive { .. }) {
                        self.last_look = LastLook::AFTER_A_TOKEN;
                        ended_forces.extend_from_slice(self.replica.forces());
                    }
                    self.replica.handle_request(now, request);
                }
                FromDrive::Event(event) => events::report_lease(event, &self.metrics),
                FromDrive::HolderHistory(gateway, history) => {
                    self.history.hear(now.local, gateway, history);
                }
                FromDrive::View(view) => {
                    self.start.note_lease(&view.lease.readiness);
                    let Status { holder, epoch, present, .. } = view.lease;
                    if holder.is_none() || epoch.is_token() || present.contains(self.me) {
                        self.counted_at = now.local;
                    }
                    if self.records.survivors.first_token_of(self.me).is_none() {
                        self.records.survivors.hear(self.me, view.lease.token_used);
                    }
                    (self.view, self.viewed_at) = (view, now.local);
                }
                FromDrive::Offer(offer) => self.reviser.offer(offer),
                FromDrive::Reply(reply) => reply(),
            }
        }
        self.record_ends_of_forces(now.local, &ended_forces);
        if self.viewed_at > last_view {
            self.note_commands(now, now.local - last_view);
        }
        now
    }

    fn advance_start(&mut self, now: Now) {
        let points = self.replica.status(now);
        self.start.note_points(now.local, points.standing, points.age);
        let (fit, has_looked) =
            (self.fitness(&points), self.replica.is_level_since(self.looked_at));
        let settled = points.position;
        // A look ends only once our disk has what it brought. One that has no readers yet may as well wait.
        let has_readers = self.last_look.state(fit) != State::CatchingUp;
        let is_disk_bad = points.disk_error.is_some() || points.is_disk_stalled;
        let is_hopeless =
            points.cut_off || !self.replica.is_in_touch(now) || (has_readers && is_disk_bad);
        if self.last_look.advance(now.local, fit, is_hopeless, has_looked, settled) {
            self.looked_at = now.local;
            self.replica.survey(now);
        }
    }

    fn perform_effects(&mut self, now: Now) {
        let mut conflicts = Vec::new();
        while let Some(effect) = self.replica.poll_effect() {
            match effect {
                Effect::Send { to, message } => self.transport.send_points(now.local, to, message),
                Effect::Save { save, then_send } => {
                    self.log.save(save, self.transport.prepare(now.local, then_send))
                }
                // It matters only to the next cycle, and that one's scan will wake the drive thread.
                Effect::Notice(notice @ (Notice::InTouch | Notice::Settings(_))) => {
                    self.to_drive.post(ToDrive::Notice(notice));
                }
                Effect::Notice(notice) => self.to_drive.send(ToDrive::Notice(notice)),
                Effect::Revision { number, signed } => {
                    self.reviser.offer(Offer { signed, logged: Some(number) })
                }
                Effect::Written(ticket, result) => answer(&mut self.writes, ticket, result),
                Effect::Acted(ticket, result) => answer(&mut self.actions, ticket, result),
                Effect::Recorded(recorded) => self.keep_record(&recorded),
                Effect::Alarms(changes) => self.record_alarms(now.local, changes),
                Effect::Unsaved(unsaved) => self.record_unsaved(now.local, &unsaved),
                Effect::Event(event) => {
                    if let baton_points::Event::Conflict { point, unsaved, saved } = event {
                        conflicts.push((point, unsaved, saved));
                    }
                    events::report_points(&event, &self.line, &self.metrics);
                }
            }
        }
        self.record_conflicts(now.local, &conflicts);
    }
}

fn answer<T>(waiters: &mut Waiters<T>, ticket: Ticket, result: Result<T, Error>) {
    // A client that has hung up is no concern of ours.
    drop(waiters.remove(&ticket).map(|waiter| waiter.answer.send(result)));
}
