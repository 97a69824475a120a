//! One plane's port, and for the point plane a second, quiet one that wakes nobody. Each is on every network of the node.

mod counters;
mod farewells;
mod flood_filter;
mod outlets;
pub mod outputs;
mod payload;
mod precedence;
mod proofs;
pub mod records;
mod senders;

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use baton_model::{BootId, Farewell, Line, LocalTime, Network, NodeId, Release, Sockets};
use baton_os::{datagrams, ports, random};
use baton_wire::{
    Datagram, Editions, Endpoint, Keyring, Likeness, LinkState, MAX_DATAGRAM, Plane,
    claimed_sender, is_greeting,
};
use nix::sys::socket::{setsockopt, sockopt};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use self::counters::{Traffic, TrafficMetrics};
use self::farewells::Farewells;
use self::flood_filter::FloodFilter;
use self::outlets::{Outlets, Route};
pub use self::payload::{Buckets, Payload, Port, Running, Telemetry};
use self::proofs::Proofs;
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
    pub proofs: Proofs,
    is_drained: bool,
    fillers_due: LocalTime,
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
            proofs: Proofs::default(),
            is_drained: true,
            fillers_due: LocalTime::default(),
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

    /// Both ports of each other node, on the point plane.
    pub fn ports(&self) -> impl Iterator<Item = (NodeId, Port)> {
        self.links().flat_map(|(it, ..)| [(it, Port::Points), (it, Port::Quiet)])
    }

    /// Sends `message`, or loses it.
    pub fn send(&mut self, now: LocalTime, to: NodeId, message: &impl Serialize) {
        self.seal(now, to, message);
        self.flush();
    }

    /// Sends `message` to a node's quiet socket, where it lies until that node next wakes.
    pub fn post(&mut self, now: LocalTime, to: NodeId, message: &impl Serialize) {
        self.seal(now, to, message);
        self.flush_to(quiet_address);
    }

    /// Sends or posts a message of the point plane, as it asks.
    pub fn send_points(&mut self, now: LocalTime, to: NodeId, message: baton_points::Message) {
        let port = if message.is_quiet() { Port::Quiet } else { Port::Points };
        let wrap =
            if self.proofs.has_heard(now, (to, port)) { Payload::Heard } else { Payload::Points };
        self.send_to(now, to, port, &wrap(message));
    }

    pub fn send_to(&mut self, now: LocalTime, to: NodeId, port: Port, payload: &Payload) {
        match port {
            Port::Points => self.send(now, to, payload),
            Port::Quiet => self.post(now, to, payload),
        }
    }

    /// Seals messages now, for another thread to send later.
    pub fn prepare(
        &mut self,
        now: LocalTime,
        messages: Option<(NodeId, baton_points::Message)>,
    ) -> Prepared {
        messages
            .into_iter()
            .for_each(|(to, message)| self.seal(now, to, &Payload::Points(message)));
        let datagrams = std::iter::from_fn(|| self.endpoint.poll_datagram());
        let addressed = |Datagram { to, bytes }| {
            (self.outlets.route(to, address(&self.line, self.plane, to)), bytes)
        };
        Prepared { datagrams: datagrams.map(addressed).collect(), traffic: self.traffic.clone() }
    }

    fn seal(&mut self, now: LocalTime, to: NodeId, message: &impl Serialize) {
        // It would be our own bug, but not one for which every copy of a line should stop at once.
        if self.endpoint.send(now, to, message).is_err() {
            self.traffic.count_oversized();
        }
    }

    /// The messages that have arrived. It also keeps the sessions up, so call it at every wake-up.
    pub fn drain<M: DeserializeOwned>(&mut self, now: LocalTime) -> Vec<(NodeId, M)> {
        self.read_ports(now).0
    }

    /// The same on the point plane, where they may prove a port.
    pub fn drain_points(&mut self, now: LocalTime) -> Vec<(NodeId, Payload)> {
        let (payloads, quiet) = self.read_ports(now);
        for (nth, (from, payload)) in payloads.iter().enumerate() {
            let port = if nth < quiet { Port::Quiet } else { Port::Points };
            self.proofs.hear((*from, port), matches!(payload, Payload::Heard(_)));
        }
        if self.is_drained {
            self.proofs.emptied_at = now;
        }
        self.post_fillers(now);
        payloads
    }

    /// A line may need datagrams of full length only in a takeover, which is too late to find that a network loses them.
    fn post_fillers(&mut self, now: LocalTime) {
        if now < self.fillers_due {
            return;
        }
        self.fillers_due = now + baton_wire::FULL_DATAGRAM_EVERY;
        let us = self.keys_in_use.owner();
        let needs_one = |&peer: &NodeId| {
            self.is_on_both(peer) && [us, peer].iter().any(|it| matches!(it, NodeId::Copy(_)))
        };
        for peer in Vec::from_iter(self.links().map(|it| it.0).filter(needs_one)) {
            self.post(now, peer, &Payload::Filler(vec![0; MAX_DATAGRAM]));
        }
    }

    /// Also says how many of the first came to the quiet port.
    fn read_ports<M: DeserializeOwned>(&mut self, now: LocalTime) -> (Vec<(NodeId, M)>, usize) {
        self.take_up_keys();
        let (mut messages, mut quiet) = (Vec::new(), 0);
        self.is_drained = true;
        // The quiet socket goes first, since what lies in it is the older.
        for port in [self.quiet.clone(), self.sockets.clone()] {
            quiet = messages.len();
            for (network, socket) in Network::BOTH.into_iter().zip(&*port) {
                self.is_drained &= self.read_until_empty(now, network, socket, &mut messages);
            }
        }
        self.outlets.handle_timeout(now, &self.sockets);
        self.endpoint.handle_timeout(now);
        self.flood_filter.handle_timeout(now);
        self.flush();
        (messages, quiet)
    }

    /// Throws away whatever lies in the sockets.
    pub fn discard_waiting(&self) {
        for socket in self.quiet.iter().chain(&*self.sockets) {
            _ = (0..MOST_IN_SOCKET).try_for_each(|_| socket.recv(&mut [0]).map(drop));
        }
    }

    /// Returns false if it had to stop before the socket was empty.
    fn read_until_empty<M: DeserializeOwned>(
        &mut self,
        now: LocalTime,
        network: Network,
        socket: &UdpSocket,
        messages: &mut Vec<(NodeId, M)>,
    ) -> bool {
        // One byte more, so that an oversized datagram is not cut down to a valid size.
        const SIZE: usize = MAX_DATAGRAM + 1;
        (0..MAX_DRAIN / datagrams::BATCH).any(|_| {
            let take = |bytes: &mut [u8]| messages.extend(self.open(now, network, bytes));
            datagrams::read::<SIZE>(socket, take).is_ok_and(|is_empty| is_empty)
        })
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
            self.outlets.route(seat, farewell.address).transmit(&farewell.signed, &self.traffic);
        }
    }

    /// Whether we have been told that the line has gone on without us.
    pub fn has_left(&self) -> bool {
        self.farewells.has_left
    }

    fn flush(&mut self) {
        let plane = self.plane;
        self.flush_to(|line, to| address(line, plane, to));
    }

    fn flush_to(&mut self, address: impl Fn(&Line, NodeId) -> Sockets) {
        while let Some(Datagram { to, bytes }) = self.endpoint.poll_datagram() {
            if self.line.roster().has(to) {
                self.outlets.route(to, address(&self.line, to)).transmit(&bytes, &self.traffic);
            }
        }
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
        self.sockets.len() == 2
            && self.line.roster().has(node)
            && self.line.is_on(node, Network::Second)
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
        self.datagrams.iter().for_each(|(route, bytes)| route.transmit(bytes, &self.traffic));
    }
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
