//! Gateways in pairs, and the machines that a line's nodes are on.
//!
//! The two gateways of a pair reach the same devices, and one of them writes at a time. Their sensors,
//! actuators, devices and blocks are one *section*, which has the id of the gateway that units and devices
//! name. The partner's own [`GatewayConfig`] has none of these.

use std::collections::BTreeSet;

use crate::{Copies, GatewayConfig, GatewayId, Line, NodeId};

impl Line {
    /// Whose sensors, actuators, devices and blocks a gateway has: its own, unless it is a partner.
    pub fn section_of(&self, gateway: GatewayId) -> GatewayId {
        self.gateways[gateway.index()].partner_of.unwrap_or(gateway)
    }

    /// The sensors, actuators and devices that a gateway reaches.
    pub fn behind(&self, gateway: GatewayId) -> &GatewayConfig {
        &self.gateways[self.section_of(gateway).index()]
    }

    /// Every section, in order.
    pub fn sections(&self) -> impl Iterator<Item = GatewayId> + Clone {
        self.roster().gateway_ids().filter(|&gateway| self.section_of(gateway) == gateway)
    }

    /// The other gateway of a pair, given either.
    pub fn partner(&self, gateway: GatewayId) -> Option<GatewayId> {
        let names_it = |other: &GatewayId| self.gateways[other.index()].partner_of == Some(gateway);
        let named = self.gateways[gateway.index()].partner_of;
        named.or_else(|| self.roster().gateway_ids().find(names_it))
    }

    /// Each pair: the gateway that names its section, and then the partner.
    pub fn pairs(&self) -> impl Iterator<Item = [GatewayId; 2]> + Clone {
        let pair = |second: GatewayId| Some([self.gateways[second.index()].partner_of?, second]);
        self.roster().gateway_ids().filter_map(pair)
    }

    /// The machine that a node is on: its `host`, or else its first address. Nodes of one machine fail together.
    pub fn host_of(&self, node: impl Into<NodeId>) -> &str {
        match node.into() {
            NodeId::Copy(copy) => &self.copies[copy.index()].host,
            NodeId::Gateway(gateway) => &self.gateways[gateway.index()].host,
        }
    }

    /// Every machine that has a node.
    pub fn hosts(&self) -> BTreeSet<&str> {
        self.roster().node_ids().map(|node| self.host_of(node)).collect()
    }

    /// The copies of a paired line whose machines have none of its gateways. While one of them holds the
    /// line, no single machine's loss means waiting out a lease.
    pub fn homes(&self) -> Copies {
        let roster = self.roster();
        let is_apart = |host| roster.gateway_ids().all(|gateway| self.host_of(gateway) != host);
        let is_paired = self.pairs().next().is_some();
        roster.copy_ids().filter(|&copy| is_paired && is_apart(self.host_of(copy))).collect()
    }
}
