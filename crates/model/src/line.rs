//! A line's configuration, checked and with every name resolved.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::devices::Device;
use crate::{
    ActuatorId, ActuatorKey, Alarm, Binding, Calculation, Catalog, Condition, Copies, CopyId,
    Formats, GatewayId, History, Journal, Keys, Loop, Members, Motor, Mqtt, Network, NodeId, OpcUa,
    PointId, PointKind, Program, Revision, Roster, Simulation, Slots, Sockets, Timing,
};

/// Everything that the nodes of one line agree on.
#[derive(Clone)]
pub struct Line {
    /// Its name in the plant.
    pub name: String,
    /// The revision that it was made from.
    pub revision: Revision,
    /// The [fingerprint](Self::fingerprint) of the line's first revision.
    pub origin: u64,
    /// The newest wire and disk formats that its nodes may write.
    pub formats: Formats,
    /// The stable numbers of its actuators and alarms, and of those that it no longer has.
    pub keys: Keys,
    /// Its timing.
    pub timing: Timing,
    /// How a successor ends the old lease.
    pub takeover: Takeover,
    /// Whether a bare majority may resume after a blackout.
    pub restart: Restart,
    /// The most points a second that a starting copy may fetch.
    pub catch_up_rate: Option<u32>,
    /// The most bytes a second of measured and computed values that each copy is sent.
    pub display_rate: u32,
    /// Its copies, by [`CopyId`].
    pub copies: Slots<CopyConfig>,
    /// Those of them that vote.
    pub members: Members,
    /// Those of them that are where its file lists them. Any other is on its way out.
    pub listed: Copies,
    /// By [`NodeId::slot`], the last name that each id has had.
    pub names: Slots<String>,
    /// Its gateways, by [`GatewayId`].
    pub gateways: Slots<GatewayConfig>,
    /// Its actuators, by [`ActuatorId`]. Each gateway's lie together.
    pub actuators: Vec<Actuator>,
    /// Its points.
    pub catalog: Catalog,
    /// Its control loops.
    pub loops: Vec<Loop>,
    /// Its motors and on/off valves.
    pub motors: Vec<Motor>,
    /// Its calculations, in the order in which they run.
    pub calculations: Vec<Calculation>,
    /// Its programs, in the order in which they run.
    pub programs: Vec<Program>,
    /// Its units that make batches.
    pub batch_units: Vec<crate::BatchUnit>,
    /// Its process alarms, and then one for each program and each of those units.
    pub alarms: Vec<Alarm>,
    /// Their journal, if there are any.
    pub journal: Option<Journal>,
    /// Of the units that have one.
    pub graphics: Vec<crate::Graphic>,
    /// Where its points are published, if anywhere.
    pub mqtt: Option<Mqtt>,
    /// What is kept of its past, if anything.
    pub history: Option<History>,
    /// The process behind its gateways, where no real one is.
    pub simulation: Simulation,
}

/// How a successor ends the old lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Takeover {
    /// By waiting until it has expired.
    Wait,
    /// By revoking it at every gateway, and waiting only if one does not answer.
    #[default]
    Fence,
}

/// Whether a bare majority may resume after a blackout.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Restart {
    /// Yes, marking its answers unconfirmed until the others return.
    #[default]
    Provisional,
    /// No: it waits for them, or for the arbiter.
    Strict,
}

/// Where a copy listens.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CopyConfig {
    /// Its name on the line.
    pub name: String,
    /// The machine that it runs on. Nodes of one host fail together.
    pub host: String,
    /// The lease plane's address.
    pub lease: Sockets,
    /// The point plane's address.
    pub points: Sockets,
    /// The point plane's address for what is not worth waking the node.
    pub quiet: Sockets,
    /// The HTTP API's address.
    pub http: Sockets,
    /// Its OPC UA server, if the line has them.
    pub opcua: Option<OpcUa>,
}

/// Where a gateway listens, and what lies behind it.
#[derive(Clone, Debug)]
pub struct GatewayConfig {
    /// Its name on the line.
    pub name: String,
    /// The machine that it runs on. Nodes of one host fail together.
    pub host: String,
    /// The lease plane's address.
    pub lease: Sockets,
    /// The point plane's address.
    pub points: Sockets,
    /// The point plane's address for what is not worth waking the node.
    pub quiet: Sockets,
    /// The gateway whose devices it shares. It then has no sensors, actuators or devices of its own.
    pub partner_of: Option<GatewayId>,
    /// The ids of its sensors, among them any that a revision has removed: see [`Line::sensors_of`].
    pub sensors: Range<u32>,
    /// The sensors that control reads, by id, which is the order in which a scan carries them.
    pub inputs: Vec<PointId>,
    /// The ids of its actuators, in the order in which a command carries them.
    pub actuators: Range<u16>,
    /// Its devices. If it has none, it simulates them.
    pub devices: Vec<Device>,
}

/// A valve, pump or heater. Its output is in percent of span.
#[derive(Clone, Debug, Serialize)]
pub struct Actuator {
    /// Its tag.
    pub name: String,
    /// Its number in every revision.
    #[serde(skip)]
    pub key: ActuatorKey,
    /// What it is, in the words of the line's file, or empty.
    #[serde(skip)]
    pub description: String,
    /// The one gateway that reaches it.
    pub gateway: GatewayId,
    /// Where it goes when commands stop, or `None` to stay where it is.
    pub safe: Option<f32>,
    /// Whether it takes one-shot actions.
    pub actions: bool,
    /// Where it stands between actions. A simulated actuator starts here.
    pub rest: f32,
    /// The written point that positions it, across that point's span: a hand station.
    pub follows: Option<PointId>,
    /// While any of these holds it takes no action, and stands in its safe state.
    pub interlocks: Vec<Condition>,
}

impl Actuator {
    /// Where it is moved when nobody controls it. Even one that holds must not hold an action.
    pub fn fallback(&self) -> Option<f32> {
        self.safe.or(self.actions.then_some(self.rest))
    }
}

/// A revision's name stands for all that it says.
impl PartialEq for Line {
    fn eq(&self, other: &Self) -> bool {
        self.revision.id() == other.revision.id()
    }
}

impl fmt::Debug for Line {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} at revision {}", self.name, self.revision.id())
    }
}

impl Line {
    /// One datagram in each cycle from each of four gateways, and one from the holder. It keeps up
    /// with 5,000 changes a second, and has half as much again to make up for loss.
    pub const USUAL_DISPLAY_RATE: u32 = 53_000;

    /// The most bytes a second that displayed values take on the network, once every copy has them all.
    /// Each node that sends to a copy adds a datagram's headers in each cycle, and gets receipts back.
    pub fn display_traffic(&self) -> u32 {
        const OVERHEAD_PER_SENDER: u32 = 2_500;
        let overhead = OVERHEAD_PER_SENDER * (self.sections().count() as u32 + 1);
        self.display_rate.saturating_add(overhead).saturating_mul(self.copies.len() as u32)
    }

    /// The bytes a second for each gateway's sensors, and for what each gateway's cycles compute.
    /// The sensors get four fifths of the whole.
    pub fn display_shares(&self) -> (u32, u32) {
        let fifth = self.display_rate.div_ceil(5 * self.sections().count() as u32);
        (4 * fifth, fifth)
    }

    /// Which nodes the line has.
    pub fn roster(&self) -> Roster {
        Roster {
            members: self.members,
            copies: self.copies.entries().map(|(slot, _)| CopyId(slot as u8)).collect(),
            gateways: self.gateways.entries().map(|(slot, _)| GatewayId(slot as u8)).collect(),
        }
    }

    /// Whether it has that node.
    pub fn has(&self, node: impl Into<NodeId>) -> bool {
        match node.into() {
            NodeId::Copy(copy) => self.copies.get(copy.index()).is_some(),
            NodeId::Gateway(gateway) => self.gateways.get(gateway.index()).is_some(),
        }
    }

    /// A node's name on the line. An epoch or a version can outlive its owner, whose name this still is.
    pub fn name_of(&self, node: impl Into<NodeId>) -> &str {
        self.names.get(node.into().slot()).map_or("unknown", String::as_str)
    }

    /// The machine that a node runs on: the file's `host`, or else an address of it.
    pub fn host_of(&self, node: impl Into<NodeId>) -> &str {
        match node.into() {
            NodeId::Copy(copy) => &self.copies[copy.index()].host,
            NodeId::Gateway(gateway) => &self.gateways[gateway.index()].host,
        }
    }

    /// Whether any of its nodes has a second address.
    pub fn has_two_networks(&self) -> bool {
        let of_copies = self.copies.iter().map(|copy| copy.lease);
        let mut ports = of_copies.chain(self.gateways.iter().map(|gateway| gateway.lease));
        ports.any(|port| port.on(Network::Second).is_some())
    }

    /// Whether two nodes fail together.
    pub fn share_a_host(&self, one: impl Into<NodeId>, other: impl Into<NodeId>) -> bool {
        self.host_of(one) == self.host_of(other)
    }

    /// The node of that name.
    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        self.roster().node_ids().find(|&node| self.name_of(node) == name)
    }

    /// The actuator of that name.
    pub fn actuator_named(&self, name: &str) -> Option<ActuatorId> {
        self.actuators.iter().position(|a| a.name == name).map(|i| ActuatorId(i as u16))
    }

    /// The actuator with that key, if this revision has it.
    pub fn actuator_keyed(&self, key: ActuatorKey) -> Option<ActuatorId> {
        self.actuators.iter().position(|a| a.key == key).map(|i| ActuatorId(i as u16))
    }

    /// The sensors behind one gateway.
    pub fn sensors_of(&self, gateway: GatewayId) -> impl Iterator<Item = PointId> + Clone {
        self.catalog.ids_of(PointKind::Measured(gateway))
    }

    /// The actuator with this tag, or else the point.
    pub fn binding(&self, tag: &str) -> Option<Binding> {
        let actuator = self.actuator_named(tag).map(Binding::Actuator);
        actuator.or_else(|| self.catalog.find(tag).map(Binding::Point))
    }

    /// The most that the variables of one gateway's programs and phases can add to a command.
    pub fn program_bytes(&self, gateway: GatewayId) -> usize {
        let programs = self.programs.iter().filter(|it| it.gateway == gateway);
        let units = self.batch_units.iter().filter(|it| it.gateway == gateway);
        let phases = units.flat_map(|it| &it.phases).map(crate::Phase::patch_bytes);
        programs.map(Program::patch_bytes).chain(phases).sum()
    }

    /// The actuators behind one gateway.
    pub fn actuators_of(&self, gateway: GatewayId) -> &[Actuator] {
        let Range { start, end } = self.gateways[gateway.index()].actuators;
        &self.actuators[start.into()..end.into()]
    }

    /// The moves, by position, that put one gateway's actuators in their safe state.
    pub fn safe_state(&self, gateway: GatewayId) -> Vec<(usize, f32)> {
        let actuators = self.actuators_of(gateway).iter().enumerate();
        actuators
            .filter_map(|(position, actuator)| Some((position, actuator.fallback()?)))
            .collect()
    }
}
