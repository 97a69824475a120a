//! Points as they are declared, and their numbering into a catalog.

use std::collections::BTreeMap;
use std::ops::Range;

use super::error::{Checked, Mistake, require};
use super::file::{Name, Number};
use crate::catalog::{Piece, name_after, position_in, sort_key};
use crate::numbering::Run;
use crate::{Catalog, ForceSlot, Point, PointKind};

const MAX_POINTS: u64 = 5_000_000;

/// One point or a numbered run of them, and the place in the file that declared it.
pub struct Family<'a> {
    pub at: &'a Name,
    pub first: String,
    pub count: u32,
    pub kind: PointKind,
    pub scale: Scale<'a>,
    pub initial: f64,
}

impl Family<'_> {
    pub fn has(&self, tag: &str) -> bool {
        position_in(&self.first, tag).is_some_and(|at| at < self.count)
    }
}

/// An engineering unit and a span.
#[derive(Clone, Copy)]
pub struct Scale<'a> {
    pub unit: &'a str,
    pub min: f64,
    pub max: f64,
}

impl<'a> Scale<'a> {
    pub const PERCENT: Self = Self { unit: "%", min: 0.0, max: 100.0 };

    pub fn new(at: &Name, unit: &'a str, [Number(min), Number(max)]: [Number; 2]) -> Checked<Self> {
        require!(min < max, at, "`{at}` runs from {min} to {max}", "write the low end first");
        Ok(Self { unit, min, max })
    }

    /// For a point whose values stand for the variants of an enumeration.
    pub fn up_to(last: impl Into<f64>) -> Self {
        Self { unit: "", min: 0.0, max: last.into() }
    }
}

/// Gives each point the id that its name has had, or else the next of its kind.
pub fn number(mut families: Vec<Family<'_>>, given: &[Run]) -> Checked<Catalog> {
    families.sort_by_key(|family| family.kind);
    let mut total = 0;
    for &Family { at, ref first, count, scale: Scale { min, max, .. }, initial, .. } in &families {
        total += u64::from(count);
        require!(total <= MAX_POINTS, at, "too many points", "keep to {MAX_POINTS}");
        require!(
            (min..=max).contains(&initial),
            at,
            "{first} would start at {initial}",
            "start it from {min} to {max}"
        );
    }
    if let Some((family, name)) = duplicate(&families) {
        return Err(Mistake::at(family.at, format!("two points are `{name}`"), "rename one"));
    }
    let mut ids = Ids::new(given);
    let mut pieces = Vec::new();
    for family in &families {
        let (Family { at, kind, scale: Scale { unit, min, max }, initial, .. }, mut done) =
            (family, 0);
        while done < family.count {
            let name = name_after(&family.first, done);
            let taken = ids.take(*kind, &name, family.count - done);
            done += taken.len() as u32;
            let has_room = taken.end <= kind.first_id() + ForceSlot::FIRST_ID;
            require!(has_room, at, "the line has had too many points", "reuse earlier names");
            let point =
                Point { unit, min: *min, max: *max, initial: *initial, ..Point::blank(*kind) };
            pieces.push(Piece { ids: taken, name, point, is_retired: false });
        }
    }
    pieces.sort_by_key(|piece| piece.ids.start);
    pieces.extend(retired(given, &pieces));
    pieces.sort_by_key(|piece| piece.ids.start);
    Ok(Catalog::of_pieces(pieces))
}

type SortKey<'a> = (&'a str, usize, u32);

/// The ids that earlier revisions have given to names, and those that are still free.
struct Ids<'a> {
    /// By kind, and by the [`sort_key`] of each run's first name.
    given: BTreeMap<(PointKind, SortKey<'a>), Range<u32>>,
    next: BTreeMap<PointKind, u32>,
}

impl<'a> Ids<'a> {
    fn new(runs: &'a [Run]) -> Self {
        let key = |run: &'a Run| (run.kind, sort_key(&run.first));
        Self {
            given: with_ids(runs).map(|(run, ids)| (key(run), ids)).collect(),
            next: with_ids(runs).map(|(run, ids)| (run.kind, ids.end)).collect(),
        }
    }

    /// Neighbouring ids for this name and those after it: at least one, and at most `most`.
    fn take(&mut self, kind: PointKind, name: &str, most: u32) -> Range<u32> {
        let (stem, width, number) = sort_key(name);
        let key = |number| (kind, (stem, width, number));
        if let Some((&(_, (.., first)), ids)) = self.given.range(key(0)..=key(number)).next_back()
            && let Some(id) = ids.clone().nth((number - first) as usize)
        {
            return id..ids.end.min(id.saturating_add(most));
        }
        let later = self.given.range(key(number)..=key(u32::MAX)).next();
        let count = later.map_or(most, |(&(_, (.., first)), _)| most.min(first - number)).max(1);
        let next = self.next.entry(kind).or_insert(kind.first_id());
        *next = next.saturating_add(count);
        *next - count..*next
    }
}

fn with_ids(runs: &[Run]) -> impl Iterator<Item = (&Run, Range<u32>)> {
    runs.iter().scan(0, |end: &mut u32, run| {
        let start = run.kind.first_id().max(*end);
        *end = start.saturating_add(run.count);
        Some((run, start..*end))
    })
}

/// Whatever was given and is not among the `live` pieces, which are in the order of their ids.
fn retired<'a>(given: &[Run], live: &[Piece<'a>]) -> Vec<Piece<'a>> {
    let (mut live, mut retired) = (live.iter().map(|piece| &piece.ids).peekable(), Vec::new());
    for (run, ids) in with_ids(given) {
        let mut id = ids.start;
        while id < ids.end {
            if let Some(piece) = live.next_if(|piece| piece.start <= id) {
                id = id.max(piece.end);
                continue;
            }
            let end = live.peek().map_or(ids.end, |piece| piece.start.min(ids.end));
            let point = Point::blank(run.kind);
            let name = name_after(&run.first, id - ids.start);
            retired.push(Piece { ids: id..end, name, point, is_retired: true });
            id = end;
        }
    }
    retired
}

/// The first family that has a name of an earlier one, and that name.
fn duplicate<'a, 'b>(families: &'a [Family<'b>]) -> Option<(&'a Family<'b>, &'a str)> {
    let mut by_name: Vec<_> = families.iter().enumerate().collect();
    by_name.sort_by_key(|(_, family)| sort_key(&family.first));
    let repeats = by_name.windows(2).filter_map(|pair| {
        let ((one, earlier), (other, later)) = (pair[0], pair[1]);
        let place = position_in(&earlier.first, &later.first)?;
        (place < earlier.count).then_some((one.max(other), &*later.first))
    });
    repeats.min().map(|(at, name)| (&families[at], name))
}
