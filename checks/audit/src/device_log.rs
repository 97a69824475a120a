//! A device's own record of what was written to it, and by whom.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::time::Duration;

use serde::Deserialize;

use crate::{Name, Time};

/// Values go to a gateway, its log and its devices in single precision.
pub(crate) const VALUE_TOLERANCE: f32 = 0.01;

/// One device's log, across its restarts.
#[derive(Clone, Debug, Default)]
pub struct DeviceLog {
    /// Its records, in the order in which they were written.
    pub records: Vec<DeviceRecord>,
    /// How far its times may be from true time.
    pub clock_error: Duration,
    /// When each cycle arrived. It is worked out once, when all the records are in.
    pub(crate) arrivals: OnceLock<Vec<Time>>,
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
        /// How many reads it has answered since the write before.
        #[serde(default)]
        reads: u64,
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
    /// The gateway that is meant to write to it, and then any partner.
    #[serde(default)]
    pub gateways: Vec<Name>,
    /// Its actuators, in the order of a write's values.
    #[serde(default)]
    pub actuators: Vec<Name>,
    /// For each, the least change that the device can show.
    #[serde(default)]
    pub steps: Vec<f32>,
    /// For each that takes actions, where it may stand without one.
    #[serde(default)]
    pub rests: BTreeMap<Name, Vec<f32>>,
}

/// A write, with what it takes to understand it.
#[derive(Clone, Copy)]
pub struct DeviceWrite<'a> {
    /// When it was carried out.
    pub t: Time,
    /// The gateway that sent it, or else the address.
    pub sender: &'a Name,
    /// The device.
    pub wiring: &'a Wiring,
    /// When the watchdog tripped, if it has since the write before.
    pub trip: Option<Time>,
    first: usize,
    values: &'a [f32],
}

impl DeviceLog {
    /// Every write, in order.
    pub fn writes(&self) -> impl Iterator<Item = DeviceWrite<'_>> {
        let (mut wiring, mut trip) = (None, None);
        self.records.iter().filter_map(move |&DeviceRecord { t, ref event }| {
            match event {
                DeviceEvent::Start(new) => wiring = Some(&**new),
                DeviceEvent::Watchdog => trip = Some(t),
                DeviceEvent::Write { from, gateway, first, values, .. } => {
                    let (wiring, sender) = (wiring?, gateway.as_ref().unwrap_or(from));
                    let (trip, first) = (trip.take(), *first);
                    return Some(DeviceWrite { t, sender, wiring, trip, first, values });
                }
                DeviceEvent::Other => {}
            }
            None
        })
    }

    /// When its watchdog tripped.
    pub fn trips(&self) -> impl Iterator<Item = Time> {
        self.records.iter().filter(|it| it.event == DeviceEvent::Watchdog).map(|it| it.t)
    }

    pub(crate) fn gateways(&self) -> &[Name] {
        match self.records.first().map(|first| &first.event) {
            Some(DeviceEvent::Start(wiring)) => &wiring.gateways,
            _ => &[],
        }
    }
}

impl<'a> DeviceWrite<'a> {
    /// Each value, with the place of its actuator at the device.
    pub fn values(self) -> impl Iterator<Item = (usize, f32)> + use<'a> {
        (self.first..self.wiring.actuators.len()).zip(self.values.iter().copied())
    }
}

impl Wiring {
    /// Whether the actuator at this place would show `value` if it were given `wanted`.
    pub(crate) fn shows(&self, place: usize, value: f32, wanted: f32) -> bool {
        (value - wanted).abs() <= VALUE_TOLERANCE + self.steps.get(place).map_or(0.0, |it| it / 2.0)
    }

    /// Whether `value` needs no action, if the actuator at this place takes any.
    pub fn is_at_rest(&self, place: usize, value: f32) -> Option<bool> {
        let rests = self.rests.get(&self.actuators[place])?;
        Some(rests.iter().any(|&rest| self.shows(place, value, rest)))
    }
}
