//! Breaking and mending.

use std::time::Duration;

use baton_audit::Time;
use baton_model::{Epoch, GatewayId, NodeId};

use super::host::HostFaults;
use super::{World, trace};
use crate::network::{Link, Network, Passage};
use crate::thread::Input;
use crate::{Damage, Fault, FaultId, Links, Path, Plane};

impl World {
    /// Puts a fault in force until it is healed.
    pub fn inject(&mut self, fault: Fault) -> FaultId {
        let id = self.judge.fault_begins(self.now, fault.for_audit(&self.line));
        trace!(self, Story, None, "FAULT {}: {fault:?}", id.0);
        match fault {
            Fault::Kill(node) => self.stop(self.position(node)),
            Fault::PowerCut(node) => {
                let at = self.position(node);
                self.stop(at);
                self.hosts[at].disk.lose_power(&mut self.rng);
                // A story that begins with one only sets its stage: there is no log yet.
                self.hosts[at].action_log.has_lost_power |= self.now > Time(0);
                self.judge.node_rebooted(self.now, node);
            }
            Fault::Terminate(copy) => self.hand(copy.index(), Plane::Lease, self.now, Input::Leave),
            Fault::Relieve(it) => {
                self.hand(self.position(it), Plane::Lease, self.now, Input::Leave)
            }
            _ => {}
        }
        self.faults.insert(id, fault);
        self.apply_faults();
        id
    }

    /// Ends a fault. A node that no other fault keeps down starts again.
    pub fn heal(&mut self, id: FaultId) {
        let Some(fault) = self.faults.remove(&id) else { return };
        trace!(self, Story, None, "healed {}: {fault:?}", id.0);
        let mut until = self.now;
        match fault {
            Fault::Terminate(copy) => self.stop(copy.index()),
            Fault::Relieve(gateway) => self.stop(self.position(gateway)),
            Fault::SlowQueues(node, _) => until = until.max(self.queues_empty_at(node)),
            Fault::Clog(links) if links.from.iter().any(|&node| self.is_halted(node)) => {
                self.judge.was_only_a_delay(id);
            }
            Fault::Suspend(node @ NodeId::Gateway(_))
                if !self.hosts[self.position(node)].is_ready() =>
            {
                self.judge.woke_while_starting(self.now, node);
            }
            _ => {}
        }
        self.judge.fault_ends(until, id);
        self.apply_faults();
    }

    /// The faults in force.
    pub fn faults(&self) -> Vec<(FaultId, Fault)> {
        self.faults.iter().map(|(&id, fault)| (id, fault.clone())).collect()
    }

    /// Takes a backup of a node's disk, to which [`Damage::Old`] may return.
    pub fn back_up(&mut self, node: NodeId) {
        trace!(self, Story, Some(node), "disk backed up");
        let at = self.position(node);
        self.hosts[at].disk.back_up();
        self.hosts[at].last_cycles[1] = self.hosts[at].last_cycles[0];
    }

    /// Makes the latest backup the only one.
    pub fn keep_only_last_backup(&mut self, node: NodeId) {
        let at = self.position(node);
        self.hosts[at].disk.keep_only_last_backup();
    }

    /// From now on, a gateway that starts finds the last epoch in its log, whatever befalls its disk.
    pub fn keep_log(&mut self, gateway: GatewayId) {
        let at = self.position(gateway);
        let last = self.last_accepted(gateway);
        self.hosts[at].logged = Some(last.map_or(Epoch::NONE, |last| last.epoch));
    }

    /// A gateway's log is gone, so its next life knows of no action.
    pub fn lose_log(&mut self, gateway: GatewayId) {
        let at = self.position(gateway);
        let host = &mut self.hosts[at];
        (host.logged, host.action_log, host.safe_at, host.commanded) = Default::default();
    }

    /// The ceiling or fence that is on a node's disk.
    pub fn epoch_on_disk(&self, node: NodeId) -> Option<Epoch> {
        self.hosts[self.position(node)].disk.epoch
    }

    /// Whether the guarantees would still hold after this damage.
    pub fn may_damage(&self, node: NodeId) -> bool {
        self.judge.may_damage(node)
    }

    /// Damages the disk of a node that is down.
    pub fn damage(&mut self, node: NodeId, damage: Damage) {
        let at = self.position(node);
        let host = &mut self.hosts[at];
        assert!(host.process.is_none(), "a disk is damaged only while its node is down");
        host.disk.damage(damage, &mut self.rng);
        if damage == Damage::Old {
            host.last_cycles[0] = host.last_cycles[1];
        }
        host.disk.set_full(host.faults.disk_is_full);
        trace!(self, Story, Some(node), "DISK {damage:?}, epoch {:?}", self.hosts[at].disk.epoch);
        let is_known_old = damage == Damage::Old && self.gateways_know_better(node);
        if self.judge.disk_damaged(self.now, node, damage, is_known_old) {
            self.reach(Path::BeyondAssumptions, node);
        }
        self.renew_share(at);
    }

    /// Puts a backup of a node's files back. Unlike an image of the whole disk, that can be seen.
    pub fn restore_files(&mut self, node: impl Into<NodeId> + Copy) {
        self.damage(node.into(), Damage::Old);
        let at = self.position(node.into());
        self.hosts[at].disk.copy_files();
    }

    /// Makes a node's clocks jump forward, or back if `millis` is negative.
    pub fn step_clock(&mut self, node: NodeId, millis: i64) {
        trace!(self, Story, Some(node), "CLOCK steps {millis} ms");
        self.judge.clock_stepped(self.now, node, millis);
        let at = self.position(node);
        self.hosts[at].clock.step(millis);
        self.wake_host(at);
    }

    /// Works out afresh what the faults in force come to, so that they may overlap in any way.
    pub(super) fn apply_faults(&mut self) {
        self.networks.iter_mut().for_each(Network::clear);
        let mut faults = vec![HostFaults::default(); self.hosts.len()];
        for (_, fault) in self.faults() {
            match (&fault, fault.victim()) {
                (Fault::OnOneNetwork(network, fault), _) => self.spoil(network.index(), fault),
                (_, None) => {
                    for it in 0..self.networks.len() {
                        self.spoil(it, &fault);
                    }
                }
                (_, Some(node)) => add_fault(&mut faults[self.position(node)], &fault),
            }
        }
        for (at, faults) in faults.into_iter().enumerate() {
            let host = &mut self.hosts[at];
            if std::mem::replace(&mut host.faults, faults) != faults {
                host.clock.set(self.now, faults.clock_error_percent, faults.is_suspended);
                host.disk.set_full(faults.disk_is_full);
                if let Some(field) = &mut host.field {
                    field.devices.is_stalled = faults.device_is_stalled;
                    field.devices.set_lost(faults.device_is_lost);
                }
                self.wake_host(at);
            }
            if self.hosts[at].process.is_none() && !faults.is_kept_down && self.has_a_place(at) {
                self.start(at);
            }
        }
        self.unclog();
    }

    pub(super) fn stop(&mut self, at: usize) {
        let host = &mut self.hosts[at];
        if host.process.take().is_some() {
            host.disk.interrupt(host.faults.disk_is_full, &mut self.rng);
            self.judge.node_stopped(self.now, host.node);
        }
    }

    /// Whether this is a copy whose disk is behind what every gateway has on its own.
    fn gateways_know_better(&self, node: NodeId) -> bool {
        let NodeId::Copy(copy) = node else { return false };
        let host = &self.hosts[copy.index()];
        let line = host.share.map_or(self.line.clone(), |it| self.line_of(it));
        let position = host.disk.position(&line, copy);
        self.line.roster().gateway_ids().all(|gateway| {
            let known = &self.hosts[self.position(gateway)].disk.positions.each;
            known.get(copy.index()).is_some_and(|&known| known > position)
        })
    }

    /// What is in a slow queue stays there when the fault is healed.
    fn queues_empty_at(&mut self, node: NodeId) -> Time {
        let at = self.position(node);
        let tail = |plane| self.hosts[at].thread(plane).map_or(Time(0), |it| it.queue_tail);
        Plane::BOTH.map(tail).into_iter().fold(Time(0), Time::max)
    }

    fn is_halted(&self, node: NodeId) -> bool {
        let host = &self.hosts[self.position(node)];
        host.process.is_none() || host.faults.is_stalled[Plane::Lease as usize]
    }

    fn start(&mut self, at: usize) {
        if let (NodeId::Gateway(gateway), Some(_)) = (self.hosts[at].node, self.hosts[at].logged) {
            self.keep_log(gateway);
        }
        let (line, host) = (self.line_on_disk(at), &mut self.hosts[at]);
        let (node, boot) = (host.node, host.start(self.now, &line, &self.setup, &mut self.rng));
        self.equip_for_revisions(at, &line);
        trace!(self, Story, Some(node), "starts as {boot:?} with {:?}", self.hosts[at].disk.epoch);
        if let NodeId::Copy(copy) = node {
            self.history.notices.insert(copy, Vec::new());
            self.history.histories.retain(|&(_, told), _| told != copy);
        }
        self.judge.node_started(self.now, node, boot);
        self.wake_host(at);
    }

    /// Not at once, or a thread could run between two stalls that the records show to have touched.
    fn wake_host(&mut self, at: usize) {
        for plane in Plane::BOTH {
            self.wake_after(at, plane, Duration::from_nanos(1));
        }
    }

    fn spoil(&mut self, network: usize, fault: &Fault) {
        let mut each = |links, spoil: &dyn Fn(&mut Network, Link)| {
            let links = self.each_of(network, links);
            for link in links {
                spoil(&mut self.networks[network], link);
            }
        };
        match fault {
            Fault::Cut(links) => each(links, &|it, link| it.obstruct(link, Passage::Cut)),
            Fault::Clog(links) => each(links, &|it, link| it.obstruct(link, Passage::Clogged)),
            Fault::Delay(links, by) => each(links, &|it, link| it.slow(link, *by)),
            Fault::Narrow(links, to) => each(links, &|it, link| it.narrow(link, *to)),
            Fault::Network(conditions) => {
                let queue = conditions.queue.or(self.lasting_queue);
                self.networks[network].conditions = crate::Conditions { queue, ..*conditions };
            }
            _ => unreachable!("{fault:?} strikes no network"),
        }
    }

    fn each_of(&self, network: usize, links: &Links) -> Vec<Link> {
        let planes = Plane::BOTH.into_iter().filter(|plane| plane.is_within(links.only));
        let pairs = links.from.iter().flat_map(|a| links.to.iter().map(move |b| (*a, *b)));
        let pairs = pairs.map(|(from, to)| (self.position(from), self.position(to)));
        planes
            .flat_map(|plane| {
                pairs.clone().map(move |(from, to)| Link { network, plane, from, to })
            })
            .collect()
    }
}

fn add_fault(faults: &mut HostFaults, fault: &Fault) {
    let planes = |only| Plane::BOTH.into_iter().filter(move |plane| plane.is_within(only));
    match *fault {
        Fault::Kill(_) | Fault::PowerCut(_) | Fault::Terminate(_) | Fault::Relieve(_) => {
            faults.is_kept_down = true
        }
        Fault::Stall(_, only) => {
            for p in planes(only) {
                faults.is_stalled[p as usize] = true;
            }
        }
        Fault::Suspend(_) => {
            (faults.is_stalled, faults.is_suspended) = ([true; 2], true);
            faults.disk_is_stalled = true;
        }
        Fault::Lag(_, only, lag) => {
            for p in planes(only) {
                faults.lag[p as usize] = lag;
            }
        }
        Fault::SlowQueues(_, lag) => faults.queue_lag = lag,
        Fault::DiskStall(_) => faults.disk_is_stalled = true,
        Fault::DiskFull(_) => faults.disk_is_full = true,
        Fault::DeviceStall(_) => faults.device_is_stalled = true,
        Fault::DeviceLost(_, device) => faults.device_is_lost[device as usize] = true,
        Fault::ClockRate(_, percent) => faults.clock_error_percent = percent,
        Fault::Cut(_)
        | Fault::Clog(_)
        | Fault::Delay(..)
        | Fault::Narrow(..)
        | Fault::OnOneNetwork(..)
        | Fault::Network(_) => {}
    }
}
