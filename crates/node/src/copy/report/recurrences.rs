//! Notices when the cause of an alarm that stands has come again. An acknowledgement of the first must not cover the second.
//!
//! A motor can be reset and trip again between two looks, a force can replace another, and the alarm of a loss of
//! memory stands for minutes.

use std::collections::BTreeMap;

use baton_api::SystemAlarm;
use baton_model::Now;
use baton_points::Version;

use crate::copy::point_thread::PointThread;
use crate::copy::records::unix_ms;

/// Longer than it takes to enter that an alarm is over.
const KEPT_FOR_MS: u64 = 5_000;
/// Control counts the time since a loss of memory in whole seconds.
const COARSE_MS: u64 = 1_000;

#[derive(Default)]
pub struct Recurrences {
    /// By the alarm's name.
    causes: BTreeMap<String, Sighting>,
    last_loss_ms: Option<u64>,
}

struct Sighting {
    cause: Cause,
    seen_ms: u64,
    /// When it took the place of another.
    recurred_ms: Option<u64>,
}

#[derive(Clone, Copy, PartialEq)]
enum Cause {
    Trip(Version),
    Force(u32),
}

impl Recurrences {
    pub fn look(&mut self, thread: &PointThread, now: Now) {
        let seen_ms = unix_ms();
        let trips = thread.line.motors.iter().filter_map(|motor| {
            let trip = thread.replica.read(now, &[motor.trip]).ok()?.pop()?;
            let version = trip.version.filter(|_| trip.value != Some(0.0))?;
            Some((format!("SYS-TRIP-{}", motor.name), Cause::Trip(version)))
        });
        let forces = thread.replica.forces().iter().filter(|it| it.phase.is_open());
        let forces = forces.map(|it| (format!("SYS-FORCE-{}", it.subject), Cause::Force(it.id)));
        for (name, cause) in trips.chain(forces) {
            let last = self.causes.get(&name);
            let recurred_ms =
                last.and_then(|it| if it.cause == cause { it.recurred_ms } else { Some(seen_ms) });
            self.causes.insert(name, Sighting { cause, seen_ms, recurred_ms });
        }
        self.causes.retain(|_, it| it.seen_ms.abs_diff(seen_ms) < KEPT_FOR_MS);
        let ago = thread.history.approximate_starts(now.local).map(|(_, ago)| ago).min();
        self.last_loss_ms =
            ago.map(|it| seen_ms.saturating_sub(COARSE_MS).saturating_sub(it.as_millis() as u64));
    }

    /// Whether its cause is later than the line that raised it.
    pub fn has_recurred(&self, alarm: &SystemAlarm) -> bool {
        let caused_ms = match &*alarm.name {
            "SYS-APPROXIMATE" => self.last_loss_ms,
            name => self.causes.get(name).and_then(|it| it.recurred_ms),
        };
        alarm.raised_unix_ms.is_some() && alarm.raised_unix_ms < caused_ms
    }
}
