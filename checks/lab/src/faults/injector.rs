//! Applies faults to a running plant, lifts them, and keeps a record of both.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, Ipv4Addr};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_admin::manifest::{Process, ProcessId};
use baton_admin::supervisor::{Exit, Supervisor};
use baton_audit::{FaultKind, Name, Time};
use fastrand::Rng;
use libc::{CLOCK_BOOTTIME, CLOCK_MONOTONIC_RAW, CLOCK_REALTIME};

use super::log::{Entry, FaultLog};
use super::network::{Block, Network, Weather};
use super::preload::{self, Dial, Panel};
use super::{Conditions, Direction, Far, Fault, NodeFault, Sandbox, Traffic, disk};
use crate::clock;

const ALL_CLOCKS: &[i32] = &[CLOCK_REALTIME, CLOCK_MONOTONIC_RAW, CLOCK_BOOTTIME];
const TRAFFIC_SAMPLE: Duration = Duration::from_secs(3);
const NEXT_DATAGRAM: Duration = Duration::from_secs(2);
const ORDERLY_EXIT: Duration = Duration::from_secs(10);

/// Injects faults and heals them. They may overlap, and may be injected from many threads.
pub struct Injector {
    supervisor: Arc<Supervisor>,
    network: Result<Arc<Network>, String>,
    panels: BTreeMap<ProcessId, Panel>,
    scratch: PathBuf,
    log: FaultLog,
    state: Mutex<State>,
}

struct State {
    /// How many faults keep each node down. It starts when the last is healed.
    down: BTreeMap<ProcessId, usize>,
    healthy: Option<Traffic>,
    last_reaped: Time,
    rng: Rng,
}

/// A fault in force.
#[derive(Debug)]
#[must_use = "a fault lasts until it is healed"]
pub struct Injected {
    undo: Vec<Undo>,
    entry: Entry,
}

/// A node that ended by itself. It is down until `down` is healed.
#[derive(Debug)]
pub struct Crash {
    /// Which, and how.
    pub exit: Exit,
    /// Whether its disk was returning errors.
    pub disk_failed: bool,
    /// Whether it was a paired gateway, killed as one is that freezes with a write unanswered.
    pub was_fenced: bool,
    /// The fault that this amounts to.
    pub down: Injected,
}

#[derive(Debug)]
enum Undo {
    Start(ProcessId),
    Resume(ProcessId),
    Unblock(Block),
    TurnBack(ProcessId, Dial),
    RestoreNetwork,
}

/// How to lift what was done, and what the audit should be told of it.
type Done = (Vec<Undo>, Vec<FaultKind>);

impl Injector {
    /// Prepares a plant whose processes have not started. Our files go under `scratch`.
    pub fn new(sandbox: &Sandbox, supervisor: Arc<Supervisor>, scratch: &Path) -> Result<Self> {
        let mut injector = Self::without_preload(sandbox, supervisor, scratch);
        fs::create_dir_all(scratch)?;
        let scratch = scratch.canonicalize()?;
        let library = preload::install(&scratch).context("cannot install the preloaded library")?;
        for process in injector.supervisor.manifest().nodes() {
            let dials = scratch.join(format!("{}.{}.dials", process.line, process.id));
            let (panel, launch) = Panel::create(&dials, &library, &process.data)?;
            injector.supervisor.set_launch(&process.process_id(), launch);
            injector.panels.insert(process.process_id(), panel);
        }
        Ok(injector)
    }

    /// Leaves the processes bare, so it cannot touch their clocks, live disks or single threads.
    pub fn without_preload(sandbox: &Sandbox, supervisor: Arc<Supervisor>, scratch: &Path) -> Self {
        let (down, rng) = (BTreeMap::new(), Rng::with_seed(0));
        Self {
            supervisor,
            network: sandbox.network.clone(),
            panels: BTreeMap::new(),
            scratch: scratch.into(),
            log: FaultLog::default(),
            state: Mutex::new(State { down, healthy: None, last_reaped: clock::now(), rng }),
        }
    }

    /// Seeds the choice of which bits to flip and which datagrams to lose.
    pub fn seed(&self, seed: u64) {
        self.state().rng.seed(seed);
    }

    /// Starts a fault.
    pub fn inject(&self, fault: &Fault) -> Result<Injected> {
        match fault {
            Fault::Network(conditions) => self.impair(*conditions),
            Fault::Node(id, fault) => self.inject_since(clock::now(), id, fault),
        }
    }

    /// Starts one fault at several nodes. Cutting a node's power takes milliseconds, in which the others
    /// of its machine must not act, so those are all frozen first.
    pub fn inject_together(&self, ids: &[ProcessId], fault: &NodeFault) -> Result<Vec<Injected>> {
        let machines = ids.iter().map(|id| Ok(self.process(id)?.machine()));
        let share_one = machines.collect::<Result<BTreeSet<_>>>()?.len() < ids.len();
        let frozen_at = (share_one && *fault == NodeFault::PowerCut).then(clock::now);
        // One that is down already cannot be frozen.
        for id in ids.iter().filter(|_| frozen_at.is_some()) {
            _ = self.supervisor.pause(id);
        }
        ids.iter()
            .map(|id| self.inject_since(frozen_at.unwrap_or_else(clock::now), id, fault))
            .collect()
    }

    fn inject_since(&self, from: Time, id: &ProcessId, fault: &NodeFault) -> Result<Injected> {
        let (undo, kinds) = self.apply(id, fault).with_context(|| format!("{fault} at {id}"))?;
        let kinds = kinds.into_iter().map(|kind| (id.line.clone(), kind)).collect();
        Ok(Injected { undo, entry: self.log.open(from, kinds) })
    }

    /// Ends a fault.
    pub fn heal(&self, injected: Injected) -> Result<()> {
        let from = clock::now();
        injected.undo.into_iter().try_for_each(|undo| self.lift(undo))?;
        self.log.close(injected.entry, from);
        Ok(())
    }

    /// Keeps a copy of a node's data, for [`NodeFault::RollBack`].
    pub fn snapshot(&self, id: &ProcessId) -> Result<()> {
        disk::mirror(&self.process(id)?.data, &self.snapshot_dir(id))
            .with_context(|| format!("cannot copy the data of {id}"))
    }

    /// Records as down each node that has ended by itself since the last call.
    pub fn reap(&self) -> Vec<Crash> {
        let from = std::mem::replace(&mut self.state().last_reaped, clock::now());
        let crash = |exit: Exit| {
            let id = &exit.id;
            let mut state = self.state();
            // One that we asked to end is on record already.
            let down = state.down.entry(id.clone()).or_default();
            (*down == 0).then(|| *down = 1)?;
            let entry = self.log.open(from, vec![(id.line.clone(), FaultKind::Down(name(id)))]);
            let down = Injected { undo: vec![Undo::Start(id.clone())], entry };
            let disk_failed = self.panels.get(id).is_some_and(Panel::disk_fails);
            let was_fenced = exit.may_be_a_fence(self.supervisor.manifest());
            Some(Crash { exit, disk_failed, was_fenced, down })
        };
        self.supervisor.reap().into_iter().filter_map(crash).collect()
    }

    /// Starts each gateway that has fenced itself, as systemd would, and counts them. Any other end is an error.
    pub fn restart_fenced(&self) -> Result<u64> {
        let restart = |Crash { exit, was_fenced, down, .. }| {
            ensure!(was_fenced, "{} ended by itself: {}", exit.id, exit.status);
            self.heal(down).map(|()| 1)
        };
        self.reap().into_iter().map(restart).sum()
    }

    /// The traffic between nodes that a capacity is a multiple of. The first call samples it for a
    /// few seconds, as does the first such fault: let that be while the plant is healthy and loaded.
    pub fn healthy_traffic(&self) -> Result<Traffic> {
        if let Some(known) = self.state().healthy {
            return Ok(known);
        }
        let network = self.network()?;
        network.impair(Weather::new(Conditions::default(), Traffic::default(), 0))?;
        thread::sleep(TRAFFIC_SAMPLE);
        network.restore()?;
        Ok(*self.state().healthy.insert(network.traffic()))
    }

    /// What was sent, and lost, since the latest [`Fault::Network`] began.
    pub fn traffic(&self) -> Result<Traffic> {
        Ok(self.network()?.traffic())
    }

    /// Every fault so far, with its line. Those still in force last for ever.
    pub fn records(&self) -> Vec<(String, baton_audit::Fault)> {
        self.log.records()
    }

    fn impair(&self, conditions: Conditions) -> Result<Injected> {
        let healthy = conditions.capacity.map(|_| self.healthy_traffic()).transpose()?;
        let (from, seed) = (clock::now(), self.state().rng.u64(..));
        let second = self.supervisor.manifest().nodes().filter_map(Process::second_address);
        let weather = Weather::new(conditions, healthy.unwrap_or_default(), seed);
        self.network()?
            .impair(weather.with_second_network(second.map(ipv4).collect::<Result<_>>()?))?;
        let what = FaultKind::Network { severe: conditions.is_severe() };
        let lines = self.supervisor.manifest().lines().into_iter();
        let entry = self.log.open(from, lines.map(|line| (line.into(), what.clone())).collect());
        Ok(Injected { undo: vec![Undo::RestoreNetwork], entry })
    }

    fn apply(&self, id: &ProcessId, fault: &NodeFault) -> Result<Done> {
        use FaultKind::*;
        let (process, node) = (self.process(id)?, name(id));
        let turn = |dial, kind| Ok((vec![self.turn(id, dial)?], vec![kind]));
        match *fault {
            NodeFault::Kill => Ok((vec![self.kill(id)?], vec![Down(node)])),
            NodeFault::Terminate => {
                Ok((vec![self.terminate(id)?], vec![Handover(node.clone()), Down(node)]))
            }
            NodeFault::PowerCut => {
                let mut undo = Vec::new();
                for address in process.all_addresses() {
                    undo.push(self.block(Block::Unplugged(ipv4(address)?))?);
                    // Before it refuses a datagram, Linux tries every socket with that port: one for each node.
                    undo.push(self.block(Block::Unreachable(ipv4(address)?))?);
                }
                undo.push(self.kill(id)?);
                Ok((undo, vec![Down(node)]))
            }
            NodeFault::Stall => Ok((vec![self.pause(id)?], vec![Stalled(node)])),
            NodeFault::Suspend => {
                let paused = self.pause(id)?;
                let frozen = self.turn(id, Dial::Rate(&[CLOCK_MONOTONIC_RAW], -100.0))?;
                Ok((vec![frozen, paused], vec![Stalled(node)]))
            }
            NodeFault::StallDrive => self.hold_datagram(id, None),
            NodeFault::StallCommand => {
                let gateway = self.supervisor.manifest().gateways(&id.line).next();
                self.hold_datagram(id, gateway.map(|it| ipv4(it.address)).transpose()?)
            }
            NodeFault::DiskStall => turn(Dial::DiskStall, DiskStalled(node)),
            NodeFault::DiskFull => turn(Dial::DiskFull, DiskFull(node)),
            NodeFault::DiskFailing => turn(Dial::DiskFailing, DiskFull(node)),
            NodeFault::Wipe => self.damage(id, DiskLost(node), disk::wipe),
            NodeFault::Corrupt => {
                let mut rng = self.state().rng.fork();
                self.damage(id, DiskLost(node), |data| disk::corrupt(data, &mut rng))
            }
            NodeFault::RollBack => {
                let old = self.snapshot_dir(id);
                ensure!(old.exists(), "take a snapshot of it first");
                self.damage(id, DiskRolledBack(node), |data| disk::mirror(&old, data))
            }
            NodeFault::ClockRate(percent) => {
                turn(Dial::Rate(ALL_CLOCKS, percent), ClockRate { node, percent })
            }
            NodeFault::ClockStep(ms) => {
                self.panel(id)?.step(&[CLOCK_MONOTONIC_RAW, CLOCK_BOOTTIME], ms);
                Ok((vec![], vec![ClockStep { node, ms }]))
            }
            NodeFault::WallClockStep(ms) => {
                self.panel(id)?.step(&[CLOCK_REALTIME], ms);
                Ok((vec![], vec![Other(format!("{fault} at {node}").into())]))
            }
            NodeFault::Cut { ref from, direction } => self.cut(process, from, direction),
            NodeFault::Unplug { network, direction } => {
                let undo = self.unplug(process, network, direction)?;
                Ok((undo, vec![Other(format!("{node} {fault}").into())]))
            }
        }
    }

    fn lift(&self, undo: Undo) -> Result<()> {
        match undo {
            Undo::Start(id) => {
                let mut state = self.state();
                let down = state.down.get_mut(&id).expect("it was counted when it went down");
                *down -= 1;
                if *down == 0 {
                    drop(state);
                    self.supervisor.start(&id)?;
                }
            }
            Undo::Resume(id) if self.supervisor.pid(&id).is_some() => {
                self.supervisor.resume(&id)?
            }
            Undo::Resume(_) => {}
            Undo::Unblock(block) => self.network()?.unblock(block)?,
            Undo::TurnBack(id, dial) => self.panel(&id)?.turn(dial, false),
            Undo::RestoreNetwork => self.network()?.restore()?,
        }
        Ok(())
    }

    fn keep_down(&self, id: &ProcessId) -> Undo {
        *self.state().down.entry(id.clone()).or_default() += 1;
        Undo::Start(id.clone())
    }

    fn kill(&self, id: &ProcessId) -> Result<Undo> {
        let undo = self.keep_down(id);
        self.supervisor.kill(id).map(|()| undo)
    }

    fn terminate(&self, id: &ProcessId) -> Result<Undo> {
        let undo = self.keep_down(id);
        self.supervisor.terminate(id)?;
        let ended = soon(ORDERLY_EXIT, || self.supervisor.pid(id).is_none());
        self.supervisor.kill(id)?;
        ensure!(ended, "it was still running after {ORDERLY_EXIT:?}");
        Ok(undo)
    }

    fn pause(&self, id: &ProcessId) -> Result<Undo> {
        self.supervisor.pause(id).map(|()| Undo::Resume(id.clone()))
    }

    fn turn(&self, id: &ProcessId, dial: Dial) -> Result<Undo> {
        self.panel(id)?.turn(dial, true);
        Ok(Undo::TurnBack(id.clone(), dial))
    }

    fn block(&self, block: Block) -> Result<Undo> {
        self.network()?.block(block)?;
        Ok(Undo::Unblock(block))
    }

    fn hold_datagram(&self, id: &ProcessId, to: Option<Ipv4Addr>) -> Result<Done> {
        let (undo, panel) = (self.turn(id, Dial::HoldDatagram(to))?, self.panel(id)?);
        // A thread that sends nothing at all looks stalled already, and will be if it ever does.
        if !soon(NEXT_DATAGRAM, || panel.is_holding()) && to.is_some() {
            self.lift(undo)?;
            bail!("it sent no command in {NEXT_DATAGRAM:?}");
        }
        Ok((vec![undo], vec![FaultKind::Stalled(name(id))]))
    }

    fn damage(
        &self,
        id: &ProcessId,
        kind: FaultKind,
        harm: impl FnOnce(&Path) -> std::io::Result<()>,
    ) -> Result<Done> {
        let undo = self.kill(id)?;
        harm(&self.process(id)?.data)?;
        Ok((vec![undo], vec![FaultKind::Down(name(id)), kind]))
    }

    fn cut(&self, node: &Process, far: &Far, direction: Direction) -> Result<Done> {
        let all = self.supervisor.manifest().processes.iter();
        let on_line = all.filter(|p| p.line == node.line && !p.is_adapter());
        let far: Vec<_> =
            on_line.filter(|p| p.id != node.id && far.includes(p.kind, &p.id)).collect();
        let ways = [(&[node][..], &far[..], Direction::In), (&far, &[node], Direction::Out)];
        let (mut undo, mut kinds) = Done::default();
        for (senders, receivers, _) in ways.into_iter().filter(|way| way.2 != direction) {
            for (from, to) in senders.iter().flat_map(|s| receivers.iter().map(move |r| (s, r))) {
                for (from, to) in from.all_addresses().zip(to.all_addresses()) {
                    undo.push(self.block(Block::Link { from: ipv4(from)?, to: ipv4(to)? })?);
                }
            }
            let names = |nodes: &[&Process]| nodes.iter().map(|p| p.id.as_str().into()).collect();
            kinds.push(FaultKind::Cut { from: names(senders), to: names(receivers) });
        }
        Ok((undo, kinds))
    }

    fn unplug(&self, node: &Process, network: u8, direction: Direction) -> Result<Vec<Undo>> {
        let address = node.addresses.get(usize::from(network).wrapping_sub(1));
        let address = ipv4(*address.context("it takes `--networks 2`, and network 1 or 2")?)?;
        let ways = [
            (Block::Unplugged(address), Direction::In),
            (Block::Unreachable(address), Direction::Out),
        ];
        let lost = ways.into_iter().filter(|way| way.1 != direction);
        lost.map(|(block, _)| self.block(block)).collect()
    }

    fn process(&self, id: &ProcessId) -> Result<&Process> {
        self.supervisor.manifest().process(id).with_context(|| format!("the plant has no {id}"))
    }

    fn panel(&self, id: &ProcessId) -> Result<&Panel> {
        self.panels.get(id).context("the node was started without the preloaded library")
    }

    fn network(&self) -> Result<&Network> {
        self.network.as_deref().map_err(|lack| anyhow!("{lack}"))
    }

    fn snapshot_dir(&self, id: &ProcessId) -> PathBuf {
        self.scratch.join(format!("{}.{}.snapshot", id.line, id.id))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the state")
    }
}

fn name(id: &ProcessId) -> Name {
    id.id.as_str().into()
}

fn ipv4(address: IpAddr) -> Result<Ipv4Addr> {
    match address {
        IpAddr::V4(address) => Ok(address),
        IpAddr::V6(address) => bail!("network faults need IPv4 addresses, not {address}"),
    }
}

/// Whether `condition` comes to hold within `patience`.
fn soon(patience: Duration, condition: impl Fn() -> bool) -> bool {
    let deadline = Instant::now() + patience;
    while !condition() && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(2));
    }
    condition()
}
