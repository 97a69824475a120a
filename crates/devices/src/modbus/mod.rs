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
mod retired;
mod server;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use baton_model::modbus::Device;
use baton_model::{
    Deadline, DeviceFault, Finding, Found, GatewayId, Io, Leg, Line, Loop, Move, PointId, Target,
    Timing,
};
use baton_os::clock::{deadline_in, moment, since};
use baton_os::threads::{self, Waker, Wakeups};
use tokio::runtime::{Builder, Handle};

use self::connection::Connection;
pub use self::connection::read_device;
use self::link::Link;
use self::mailbox::{Command, Mailbox, Orders, Output, Report, Retreat};
use self::retired::Retirement;
pub use self::retired::{DrivenDevice, driven_devices};
use self::server::Servers;

/// A device takes a timer, and a socket unless it shares one.
const FILES_FOR_A_DEVICE: usize = 2;
/// A gateway's own sockets, logs and wakers take about half of these.
const OTHER_FILES: usize = 128;
/// A device is slow once this many scans have found a reading too old, with no long spell between
/// them. A lost request or a stall of the gateway accounts for fewer.
const MOST_LATE_SCANS: u32 = 5;
const LATE_SCANS_APART: Duration = Duration::from_secs(5);

/// A gateway's devices, as its drive thread sees them.
pub struct Modbus {
    devices: Vec<Remote>,
    /// By position: which of the devices has each actuator.
    owners: BTreeMap<usize, usize>,
    outputs: Vec<f32>,
    permit: Option<Deadline>,
    /// The number of the last command or retreat.
    last_order: u64,
    /// So many of the devices have been seen settled since the last command, and so still are.
    settled: Cell<usize>,
    timing: Timing,
    has_scanned: bool,
    findings: Vec<Finding>,
    /// Tells the `modbus` thread that some mailbox has new orders.
    waker: Waker,
    runtime: Handle,
    servers: Servers,
    retirements: Vec<Arc<Retirement>>,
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
    /// How many scans have lately found a reading too old, with nothing else amiss, and when the last did.
    late_scans: Option<(u32, Deadline)>,
}

impl Modbus {
    /// `drive_waker` is woken when a write that outlasted its permit has ended, and when an
    /// actuator that takes actions has moved.
    pub fn start(
        line: &Line,
        gateway: GatewayId,
        drive_waker: &Waker,
        priority: Option<u8>,
    ) -> Result<Self> {
        let (ours, actuators) = (&line.gateways[gateway.index()], line.actuators_of(gateway));
        reserve_files(ours.devices.len())?;
        let runtime = Builder::new_current_thread().enable_io().build()?;
        let (handle, servers) = (runtime.handle().clone(), Servers::new(&ours.devices));
        let _timers_are_its_own = handle.enter();
        let position = |it: &Leg| it.actuator.index().checked_sub(ours.actuators.start.into());
        let modulated = line.loops.iter().flat_map(legs).filter_map(position).collect();
        let (mut devices, mut owners) = (Vec::new(), BTreeMap::new());
        for config in ours.devices.iter().cloned().map(Arc::new) {
            let mailbox = Arc::new(Mailbox::new(&config, drive_waker.clone()));
            let connection = Connection::new(config.clone(), servers.of(&config))?;
            owners.extend(config.outputs.iter().map(|&(position, _)| (position, devices.len())));
            devices.push(Remote::new(config.clone(), mailbox.clone(), &ours.inputs));
            runtime.spawn(
                Link::new(config, actuators, &modulated, line.timing, mailbox).run(connection),
            );
        }
        let (waker, mailboxes) = (Waker::new()?, devices.iter().map(|it| it.mailbox.clone()));
        let passing_on = pass_on_orders(Wakeups::new(waker.clone())?, mailboxes.collect());
        threads::spawn_urgent("modbus", priority, move || runtime.block_on(passing_on))?;
        Ok(Self {
            findings: Vec::new(),
            devices,
            owners,
            outputs: actuators.iter().map(|actuator| actuator.rest).collect(),
            permit: None,
            last_order: 0,
            settled: Cell::new(0),
            timing: line.timing,
            has_scanned: false,
            waker,
            runtime: handle.clone(),
            servers,
            retirements: Vec::new(),
        })
    }

    /// Gives outputs that have left the map their safe values, and calls `on_end` once nothing more can be done.
    ///
    /// That is called on the `modbus` thread, so it must not block.
    pub fn retire(
        &mut self,
        left: DrivenDevice,
        on_end: impl FnOnce() + Send + 'static,
    ) -> Result<()> {
        let mut devices = self.devices.iter().map(|device| &device.config);
        let stays = devices.find(|it| (it.address, it.unit_id) == (left.address, left.unit_id));
        let device = stays.cloned().unwrap_or_else(|| Arc::new(left.device()));
        let _timers_are_its_own = self.runtime.enter();
        let connection = Connection::new(device.clone(), self.servers.of(&device))?;
        let retirement = Arc::new(Retirement::new(left, stays.is_some(), self.timing));
        self.retirements.push(retirement.clone());
        self.runtime.spawn(async move {
            retirement.run(connection).await;
            on_end();
        });
        Ok(())
    }

    fn command(&mut self, devices: Range<usize>, outputs: &[f32]) {
        let Some(until) = self.permit else { return };
        self.last_order += 1;
        self.settled.set(self.settled.get().min(devices.start));
        let (number, outputs) = (self.last_order, Arc::<[f32]>::from(outputs));
        for Remote { mailbox, orders, report, .. } in &mut self.devices[devices] {
            // The command may be withdrawn, and a retreat that it agrees with must not go with it.
            orders.retreats.retain(|&position, retreat| outputs[position] == retreat.value);
            let (outputs, read_back) = (outputs.clone(), report.read_backs);
            orders.command =
                (read_back > 0).then_some(Command { number, outputs, until, read_back });
            mailbox.order(orders);
        }
        self.waker.wake();
    }
}

/// With too few, the first to fail might be the log's next file, long after the start.
fn reserve_files(devices: usize) -> Result<()> {
    let (needed, allowed) =
        (devices * FILES_FOR_A_DEVICE + OTHER_FILES, baton_os::raise_file_limit()?);
    ensure!(
        needed as u64 <= allowed,
        "its devices take up to {needed} open files, and this process may have {allowed}; \
         raise its hard limit (`ulimit -Hn`, or LimitNOFILE in its unit)"
    );
    Ok(())
}

/// So the drive thread makes one system call for all its devices, and shares no lock with them.
async fn pass_on_orders(wakeups: Wakeups, mailboxes: Vec<Arc<Mailbox>>) {
    loop {
        wakeups.wait().await;
        mailboxes.iter().for_each(|mailbox| mailbox.news.notify_one());
    }
}

fn legs(of: &Loop) -> &[Leg] {
    match &of.target {
        Target::Legs(legs) => legs,
        Target::Inner(_) | Target::Followers(_) | Target::Selector(_) => &[],
    }
}

impl Io for Modbus {
    fn scan(&mut self, changed: &mut Vec<(PointId, f32)>) {
        self.findings.clear();
        let is_first = !std::mem::replace(&mut self.has_scanned, true);
        let mut lost = Vec::new();
        for device in &mut self.devices {
            self.findings.extend(device.take_report());
            lost.extend(&device.report.lost);
            device.read(self.timing.max_input_age, is_first, changed);
            for (&position, output) in &device.report.outputs {
                self.outputs[position] = output.last_move.value;
            }
            device.orders.next_scan = Some(deadline_in(self.timing.cycle));
            device.mailbox.order(&device.orders);
        }
        // Losses are told at every scan, since the gateway may have begun a life that has not heard.
        self.findings.extend((!lost.is_empty()).then_some(Finding::Lost(lost)));
        self.waker.wake();
    }

    fn oldest_reading(&self) -> Option<Deadline> {
        self.devices.iter().filter_map(|device| device.oldest_reading).max_by_key(|&at| since(at))
    }

    /// As of the last scan. A device that has not been found yet is presumed to be at rest.
    fn outputs(&self) -> &[f32] {
        &self.outputs
    }

    fn write(&mut self, outputs: &[f32]) {
        self.command(0..self.devices.len(), outputs);
    }

    fn write_one(&mut self, outputs: &[f32], position: usize) {
        if let Some(&owner) = self.owners.get(&position) {
            self.command(owner..owner + 1, outputs);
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
        let mut concerned = BTreeSet::new();
        for &(position, value) in moves {
            let Some(&owner) = self.owners.get(&position) else { continue };
            self.devices[owner].orders.retreats.insert(position, Retreat { number, value });
            concerned.insert(owner);
        }
        concerned
            .into_iter()
            .map(|at| &self.devices[at])
            .for_each(|it| it.mailbox.order(&it.orders));
        self.waker.wake();
    }

    /// A stop is not told until the device has shown it, so that a dose that runs on is never `done`.
    fn last_move(&self, position: usize) -> Option<Move<Deadline>> {
        let output = self.devices[*self.owners.get(&position)?].mailbox.output(position)?;
        (!output.is_stopping).then_some(output.last_move)
    }

    fn is_settled(&self) -> bool {
        let others = self.devices[self.settled.get()..].iter();
        let more = others.take_while(|device| device.mailbox.is_settled(&device.orders)).count();
        self.settled.set(self.settled.get() + more);
        self.settled.get() == self.devices.len()
    }

    fn take_findings(&mut self) -> Vec<Finding> {
        std::mem::take(&mut self.findings)
    }

    fn faults(&self) -> Vec<(String, DeviceFault)> {
        let fault = |device: &Remote| Some((device.config.name.clone(), device.fault()?));
        let retiring = self.retirements.iter().filter_map(|it| it.fault());
        // A device's own fault is the later entry, and stands.
        let faults: BTreeMap<_, _> =
            retiring.chain(self.devices.iter().filter_map(fault)).collect();
        faults.into_iter().collect()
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
            is_used: channels::inputs(&config)
                .map(|block| block.channels.iter().any(is_used))
                .collect(),
            oldest_reading: None,
            late_scans: None,
            config,
            mailbox,
        }
    }

    fn fault(&self) -> Option<DeviceFault> {
        let is_slow = self.late_scans.is_some_and(|(count, _)| count >= MOST_LATE_SCANS);
        self.report.fault.or(is_slow.then_some(DeviceFault::Slow))
    }

    /// Says where the outputs stand, if they have been read back or one has come into reach.
    fn take_report(&mut self) -> Option<Finding> {
        let before = std::mem::replace(&mut self.report, self.mailbox.report());
        let Report { read_backs, outputs, lost, .. } = &*self.report;
        let is_news = *read_backs != before.read_backs || !before.lost.is_subset(lost);
        let found = |(&position, output): (_, &Output)| Found {
            position,
            value: output.last_move.value,
            has_moved: output.upset_at > before.read_backs,
        };
        is_news.then(|| Finding::Found(outputs.iter().map(found).collect()))
    }

    fn read(&mut self, max_input_age: Duration, all: bool, changed: &mut Vec<(PointId, f32)>) {
        let (mut last, mut used, mut is_late) = (self.readings.iter_mut(), Vec::new(), false);
        let good_for = self.config.good_for(max_input_age);
        for (at, block) in channels::inputs(&self.config).enumerate() {
            let mut answer = self.mailbox.readings[at].load_full();
            is_late |= answer.take_if(|answer| since(answer.asked_at) > good_for).is_some();
            used.extend(answer.as_ref().filter(|_| self.is_used[at]).map(|it| it.asked_at));
            for (n, (&(point, _), last)) in block.channels.iter().zip(&mut last).enumerate() {
                let reading = answer.as_ref().map_or(f32::NAN, |answer| answer.values[n]);
                if std::mem::replace(last, reading).to_bits() != reading.to_bits() || all {
                    changed.push((point, reading));
                }
            }
        }
        self.oldest_reading = used.into_iter().max_by_key(|&asked_at| since(asked_at));
        self.late_scans
            .take_if(|(_, last)| self.report.fault.is_some() || since(*last) > LATE_SCANS_APART);
        if is_late {
            let before = self.late_scans.map_or(0, |(count, _)| count);
            self.late_scans = Some((before.saturating_add(1), moment()));
        }
    }
}
