//! A gateway's drive thread, which scans, takes commands, logs them and moves the actuators.

use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use baton_files::disk::{DataDir, EpochSaver};
use baton_line::{Gateway, GatewayEffect, Inputs};
use baton_model::{BootId, GatewayId, Io, Line, Now};
use baton_os::clock::{SystemClock, host_time, time_of_day};
use baton_os::random;
use baton_os::threads::Waker;

use super::log::{self, Log};
use super::logged_actions;
use super::meter::Meter;
use super::point_thread::Changed;
use super::standing::Standing;
use crate::node::{Node, Reviser};
use crate::queue;
use crate::transport::{Positions, Telemetry, Transport};

pub struct DriveThread {
    pub node: Node,
    pub me: GatewayId,
    /// The revision that the I/O is of, and the latest that we have taken from the point thread.
    pub line: Arc<Line>,
    pub newest: Arc<Line>,
    pub reviser: Reviser,
    pub has_run: Arc<AtomicBool>,
    pub standing: Standing,
    pub io: Box<dyn Io + Send>,
    pub inputs: Inputs,
    pub transport: Transport,
    pub clock: SystemClock,
    pub waker: Waker,
    pub data: DataDir,
    pub fence_saver: EpochSaver,
    pub log_dir: PathBuf,
    pub scans: queue::Sender<Changed>,
    /// Tells the point thread to send no displayed values for now.
    pub needs_room: Arc<AtomicBool>,
    pub meter: Meter,
    pub telemetry: queue::Sender<Box<Telemetry>>,
}

/// What is lost when the gateway restarts.
struct Life {
    gateway: Gateway,
    log: Log,
}

impl DriveThread {
    /// A command that cannot be logged must not move anything, and the machine that accepted it
    /// must not go on as if it had. So a failure of the log ends this life of the gateway, just as a
    /// crash would. The next begins, with a new boot id, when the log can be written again.
    pub fn run(mut self) {
        let mut is_failing = false;
        loop {
            let Err(error) = self.begin_life().and_then(|mut life| {
                is_failing = false;
                self.live(&mut life)
            });
            if !std::mem::replace(&mut is_failing, true) {
                tracing::error!(
                    "cannot write the log in {}: {error}; the outputs go to their safe state and \
                     take no commands until there is room",
                    self.log_dir.display()
                );
                self.needs_room.store(false, Ordering::Relaxed);
                self.io.permit(None);
                // Behind a pair the devices are the partner's to command, or else the watchdogs'.
                if self.line.partner(self.me).is_none() {
                    self.io.retreat(&self.line.safe_state(self.me));
                }
            }
            std::thread::sleep(self.line.timing.cycle);
            let changed = self.read_sensors();
            self.publish(None, changed);
        }
    }

    fn begin_life(&mut self) -> io::Result<Life> {
        let (line, boot) = (self.line.clone(), BootId(random::number()));
        let actions = logged_actions::read(&self.log_dir);
        let log = Log::start(self.log_dir.clone(), line.clone(), self.me, boot, &actions)?;
        let fence = self.data.epoch_file.load();
        tracing::info!(fence = fence.map(|fence| fence.0), "gateway {} starts", self.node.name());
        let (notary, now) = (self.node.notary(), self.clock.now());
        let mut gateway = Gateway::new(line, self.me, boot, fence, self.io.outputs(), notary, now);
        if let Some(epoch) = log::last_epoch_obeyed(&self.log_dir) {
            gateway.handle_logged(epoch);
        }
        gateway.handle_logged_revision(log::last_revision_obeyed(&self.log_dir));
        gateway.handle_revision(now, self.newest.clone());
        actions.into_iter().for_each(|action| gateway.handle_logged_action(action));
        Ok(Life { gateway, log })
    }

    fn live(&mut self, life: &mut Life) -> io::Result<Infallible> {
        loop {
            self.reviser.publish();
            if !Arc::ptr_eq(&self.node.lines.load(), &self.newest) {
                let line = self.node.lines.load_full();
                self.newest = line.clone();
                self.transport.handle_revision(line.clone());
                life.log.learn_names(line.clone());
                self.decide(life, |gateway, now| _ = gateway.handle_revision(now, line))?;
            }
            if let Some(fence) = self.fence_saver.take_saved() {
                life.gateway.handle_fence_saved(fence);
            }
            for (from, message) in self.transport.drain(self.clock.now().local) {
                self.decide(life, |gateway, now| gateway.handle_message(now, from, message))?;
            }
            if life.gateway.scan_is_due(self.clock.now()) {
                let changed = self.read_sensors();
                self.io.take_findings().into_iter().for_each(|f| life.gateway.handle_finding(f));
                let wall = time_of_day();
                let inputs = self.inputs.clone();
                self.decide(life, |gateway, now| gateway.handle_scan(now, wall, &inputs))?;
                let needs_room = life.gateway.needs_room(self.clock.now().local);
                self.needs_room.store(needs_room, Ordering::Relaxed);
                self.publish(Some(&life.gateway), changed);
            }
            // The I/O may have settled, if only because a closing window withdrew its writes.
            let (unreached, standing) = (self.io.unreached(), self.standing.clone());
            self.decide(life, |gateway, now| {
                gateway.handle_unreached(now, unreached);
                standing.exchange(gateway, now);
            })?;
            if life.gateway.is_spare() {
                self.meter.stand_by();
            }
            if life.gateway.deadline() <= self.clock.now().local {
                self.decide(life, Gateway::handle_timeout)?;
            }
            let patience = self.transport.patience(self.clock.now().local, life.gateway.deadline());
            self.waker.wait(self.transport.sockets(), patience);
        }
    }

    /// Gives the machine one input, and does all that follows from it before the next.
    fn decide(&mut self, life: &mut Life, input: impl FnOnce(&mut Gateway, Now)) -> io::Result<()> {
        // In this order, a stall between the two cannot make a timely command look late.
        let (t, now) = (host_time(), self.clock.now());
        life.gateway.handle_deliveries(|position, value| self.io.has_delivered(position, value));
        life.gateway.handle_settled(now, self.io.is_settled());
        input(&mut life.gateway, now);
        while let Some(effect) = life.gateway.poll_effect() {
            match effect {
                GatewayEffect::Log(record) => {
                    life.log.write(t, &record)?;
                    self.meter.count(now.local, &record);
                }
                GatewayEffect::Permit(until) => {
                    self.io.permit(until.map(|until| self.clock.deadline(until)));
                }
                GatewayEffect::Move(outputs) => self.io.write(&outputs),
                // Writing the log may have stalled us since the gateway decided.
                GatewayEffect::Retreat(_, Some(by)) if self.clock.now().local >= by => {}
                GatewayEffect::Retreat(moves, _) => self.io.retreat(&moves),
                GatewayEffect::Send(to, message) => self.transport.send(now.local, to, &message),
                GatewayEffect::SaveFence(fence) => self.fence_saver.save(fence),
                GatewayEffect::Ready(fence) => {
                    self.has_run.store(true, Ordering::Relaxed);
                    tracing::info!(%fence, "taking commands");
                }
                GatewayEffect::Adopt(revision) => self.reviser.prepare(revision, true),
                GatewayEffect::Revise(line) => {
                    self.revise_io(line.clone());
                    life.log.revise(t, line)?;
                }
            }
        }
        Ok(())
    }

    /// It fails only for want of threads or descriptors, and a new process is then the remedy.
    fn revise_io(&mut self, line: Arc<Line>) {
        if self.is_simulated(&line) == self.is_simulated(&self.line) {
            self.io.revise(&line, self.me).expect("the devices can be opened");
        } else {
            let io = super::open_io(&self.node, &line, self.me, &self.waker);
            self.io = io.expect("the devices can be opened");
        }
        self.inputs.revise(&line, self.me);
        self.line = line;
    }

    fn is_simulated(&self, line: &Line) -> bool {
        line.gateways[line.section_of(self.me).index()].devices.is_empty()
    }

    fn read_sensors(&mut self) -> Changed {
        let mut changed = Vec::new();
        self.io.scan(&mut changed);
        self.inputs.update(&changed);
        changed
    }

    /// Ends a scan.
    fn publish(&mut self, gateway: Option<&Gateway>, changed: Changed) {
        self.node.heartbeat.beat();
        if let Some(telemetry) =
            self.meter.report(self.clock.now().local, self.transport.editions())
        {
            let is_simulated = self.is_simulated(&self.line);
            let actuators = self.line.actuators_of(self.line.section_of(self.me));
            let positions =
                |it: &Gateway| Positions::new(actuators, self.io.outputs(), &it.lost_actuators());
            self.telemetry.post(Box::new(Telemetry {
                positions: gateway.map(positions).unwrap_or_default(),
                is_simulated,
                silences: self.transport.silences(self.clock.now().local),
                faulty_devices: self.io.faults(),
                ..telemetry
            }));
            self.telemetry.flush();
        }
        self.scans.send(changed);
        self.scans.flush();
    }
}
