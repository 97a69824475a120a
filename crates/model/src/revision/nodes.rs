//! The nodes of a line that no longer has just those which it was made with.
//!
//! A line's file cannot say which seat a node has, or that it is on its way in or out. So from the first such change
//! on, each revision lists the nodes beside its text.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::owner::Members;
use crate::{
    ClientCertificates, Copies, CopyConfig, GatewayConfig, GatewayId, Gateways, Line, NodeId,
    OpcUa, Roster, Sockets, Voters,
};

/// How a line's nodes have changed. The default is that of a line's file: all are there, and every copy votes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub(super) voters: Option<Voters>,
    /// The seats of those that have left.
    pub(super) former: (Copies, Gateways),
    /// Those that have been told to stop. They are still spoken to, so that they hear of it.
    pub dismissed: BTreeSet<NodeId>,
    /// For each node that the line was not made with.
    pub admissions: BTreeMap<NodeId, Admission>,
    pub(crate) founders: Option<Members>,
    /// For the latest of those that have left.
    pub farewells: Vec<super::Farewell>,
    /// Whether a change of the nodes has steps left. It follows from the rest, and the revision's text.
    #[serde(skip)]
    pub is_half_changed: bool,
}

/// How a node joined a running line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// The revision in which it did. That tells it from any earlier node of its name.
    pub revision: u64,
    /// The edition of the line's keys at that time.
    pub edition: u32,
    /// Its public key in that edition, which the others' files lack.
    pub key: [[u8; 32]; 2],
}

/// What a later revision means for a running node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    /// It changes over, and runs on.
    Stays,
    /// It has gained or lost a partner, which takes a new life.
    Restarts,
    /// It changes over, so that the others see that it has heard, and then stops.
    Dismissed,
    /// The line has gone on without it.
    Forgotten,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Nodes {
    /// Of every seat that was ever taken.
    pub(super) places: BTreeMap<NodeId, Place>,
    pub(super) membership: Membership,
}

/// All that a file says of one node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Place {
    pub name: String,
    host: String,
    pub partner_of: Option<String>,
    /// For leases, for points, and the quiet one.
    ports: [Sockets; 3],
    /// Only a copy has these.
    http: Option<Sockets>,
    opcua: Option<(Sockets, ClientCertificates)>,
}

impl Membership {
    /// Whether the line has ever had other nodes than its first.
    pub fn has_changed(&self) -> bool {
        self.founders.is_some()
    }

    /// The revision in which a node joined, unless the line was made with it.
    pub fn joined(&self, node: NodeId) -> Option<u64> {
        self.admissions.get(&node).map(|it| it.revision)
    }

    pub(crate) fn applied_to(&self, seats: Roster) -> Roster {
        Roster {
            copies: seats.copies.without(self.former.0),
            gateways: seats.gateways.without(self.former.1),
            voters: self.voters.unwrap_or(seats.voters),
            ..seats
        }
    }
}

impl Line {
    /// What becomes of one of its nodes in a `later` revision.
    pub fn fate_in(&self, later: &Self, node: NodeId) -> Fate {
        match node {
            _ if !later.roster().has(node)
                || later.membership.joined(node) != self.membership.joined(node) =>
            {
                Fate::Forgotten
            }
            _ if later.membership.dismissed.contains(&node) => Fate::Dismissed,
            NodeId::Gateway(it) if later.partner(it) != self.partner(it) => Fate::Restarts,
            _ => Fate::Stays,
        }
    }

    /// The node of that name, unless it has been told to stop.
    pub fn member_named(&self, name: &str) -> Option<NodeId> {
        self.node_named(name).filter(|it| !self.membership.dismissed.contains(it))
    }
}

impl Place {
    pub fn of(line: &Line, node: NodeId) -> Self {
        let (partner_of, ports, http, opcua) = match node {
            NodeId::Copy(id) => {
                let it = &line.copies[id.index()];
                (
                    None,
                    [it.lease, it.points, it.quiet],
                    Some(it.http),
                    it.opcua.map(|it| (it.sockets(), it.client_certificates)),
                )
            }
            NodeId::Gateway(id) => {
                let it = &line.gateways[id.index()];
                (
                    it.partner_of.map(|it| line.name_of(it).into()),
                    [it.lease, it.points, it.quiet],
                    None,
                    None,
                )
            }
        };
        Self {
            name: line.name_of(node).into(),
            host: line.host_of(node).into(),
            partner_of,
            ports,
            http,
            opcua,
        }
    }

    pub fn is_copy(&self) -> bool {
        self.http.is_some()
    }

    /// Whether one running process could be both.
    pub fn is(&self, other: &Self) -> bool {
        (&self.name, self.ports, self.http) == (&other.name, other.ports, other.http)
    }

    /// Whether a line could not have both at once.
    pub fn clashes_with(&self, other: &Self) -> bool {
        let sockets = |it: &Self| it.ports.into_iter().chain(it.http).flat_map(Sockets::all);
        self.name == other.name || sockets(self).any(|ours| sockets(other).any(|it| it == ours))
    }
}

impl Nodes {
    /// Those of a line as it was made.
    pub(super) fn first(line: &Line) -> Self {
        let (roster, founders) = (line.roster(), Some(Members::founders_of(line)));
        let places = roster.node_ids().map(|it| (it, Place::of(line, it))).collect();
        Self {
            places,
            membership: Membership {
                voters: Some(roster.voters),
                founders,
                ..Membership::default()
            },
        }
    }

    pub(super) fn roster(&self) -> Roster {
        let copies = self.places.values().filter(|it| it.is_copy()).count();
        self.membership.applied_to(Roster::of(copies as u8, (self.places.len() - copies) as u8))
    }

    /// Those that have not left.
    pub(super) fn present(&self) -> impl Iterator<Item = (NodeId, &Place)> + Clone {
        self.roster().node_ids().map(|it| (it, &self.places[&it]))
    }

    pub(super) fn named(&self, name: &str) -> Option<NodeId> {
        self.present().find(|it| it.1.name == name).map(|it| it.0)
    }

    fn are_just_those_of(&self, file: &Line) -> bool {
        let Roster { copies, voters, .. } = self.roster();
        let written = Vec::from_iter(file.roster().node_ids().map(|it| Place::of(file, it)));
        [voters.old, voters.new] == [copies; 2]
            && self.membership.dismissed.is_empty()
            && self.present().count() == written.len()
            && self.present().all(|(_, place)| written.iter().any(|it| it.is(place)))
    }

    /// Puts them in place of a file's own, while there is nothing behind its gateways yet.
    pub fn seat_in(&self, line: &mut Line) {
        line.membership = Membership {
            is_half_changed: !self.are_just_those_of(line),
            ..self.membership.clone()
        };
        (line.copies, line.gateways) = (Vec::new(), Vec::new());
        for (node, place) in self.places.clone() {
            let Place { name, host, partner_of, ports: [lease, points, quiet], http, opcua } =
                place;
            let opcua = opcua.map(|(at, client_certificates)| OpcUa {
                socket: at.first(),
                second_address: at.second_address(),
                client_certificates,
            });
            let is_named =
                |&it: &GatewayId| Some(&self.places[&it.into()].name) == partner_of.as_ref();
            let partner_of = if self.roster().has(node) {
                self.roster().gateway_ids().find(is_named)
            } else {
                None
            };
            match http {
                Some(http) => {
                    line.copies.push(CopyConfig { name, host, lease, points, quiet, http, opcua })
                }
                None => line.gateways.push(GatewayConfig {
                    partner_of,
                    ..GatewayConfig::bare(name, host, [lease, points, quiet])
                }),
            }
        }
    }
}
