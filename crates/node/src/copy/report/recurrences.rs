//! Notices when the cause of an alarm that stands has come again. An acknowledgement of the first must not cover the second.
//!
//! A motor or a loop can be reset and fail again between two looks, a force can replace another, one alarm can stand
//! for many sensors, motors or overrides, and that of a loss of memory stands for minutes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use baton_api::SystemAlarm;
use baton_model::{Now, OverrideId};
use baton_points::Version;

use super::failures::BadSensors;
use crate::copy::point_thread::PointThread;
use crate::copy::records::Ages;

/// Longer than it takes to enter that an alarm is over.
const KEPT_FOR: Duration = Duration::from_secs(5);
/// Control counts the time since a loss of memory in whole seconds.
const COARSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Recurrences {
    /// By the alarm's name.
    causes: BTreeMap<String, Sighting>,
    /// The last look, and how long before it control lost its memory.
    last_loss: Option<(Instant, Duration)>,
}

struct Sighting {
    causes: BTreeSet<Cause>,
    seen: Instant,
    /// When one of them came that the last look had not seen.
    recurred: Option<Instant>,
}

/// It names its point, since a revision gives points other ids.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Cause {
    /// Control has written this of a motor or a loop.
    Failure(String, Version),
    Sensor(String),
    Force(u32),
    Override(String, OverrideId),
}

impl Recurrences {
    pub fn look(&mut self, thread: &PointThread, bad: &BadSensors, now: Now) {
        let seen = Instant::now();
        for (name, causes) in causes(thread, bad, now) {
            let recurred = self.causes.get(&name).and_then(|last| {
                if causes.is_subset(&last.causes) { last.recurred } else { Some(seen) }
            });
            self.causes.insert(name, Sighting { causes, seen, recurred });
        }
        self.causes.retain(|_, it| seen - it.seen < KEPT_FOR);
        let ago = thread.history.approximate_starts(now.local).map(|(_, ago)| ago).min();
        self.last_loss = ago.map(|it| (seen, it.saturating_add(COARSE)));
    }

    /// Whether its cause is later than the line that raised it.
    pub fn has_recurred(&self, alarm: &SystemAlarm, ages: &Ages) -> bool {
        let caused = match &*alarm.name {
            "SYS-APPROXIMATE" => {
                self.last_loss.map(|(seen, ago)| ago.saturating_add(seen.elapsed()))
            }
            name => self.causes.get(name).and_then(|it| Some(it.recurred?.elapsed())),
        };
        alarm.raised_unix_ms.zip(caused).is_some_and(|(raised, caused)| ages.of(raised) > caused)
    }
}

/// By the name of the alarm that they would raise.
fn causes(thread: &PointThread, bad: &BadSensors, now: Now) -> BTreeMap<String, BTreeSet<Cause>> {
    let mut all = BTreeMap::<_, BTreeSet<_>>::new();
    let mut note = |name: String, cause| all.entry(name).or_default().insert(cause);
    let name_of = |point| thread.line.catalog.name(point).to_string();
    let failure = |point, is_zero: bool| {
        let reading = thread.replica.read(now, &[point]).ok()?.pop()?;
        if (reading.value == Some(0.0)) != is_zero {
            return None;
        }
        let version = reading.version?;
        Some(Cause::Failure(name_of(point), version))
    };
    let version_of = |point| thread.replica.read(now, &[point]).ok()?.pop()?.version;
    for motor in &thread.line.motors {
        let Some(trip) = failure(motor.trip, false) else { continue };
        note(format!("SYS-TRIP-{}", motor.name), trip.clone());
        note("SYS-TRIPS".into(), trip);
    }
    for block in thread.history.faulted_loops(&thread.line) {
        let Some(fault) = failure(block.points.mode, true) else { continue };
        note(format!("SYS-FAULT-{}", block.name), fault);
    }
    for block in thread.history.dropped_moves(&thread.line) {
        let Some(version) = version_of(block.points.manual) else { continue };
        note(
            format!("SYS-MOVE-{}", block.name),
            Cause::Failure(name_of(block.points.manual), version),
        );
    }
    for force in thread.replica.forces().iter().filter(|it| it.phase.is_open()) {
        note(format!("SYS-FORCE-{}", force.subject), Cause::Force(force.id));
    }
    for (point, it) in thread.replica.overrides() {
        note("SYS-OVERRIDE".into(), Cause::Override(name_of(point), it.id));
    }
    for &sensor in &bad.twice {
        note("SYS-SENSORS".into(), Cause::Sensor(name_of(sensor)));
    }
    all
}
