//! A part of a line with names in place of its ids, so that two revisions' can be compared.

use std::fmt::Debug;

use crate::modbus::{Channel, Place};
use crate::{Line, PointId};

impl Line {
    /// The server and the unit from which a sensor is read, and how, unless it is simulated.
    pub fn channel_of(&self, sensor: PointId) -> Option<(Place, u8, Channel)> {
        self.gateways.iter().flat_map(|it| &it.devices).find_map(|device| {
            Some((device.address.clone(), device.unit_id, device.inputs.channel(sensor)?))
        })
    }

    /// A value's `Debug`, which visits every field as no list by hand would, with each point's and
    /// actuator's tag for its id.
    pub fn spell(&self, value: &impl Debug) -> String {
        let point = |id: usize| {
            (id < self.catalog.len()).then(|| self.catalog.point(PointId(id as u32)).name)
        };
        let text = replace(&format!("{value:?}"), "PointId(", point);
        replace(&text, "ActuatorId(", |id| Some(&*self.actuators.get(id)?.name))
    }
}

fn replace<'a>(text: &str, opening: &str, tag: impl Fn(usize) -> Option<&'a str>) -> String {
    let mut parts = text.split(opening);
    let mut spelled = String::from_iter(parts.next());
    for part in parts {
        let named =
            part.split_once(')').and_then(|(id, rest)| Some([tag(id.parse().ok()?)?, rest]));
        spelled.extend(named.unwrap_or([opening, part]));
    }
    spelled
}
