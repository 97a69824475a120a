//! What a batch's record says of the forces, bypasses, trips and orders by hand that have touched its equipment.

use std::collections::BTreeSet;

use baton_model::{
    ActuatorId, BatchUnit, Binding, Command, Force, ForceKind, Line, Mode, PointId,
    fingerprint_of_bytes,
};

use super::orders::index_of;
use super::stops::is_stopped_by_force;
use super::{BatchBlock, Entry};
use crate::Trip;
use crate::carry::Scope;
use crate::layout::Layout;
use crate::owners::{Output, upstream_of};
use crate::scan::{Scan, Turn};
use crate::state::Cell;

/// Something that belongs to the unit, or that its phases use.
#[derive(Debug)]
pub struct Subject {
    pub name: String,
    sort: Sort,
    /// It concerns a batch that has the vessel at any of these positions.
    vessels: Vec<usize>,
    /// A digest of what the record last said of it, or zero if that was nothing amiss.
    entered: Cell<u64>,
}

#[derive(Debug)]
enum Sort {
    Sensor,
    /// With its output, unless it is behind another gateway.
    Actuator(Option<Cell<f32>>),
    Interlock,
    Trip(Box<baton_model::Motor>),
    /// A point by which an operator gives orders, and the name of each of its values, if they have names.
    Control(PointId, fn(f64) -> Option<String>),
}

const NORMAL: &str = "back to normal";
const STOP: &str = "set to stop by hand";
const STOP_WHILE_ON: &str = "set to stop by hand while on";
const STOP_BY_FORCE: &str = "set to stop by a force";

impl Subject {
    /// Adds those of the unit that is this `vessel`. `actuators` are its own, and any others that its phases move.
    pub fn add(
        layout: &mut Layout<'_>,
        unit: &BatchUnit,
        vessel: usize,
        actuators: &BTreeSet<ActuatorId>,
        subjects: &mut Vec<Self>,
    ) {
        let line = layout.line;
        let is_ours =
            |output: Output| output.actuators(line).iter().any(|it| actuators.contains(it));
        let motors =
            Vec::from_iter(line.motors.iter().filter(|it| actuators.contains(&it.actuator)));
        let loops = Vec::from_iter(
            line.loops.iter().zip(0..).filter(|it| is_ours(Output::Loop(it.1))).map(|it| it.0),
        );
        let name_of = |id: &ActuatorId| &*line.actuators[id.index()].name;
        let blocks = motors.iter().map(|it| &*it.name).chain(loops.iter().map(|it| &*it.name));
        let blocks = BTreeSet::from_iter(blocks.chain(actuators.iter().map(name_of)));
        let interlocks = line
            .interlocks()
            .filter(|it| it.0.rsplit_once('.').is_some_and(|it| blocks.contains(it.0)));
        let interlocks = Vec::from_iter(interlocks);

        let read =
            unit.own_phases().flat_map(|it| &it.bindings).copied().filter_map(Binding::point);
        let conditions = interlocks
            .iter()
            .map(|it| it.1)
            .chain(unit.alarms.iter().map(|&at| &line.alarms[at].when));
        let read = read
            .chain(loops.iter().flat_map(|it| it.inputs()))
            .chain(conditions.flat_map(|it| it.points()).copied());
        let (prefix, inputs) =
            (format!("{}-", unit.name), line.gateways.iter().flat_map(|it| &it.inputs));
        let read = read
            .chain(inputs.copied().filter(|&it| line.catalog.point(it).name.starts_with(&prefix)));
        let mut all = Vec::from_iter(sensors_behind(line, read).map(|it| (it, Sort::Sensor)));
        all.extend(actuators.iter().map(|id| {
            (name_of(id).into(), Sort::Actuator(layout.has(*id).then(|| layout.output(*id))))
        }));
        all.extend(interlocks.iter().map(|it| (it.0.clone(), Sort::Interlock)));
        let tag = |id| String::from(line.catalog.point(id).name);
        for it in motors {
            all.push((tag(it.trip), Sort::Trip(it.clone().into())));
            all.push((
                tag(it.command),
                Sort::Control(it.command, |it| Some(format!("{:?}", Command::of(it)))),
            ));
        }
        for it in loops.iter().map(|it| it.points) {
            all.push((
                tag(it.mode),
                Sort::Control(it.mode, |it| Some(format!("{:?}", Mode::of(it)))),
            ));
            all.extend([it.setpoint, it.manual].map(|it| (tag(it), Sort::Control(it, |_| None))));
        }
        let earlier = subjects.len();
        for (name, sort) in all {
            if let Some(subject) = subjects[..earlier].iter_mut().find(|it| it.name == name) {
                subject.vessels.push(vessel);
            } else {
                let entered = layout.cell_of(Scope::Item(&name));
                subjects.push(Self { name, sort, vessels: vec![vessel], entered });
            }
        }
    }

    /// The record has said this of it.
    pub fn note(&self, scan: &mut Scan<'_>, text: &str, value: Option<f64>) {
        scan.set(self.entered, digest(text, value));
    }

    pub fn forget(&self, scan: &mut Scan<'_>) {
        self.note(scan, NORMAL, None);
    }

    /// Its point, and whether this text says that an operator has stopped a motor by it, or set one going. A stop of an idle one is neither.
    pub fn command(&self, text: &str) -> Option<(PointId, Option<bool>)> {
        let Sort::Control(point, _) = self.sort else { return None };
        Some((point, (text != STOP).then_some([STOP_WHILE_ON, STOP_BY_FORCE].contains(&text))))
    }

    /// That of the write of its point which this step has taken, if any.
    fn turn(&self, scan: &Scan<'_>) -> Option<Turn> {
        let Sort::Control(point, _) = self.sort else { return None };
        Some(scan.written.get(&scan.section.index_of(point)?)?.turn)
    }

    /// What the record should say of it now, if it has not.
    fn news(&self, scan: &Scan<'_>) -> Option<(String, Option<f64>)> {
        let stands = |it: &&Force| {
            it.phase.is_open()
                && it.subject == self.name
                && scan.section.is_forced(&scan.next.state, it.key)
        };
        let (text, value) = match (&self.sort, scan.step.forces.iter().find(stands)) {
            (&Sort::Control(point, _), _) if is_stopped_by_force(scan, point) => {
                return Some((STOP_BY_FORCE.into(), None));
            }
            (&Sort::Control(point, name), _) => {
                if !scan.is_point_written(point) || scan.is_start {
                    return None;
                }
                let value = scan.section.read(&scan.next.state, point)?;
                return Some(name(value).map_or(("set by hand".into(), Some(value)), |it| {
                    let text = format!("set to {} by hand", it.to_lowercase());
                    let was_on =
                        text == STOP && scan.section.read(scan.before, point) != Some(value);
                    (if was_on { STOP_WHILE_ON.into() } else { text }, None)
                }));
            }
            (Sort::Trip(motor), _) => {
                match scan.section.read(&scan.next.state, motor.trip).and_then(Trip::of) {
                    Some(trip) => {
                        (format!("tripped: {:.120}", crate::panel::in_words(motor, trip)), None)
                    }
                    None => (NORMAL.into(), None),
                }
            }
            (Sort::Interlock, Some(_)) => ("bypassed".into(), None),
            (_, Some(force)) => ("forced".into(), Some(baton_model::as_shown(force.value))),
            (&Sort::Actuator(Some(it)), None) if scan.upset(it).is_lost => {
                ("out of reach".into(), None)
            }
            _ => (NORMAL.into(), None),
        };
        (digest(&text, value) != scan.get(self.entered)).then_some((text, value))
    }
}

impl BatchBlock {
    /// A full record leaves out all that can chatter. It still says of each subject that it has been forced or bypassed.
    pub(super) fn note_upsets(&self, scan: &mut Scan<'_>) {
        for subject in &self.subjects {
            if !subject.vessels.iter().any(|&vessel| self.has_vessel(scan, vessel)) {
                continue;
            }
            let Some((text, value)) = subject.news(scan) else { continue };
            let is_a_first_force =
                ["forced", "bypassed"].contains(&&*text) && scan.get(subject.entered) == 0;
            if self.has_spare_room(scan)
                || is_a_first_force && self.outbox.has_room(&scan.next.state)
            {
                let (index, subject) = (index_of(subject.turn(scan)), subject.name.clone());
                self.enter(scan, &Entry::Upset { subject, text, value, index });
            }
        }
    }
}

/// The names of the sensors from which these points are worked out.
fn sensors_behind(
    line: &Line,
    points: impl Iterator<Item = PointId>,
) -> impl Iterator<Item = String> {
    let names =
        upstream_of(line, points).into_iter().map(|it| String::from(line.catalog.point(it).name));
    names.filter(|it| line.forceable(it).is_some_and(|it| matches!(it.kind, ForceKind::Sensor(_))))
}

fn digest(text: &str, value: Option<f64>) -> u64 {
    if text == NORMAL {
        0
    } else {
        fingerprint_of_bytes(text.as_bytes()) ^ value.map_or(0, f64::to_bits)
    }
}
