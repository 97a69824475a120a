//! Which gateway writes to what, from one revision to another.

use std::collections::BTreeMap;

use crate::devices::{Route, Table};
use crate::{GatewayId, Line};

/// What an output is known by. A revision may change either, and leave it the same valve.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Output<'a> {
    Named(&'a str),
    At(String, Table, u16),
}

impl Line {
    /// The actuators to which another gateway wrote in an `earlier` revision, each with that gateway.
    ///
    /// Gateways change revision at different moments. So no revision may take one from its parent.
    pub fn taken_from(&self, earlier: &Self) -> Vec<(&str, GatewayId)> {
        let before: BTreeMap<_, _> =
            earlier.outputs().map(|(output, _, by)| (output, by)).collect();
        let taken = self.outputs().filter_map(|(output, actuator, gateway)| {
            let other = *before.get(&output)?;
            (earlier.name_of(other) != self.name_of(gateway)).then_some((actuator, other))
        });
        let mut taken: Vec<_> = taken.collect();
        taken.sort_unstable();
        taken.dedup();
        taken
    }

    fn outputs(&self) -> impl Iterator<Item = (Output<'_>, &str, GatewayId)> {
        let named =
            self.actuators.iter().map(|it| (Output::Named(&it.name), &*it.name, it.gateway));
        let mut placed = Vec::new();
        for gateway in self.sections() {
            for device in &self.gateways[gateway.index()].devices {
                let route = match &device.route {
                    serial @ Route::ModbusRtu { .. } => {
                        format!("{serial} on {}", self.host_of(gateway))
                    }
                    route => route.to_string(),
                };
                for &(position, channel) in &device.outputs {
                    let name = &*self.actuators_of(gateway)[position].name;
                    let registers =
                        (0..channel.format.width()).map(|at| channel.address.saturating_add(at));
                    let at = |register| Output::At(route.clone(), channel.table, register);
                    placed.extend(registers.map(|register| (at(register), name, gateway)));
                }
            }
        }
        named.chain(placed)
    }
}
