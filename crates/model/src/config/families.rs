//! Points as they are declared, and their numbering into a catalog.

use super::error::{Checked, Mistake, require};
use super::file::{Name, Number};
use crate::strict::Pair;
use crate::{Catalog, Line, Point, PointId, PointKind, Steps, Usage};

const MAX_POINTS: u64 = 5_000_000;

/// One point or a numbered run of them, and the place in the file that declared it.
pub struct Family<'a> {
    pub at: &'a Name,
    pub first: String,
    pub count: u32,
    pub kind: PointKind,
    pub usage: Usage,
    pub scale: Scale<'a>,
    pub initial: f64,
}

/// The kind and the usage of a point that control computes.
pub const COMPUTED: (PointKind, Usage) = (PointKind::Computed, Usage::Record);

/// The same for one that is written.
pub const fn written(usage: Usage) -> (PointKind, Usage) {
    (PointKind::Written, usage)
}

impl Family<'_> {
    pub fn has(&self, tag: &str) -> bool {
        crate::catalog::position_in(&self.first, tag).is_some_and(|at| at < self.count)
    }
}

/// An engineering unit, a span and its steps.
#[derive(Clone, Copy)]
pub struct Scale<'a> {
    pub unit: &'a str,
    pub min: f64,
    pub max: f64,
    pub steps: Steps,
}

impl<'a> Scale<'a> {
    pub const PERCENT: Self = Self { unit: "%", min: 0.0, max: 100.0, steps: Steps::Any };

    pub fn new(at: &Name, unit: &'a str, ends: Pair<Number>) -> Checked<Self> {
        let Pair([Number(min), Number(max)]) = ends;
        require!(min < max, at, "`{at}` runs from {min} to {max}", "write the low end first");
        let is_plain = !unit.contains(char::is_control);
        require!(
            is_plain,
            at,
            "the unit of `{at}` has a line break or a control character",
            "remove it"
        );
        Ok(Self { unit, min, max, steps: Steps::Any })
    }

    /// For a point whose values have these names, from 0.
    pub fn choices(names: &'static [&'static str]) -> Self {
        Self { steps: Steps::Choices(names), ..Self::up_to(names.len() as u32 - 1) }
    }

    /// For a count or a code.
    pub fn up_to(last: impl Into<f64>) -> Self {
        Self { unit: "", min: 0.0, max: last.into(), steps: Steps::Whole }
    }
}

pub fn number(families: &mut [Family<'_>]) -> Checked<Catalog> {
    families.sort_by_key(|family| family.kind);
    let (mut total, most_written) = (0, Line::MOST_WRITTEN_POINTS);
    for &Family { at, ref first, count, kind, scale: Scale { min, max, .. }, initial, .. } in
        &*families
    {
        total += u64::from(count);
        require!(total <= MAX_POINTS, at, "too many points", "keep to {MAX_POINTS}");
        // The written ones come first.
        require!(
            kind != PointKind::Written || total <= most_written,
            at,
            "a restarted copy could not fetch so many written points",
            "keep `points`, with those of the blocks, to {most_written}"
        );
        require!(
            (min..=max).contains(&initial),
            at,
            "{first} would start at {initial}",
            "start it from {min} to {max}"
        );
    }
    let catalog = Catalog::of_families(families.iter().map(|family| {
        let Family { kind, usage, scale: Scale { unit, min, max, steps }, initial, .. } = *family;
        (Point { name: &family.first, kind, usage, unit, min, max, steps, initial }, family.count)
    }));
    match catalog.duplicate() {
        Some(id) => Err(duplicate(&catalog, families, id)),
        None => Ok(catalog),
    }
}

fn duplicate(catalog: &Catalog, families: &[Family<'_>], id: PointId) -> Mistake {
    let mut end = 0;
    let family = families.iter().find(|family| {
        end += family.count;
        id.0 < end
    });
    let problem = format!("two points are `{}`", catalog.point(id).name);
    Mistake::at(family.expect("every id has a family").at, problem, "rename one")
}
