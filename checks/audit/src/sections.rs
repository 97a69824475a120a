//! The actuators of one gateway, or of one pair, and when commands reached them.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::{DeviceLog, DeviceWrite, GatewayLog, LogEvent, LogRecord, Name, Records, Time};

/// A gateway that stands alone, or a pair.
pub struct Section<'a> {
    /// The one that gives the section its name, and then any partner.
    pub gateways: Vec<&'a Name>,
    records: &'a Records,
}

/// When one place was given computed commands: a device that keeps a log, or else the section's gateways.
pub struct Cycles<'a> {
    /// In order.
    pub times: Cow<'a, [Time]>,
    /// How far they may be from true time.
    pub clock_error: Duration,
}

/// A cycle in a gateway's log.
struct Accepted<'a> {
    t: Time,
    actuators: &'a [Name],
    values: &'a [f32],
}

impl Records {
    /// The section of either gateway of a pair, or of one that has no partner.
    pub fn section_of<'a>(&'a self, gateway: &'a Name) -> Section<'a> {
        let mut pairs = self.partners.iter().map(|(second, first)| vec![first, second]);
        let gateways = pairs.find(|pair| pair.contains(&gateway)).unwrap_or(vec![gateway]);
        Section { gateways, records: self }
    }

    /// Each section that has a log.
    pub fn sections(&self) -> impl Iterator<Item = Section<'_>> {
        self.sections_of(self.logs.keys())
    }

    /// The sections of these gateways, each once.
    pub fn sections_of<'a>(
        &'a self,
        gateways: impl IntoIterator<Item = &'a Name>,
    ) -> impl Iterator<Item = Section<'a>> {
        let names: BTreeSet<_> =
            gateways.into_iter().map(|it| self.section_of(it).name()).collect();
        names.into_iter().map(|name| self.section_of(name))
    }
}

impl<'a> Section<'a> {
    /// The gateway that units and devices name.
    pub fn name(&self) -> &'a Name {
        self.gateways[0]
    }

    /// The records of its gateways, with the name of each, in the order of their times.
    pub fn merged_log(&self) -> Vec<(&'a Name, &'a LogRecord)> {
        let named = |(name, log): (_, &'a GatewayLog)| log.records.iter().map(move |it| (name, it));
        let mut all: Vec<_> = self.logs().flat_map(named).collect();
        all.sort_by_key(|(_, record)| record.t);
        all
    }

    /// A gateway's log can show a cycle that never reached its device, so a device's own goes first.
    pub fn cycles(&self) -> Vec<Cycles<'a>> {
        let at_device = |(_, log): (_, &'a DeviceLog)| Cycles {
            times: log.arrivals.get_or_init(|| self.arrivals(log)).into(),
            clock_error: log.clock_error,
        };
        if self.devices().next().is_some() {
            return self.devices().map(at_device).collect();
        }
        let mut times: Vec<_> = self.logs().flat_map(|(_, log)| log.cycle_times()).collect();
        times.sort();
        let clock_error = self.logs().map(|(_, log)| log.clock_error).max().unwrap_or_default();
        vec![Cycles { times: times.into(), clock_error }]
    }

    pub(crate) fn logs(&self) -> impl Iterator<Item = (&'a Name, &'a GatewayLog)> {
        self.gateways.iter().filter_map(|&name| self.records.logs.get_key_value(name))
    }

    pub(crate) fn devices(&self) -> impl Iterator<Item = (&'a Name, &'a DeviceLog)> {
        self.records.devices.iter().filter(|(_, log)| log.gateways().contains(self.name()))
    }

    /// A cycle has arrived with the first write of its gateway that leaves every output at its value.
    fn arrivals(&self, device: &DeviceLog) -> Vec<Time> {
        let of_log = |(name, log): (_, &'a GatewayLog)| {
            (name, (accepted(log).peekable(), Vec::new(), log.clock_error + device.clock_error))
        };
        let mut senders: BTreeMap<_, _> = self.logs().map(of_log).collect();
        let (mut standing, mut arrivals) = (Standing::default(), Vec::new());
        for write in device.writes() {
            standing.take(write);
            let Some((later, awaited, error)) = senders.get_mut(write.sender) else { continue };
            while let Some(cycle) = later.next_if(|cycle| cycle.t <= write.t + *error) {
                // A gateway writes only its latest command.
                awaited.retain(|_| cycle.t + *error > write.t);
                awaited.push(cycle);
            }
            if let Some(at) = awaited.iter().position(|cycle| standing.shows(cycle, write)) {
                awaited.drain(..=at);
                arrivals.push(write.t);
            }
        }
        arrivals
    }
}

/// The place and last written value of each of a device's actuators. Those that take actions move between cycles.
#[derive(Default)]
struct Standing<'a>(BTreeMap<&'a Name, (usize, f32)>);

impl<'a> Standing<'a> {
    fn take(&mut self, write: DeviceWrite<'a>) {
        self.0.retain(|_, _| write.trip.is_none());
        let named = write.values().map(|it| (&write.wiring.actuators[it.0], it));
        self.0.extend(named.filter(|(name, _)| !write.wiring.rests.contains_key(*name)));
    }

    fn shows(&self, cycle: &Accepted<'_>, DeviceWrite { wiring, .. }: DeviceWrite<'_>) -> bool {
        cycle.actuators.iter().zip(cycle.values).all(|(actuator, &wanted)| {
            self.0.get(actuator).is_none_or(|&(place, value)| wiring.shows(place, value, wanted))
        })
    }
}

fn accepted(log: &GatewayLog) -> impl Iterator<Item = Accepted<'_>> {
    let mut actuators = &[][..];
    log.records.iter().filter_map(move |record| match &record.event {
        LogEvent::Start { actuators: names, .. } => {
            actuators = names;
            None
        }
        LogEvent::Cycle { values, .. } => Some(Accepted { t: record.t, actuators, values }),
        _ => None,
    })
}
