//! The copies and gateways, and their addresses.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroU16;

use super::error::{Checked, Mistake, require};
use super::file::{self, Addresses, File, Node};
use super::names;
use crate::{
    ClientCertificates, Copies, CopyConfig, CopyId, GatewayConfig, GatewayId, Members, NodeId,
    NodeIds, OpcUa, Slots, Sockets,
};

const HTTP_PORT: u16 = 7400;
const LEASE_PORT: u16 = 7401;
const POINTS_PORT: u16 = 7402;
const QUIET_PORT: u16 = 7403;
const OPCUA_PORT: u16 = 4840;
const MAX_GATEWAYS: usize = GatewayId::SLOTS;

/// The fields of a [`Line`](crate::Line) that say who is on it.
pub struct Nodes {
    pub copies: Slots<CopyConfig>,
    pub members: Members,
    pub listed: Copies,
    pub gateways: Slots<GatewayConfig>,
    pub names: Slots<String>,
}

pub fn resolve(file: &File, ids: &NodeIds) -> Checked<Nodes> {
    let (copies, gateways) = (file.copy.len(), file.gateway.len());
    require!(
        (3..=5).contains(&copies),
        file.copy.last().map_or(&file.name, |node| &node.name),
        "the line has {copies} copies",
        "give it 3, 4 or 5 [[copy]] tables"
    );
    require!(
        (1..=MAX_GATEWAYS).contains(&gateways),
        file.gateway.last().map_or(&file.name, |node| &node.name),
        "the line has {gateways} gateways",
        "give it 1 to {MAX_GATEWAYS} [[gateway]] tables"
    );
    let (copy_ids, gateway_ids) = give_ids(file, ids)?;
    let (mut nodes, mut taken) = (Nodes::without_any(ids), Taken::default());
    for (id, node) in copy_ids.into_iter().zip(&file.copy) {
        nodes.copies.insert(id.index(), taken.copy(node, file)?);
        nodes.names.insert(NodeId::from(id).slot(), node.name.get_ref().clone());
        nodes.listed.insert(id);
    }
    for (id, node) in gateway_ids.into_iter().zip(&file.gateway) {
        nodes.gateways.insert(id.index(), taken.gateway(node, file)?);
        nodes.names.insert(NodeId::from(id).slot(), node.name.get_ref().clone());
    }
    let is_moved = |id: &CopyId| ids.is_moved(*id, nodes.copies[id.index()].lease);
    let moved: Copies = nodes.listed.iter().filter(is_moved).collect();
    nodes.members = ids.members_toward(nodes.listed, moved);
    nodes.listed = nodes.listed.without(moved.and(nodes.members.voters()));
    for id in nodes.members.voters().without(nodes.listed).iter() {
        nodes.copies.remove(id.index()).into_iter().for_each(|later| taken.release(&later));
        nodes.copies.insert(id.index(), taken.leaver(ids.copies.get(id.index()), file)?);
    }
    Ok(nodes)
}

impl Nodes {
    fn without_any(ids: &NodeIds) -> Self {
        let (copies, listed, gateways) = Default::default();
        Self { copies, members: Members::of(listed), listed, gateways, names: ids.names.clone() }
    }
}

fn sockets_of(copy: &CopyConfig) -> impl Iterator<Item = SocketAddr> {
    [copy.lease, copy.points, copy.quiet, copy.http].into_iter().flat_map(Sockets::all)
}

fn give_ids(file: &File, ids: &NodeIds) -> Checked<(Vec<CopyId>, Vec<GatewayId>)> {
    let both = ids.of_copies(&names_of(&file.copy)).zip(ids.of_gateways(&names_of(&file.gateway)));
    both.ok_or_else(|| {
        let (copies, gateways) = (CopyId::SLOTS, GatewayId::SLOTS);
        let problem = format!(
            "with those that it has now, the line would have over {copies} copies or {gateways} gateways"
        );
        Mistake::at(&file.name, problem, "replace fewer at a time")
    })
}

fn names_of(nodes: &[Node]) -> Vec<&str> {
    nodes.iter().map(|node| node.name.get_ref().as_str()).collect()
}

/// The names and sockets of the nodes so far.
#[derive(Default)]
struct Taken {
    names: BTreeSet<String>,
    sockets: BTreeSet<SocketAddr>,
}

impl Taken {
    fn copy(&mut self, node: &Node, file: &File) -> Checked<CopyConfig> {
        require!(
            !node.simulate && node.partner_of.is_none(),
            &node.name,
            "a copy has no devices",
            "move `simulate` and `partner_of` to a gateway"
        );
        Ok(CopyConfig {
            name: self.name(node)?,
            host: host(node, file)?,
            lease: self.sockets(node, node.lease_port, LEASE_PORT)?,
            points: self.sockets(node, node.points_port, POINTS_PORT)?,
            quiet: self.sockets(node, node.quiet_port, QUIET_PORT)?,
            http: self.sockets(node, node.http_port, HTTP_PORT)?,
            opcua: file.opcua.as_ref().map(|opcua| self.opcua(node, opcua)).transpose()?,
        })
    }

    /// It is not where the file has it yet.
    fn release(&mut self, copy: &CopyConfig) {
        self.names.remove(&copy.name);
        self.sockets.retain(|&socket| sockets_of(copy).all(|its| its != socket));
    }

    /// A voter that the file has dropped or moved runs beside its successors until they have taken over.
    fn leaver(&mut self, copy: Option<&CopyConfig>, file: &File) -> Checked<CopyConfig> {
        let lost = || Mistake::at(&file.name, "a voter has no address", "apply the file again");
        let copy = copy.ok_or_else(lost)?;
        let (name, mut sockets) = (&copy.name, sockets_of(copy));
        require!(
            self.names.insert(name.clone()) && sockets.all(|socket| self.sockets.insert(socket)),
            &file.name,
            "copy `{name}` runs until the others have taken over, and its name or address is used again",
            "give the new node a name and ports of its own, or keep the name `{name}` for it"
        );
        Ok(copy.clone())
    }

    fn opcua(&mut self, node: &Node, opcua: &file::OpcUa) -> Checked<OpcUa> {
        let sockets = self.sockets(node, node.opcua_port, OPCUA_PORT)?;
        // On loopback a client could do without a certificate altogether.
        let usual = match sockets.are_loopback() {
            true => ClientCertificates::Any,
            false => ClientCertificates::Trusted,
        };
        Ok(OpcUa {
            socket: sockets.first(),
            second: node.address.get_ref().second,
            client_certificates: opcua.client_certificates.unwrap_or(usual),
        })
    }

    fn gateway(&mut self, node: &Node, file: &File) -> Checked<GatewayConfig> {
        require!(
            node.http_port.is_none() && node.opcua_port.is_none(),
            &node.name,
            "a gateway has no API",
            "remove `http_port` and `opcua_port`"
        );
        Ok(GatewayConfig {
            name: self.name(node)?,
            host: host(node, file)?,
            lease: self.sockets(node, node.lease_port, LEASE_PORT)?,
            points: self.sockets(node, node.points_port, POINTS_PORT)?,
            quiet: self.sockets(node, node.quiet_port, QUIET_PORT)?,
            partner_of: None,
            sensors: 0..0,
            inputs: Vec::new(),
            actuators: 0..0,
            devices: Vec::new(),
        })
    }

    fn name(&mut self, node: &Node) -> Checked<String> {
        let name = names::plain(&node.name)?;
        require!(
            self.names.insert(name.into()),
            &node.name,
            "two nodes are `{name}`",
            "rename one"
        );
        Ok(name.into())
    }

    fn sockets(&mut self, node: &Node, port: Option<NonZeroU16>, usual: u16) -> Checked<Sockets> {
        let (Addresses { first, second }, port) =
            (*node.address.get_ref(), port.map_or(usual, u16::from));
        let sockets = Sockets::new(SocketAddr::new(first, port), second);
        for socket in sockets.all() {
            let address = socket.ip();
            require!(
                !address.is_unspecified() && !address.is_multicast(),
                &node.address,
                "other nodes cannot reach this one at {address}",
                "write the address of its own host"
            );
            require!(
                self.sockets.insert(socket),
                &node.address,
                "{socket} is used twice",
                "give each node an address of its own, or other ports"
            );
        }
        Ok(sockets)
    }
}

/// Nodes that share an address share a host, so it is enough for one of them to name it.
fn host(node: &Node, file: &File) -> Checked<String> {
    let ours = *node.address.get_ref();
    let is_ours = |address| ours.all().any(|it| it == address);
    let nodes = file.copy.iter().chain(&file.gateway);
    let neighbours = nodes.filter(|other| other.address.get_ref().all().any(is_ours));
    let mut names = neighbours.clone().filter_map(|other| other.host.as_ref());
    let Some(name) = names.next() else {
        let lowest = neighbours.map(|other| other.address.get_ref().first).min();
        return Ok(lowest.unwrap_or(ours.first).to_string());
    };
    require!(!name.get_ref().is_empty(), name, "the host has no name", "name it, or remove `host`");
    for other in names {
        require!(
            other == name,
            other,
            "hosts `{name}` and `{other}` have the same address",
            "give the nodes of one machine the same `host`"
        );
    }
    Ok(name.get_ref().clone())
}
