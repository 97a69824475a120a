//! What a client can read: the points, and then the actuators, whose ids go on from the catalog's last.

use crate::{ActuatorId, Line, PointId};

impl Line {
    /// The id of the point with this tag, or else of the actuator.
    pub fn readable(&self, tag: &str) -> Option<PointId> {
        self.catalog.find(tag).or_else(|| Some(self.id_to_read(self.actuator_named(tag)?)))
    }

    /// The id by which an actuator is read. The catalog does not know it.
    pub fn id_to_read(&self, actuator: ActuatorId) -> PointId {
        PointId((self.catalog.len() + actuator.index()) as u32)
    }

    /// The actuator that an id stands for, unless it is a point's.
    pub fn actuator_read_by(&self, id: PointId) -> Option<ActuatorId> {
        id.index().checked_sub(self.catalog.len()).map(|at| ActuatorId(at as u16))
    }

    /// The tag of either.
    pub fn name_of_readable(&self, id: PointId) -> String {
        match self.actuator_read_by(id) {
            Some(actuator) => self.actuators[actuator.index()].name.clone(),
            None => self.catalog.name(id),
        }
    }
}
