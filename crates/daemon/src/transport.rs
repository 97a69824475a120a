//! One plane's socket.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use baton_model::{BootId, Line, LocalTime, NodeId};
use baton_wire::{Datagram, Editions, Endpoint, Keyring, LinkState, MAX_DATAGRAM, Plane};
use nix::sys::socket::{setsockopt, sockopt};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::chores::Live;
use crate::entropy;
use crate::node::{self, Node};
use crate::traffic::Traffic;

/// The most datagrams read in one go, so that a flood cannot keep a thread from its timers.
const MAX_DRAIN: usize = 512;

/// Room for a burst while the thread is busy. The kernel may grant less, and charges only for use.
const SOCKET_BUFFER: usize = 2 << 20;

/// A non-blocking socket on the node's own address, with the sessions of one plane.
pub struct Transport {
    socket: UdpSocket,
    endpoint: Endpoint,
    keys: Live<Keyring>,
    keys_in_use: Arc<Keyring>,
    line: Arc<Line>,
    plane: Plane,
    traffic: Traffic,
    heard: BTreeMap<NodeId, LocalTime>,
    is_drained: bool,
}

impl Transport {
    pub fn bind(node: &Node, plane: Plane) -> Result<Self> {
        let socket = node::bind(address(&node.line, plane, node.id), UdpSocket::bind)?;
        socket.set_nonblocking(true)?;
        setsockopt(&socket, sockopt::RcvBuf, &SOCKET_BUFFER)?;
        setsockopt(&socket, sockopt::SndBuf, &SOCKET_BUFFER)?;
        node.chores.add(node.traffic.of(plane).drop_reporter());
        let (boot, keys) = (BootId(entropy::number()), node.keys.load_full());
        Ok(Self {
            socket,
            endpoint: Endpoint::new(&keys, plane, node.line.fingerprint(), boot),
            keys: node.keys.clone(),
            keys_in_use: keys,
            line: node.line.clone(),
            plane,
            traffic: node.traffic.of(plane),
            heard: BTreeMap::new(),
            is_drained: true,
        })
    }

    /// Sends `message`, or loses it.
    pub fn send(&mut self, now: LocalTime, to: NodeId, message: &impl Serialize) {
        // It would be our own bug, but not one for which every copy of a line should stop at once.
        if self.endpoint.send(now, to, message).is_err() {
            self.traffic.count_oversized();
        }
        self.flush();
    }

    /// The messages that have arrived. It also keeps the sessions up, so call it at every wake-up.
    pub fn drain<M: DeserializeOwned>(&mut self, now: LocalTime) -> Vec<(NodeId, M)> {
        if !Arc::ptr_eq(&self.keys.load(), &self.keys_in_use) {
            self.keys_in_use = self.keys.load_full();
            self.endpoint.handle_keys(&self.keys_in_use);
        }
        // One byte more, so that an oversized datagram is not cut down to a valid size.
        let mut buffer = [0; MAX_DATAGRAM + 1];
        let mut messages = Vec::new();
        self.is_drained = (0..MAX_DRAIN).any(|_| match self.socket.recv(&mut buffer) {
            Ok(length) => {
                messages.extend(self.open(now, &mut buffer[..length]));
                false
            }
            Err(error) => error.kind() == ErrorKind::WouldBlock,
        });
        self.endpoint.handle_timeout(now);
        self.flush();
        messages
    }

    fn open<M: DeserializeOwned>(
        &mut self,
        now: LocalTime,
        bytes: &mut [u8],
    ) -> Option<(NodeId, M)> {
        self.traffic.count_received(bytes.len());
        let opened = self.endpoint.receive(now, bytes);
        let (from, message) = opened.inspect_err(|&why| self.traffic.count_dropped(why)).ok()??;
        self.heard.insert(from, now);
        Some((from, message))
    }

    fn flush(&mut self) {
        while let Some(Datagram { to, bytes }) = self.endpoint.poll_datagram() {
            // A firewall's refusal or a full buffer is a loss like any other.
            match self.socket.send_to(&bytes, address(&self.line, self.plane, to)) {
                Ok(length) => self.traffic.count_sent(length),
                Err(_) => self.traffic.count_unsent(),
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

    pub fn editions(&self) -> Editions {
        self.keys_in_use.editions()
    }

    /// Each other node, the state of our link, and when its last message came.
    pub fn links(&self) -> impl Iterator<Item = (NodeId, LinkState, Option<LocalTime>)> {
        self.endpoint.links().map(|(node, state)| (node, state, self.heard.get(&node).copied()))
    }
}

impl AsFd for Transport {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn address(line: &Line, plane: Plane, node: NodeId) -> SocketAddr {
    match (node, plane) {
        (NodeId::Copy(copy), Plane::Lease) => line.copies[copy.index()].lease,
        (NodeId::Copy(copy), Plane::Points) => line.copies[copy.index()].points,
        (NodeId::Gateway(gateway), Plane::Lease) => line.gateways[gateway.index()].lease,
        (NodeId::Gateway(gateway), Plane::Points) => line.gateways[gateway.index()].points,
    }
}
