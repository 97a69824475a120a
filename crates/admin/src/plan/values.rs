//! Which value each written point has afterwards: its own, the file's, or one that fits.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{Binding, Line, PointId, PointKind, Steps, Usage};
use serde::Serialize;

use super::outputs::unstarted;
use super::{Doubt, Present};
use crate::trial::Trial;

/// A written point that the revision bears on.
#[derive(Debug, PartialEq, Serialize)]
pub struct Value {
    /// Its tag.
    pub point: String,
    /// The value that it has.
    pub now: f64,
    /// What becomes of that.
    #[serde(flatten)]
    pub fate: Fate,
    /// Its unit before and after, if they differ. No number is converted.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub units: Option<[String; 2]>,
}

/// What becomes of a written point's value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Fate {
    /// Nobody has written it, so it takes this new value of the file's.
    Takes(f64),
    /// It stays, and this new value of the file's has no effect.
    Overrides(f64),
    /// It no longer fits, and this one is saved in its place.
    Settled(f64),
    /// It is the next batch's amount, and this new one of its recipe's is saved in its place.
    Revised(f64),
    /// It keeps this number, in another unit.
    Keeps(f64),
}

/// What is saved with the revision. A choice of unknown meaning comes to the file's value.
pub fn settled(old: &Line, new: &Line, present: &Present) -> Vec<(PointId, f64)> {
    let misfits = in_both(old, new, present)
        .filter(|&(_, id, now)| new.catalog.domain(id).admit(now).is_err());
    let settle = |(_, id, now)| {
        let is_needed = is_command(new, id) || present.value(new, id).is_some();
        is_needed.then(|| (id, in_place_of(new, id, now)))
    };
    let all = misfits.filter_map(settle).chain(super::faults::renumbered(old, new, present));
    let unknown = present.meanings.unknown_choices(new).into_iter();
    let unknown = (unknown.map(|id| (id, new.catalog.initial(id))))
        .filter(|&(id, file)| present.value(new, id).is_some_and(|it| it != file));
    BTreeMap::from_iter(all.chain(unknown).chain(revised_amounts(old, new, present)))
        .into_iter()
        .collect()
}

/// A quantity comes to the nearer end of its span, a motor's command to `stop`, and any other code to the file's value.
fn in_place_of(new: &Line, id: PointId, misfit: f64) -> f64 {
    let point = new.catalog.point(id);
    if point.steps == Steps::Any || is_command(new, id) {
        new.catalog.as_used(id, misfit)
    } else {
        point.initial
    }
}

fn is_command(line: &Line, id: PointId) -> bool {
    line.motors.iter().any(|it| it.command == id)
}

/// A recipe whose amount changes gives the new one to its next batch. It is saved even where nothing is saved yet, since
/// any start before the revision saves the old one.
fn revised_amounts(old: &Line, new: &Line, present: &Present) -> Vec<(PointId, f64)> {
    let mut revised = Vec::new();
    for (was, id, _) in in_both(old, new, present) {
        let file = new.catalog.initial(id);
        if new.catalog.usage(id) == Usage::Amount
            && (was != Some(file) || units(old, new, present, id).is_some())
        {
            revised.push((id, file));
        }
    }
    revised
}

/// A point for which the revision may have to save a value. That of a stopped line saves none: its nodes only read each
/// saved value as the new catalog does.
pub fn needing_the_log(old: &Line, new: &Line, present: &Present) -> Option<String> {
    let revised = revised_amounts(old, new, present);
    let needs_it = |&id: &PointId| {
        let (tag, usage) = (new.catalog.point(id).name, new.catalog.usage(id));
        let Some(was) = written_in(old, tag) else {
            return usage == Usage::Amount && present.meanings.unit_of_absent(tag).is_some();
        };
        let is_misread = |saved: f64| {
            new.catalog.domain(id).admit(saved).is_err()
                && new.catalog.as_used(id, saved) != in_place_of(new, id, saved)
        };
        let (min, max) = old.catalog.span(was);
        revised.iter().any(|it| it.0 == id)
            || usage != Usage::Record && (is_misread(min) || is_misread(max))
    };
    let mut written = new.catalog.range_of(PointKind::Written).map(PointId);
    written.find(needs_it).map(|id| new.catalog.name(id))
}

/// The saved values of the points that come back from an earlier revision.
pub fn returning(old: &Line, new: &Line, present: &Present) -> Vec<(PointId, f64)> {
    in_both(old, new, present).filter(|it| it.0.is_none()).map(|(_, id, now)| (id, now)).collect()
}

pub fn fates(
    old: &Line,
    new: &Line,
    present: &Present,
    settled: &[(PointId, f64)],
    revised: &Trial,
) -> Vec<Value> {
    let mut unlisted = BTreeSet::from_iter(new.motors.iter().map(|it| it.held));
    // What becomes of these depends on how the motor is found, so they are among the doubts.
    unlisted.extend(unstarted(old, new, present).map(|it| it.command));
    let value = |(was, id, now)| {
        let file = new.catalog.initial(id);
        let units = units(old, new, present, id);
        let fate = match settled.binary_search_by_key(&id, |it| it.0) {
            Ok(at) if new.catalog.usage(id) == Usage::Amount && settled[at].1 == file => {
                Fate::Revised(file)
            }
            Ok(at) => Fate::Settled(settled[at].1),
            _ if units.is_some() && (file == now || present.value(new, id).is_some()) => {
                Fate::Keeps(now)
            }
            _ if Some(file) == was || file == now || unlisted.contains(&id) => {
                return None;
            }
            // Control takes back what would be an order.
            _ if revised.read(Binding::Point(id)) == Some(file)
                && present.value(new, id).is_none() =>
            {
                Fate::Takes(file)
            }
            _ => Fate::Overrides(file),
        };
        Some(Value {
            point: new.catalog.point(id).name.into(),
            now,
            fate,
            units: units.map(|it| it.map(String::from)),
        })
    };
    in_both(old, new, present).filter_map(value).collect()
}

/// Those whose unit changes, and for which a number may be saved, or may yet be, that the plan does not know.
pub fn unknown(old: &Line, new: &Line, present: &Present) -> Vec<Doubt> {
    let written = new.catalog.range_of(PointKind::Written).map(PointId);
    let doubt = |id| {
        let units = units(old, new, present, id)?.map(String::from);
        Some(Doubt::Unconverted(new.catalog.name(id), units))
    };
    written.filter(|_| !present.is_whole).filter_map(doubt).collect()
}

/// The unit that a written point last had and its new one, if they differ. A dormant value whose unit is not known has none.
fn units<'a>(
    old: &'a Line,
    new: &'a Line,
    present: &'a Present,
    id: PointId,
) -> Option<[&'a str; 2]> {
    let tag = new.catalog.point(id).name;
    let before = (written_in(old, tag).map(|it| old.catalog.unit(it)))
        .or_else(|| present.meanings.unit_of_absent(tag))
        .or_else(|| present.dormant.contains_key(tag).then_some(""))?;
    Some([before, new.catalog.unit(id)]).filter(|it| it[0] != it[1])
}

fn written_in(line: &Line, tag: &str) -> Option<PointId> {
    line.catalog.find(tag).filter(|&it| line.catalog.kind(it) == PointKind::Written)
}

/// The old file's value, the new id and the present value of each written point that both have, or that comes back
/// with a value from an earlier revision, by its new id.
fn in_both(
    old: &Line,
    new: &Line,
    present: &Present,
) -> impl Iterator<Item = (Option<f64>, PointId, f64)> {
    new.catalog.range_of(PointKind::Written).map(PointId).filter_map(|id| {
        let tag = new.catalog.point(id).name;
        match written_in(old, tag).map(|was| old.catalog.initial(was)) {
            Some(was) => Some((Some(was), id, present.value(new, id).unwrap_or(was))),
            None => Some((None, id, *present.dormant.get(tag)?)),
        }
    })
}
