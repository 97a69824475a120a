//! What can be seen and done on the plant's floor.

use baton_model::{GatewayId, Line, LocalTime, PointId};

use super::{World, trace};
use crate::Device;
use crate::field::Field;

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
        self.field(gateway.expect("that point is no sensor")).sensors.set(point, value);
    }

    /// From now on, this many of each gateway's displayed sensors change in each scan.
    pub fn set_changes_per_scan(&mut self, changes: usize) {
        for gateway in self.line.roster().gateway_ids() {
            self.field(gateway).sensors.changes_per_scan = changes;
        }
    }

    /// From now on, a gateway's readings are this old when it scans them, as a slow device's are.
    pub fn set_reading_lag(&mut self, gateway: GatewayId, lag: std::time::Duration) {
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

    /// Until when, on its own clock, a gateway lets the holder's writes leave.
    pub fn permit(&mut self, gateway: GatewayId) -> Option<LocalTime> {
        self.field(gateway).devices.permit
    }

    /// What a gateway's clock read at its last step.
    pub fn time_at(&self, gateway: GatewayId) -> Option<LocalTime> {
        let process = self.hosts[self.position(gateway)].process.as_ref()?;
        Some(process.threads[crate::Plane::Lease as usize].stepped.1.local)
    }

    /// Shows the judge what has moved behind a gateway.
    pub(super) fn judge_devices(&mut self, gateway: GatewayId) {
        for (position, value) in std::mem::take(&mut self.field(gateway).devices.unjudged) {
            self.judge.device_moved(self.now, gateway, position, value);
        }
    }

    pub(super) fn field(&mut self, gateway: GatewayId) -> &mut Field {
        let at = self.position(gateway);
        self.hosts[at].field.as_mut().expect("every gateway has a field")
    }
}
