//! Doing what the machines ask for, as a real node would.

use std::time::Duration;

use baton_audit::{State, Time};
use baton_lease::Readiness;
use baton_line::{DriverEffect, GatewayEffect, Message, Record, Scan};
use baton_model::{CopyId, Epoch, GatewayId, NodeId};
use baton_points::{Effect, Notice, Standing};

use super::host::Process;
use super::{Event, World, trace};
use crate::network::up_to;
use crate::thread::{Input, Machine, Output};
use crate::{CallId, PUMP, Path, Plane, ms};

/// How often a sync that hangs or fails is looked at again.
const SYNC_RETRY: Duration = ms(20);

impl World {
    /// Looks at what a step has decided, before any of it is done.
    pub(super) fn inspect_step(&mut self, at: usize, plane: Plane) {
        let host = &mut self.hosts[at];
        let (NodeId::Copy(copy), Some(process)) = (host.node, &mut host.process) else { return };
        let thread = &process.threads[plane as usize];
        let Machine::Driver { driver, .. } = &thread.machine else { return };
        let now = thread.stepped.1;
        let mut has_command = false;
        for output in &thread.outbox {
            if let Output::Driver(DriverEffect::Trace(trace)) = output {
                self.judge.stepped(self.now, (**trace).clone());
            }
            if let Output::Driver(DriverEffect::Send(NodeId::Gateway(to), message)) = output
                && let Message::Heartbeat(heartbeat) = message
            {
                self.judge.turn_announced(*to, heartbeat.turn);
            }
            if let Output::Driver(DriverEffect::Send(_, message)) = output
                && let Message::Command(command) = message
            {
                self.judge.command_issued(self.now, (process.boot, now), command);
                has_command = true;
            }
        }
        let before = process.standing[plane as usize];
        let has_working_disk = !(host.faults.disk_is_stalled || host.faults.disk_is_full);
        let standing = match driver.elector().status(now).readiness {
            Readiness::Voting => Standing::Serving,
            // One sync must not excuse a whole takeover.
            Readiness::SavingCeiling if has_working_disk => before,
            _ => Standing::CatchingUp,
        };
        process.standing[plane as usize] = standing;
        if before != standing {
            self.report_state(copy, before, standing);
        }
        if has_command {
            self.reach(Path::CommandReady, copy.into());
        }
    }

    /// `decided` is when the thread read its clock for the step that asked for this.
    pub(super) fn perform(&mut self, at: usize, decided: Time, output: Output) {
        let node = self.hosts[at].node;
        let path = Path::of(&output);
        match (output, node) {
            (Output::Driver(effect), NodeId::Copy(copy)) => {
                self.perform_for_driver(copy, decided, effect)
            }
            (Output::Gateway(effect), NodeId::Gateway(gateway)) => {
                // A scan may have delivered the retreats that waited for a device.
                self.judge_devices(gateway);
                self.perform_for_gateway(gateway, decided, effect);
                self.judge_devices(gateway);
            }
            (Output::Points(effect), _) => self.perform_for_points(at, effect),
            (Output::Readings(changed), _) => {
                self.enqueue(at, Plane::Points, Input::Readings(changed));
                self.sync_positions(at);
            }
            (Output::Positions(positions), _) => {
                self.hosts[at].disk.positions_in_flight = Some(positions);
                self.sync_positions(at);
            }
            (Output::Courier(effect), _) => self.perform_for_courier(at, effect),
            (Output::Revision(news), _) => self.pass_on_revision(at, news),
            // Whoever applies a revision learns the outcome from the nodes.
            (Output::Answer(CallId(0), _), _) => return,
            (Output::Answer(crate::CallId::UNHEEDED, _), _) => {}
            (Output::Answer(call, answer), _) => {
                trace!(self, Story, Some(node), "answers {}: {answer:?}", call.0);
                self.judge.answered(self.now, call, answer);
            }
            (Output::TakenBySurvivor(call), _) => self.judge.taken_by_survivor(call),
            (Output::TokenRefused(why), NodeId::Copy(copy)) => {
                trace!(self, Story, Some(node), "refuses: {why}");
                self.history.refusals.push((self.now, copy, why));
            }
            (Output::Exit, _) => {
                trace!(self, Story, Some(node), "exits");
                self.stop(at);
            }
            (output, _) => unreachable!("{output:?} is not for {node:?}"),
        }
        if let Some(path) = path {
            self.reach(path, node);
        }
    }

    pub(super) fn finish_sync(&mut self, at: usize, plane: Plane) {
        let host = &mut self.hosts[at];
        let (node, faults) = (host.node, host.faults);
        // A failed write of an epoch is tried again until it succeeds. The replica retries its own.
        let must_wait = plane == Plane::Lease && faults.disk_is_full;
        if faults.disk_is_stalled || must_wait {
            return self.sync_after(at, plane, SYNC_RETRY);
        }
        let done = match plane {
            Plane::Lease => host.disk.finish_epoch().map(Input::EpochSaved),
            Plane::Points => host.disk.finish_points().map(Input::PointsSaved),
        };
        match &done {
            Some(Input::PointsSaved(Ok(()))) => {
                let then_send = host.disk.then_send.take();
                self.reach(Path::PointsSynced, node);
                if let Some((to, message)) = then_send {
                    self.send(at, to, Plane::Points, message, Input::Points);
                }
            }
            Some(Input::EpochSaved(_)) if matches!(node, NodeId::Gateway(_)) => {
                self.judge.disk_mended(node);
            }
            _ => {}
        }
        if let Some(done) = done {
            self.hand(at, plane, self.now, done);
        }
    }

    /// As a copy's status would have it: caught up only once both planes are.
    pub(crate) fn state_of(&self, copy: CopyId) -> State {
        let process = self.hosts[copy.index()].process.as_ref();
        process.map_or(State::CatchingUp, |Process { standing: [a, b], .. }| state(*a.min(b)))
    }

    /// Nothing is owed of a copy that says it is catching up, so only its disk or a reseed may make it say that again in one life.
    fn report_state(&mut self, copy: CopyId, before: Standing, after: Standing) {
        let host = &self.hosts[copy.index()];
        let has_cause =
            host.disk.was_damaged || host.faults.disk_is_stalled || host.faults.disk_is_full;
        if after == Standing::CatchingUp
            && before != after
            && !has_cause
            && !self.judge.has_seen_a_reseed()
        {
            self.judge.accuse(self.now, format!("relapse: {copy:?} is catching up again"));
        }
        let state = self.state_of(copy);
        trace!(self, Story, Some(copy.into()), "is {state:?}");
        self.judge.state_seen(self.now, copy, state);
    }

    fn perform_for_driver(&mut self, copy: CopyId, decided: Time, effect: DriverEffect) {
        let at = copy.index();
        match effect {
            DriverEffect::Send(to, message) => {
                self.send(at, to, Plane::Lease, message, Input::Lease)
            }
            // The judge saw it when it was decided.
            DriverEffect::Trace(_) => {}
            DriverEffect::HolderHistory(from, history) => {
                self.history.histories.insert((from, copy), history);
            }
            DriverEffect::Points(request) => {
                self.enqueue(at, Plane::Points, Input::Request(request));
            }
            DriverEffect::Event(event) => {
                trace!(self, Story, Some(self.hosts[at].node), "{event:?}");
                self.history.lease_events.push((decided, copy, event));
                if let baton_lease::Event::Elected(epoch, _) = event {
                    self.judge.elected(decided, epoch);
                }
            }
        }
    }

    fn perform_for_gateway(&mut self, gateway: GatewayId, decided: Time, effect: GatewayEffect) {
        let (at, node) = (self.position(gateway), gateway.into());
        self.perform_for_partner(gateway, &effect);
        match effect {
            GatewayEffect::Duty(_)
            | GatewayEffect::Turn(_)
            | GatewayEffect::LimitRetreats(_)
            | GatewayEffect::ShareConnections(_)
            | GatewayEffect::KeepConnections(_) => {}
            GatewayEffect::Send(to, message) => {
                if let Message::Lease(baton_lease::Message::Vote { .. }) = message {
                    self.reach(Path::Cosigned, node);
                }
                if let Message::Scan(Scan { sample, .. }) | Message::Inputs { sample, .. } =
                    &message
                {
                    self.judge.scan_sent(decided, gateway, sample);
                }
                if let Message::Beacon(report, _) = &message
                    && report.pair.is_some_and(|it| it.may_have_overlapped)
                {
                    self.judge.overlap_told(self.now, gateway);
                }
                self.send(at, to, Plane::Lease, message, Input::Lease);
            }
            GatewayEffect::SaveFence(fence) => self.save_epoch(at, fence),
            GatewayEffect::Move(outputs, _) => {
                let now = self.hosts[at].drive_time(self.now);
                self.field(gateway).devices.write(now, outputs);
            }
            GatewayEffect::Retreat(moves) => {
                let now = self.hosts[at].drive_time(self.now);
                let devices = &mut self.field(gateway).devices;
                let pump = devices.outputs[PUMP];
                devices.retreat(now, moves);
                // As real I/O does, so that the dose has its verdict at once.
                if devices.outputs[PUMP] != pump {
                    self.wake_after(at, Plane::Lease, Duration::ZERO);
                }
            }
            GatewayEffect::Permit(until) => self.field(gateway).devices.permit = until,
            GatewayEffect::Ready(fence) => {
                trace!(self, Story, Some(node), "is ready, with fence {fence}");
                if let Some(process) = &mut self.hosts[at].process {
                    process.standing[Plane::Lease as usize] = Standing::Serving;
                }
                if self.judge.damage_of(node).is_some() {
                    self.reach(Path::BlankGatewayReady, node);
                }
            }
            GatewayEffect::Log(record) => {
                let last = self.judge.last_accepted(gateway).map(|last| last.epoch);
                match record {
                    Record::Cycle { epoch, .. } if Some(epoch) == last => {
                        trace!(self, Messages, Some(node), "{record:?}");
                    }
                    _ => trace!(self, Story, Some(node), "{record:?}"),
                }
                if let Record::Cycle { epoch, .. } | Record::Hold { epoch, .. } = &record
                    && decided == self.now
                {
                    let others = self.line.roster().gateway_ids();
                    let awake =
                        others.filter(|&other| self.hosts[self.position(other)].is_up_to_date());
                    self.judge.check_windows(self.now, gateway, *epoch, &awake.collect::<Vec<_>>());
                }
                self.hosts[at].note_logged(decided, &record);
                self.history.log.push((decided, gateway, record.clone()));
                let field = self.hosts[at].field.as_ref().expect("every gateway has a field");
                self.judge.logged(decided, gateway, record, &field.devices);
            }
        }
    }

    fn see_points_standing(&mut self, at: usize) {
        let host = &mut self.hosts[at];
        let (NodeId::Copy(copy), Some(process)) = (host.node, &mut host.process) else { return };
        let thread = &process.threads[Plane::Points as usize];
        let Machine::Replica { replica, .. } = &thread.machine else { return };
        let standing = replica.status(thread.stepped.1).standing;
        let before = std::mem::replace(&mut process.standing[Plane::Points as usize], standing);
        self.report_state(copy, before, standing);
        // The first answer is the likeliest to be stale.
        self.read(copy);
    }

    fn perform_for_points(&mut self, at: usize, effect: Effect) {
        let node = self.hosts[at].node;
        match effect {
            Effect::Send { to, message } => {
                self.send(at, to, Plane::Points, message, Input::Points)
            }
            Effect::Save { save, then_send } => {
                self.hosts[at].disk.then_send = then_send;
                let earlier = self.hosts[at].disk.points_in_flight.replace(save);
                assert!(earlier.is_none(), "a replica began a save before the last had ended");
                self.begin_sync(at, Plane::Points);
            }
            Effect::Notice(notice) => {
                if let Notice::Standing(_) = notice {
                    self.see_points_standing(at);
                }
                self.note_notice(at, &notice);
                self.enqueue(at, Plane::Lease, Input::Notice(notice));
            }
            Effect::Event(event) => {
                trace!(self, Story, Some(node), "{event:?}");
                if event == baton_points::Event::Opened {
                    self.see_points_standing(at);
                }
                if let baton_points::Event::Misfit(from) = event
                    && self.roster().has(from)
                {
                    self.judge.accuse(self.now, format!("{node:?} took {from:?} for a misfit"));
                }
                if let NodeId::Copy(copy) = node {
                    self.history.point_events.push((self.now, copy, event));
                }
            }
            Effect::Revision { signed, .. } => self.prepare_revision(at, &signed),
            Effect::Recorded(_) | Effect::Unsaved(_) => {}
            Effect::Alarms(changes) => self.history.alarm_changes.extend(changes),
            Effect::Written(..) | Effect::Acted(..) => {
                unreachable!("answers have their own output")
            }
        }
    }

    /// Passes something to the node's other thread, in order.
    pub(super) fn enqueue(&mut self, at: usize, to: Plane, input: Input) {
        let lag = self.hosts[at].faults.queue_lag + Duration::from_micros(100);
        let time = self.now + up_to(lag, &mut self.rng);
        let Some(thread) = self.hosts[at].thread(to) else { return };
        thread.queue_tail = thread.queue_tail.max(time);
        let time = thread.queue_tail;
        self.hand(at, to, time, input);
    }

    /// Does what the log's leader does with its records once a second. Every holder's are taken to have reached it.
    pub fn tell_of_raisings(&mut self, copy: baton_model::CopyId) {
        let mut raisings = std::collections::BTreeMap::new();
        for change in self.history.alarm_changes.iter().filter(|change| !change.is_found) {
            let is_raising = change.state == baton_control::AlarmState::Unacknowledged as u8;
            match change.after_entry {
                Some(entry) if is_raising => raisings.insert(change.wording.name.clone(), entry),
                _ => raisings.remove(&change.wording.name),
            };
        }
        self.enqueue(self.position(copy), Plane::Points, Input::Raisings(raisings));
    }

    fn sync_positions(&mut self, at: usize) {
        let host = &mut self.hosts[at];
        let works = !host.faults.disk_is_stalled && !host.faults.disk_is_full;
        if let Some(positions) = host.disk.positions_in_flight.take_if(|_| works) {
            host.disk.positions = positions;
        }
    }

    fn save_epoch(&mut self, at: usize, epoch: Epoch) {
        let in_flight = &mut self.hosts[at].disk.epoch_in_flight;
        let is_idle = in_flight.is_none();
        *in_flight = Some(epoch).max(*in_flight);
        if is_idle {
            self.begin_sync(at, Plane::Lease);
        }
    }

    fn begin_sync(&mut self, at: usize, plane: Plane) {
        let span = up_to(self.setup.sync_time, &mut self.rng);
        self.sync_after(at, plane, span);
    }

    fn sync_after(&mut self, at: usize, plane: Plane, span: Duration) {
        if let Some(boot) = self.hosts[at].boot() {
            self.agenda.push(self.now + span, Event::Sync(at, plane, boot));
        }
    }
}

pub(super) fn state(standing: Standing) -> State {
    match standing {
        Standing::CatchingUp => State::CatchingUp,
        Standing::Serving => State::Serving,
    }
}
