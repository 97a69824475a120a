//! Real I/O, over Modbus TCP and RTU.
//!
//! The `modbus` thread has a [`Link`] for each device. The drive thread leaves it orders and picks
//! up its reports through a [`Mailbox`], and never waits for it.

mod by_position;
mod channels;
mod connection;
mod evidence;
mod frames;
mod heartbeat;
mod held_writes;
mod inspection;
mod knowledge;
mod laps;
mod link;
mod mailbox;
#[cfg(test)]
mod rack_tests;
mod readings;
mod refusals;
mod remote;
mod retired;
mod revision;
mod serial;
mod server;
mod stream;
#[cfg(test)]
mod tests;

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use arc_swap::ArcSwap;
use baton_model::modbus::{Device, Place};
use baton_model::{
    Account, Deadline, DeviceFault, Duty, Epoch, Finding, GatewayId, Io, Leg, Line, Loop, Move,
    PointId, Sharing, Target, Timing, stands_safe,
};
use baton_os::clock::{deadline_in, left_until, moment, since};
use baton_os::threads::{self, Waker, Wakeups};
use baton_os::tripwire::DeadMansSwitch;
use tokio::runtime::{Builder, Handle};

use self::by_position::ByPosition;
use self::connection::Connection;
pub use self::connection::read_device;
pub use self::heartbeat::Beat;
pub use self::inspection::is_in_its_safe_state;
use self::link::Link;
use self::mailbox::{Command, Mailbox, Orders, Pairing, Retreat, Warrant};
use self::remote::Remote;
use self::retired::Retirement;
pub use self::retired::{Debt, DrivenDevice, Seen, driven_devices};
use self::server::{Caller, Servers};

/// A device takes a timer, and a socket that is open twice, unless it shares one.
const FILES_FOR_A_DEVICE: usize = 3;
/// A pair's socket has an outbox.
const MORE_FILES_BEHIND_A_PAIR: usize = 1;
/// A gateway's own sockets, logs and wakers take about half of these.
const OTHER_FILES: usize = 128;
/// How often an uncalled spare tries a device that answers.
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// For how many times `hold_ms` a confirmation lasts. That leaves as long again for the safe state.
const CONFIRMED_FOR_HOLDS: u32 = 2;
/// A spare that tries a device's only connection leaves the scans between to the writer.
const RETRY_EVERY_CYCLES: u32 = 3;
/// For how many times `hold_ms` a watchdog is left to starve, which is ample for one of about `hold_ms`.
const STARVE_FOR_HOLDS: u32 = 2;

/// A gateway's devices, as its drive thread sees them.
pub struct Modbus {
    devices: Vec<Remote>,
    /// By position: which of the devices has each actuator.
    owners: ByPosition<usize>,
    outputs: Vec<f32>,
    /// By position: the safe value of each actuator that a phase times.
    feeds: BTreeMap<usize, f32>,
    permit: Option<Deadline>,
    /// The number of the last command or retreat.
    last_order: u64,
    /// So many of the devices have been seen settled since the last command, and so still are.
    settled: Cell<usize>,
    timing: Timing,
    pairing: Option<Pairing>,
    findings: Vec<Finding>,
    /// Tells the `modbus` thread that some mailbox has new orders.
    waker: Waker,
    runtime: Handle,
    servers: Servers,
    retirements: Vec<Arc<Retirement>>,
    /// Those of the last revision's links, which may have been writing as it ended.
    former: Vec<Arc<Mailbox>>,
    /// The units that were silent as the last revision ended.
    were_silent: Vec<(Place, u8)>,
    /// All that the `modbus` thread passes orders on to.
    mailboxes: Arc<ArcSwap<Vec<Arc<Mailbox>>>>,
    drive_waker: Waker,
    warrant: Warrant,
    has_dead_mans_switch: bool,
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
        let mut modbus = Self::silent(line, gateway, drive_waker, priority)?;
        modbus.confirm();
        Ok(modbus)
    }

    /// The same, but no device hears anything, and all orders wait, until [`Self::confirm`] or [`Self::watch`].
    pub fn silent(
        line: &Line,
        gateway: GatewayId,
        drive_waker: &Waker,
        priority: Option<u8>,
    ) -> Result<Self> {
        let (configs, caller) = routes(line, gateway);
        check_the_host(&configs, caller)?;
        let runtime = Builder::new_current_thread().enable_io().build()?;
        let mut modbus = Self {
            findings: Vec::new(),
            devices: Vec::new(),
            owners: ByPosition::default(),
            outputs: Vec::new(),
            feeds: BTreeMap::new(),
            permit: None,
            last_order: 0,
            settled: Cell::new(0),
            timing: line.timing,
            pairing: caller.is_paired.then(Pairing::of_a_spare),
            waker: Waker::new()?,
            runtime: runtime.handle().clone(),
            servers: Servers::new(&configs, caller),
            retirements: Vec::new(),
            former: Vec::new(),
            were_silent: Vec::new(),
            mailboxes: Arc::default(),
            drive_waker: drive_waker.clone(),
            warrant: Warrant::None,
            has_dead_mans_switch: false,
        };
        for (link, connection) in modbus.map(line, gateway, configs, &[])? {
            runtime.spawn(link.run(connection));
        }
        let wakeups = {
            let _timers_are_its_own = runtime.enter();
            Wakeups::new(modbus.waker.clone())?
        };
        let passing_on = pass_on_orders(wakeups, modbus.mailboxes.clone());
        threads::spawn_urgent("modbus", priority, move || runtime.block_on(passing_on))?;
        Ok(modbus)
    }

    /// The devices are known to be this gateway's, under this map. Each command says the same.
    pub fn confirm(&mut self) {
        self.give_warrant(self.confirmation());
    }

    /// They may be. So they are read, and retreats are made unless another writer shows.
    /// An earlier life was last commanded so long `ago`.
    pub fn watch(&mut self, ago: Duration) {
        let runs_until = deadline_in((self.timing.hold * CONFIRMED_FOR_HOLDS).saturating_sub(ago));
        self.give_warrant(Warrant::Unconfirmed { runs_until });
    }

    /// They are not, and hear nothing more.
    pub fn fall_silent(&mut self) {
        self.give_warrant(Warrant::None);
    }

    fn confirmation(&self) -> Warrant {
        Warrant::Until(deadline_in(self.timing.hold * CONFIRMED_FOR_HOLDS))
    }

    fn give_warrant(&mut self, warrant: Warrant) {
        for Remote { mailbox, orders, .. } in &mut self.devices {
            orders.warrant = warrant.clone();
            mailbox.order(orders);
        }
        self.warrant = warrant;
        self.waker.wake();
    }

    /// Takes these for its devices, and gives a link for each that has yet to run.
    /// The `former` ones hold up their neighbours for as long as they are owed safe values.
    fn map(
        &mut self,
        line: &Line,
        gateway: GatewayId,
        configs: Vec<Arc<Device>>,
        former: &[Device],
    ) -> Result<Vec<(Link, Connection)>> {
        let (ours, actuators) = (line.behind(gateway), line.actuators_of(line.section_of(gateway)));
        let _timers_are_its_own = self.runtime.enter();
        let position = |it: &Leg| it.actuator.index().checked_sub(ours.actuators.start.into());
        let modulated = line.loops.iter().flat_map(legs).filter_map(position).collect();
        (self.devices, self.owners, self.timing) = (Vec::new(), ByPosition::default(), line.timing);
        self.outputs = actuators.iter().map(|actuator| actuator.rest).collect();
        self.feeds = feeds_of(line, gateway);
        let (stops, mut links) = (line.stops_behind(gateway), Vec::new());
        for (config, as_filed) in configs.into_iter().zip(&ours.devices) {
            let pause_among = |all| as_filed.longest_pause(all, line.timing.cycle);
            let times = (line.timing, pause_among(&ours.devices).max(pause_among(former)));
            let (mailbox, readings) = Mailbox::new(&config, &ours.inputs, self.drive_waker.clone());
            let connection =
                Connection::new(config.clone(), self.servers.of(&config, self.servers.caller))?;
            for &(position, _) in &config.outputs {
                self.owners.insert(position, links.len());
            }
            let orders = Orders {
                pairing: self.pairing,
                warrant: self.warrant.clone(),
                ..Orders::default()
            };
            self.devices.push(Remote::new(config.clone(), mailbox.clone(), readings, orders));
            links.push((
                Link::new(config, (actuators, &stops), &modulated, times, mailbox),
                connection,
            ));
        }
        self.list_mailboxes();
        let may_keep_a_partner_out =
            self.pairing.is_some() && self.devices.iter().any(|it| it.config.has_one_connection);
        if may_keep_a_partner_out && !std::mem::replace(&mut self.has_dead_mans_switch, true) {
            self.runtime.spawn(let_go_if_frozen(self.mailboxes.clone(), self.timing));
        }
        Ok(links)
    }

    fn list_mailboxes(&self) {
        let mailboxes = self.devices.iter().map(|it| &it.mailbox).chain(&self.former);
        self.mailboxes.store(Arc::new(mailboxes.chain(self.retiring()).cloned().collect()));
    }

    fn retiring(&self) -> impl Iterator<Item = &Arc<Mailbox>> {
        self.retirements.iter().filter_map(|it| it.permits.as_ref())
    }

    fn permit_retirements(&self, command: Option<Command>) {
        let orders = Orders { command, pairing: self.pairing, ..Orders::default() };
        for it in self.retiring() {
            it.order(&orders);
        }
    }

    /// Gives outputs that have left the map of `line` their safe values, whenever that is due.
    pub fn retire(&mut self, line: &Line, gateway: GatewayId, debt: Arc<Debt>) -> Result<()> {
        let (left, mut filed) = (debt.left.device(), line.behind(gateway).devices.iter());
        let stays = filed.position(|it| (&it.address, it.unit_id) == (&left.address, left.unit_id));
        let (mut gone, caller) = routes_to(std::slice::from_ref(&left), line, gateway);
        let device = stays.map_or(gone.remove(0), |at| self.devices[at].config.clone());
        let _timers_are_its_own = self.runtime.enter();
        let mut connection = Connection::new(device.clone(), self.servers.of(&device, caller))?;
        if self.were_silent.contains(&(device.address.clone(), device.unit_id)) {
            connection.presume_dead();
        }
        let permits = self.pairing.map(|_| Mailbox::new(&left, &[], self.drive_waker.clone()).0);
        let retirement =
            Arc::new(Retirement::new(debt, device.turn, stays.is_some(), self.timing, permits));
        self.retirements.push(retirement.clone());
        self.list_mailboxes();
        let former = self.former.clone();
        self.runtime.spawn(async move {
            // The last command of an earlier revision must not land on top of the safe value.
            while former.iter().any(|it| it.is_writing()) {
                connection.timer.sleep(Duration::from_millis(1)).await;
            }
            retirement.run(connection).await;
        });
        Ok(())
    }

    fn command(&mut self, devices: Range<usize>, outputs: &[f32]) {
        let Some(until) = self.permit else { return };
        (self.last_order, self.warrant) = (self.last_order + 1, self.confirmation());
        self.settled.set(self.settled.get().min(devices.start));
        let (number, outputs) = (self.last_order, Arc::<[f32]>::from(outputs));
        for Remote { config, mailbox, orders, report, .. } in &mut self.devices[devices] {
            // The command may be withdrawn, and a retreat that it agrees with must not go with it.
            orders.retreats.retain(|&position, retreat| outputs[position] == retreat.value);
            let (outputs, read_back) = (outputs.clone(), report.read_backs);
            // A pair's holder waits to hear that a command has settled, which a dead device must not put off.
            // Nor do its permits allow for the timeout of one that is only read.
            let takes_it =
                orders.pairing.is_none() || config.is_written() && mailbox.report().is_reached;
            let command = Command { number, outputs, given_at: moment(), until, read_back };
            orders.command = (read_back > 0 && takes_it).then_some(command);
            orders.warrant = self.warrant.clone();
            mailbox.order(orders);
        }
        let command = Command { number, outputs, given_at: moment(), until, read_back: 0 };
        self.permit_retirements(Some(command));
        self.waker.wake();
    }

    /// Those whose devices have missed a request, or have yet to acknowledge that they are to open or to shut.
    fn unconfirmed_feeds(&self) -> Vec<usize> {
        let mut positions = Vec::new();
        for (&position, &safe) in &self.feeds {
            let Some(&owner) = self.owners.get(position) else { continue };
            let Remote { report, orders, .. } = &self.devices[owner];
            let is_shut = stands_safe(self.outputs[position], safe);
            let is_on_its_way =
                orders.command.is_some() && stands_safe(orders.wanted(position), safe) != is_shut;
            if is_on_its_way || !report.is_reached {
                positions.push(position);
            }
        }
        positions
    }

    fn change_pairing(&mut self, change: impl FnOnce(&mut Pairing)) {
        let Some(pairing) = &mut self.pairing else { return };
        let before = pairing.tenure();
        change(pairing);
        let is_over = pairing.tenure() != before;
        for Remote { mailbox, orders, .. } in &mut self.devices {
            orders.command.take_if(|_| is_over);
            orders.pairing = self.pairing;
            mailbox.order(orders);
        }
        if is_over {
            self.permit_retirements(None);
        }
    }

    fn duty(&self) -> Option<Duty> {
        self.pairing.map(|pairing| pairing.duty)
    }
}

/// A gateway's devices as it reaches them. On two networks, the second gateway of a pair uses the second.
fn routes(line: &Line, gateway: GatewayId) -> (Vec<Arc<Device>>, Caller) {
    routes_to(&line.behind(gateway).devices, line, gateway)
}

fn routes_to(devices: &[Device], line: &Line, gateway: GatewayId) -> (Vec<Arc<Device>>, Caller) {
    let ours = line.lease_port_of(gateway.into());
    let is_second = line.section_of(gateway) != gateway;
    let is_apart = is_second && devices.iter().any(|device| device.second_address.is_some());
    let second = if is_apart { ours.second_address() } else { None };
    let address = second.or(Some(ours.first().ip()));
    let reached =
        |device: Device| Arc::new(if is_second { device.for_a_partner() } else { device });
    let caller = Caller { address, is_paired: line.partner(gateway).is_some() };
    (devices.iter().cloned().map(reached).collect(), caller)
}

fn check_the_host(devices: &[Arc<Device>], caller: Caller) -> Result<()> {
    if caller.is_paired {
        held_writes::check_the_freezer(devices)?;
    }
    reserve_files(devices.len(), caller)
}

/// With too few, the first to fail might be the log's next file, long after the start.
fn reserve_files(devices: usize, caller: Caller) -> Result<()> {
    let more = if caller.is_paired { MORE_FILES_BEHIND_A_PAIR } else { 0 };
    let for_devices = devices * (FILES_FOR_A_DEVICE + more);
    let (needed, allowed) = (for_devices + OTHER_FILES, baton_os::raise_file_limit()?);
    ensure!(
        needed as u64 <= allowed,
        "its devices take up to {needed} open files, and this process may have {allowed}; \
         raise its hard limit (`ulimit -Hn`, or LimitNOFILE in its unit)"
    );
    Ok(())
}

/// So the drive thread makes one system call for all its devices, and shares no lock with them.
async fn pass_on_orders(wakeups: Wakeups, mailboxes: Arc<ArcSwap<Vec<Arc<Mailbox>>>>) {
    loop {
        wakeups.wait().await;
        for mailbox in mailboxes.load().iter() {
            mailbox.news.notify_one();
        }
    }
}

/// A frozen gateway cannot hang up. So while it has a device's only connection, the kernel is to end it when it should have.
/// With no spare that would only lengthen the gap. One may yet come, so it is ended once the watchdogs have tripped anyway.
async fn let_go_if_frozen(mailboxes: Arc<ArcSwap<Vec<Arc<Mailbox>>>>, timing: Timing) {
    let (switch, mut timer) =
        match DeadMansSwitch::new().and_then(|it| Ok((it, threads::Timer::new()?))) {
            Ok(both) => both,
            Err(error) => {
                return tracing::error!(
                    "if it freezes, it may keep its partner from a device: {error}"
                );
            }
        };
    loop {
        let all = mailboxes.load_full();
        let keeper = all.iter().find(|it| it.report().keeps_a_partner_out);
        switch
            .hold(keeper.and_then(|it| it.orders().pairing).map(|it| longest_freeze(it, &timing)));
        timer.sleep(timing.cycle).await;
    }
}

fn longest_freeze(pairing: Pairing, timing: &Timing) -> Duration {
    let kept_for = left_until(pairing.connects_until).max(timing.connection_kept_for());
    kept_for + if pairing.is_irreplaceable { timing.hold * STARVE_FOR_HOLDS } else { timing.cycle }
}

fn feeds_of(line: &Line, gateway: GatewayId) -> BTreeMap<usize, f32> {
    let ours = &line.gateways[gateway.index()].actuators;
    let mut feeds = BTreeMap::new();
    for id in &line.feeds {
        if let Some(safe) = line.actuators[id.index()].safe
            && ours.contains(&id.0)
        {
            feeds.insert(usize::from(id.0 - ours.start), safe);
        }
    }
    feeds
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
        let (duty, mut lost, mut has_orders) = (self.duty(), Vec::new(), false);
        let is_idle = duty == Some(Duty::Spare)
            && self.pairing.is_some_and(|it| left_until(it.retreats_until).is_zero());
        let (is_called, mut is_early) = (duty == Some(Duty::Called), false);
        let Timing { max_input_age, cycle, .. } = self.timing;
        for device in &mut self.devices {
            let found = device.take_report(is_called, max_input_age);
            device.readings.catch_up();
            is_early |= is_called && !device.is_fresh(&device.report, max_input_age);
            lost.extend(&device.report.lost);
            if duty != Some(Duty::Spare) {
                self.findings.extend(found);
                device.read(max_input_age, changed);
                for &(position, output) in device.report.outputs.iter() {
                    self.outputs[position] = output.last_move.value;
                }
            }
            let pause = match is_idle {
                true if device.orders.is_retried => cycle * RETRY_EVERY_CYCLES - cycle / 2,
                true if device.report.is_reached => PROBE_EVERY,
                _ => Duration::ZERO,
            };
            if device.orders.next_scan.is_none_or(|scan| since(scan) + cycle >= pause) {
                has_orders |= device.ask_for_readings(self.timing.cycle);
            }
        }
        // Losses are told at every scan, since the gateway may have begun a life that has not heard.
        self.findings.extend((!lost.is_empty()).then_some(Finding::Lost(lost)));
        let unconfirmed = self.unconfirmed_feeds();
        if !unconfirmed.is_empty() && duty != Some(Duty::Spare) {
            self.findings.push(Finding::Unconfirmed(unconfirmed));
        }
        self.findings.extend(is_early.then_some(Finding::Unread));
        if has_orders {
            self.waker.wake();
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
        self.command(0..self.devices.len(), outputs);
    }

    fn write_one(&mut self, outputs: &[f32], position: usize) {
        if let Some(&owner) = self.owners.get(position) {
            self.command(owner..owner + 1, outputs);
        }
    }

    /// A pair's command in hand is finished, within the short permit that it came with. A fence waits for that
    /// as for any write in flight, and a command that is torn off after its heartbeat would cost a cycle.
    fn permit(&mut self, until: Option<Deadline>) {
        self.permit = until;
        if until.is_none() {
            self.permit_retirements(None);
        }
        let withdraws = until.is_none() && self.pairing.is_none();
        if withdraws {
            for device in self.devices.iter_mut() {
                device.orders.command = None;
                device.mailbox.order(&device.orders);
            }
        }
    }

    fn retreat(&mut self, moves: &[(usize, f32)]) {
        self.last_order += 1;
        let number = self.last_order;
        let mut concerned = BTreeSet::new();
        for &(position, value) in moves {
            let Some(&owner) = self.owners.get(position) else { continue };
            self.devices[owner].orders.retreats.insert(position, Retreat { number, value });
            concerned.insert(owner);
        }
        for it in concerned.into_iter().map(|at| &self.devices[at]) {
            it.mailbox.order(&it.orders);
        }
        self.waker.wake();
    }

    /// A stop is not told until the device has shown it, so that a dose that runs on is never `done`.
    fn last_move(&self, position: usize) -> Option<Move<Deadline>> {
        let output = self.devices[*self.owners.get(position)?].mailbox.output(position)?;
        (!output.is_stopping).then_some(output.last_move)
    }

    fn is_settled(&self) -> bool {
        let others = self.devices[self.settled.get()..].iter();
        let more = others.take_while(|device| device.mailbox.is_settled(&device.orders)).count();
        self.settled.set(self.settled.get() + more);
        self.settled.get() == self.devices.len()
            && !self.former.iter().chain(self.retiring()).any(|it| it.is_writing())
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

    fn set_duty(&mut self, duty: Duty) {
        let Some(before) = self.duty().filter(|&before| before != duty) else { return };
        if before == Duty::Spare {
            self.devices.iter_mut().for_each(Remote::note_call);
        }
        let passed_on_by = deadline_in(self.timing.connection_kept_for() + self.timing.cycle * 2);
        self.change_pairing(|pairing| {
            (pairing.duty, pairing.partner_connects_until) = (duty, passed_on_by);
            pairing.calls += u64::from(before == Duty::Spare || duty == Duty::Called);
            pairing.dismissals += u64::from(before == Duty::Writer);
        });
        self.waker.wake();
    }

    fn is_fresh(&self) -> bool {
        self.devices.iter().all(|it| it.is_fresh(&it.mailbox.report(), self.timing.max_input_age))
    }

    fn account(&self) -> Account {
        self.devices.iter().map(Remote::access).collect()
    }

    fn keep_connections(&mut self, until: Deadline) {
        let Some(pairing) = &mut self.pairing else { return };
        let before = std::mem::replace(&mut pairing.connects_until, until);
        // The holder waits for the readings of a writer that had left, so those do not wait for its next scan.
        let is_recalled = pairing.duty == Duty::Writer && left_until(before).is_zero();
        for device in self.devices.iter_mut().filter(|it| it.config.has_one_connection) {
            device.orders.pairing = self.pairing;
            device.mailbox.order(&device.orders);
            if is_recalled {
                device.ask_for_readings(self.timing.cycle);
                self.waker.wake();
            }
        }
    }

    fn share_connections(&mut self, sharing: &Sharing) {
        for (at, device) in self.devices.iter_mut().enumerate() {
            let is_retried = sharing.retried.contains(&at);
            if !std::mem::replace(&mut device.orders.is_retried, is_retried) && is_retried {
                device.ask_for_readings(self.timing.cycle);
            }
        }
        self.change_pairing(|pairing| pairing.is_irreplaceable = sharing.is_irreplaceable);
        self.waker.wake();
    }

    fn write_time(&self) -> Duration {
        let written = self.devices.iter().filter(|device| device.config.is_written());
        written
            .map(|it| it.mailbox.report().command_takes + it.config.timeout)
            .chain(self.retirements.iter().filter_map(|it| it.write_time()))
            .max()
            .unwrap_or_default()
    }

    fn cut_short(&self) -> u64 {
        self.devices.iter().map(|device| device.mailbox.report().cut_short).sum()
    }

    fn limit_retreats(&mut self, until: Deadline) {
        self.change_pairing(|pairing| pairing.retreats_until = until);
    }

    fn set_turn(&mut self, epoch: Epoch, turn: u32) {
        if self.pairing.is_some_and(|it| it.turn != (epoch, turn)) {
            self.change_pairing(|pairing| pairing.turn = (epoch, turn));
        }
    }
}
