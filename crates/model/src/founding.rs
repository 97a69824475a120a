//! What is settled when a line is made, and no edit of its file can change.

use std::collections::BTreeMap;
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

use crate::{Identity, Line, NodeId};

/// A line as `baton init` made it. It is kept with the line's public keys, and outlives them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founding {
    /// Its name.
    pub name: String,
    /// What tells its disks from those of any other line.
    pub identity: Identity,
    /// The [protocol](crate::Release) of the release that made it. Release 0.2.0 recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub protocol: Option<u8>,
    /// Its copies and then its gateways, in the order that numbers them.
    pub members: Vec<Member>,
}

/// One of a line's nodes, and where the others, the certificates and the commands expect it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// Its name on the line.
    pub name: String,
    /// The list that it is in: `copy` or `gateway`.
    pub kind: String,
    /// Its host.
    pub address: IpAddr,
    /// Its host's address on a second network.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub second_address: Option<IpAddr>,
    /// Its ports, by their keys in the line's file.
    pub ports: BTreeMap<String, u16>,
}

impl Line {
    /// Its nodes as its file has them now.
    pub fn members(&self) -> Vec<Member> {
        self.roster().node_ids().map(|node| self.member(node)).collect()
    }

    fn member(&self, node: NodeId) -> Member {
        let (kind, lease, points, quiet, http) = match node {
            NodeId::Copy(id) => {
                let copy = &self.copies[id.index()];
                ("copy", copy.lease, copy.points, copy.quiet, Some(copy.http))
            }
            NodeId::Gateway(id) => {
                let gateway = &self.gateways[id.index()];
                ("gateway", gateway.lease, gateway.points, gateway.quiet, None)
            }
        };
        let sockets = [("lease_port", lease), ("points_port", points), ("quiet_port", quiet)];
        let sockets = sockets.into_iter().chain(http.map(|http| ("http_port", http)));
        Member {
            name: self.name_of(node).into(),
            kind: kind.into(),
            address: lease.first().ip(),
            second_address: lease.second_address(),
            ports: sockets.map(|(key, socket)| (key.into(), socket.first().port())).collect(),
        }
    }
}
