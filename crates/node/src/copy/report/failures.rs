//! The alarms of the field that nobody has to configure: a bad sensor that control reads, a tripped motor, and a force.

use std::collections::{BTreeMap, BTreeSet};

use baton_api::{Status, SystemAlarm};
use baton_control::Trip;
use baton_control::panel::Panel;
use baton_model::{Force, Line, Motor, Now, PointId, Priority};
use baton_points::Quality;

use super::system_alarms::alarm;
use crate::copy::point_thread::PointThread;
use crate::copy::records::unix_ms;

/// Beyond so many of one kind, the rest share an alarm.
const MOST_OF_A_KIND: usize = 50;

/// The sensors that control reads, and that were bad at the last look, and at the one before too.
/// A device that misses one answer raises nothing.
#[derive(Default)]
pub struct BadSensors {
    /// Each with its alarm, and the time of the first look that found it so.
    once: BTreeMap<PointId, (String, u64)>,
    pub(super) twice: BTreeSet<PointId>,
}

impl BadSensors {
    pub fn look(&mut self, thread: &PointThread, now: Now) {
        let bad = thread.line.gateways.iter().flat_map(|it| thread.bad_among(now, &it.inputs));
        let mut before = std::mem::take(&mut self.once);
        self.twice.clear();
        for id in BTreeSet::from_iter(bad) {
            let alarm = format!("SYS-SENSOR-{}", thread.line.catalog.name(id));
            // A revision may have given its id to another.
            let since = before.remove(&id).filter(|(name, _)| *name == alarm);
            if since.is_some() {
                self.twice.insert(id);
            }
            self.once.insert(id, since.unwrap_or((alarm, unix_ms())));
        }
    }

    /// When the sensor that has this alarm was first seen to be bad.
    pub fn since_ms(&self, alarm: &str) -> Option<u64> {
        self.once.values().find(|(name, _)| name == alarm).map(|&(_, unix_ms)| unix_ms)
    }
}

impl PointThread {
    pub fn failures(&self, now: Now, bad: &BadSensors, status: &Status) -> Vec<SystemAlarm> {
        let line = &*self.line;
        let bad = self.bad_among(now, &Vec::from_iter(bad.twice.iter().copied()));
        let bad = bad.into_iter().filter(|&it| !is_of_a_faulty_device(line, status, it));
        let trips = line.motors.iter().filter_map(|it| self.trip(now, it));
        let forces = self.replica.forces().iter().filter(|it| it.phase.is_open());
        let mut alarms =
            bounded(bad.map(|it| sensor(line, it)).collect(), "SENSORS", "sensors are bad");
        alarms.extend(bounded(trips.collect(), "TRIPS", "motors have tripped"));
        alarms.extend(self.overlaps(now));
        alarms.extend(forces.map(|it| force(line, it)));
        alarms.extend(super::overrides::alarm(line, &self.replica.overrides()));
        alarms
    }

    /// One of which nothing has been heard has no age.
    fn bad_among(&self, now: Now, sensors: &[PointId]) -> Vec<PointId> {
        let readings = sensors.iter().zip(self.replica.read(now, sensors).unwrap_or_default());
        readings
            .filter(|(_, it)| it.quality == Quality::Bad && it.age.is_some())
            .map(|it| *it.0)
            .collect()
    }

    /// A lock-out is no failure, and a trip that the line's file has an alarm for needs no second.
    fn trip(&self, now: Now, motor: &Motor) -> Option<SystemAlarm> {
        let read = |id| self.read_from_replica(now, &[id]).ok()?.pop()?.latest();
        let code = read(motor.trip)?;
        Trip::of(code).filter(|&it| it != Trip::LockedOut)?;
        let mut conditions = self.line.alarms.iter().map(|it| &it.when);
        if conditions.any(|it| it.point == motor.trip && it.formula.is_none() && it.holds(code)) {
            return None;
        }
        let (name, why) = (&motor.name, Panel::new(&self.line, read).motor(motor).first_out?);
        let text = format!("{name} has tripped: {why}");
        Some(alarm(&format!("TRIP-{name}"), Priority::Medium, text, "mend the cause, and reset it"))
    }
}

/// The device's own alarm says so.
fn is_of_a_faulty_device(line: &Line, status: &Status, sensor: PointId) -> bool {
    let writers = status.gateways.iter().filter(|it| !it.spare);
    let faults = writers.flat_map(|it| &it.faulty_devices);
    let silent = faults.filter(|it| *it.1 == baton_model::DeviceFault::Silent);
    let mut devices = line.gateways.iter().flat_map(|it| &it.devices);
    devices.any(|device| {
        silent.clone().any(|it| *it.0 == device.name) && device.read_by_control.contains(&sensor)
    })
}

fn sensor(line: &Line, id: PointId) -> SystemAlarm {
    let name = line.catalog.point(id).name;
    let text = match line.loops.iter().find(|it| it.pv == id) {
        Some(block) => format!("Sensor {name} is bad, and {} cannot control by it", block.name),
        None => format!("Sensor {name} is bad, and control reads it"),
    };
    let remedy = "check it and its wiring, and where the outputs that rest on it stand";
    alarm(&format!("SENSOR-{name}"), Priority::High, text, remedy)
}

fn force(line: &Line, force @ Force { subject, who, .. }: &Force) -> SystemAlarm {
    let text = format!("{subject} is {}, by {who}", super::forces::describe(line, force));
    alarm(&format!("FORCE-{subject}"), Priority::Low, text, "release it when the work is done")
}

fn bounded(mut alarms: Vec<SystemAlarm>, name: &str, words: &str) -> Vec<SystemAlarm> {
    if let Some(first) = alarms.get(MOST_OF_A_KIND) {
        let text = format!("{} more {words}", alarms.len() - MOST_OF_A_KIND);
        let rest = alarm(name, first.priority, text, "look for a common cause");
        alarms.splice(MOST_OF_A_KIND.., [rest]);
    }
    alarms
}
