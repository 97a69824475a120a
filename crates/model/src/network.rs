//! The one or two networks that join a line's nodes.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

use crate::{Line, NodeId};

/// One of a line's networks. A node's first address is on the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Network {
    /// The one that every node is on.
    First,
    /// The one that nodes with two addresses are on too.
    Second,
}

impl Network {
    /// Both, in order.
    pub const BOTH: [Self; 2] = [Self::First, Self::Second];

    /// The position, for indexing.
    pub fn index(self) -> usize {
        self as usize
    }

    /// The one that this is not.
    pub fn other(self) -> Self {
        Self::BOTH[1 - self.index()]
    }

    /// What people call it: 1 or 2.
    pub fn number(self) -> u8 {
        self as u8 + 1
    }
}

impl fmt::Display for Network {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "network {}", self.number())
    }
}

/// One port of a node, at each of its addresses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sockets {
    first: SocketAddr,
    second: Option<IpAddr>,
}

impl Sockets {
    /// The port of `first`, there and at `second`.
    pub fn new(first: SocketAddr, second: Option<IpAddr>) -> Self {
        Self { first, second }
    }

    /// The one on the first network.
    pub fn first(self) -> SocketAddr {
        self.first
    }

    /// The address on the second network, if the node is on it.
    pub fn second_address(self) -> Option<IpAddr> {
        self.second
    }

    /// The one on `network`, if the node is on it.
    pub fn on(self, network: Network) -> Option<SocketAddr> {
        match network {
            Network::First => Some(self.first),
            Network::Second => self.second.map(|ip| SocketAddr::new(ip, self.first.port())),
        }
    }

    /// Whether only this machine can reach them.
    pub fn are_loopback(self) -> bool {
        self.all().all(|socket| socket.ip().is_loopback())
    }

    /// All of them, in the order of the networks.
    pub fn all(self) -> impl Iterator<Item = SocketAddr> + Clone {
        Network::BOTH.into_iter().filter_map(move |network| self.on(network))
    }
}

impl Line {
    /// A node's lease port, which like all its ports is at each of its addresses.
    pub fn lease_port_of(&self, node: NodeId) -> Sockets {
        match node {
            NodeId::Copy(copy) => self.copies[copy.index()].lease,
            NodeId::Gateway(gateway) => self.gateways[gateway.index()].lease,
        }
    }

    /// Whether a node has an address on `network`.
    pub fn is_on(&self, node: NodeId, network: Network) -> bool {
        self.lease_port_of(node).on(network).is_some()
    }

    /// Whether any of its nodes has a second address.
    pub fn has_two_networks(&self) -> bool {
        self.roster().node_ids().any(|node| self.is_on(node, Network::Second))
    }
}
