//! Tells when a motor's `.TRIP` still has the number that its interlock had before a revision.

use std::collections::BTreeMap;

use baton_control::codes;
use baton_model::{ForceKey, Line, Motor, Now, PointId};
use baton_points::{Replica, Version};

/// The trips that stood at the last change of revision, by their motors' names.
#[derive(Default)]
pub struct Trips(BTreeMap<String, StandingTrip>);

/// A write of `.TRIP`, and the interlock that it names.
#[derive(Clone, Copy)]
struct StandingTrip {
    version: Option<Version>,
    code: f64,
    interlock: Option<ForceKey>,
}

impl Trips {
    /// Call this just before `line` is replaced.
    pub fn note(&mut self, line: &Line, replica: &Replica, now: Now) {
        let mut noted = BTreeMap::new();
        for (motor, trip) in standing(line, replica, now) {
            noted.insert(motor.name.to_string(), self.as_first_noted(motor, trip));
        }
        self.0 = noted;
    }

    /// Those whose numbers a revision has given to other interlocks, and which control has yet to renumber.
    pub fn misnumbered(&self, line: &Line, replica: &Replica, now: Now) -> Vec<PointId> {
        let mut misnumbered = Vec::new();
        for (motor, trip) in standing(line, replica, now) {
            if self.as_first_noted(motor, trip).interlock != trip.interlock {
                misnumbered.push(motor.trip);
            }
        }
        misnumbered
    }

    fn as_first_noted(&self, motor: &Motor, trip: StandingTrip) -> StandingTrip {
        match self.0.get(motor.name.as_str()) {
            Some(&noted) if noted.version == trip.version && noted.code == trip.code => noted,
            _ => trip,
        }
    }
}

/// A replica that is catching up shows none.
fn standing<'a>(line: &'a Line, replica: &Replica, now: Now) -> Vec<(&'a Motor, StandingTrip)> {
    let points = Vec::from_iter(line.motors.iter().map(|motor| motor.trip));
    let readings = replica.read(now, &points).unwrap_or_default();
    let mut trips = Vec::new();
    for (motor, reading) in line.motors.iter().zip(readings) {
        let code = reading.latest().unwrap_or(0.0);
        if code != 0.0 {
            let interlock = codes::interlock(motor, code);
            trips.push((motor, StandingTrip { version: reading.version, code, interlock }));
        }
    }
    trips
}
