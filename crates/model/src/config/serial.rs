//! Devices on a serial bus, which has one master and carries one request at a time.

use std::num::NonZeroU32;

use super::error::{Checked, require};
use super::file;
use crate::modbus::{Bus, Device};
use crate::{GatewayId, Line};

const BAUD: u32 = 19_200;
/// The longest value takes this many.
const FEWEST_REGISTERS: u16 = 4;

pub fn bus(table: &file::Device) -> Checked<Option<Bus>> {
    let Some(serial) = &table.serial else { return Ok(None) };
    let (port, stop_bits) = (&serial.port, serial.stop_bits.unwrap_or(1));
    require!(
        port.get_ref().starts_with('/'),
        port,
        "`{port}` is not the full path of a serial port",
        "write one such as /dev/ttyUSB0"
    );
    require!((1..=2).contains(&stop_bits), port, "no bus has {stop_bits} stop bits", "use 1 or 2");
    let baud = serial.baud.map_or(BAUD, NonZeroU32::get);
    Ok(Some(Bus { baud, parity: serial.parity, stop_bits }))
}

/// Keeps its frames to half its timeout, so that no write is still leaving when it is given up.
pub fn fit(
    table: &file::Device,
    device: &mut Device,
    gateway: GatewayId,
    line: &Line,
) -> Checked<()> {
    let Some(bus @ Bus { baud, .. }) = device.manners.bus else { return Ok(()) };
    let (name, port) = (&table.name, &device.address);
    require!(
        line.partner(gateway).is_none(),
        name,
        "{name} is behind a pair, and a serial bus takes one master",
        "reach it through a Modbus TCP bridge, or put it behind a gateway with no partner"
    );
    let only_for_tcp = [
        ("port", table.port.is_some()),
        ("own_connection", table.own_connection),
        ("one_connection", table.one_connection),
        ("reads_at_once", device.reads_at_once > 1),
        ("connect_pause_ms", table.connect_pause_ms > 0),
        ("simulate", table.simulate),
    ];
    for (key, is_given) in only_for_tcp {
        require!(!is_given, name, "{name} has `{key}`, which is only for Modbus TCP", "remove it");
    }
    require!(
        (1..=247).contains(&device.unit_id),
        name,
        "on a serial bus the units are 1 to 247, and 0 would write to them all",
        "give {name} the `unit_id` that it is set to"
    );
    for other in line.gateways[gateway.index()].devices.iter().filter(|it| it.address == *port) {
        let theirs = &other.name;
        require!(
            other.manners.bus == Some(bus),
            name,
            "{theirs} and {name} are both on {port}, with different settings",
            "give both the same `baud`, `parity` and `stop_bits`"
        );
    }
    let (most, ms) = (bus.registers_within(device.timeout / 2), device.timeout.as_millis());
    require!(
        most >= FEWEST_REGISTERS,
        name,
        "at {baud} baud, a request and its answer take over half of {ms} ms",
        "raise `baud` or timeout_ms"
    );
    device.manners.most_registers = device.manners.most_registers.min(most);
    Ok(())
}
