//! Real I/O, over Modbus TCP.
//!
//! The `modbus` thread has a [`Link`] for each device. The drive thread leaves it orders and picks
//! up its reports through a [`Mailbox`], and never waits for it.

mod channels;
mod connection;
mod evidence;
mod knowledge;
mod link;
mod mailbox;
#[cfg(test)]
mod rack_tests;
mod refusals;
#[cfg(test)]
mod tests;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_model::modbus::Device;
use baton_model::{
    Deadline, DeviceFault, Finding, Found, GatewayId, Io, Leg, Line, Loop, Move, PointId, Target,
};
use baton_os::clock::{deadline_in, since};
use baton_os::threads::{self, Waker};

pub use self::connection::read_device;
use self::link::Link;
use self::mailbox::{Command, Mailbox, Orders, Output, Report, Retreat};

/// The share of `max_input_age_ms` for which a reading is good. The rest is for the way to the
/// holder and back, or a device that falls silent would get its whole gateway's commands rejected.
const GOOD_FOR: f32 = 0.8;

/// A gateway's devices, as its drive thread sees them.
pub struct Modbus {
    devices: Vec<Remote>,
    outputs: Vec<f32>,
    permit: Option<Deadline>,
    /// The number of the last command or retreat.
    last_order: u64,
    cycle: Duration,
    good_for: Duration,
    has_scanned: bool,
    findings: Vec<Finding>,
}

struct Remote {
    config: Arc<Device>,
    mailbox: Arc<Mailbox>,
    orders: Orders,
    /// What the last scan was told of the outputs, and what it made of each input.
    report: Arc<Report>,
    readings: Vec<f32>,
    /// For each block of inputs, whether control uses any.
    is_used: Vec<bool>,
    /// When the oldest of those was asked for that the last scan found good.
    oldest_reading: Option<Deadline>,
}

impl Modbus {
    /// `drive_waker` is woken when a write that outlasted its permit has ended, and when an
    /// actuator that takes actions has moved.
    pub fn start(
        line: &Line,
        gateway: GatewayId,
        drive_waker: &Waker,
        priority: Option<u8>,
    ) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let (ours, actuators) = (&line.gateways[gateway.index()], line.actuators_of(gateway));
        let position = |it: &Leg| it.actuator.index().checked_sub(ours.actuators.start.into());
        let modulated = line.loops.iter().flat_map(legs).filter_map(position).collect();
        let mut devices = Vec::new();
        for config in ours.devices.iter().cloned().map(Arc::new) {
            let _timers_are_its_own = runtime.enter();
            let mailbox = Arc::new(Mailbox::new(&config, drive_waker.clone())?);
            devices.push(Remote::new(config.clone(), mailbox.clone(), &ours.inputs));
            runtime.spawn(Link::new(config, actuators, &modulated, line.timing, mailbox)?.run());
        }
        threads::spawn_urgent("modbus", priority, move || {
            runtime.block_on(std::future::pending())
        })?;
        Ok(Self {
            findings: Vec::new(),
            devices,
            outputs: actuators.iter().map(|actuator| actuator.rest).collect(),
            permit: None,
            last_order: 0,
            cycle: line.timing.cycle,
            good_for: line.timing.max_input_age.mul_f32(GOOD_FOR),
            has_scanned: false,
        })
    }
}

fn legs(of: &Loop) -> &[Leg] {
    match &of.target {
        Target::Legs(legs) => legs,
        Target::Inner(_) => &[],
    }
}

impl Io for Modbus {
    fn scan(&mut self, changed: &mut Vec<(PointId, f32)>) {
        self.findings.clear();
        let is_first = !std::mem::replace(&mut self.has_scanned, true);
        for device in &mut self.devices {
            self.findings.extend(device.take_report());
            device.read(self.good_for, is_first, changed);
            for (&position, output) in &device.report.outputs {
                self.outputs[position] = output.last_move.value;
            }
            device.orders.next_scan = Some(deadline_in(self.cycle));
            device.mailbox.order(&device.orders);
        }
    }

    fn oldest_reading(&self) -> Option<Deadline> {
        self.devices.iter().filter_map(|device| device.oldest_reading).max_by_key(|&at| since(at))
    }

    /// As of the last scan. A device that has not been found yet is presumed to be at rest.
    fn outputs(&self) -> &[f32] {
        &self.outputs
    }

    fn write(&mut self, outputs: &[f32]) {
        let Some(until) = self.permit else { return };
        self.last_order += 1;
        let (number, outputs) = (self.last_order, Arc::<[f32]>::from(outputs));
        for Remote { mailbox, orders, report, .. } in &mut self.devices {
            // The command may be withdrawn, and a retreat that it agrees with must not go with it.
            orders.retreats.retain(|&position, retreat| outputs[position] == retreat.value);
            let (outputs, read_back) = (outputs.clone(), report.read_backs);
            orders.command =
                (read_back > 0).then_some(Command { number, outputs, until, read_back });
            mailbox.order(orders);
        }
    }

    fn permit(&mut self, until: Option<Deadline>) {
        self.permit = until;
        for device in self.devices.iter_mut().filter(|_| until.is_none()) {
            device.orders.command = None;
            device.mailbox.order(&device.orders);
        }
    }

    fn retreat(&mut self, moves: &[(usize, f32)]) {
        self.last_order += 1;
        let number = self.last_order;
        for Remote { config, mailbox, orders, .. } in &mut self.devices {
            let its_own =
                moves.iter().filter(|(at, _)| config.outputs.iter().any(|it| it.0 == *at));
            orders.retreats.extend(its_own.map(|&(at, value)| (at, Retreat { number, value })));
            mailbox.order(orders);
        }
    }

    /// A stop is not told until the device has shown it, so that a dose that runs on is never `done`.
    fn last_move(&self, position: usize) -> Option<Move<Deadline>> {
        let of = |device: &Remote| device.mailbox.report().outputs.get(&position).copied();
        let output = self.devices.iter().find_map(of)?;
        (!output.is_stopping).then_some(output.last_move)
    }

    fn is_settled(&self) -> bool {
        self.devices.iter().all(|device| device.mailbox.is_settled(&device.orders))
    }

    fn take_findings(&mut self) -> Vec<Finding> {
        std::mem::take(&mut self.findings)
    }

    fn faults(&self) -> Vec<(String, DeviceFault)> {
        let fault = |device: &Remote| Some((device.config.name.clone(), device.report.fault?));
        self.devices.iter().filter_map(fault).collect()
    }
}

impl Remote {
    /// `used` are the sensors that control reads, in order.
    fn new(config: Arc<Device>, mailbox: Arc<Mailbox>, used: &[PointId]) -> Self {
        let is_used = |(point, _): &(PointId, _)| used.binary_search(point).is_ok();
        Self {
            orders: Orders::default(),
            report: mailbox.report(),
            readings: vec![f32::NAN; config.inputs.len()],
            is_used: channels::blocks(&config.inputs)
                .map(|block| block.channels.iter().any(is_used))
                .collect(),
            oldest_reading: None,
            config,
            mailbox,
        }
    }

    /// Losses are told at every scan, since the gateway may have begun a life that has not heard.
    fn take_report(&mut self) -> Vec<Finding> {
        let before = std::mem::replace(&mut self.report, self.mailbox.report());
        let Report { read_backs, outputs, lost, .. } = &*self.report;
        let is_news =
            *read_backs != before.read_backs || before.lost.iter().any(|at| !lost.contains(at));
        let found = |(&position, output): (_, &Output)| Found {
            position,
            value: output.last_move.value,
            has_moved: output.upset_at > before.read_backs,
        };
        let found = is_news.then(|| Finding::Found(outputs.iter().map(found).collect()));
        found.into_iter().chain((!lost.is_empty()).then(|| Finding::Lost(lost.clone()))).collect()
    }

    fn read(&mut self, good_for: Duration, all: bool, changed: &mut Vec<(PointId, f32)>) {
        let (mut last, mut used) = (self.readings.iter_mut(), Vec::new());
        for (at, block) in channels::blocks(&self.config.inputs).enumerate() {
            let answer = self.mailbox.readings[at].load_full();
            let answer = answer.filter(|answer| since(answer.asked_at) <= good_for);
            used.extend(answer.as_ref().filter(|_| self.is_used[at]).map(|it| it.asked_at));
            for (n, (&(point, _), last)) in block.channels.iter().zip(&mut last).enumerate() {
                let reading = answer.as_ref().map_or(f32::NAN, |answer| answer.values[n]);
                if std::mem::replace(last, reading).to_bits() != reading.to_bits() || all {
                    changed.push((point, reading));
                }
            }
        }
        self.oldest_reading = used.into_iter().max_by_key(|&asked_at| since(asked_at));
    }
}
