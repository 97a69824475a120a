//! What a copy's point thread owns: the replica, and its ends of the queues to the other threads.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::Receiver;
use std::time::Duration;

use baton_line::Groundwork;
use baton_model::{CopyId, Line, LocalTime, NodeId, Now};
use baton_os::clock::SystemClock;
use baton_os::threads::Waker;
use baton_points::{Acted, Effect, Error, Notice, Replica, Request, Standing, Ticket, Written};
use tokio::sync::oneshot;

use super::drive_thread::{FromDrive, ToDrive, View};
use super::last_look::LastLook;
use super::point_log::PointLog;
use super::records::{Outgoing, Recorder};
use super::report::{Acknowledgements, Actuators, Adapters, History, KnownMarks, Metrics, events};
use super::start::Start;
use crate::node::{Live, Prepared, Reviser};
use crate::queue;
use crate::transport::{Payload, Transport};

/// The clients that wait for an answer. The replica bounds their number.
pub type Waiters<T> = BTreeMap<Ticket, oneshot::Sender<Result<T, Error>>>;

pub struct PointThread {
    pub line: Arc<Line>,
    /// The same, for the node's other threads.
    pub lines: Live<Line>,
    pub reviser: Reviser,
    pub has_run: Arc<AtomicBool>,
    pub me: CopyId,
    pub replica: Replica,
    pub transport: Transport,
    pub clock: SystemClock,
    pub waker: Waker,
    pub log: PointLog,
    pub to_drive: queue::Sender<ToDrive>,
    pub from_drive: queue::Receiver<FromDrive>,
    pub view: View,
    pub viewed_at: LocalTime,
    pub start: Start,
    pub last_look: LastLook,
    pub history: History,
    pub adapters: Adapters,
    pub writes: Waiters<Written>,
    pub actions: Waiters<Acted>,
    /// Those whose answer says no more than that it is done.
    pub awaited: Waiters<()>,
    pub metrics: Metrics,
    pub recorder: Recorder,
    pub from_recorder: Receiver<Outgoing>,
    pub acknowledgements: Acknowledgements,
    pub actuators: Actuators,
    pub known_marks: RefCell<KnownMarks>,
    /// When the sockets were last read.
    pub heard_at: LocalTime,
}

impl PointThread {
    /// Takes every waiting input, does all that follows, and says how long nothing more is due.
    pub fn turn(&mut self) -> Duration {
        self.hear_nodes();
        if let Some(result) = self.log.take_result() {
            self.replica.handle_saved(self.clock.now(), result);
        }
        let now = self.hear_drive_thread();
        while let Some(prepared) = self.reviser.poll() {
            match prepared {
                Prepared::Checked(revision) => self.replica.handle_checked(now, revision),
                Prepared::Adopted(line) => self.revise(now, line),
            }
        }
        if self.replica.deadline() <= now.local {
            self.replica.handle_timeout(now);
        }
        if self.start != Start::Over || self.last_look != LastLook::Done {
            self.advance_start(now);
        }
        self.perform_effects(now);
        self.send_records(now);
        self.to_drive.flush();
        if self.log.set_awaited(self.replica.awaits_save()) {
            return Duration::ZERO;
        }
        self.transport.patience(self.clock.now().local, self.replica.deadline())
    }

    /// Takes the messages that have come.
    pub fn hear_nodes(&mut self) {
        self.heard_at = self.clock.now().local;
        let payloads = self.transport.drain(self.heard_at);
        let now = self.clock.now();
        for (from, payload) in payloads {
            match (payload, from) {
                (Payload::Points(message), _) => self.replica.handle_message(now, from, message),
                (Payload::Telemetry(mut telemetry), NodeId::Gateway(gateway)) => {
                    let (positions, section) =
                        (std::mem::take(&mut telemetry.positions), self.line.section_of(gateway));
                    if self.writer_of(section) == gateway {
                        self.actuators.hear(&self.line, now.local, section, &positions);
                    }
                    self.metrics.gateways.hear(from, *telemetry);
                }
                (Payload::Records(message), NodeId::Copy(from)) => {
                    self.recorder.handle_message(from, message);
                }
                (Payload::Acknowledgements(all), NodeId::Copy(_)) => {
                    all.into_iter().for_each(|it| self.acknowledgements.take(now.local, it));
                }
                _ => {}
            }
        }
    }

    /// Sends something that wakes nobody, to one other copy or to all.
    pub fn post_to_copies(&mut self, now: Now, only: Option<CopyId>, payload: &Payload) {
        let is_meant = |&to: &CopyId| to != self.me && only.is_none_or(|only| only == to);
        for to in self.line.roster().copy_ids().filter(is_meant) {
            self.transport.post(now.local, to.into(), payload);
        }
    }

    /// Records can wait while a queue stands in the network. What is not sent now is fetched later.
    fn send_records(&mut self, now: Now) {
        while let Ok((to, message)) = self.from_recorder.try_recv() {
            if !self.replica.is_swamped() {
                self.post_to_copies(now, to, &Payload::Records(message));
            }
        }
    }

    /// Brings the view up to date, and returns the time. Whatever calls for a turn has woken us for it.
    pub fn hear_drive_thread(&mut self) -> Now {
        let now = self.clock.now();
        for news in self.from_drive.drain() {
            match news {
                FromDrive::Request(request) => {
                    if matches!(request, Request::Computed { .. }) {
                        let age = now.local - self.viewed_at;
                        let left = self.view.lease.lease_left.map(|left| left.saturating_sub(age));
                        self.metrics.count_cycle(left);
                    }
                    self.replica.handle_request(now, request);
                }
                FromDrive::Event(event) => events::report_lease(event, &self.line, &self.metrics),
                FromDrive::HolderHistory(gateway, history) if self.line.roster().has(gateway) => {
                    self.history.hear(&self.line, now.local, gateway, history);
                }
                FromDrive::HolderHistory(..) => {}
                FromDrive::View(view) => {
                    self.start.note_lease(&view.lease.readiness);
                    (self.view, self.viewed_at) = (view, now.local);
                }
                FromDrive::Reply(reply) => reply(),
            }
        }
        now
    }

    /// The replica tells the drive thread, once it has room for whatever that will compute.
    fn revise(&mut self, now: Now, line: Arc<Line>) {
        self.to_drive.post(ToDrive::Groundwork(Groundwork::new(&self.line, &line)));
        self.transport.handle_revision(line.clone());
        self.replica.handle_revision(now, line.clone());
        self.history.revise(&line);
        self.adapters.revise(&line);
        self.lines.store(line.clone());
        self.line = line;
    }

    fn advance_start(&mut self, now: Now) {
        let points = self.replica.status(now);
        self.start.note_points(now.local, points.standing, points.age);
        let (fit, has_looked) = (self.fitness(&points), self.replica.has_read_quorum());
        let settled = self.replica.settled_writes();
        if self.last_look.advance(now.local, fit, points.cut_off, has_looked, settled) {
            self.replica.begin_quorum_read(now);
        }
    }

    fn perform_effects(&mut self, now: Now) {
        while let Some(effect) = self.replica.poll_effect() {
            match effect {
                Effect::Send { to, message } => self.transport.send_points(now.local, to, message),
                Effect::Save(mut save) => {
                    let then_send = std::mem::take(&mut save.then_send);
                    self.log.save(save, self.transport.prepare(now.local, then_send));
                }
                // They matter only to the next cycle, and its scan will wake the drive thread.
                Effect::Notice(notice @ (Notice::Settings(_) | Notice::InTouch)) => {
                    self.to_drive.post(ToDrive::Notice(notice));
                }
                Effect::Notice(notice) => {
                    if notice == Notice::OldDisk {
                        self.log.handle_old_disk();
                    }
                    if notice == Notice::Standing(Standing::Serving) {
                        self.has_run.store(true, Ordering::Relaxed);
                    }
                    self.to_drive.send(ToDrive::Notice(notice));
                }
                Effect::Check(revision) => self.reviser.prepare(revision, false),
                Effect::Adopt(revision) => self.reviser.prepare(revision, true),
                Effect::Activated(ticket, result) | Effect::Current(ticket, result) => {
                    answer(&mut self.awaited, ticket, result)
                }
                Effect::Written(ticket, result) => answer(&mut self.writes, ticket, result),
                Effect::Acted(ticket, result) => answer(&mut self.actions, ticket, result),
                Effect::Event(event) => events::report_points(&event, &self.line, &self.metrics),
            }
        }
    }
}

fn answer<T>(waiters: &mut Waiters<T>, ticket: Ticket, result: Result<T, Error>) {
    // A client that has hung up is no concern of ours.
    drop(waiters.remove(&ticket).map(|waiter| waiter.send(result)));
}
