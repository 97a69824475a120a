//! What a revision keeps of the wiring. A device holds words, and knows nothing of tags.

use std::collections::BTreeMap;

use super::Keeping;
use crate::modbus::{Channel, Device, Place, Table};
use crate::{ActuatorId, GatewayId, Line, words};

/// One register or coil of one device.
type Address<'a> = (&'a Place, u8, Table, u16);

/// Where an actuator is wired, and how its position is written there.
#[derive(Clone, Copy)]
pub struct Terminal<'a> {
    /// Its device.
    pub device: &'a Device,
    /// Its channel on that.
    pub channel: &'a Channel,
}

/// How a gateway finds an actuator that a revision has added, rewired or rescaled.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Whereabouts {
    /// Here, by the words that the earlier revision left.
    At(f32),
    /// Those words are no position on its channel.
    Unreadable,
    /// The earlier revision did not write there.
    Unknown,
}

impl<'a> Terminal<'a> {
    fn addresses(self) -> impl Iterator<Item = Address<'a>> {
        let Self { device, channel } = self;
        let all = (channel.address..=u16::MAX).take(channel.format.width().into());
        all.map(|at| (&device.address, device.unit_id, channel.table, at))
    }
}

impl PartialEq for Terminal<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.addresses().eq(other.addresses()) && self.channel == other.channel
    }
}

impl<'a> Keeping<'a> {
    /// By old id, the terminals that are no longer their actuators', each with the new id of any that takes it over.
    pub fn vacated(self) -> BTreeMap<ActuatorId, (Terminal<'a>, Option<ActuatorId>)> {
        let each =
            all_terminals(self.1).flat_map(|(id, it)| it.addresses().map(move |at| (at, id)));
        let writers = BTreeMap::from_iter(each);
        let vacated = |(id, terminal): (ActuatorId, Terminal<'a>)| {
            let heir = terminal.addresses().find_map(|at| writers.get(&at).copied());
            let own = self.1.actuator_named(&self.0.actuators[id.index()].name);
            (heir.is_none() || heir != own).then_some((id, (terminal, heir)))
        };
        all_terminals(self.0).filter_map(vacated).collect()
    }

    /// By new id, the actuators that are read back, since they are new to their terminals. `position` goes by old id.
    pub fn found(self, position: impl Fn(ActuatorId) -> f32) -> BTreeMap<ActuatorId, Whereabouts> {
        let before = BTreeMap::from_iter(all_terminals(self.0));
        let words = |(&id, it): (_, &Terminal<'a>)| {
            it.addresses().zip(words::encode(it.channel, position(id)))
        };
        let left = BTreeMap::from_iter(before.iter().flat_map(words));
        let is_kept = |(id, terminal): &(ActuatorId, Terminal<'a>)| {
            let was = self.0.actuator_named(&self.1.actuators[id.index()].name);
            was.and_then(|it| before.get(&it)) == Some(terminal)
        };
        let found = |it: Terminal<'a>| {
            let words: Option<Vec<_>> = it.addresses().map(|at| left.get(&at).copied()).collect();
            words.map_or(Whereabouts::Unknown, |words| {
                words::decode(it.channel, &words).map_or(Whereabouts::Unreadable, Whereabouts::At)
            })
        };
        all_terminals(self.1).filter(|it| !is_kept(it)).map(|(id, it)| (id, found(it))).collect()
    }
}

/// Those of one section. A simulated one has none.
pub(super) fn terminals(
    line: &Line,
    section: GatewayId,
) -> impl Iterator<Item = (ActuatorId, Terminal<'_>)> {
    let gateway = &line.gateways[section.index()];
    gateway.devices.iter().flat_map(move |device| {
        device.outputs.iter().map(move |(at, channel)| {
            (ActuatorId(gateway.actuators.start + *at as u16), Terminal { device, channel })
        })
    })
}

fn all_terminals(line: &Line) -> impl Iterator<Item = (ActuatorId, Terminal<'_>)> {
    line.sections().flat_map(|it| terminals(line, it))
}
