//! A device's own record of what was written to it, and by whom.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Deserialize;

use crate::{Name, Time};

/// One device's log, across its restarts.
#[derive(Clone, Debug, Default)]
pub struct DeviceLog {
    /// Its records, in the order in which they were written.
    pub records: Vec<DeviceRecord>,
    /// How far its times may be from true time.
    pub clock_error: Duration,
}

/// One line of a device's log.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct DeviceRecord {
    /// When it happened.
    pub t: Time,
    /// What happened.
    #[serde(flatten)]
    pub event: DeviceEvent,
}

/// What happened at a device.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum DeviceEvent {
    /// It started, or began a new file.
    Start(Box<Wiring>),
    /// It carried out a write.
    Write {
        /// The sender's address.
        from: Name,
        /// The gateway that has that address, if it knows one.
        #[serde(default)]
        gateway: Option<Name>,
        /// The place of the first value among its actuators.
        #[serde(default)]
        first: usize,
        /// The outputs in percent of span. A heartbeat has none.
        #[serde(default)]
        values: Vec<f32>,
    },
    /// Its watchdog put every output in the safe state.
    Watchdog,
    /// Something on which no promise depends.
    #[serde(other)]
    Other,
}

/// What a device is, and what is connected to it.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Wiring {
    /// Its line.
    pub line: Name,
    /// Its name.
    pub device: Name,
    /// The gateway or the pair that is meant to write to it.
    #[serde(default)]
    pub gateways: Vec<Name>,
    /// Its actuators, in the order of a write's values.
    #[serde(default)]
    pub actuators: Vec<Name>,
    /// For each that takes actions, where it may stand without one.
    #[serde(default)]
    pub rests: BTreeMap<Name, Vec<f32>>,
}

/// A write, with the names of what it moved.
#[derive(Clone, Copy)]
pub(crate) struct Written<'a> {
    pub t: Time,
    pub sender: &'a Name,
    pub actuators: &'a [Name],
    pub values: &'a [f32],
    pub wiring: &'a Wiring,
    /// How often the watchdog had tripped before it.
    pub trips: usize,
}

impl DeviceLog {
    pub(crate) fn serves(&self, gateway: &Name) -> bool {
        self.records.first().is_some_and(|first| {
            matches!(&first.event, DeviceEvent::Start(wiring) if wiring.gateways.contains(gateway))
        })
    }

    pub(crate) fn writes(&self) -> impl Iterator<Item = Written<'_>> {
        let (mut wiring, mut trips) = (None, 0);
        self.records.iter().filter_map(move |DeviceRecord { t, event }| {
            match event {
                DeviceEvent::Start(new) => wiring = Some(&**new),
                DeviceEvent::Watchdog => trips += 1,
                DeviceEvent::Write { from, gateway, first, values } => {
                    let (wiring, sender) = (wiring?, gateway.as_ref().unwrap_or(from));
                    let actuators = wiring.actuators.get(*first..).unwrap_or_default();
                    let actuators = &actuators[..values.len().min(actuators.len())];
                    return Some(Written { t: *t, sender, actuators, values, wiring, trips });
                }
                DeviceEvent::Other => {}
            }
            None
        })
    }
}

impl<'a> Written<'a> {
    /// Its values for the actuators that take actions, and whether each is one that needs no action.
    pub fn doses(self) -> impl Iterator<Item = (&'a Name, f32, bool)> {
        self.actuators.iter().zip(self.values).filter_map(|(actuator, &value)| {
            let rests = self.wiring.rests.get(actuator)?;
            Some((actuator, value, rests.iter().any(|&rest| is_same_value(rest, value))))
        })
    }

    /// Whether it is no command, and only puts some actuators that take actions to rest.
    pub fn only_ends_doses(self) -> bool {
        let is_partial = (1..self.wiring.actuators.len()).contains(&self.values.len());
        is_partial
            && self.actuators.iter().all(|actuator| self.wiring.rests.contains_key(actuator))
            && self.doses().all(|(.., is_at_rest)| is_at_rest)
    }
}

/// Values go to a gateway, its log and its devices in single precision.
pub(crate) fn is_same_value(one: f32, other: f32) -> bool {
    (one - other).abs() <= 0.01
}
