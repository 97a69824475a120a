//! What is amiss with the gateways' devices, in plain words.

use baton_api::{Neighbour, Status, Wait};
use baton_model::DeviceFault;

/// Each faulty device's name, with what is wrong and what to do.
pub fn troubles(status: &Status) -> impl Iterator<Item = (&str, Wait)> {
    status.gateways.iter().flat_map(troubles_behind)
}

pub fn troubles_behind(gateway: &Neighbour) -> impl Iterator<Item = (&str, Wait)> {
    gateway.faulty_devices.iter().map(|(device, &fault)| {
        let (trouble, remedy) = explain(fault);
        // What follows from the fault is not so while the partner writes.
        let trouble = match trouble.split_once(", ") {
            Some((fault, _)) if gateway.spare => fault,
            _ => trouble,
        };
        let reason = format!("device {device} behind {} {trouble}", gateway.name);
        (device.as_str(), Wait { reason, remedy: remedy.into() })
    })
}

fn explain(fault: DeviceFault) -> (&'static str, &'static str) {
    match fault {
        DeviceFault::Silent => (
            "is silent, so its sensors are bad and its actuators are not controlled",
            "check its power, its cable and its address in line.toml",
        ),
        DeviceFault::RefusesWrites => (
            "refuses writes, so its actuators may not be where control wants them",
            "check that it allows remote writes, and that it holds no higher `turn` from an earlier plant or era; \
             the gateway's diagnostics name the addresses",
        ),
        DeviceFault::MissesCommands => (
            "gets no commands, since they come too late in their lease to be written in time, \
             or its outputs must be read back again and again",
            "mend the slow network between the nodes, or lower the device's timeout_ms; \
             if the network is sound, see why the device does not keep its outputs",
        ),
        DeviceFault::RefusesReadBack => (
            "does not read back an output, so the gateway cannot tell where its actuators stand",
            "give each output an address that reads what was written; \
             the gateway's diagnostics name those that do not",
        ),
        DeviceFault::Slow => (
            "answers too slowly, so its sensors are bad at times",
            "put its channels at neighbouring addresses or on several devices, \
             or raise max_input_age_ms",
        ),
        DeviceFault::RefusesReads => (
            "refuses reads, so some of its sensors are bad",
            "compare its map with line.toml; the gateway's diagnostics name the addresses",
        ),
    }
}
