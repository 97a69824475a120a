//! One plane's port, and for the point plane a second, quiet one that wakes nobody. Each is on every network of the node.

mod bundles;
mod counters;
mod farewells;
mod flood_filter;
mod outlets;
pub mod outputs;
mod payload;
mod precedence;
pub mod records;
mod senders;

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use baton_model::{BootId, Farewell, Gateways, Line, LocalTime, Network, NodeId, Release, Sockets};
use baton_os::threads::Waker;
use baton_os::{datagrams, ports, random};
use baton_wire::{
    Datagram, Editions, Endpoint, Keyring, Likeness, LinkState, MAX_DATAGRAM, Obstacle, Plane,
    Port, TooLarge, claimed_order, claimed_sender, is_greeting,
};
use nix::sys::socket::{setsockopt, sockopt};
use serde::Serialize;
use serde::de::DeserializeOwned;

use self::bundles::Bundles;
pub use self::counters::{Traffic, TrafficMetrics};
use self::farewells::Farewells;
use self::flood_filter::FloodFilter;
use self::outlets::{Outlets, Route};
pub use self::payload::{Buckets, Payload, Running, Telemetry};
use crate::node::{Live, Node};

/// The most datagrams read in one go, so that a flood cannot keep a thread from its timers.
const MAX_DRAIN: usize = 512;

/// Room for a burst while the thread is busy. The kernel may grant less, and charges only for use.
const SOCKET_BUFFER: usize = 2 << 20;

/// The kernel doubles the buffer, and charges over 256 bytes for the shortest datagram.
const MOST_IN_SOCKET: usize = 2 * SOCKET_BUFFER / 256;

/// Each node that is heard on one network alone, and the other network.
pub type Silences = Vec<(NodeId, Network)>;

/// Non-blocking sockets on the node's own addresses, with the sessions of one plane.
pub struct Transport {
    /// By network. Each has buffers of its own, so one that is flooded takes no room from the other.
    sockets: Arc<[UdpSocket]>,
    any_readable: OwnedFd,
    /// Read whenever the thread is awake anyway.
    quiet: Arc<[UdpSocket]>,
    outlets: Outlets,
    endpoint: Endpoint,
    keys: Live<Keyring>,
    keys_in_use: Arc<Keyring>,
    line: Arc<Line>,
    plane: Plane,
    traffic: Arc<Traffic>,
    flood_filter: FloodFilter,
    farewells: Farewells,
    heard: BTreeMap<NodeId, LocalTime>,
    bundles: Bundles,
    /// By network, as the last [`Self::wait`] found them, until they are read.
    readable: Option<[bool; 2]>,
    is_drained: bool,
}

impl Transport {
    pub fn bind(node: &Node, plane: Plane, traffic: &TrafficMetrics) -> Result<Self> {
        let sockets = bind(address(&node.line, plane, node.id))?;
        let peers = node.line.roster().node_ids().filter(|&peer| peer != node.id).collect();
        let outlets = Outlets::open(&sockets, peers, (plane == Plane::Lease).then_some(node.dscp))?;
        let quiet = match plane {
            Plane::Lease => Vec::new(),
            Plane::Points => bind(quiet_address(&node.line, node.id))?,
        };
        node.housekeeping.add(traffic.of(plane).drop_reporter());
        let (boot, keys) = (BootId(random::number()), node.keys.load_full());
        let nodes = node.line.roster().node_ids().map(|id| address(&node.line, plane, id));
        let flood_filter =
            FloodFilter::new(quiet.iter().chain(&sockets), nodes.flat_map(Sockets::all))?;
        let fingerprint = node.applied.is_none().then_some(node.fingerprint);
        let (protocol, frame) = (node.line.protocol, node.line.frame());
        let likeness = Likeness { release: Release::THIS, protocol, fingerprint, frame };
        let endpoint = Endpoint::new(&keys, plane, likeness, boot);
        Ok(Self {
            any_readable: ports::any_readable(&sockets)?,
            sockets: sockets.into(),
            quiet: quiet.into(),
            outlets,
            endpoint,
            keys: node.keys.clone(),
            keys_in_use: keys,
            line: node.line.clone(),
            plane,
            traffic: Arc::new(traffic.of(plane)),
            flood_filter,
            farewells: Farewells::new(node.departure.clone()),
            heard: BTreeMap::new(),
            bundles: Bundles::default(),
            readable: None,
            is_drained: true,
        })
    }

    /// From now on the node runs this applied revision, and talks to its nodes.
    pub fn handle_revised(&mut self, line: Arc<Line>) {
        self.endpoint.handle_revised(line.protocol);
        if line.membership != self.line.membership {
            let nodes = line.roster().node_ids();
            self.outlets
                .add(&self.sockets, nodes.clone().filter(|&it| it != self.keys_in_use.owner()));
            self.flood_filter.let_in(nodes.flat_map(|it| address(&line, self.plane, it).all()));
            self.heard
                .retain(|&node, _| self.line.fate_in(&line, node) != baton_model::Fate::Forgotten);
        }
        self.line = line;
        self.take_up_keys();
    }

    fn take_up_keys(&mut self) {
        if !Arc::ptr_eq(&self.keys.load(), &self.keys_in_use) {
            self.keys_in_use = self.keys.load_full();
            self.endpoint.handle_keys(&self.keys_in_use);
        }
    }

    /// Sends `message` at once, or loses it. On the point plane it is a [`Payload`], and follows what has been posted.
    pub fn send(&mut self, now: LocalTime, to: NodeId, message: &impl Serialize) {
        if let Some(posted) = self.bundles.take(to) {
            self.seal_bundle(now, to, &posted);
        }
        self.seal(now, to, message);
        self.flush();
    }

    /// Has `payload` sent to a node's quiet socket by the next [`Self::send_posted`]. It lies there until that node next wakes.
    pub fn post(&mut self, now: LocalTime, to: NodeId, payload: Payload) {
        if let Some(earlier) = self.bundles.add(to, payload) {
            self.seal_bundle(now, to, &earlier);
            self.flush();
        }
    }

    /// Call it at the end of every turn of the point plane.
    pub fn send_posted(&mut self, now: LocalTime) {
        while let Some((to, payloads)) = self.bundles.take_any() {
            self.seal_bundle(now, to, &payloads);
        }
        self.flush();
    }

    /// Sends or posts a message of the point plane, as it asks.
    pub fn send_points(&mut self, now: LocalTime, to: NodeId, message: baton_points::Message) {
        if message.is_quiet() {
            self.post(now, to, Payload::Points(message));
        } else {
            self.send(now, to, &Payload::Points(message));
        }
    }

    /// Seals messages now, for another thread to send later.
    pub fn prepare(
        &mut self,
        now: LocalTime,
        messages: Option<(NodeId, baton_points::Message)>,
    ) -> Prepared {
        if let Some((to, message)) = messages {
            self.seal(now, to, &Payload::Points(message));
        }
        let datagrams = std::iter::from_fn(|| self.next_datagram()).collect();
        Prepared { datagrams, traffic: self.traffic.clone() }
    }

    fn seal(&mut self, now: LocalTime, to: NodeId, message: &impl Serialize) {
        let sealed = match self.plane {
            Plane::Lease => self.endpoint.send(now, to, message),
            Plane::Points => self.endpoint.send(now, to, &[message].as_slice()),
        };
        self.count_if_oversized(sealed);
    }

    /// No cycle and no write waits for what is posted to a gateway or by one, so there the networks may take turns.
    fn seal_bundle(&mut self, now: LocalTime, to: NodeId, payloads: &[Payload]) {
        let ends = (self.keys_in_use.owner(), to);
        let is_between_copies = matches!(ends, (NodeId::Copy(_), NodeId::Copy(_)));
        let may_take_turns = !is_between_copies && self.is_on_both(to);
        let sealed = self.endpoint.post(now, to, may_take_turns, &payloads);
        self.count_if_oversized(sealed);
    }

    /// It would be our own bug, but not one for which every copy of a line should stop at once.
    fn count_if_oversized(&self, sealed: Result<(), TooLarge>) {
        if sealed.is_err() {
            self.traffic.count_oversized();
        }
    }

    /// Blocks a drive thread until `waker` is woken, a datagram has come or `timeout` has passed.
    pub fn wait(&mut self, waker: &Waker, timeout: Duration) {
        self.readable = Some(waker.wait(both(&self.sockets).map(AsFd::as_fd), timeout));
    }

    /// The messages that have arrived. It also keeps the sessions up and tries the ports, so call it at every wake-up.
    pub fn drain<M: DeserializeOwned>(&mut self, now: LocalTime) -> Vec<(NodeId, M)> {
        let readable = self.readable.take().unwrap_or([true; 2]);
        self.read(now, [false; 2], readable)
    }

    /// The same on the point plane.
    pub fn drain_points(&mut self, now: LocalTime) -> Vec<(NodeId, Payload)> {
        let ([a, b], [c, d]) = (both(&self.quiet), both(&self.sockets));
        let [a, b, c, d] = datagrams::are_readable([a, b, c, d]);
        let mut payloads = Vec::new();
        for (from, bundle) in self.read::<Vec<Payload>>(now, [a, b], [c, d]) {
            payloads.extend(bundle.into_iter().map(|payload| (from, payload)));
        }
        payloads
    }

    /// Reads the quiet sockets and the main ones of these networks.
    fn read<M: DeserializeOwned>(
        &mut self,
        now: LocalTime,
        quiet: [bool; 2],
        main: [bool; 2],
    ) -> Vec<(NodeId, M)> {
        self.take_up_keys();
        let (mut messages, mut posted) = (Vec::new(), Vec::new());
        // What lies in the quiet sockets is the older. The networks take turns with it, so it must be put in order.
        let is_quiet_drained =
            read_until_empty(&self.quiet, quiet, |on, bytes| posted.push((on, bytes.to_vec())));
        posted.sort_by_key(|(_, bytes)| claimed_order(bytes));
        for (network, mut bytes) in posted {
            messages.extend(self.open(now, network, &mut bytes));
        }
        let is_main_drained = read_until_empty(&self.sockets.clone(), main, |network, bytes| {
            messages.extend(self.open(now, network, bytes));
        });
        self.is_drained = is_quiet_drained && is_main_drained;

        self.outlets.handle_timeout(now, &self.sockets);
        self.endpoint.handle_timeout(now);
        self.endpoint.probe(now, |peer| are_on_both(&self.line, &self.sockets, peer));
        self.flood_filter.handle_timeout(now);
        self.flush();
        messages
    }

    /// Throws away whatever lies in the sockets.
    pub fn discard_waiting(&self) {
        for socket in self.quiet.iter().chain(&*self.sockets) {
            _ = (0..MOST_IN_SOCKET).try_for_each(|_| socket.recv(&mut [0]).map(drop));
        }
    }

    fn open<M: DeserializeOwned>(
        &mut self,
        now: LocalTime,
        network: Network,
        bytes: &mut [u8],
    ) -> Option<(NodeId, M)> {
        self.traffic.count_received(network, bytes.len());
        if bytes.starts_with(Farewell::PURPOSE) {
            self.farewells.hear(now, bytes);
            self.flood_filter.handle_rubbish(now);
            return None;
        }
        let opened = self.endpoint.receive(now, network, bytes);
        if let Err(why) = opened {
            self.traffic.count_dropped(why);
            self.bid_farewell(now, bytes);
        }
        // Anyone can repeat a greeting. The nodes' own are few, and pass the filter in any case.
        if opened.is_err() || is_greeting(bytes) {
            self.flood_filter.handle_rubbish(now);
        }
        // Our keys may be a revision ahead of this thread.
        let (from, message) = opened.ok()?.filter(|it| self.line.roster().has(it.0))?;
        self.heard.insert(from, now);
        Some((from, message))
    }

    /// What we cannot open may be from a node that has left. The answer goes only to where that one was.
    fn bid_farewell(&mut self, now: LocalTime, datagram: &[u8]) {
        let (Plane::Lease, Ok(seat)) = (self.plane, claimed_sender(datagram)) else { return };
        for farewell in self.farewells.answers(now, &self.line, seat) {
            self.outlets
                .route(seat, farewell.address, None)
                .transmit(&farewell.signed, &self.traffic);
        }
    }

    /// Whether we have been told that the line has gone on without us.
    pub fn has_left(&self) -> bool {
        self.farewells.has_left
    }

    fn flush(&mut self) {
        while let Some((route, bytes)) = self.next_datagram() {
            route.transmit(&bytes, &self.traffic);
        }
    }

    fn next_datagram(&mut self) -> Option<(Route, Vec<u8>)> {
        let mut waiting = std::iter::from_fn(|| self.endpoint.poll_datagram());
        let Datagram { to, port, only_on, bytes } =
            waiting.find(|datagram| self.line.roster().has(datagram.to))?;
        let address = match (self.plane, port) {
            (Plane::Points, Port::Quiet) => quiet_address(&self.line, to),
            _ => address(&self.line, self.plane, to),
        };
        Some((self.outlets.route(to, address, only_on), bytes))
    }

    /// How long its thread may sleep, given when that thread's machine needs it.
    pub fn patience(&self, now: LocalTime, deadline: LocalTime) -> Duration {
        if !self.is_drained {
            return Duration::ZERO;
        }
        self.endpoint.deadline().map_or(deadline, |ours| ours.min(deadline)) - now
    }

    /// Where a network that both ends are on has fallen silent.
    pub fn silences(&self, now: LocalTime) -> Silences {
        self.endpoint.silences(now).filter(|&(node, _)| self.is_on_both(node)).collect()
    }

    fn is_on_both(&self, node: NodeId) -> bool {
        are_on_both(&self.line, &self.sockets, node)
    }

    /// The nodes to which our probes have found this obstacle.
    pub fn obstructed(&self, obstacle: Obstacle) -> impl Iterator<Item = NodeId> {
        self.endpoint.obstructed(obstacle).filter(|&node| self.line.roster().has(node))
    }

    /// The gateways to which they have found any.
    pub fn obstructed_gateways(&self) -> Gateways {
        let nodes = self.obstructed(Obstacle::Blocked).chain(self.obstructed(Obstacle::Narrow));
        let gateway = |node| if let NodeId::Gateway(it) = node { Some(it) } else { None };
        nodes.filter_map(gateway).collect()
    }

    pub fn release_of(&self, node: NodeId) -> Option<Release> {
        self.endpoint.release_of(node)
    }

    pub fn editions(&self) -> Editions {
        self.keys_in_use.editions()
    }

    /// Each other node, the state of our link, and when its last message came.
    pub fn links(&self) -> impl Iterator<Item = (NodeId, LinkState, Option<LocalTime>)> {
        self.endpoint
            .links()
            .filter(|it| self.line.roster().has(it.0))
            .map(|(node, state)| (node, state, self.heard.get(&node).copied()))
    }
}

impl AsFd for Transport {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.any_readable.as_fd()
    }
}

/// Sealed datagrams, and the means to send them.
pub struct Prepared {
    datagrams: Vec<(Route, Vec<u8>)>,
    traffic: Arc<Traffic>,
}

impl Prepared {
    pub fn send(self) {
        for (route, bytes) in self.datagrams.iter() {
            route.transmit(bytes, &self.traffic);
        }
    }
}

/// Whether a node with these sockets shares two networks with `peer`.
fn are_on_both(line: &Line, sockets: &[UdpSocket], peer: NodeId) -> bool {
    sockets.len() == 2 && line.roster().has(peer) && line.is_on(peer, Network::Second)
}

/// By network. A node that has only one has the same socket twice.
fn both(sockets: &[UdpSocket]) -> [&UdpSocket; 2] {
    [&sockets[0], &sockets[sockets.len() - 1]]
}

/// Reads those of a port's sockets that are `readable`. Returns false if it had to stop before they were empty.
fn read_until_empty(
    sockets: &[UdpSocket],
    readable: [bool; 2],
    mut take: impl FnMut(Network, &mut [u8]),
) -> bool {
    // One byte more, so that an oversized datagram is not cut down to a valid size.
    const SIZE: usize = MAX_DATAGRAM + 1;
    let mut are_empty = true;
    for (network, socket) in Network::BOTH.into_iter().zip(sockets) {
        let mut read = || datagrams::read::<SIZE>(socket, |bytes| take(network, bytes));
        if readable[network.index()] {
            are_empty &= (0..MAX_DRAIN / datagrams::BATCH).any(|_| read().unwrap_or(false));
        }
    }
    are_empty
}

fn bind(addresses: Sockets) -> Result<Vec<UdpSocket>> {
    let sockets = ports::bind_udp(addresses)?;
    sockets.iter().try_for_each(|socket| setsockopt(socket, sockopt::RcvBuf, &SOCKET_BUFFER))?;
    Ok(sockets)
}

fn quiet_address(line: &Line, node: NodeId) -> Sockets {
    match node {
        NodeId::Copy(copy) => line.copies[copy.index()].quiet,
        NodeId::Gateway(gateway) => line.gateways[gateway.index()].quiet,
    }
}

fn address(line: &Line, plane: Plane, node: NodeId) -> Sockets {
    match (node, plane) {
        (NodeId::Copy(copy), Plane::Lease) => line.copies[copy.index()].lease,
        (NodeId::Copy(copy), Plane::Points) => line.copies[copy.index()].points,
        (NodeId::Gateway(gateway), Plane::Lease) => line.gateways[gateway.index()].lease,
        (NodeId::Gateway(gateway), Plane::Points) => line.gateways[gateway.index()].points,
    }
}
