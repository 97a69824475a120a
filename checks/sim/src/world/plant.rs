//! What can be seen and done on the plant's floor.

use std::time::Duration;

use baton_model::{GatewayId, Line, LocalTime, PointId};

use super::{Event, World, trace};
use crate::field::{Field, Mover, TICK};
use crate::{Device, Plane};

impl World {
    /// The line's configuration.
    pub fn line(&self) -> &Line {
        &self.line
    }

    /// The point of this name, such as `T1-FT`.
    pub fn point(&self, name: &str) -> PointId {
        self.line.catalog.find(name).unwrap_or_else(|| panic!("the line has no {name}"))
    }

    /// From the next scan on, a sensor reads this. NaN is a bad reading.
    pub fn set_sensor(&mut self, name: &str, value: f32) {
        trace!(self, Story, None, "{name} reads {value}");
        let point = self.point(name);
        let mut gateways = self.line.roster().gateway_ids();
        let gateway = gateways.find(|g| self.line.gateways[g.index()].sensors.contains(&point.0));
        let gateway = gateway.expect("that point is no sensor");
        for gateway in self.line.partner(gateway).into_iter().chain([gateway]) {
            self.field(gateway).sensors.set(point, value);
        }
    }

    /// From now on, this many of each gateway's displayed sensors change in each scan.
    pub fn set_changes_per_scan(&mut self, changes: usize) {
        for gateway in self.line.roster().gateway_ids() {
            self.field(gateway).sensors.changes_per_scan = changes;
        }
    }

    /// From now on, a gateway's readings are this old when it scans them, as a slow device's are.
    pub fn set_reading_lag(&mut self, gateway: GatewayId, lag: Duration) {
        self.field(gateway).sensors.lag = lag;
    }

    /// Where a gateway's actuators stand: the loop's valve, the hand station's, and the pump.
    pub fn outputs(&mut self, gateway: GatewayId) -> &[f32] {
        &self.field(gateway).devices.outputs
    }

    /// Moves an actuator behind its gateway's back. The gateway finds out when it next reads it back.
    pub fn move_by_hand(&mut self, gateway: GatewayId, position: usize, value: f32) {
        trace!(self, Story, Some(gateway.into()), "actuator {position} is moved to {value}");
        self.field(gateway).devices.outputs[position] = value;
    }

    /// A device puts its actuators in their safe state by itself.
    pub fn trip_watchdog(&mut self, gateway: GatewayId, device: Device) {
        trace!(self, Story, Some(gateway.into()), "the watchdog of {device:?} trips");
        self.field(gateway).devices.trip_watchdog(device);
        self.judge_devices(gateway);
    }

    /// From now on, each device of this gateway trips its watchdog when it has not been scanned for so long.
    pub fn fit_watchdogs(&mut self, gateway: GatewayId, time: Duration) {
        trace!(self, Story, Some(gateway.into()), "its devices have watchdogs of {time:?}");
        self.field(gateway).devices.fit_watchdogs(time);
        self.keep_time_at(gateway);
    }

    /// The device applies its next write only after so long, or at [`Duration::MAX`] never. Its gateway
    /// waits 200 ms for the answer, and then gives the write up.
    pub fn delay_next_write(&mut self, gateway: GatewayId, device: Device, by: Duration) {
        trace!(self, Story, Some(gateway.into()), "the next write to {device:?} takes {by:?}");
        self.field(gateway).devices.delay_next_write(device, by);
        self.keep_time_at(gateway);
    }

    pub(crate) fn has_late_writes(&mut self, gateway: GatewayId) -> bool {
        self.field(gateway).devices.has_late_writes()
    }

    /// Until when, on its own clock, a gateway lets the holder's writes leave.
    pub fn permit(&mut self, gateway: GatewayId) -> Option<LocalTime> {
        self.field(gateway).devices.permit
    }

    /// What a gateway's clock read at its last step.
    pub fn time_at(&self, gateway: GatewayId) -> Option<LocalTime> {
        let process = self.hosts[self.position(gateway)].process.as_ref()?;
        Some(process.threads[Plane::Lease as usize].stepped.1.local)
    }

    /// Shows the judge what has moved behind a gateway.
    pub(super) fn judge_devices(&mut self, gateway: GatewayId) {
        if self.field(gateway).devices.take_opening() {
            self.judge.pump_may_be_open(self.line.section_of(gateway));
        }
        let changes = std::mem::take(&mut self.field(gateway).devices.unjudged);
        self.share_changes(gateway, &changes);
        for change in changes {
            if let (position, value, mover @ (Mover::Watchdog | Mover::LateWrite)) = change {
                trace!(self, Story, Some(gateway.into()), "{mover:?} moves {position} to {value}");
            }
            self.judge.device_moved(self.now, self.line.section_of(gateway), change);
        }
    }

    pub(super) fn tick_devices(&mut self, gateway: GatewayId) {
        let at = self.position(gateway);
        let host = &self.hosts[at];
        let now = host.process.is_some().then(|| host.drive_time(self.now));
        if self.field(gateway).devices.tick(now) {
            self.wake_after(at, Plane::Lease, Duration::ZERO);
        }
        self.judge_devices(gateway);
        let field = self.hosts[at].field.as_ref().expect("every gateway has a field");
        self.judge.devices_ticked(self.now, self.line.section_of(gateway), &field.devices);
        self.agenda.push(self.now + TICK, Event::Tick(gateway));
    }

    fn keep_time_at(&mut self, gateway: GatewayId) {
        if !std::mem::replace(&mut self.field(gateway).devices.is_ticking, true) {
            self.agenda.push(self.now + TICK, Event::Tick(gateway));
        }
    }

    pub(super) fn field(&mut self, gateway: GatewayId) -> &mut Field {
        let at = self.position(gateway);
        self.hosts[at].field.as_mut().expect("every gateway has a field")
    }
}
