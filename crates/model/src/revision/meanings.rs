//! What the numbers of written points have stood for, through all of a line's revisions.
//!
//! Two revisions side by side cannot tell that: a point may have been away in between, and a node may have skipped some.
//! So each deed carries it on, whether its line runs or is stopped.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::keeping::{check_members, choices, renumbered};
use super::{FormerReadings, Refusal};
use crate::catalog::{position_in, sort_key, spell};
use crate::{Line, Motor, PointId, PointKind};

/// So many runs of tags are remembered from earlier revisions, which keeps a deed within its size.
const MOST_RUNS: usize = 20_000;

/// The written points that have left a line, or whose numbers have changed their meaning.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Meanings {
    /// How many edits it has followed.
    edits: u32,
    /// Numbered tags that are alike, each run as its first and its length, in the order of [`sort_key`].
    runs: Vec<(String, u32, Past)>,
    /// A deed carries these at its end.
    #[serde(skip)]
    pub(super) readings: FormerReadings,
    /// And these: see [`Line::renumbered_trips`].
    #[serde(skip)]
    pub(super) trips: BTreeMap<String, u32>,
}

/// The last change of a point's meaning. The log gives the point a new version for it, and writes nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Renewal {
    /// Above that of any earlier change, and zero if there was none.
    pub edit: u32,
    /// The numbers that once stood for another member of its enumeration.
    pub void: Vec<i32>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Past {
    renewal: Renewal,
    /// If it has left: in which edit, and what it meant until then, if that is known.
    left: Option<(u32, Option<Meaning>)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Meaning {
    unit: String,
    members: Vec<(String, i32)>,
}

impl Meanings {
    /// The same after one more edit.
    #[must_use]
    pub fn after(&self, old: &Line, new: &Line) -> Self {
        let (edit, mut before, mut all) = (self.edits + 1, meanings_in(old), self.by_tag());
        for (tag, now) in meanings_in(new) {
            let left = all.get_mut(&tag).and_then(|it| Some(it.left.take()?.1.unwrap_or_default()));
            if let Some(was) = before.remove(&tag).or(left).filter(|was| *was != now) {
                let renewal = &mut all.entry(tag).or_default().renewal;
                renewal.edit = edit;
                renewal.void.extend(renumbered(&was.members, &now.members).map(|it| it.1));
                renewal.void.sort_unstable();
                renewal.void.dedup();
            }
        }
        for (tag, was) in before {
            all.entry(tag).or_default().left = Some((edit, Some(was)));
        }
        let mut trips = self.trips.clone();
        trips.retain(|name, _| new.motors.iter().any(|motor| motor.name == *name));
        trips.extend(old.motors_renumbered_by(new).map(|motor| (motor.name.clone(), edit)));
        Self { readings: self.readings.after(old, new), trips, ..Self::of(edit, all) }
    }

    /// Notes those of these saved points that have left unrecorded, under release 0.2.0 or before the line's first revision.
    /// Only the line that the last edit has `replaced` can still say what they meant.
    pub fn note_absent<'a>(
        &mut self,
        tags: impl Iterator<Item = &'a String>,
        replaced: impl FnOnce() -> Option<Line>,
    ) {
        let unrecorded = Vec::from_iter(tags.filter(|it| self.get(it).is_none()));
        if unrecorded.is_empty() {
            return;
        }
        let mut known = replaced().map(|it| meanings_in(&it)).unwrap_or_default();
        let mut all = self.by_tag();
        for tag in unrecorded {
            all.entry(tag.clone()).or_default().left = Some((0, known.remove(tag)));
        }
        let Self { edits, runs, .. } = Self::of(self.edits + 1, all);
        (self.edits, self.runs) = (edits, runs);
    }

    /// The points that come back as a choice, with a saved number of which nobody knows what it stood for.
    pub fn unknown_choices(&self, new: &Line) -> Vec<PointId> {
        let is_unknown = |&id: &PointId| {
            matches!(self.get(&new.catalog.name(id)), Some(Past { left: Some((_, None)), .. }))
        };
        choices(new).into_keys().filter(is_unknown).collect()
    }

    /// The unit in which a point was saved that has since left the line.
    pub fn unit_of_absent(&self, tag: &str) -> Option<&str> {
        Some(&self.get(tag)?.left.as_ref()?.1.as_ref()?.unit)
    }

    /// Refuses a line that brings a point back, if it was a reading, or a member that it may hold has another number.
    pub fn check_returning(
        &self,
        new: &Line,
        may_be_saved: impl Fn(&str, i32) -> bool,
    ) -> Result<(), Refusal> {
        self.readings.check_returning(new)?;
        choices(new).into_iter().try_for_each(|(id, now)| {
            let tag = new.catalog.name(id);
            let was = self.get(&tag).and_then(|it| it.left.as_ref()?.1.as_ref());
            let was = was.map_or(&[][..], |it| &it.members);
            check_members(&tag, [was, now], |number| may_be_saved(&tag, number))
        })
    }

    /// What [`Line::renewals`] is for the line that the last edit has made.
    pub fn renewals(&self, line: &Line) -> BTreeMap<PointId, Renewal> {
        if self.runs.iter().all(|it| it.2.renewal.edit == 0) {
            return BTreeMap::new();
        }
        let renewal = |id| Some((id, self.get(&line.catalog.name(id))?.renewal.clone()));
        written(line).filter_map(renewal).filter(|it| it.1.edit > 0).collect()
    }

    fn get(&self, tag: &str) -> Option<&Past> {
        let begun = self.runs.partition_point(|it| sort_key(&it.0) <= sort_key(tag));
        let (first, count, past) = self.runs[..begun].last()?;
        (position_in(first, tag)? < *count).then_some(past)
    }

    fn by_tag(&self) -> BTreeMap<String, Past> {
        let each = self.runs.iter().flat_map(|(first, count, past)| {
            let others = (1..*count).map(|at| spell(first, at..at + 1));
            others.chain([first.clone()]).map(|tag| (tag, past.clone()))
        });
        each.collect()
    }

    fn of(edits: u32, all: BTreeMap<String, Past>) -> Self {
        let (mut all, mut runs) = (Vec::from_iter(all), Vec::<(String, u32, Past)>::new());
        all.sort_by(|a, b| sort_key(&a.0).cmp(&sort_key(&b.0)));
        for (tag, past) in all {
            match runs.last_mut() {
                Some(run) if run.2 == past && position_in(&run.0, &tag) == Some(run.1) => {
                    run.1 += 1
                }
                _ => runs.push((tag, 1, past)),
            }
        }
        let last_edit = |it: &Past| it.left.as_ref().map_or(it.renewal.edit, |it| it.0);
        runs.sort_by_key(|it| Reverse(last_edit(&it.2)));
        runs.truncate(runs.partition_point(|it| last_edit(&it.2) == edits).max(MOST_RUNS));
        runs.sort_by(|a, b| sort_key(&a.0).cmp(&sort_key(&b.0)));
        Self { edits, runs, ..Self::default() }
    }
}

impl Line {
    /// The motors of a later revision for which a number of `.TRIP` no longer stands for the interlock that it does here.
    pub(super) fn motors_renumbered_by<'a>(
        &'a self,
        new: &'a Self,
    ) -> impl Iterator<Item = &'a Motor> {
        let texts = |motor: &'a Motor| Vec::from_iter(motor.interlocks.iter().map(|it| &it.text));
        let before = BTreeMap::from_iter(self.motors.iter().map(|it| (&it.name, texts(it))));
        new.motors.iter().filter(move |motor| {
            before.get(&motor.name).is_some_and(|was| !texts(motor).starts_with(was))
        })
    }
}

fn written(line: &Line) -> impl Iterator<Item = PointId> {
    line.catalog.range_of(PointKind::Written).map(PointId)
}

fn meanings_in(line: &Line) -> BTreeMap<String, Meaning> {
    let choices = choices(line);
    let meaning = |id| Meaning {
        unit: line.catalog.unit(id).into(),
        members: choices.get(&id).map_or(Vec::new(), |it| it.to_vec()),
    };
    written(line).map(|id| (line.catalog.name(id), meaning(id))).collect()
}
