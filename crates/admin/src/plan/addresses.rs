//! Outputs' addresses that a revision takes out of the map. Nothing would ever write them again.

use baton_model::{Keeping, Line, Terminal};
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
    let vacated = Keeping(old, new).vacated().into_iter();
    let mut all = Vec::from_iter(vacated.map(|(id, (Terminal { device, channel }, heir))| {
        let actuator = &old.actuators[id.index()];
        let bit = channel.bit.map(|bit| format!(" bit {bit}")).unwrap_or_default();
        Leaving {
            device: device.name.clone(),
            address: format!("{:?} {}{bit}", channel.table, channel.address).to_lowercase(),
            actuator: actuator.name.clone(),
            safe: heir.is_none().then(|| actuator.when_retired()),
        }
    }));
    all.sort_by(|one, other| one.actuator.cmp(&other.actuator));
    all
}
