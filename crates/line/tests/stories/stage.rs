//! A line on virtual time, with a point plane that always
//! obliges. After every accepted command it checks that no two epochs have overlapped.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use baton_lease::{Elector, Event, Notary, Signature, Signer, Token};
use baton_line::{
    Chronicle, Command, Driver, DriverEffect, Gateway, GatewayEffect, Inputs, Message, Record,
};
use baton_model::{BootId, CopyId, Epoch, GatewayId, Line, LocalTime, NodeId, Now, Takeover};
use baton_points::{Notice, Request, Standing};

use crate::network::Network;

pub const A: CopyId = CopyId(0);
pub const B: CopyId = CopyId(1);
pub const C: CopyId = CopyId(2);
pub const G1: GatewayId = GatewayId(0);
pub const G2: GatewayId = GatewayId(1);

pub fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub struct Stage {
    pub line: Arc<Line>,
    pub time: Duration,
    /// What the gateways logged, and when.
    pub log: Vec<(Duration, GatewayId, Record)>,
    /// What the drivers asked of their point planes.
    pub requests: Vec<Request>,
    /// Where each gateway's actuators stand.
    pub outputs: BTreeMap<GatewayId, Vec<f32>>,
    /// What each gateway last told each copy of the past.
    pub chronicles: BTreeMap<(GatewayId, CopyId), Chronicle>,
    /// Until when each gateway lets the holder's writes leave.
    pub permits: BTreeMap<GatewayId, Option<LocalTime>>,
    /// The last command that was sent to each gateway.
    pub last_sent: BTreeMap<NodeId, Command>,
    /// Gateways with a write that a device has not answered. Later commands wait behind it.
    pub unsettled: BTreeSet<GatewayId>,
    pub refreshes_are_answered: bool,
    pub disks_are_stalled: bool,
    pub out_of_touch: BTreeSet<CopyId>,
    drivers: BTreeMap<CopyId, Driver>,
    gateways: BTreeMap<GatewayId, Gateway>,
    disks: BTreeMap<NodeId, Epoch>,
    pub network: Network,
    /// Each message, with when it arrives.
    in_flight: Vec<(Duration, NodeId, NodeId, Message)>,
    /// What the drivers told of, and when.
    pub events: Vec<(Duration, Event)>,
    /// Links that lose everything.
    cut: BTreeSet<(NodeId, NodeId)>,
    /// Nodes whose messages are kept back, as if they had stalled with each one half sent.
    stalled: BTreeSet<NodeId>,
    boots: u64,
    newest_obeyed: Epoch,
}

impl Stage {
    /// A line that copy A has been driving for a while.
    pub fn held_by_a(copies: u8, takeover: Takeover) -> Self {
        Self::of(Line { takeover, ..baton_model::example(copies) })
    }

    /// The same, for any line of the example's units.
    pub fn of(line: Line) -> Self {
        let line = Arc::new(line);
        let nodes = line.roster().node_ids();
        let mut stage = Self {
            line,
            time: Duration::ZERO,
            log: Vec::new(),
            requests: Vec::new(),
            outputs: BTreeMap::new(),
            chronicles: BTreeMap::new(),
            permits: BTreeMap::new(),
            last_sent: BTreeMap::new(),
            unsettled: BTreeSet::new(),
            refreshes_are_answered: true,
            disks_are_stalled: false,
            out_of_touch: BTreeSet::new(),
            drivers: BTreeMap::new(),
            gateways: BTreeMap::new(),
            disks: nodes.clone().map(|node| (node, Epoch::NONE)).collect(),
            network: Network::quiet(),
            in_flight: Vec::new(),
            events: Vec::new(),
            cut: BTreeSet::new(),
            stalled: BTreeSet::new(),
            boots: 0,
            newest_obeyed: Epoch::NONE,
        };
        nodes.for_each(|node| stage.start(node));
        stage.run(ms(3000));
        assert_eq!(stage.holder(), Some(A));
        stage
    }

    pub fn now(&self) -> Now {
        Now::default() + self.time
    }

    pub fn start(&mut self, node: impl Into<NodeId>) {
        let node = node.into();
        self.boots += 1;
        let (line, boot, now) = (self.line.clone(), BootId(self.boots), self.now());
        let (disk, notary) = (self.disks.get(&node).copied(), Box::new(Seal(Signer::Node(node))));
        match node {
            NodeId::Copy(id) => {
                let mut driver = Driver::new(line, id, boot, disk, notary, now);
                driver.handle_notice(now, Notice::Standing(Standing::Serving));
                self.drivers.insert(id, driver);
            }
            NodeId::Gateway(id) => {
                let outputs = self.outputs.entry(id).or_insert(vec![37.0, 0.0]);
                self.gateways.insert(id, Gateway::new(line, id, boot, disk, outputs, notary, now));
            }
        }
    }

    pub fn kill(&mut self, node: impl Into<NodeId>) {
        match node.into() {
            NodeId::Copy(id) => drop(self.drivers.remove(&id)),
            NodeId::Gateway(id) => drop(self.gateways.remove(&id)),
        }
    }

    pub fn disk(&self, node: impl Into<NodeId>) -> Option<Epoch> {
        self.disks.get(&node.into()).copied()
    }

    pub fn wipe(&mut self, node: impl Into<NodeId>) {
        self.disks.remove(&node.into());
    }

    pub fn roll_back(&mut self, node: impl Into<NodeId>, to: Epoch) {
        self.disks.insert(node.into(), to);
    }

    pub fn cut_one_way(&mut self, from: impl Into<NodeId>, to: impl Into<NodeId>) {
        self.cut.insert((from.into(), to.into()));
    }

    pub fn cut(&mut self, one: impl Into<NodeId> + Copy, other: impl Into<NodeId> + Copy) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    pub fn stall(&mut self, copy: CopyId) {
        self.stalled.insert(copy.into());
    }

    pub fn heal(&mut self) {
        self.cut.clear();
        self.stalled.clear();
    }

    pub fn elector(&mut self, copy: CopyId) -> &mut Elector {
        self.drivers.get_mut(&copy).unwrap().elector_mut()
    }

    pub fn gateway(&mut self, gateway: GatewayId) -> &mut Gateway {
        self.gateways.get_mut(&gateway).unwrap()
    }

    pub fn notify(&mut self, notice: &Notice) {
        let now = self.now();
        self.drivers.values_mut().for_each(|driver| driver.handle_notice(now, notice.clone()));
    }

    /// A token for a minute, as the arbiter would sign it now.
    pub fn token_for(&mut self, survivor: CopyId, counted: u32) -> Token {
        let now = self.now();
        let terms = self.elector(survivor).petition(now).terms(counted, ms(60_000), false).unwrap();
        terms.sign(|text| Seal(Signer::Arbiter).sign(text))
    }

    pub fn run(&mut self, span: Duration) {
        for _ in 0..span.as_millis() {
            self.time += ms(1);
            self.deliver();
            self.line.roster().copy_ids().for_each(|copy| self.step_driver(copy));
            self.line.roster().gateway_ids().for_each(|gateway| self.step_gateway(gateway));
        }
    }

    /// When one gateway accepted computed commands, and in which epochs.
    pub fn commands(&self, at: GatewayId) -> impl DoubleEndedIterator<Item = (Duration, Epoch)> {
        self.log.iter().filter_map(move |(time, gateway, record)| match record {
            Record::Cycle { epoch, .. } if *gateway == at => Some((*time, *epoch)),
            _ => None,
        })
    }

    pub fn epoch(&self) -> Epoch {
        self.newest_obeyed
    }

    /// Whoever was obeyed in the last cycle or so.
    pub fn holder(&self) -> Option<CopyId> {
        let last = self.log.iter().rev().find_map(|(time, _, record)| match *record {
            Record::Cycle { epoch, .. } | Record::Hold { epoch, .. } => Some((*time, epoch)),
            _ => None,
        });
        last.filter(|&(time, _)| self.time - time < ms(150)).map(|(_, epoch)| epoch.owner())
    }

    /// The longest that one gateway has gone without a command since its first.
    pub fn gap_at(&self, gateway: GatewayId) -> Duration {
        let times: Vec<_> =
            self.commands(gateway).map(|(time, _)| time).chain([self.time]).collect();
        times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap()
    }

    pub fn gap(&self) -> Duration {
        self.line.roster().gateway_ids().map(|gateway| self.gap_at(gateway)).max().unwrap()
    }

    pub fn count(&self, matches: impl Fn(&Record) -> bool) -> usize {
        self.log.iter().filter(|(_, _, record)| matches(record)).count()
    }

    fn deliver(&mut self) {
        let now = self.now();
        for (due, from, to, message) in std::mem::take(&mut self.in_flight) {
            if self.time < due || self.stalled.contains(&from) || self.stalled.contains(&to) {
                self.in_flight.push((due, from, to, message));
            } else if !self.cut.contains(&(from, to)) {
                match to {
                    NodeId::Copy(id) if let Some(driver) = self.drivers.get_mut(&id) => {
                        driver.handle_message(now, from, message);
                    }
                    NodeId::Gateway(id) if let Some(gateway) = self.gateways.get_mut(&id) => {
                        gateway.handle_message(now, from, message);
                    }
                    _ => {}
                }
            }
        }
    }

    fn step_driver(&mut self, id: CopyId) {
        let now = self.now();
        let Some(driver) = self.drivers.get_mut(&id) else { return };
        if !self.out_of_touch.contains(&id) {
            driver.handle_notice(now, Notice::InTouch);
        }
        if driver.deadline() <= now.local && !self.stalled.contains(&id.into()) {
            driver.handle_timeout(now);
        }
        while let Some(effect) = driver.poll_effect() {
            match effect {
                DriverEffect::Send(to, message) => {
                    if let Message::Command(command) = &message {
                        self.last_sent.insert(to, command.clone());
                    }
                    let due = self.network.arrival(self.time, id.into(), to);
                    self.in_flight.extend(due.map(|due| (due, id.into(), to, message)));
                }
                DriverEffect::SaveCeiling(ceiling) if !self.disks_are_stalled => {
                    self.disks.insert(id.into(), ceiling);
                    driver.handle_ceiling_saved(now, ceiling);
                }
                DriverEffect::ForgetCeiling => drop(self.disks.remove(&id.into())),
                DriverEffect::Points(Request::Refresh(epoch)) if self.refreshes_are_answered => {
                    driver.handle_notice(now, Notice::Refreshed { epoch, computed: Vec::new() });
                }
                DriverEffect::Chronicle(from, chronicle) => {
                    self.chronicles.insert((from, id), chronicle);
                }
                DriverEffect::Event(event) => self.events.push((self.time, event)),
                DriverEffect::Points(request) => self.requests.push(request),
                DriverEffect::SaveCeiling(_) => {}
            }
        }
    }

    fn step_gateway(&mut self, id: GatewayId) {
        let now = self.now();
        let Some(gateway) = self.gateways.get_mut(&id) else { return };
        gateway.handle_settled(now, !self.unsettled.contains(&id));
        if gateway.deadline() <= now.local {
            if gateway.scan_is_due(now) {
                // Every flow reads its setpoint, so that outputs stay where they are.
                let points = self.line.gateways[id.index()].inputs.iter();
                let mut inputs = Inputs::new(&self.line, id);
                inputs.update(&Vec::from_iter(points.map(|&point| (point, 100.0))));
                gateway.handle_scan(now, ms(1_000_000) + self.time, &inputs);
            }
            gateway.handle_timeout(now);
        }
        while let Some(effect) = gateway.poll_effect() {
            match effect {
                GatewayEffect::Send(to, message) => {
                    let due = self.network.arrival(self.time, id.into(), to);
                    self.in_flight.extend(due.map(|due| (due, id.into(), to, message)));
                }
                GatewayEffect::SaveFence(fence) if !self.disks_are_stalled => {
                    self.disks.insert(id.into(), fence);
                    gateway.handle_fence_saved(fence);
                }
                GatewayEffect::Log(record) => {
                    if let Record::Cycle { epoch, .. }
                    | Record::Hold { epoch, .. }
                    | Record::Action { epoch, .. } = record
                    {
                        assert!(epoch >= self.newest_obeyed, "{id:?} went back to {epoch}");
                        self.newest_obeyed = epoch;
                    }
                    self.log.push((self.time, id, record));
                }
                GatewayEffect::Move(_) if self.unsettled.contains(&id) => {}
                GatewayEffect::Move(outputs) => drop(self.outputs.insert(id, outputs)),
                GatewayEffect::Retreat(moves) => {
                    let outputs = self.outputs.entry(id).or_default();
                    moves.into_iter().for_each(|(position, value)| outputs[position] = value);
                }
                GatewayEffect::Permit(until) => drop(self.permits.insert(id, until)),
                GatewayEffect::SaveFence(_) | GatewayEffect::Ready(_) => {}
            }
        }
    }
}

/// Signs with a hash of the signer and the text.
pub struct Seal(pub Signer);

impl Notary for Seal {
    fn sign(&self, text: &[u8]) -> Signature {
        let mut hasher = DefaultHasher::new();
        (self.0, text).hash(&mut hasher);
        let hash = hasher.finish().to_le_bytes();
        std::array::from_fn(|i| hash[i % 8]).into()
    }

    fn verify(&self, signer: Signer, text: &[u8], signature: &Signature) -> bool {
        Seal(signer).sign(text) == *signature
    }
}
