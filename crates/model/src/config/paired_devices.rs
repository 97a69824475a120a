//! What a device must have if a pair of gateways is to drive it safely, and what is only for such a device.

use super::error::{Checked, require};
use super::file;
use crate::modbus::{Device, LAST_LAP, LONGEST_PAIRED_TIMEOUT, TURN_REGISTERS};
use crate::{GatewayId, Line};

pub fn check(
    table: &file::Device,
    device: &Device,
    gateway: GatewayId,
    line: &Line,
) -> Checked<()> {
    let (name, behind) = (&table.name, &table.gateway);
    let is_paired = line.partner(gateway).is_some();
    require!(
        !is_paired || device.outputs.is_empty() || device.heartbeat.is_some(),
        name,
        "{name} is behind a pair, so only its own watchdog can give it the safe state",
        "give it a `heartbeat` register, and set its watchdog to watch that"
    );
    require!(
        device.turn.is_none()
            || !device.manners.has_single_writes && device.manners.most_registers >= TURN_REGISTERS,
        name,
        "{name} has `turn`, which takes one write of {TURN_REGISTERS} registers",
        "remove `turn`, or else `single_writes` and any lower `most_registers`"
    );
    require!(
        device.lap == 0 || device.turn.is_some(),
        name,
        "{name} has `lap`, which is part of the number that `turn` writes",
        "give it `turn`, or remove `lap`"
    );
    require!(
        device.lap <= LAST_LAP,
        name,
        "{name} has a `lap` above {LAST_LAP}",
        "clear the device's number, and remove `lap`"
    );
    if is_paired && device.is_written() && device.turn.is_none() {
        check_that_no_write_is_held(name, device)?;
    }
    require!(
        is_paired || device.second_address.is_none(),
        name,
        "{name} has a second `address`, which only a pair of gateways uses",
        "remove it, or give {behind} a partner"
    );
    Ok(())
}

/// A device that cannot refuse a replaced writer relies on that writer's host to keep no write for later.
fn check_that_no_write_is_held(name: &file::Name, device: &Device) -> Checked<()> {
    let (ms, most) = (device.timeout.as_millis(), LONGEST_PAIRED_TIMEOUT.as_millis());
    require!(
        device.timeout <= LONGEST_PAIRED_TIMEOUT,
        name,
        "{name} is behind a pair, and with a timeout_ms of {ms} TCP could repeat one gateway's write after the other's",
        "set timeout_ms to {most} at most, or give it `turn` and have it refuse a replaced writer"
    );
    for socket in device.sockets().iter().flat_map(|sockets| sockets.all()) {
        require!(
            socket.is_ipv4() || socket.ip().is_loopback(),
            name,
            "{name} is behind a pair, and over IPv6 a gateway cannot ask whether its host would hold a write",
            "give it an IPv4 `address`, or give it `turn` and have it refuse a replaced writer"
        );
    }
    Ok(())
}

/// Two gateways that each simulated a process would share nothing.
pub fn check_that_pairs_have_devices(file: &file::File, line: &Line) -> Checked<()> {
    for [first, second] in line.pairs() {
        let mut written = file.gateway.iter().map(|it| &it.name);
        // A pair that is on its way in or out is in no text, and has no devices.
        let Some(partner) = written.find(|it| it.get_ref() == line.name_of(second)) else {
            continue;
        };
        let name = line.name_of(first);
        if line.behind(first).devices.is_empty() {
            let problem = format!("{partner} has `partner_of`, but {name} has no devices to share");
            let remedy = format!(
                "give {name} a [[modbus]] table, with `simulate = true` if there is no hardware yet"
            );
            return Err(super::Mistake::at(partner, problem, remedy).for_want_of(&["gateway"]));
        }
    }
    Ok(())
}
