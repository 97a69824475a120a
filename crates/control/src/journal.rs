//! Finds the changes of alarms, and the trips of motors, in committed states. The holder's copy records them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_model::{Alarm, AlarmChange, ForceKey, Line, PointId, Priority, Wording};

use crate::panel::in_words;
use crate::{AlarmState, Section, State, Trip, codes};

/// Begins the tag of the alarm that a motor's trip raises.
pub const TRIP_ALARM: &str = "SYS-TRIP-";

/// What a holder has noted in its epoch, under one revision.
#[derive(Debug)]
pub struct Journal {
    alarms: Vec<NotedAlarm>,
    /// By `.CMD`.
    motors: BTreeMap<PointId, NotedMotor>,
}

#[derive(Debug)]
struct NotedAlarm {
    wording: Arc<Wording>,
    /// The position of the program whose fault it watches, if it does.
    program: Option<usize>,
    /// Whether it watches a motor's `.TRIP`, and so takes the place of that trip's own record.
    is_of_a_trip: bool,
    /// What a force of each of its points is known by.
    forces: Vec<ForceKey>,
    state: Option<AlarmState>,
}

#[derive(Debug, Default)]
struct NotedMotor {
    /// Among the line's motors.
    position: usize,
    /// The positions of the alarms on its `.TRIP`. A trip that raises one of those needs no second.
    own_alarms: Vec<usize>,
    /// How often it had tripped in the last state, if we have seen one.
    count: Option<u64>,
    trip: Option<Trip>,
}

impl Journal {
    /// One that has noted nothing.
    pub fn of(line: &Line) -> Self {
        let alarms = line.alarms.iter().map(|alarm| NotedAlarm::new(line, alarm)).collect();
        let mut motors = BTreeMap::new();
        for (position, motor) in line.motors.iter().enumerate() {
            let mut noted = NotedMotor { position, ..NotedMotor::default() };
            for (position, alarm) in line.alarms.iter().enumerate() {
                if alarm.when.point == motor.trip && alarm.when.formula.is_none() {
                    noted.own_alarms.push(position);
                }
            }
            motors.insert(motor.command, noted);
        }
        Self { alarms, motors }
    }

    /// Begins an epoch, in which anything may have changed since our last.
    pub fn begin(&mut self) {
        for alarm in &mut self.alarms {
            alarm.state = None;
        }
        for motor in self.motors.values_mut() {
            (motor.count, motor.trip) = (None, None);
        }
    }

    /// What may be news in a state of this section. `time` is that of its cycle, since 1970.
    pub fn note(
        &mut self,
        line: &Line,
        section: &Section,
        committed: &State,
        time: Option<Duration>,
    ) -> Vec<AlarmChange> {
        let unix_ms = time.map(|time| time.as_millis() as u64);
        let mut changes = self.note_trips(line, section, committed, unix_ms);
        for (position, state, value) in section.alarms(committed) {
            let alarm = &line.alarms[usize::from(position)];
            let noted = &mut self.alarms[usize::from(position)];
            let last = noted.state.replace(state);
            if last == Some(state) {
                continue;
            }
            let is_quiet = last.is_none() && state == AlarmState::Normal;
            let mut wording = noted.wording_at(line, alarm, value);
            if state == AlarmState::Unacknowledged
                && let Some(cause) = noted.cause(line, alarm, value, last.is_none())
            {
                Arc::make_mut(&mut wording).text = format!("{} ({cause})", wording.text);
            }
            changes.push(AlarmChange {
                wording,
                state: state as u8,
                unix_ms,
                value: if alarm.when.formula.is_some() { None } else { value },
                words: if is_quiet { None } else { meaning(line, alarm, value) },
                is_forced: noted.forces.iter().any(|&key| section.is_forced(committed, key)),
                is_found: last.is_none(),
                is_at_rest: state == AlarmState::Normal,
                after_entry: None,
            });
        }
        changes
    }

    fn note_trips(
        &mut self,
        line: &Line,
        section: &Section,
        committed: &State,
        unix_ms: Option<u64>,
    ) -> Vec<AlarmChange> {
        let mut changes = Vec::new();
        for (command, code, count) in section.trips(committed) {
            let Some(noted) = self.motors.get_mut(&command) else { continue };
            let (motor, trip) = (&line.motors[noted.position], noted.alarming_trip(line, code));
            let last_count = noted.count.replace(count);
            let last = std::mem::replace(&mut noted.trip, trip);
            // A trip that only gets another number, from a revision, is the same trip.
            let has_tripped_again = trip.is_some() && last_count < Some(count);
            if last_count.is_some() && last.is_some() == trip.is_some() && !has_tripped_again {
                continue;
            }
            let text = match trip.or(last) {
                Some(trip) => format!("{} has tripped: {}", motor.name, in_words(motor, trip)),
                None => format!("{} has tripped", motor.name),
            };
            let name = format!("{TRIP_ALARM}{}", motor.name);
            let state =
                if trip.is_some() { AlarmState::Unacknowledged } else { AlarmState::Returned };
            changes.push(AlarmChange {
                wording: Wording { name, text, priority: Priority::Medium, unit: String::new() }
                    .into(),
                state: state as u8,
                unix_ms,
                value: None,
                words: None,
                is_forced: false,
                is_found: last_count.is_none(),
                is_at_rest: trip.is_none(),
                after_entry: None,
            });
        }
        changes
    }
}

impl NotedAlarm {
    fn new(line: &Line, alarm: &Alarm) -> Self {
        let when = &alarm.when;
        let unit = if when.formula.is_some() { "" } else { line.catalog.unit(when.point) };
        let force_of = |&point| ForceKey::of_sensor(&line.catalog.name(point));
        Self {
            wording: Wording::of(alarm, &alarm.text, unit).into(),
            program: line.programs.iter().position(|program| program.fault == when.point),
            is_of_a_trip: when.formula.is_none()
                && line.motors.iter().any(|motor| motor.trip == when.point),
            forces: when.points().iter().map(force_of).collect(),
            state: None,
        }
    }

    /// What has raised it, where its own text would hide that. One that `is_found` may just have no value on record.
    fn cause(
        &self,
        line: &Line,
        alarm: &Alarm,
        watched: Option<f32>,
        is_found: bool,
    ) -> Option<String> {
        match watched {
            None if !is_found => Some("its reading is bad".into()),
            Some(_) if self.is_of_a_trip => meaning(line, alarm, watched),
            _ => None,
        }
    }

    /// An alarm that watches a program says why that has stopped.
    fn wording_at(&self, line: &Line, alarm: &Alarm, watched: Option<f32>) -> Arc<Wording> {
        if let (Some(program), Some(code)) = (self.program, watched)
            && let Some(why) = line.programs[program].explain(code.into())
        {
            return Wording::of(alarm, &why, "").into();
        }
        self.wording.clone()
    }
}

impl NotedMotor {
    /// A lock-out is no failure.
    fn alarming_trip(&self, line: &Line, code: f64) -> Option<Trip> {
        let trip = Trip::of(code)?;
        let has_own_alarm = self.own_alarms.iter().any(|&at| line.alarms[at].when.holds(code));
        if trip == Trip::LockedOut || has_own_alarm { None } else { Some(trip) }
    }
}

/// An expression has no one value that a reader could interpret, and a code has a name.
fn meaning(line: &Line, alarm: &Alarm, watched: Option<f32>) -> Option<String> {
    let (when, value) = (&alarm.when, f64::from(watched?));
    if when.formula.is_none() {
        return codes::name(line, when.point, value);
    }
    Some(format!("{} is {}", when.text, when.holds(value)))
}
