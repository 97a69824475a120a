//! A gateway's drive thread, which scans, takes commands, logs them and moves the actuators.

mod revising;

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;

use baton_control::Readout;
use baton_files::disk::{DataDir, EpochSaver};
use baton_line::{
    Gateway, GatewayEffect, Inputs, LoggedActions, Message, Reach, Record, Rescans, Standing,
};
use baton_model::{BootId, Epoch, GatewayId, Move, Now, PointId};
use baton_os::clock::{SystemClock, host_time, time_of_day};
use baton_os::random;
use baton_os::threads::Waker;
use baton_points::Scanned;

pub use self::revising::Revising;
use super::devices::Devices;
use super::leaving::Leaving;
use super::log::{self, Log};
use super::meter::Meter;
use super::newsline::{News, Newsline};
use super::outputs::Outputs;
use super::uncommanded::{Note, last_cycle, uncommanded_for};
use super::{logged_actions, logged_latches};
use crate::node::Node;
use crate::queue;
use crate::transport::{Telemetry, Transport};

pub struct DriveThread {
    pub node: Node,
    pub me: GatewayId,
    /// For the next life.
    pub readout: Readout,
    pub io: Devices,
    pub revising: Revising,
    pub transport: Transport,
    pub clock: SystemClock,
    pub waker: Waker,
    pub data: DataDir,
    pub fence_saver: EpochSaver,
    pub log_dir: PathBuf,
    pub scans: Newsline,
    pub leaving: Leaving,
    pub meter: Meter,
    pub telemetry: queue::Sender<Box<Telemetry>>,
}

/// What is lost when the gateway restarts.
struct Life {
    gateway: Gateway,
    log: Log,
    note: Note,
}

impl DriveThread {
    /// A command that cannot be logged must not move anything, and the machine that accepted it
    /// must not go on as if it had. So a failure of the log ends this life of the gateway, just as a
    /// crash would. The next begins, with a new boot id and in the safe state, when the log can be written again.
    pub fn run(mut self) {
        let mut inputs = Inputs::new(&self.node.line, self.me);
        let mut is_failing = false;
        loop {
            let Err(error) = self.begin_life(is_failing).and_then(|mut life| {
                is_failing = false;
                self.meter.note_log(false);
                let end = self.live(&mut life, &mut inputs);
                self.readout = life.gateway.readout().clone();
                self.revising.waiting = life.gateway.into_revisions();
                end
            });
            if !std::mem::replace(&mut is_failing, true) {
                tracing::error!(
                    "cannot write the log in {}: {error}; the outputs go to their safe state and \
                     take no commands until there is room",
                    self.log_dir.display()
                );
            }
            self.meter.note_log(true);
            self.io.order(|io| io.permit(None));
            // A partner may be driving them.
            let is_paired = self.node.line.partner(self.me).is_some();
            if !is_paired {
                self.io.order(|io| io.retreat(&self.node.line.safe_state(self.me)));
            }
            self.weigh_doubt_between_lives();
            self.leaving.allow();
            std::thread::sleep(self.node.line.timing.cycle);
            let changed = self.read_sensors(&mut inputs);
            // Only a life keeps track of which devices are lost.
            self.publish(
                Scanned { changed, needs_room: false, is_hidden: is_paired },
                std::iter::repeat(true),
            );
        }
    }

    fn begin_life(&mut self, is_safe: bool) -> io::Result<Life> {
        let (line, boot) = (self.node.line.clone(), BootId(random::number()));
        let fence = self.data.epoch_file.load();
        let actions = logged_actions::read(&self.log_dir)
            .unwrap_or_else(|| LoggedActions::of_no_log(fence == Some(Epoch::NONE)));
        let hold = line.timing.hold;
        let (note, noted) = Note::keep(self.data.notes_of_waiting(&line, self.me))?;
        let uncommanded = if is_safe { hold } else { uncommanded_for(&self.log_dir, noted, hold) };
        let log = Log::start(self.log_dir.clone(), line.clone(), self.me, boot, &actions)?;
        tracing::info!(fence = fence.map(|fence| fence.0), "gateway {} starts", self.node.name());
        let (notary, now) = (self.node.notary(), self.clock.now());
        let (ours, outputs) = ((line, self.readout.clone()), self.io.outputs());
        let mut gateway = Gateway::with_readout(
            ours,
            self.me,
            boot,
            self.data.epoch_file.load_own(),
            outputs,
            notary,
            now,
        );
        // Even a copied fence has an epoch that this gateway has seen. That of a new disk is none.
        let seen = fence.filter(|&fence| fence > baton_model::Epoch::NONE);
        if let Some(epoch) = seen.max(log::last_epoch_obeyed(&self.log_dir, &self.node.line)) {
            gateway.handle_logged(epoch);
        }
        gateway.handle_noted(baton_files::load::floor(&self.node.line_dir));
        if let Some(latches) = logged_latches::read(&self.log_dir, &self.node.line, self.me) {
            gateway.handle_logged_latches(latches);
        }
        if let Some(it) = last_cycle(&self.log_dir) {
            gateway.handle_last_command(it.age);
        }
        gateway.handle_logged_actions(now, actions);
        gateway.handle_uncommanded(uncommanded);
        Ok(Life { gateway, log, note })
    }

    fn live(&mut self, life: &mut Life, inputs: &mut Inputs) -> io::Result<Infallible> {
        let mut rescans = Rescans::default();
        loop {
            if let Some(fence) = self.fence_saver.take_saved() {
                self.decide(life, |gateway, now| gateway.handle_fence_saved(now, fence))?;
            }
            for (from, message) in self.transport.drain(self.clock.now().local) {
                match message {
                    Message::Parcel(parcel) => self.revising.courier.handle_parcel(from, parcel),
                    message => self
                        .decide(life, |gateway, now| gateway.handle_message(now, from, message))?,
                }
            }
            if rescans.wants_scan(life.gateway.scan_is_due(self.clock.now()), self.io.cut_short()) {
                let changed = self.read_sensors(inputs);
                let (mut findings, wall) = (Vec::new(), time_of_day());
                self.io.order(|io| findings.append(&mut io.take_findings()));
                self.decide(life, |gateway, now| {
                    for finding in findings {
                        gateway.handle_finding(now, finding);
                    }
                    gateway.handle_scan(now, wall, inputs);
                })?;
                let is_hidden = !life.gateway.shows_sensors(self.clock.now());
                let scanned = Scanned { changed, needs_room: life.gateway.needs_room(), is_hidden };
                self.publish(scanned, life.gateway.lost_actuators());
            }
            // The I/O may have settled, if only because a closing window withdrew its writes.
            self.decide(life, |_, _| {})?;
            if life.gateway.deadline() <= self.clock.now().local {
                self.decide(life, Gateway::handle_timeout)?;
            }
            if self.leaving.is_asked() {
                self.decide(life, Gateway::leave)?;
                if life.gateway.may_stop(self.clock.now()) {
                    self.leaving.allow();
                }
            }
            let deadline = self.tend_revisions(life, inputs)?;
            let patience = self.transport.patience(self.clock.now().local, deadline);
            self.transport.wait(&self.waker, patience);
        }
    }

    /// Gives the machine one input, and does all that follows from it before the next.
    fn decide(&mut self, life: &mut Life, input: impl FnOnce(&mut Gateway, Now)) -> io::Result<()> {
        // In this order, a stall between the two cannot make a timely command look late.
        let (t, now) = (host_time(), self.clock.now());
        // A write that has failed is settled, and its receipt must say that the device is lost.
        let is_settled = self.io.is_settled();
        if self.node.line.partner(self.me).is_some() {
            let (is_fresh, account) = (self.io.is_fresh(), self.io.account());
            life.gateway
                .handle_reach(now, Reach { is_fresh, account, write_time: self.io.write_time() });
        }
        life.gateway.handle_settled(now, is_settled);
        life.gateway.handle_moves(now, |position| {
            let Move { value, earliest, latest, stray } = self.io.last_move(position)?;
            let [earliest, latest] = [earliest, latest].map(|at| self.clock.time_of(at));
            let stray = stray.map(|(value, at)| (value, self.clock.time_of(at)));
            Some(Move { value, earliest, latest, stray })
        });
        input(&mut life.gateway, now);
        while let Some(effect) = life.gateway.poll_effect() {
            match effect {
                GatewayEffect::Log(record) => {
                    life.log.write(t, &record)?;
                    self.meter.count(now.local, &record);
                    match record {
                        Record::Cycle { .. } => life.note.end(),
                        Record::SafeState => {
                            self.io.is_retreating = true;
                            self.explain_any_doubt();
                        }
                        _ => {}
                    }
                }
                GatewayEffect::Permit(until) => {
                    let until = until.map(|until| self.clock.deadline(until));
                    self.io.order(|io| io.permit(until));
                }
                GatewayEffect::Move(outputs, only) => {
                    self.take_standing(Standing::Confirmed);
                    self.io.is_retreating = false;
                    self.io.order(|io| match only {
                        Some(only) => io.write_one(&outputs, only),
                        None => io.write(&outputs),
                    });
                }
                GatewayEffect::Retreat(moves) => self.io.order(|io| io.retreat(&moves)),
                GatewayEffect::Duty(duty) => self.take_duty(duty),
                GatewayEffect::Turn(turn) => self.io.take_turn(turn.epoch, turn.number),
                GatewayEffect::LimitRetreats(until) => {
                    self.io.order(|io| io.limit_retreats(self.clock.deadline(until)))
                }
                GatewayEffect::ShareConnections(sharing) => {
                    self.io.order(|io| io.share_connections(&sharing))
                }
                GatewayEffect::KeepConnections(until) => {
                    self.io.order(|io| io.keep_connections(self.clock.deadline(until)))
                }
                GatewayEffect::Send(to, message) => self.transport.send(now.local, to, &message),
                GatewayEffect::SaveFence(fence) => self.fence_saver.save(fence),
                GatewayEffect::Ready(floor) => tracing::info!(%floor, "taking commands"),
            }
        }
        Ok(())
    }

    fn read_sensors(&mut self, inputs: &mut Inputs) -> Vec<(PointId, f32)> {
        let mut changed = Vec::new();
        self.io.order(|io| io.scan(&mut changed));
        inputs.update(&changed);
        inputs.oldest = self.io.oldest_reading().map(|at| self.clock.time_of(at));
        changed
    }

    /// Ends a scan.
    fn publish(&mut self, scanned: Scanned, are_lost: impl Iterator<Item = bool>) {
        self.node.heartbeat.beat();
        let (now, keys) = (self.clock.now().local, self.transport.editions());
        if let Some(telemetry) = self.meter.report(now, keys, self.transport.obstructed_gateways())
        {
            let is_simulated = self.node.line.behind(self.me).devices.is_empty();
            self.telemetry.post(Box::new(Telemetry {
                is_simulated,
                faulty_devices: self.io.all_faults(),
                silences: self.transport.silences(now),
                ..telemetry
            }));
            self.telemetry.flush();
        }
        if let Some(leftovers) = self.io.leftovers(&self.node.line, now) {
            self.scans.send(News::Leftovers(leftovers));
        }
        if let Some(number) = self.io.question(now) {
            self.scans.send(News::AskLeftovers(number));
        }
        let outputs = self.io.outputs().iter().zip(are_lost);
        let percent =
            Vec::from_iter(outputs.map(|(&it, is_lost)| if is_lost { f32::NAN } else { it }));
        self.io.note_safe_state(&self.node.line, percent.iter().any(|it| it.is_nan()));
        self.io.note_shown(&self.node.line, |position| percent[position].is_nan());
        let outputs = Outputs { revision: self.node.line.revision, at: now, percent };
        self.scans.end_scan(now, scanned, outputs);
    }
}
