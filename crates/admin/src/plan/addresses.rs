//! Outputs' addresses that a revision takes out of the map. Nothing would ever write them again.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::Line;
use serde::Serialize;

/// An address that is no longer its actuator's.
#[derive(Debug, PartialEq, Serialize)]
pub struct Leaving {
    /// Its device's name.
    pub device: String,
    /// Such as `holding 4`.
    pub address: String,
    /// Whose it was.
    pub actuator: String,
    /// What it must be given first, in percent. It has none if another actuator takes the address over.
    pub safe: Option<f32>,
}

pub fn leaving(old: &Line, new: &Line) -> Vec<Leaving> {
    let staying = outputs(new);
    let written = BTreeSet::from_iter(staying.keys().map(|it| &it.1));
    let leaving = outputs(old).into_iter().filter(|(key, _)| !staying.contains_key(key));
    leaving
        .map(|(key, it)| Leaving { safe: it.safe.filter(|_| !written.contains(&key.1)), ..it })
        .collect()
}

/// By all that says which terminal an actuator is on.
fn outputs(line: &Line) -> BTreeMap<(String, impl Ord + use<>), Leaving> {
    let mut all = BTreeMap::new();
    for gateway in line.roster().gateway_ids() {
        for device in &line.gateways[gateway.index()].devices {
            for (position, channel) in &device.outputs {
                let actuator = &line.actuators_of(gateway)[*position];
                let bit = channel.bit.map(|bit| format!(" bit {bit}")).unwrap_or_default();
                let address =
                    format!("{:?} {}{bit}", channel.table, channel.address).to_lowercase();
                let key = (
                    actuator.name.clone(),
                    (device.address.clone(), device.unit_id, address.clone()),
                );
                let (device, safe) = (device.name.clone(), Some(actuator.when_retired()));
                all.insert(key, Leaving { device, address, actuator: actuator.name.clone(), safe });
            }
        }
    }
    all
}
