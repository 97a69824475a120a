//! The forces that stand, and the marks that they leave on what is read.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Force, ForceSlot, GatewayId, Line, Now, PointId, RevisionId, Subject, Target};
use baton_points::{Error, Quality, Reading, Version};

use super::Actuators;
use crate::copy::point_thread::PointThread;
use crate::copy::records::unix_ms;

/// One slot, as this copy has it.
#[derive(Clone, Copy)]
pub struct Slot {
    pub points: ForceSlot,
    pub section: GatewayId,
    /// That of its first point, which changes with every write and every reply.
    pub version: Option<Version>,
    pub force: Option<Force>,
    /// A digest of the name of whoever made it.
    pub who: u64,
    pub until_unix_ms: u64,
    /// While it stands, how long it has left.
    pub left: Option<Duration>,
}

impl PointThread {
    /// Reads points and actuators, with the marks of the forces that stand.
    pub fn read(&self, now: Now, ids: &[PointId], marks: &Marks) -> Result<Vec<Reading>, Error> {
        let mut readings = self.replica.read(now, ids)?;
        for (&id, reading) in ids.iter().zip(&mut readings) {
            if let Some(key) = Actuators::key_of(id) {
                *reading = self.actuators.read(now.local, key);
            }
            if let Some(&forced) = marks.get(&id) {
                // To be out of date is the worse news, and so is an output that is not known.
                let is_sensor = forced.is_some() && Actuators::key_of(id).is_none();
                let is_worse = reading.quality == Quality::Stale
                    || reading.quality == Quality::Bad && !is_sensor;
                reading.forced = forced;
                reading.quality = if is_worse { reading.quality } else { Quality::Forced };
            }
        }
        Ok(readings)
    }

    /// Finding the points of a force takes a search of the whole line, so the last answer is kept.
    pub fn marks(&self, now: Now) -> Marks {
        let standing = self.slots(now).into_iter().filter(|slot| slot.left.is_some());
        let key = (self.line.revision.id(), standing.filter_map(|slot| slot.force).collect());
        let KnownMarks(known, marks) = &mut *self.known_marks.borrow_mut();
        if *known != key {
            *known = key;
            marks.clear();
            for (id, value) in known.1.iter().flat_map(|&force| marks_of(&self.line, force)) {
                let marked = marks.entry(id).or_default();
                *marked = value.or(*marked);
            }
        }
        marks.clone()
    }

    /// Every section's slots. A copy that is catching up has none.
    pub fn slots(&self, now: Now) -> Vec<Slot> {
        let sections = self.line.sections();
        let slots =
            sections.flat_map(|section| ForceSlot::all_of(section).map(move |it| (section, it)));
        let firsts: Vec<_> = slots.clone().map(|(_, points)| points.words()[0]).collect();
        let firsts = self.replica.read(now, &firsts).unwrap_or_default();
        let slot = |((section, points), first): (_, Reading)| {
            let blank = Slot {
                points,
                section,
                version: first.version,
                force: None,
                who: 0,
                until_unix_ms: 0,
                left: None,
            };
            if first.latest() == Some(0.0) { blank } else { self.filled(now, blank) }
        };
        slots.zip(firsts).map(slot).collect()
    }

    fn filled(&self, now: Now, slot: Slot) -> Slot {
        let value = |id| self.replica.read(now, &[id]).ok()?.pop()?.latest();
        let force = Force::of_words(slot.points.words().map(|id| value(id).unwrap_or(0.0)));
        let [who, until_unix_ms] = slot.points.notes().map(|id| value(id).unwrap_or(0.0) as u64);
        // Control may be unable to say that it has ended, and the true values must show all the same.
        let left =
            force.filter(Force::is_open).and_then(|force| match self.writer(slot.section, now) {
                Some(view) => force.left_at(view.report.quote.stamp)?.checked_sub(view.age),
                None => until_unix_ms.checked_sub(unix_ms()).map(Duration::from_millis),
            });
        Slot { force, who, until_unix_ms, left: left.filter(|left| !left.is_zero()), ..slot }
    }
}

/// The ids that are marked, each with the value that is forced on it, if one is.
pub type Marks = BTreeMap<PointId, Option<f64>>;

#[derive(Default)]
pub struct KnownMarks((RevisionId, Vec<Force>), Marks);

/// Beside its own subject, a force marks the points that show what that subject's block is doing.
fn marks_of(line: &Line, Force { subject, value, .. }: Force) -> Marks {
    let mut marked = Vec::new();
    let own = match subject {
        Subject::Input(sensor) => Some(sensor),
        Subject::Output(key) => {
            let is_it = |id| Some(id) == line.actuator_keyed(key);
            let moves_it = |target: &Target| matches!(target, Target::Legs(legs) if legs.iter().any(|leg| is_it(leg.actuator)));
            marked.extend(
                line.loops.iter().filter(|it| moves_it(&it.target)).map(|it| it.points.output),
            );
            marked.extend(line.motors.iter().filter(|it| is_it(it.actuator)).map(|it| it.state));
            let positions = line.programs.iter().flat_map(|program| &program.positions);
            marked.extend(positions.filter(|(id, _)| is_it(*id)).map(|&(_, point)| point));
            Some(Actuators::id_of(key))
        }
        Subject::Interlock(_) => {
            let interlock = line.interlocks().find(|it| it.subject() == subject);
            let is_it = |tag: &str| interlock.as_ref().is_some_and(|it| it.block == tag);
            marked.extend(
                line.loops.iter().filter(|it| is_it(&it.name)).map(|it| it.points.actual_mode),
            );
            marked.extend(line.motors.iter().filter(|it| is_it(&it.name)).map(|it| it.state));
            marked.extend(
                line.actuators
                    .iter()
                    .filter(|it| is_it(&it.name))
                    .map(|it| Actuators::id_of(it.key)),
            );
            None
        }
    };
    own.map(|id| (id, Some(value)))
        .into_iter()
        .chain(marked.into_iter().map(|id| (id, None)))
        .collect()
}
