//! The counts of the system's alarms, as readings.

use std::time::Duration;

use baton_api::{Overview, SystemAlarm};
use baton_model::{AlarmTally, LocalTime, SystemAlarmKind};
use baton_points::{Quality, Reading};

/// A look comes every second.
const STALE_AFTER: Duration = Duration::from_secs(3);

/// As of the last look over the line.
pub struct Tallies {
    at: LocalTime,
    standing: Vec<SystemAlarm>,
    returned: usize,
    shelved: usize,
}

impl Tallies {
    pub fn new(at: LocalTime, seen: Overview) -> Self {
        let (returned, shelved) = (seen.returned_alarms.len(), seen.shelved_alarms.len());
        Self { at, standing: seen.system_alarms, returned, shelved }
    }

    pub fn read(&self, now: LocalTime, tally: AlarmTally) -> Reading {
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
        let quality = if age < STALE_AFTER { Quality::Good } else { Quality::Stale };
        Reading { value: Some(count as f64), quality, age: Some(age), ..Reading::NONE }
    }
}
