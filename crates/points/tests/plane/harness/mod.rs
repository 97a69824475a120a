//! One line's replicas and publishers, joined by a fake network and fake disks.

mod clients;
mod network;
mod promises;

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;
use std::time::Duration;

use baton_model::*;
use baton_points::*;

use self::clients::Answer;
use self::network::Network;
use self::promises::Promises;

pub const A: CopyId = CopyId(0);
pub const B: CopyId = CopyId(1);
pub const C: CopyId = CopyId(2);
pub const D: CopyId = CopyId(3);
pub const E: CopyId = CopyId(4);
pub const G1: GatewayId = GatewayId(0);
pub const G2: GatewayId = GatewayId(1);

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A line of `written` points from 0 to 100, and two gateways with `sensors` each.
pub fn line_of(copies: u8, written: u32, sensors: u32) -> Line {
    let mut text = format!(
        "name = 'line'
        gateway = [{{ name = 'g1', address = '127.31.0.11', simulate = true }}, {{ name = 'g2', address = '127.31.0.12', simulate = true }}]
        [[unit]]
        name = 'T{{1..2}}'
        gateways = ['g1', 'g2']
        points = [{{ name = 'RCP{{0001..{:04}}}', unit = '%', span = [0, 100] }}]
        sensors = [{{ name = 'TE{{00001..{sensors:05}}}', unit = '%', span = [0, 100] }}]
        actuators = [{{ name = 'FV1', safe = 0 }}, {{ name = 'DP1', safe = 0, actions = true }}]
        loops = [{{ name = 'TIC1', pv = 'TE00001', actuator = 'FV1', setpoint = 50, gain = 1, integral_s = 2 }}]
        ",
        written / 2
    );
    for (name, host) in ('a'..).zip(1..=copies) {
        writeln!(text, "[[copy]]\nname = '{name}'\naddress = '127.31.0.{host}'").unwrap();
    }
    Line::parse("line.toml", &text).unwrap()
}

pub fn small_line(copies: u8) -> Line {
    line_of(copies, 6, 3)
}

/// One copy's process and disk.
#[derive(Default)]
pub struct Host {
    running: Option<(Replica, Store<MemoryDisk>)>,
    /// The disk, while the process is down.
    pub disk: MemoryDisk,
    saving: Option<(LocalTime, Save)>,
    pub is_disk_stalled: bool,
    /// Quiet messages, which lie here until the copy wakes or is read from.
    unread: Vec<(NodeId, Message)>,
    /// What its present life has told the side that drives.
    pub notices: Vec<Notice>,
    pub events: Vec<Event>,
    /// The epoch in which it computes on every cycle.
    pub holds: Option<Epoch>,
}

pub struct Plane {
    pub line: Arc<Line>,
    pub now: Now,
    pub rng: fastrand::Rng,
    pub network: Network,
    pub hosts: Vec<Host>,
    /// How many of each gateway's sensors change in each scan.
    pub changes_per_scan: usize,
    /// The longest that a save takes.
    pub disk_delay: Duration,
    /// Each gateway's publisher, and whether it has scanned.
    gateways: Vec<Option<(Publisher, bool)>>,
    next_scan: LocalTime,
    cycle: u64,
    answers: BTreeMap<(CopyId, Ticket), Answer>,
    promises: Promises,
}

impl Plane {
    /// A line just after `init`, with nothing running.
    pub fn initialised(line: Line, seed: u64) -> Self {
        let host = |copy| {
            let mut host = Host::default();
            Store::init(&mut host.disk, &line, copy).unwrap();
            host
        };
        Self {
            now: Now::default(),
            rng: fastrand::Rng::with_seed(seed),
            network: Network::new(seed),
            hosts: line.roster().copy_ids().map(host).collect(),
            changes_per_scan: 1,
            disk_delay: ms(1),
            gateways: vec![None; line.gateways.len()],
            next_scan: LocalTime::default(),
            cycle: 0,
            answers: BTreeMap::new(),
            promises: Promises::new(&line),
            line: Arc::new(line),
        }
    }

    /// A line whose copies are all Serving.
    pub fn serving(line: Line) -> Self {
        let mut plane = Self::initialised(line, 0);
        plane.start_all();
        plane.expect_all(Standing::Serving);
        plane
    }

    pub fn copies(&self) -> impl Iterator<Item = CopyId> + Clone + use<> {
        self.line.roster().copy_ids()
    }

    pub fn start_all(&mut self) {
        for gateway in self.line.roster().gateway_ids() {
            if self.gateways[gateway.index()].is_none() {
                self.start_gateway(gateway);
            }
        }
        for copy in self.copies() {
            if !self.is_running(copy) {
                self.start(copy);
            }
        }
    }

    pub fn start(&mut self, copy: CopyId) {
        assert!(!self.is_running(copy));
        let disk = std::mem::take(&mut self.hosts[copy.index()].disk);
        let (store, recovered) = Store::open(disk, &self.line, copy).unwrap();
        let (boot, seed) = (BootId(self.rng.u64(..)), self.rng.u64(..));
        let replica = Replica::new(self.line.clone(), copy, boot, seed, recovered, self.now);
        self.hosts[copy.index()] = Host { running: Some((replica, store)), ..Host::default() };
        self.promises.started(copy);
        self.drain(copy);
    }

    /// Ends the process. What it had written stays in the kernel's cache.
    pub fn kill(&mut self, copy: CopyId) -> &mut MemoryDisk {
        let host = &mut self.hosts[copy.index()];
        if let Some((_, mut store)) = host.running.take() {
            if let Some((_, save)) = host.saving.take().filter(|_| !host.is_disk_stalled) {
                // The save in flight is either torn or whole.
                store.disk_mut().set_failing(self.rng.bool());
                let _ = store.save(&save);
            }
            host.disk = std::mem::take(store.disk_mut());
            host.disk.set_failing(false);
        }
        host.unread.clear();
        self.answers.retain(|&(at, _), _| at != copy);
        &mut host.disk
    }

    pub fn cut_power(&mut self, copy: CopyId) {
        let seed = self.rng.u64(..);
        self.kill(copy).lose_power(seed);
    }

    pub fn blackout(&mut self) {
        self.copies().for_each(|copy| self.cut_power(copy));
        self.gateways.fill(None);
    }

    pub fn restart_with(&mut self, copy: CopyId, disk: MemoryDisk) {
        *self.kill(copy) = disk;
        self.start(copy);
    }

    pub fn disk(&mut self, copy: CopyId) -> &mut MemoryDisk {
        let host = &mut self.hosts[copy.index()];
        host.running.as_mut().map_or(&mut host.disk, |(_, store)| store.disk_mut())
    }

    pub fn start_gateway(&mut self, gateway: GatewayId) {
        let publisher = Publisher::new(self.line.clone(), gateway, BootId(self.rng.u64(..)));
        self.gateways[gateway.index()] = Some((publisher, false));
    }

    pub fn kill_gateway(&mut self, gateway: GatewayId) {
        self.gateways[gateway.index()] = None;
    }

    pub fn is_running(&self, copy: CopyId) -> bool {
        self.hosts[copy.index()].running.is_some()
    }

    pub fn replica(&mut self, copy: CopyId) -> &mut Replica {
        &mut self.hosts[copy.index()].running.as_mut().expect("the copy runs").0
    }

    pub fn run_for(&mut self, span: Duration) {
        self.run_until(span, |_| false);
    }

    /// Runs until a condition holds, and says how long that took, unless it is over `limit`.
    pub fn run_until(
        &mut self,
        limit: Duration,
        mut done: impl FnMut(&mut Self) -> bool,
    ) -> Option<Duration> {
        let start = self.now.local;
        while !done(self) {
            let next = self.next_event().min(start + limit);
            self.now = self.now + (next - self.now.local);
            if !self.step() && self.now.local >= start + limit {
                return None;
            }
        }
        Some(self.now.local - start)
    }

    fn next_event(&self) -> LocalTime {
        let timers = self.hosts.iter().filter_map(|host| Some(host.running.as_ref()?.0.deadline()));
        let saves = self.hosts.iter().filter_map(Host::save_due);
        timers.chain(saves).chain(self.network.next_arrival()).fold(self.next_scan, LocalTime::min)
    }

    /// Does one thing that is due, and says whether there was one.
    fn step(&mut self) -> bool {
        let now = self.now;
        if let Some((from, to, message)) = self.network.receive(now.local) {
            self.deliver(from, to, message);
            return true;
        }
        for copy in self.copies() {
            let host = &mut self.hosts[copy.index()];
            let is_saved = host.save_due().is_some_and(|due| due <= now.local);
            let Some((replica, store)) = &mut host.running else { continue };
            if let Some((_, save)) = host.saving.take_if(|_| is_saved) {
                let result = store.save(&save);
                for (to, message) in save.then_send.into_iter().filter(|_| result.is_ok()) {
                    self.network.send(now.local, copy.into(), to, message);
                }
                replica.handle_saved(now, result);
            } else if replica.deadline() <= now.local {
                self.wake(copy);
                self.replica(copy).handle_timeout(now);
            } else {
                continue;
            }
            self.drain(copy);
            return true;
        }
        let is_scan_due = self.next_scan <= now.local;
        if is_scan_due {
            self.next_scan = now.local + self.line.timing.cycle;
            self.cycle += 1;
            self.line.roster().gateway_ids().for_each(|gateway| self.scan(gateway));
        }
        is_scan_due
    }

    fn deliver(&mut self, from: NodeId, to: NodeId, message: Message) {
        match to {
            NodeId::Copy(copy) if self.is_running(copy) => {
                let is_quiet = message.is_quiet();
                self.hosts[copy.index()].unread.push((from, message));
                if !is_quiet {
                    self.wake(copy);
                }
            }
            NodeId::Copy(_) => {}
            NodeId::Gateway(gateway) => {
                if let Some((publisher, _)) = &mut self.gateways[gateway.index()] {
                    publisher.handle_message(self.now, from, message);
                    self.drain_gateway(gateway);
                }
            }
        }
    }

    fn wake(&mut self, copy: CopyId) {
        for (from, message) in std::mem::take(&mut self.hosts[copy.index()].unread) {
            let now = self.now;
            self.replica(copy).handle_message(now, from, message);
            self.drain(copy);
        }
    }

    fn scan(&mut self, gateway: GatewayId) {
        let Some((publisher, has_scanned)) = &mut self.gateways[gateway.index()] else { return };
        let mut sensors: Vec<_> = self.line.gateways[gateway.index()].sensors.clone().collect();
        if std::mem::replace(has_scanned, true) {
            sensors = self.rng.choose_multiple(sensors, self.changes_per_scan);
        }
        let changed: Vec<_> = sensors.iter().map(|&id| (PointId(id), self.rng.f32())).collect();
        publisher.handle_scan(self.now, &changed);
        self.drain_gateway(gateway);
        for copy in self.copies() {
            if let Some(epoch) = self.hosts[copy.index()].holds.filter(|_| self.is_running(copy)) {
                let computed = self.line.catalog.range_of(PointKind::Computed);
                let ours = computed.skip(gateway.index()).step_by(self.gateways.len());
                let values = ours.map(|id| (PointId(id), self.rng.f32())).collect();
                self.request(copy, Request::Computed { epoch, gateway, cycle: self.cycle, values });
            }
        }
    }

    fn drain_gateway(&mut self, gateway: GatewayId) {
        let (publisher, _) = self.gateways[gateway.index()].as_mut().unwrap();
        while let Some((to, message)) = publisher.poll_effect() {
            self.network.send(self.now.local, gateway.into(), to, message);
        }
    }

    fn drain(&mut self, copy: CopyId) {
        while let Some(effect) = self.replica(copy).poll_effect() {
            self.promises.observe(self.now, copy, &effect);
            let host = &mut self.hosts[copy.index()];
            match effect {
                Effect::Send { to, message } => {
                    self.network.send(self.now.local, copy.into(), to, message)
                }
                Effect::Save(save) => {
                    let due = self.now.local + self.disk_delay.mul_f64(self.rng.f64());
                    assert!(host.saving.replace((due, save)).is_none(), "two saves at once");
                }
                Effect::Notice(notice) => host.notices.push(notice),
                Effect::Event(event) => host.events.push(event),
                Effect::Written(ticket, answer) => self.answer(copy, ticket, Answer::Write(answer)),
                Effect::Acted(ticket, answer) => self.answer(copy, ticket, Answer::Action(answer)),
            }
        }
        let replica = &self.hosts[copy.index()].running.as_ref().unwrap().0;
        self.promises.check_reads(self.now, copy, replica);
    }

    fn answer(&mut self, copy: CopyId, ticket: Ticket, answer: Answer) {
        assert!(self.answers.insert((copy, ticket), answer).is_none(), "answered twice");
    }
}

impl Host {
    fn save_due(&self) -> Option<LocalTime> {
        self.saving.as_ref().filter(|_| !self.is_disk_stalled).map(|&(due, _)| due)
    }
}
