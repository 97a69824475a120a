//! What a client can read: the points, and then the actuators and the counts of alarms, whose ids go on from the catalog's last.

use crate::{ActuatorId, AlarmTally, Line, PointId};

impl Line {
    /// The id of the point with this tag, or else of the actuator or the count.
    pub fn readable(&self, tag: &str) -> Option<PointId> {
        self.catalog.find(tag).or_else(|| Some(self.id_to_read(self.actuator_named(tag)?))).or_else(
            || {
                let at = AlarmTally::all().position(|it| it.name() == tag)?;
                Some(PointId((self.catalog.len() + self.actuators.len() + at) as u32))
            },
        )
    }

    /// The id by which an actuator is read. The catalog does not know it.
    pub fn id_to_read(&self, actuator: ActuatorId) -> PointId {
        PointId((self.catalog.len() + actuator.index()) as u32)
    }

    /// The actuator that an id stands for, if it is one's.
    pub fn actuator_read_by(&self, id: PointId) -> Option<ActuatorId> {
        let at = id.index().checked_sub(self.catalog.len())?;
        (at < self.actuators.len()).then_some(ActuatorId(at as u16))
    }

    /// The count that an id stands for, if it is one's.
    pub fn tally_read_by(&self, id: PointId) -> Option<AlarmTally> {
        let at = id.index().checked_sub(self.catalog.len() + self.actuators.len())?;
        AlarmTally::all().nth(at)
    }

    /// The tag of any of those.
    pub fn name_of_readable(&self, id: PointId) -> String {
        match self.actuator_read_by(id) {
            Some(actuator) => self.actuators[actuator.index()].name.clone(),
            None => self.tally_read_by(id).map_or_else(|| self.catalog.name(id), AlarmTally::name),
        }
    }
}
