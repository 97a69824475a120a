//! Forces in words, and the marks that they leave on what is read.

use baton_model::{Force, ForceKind, ForcePhase, Line, Now, PointId, as_shown};
use baton_points::{Error, Quality, Reading};

use crate::copy::point_thread::PointThread;

impl PointThread {
    /// Reads points, and names no interlock by a number that may be an earlier revision's.
    pub fn read_from_replica(&self, now: Now, points: &[PointId]) -> Result<Vec<Reading>, Error> {
        let mut readings = self.replica.read(now, points)?;
        self.trips.veil(&self.line, points, &mut readings);
        Ok(readings)
    }

    /// Reads points, actuators and counts of alarms, with the marks of the forces that stand.
    pub fn read(&self, now: Now, points: &[PointId]) -> Result<Vec<Reading>, Error> {
        let mut readings = self.read_from_replica(now, points)?;
        for (&id, reading) in points.iter().zip(&mut readings) {
            if let Some(output) = self.outputs.read(&self.line, self.boot, now.local, id) {
                *reading = output;
            } else if let Some((tally, tallies)) =
                self.line.tally_read_by(id).zip(self.tallies.as_ref())
            {
                *reading = tallies.read(now.local, tally, self.is_in_step(now));
            }
        }
        for (marked, forced) in self.marks() {
            for (_, reading) in points.iter().zip(&mut readings).filter(|it| *it.0 == marked) {
                // To be out of date is the worse news, and so is an output that is not known.
                let is_worse = reading.quality == Quality::Stale
                    || reading.quality == Quality::Bad && forced.is_none();
                reading.forced = forced;
                reading.quality = if is_worse { reading.quality } else { Quality::Forced };
            }
        }
        Ok(readings)
    }

    /// The points that show a force, each with what control reads in its place if it is a sensor.
    pub fn marks(&self) -> Vec<(PointId, Option<f64>)> {
        let open = self.replica.forces().iter().filter(|it| it.phase.is_open());
        let found = open.filter_map(|it| Some((self.line.subject_of(it)?.1, it.value)));
        let marks = found.flat_map(|(subject, value)| {
            let forced = matches!(subject.kind, ForceKind::Sensor(_)).then(|| as_shown(value));
            subject.shown_by.into_iter().map(move |point| (point, forced))
        });
        marks.collect()
    }
}

/// What its subject is called now, or was if it has gone.
pub fn name_of(line: &Line, force: &Force) -> String {
    line.subject_of(force).map_or_else(|| force.subject.clone(), |it| it.0)
}

/// In the record of a bypass's end, this comes before the name under which it was made, if a revision has renumbered it.
pub const FIRST_NAME: &str = "; it was bypassed as ";

/// The text of the record of a force's end.
pub fn with_first_name(line: &Line, force: &Force, text: &str) -> String {
    if name_of(line, force) == force.subject {
        return text.into();
    }
    format!("{text}{FIRST_NAME}{}", force.subject)
}

/// What its subject is: "forced to 80%".
pub fn describe(line: &Line, force @ Force { value, .. }: &Force) -> String {
    match line.subject_of(force).map(|it| it.1.kind) {
        Some(ForceKind::Interlock(condition)) => format!("bypassed ({})", condition.text),
        Some(ForceKind::Sensor(id)) => {
            format!("forced to {value} {}", line.catalog.unit(id)).trim_end().into()
        }
        Some(ForceKind::Actuator(_)) => format!("forced to {value}%"),
        None => "forced".into(),
    }
}

/// Why a force is over, if it is.
pub fn ending(phase: ForcePhase) -> Option<&'static str> {
    Some(match phase {
        ForcePhase::Asked | ForcePhase::Standing => return None,
        ForcePhase::Expired => "its time ran out",
        ForcePhase::Late => "it reached control too late",
        ForcePhase::Forgotten => "its gateway restarted, or a survivor drove",
        ForcePhase::Overruled => {
            "a stop, a lock-out, a trip, an interlock or a permissive overruled it"
        }
        ForcePhase::Upset => {
            "the actuator went to its safe state, was found elsewhere, or was out of reach"
        }
        ForcePhase::Revised => "a revision changed what it was on",
    })
}
