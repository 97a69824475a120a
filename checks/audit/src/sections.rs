//! The gateways that drive the same actuators, and when those actuators got their commands.

use crate::device_log::Written;
use crate::{DeviceLog, GatewayLog, LogEvent, LogRecord, Name, Records, Time};

impl Records {
    /// A gateway's partner: the one whose log lists the same actuators.
    pub fn partner_of(&self, gateway: &Name) -> Option<&Name> {
        let ours = self.logs.get(gateway)?.first_actuators()?;
        let lists_them = |log: &GatewayLog| log.listings().any(|theirs| theirs == ours);
        let is_listed = |log: &GatewayLog| {
            self.logs[gateway].listings().any(|ours| Some(ours) == log.first_actuators())
        };
        let mut others = self.logs.iter().filter(|(other, _)| *other != gateway);
        others.find(|(_, log)| lists_them(log) || is_listed(log)).map(|(name, _)| name)
    }

    /// Each single gateway, and one of each pair.
    pub fn sections(&self) -> impl Iterator<Item = &Name> {
        self.logs.keys().filter(|&name| self.partner_of(name).is_none_or(|partner| name < partner))
    }

    /// The records of a gateway and of its partner, each with its author, in the order of time.
    pub fn of_section(&self, gateway: &Name) -> Vec<(&Name, &LogRecord)> {
        let logs = [gateway]
            .into_iter()
            .chain(self.partner_of(gateway))
            .filter_map(|name| self.logs.get_key_value(name));
        let mut records: Vec<_> =
            logs.flat_map(|(name, log)| log.records.iter().map(move |it| (name, it))).collect();
        records.sort_by_key(|(_, record)| record.t);
        records
    }

    /// When a gateway's actuators got each computed command. For a pair that is over both its logs,
    /// or as its device saw it if that keeps a log.
    pub fn cycle_times(&self, gateway: &Name) -> Vec<Time> {
        let partner = self.partner_of(gateway);
        if let Some((_, device)) = self.devices_of(gateway).next().filter(|_| partner.is_some()) {
            return self.cycles_at(device);
        }
        let logs = [gateway].into_iter().chain(partner).filter_map(|name| self.logs.get(name));
        let mut times: Vec<_> = logs.flat_map(GatewayLog::cycle_times).collect();
        times.sort();
        times
    }

    pub(crate) fn devices_of(&self, gateway: &Name) -> impl Iterator<Item = (&Name, &DeviceLog)> {
        self.devices.iter().filter(move |(_, log)| log.serves(gateway))
    }

    /// The last command that a write's sender can have accepted before it.
    pub(crate) fn command_behind(
        &self,
        write: Written<'_>,
        device: &DeviceLog,
    ) -> Option<&LogRecord> {
        let log = self.logs.get(write.sender)?;
        let latest = write.t + device.clock_error + log.clock_error;
        let before = &log.records[..log.records.partition_point(|record| record.t <= latest)];
        before.iter().rfind(|record| record.command().is_some())
    }

    /// A command is written in the order of addresses, so the last actuator waits longest.
    fn cycles_at(&self, device: &DeviceLog) -> Vec<Time> {
        let is_whole = |write: &Written<'_>| {
            write.actuators.last() == write.wiring.actuators.last() && !write.only_ends_doses()
        };
        let is_computed = |write: &Written<'_>| {
            let behind = self.command_behind(*write, device);
            !behind.is_some_and(|command| matches!(command.event, LogEvent::Hold { .. }))
        };
        device.writes().filter(is_whole).filter(is_computed).map(|write| write.t).collect()
    }
}

impl GatewayLog {
    fn first_actuators(&self) -> Option<&[Name]> {
        self.listings().next()
    }

    fn listings(&self) -> impl Iterator<Item = &[Name]> {
        self.records.iter().filter_map(|record| match &record.event {
            LogEvent::Start { actuators, .. } if !actuators.is_empty() => Some(&actuators[..]),
            _ => None,
        })
    }
}
