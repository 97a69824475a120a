//! Tells when a motor's `.TRIP` may still have the number that its interlock had before a revision.
//!
//! Control renumbers a standing trip in its first step under that revision. Until that step, the motor has no `.STATE`.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_control::Trip;
use baton_model::{Line, LocalTime, Motor, Now, PointId};
use baton_points::{Quality, Reading, Replica};

/// By then the log has what control has written in a step.
const SAVED_AFTER: Duration = Duration::from_secs(1);

/// By name, the motors that control has been seen to step since an edit renumbered their interlocks.
#[derive(Default)]
pub struct Trips(BTreeMap<String, Stepped>);

struct Stepped {
    edit: u32,
    /// When that was first seen, until it is long enough ago.
    lately: Option<LocalTime>,
}

impl Trips {
    /// Call this in every tick. It has nothing to do unless a revision has changed a motor's interlocks.
    pub fn watch(&mut self, line: &Line, replica: &Replica, now: Now) {
        for (name, &edit) in &line.renumbered_trips {
            match self.0.get_mut(name) {
                Some(seen) if seen.edit == edit => {
                    seen.lately.take_if(|since| now.local - *since >= SAVED_AFTER);
                }
                _ if has_a_state(line, name, replica, now) => {
                    self.0.insert(name.clone(), Stepped { edit, lately: Some(now.local) });
                }
                _ => {}
            }
        }
    }

    /// The `.TRIP` of each motor whose number for an interlock cannot be trusted yet.
    pub fn in_doubt<'a>(&'a self, line: &'a Line) -> impl Iterator<Item = PointId> {
        line.renumbered_trips.iter().filter_map(|(name, &edit)| {
            let is_sure = self.0.get(name).is_some_and(|it| it.edit == edit && it.lately.is_none());
            if is_sure { None } else { Some(motor_named(line, name)?.trip) }
        })
    }

    /// Such a trip still reads as one, but by an interlock that a revision has changed, and as stale.
    pub fn veil(&self, line: &Line, points: &[PointId], readings: &mut [Reading]) {
        for trip in self.in_doubt(line) {
            for (&point, reading) in points.iter().zip(&mut *readings) {
                if point != trip {
                    continue;
                }
                let Reading { value, unsaved, in_use, last_known, quality, .. } = reading;
                for code in [value, unsaved, in_use, last_known].into_iter().flatten() {
                    if Trip::of(*code).and_then(Trip::interlock).is_some() {
                        *code = Trip::FormerInterlock.value();
                        *quality = Quality::Stale.max(*quality);
                    }
                }
            }
        }
    }
}

fn motor_named<'a>(line: &'a Line, name: &str) -> Option<&'a Motor> {
    line.motors.iter().find(|motor| motor.name == name)
}

/// One of which nothing has been heard has no age.
fn has_a_state(line: &Line, name: &str, replica: &Replica, now: Now) -> bool {
    let Some(motor) = motor_named(line, name) else { return false };
    let readings = replica.read(now, &[motor.state]).unwrap_or_default();
    readings.first().is_some_and(|reading| reading.age.is_some())
}
