//! A line's configuration, checked and with every name resolved.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::modbus::Device;
use crate::{
    ActuatorId, Alarm, Calculation, Catalog, Condition, GatewayId, Identity, Loop, Motor, Mqtt,
    NodeId, OpcUa, PointId, Program, RevisionId, Roster, Simulation, Sockets, Sources, Timing,
};

/// Everything that the nodes of one line agree on.
#[derive(Clone, Debug)]
pub struct Line {
    /// Its name in the plant.
    pub name: String,
    /// What tells it from others of that name. It comes from the line's keys, and not from its file.
    pub identity: Option<Identity>,
    /// Whether an earlier release made it, so that its gateways' logs, and disks that await migration, may name no identity.
    pub predates_identities: bool,
    /// The devices that it has ceded, as [its deed](crate::Deed::former_devices) has them.
    pub ceded: Vec<(crate::modbus::Claim, u64)>,
    /// The revision that its ids are of.
    pub revision: RevisionId,
    /// Whether that was [given to a stopped line](crate::Deed::is_unlogged).
    pub is_unlogged: bool,
    /// The written points whose numbers meant something else under an earlier revision. They come from its deed.
    pub renewals: std::collections::BTreeMap<PointId, crate::Renewal>,
    /// The motors whose `.TRIP` once had other numbers for their interlocks, each with the last edit that did that. They
    /// come from its deed too.
    pub renumbered_trips: std::collections::BTreeMap<String, u32>,
    /// The newest [protocol](crate::Release) whose formats its nodes may send and store.
    pub protocol: u8,
    /// Its timing.
    pub timing: Timing,
    /// How a successor ends the old lease.
    pub takeover: Takeover,
    /// The most points a second that a starting copy may fetch.
    pub catch_up_rate: Option<u32>,
    /// The most bytes a second of measured and computed values that each copy is sent.
    pub display_rate: u32,
    /// How its nodes have changed since it was made.
    pub membership: crate::Membership,
    /// Its copies, by [`CopyId`](crate::CopyId). Those that have left are here too, and not in [`Self::each_copy`].
    pub copies: Vec<CopyConfig>,
    /// Its gateways, by [`GatewayId`]. One that has left has nothing behind it, and is not in [`Self::each_gateway`].
    pub gateways: Vec<GatewayConfig>,
    /// Its actuators, by [`ActuatorId`]. Each gateway's lie together.
    pub actuators: Vec<Actuator>,
    /// Its points.
    pub catalog: Catalog,
    /// What people call its tags. A gateway keeps none.
    pub descriptions: crate::Descriptions,
    /// Its control loops.
    pub loops: Vec<Loop>,
    /// Its motors and on/off valves.
    pub motors: Vec<Motor>,
    /// Its written points that stop something through an interlock.
    pub stops: std::collections::BTreeMap<PointId, crate::StopPoint>,
    /// Its computed points that are worked out from others.
    pub calculations: Vec<Calculation>,
    /// Its programs.
    pub programs: Vec<Program>,
    /// Its units that make batches.
    pub batch_units: Vec<crate::BatchUnit>,
    /// The actuators by which their phases keep time. A gateway keeps no phase, and needs these.
    pub feeds: std::collections::BTreeSet<crate::ActuatorId>,
    /// The files of its programs, phases and graphics.
    pub sources: Sources,
    /// Its units that have a drawing.
    pub graphics: Vec<crate::Graphic>,
    /// Its process alarms.
    pub alarms: Vec<Alarm>,
    /// Where its points are published, if anywhere.
    pub mqtt: Option<Mqtt>,
    /// How much of its past is kept, if any is.
    pub history: Option<crate::Retention>,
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

/// Where a copy listens.
#[derive(Clone, Debug)]
pub struct CopyConfig {
    /// Its name on the line.
    pub name: String,
    /// Its machine.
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
    /// Its machine.
    pub host: String,
    /// The gateway whose devices it shares. If so, it has no sensors, actuators or devices of its own.
    pub partner_of: Option<GatewayId>,
    /// The lease plane's address.
    pub lease: Sockets,
    /// The point plane's address.
    pub points: Sockets,
    /// The point plane's address for what is not worth waking the node.
    pub quiet: Sockets,
    /// The ids of its sensors.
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
    /// The one gateway that reaches it.
    pub gateway: GatewayId,
    /// Where it goes when commands stop, or `None` to stay where it is.
    pub safe: Option<f32>,
    /// Whether it takes one-shot actions.
    pub actions: bool,
    /// Where it stands between actions. A simulated actuator starts here.
    pub rest: f32,
    /// The point that positions it, across that point's span: a hand station.
    pub follows: Option<PointId>,
    /// While any of these holds it takes no action, and stands in its safe state.
    pub interlocks: Vec<Condition>,
}

impl Actuator {
    /// Where its address is left when that leaves the map. One that holds would otherwise do so for ever.
    pub fn when_retired(&self) -> f32 {
        self.safe.unwrap_or(self.rest)
    }

    /// Where it is moved when nobody controls it. Even one that holds must not hold an action.
    pub fn fallback(&self) -> Option<f32> {
        self.safe.or(self.actions.then_some(self.rest))
    }
}

impl GatewayConfig {
    /// One with nothing behind it.
    pub(crate) fn bare(name: String, host: String, [lease, points, quiet]: [Sockets; 3]) -> Self {
        let (partner_of, sensors, inputs, actuators, devices) = Default::default();
        Self { name, host, partner_of, lease, points, quiet, sensors, inputs, actuators, devices }
    }

    /// How many inputs fit in its scan, which takes 64 KiB at most, alarms aside. After an upset the
    /// scan also says of each actuator where it stands, and whether it was safe or is lost.
    pub fn most_inputs(&self) -> usize {
        const ROOM: usize = 64_000;
        const BYTES_PER_ACTUATOR: usize = 12;
        ROOM.saturating_sub(BYTES_PER_ACTUATOR * self.actuators.len()) / size_of::<f32>()
    }
}

impl Line {
    /// A starting copy fetches every written point in one message of 32 MiB at most. This many fit,
    /// each with a version of its own, beside all the actions that a copy may remember.
    pub const MOST_WRITTEN_POINTS: u64 = 250_000;

    /// Behind one gateway, so many alarms that other blocks watch can change in one cycle, each on a sensor
    /// of its own, and their trips still come within 2 s on a congested network. Twice as many cannot.
    pub const MOST_WATCHED_ALARMS: usize = 2_000;

    /// And so many in all. With every one raised, a successor then still has their state within 2 s.
    pub const MOST_ALARMS: usize = 16_000;

    /// Each command carries all that its cycle has changed in its gateway's blocks. This much fits in one,
    /// beside a surge of trips.
    pub const MOST_CYCLE_BYTES: usize = 200_000;

    /// One datagram in each cycle from each of four gateways, and one from the holder. It keeps up
    /// with 5,000 changes a second, and has half as much again to make up for loss.
    pub const USUAL_DISPLAY_RATE: u32 = 53_000;

    /// The most bytes a second that displayed values take on the network, once every copy has them all.
    /// Each node that sends to a copy adds a datagram's headers in each cycle, and gets receipts back.
    pub fn display_traffic(&self) -> u32 {
        const OVERHEAD_PER_SENDER: u32 = 2_500;
        let overhead = OVERHEAD_PER_SENDER * (self.sections().count() as u32 + 1);
        self.display_rate.saturating_add(overhead).saturating_mul(self.roster().copies.len() as u32)
    }

    /// The bytes a second for each gateway's sensors, and for what each gateway's cycles compute.
    /// The sensors get four fifths of the whole.
    pub fn display_shares(&self) -> (u32, u32) {
        let fifth = self.display_rate.div_ceil(5 * self.sections().count() as u32);
        (4 * fifth, fifth)
    }

    /// Which nodes the line has.
    pub fn roster(&self) -> Roster {
        self.membership.applied_to(Roster::of(self.copies.len() as u8, self.gateways.len() as u8))
    }

    /// Its present copies.
    pub fn each_copy(&self) -> impl Iterator<Item = &CopyConfig> + Clone {
        self.roster().copy_ids().map(|it| &self.copies[it.index()])
    }

    /// Its present gateways.
    pub fn each_gateway(&self) -> impl Iterator<Item = &GatewayConfig> + Clone {
        self.roster().gateway_ids().map(|it| &self.gateways[it.index()])
    }

    /// A node's name on the line.
    pub fn name_of(&self, node: impl Into<NodeId>) -> &str {
        match node.into() {
            NodeId::Copy(copy) => &self.copies[copy.index()].name,
            NodeId::Gateway(gateway) => &self.gateways[gateway.index()].name,
        }
    }

    /// The node of that name.
    pub fn node_named(&self, name: &str) -> Option<NodeId> {
        self.roster().node_ids().find(|&node| self.name_of(node) == name)
    }

    /// The actuator of that name.
    pub fn actuator_named(&self, name: &str) -> Option<ActuatorId> {
        self.actuators.iter().position(|a| a.name == name).map(|i| ActuatorId(i as u16))
    }

    /// The gateway whose blocks keep each point that control computes or replies to.
    pub fn keepers(&self) -> impl Iterator<Item = (PointId, GatewayId)> {
        let behind = |actuator: ActuatorId| self.actuators[actuator.index()].gateway;
        let loops =
            self.loops.iter().flat_map(|it| it.kept_points().map(|point| (point, it.gateway)));
        let motors = (self.motors.iter())
            .flat_map(move |it| it.kept_points().map(move |point| (point, behind(it.actuator))));
        let alarms = self.alarms.iter().flat_map(|it| it.points().map(|point| (point, it.gateway)));
        let programs = self.programs.iter().flat_map(|it| {
            it.kept_points().chain(it.assigned_points()).map(|point| (point, it.gateway))
        });
        let calculations = self.calculations.iter().map(|it| (it.point, it.gateway));
        let batches = self.batch_units.iter().flat_map(|it| {
            it.kept_points().chain(it.assigned_points()).map(|point| (point, it.gateway))
        });
        loops.chain(motors).chain(alarms).chain(programs).chain(batches).chain(calculations)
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
