//! The copies and gateways, and their addresses.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::path::Path;

use serde::Deserialize;

use super::error::{Checked, require};
use super::file::{self, File, Node};
use super::{ConfigError, bare, names, pairs, slips};
use crate::{
    ClientCertificates, CopyConfig, GatewayConfig, Line, Network, OpcUa, Sockets, read_text,
};

const HTTP_PORT: u16 = 7400;
const LEASE_PORT: u16 = 7401;
const POINTS_PORT: u16 = 7402;
const QUIET_PORT: u16 = 7403;
const OPCUA_PORT: u16 = 4840;
const MAX_GATEWAYS: usize = 16;

impl Line {
    /// Reads only the name, timing and nodes of the file at `path`, which takes no other file.
    pub fn load_nodes(path: &Path) -> Result<Self, ConfigError> {
        let text = read_text(path)?;
        let file = toml::from_str(&text).map_err(|error| slips::explain(&text, error));
        let line = file.and_then(|file| bare(&file, &|_| Ok(String::new())));
        line.map_err(|mistake| mistake.locate(&path.display().to_string(), &text))
    }
}

/// A node's address, or its address on each of two networks.
#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct Addresses {
    first: IpAddr,
    second: Option<IpAddr>,
}

impl Addresses {
    pub fn first(self) -> IpAddr {
        self.first
    }

    pub fn second(self) -> Option<IpAddr> {
        self.second
    }
}

impl TryFrom<toml::Value> for Addresses {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        let parse = |value: &toml::Value| {
            let address = value.as_str().and_then(|text| text.parse().ok());
            address.ok_or("invalid IP address syntax")
        };
        match value.as_array().map_or(std::slice::from_ref(&value), Vec::as_slice) {
            [first] => Ok(Self { first: parse(first)?, second: None }),
            [first, second] => Ok(Self { first: parse(first)?, second: Some(parse(second)?) }),
            all => Err(format!(
                "{} addresses, expected one, or one on each of two networks",
                all.len()
            )),
        }
    }
}

pub fn resolve(file: &File) -> Checked<(Vec<CopyConfig>, Vec<GatewayConfig>)> {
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
    check_one_family(file)?;
    let mut taken = Taken::default();
    let copies = file.copy.iter().map(|node| taken.copy(node, file)).collect::<Checked<_>>()?;
    let gateways =
        file.gateway.iter().map(|node| taken.gateway(node, file)).collect::<Checked<_>>()?;
    check_none_swapped(file)?;
    Ok((copies, gateways))
}

/// A node sends from its own address, so it cannot reach one of the other family.
fn check_one_family(file: &File) -> Checked<()> {
    let family = |address: IpAddr| if address.is_ipv4() { "IPv4" } else { "IPv6" };
    let (first, ours) = (&file.copy[0].name, family(file.copy[0].address.get_ref().first));
    for node in file.copy.iter().chain(&file.gateway) {
        let Addresses { first: address, second } = *node.address.get_ref();
        let (name, theirs) = (&node.name, family(address));
        require!(
            second.is_none_or(|second| family(second) == theirs),
            &node.address,
            "{name} has one IPv4 and one IPv6 address",
            "give it two {ours} addresses"
        );
        require!(
            theirs == ours,
            &node.address,
            "{name} is on {theirs} and {first} on {ours}, so neither would hear the other",
            "give {name} an {ours} `address`"
        );
    }
    Ok(())
}

/// A file has no netmasks, so this goes by the usual ones.
fn check_none_swapped(file: &File) -> Checked<()> {
    let subnet = |address| match address {
        IpAddr::V4(it) => u128::from(it.to_bits() >> 8),
        IpAddr::V6(it) => it.to_bits() >> 64,
    };
    let mut earlier = BTreeMap::new();
    for node in file.copy.iter().chain(&file.gateway) {
        let Addresses { first, second: Some(second) } = *node.address.get_ref() else { continue };
        let (name, first, second) = (&node.name, subnet(first), subnet(second));
        if let Some(other) = earlier.get(&(second, first)) {
            require!(
                first == second,
                &node.address,
                "{name} and {other} have their two networks in opposite orders",
                "put every node's address on network 1 first"
            );
        }
        earlier.insert((first, second), name);
    }
    Ok(())
}

/// The names and sockets of the nodes so far.
#[derive(Default)]
struct Taken {
    names: BTreeSet<String>,
    sockets: BTreeSet<SocketAddr>,
    networks: BTreeMap<IpAddr, Network>,
}

impl Taken {
    fn copy(&mut self, node: &Node, file: &File) -> Checked<CopyConfig> {
        require!(
            !node.simulate,
            &node.name,
            "a copy has no devices",
            "move `simulate` to a gateway"
        );
        Ok(CopyConfig {
            name: self.name(node)?,
            host: pairs::host(file, node)?,
            lease: self.socket(node, node.lease_port, LEASE_PORT)?,
            points: self.socket(node, node.points_port, POINTS_PORT)?,
            quiet: self.socket(node, node.quiet_port, QUIET_PORT)?,
            http: self.socket(node, node.http_port, HTTP_PORT)?,
            opcua: file.opcua.as_ref().map(|opcua| self.opcua(node, opcua)).transpose()?,
        })
    }

    fn opcua(&mut self, node: &Node, opcua: &file::OpcUa) -> Checked<OpcUa> {
        let sockets = self.socket(node, node.opcua_port, OPCUA_PORT)?;
        // On loopback a client could do without a certificate altogether.
        let usual = match sockets.are_loopback() {
            true => ClientCertificates::Any,
            false => ClientCertificates::Trusted,
        };
        Ok(OpcUa {
            socket: sockets.first(),
            second_address: sockets.second_address(),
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
        let (name, host) = (self.name(node)?, pairs::host(file, node)?);
        let ports = [
            self.socket(node, node.lease_port, LEASE_PORT)?,
            self.socket(node, node.points_port, POINTS_PORT)?,
            self.socket(node, node.quiet_port, QUIET_PORT)?,
        ];
        Ok(GatewayConfig::bare(name, host, ports))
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

    fn socket(&mut self, node: &Node, port: Option<NonZeroU16>, usual: u16) -> Checked<Sockets> {
        let Addresses { first, second } = *node.address.get_ref();
        let sockets = Sockets::new(SocketAddr::new(first, port.map_or(usual, u16::from)), second);
        for (network, socket) in Network::BOTH.into_iter().zip(sockets.all()) {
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
            require!(
                *self.networks.entry(address).or_insert(network) == network,
                &node.address,
                "{address} is one node's first address and another's second",
                "give every node's addresses in the same order"
            );
        }
        Ok(sockets)
    }
}
