//! Which gateways are partners, and what a pair needs of its devices.

use super::error::{Checked, Mistake, require};
use super::file::File;
use super::protocols::Described;
use super::scope;
use crate::Line;

pub fn resolve(file: &File, line: &mut Line) -> Checked<()> {
    for node in &file.gateway {
        let Some(name) = &node.partner_of else { continue };
        let (partner, first) = (scope::gateway(line, &node.name)?, scope::gateway(line, name)?);
        require!(
            partner != first && line.partner(first).is_none() && line.partner(partner).is_none(),
            name,
            "{name} cannot have this partner",
            "a pair is two gateways, of which one names the other"
        );
        line.gateways[partner.index()].partner_of = Some(first);
    }
    Ok(())
}

pub fn check_devices(file: &File, line: &Line) -> Checked<()> {
    for name in file.gateway.iter().filter_map(|node| node.partner_of.as_ref()) {
        if line.gateways[scope::gateway(line, name)?.index()].devices.is_empty() {
            let problem = format!("{name} has no devices for a partner to share");
            let remedy = "give it a [[modbus]] table, or remove `partner_of`";
            return Err(Mistake::at(name, problem, remedy).for_want_of(&["gateway"]));
        }
    }
    Ok(())
}

/// Neither partner writes of its own accord, so only a device can apply the safe state. Its watchdog
/// must watch a register that only commands write, since the idle partner's polls would feed any other.
pub fn check_shared(
    Described { name, gateway, heartbeat, route, .. }: &Described<'_>,
) -> Checked<()> {
    require!(
        heartbeat.is_some(),
        *name,
        "{name} has no heartbeat, and only its watchdog can make it safe behind the pair of {gateway}",
        "set `heartbeat` to the register that its watchdog watches"
    );
    require!(
        route.socket().is_some(),
        *name,
        "{name} is on a serial line, which cannot have both gateways of a pair as masters",
        "reach it through a Modbus TCP bridge, or put it behind a single gateway"
    );
    Ok(())
}
