//! The counts of the system's alarms, as readings.

use std::time::Duration;

use baton_api::{Overview, SystemAlarm};
use baton_model::{AlarmTally, LocalTime, Now, SystemAlarmKind};
use baton_points::{Quality, Reading};

use crate::copy::point_thread::PointThread;

/// A look comes every second.
const STALE_AFTER: Duration = Duration::from_secs(3);

/// As of the last look over the line.
pub struct Tallies {
    at: LocalTime,
    was_in_step: bool,
    standing: Vec<SystemAlarm>,
    returned: usize,
    shelved: usize,
}

impl PointThread {
    /// A copy that is out of step may have missed an alarm. A survivor hears its gateways as well as ever.
    pub fn is_in_step(&self, now: Now) -> bool {
        let points = self.replica.status(now);
        points.surviving || !points.is_stale
    }
}

impl Tallies {
    pub fn new(at: LocalTime, seen: Overview, was_in_step: bool) -> Self {
        let (returned, shelved) = (seen.returned_alarms.len(), seen.shelved_alarms.len());
        Self { at, was_in_step, standing: seen.system_alarms, returned, shelved }
    }

    pub fn read(&self, now: LocalTime, tally: AlarmTally, is_in_step: bool) -> Reading {
        let (standing, age) = (self.standing.iter(), now - self.at);
        let count = match tally {
            AlarmTally::OfKind(kind) => {
                standing.filter(|it| SystemAlarmKind::of(&it.name) == Some(kind)).count()
            }
            AlarmTally::OfPriority(priority) => {
                standing.filter(|it| it.priority == priority).count()
            }
            AlarmTally::Unacknowledged => {
                self.returned + standing.filter(|it| !it.acknowledged).count()
            }
            AlarmTally::Shelved => self.shelved,
        };
        let is_current = is_in_step && self.was_in_step && age < STALE_AFTER;
        let quality = if is_current { Quality::Good } else { Quality::Stale };
        Reading { value: Some(count as f64), quality, age: Some(age), ..Reading::NONE }
    }
}
