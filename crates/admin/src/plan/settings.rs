//! Which wins, where the file and an operator have both given a point a value.

use baton_model::{Line, Point, PointId, PointKind};
use serde::Serialize;

use super::Live;

/// A written point whose value or span the file changes.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Setting {
    /// Its tag.
    pub point: String,
    /// What the new file says.
    pub file: f64,
    /// What it holds now.
    pub now: f64,
    /// What control will use.
    pub then: f64,
    /// Why.
    pub outcome: Outcome,
}

/// Where a written point's value will come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// Somebody has written it, and that stands. Or the file's would start a motor, which takes an operator.
    SavedValueWins,
    /// The saved value lies outside the new span, so control uses the nearest end.
    Limited,
    /// Nobody has written it, so it follows the file.
    FollowsFile,
}

/// The written points that both lines have, with another first value or span: as they are, and will be.
pub fn changed<'a>(old: &'a Line, new: &'a Line) -> impl Iterator<Item = (Point<'a>, Point<'a>)> {
    let written = new.catalog.ids_of(PointKind::Written).map(|id| new.catalog.point(id));
    let pairs =
        written.filter_map(|new| Some((old.catalog.point(old.catalog.find(new.name)?), new)));
    pairs.filter(|(old, new)| old.kind == new.kind && old != new)
}

pub fn returning(old: &Line, new: &Line) -> Vec<String> {
    let ever = old.catalog.range_of(PointKind::Written).map(PointId);
    let retired = ever.filter(|&id| !old.catalog.has(id)).map(|id| old.catalog.point(id).name);
    retired.filter(|name| new.catalog.find(name).is_some()).map(String::from).collect()
}

pub fn outcomes(old: &Line, new: &Line, live: &Live) -> Vec<Setting> {
    let is_order = |point: &Point<'_>| {
        new.catalog
            .find(point.name)
            .is_some_and(|id| new.gateway_ordered_by(id, point.initial).is_some())
    };
    let outcome = |(old, new): (Point<'_>, Point<'_>)| {
        let (now, mut then) = (live.get(old.name)?, value_under(&new, live));
        let outcome = match now.is_saved {
            // It holds the last order to move a loop's output, and control never looks at it again.
            _ if new.name.ends_with(".MAN") => return None,
            false if then != now.number && is_order(&new) => {
                then = now.number;
                Outcome::SavedValueWins
            }
            true if then != now.number => Outcome::Limited,
            true if old.initial != new.initial && then != new.initial => Outcome::SavedValueWins,
            false if then != now.number => Outcome::FollowsFile,
            _ => return None,
        };
        Some(Setting { point: new.name.into(), file: new.initial, now: now.number, then, outcome })
    };
    changed(old, new).filter_map(outcome).collect()
}

/// The value that control takes for a written point, as some revision declares it.
pub fn value_under(point: &Point<'_>, live: &Live) -> f64 {
    let saved = live.get(point.name).filter(|value| value.is_saved);
    saved.map_or(point.initial, |value| value.number.clamp(point.min, point.max))
}
