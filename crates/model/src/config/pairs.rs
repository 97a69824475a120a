//! Which gateways are partners, and which nodes share a machine.

use super::error::{Checked, require};
use super::file::{File, Node};
use super::{names, scope};
use crate::Line;

pub fn resolve(file: &File, line: &mut Line) -> Checked<()> {
    for node in &file.copy {
        let remedy = "move `partner_of` to a gateway";
        require!(node.partner_of.is_none(), &node.name, "a copy has no partner", "{remedy}");
    }
    for (second, node) in line.roster().gateway_ids().zip(&file.gateway) {
        let Some(name) = &node.partner_of else { continue };
        let first = scope::any_gateway(line, name)?;
        require!(
            file.gateway[first.index()].partner_of.is_none() && line.partner(first).is_none(),
            name,
            "{name} cannot have this partner",
            "a pair is two gateways, of which just one names the other in `partner_of`"
        );
        line.gateways[second.index()].partner_of = Some(first);
    }
    Ok(())
}

/// Nodes that have one address are on one machine, whichever of them names it.
pub fn host(file: &File, node: &Node) -> Checked<String> {
    let address = node.address.get_ref().first();
    let mut nodes = file.copy.iter().chain(&file.gateway);
    let is_beside = |other: &Node| other.address.get_ref().first() == address;
    let Some(host) = nodes.find_map(|other| other.host.as_ref().filter(|_| is_beside(other)))
    else {
        return Ok(address.to_string());
    };
    let own = node.host.as_ref().unwrap_or(host);
    require!(
        own.get_ref() == host.get_ref(),
        own,
        "{address} is on both {host} and {own}",
        "give the nodes of one machine the same `host`"
    );
    Ok(names::host(host)?.into())
}
