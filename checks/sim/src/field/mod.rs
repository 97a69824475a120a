//! What lies behind one gateway: its devices and their sensors. They outlive its processes.

mod devices;
mod sensors;

use baton_model::{Finding, LocalTime, PointId};

pub use self::devices::Device;
pub(crate) use self::devices::{Devices, Mover, TICK};
pub(crate) use self::sensors::Sensors;

pub(crate) struct Field {
    pub devices: Devices,
    pub sensors: Sensors,
}

impl Field {
    /// The readings that changed, and the devices that were lost or found, since the last scan.
    pub fn scan(&mut self, now: LocalTime) -> (Vec<(PointId, f32)>, Vec<Finding>) {
        let is_unread = self.devices.is_unread(now, Device::Valves);
        let changed =
            if self.devices.is_spare() { Vec::new() } else { self.sensors.scan(is_unread) };
        (changed, self.devices.scan(now))
    }

    /// A new process knows nothing of what the last one was told.
    pub fn reconnect(&mut self) {
        self.sensors.reconnect();
        self.devices.reconnect();
    }
}
