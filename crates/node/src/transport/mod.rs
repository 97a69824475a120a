//! One plane's port, and for the point plane a second, quiet one that wakes nobody.
//!
//! Every datagram goes on each network that both ends are on, so nothing has to notice that one has failed.

mod counters;
mod flood_filter;
mod payload;
mod port;
mod precedence;
mod records;

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::UdpSocket;
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use baton_model::{BootId, Line, LocalTime, Network, NodeId, Sockets};
use baton_os::random;
use baton_wire::{
    Datagram, Decode, Editions, Encode, Endpoint, Keyring, LinkState, MAX_DATAGRAM, Plane, Release,
};

pub use self::counters::{Traffic, TrafficMetrics};
use self::flood_filter::FloodFilter;
pub use self::payload::{Buckets, Payload, Positions, Telemetry};
use self::port::Port;
pub use self::records::{Acknowledgement, Holding, Lot, RecordsMessage, SegmentId};
use crate::node::{Live, Node};

/// The most datagrams read in one go, so that a flood cannot keep a thread from its timers.
const MAX_DRAIN: usize = 512;

/// Nodes that are heard on one network alone, each with the network on which it is silent.
pub type Silences = Vec<(NodeId, Network)>;

/// Non-blocking sockets on the node's own addresses, with the sessions of one plane.
pub struct Transport {
    port: Arc<Port>,
    /// Read whenever the thread is awake anyway.
    quiet: Option<Arc<Port>>,
    endpoint: Endpoint,
    keys: Live<Keyring>,
    keys_in_use: Arc<Keyring>,
    line: Arc<Line>,
    plane: Plane,
    traffic: Traffic,
    flood_filter: FloodFilter,
    heard: BTreeMap<NodeId, LocalTime>,
    is_drained: bool,
}

impl Transport {
    pub fn bind(node: &Node, plane: Plane, traffic: &TrafficMetrics) -> Result<Self> {
        let bind = |address| Port::bind(address, traffic.of(plane)).map(Arc::new);
        let port = bind(address(&node.line, plane, node.id))?;
        if plane == Plane::Lease
            && let Err(error) =
                port.sockets().try_for_each(|(_, it)| precedence::claim(it, node.dscp))
        {
            tracing::warn!("commands will queue behind other traffic, being unmarked: {error}");
        }
        let quiet = (plane == Plane::Points)
            .then(|| bind(quiet_address(&node.line, node.id)))
            .transpose()?;
        node.housekeeping.add(traffic.of(plane).drop_reporter());
        let (boot, keys) = (BootId(random::number()), node.keys.load_full());
        let nodes = node.line.roster().node_ids().map(|id| address(&node.line, plane, id));
        let sockets = quiet.iter().chain([&port]).flat_map(|port| port.sockets());
        let flood_filter =
            FloodFilter::new(sockets.map(|(_, it)| it), nodes.flat_map(Sockets::all))?;
        let mut endpoint = Endpoint::new(&keys, plane, node.line.common_ground(), boot);
        endpoint.handle_formats(node.line.formats);
        Ok(Self {
            port,
            quiet,
            endpoint,
            keys: node.keys.clone(),
            keys_in_use: keys,
            line: node.line.clone(),
            plane,
            traffic: traffic.of(plane),
            flood_filter,
            heard: BTreeMap::new(),
            is_drained: true,
        })
    }

    /// Takes up a revision's addresses and formats.
    pub fn handle_revision(&mut self, line: Arc<Line>) {
        let nodes = line.roster().node_ids().map(|id| address(&line, self.plane, id));
        self.flood_filter.admit(nodes.flat_map(Sockets::all));
        self.endpoint.handle_formats(line.formats);
        self.line = line;
    }

    /// Sends `message`, or loses it.
    pub fn send(&mut self, now: LocalTime, to: NodeId, message: &impl Encode) {
        self.seal(now, to, message);
        self.flush();
    }

    /// Sends `message` to a node's quiet socket, where it lies until that node next wakes.
    pub fn post(&mut self, now: LocalTime, to: NodeId, message: &impl Encode) {
        self.seal(now, to, message);
        self.flush_to(quiet_address);
    }

    /// Sends or posts a message of the point plane, as it asks.
    pub fn send_points(&mut self, now: LocalTime, to: NodeId, message: baton_points::Message) {
        match message.is_quiet() {
            true => self.post(now, to, &Payload::Points(message)),
            false => self.send(now, to, &Payload::Points(message)),
        }
    }

    /// Seals messages now, for another thread to send later.
    pub fn prepare(
        &mut self,
        now: LocalTime,
        messages: Vec<(NodeId, baton_points::Message)>,
    ) -> Prepared {
        messages
            .into_iter()
            .for_each(|(to, message)| self.seal(now, to, &Payload::Points(message)));
        let datagrams = std::iter::from_fn(|| self.endpoint.poll_datagram());
        let addressed = |Datagram { to, bytes }| (address(&self.line, self.plane, to), bytes);
        Prepared { datagrams: datagrams.map(addressed).collect(), port: self.port.clone() }
    }

    fn seal(&mut self, now: LocalTime, to: NodeId, message: &impl Encode) {
        if !self.is_on_the_line(to) {
            return;
        }
        // It would be our own bug, but not one for which every copy of a line should stop at once.
        if self.endpoint.send(now, to, message).is_err() {
            self.traffic.count_oversized();
        }
    }

    /// The messages that have arrived. It also keeps the sessions up, so call it at every wake-up.
    pub fn drain<M: Decode>(&mut self, now: LocalTime) -> Vec<(NodeId, M)> {
        if !Arc::ptr_eq(&self.keys.load(), &self.keys_in_use) {
            self.keys_in_use = self.keys.load_full();
            self.endpoint.handle_keys(&self.keys_in_use);
        }
        let mut messages = Vec::new();
        self.is_drained = true;
        // The quiet socket goes first, since what lies in it is the older.
        let ports = [self.quiet.clone(), Some(self.port.clone())];
        for (network, socket) in ports.iter().flatten().flat_map(|port| port.sockets()) {
            self.is_drained &= self.read_until_empty(now, network, socket, &mut messages);
        }
        self.endpoint.handle_timeout(now);
        self.flood_filter.handle_timeout(now);
        self.flush();
        messages
    }

    /// Returns false if it had to stop before the socket was empty.
    fn read_until_empty<M: Decode>(
        &mut self,
        now: LocalTime,
        network: Network,
        socket: &UdpSocket,
        messages: &mut Vec<(NodeId, M)>,
    ) -> bool {
        // One byte more, so that an oversized datagram is not cut down to a valid size.
        let mut buffer = [0; MAX_DATAGRAM + 1];
        for _ in 0..MAX_DRAIN {
            match socket.recv(&mut buffer) {
                Ok(length) => messages.extend(self.open(now, network, &mut buffer[..length])),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return true,
                Err(_) => {}
            }
        }
        false
    }

    fn open<M: Decode>(
        &mut self,
        now: LocalTime,
        network: Network,
        bytes: &mut [u8],
    ) -> Option<(NodeId, M)> {
        self.traffic.count_received(network, bytes.len());
        let opened = self.endpoint.receive(now, network, bytes);
        if let Err(why) = opened {
            self.traffic.count_dropped(why);
            self.flood_filter.handle_rubbish(now);
        }
        let (from, message) = opened.ok()?.filter(|&(from, _)| self.is_on_the_line(from))?;
        self.heard.insert(from, now);
        Some((from, message))
    }

    /// Our keys and our line are not replaced at quite the same moment, and an id can pass to another node.
    fn is_on_the_line(&self, node: NodeId) -> bool {
        self.line.has(node) && self.keys_in_use.name_of(node) == Some(self.line.name_of(node))
    }

    fn flush(&mut self) {
        let plane = self.plane;
        self.flush_to(|line, to| address(line, plane, to));
    }

    fn flush_to(&mut self, address: impl Fn(&Line, NodeId) -> Sockets) {
        while let Some(Datagram { to, bytes }) = self.endpoint.poll_datagram() {
            if self.line.has(to) {
                self.port.send(address(&self.line, to), &bytes);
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

    /// What its thread waits on.
    pub fn sockets(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.port.sockets().map(|(_, socket)| socket.as_fd())
    }

    /// Where a network that should bring us a node's datagrams does not.
    pub fn silences(&self, now: LocalTime) -> Silences {
        let is_shared = |&(node, network): &(NodeId, Network)| {
            self.line.has(node)
                && self.port.is_on(network)
                && address(&self.line, self.plane, node).on(network).is_some()
        };
        self.endpoint.silences(now).filter(is_shared).collect()
    }

    pub fn release_of(&self, node: NodeId) -> Option<Release> {
        self.endpoint.release_of(node)
    }

    pub fn editions(&self) -> Editions {
        self.keys_in_use.editions()
    }

    /// Each other node, the state of our link, and when its last message came.
    pub fn links(&self) -> impl Iterator<Item = (NodeId, LinkState, Option<LocalTime>)> {
        let links = self.endpoint.links().filter(|&(node, _)| self.is_on_the_line(node));
        links.map(|(node, state)| (node, state, self.heard.get(&node).copied()))
    }
}

/// Sealed datagrams, and the means to send them.
pub struct Prepared {
    datagrams: Vec<(Sockets, Vec<u8>)>,
    port: Arc<Port>,
}

impl Prepared {
    pub fn send(self) {
        self.datagrams.iter().for_each(|(to, bytes)| self.port.send(*to, bytes));
    }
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
