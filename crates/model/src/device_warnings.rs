//! What a device's map allows, though it is more likely a slip than meant.

use std::ops::RangeInclusive;

use crate::Line;
use crate::modbus::{Channel, Device, Format, Table};

impl Line {
    /// Each says what is doubtful, and what was probably meant.
    pub fn device_warnings(&self) -> Vec<String> {
        let mut warnings = self.pair_warnings();
        for gateway in self.roster().gateway_ids() {
            let actuators = self.actuators_of(gateway);
            for device in &self.gateways[gateway.index()].devices {
                let beat = |at| Channel::new(Table::Holding, at, Format::U16, [0.0, 1.0]);
                let heartbeat = device.heartbeat.map(beat);
                let sensors = Vec::from_iter(device.inputs.iter());
                let inputs = sensors.iter().map(|(id, it)| (self.catalog.point(*id).name, it));
                let outputs = device.outputs.iter().map(|(at, it)| (&*actuators[*at].name, it));
                let heartbeat = heartbeat.iter().map(|it| ("the heartbeat", it));
                let mut all: Vec<_> = inputs.chain(outputs).chain(heartbeat).collect();
                all.sort_by_key(|(_, it)| (it.table, it.address, it.bit));
                warnings.extend(numbered_as_in_a_manual(device, &all));
                warnings.extend(overlaps(device, &all));
                warnings.extend(unguarded(device));
            }
        }
        warnings.iter().map(|warning| format!("{}: {warning}", self.name)).collect()
    }
}

/// This is no refusal, since a made-up `watchdog_ms` would silence one, and leave a pump running.
fn unguarded(device: &Device) -> Option<String> {
    if device.outputs.is_empty() || device.heartbeat.is_some() || device.watchdog.is_some() {
        return None;
    }
    Some(format!(
        "{} has neither `heartbeat` nor `watchdog_ms`, so a replaced gateway could stop its \
         outputs for a minute; give it a `heartbeat`, or state its watchdog if it has one",
        device.name
    ))
}

/// Manuals put a digit for the table before an address that is counted from 1.
fn in_manuals(table: Table) -> Option<RangeInclusive<u16>> {
    match table {
        Table::Holding => Some(40_001..=49_999),
        Table::Input => Some(30_001..=39_999),
        Table::Discrete => Some(10_001..=19_999),
        Table::Coil => None,
    }
}

/// Whoever does this does it throughout, so the first stands for the rest.
fn numbered_as_in_a_manual(device: &Device, channels: &[(&str, &Channel)]) -> Option<String> {
    channels.iter().find_map(|&(tag, &Channel { table, address, .. })| {
        let meant = address - in_manuals(table).filter(|it| it.contains(&address))?.start();
        Some(format!(
            "{tag} is at {table} {address} of {}, and addresses here are as on the wire; \
             if that is a manual's {address}, write {meant}",
            device.name
        ))
    })
}

/// A register may be read twice in one format: for its bits, in other units, or to show an output.
fn overlaps(device: &Device, channels: &[(&str, &Channel)]) -> impl Iterator<Item = String> {
    channels.iter().zip(channels.iter().skip(1)).filter_map(|((one, first), (other, second))| {
        let overlaps = first.table == second.table && first.addresses().contains(&second.address);
        let is_same = (first.address, first.format) == (second.address, second.format);
        (overlaps && !is_same).then(|| {
            format!(
                "{one} and {other} overlap at {} {} of {}; a value of 32 bits takes two addresses, \
                 and one of 64 takes four",
                second.table, second.address, device.name
            )
        })
    })
}
