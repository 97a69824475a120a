//! Where the actuators stand, as their gateways last said. They are read by name, but are not points.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{ActuatorKey, GatewayId, Line, LocalTime, PointId};
use baton_points::{Quality, Reading};

use crate::transport::Positions;

/// A gateway tells them each second, and one telling may be lost.
const STALE_AFTER: Duration = Duration::from_millis(2_500);
/// In a read, an actuator goes by an id that no point can have.
const FIRST_ID: u32 = u32::MAX - u16::MAX as u32;

/// Each one's position unless its device is out of reach, and when that came.
#[derive(Default)]
pub struct Actuators(BTreeMap<ActuatorKey, (Option<f64>, LocalTime)>);

impl Actuators {
    pub fn id_of(key: ActuatorKey) -> PointId {
        PointId(FIRST_ID + u32::from(key.0))
    }

    pub fn key_of(id: PointId) -> Option<ActuatorKey> {
        Some(ActuatorKey(id.0.checked_sub(FIRST_ID)? as u16))
    }

    pub fn hear(&mut self, line: &Line, now: LocalTime, section: GatewayId, positions: &Positions) {
        let each = positions.of(line.actuators_of(section));
        self.0.extend(each.map(|(key, position)| (key, (position, now))));
    }

    pub fn read(&self, now: LocalTime, key: ActuatorKey) -> Reading {
        let Some(&(value, heard)) = self.0.get(&key) else { return Reading::NONE };
        let quality = match value {
            None => Quality::Bad,
            Some(_) if now - heard > STALE_AFTER => Quality::Stale,
            Some(_) => Quality::Good,
        };
        Reading { value, quality, age: Some(now - heard), ..Reading::NONE }
    }
}
