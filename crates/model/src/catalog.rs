//! The points of a line, by id and by name.
//!
//! Most points come in numbered families, such as `TE0001` to `TE2000`, and hundreds of processes
//! on one machine may each hold a catalog. So a family is kept as its first name and a count, and
//! its other names are spelled out only when someone asks for one.

use std::collections::HashMap;
use std::fmt::Write;
use std::ops::Range;
use std::sync::OnceLock;

use serde::{Deserialize, Serialize};

use crate::fingerprint::{fingerprint, fingerprint_of_bytes};
use crate::labels::{Labels, NO_STATES};
use crate::numbering::Run;
use crate::{ForceSlot, GatewayId, PointId, States};

/// Who gives a point its values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum PointKind {
    /// Clients: setpoints, modes and tuning. Saved on a majority's disks.
    Written,
    /// The holder: outputs and loop state.
    Computed,
    /// A gateway: sensors.
    Measured(GatewayId),
}

impl PointKind {
    /// How many ids each kind has to itself, so that one can grow without moving another.
    pub const IDS: u32 = 1 << 23;

    /// The first of those.
    pub fn first_id(self) -> u32 {
        match self {
            Self::Written => 0,
            Self::Computed => Self::IDS,
            Self::Measured(gateway) => (2 + u32::from(gateway.0)) * Self::IDS,
        }
    }
}

/// What the catalog says of one point.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Point<'a> {
    /// Its tag.
    pub name: &'a str,
    /// Who gives it values.
    pub kind: PointKind,
    /// Its engineering unit.
    pub unit: &'a str,
    /// The low end of its span.
    pub min: f64,
    /// The high end of its span.
    pub max: f64,
    /// A written point's value until it is first written.
    pub initial: f64,
    /// What it is, in the words of the line's file, or empty. A block's points have the block's.
    pub description: &'a str,
    /// The names of its values. Most points have none.
    pub states: &'a States,
}

impl Point<'_> {
    /// One of which nothing is said yet.
    pub(crate) fn blank(kind: PointKind) -> Self {
        let (min, max, initial) = Default::default();
        Self { name: "", kind, unit: "", min, max, initial, description: "", states: &NO_STATES }
    }
}

/// Every point of a line: written points, computed ones, then each gateway's sensors.
///
/// It also knows the names of those that a revision has removed, which are *retired*. It does not
/// list or find them.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    /// In the order of ids. A point on its own is a family of one.
    families: Vec<Family>,
    /// Each family's [`hash_of_stem`] and position, in the order of that hash and then of
    /// [`sort_key`]. A search is mostly over before it looks at any name.
    by_name: Vec<(u32, u32)>,
    /// Each family's first name, end to end.
    first_names: String,
    traits: Vec<Traits>,
    len: usize,
    /// For each family of more than one, by its first id: all its names, end to end.
    spellings: Vec<(u32, OnceLock<String>)>,
    pub(crate) labels: Labels,
}

#[derive(Clone, Debug)]
struct Family {
    ids: Range<u32>,
    first_name: Range<u32>,
    traits: u32,
}

/// All that is said of a point but its name. Thousands of points share a few of these.
#[derive(Clone, Debug)]
struct Traits {
    kind: PointKind,
    unit: Box<str>,
    span: (f64, f64),
    initial: f64,
    is_retired: bool,
}

/// A family with its ids. The number that ends its first name must have digits for its last.
pub(crate) struct Piece<'a> {
    pub ids: Range<u32>,
    pub name: String,
    /// All but its name.
    pub point: Point<'a>,
    pub is_retired: bool,
}

impl Catalog {
    /// The pieces must be in the order of their ids.
    pub(crate) fn of_pieces(pieces: Vec<Piece<'_>>) -> Self {
        let mut catalog = Self::default();
        let mut known = HashMap::new();
        for Piece { ids, name, point, is_retired } in pieces {
            let Point { kind, unit, min, max, initial, .. } = point;
            let key = (kind, unit, [min, max, initial].map(f64::to_bits), is_retired);
            let traits = *known.entry(key).or_insert_with(|| {
                let (unit, span) = (unit.into(), (min, max));
                catalog.traits.push(Traits { kind, unit, span, initial, is_retired });
                catalog.traits.len() as u32 - 1
            });
            catalog.len += if is_retired { 0 } else { ids.len() };
            catalog.append(&name, ids, traits);
        }
        let live = catalog.families.iter().zip(0..).filter(|(it, _)| catalog.is_live(it));
        let hashes = live.map(|(family, at)| (hash_of_stem(catalog.first_name(family)), at));
        let mut by_name: Vec<_> = hashes.collect();
        by_name.sort_by_key(|&(hash, at)| (hash, catalog.sort_key_at(at)));
        catalog.by_name = by_name;
        catalog.families.shrink_to_fit();
        catalog.first_names.shrink_to_fit();
        catalog
    }

    /// How many points there are.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Every point's id, in order.
    pub fn ids(&self) -> impl Iterator<Item = PointId> + Clone {
        self.ids_in(0..u32::MAX)
    }

    /// The same, from this one on.
    pub fn ids_from(&self, first: PointId) -> impl Iterator<Item = PointId> + Clone {
        self.ids_in(first.0..u32::MAX)
    }

    /// The ids of one kind's points, in order.
    pub fn ids_of(&self, kind: PointKind) -> impl Iterator<Item = PointId> + Clone {
        self.ids_in(self.range_of(kind))
    }

    /// All the ids that one kind has used, retired or not.
    pub fn range_of(&self, kind: PointKind) -> Range<u32> {
        let end = self.families.partition_point(|family| self.traits_of(family).kind <= kind);
        let end = self.families[..end].last().map_or(0, |family| family.ids.end);
        kind.first_id()..end.max(kind.first_id())
    }

    /// Whether this revision has a point with this id.
    pub fn has(&self, id: PointId) -> bool {
        let family = self.families.get(self.families.partition_point(|it| it.ids.end <= id.0));
        family.is_some_and(|family| family.ids.contains(&id.0) && self.is_live(family))
    }

    /// The point with this id. It spells out the names of the point's family, which stay in memory:
    /// when the name is not needed, use [`Self::kind`], [`Self::span`] or [`Self::initial`].
    pub fn point(&self, id: PointId) -> Point<'_> {
        if ForceSlot::has(id) {
            return ForceSlot::POINT;
        }
        let family = self.family_of(id);
        let &Traits { kind, ref unit, span: (min, max), initial, .. } = self.traits_of(family);
        let (name, (description, states)) = (self.name_in(family, id), self.labels.of(id.0));
        Point { name, kind, unit, min, max, initial, description, states }
    }

    /// Who gives this point its values.
    pub fn kind(&self, id: PointId) -> PointKind {
        self.traits_at(id).map_or(ForceSlot::POINT.kind, |it| it.kind)
    }

    /// The low and high ends of this point's span.
    pub fn span(&self, id: PointId) -> (f64, f64) {
        self.traits_at(id).map_or((ForceSlot::POINT.min, ForceSlot::POINT.max), |it| it.span)
    }

    /// This point's value until it is first written.
    pub fn initial(&self, id: PointId) -> f64 {
        self.traits_at(id).map_or(ForceSlot::POINT.initial, |it| it.initial)
    }

    /// The id of the point with this name.
    pub fn find(&self, name: &str) -> Option<PointId> {
        let (hash, key) = (hash_of_stem(name), sort_key(name));
        let after = self.by_name.partition_point(|&(its_hash, at)| {
            its_hash.cmp(&hash).then_with(|| self.sort_key_at(at).cmp(&key)).is_le()
        });
        let (_, at) = self.by_name[after.checked_sub(1)?];
        self.find_in(&self.families[at as usize], name)
    }

    /// A digest of the written points' names, in order. Values that were saved by id mean the same
    /// under any catalog with the same digest.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint_of(self.range_of(PointKind::Written))
    }

    pub(crate) fn fingerprint_of(&self, ids: Range<u32>) -> u64 {
        let families = self.families.iter().filter(|family| ids.contains(&family.ids.start));
        fingerprint(&families.map(|f| (self.first_name(f), f.ids.end)).collect::<Vec<_>>())
    }

    /// Whether each id of an earlier catalog has the same name in this one.
    pub(crate) fn extends(&self, earlier: &Self) -> bool {
        let name = |catalog: &Self, id: u32| {
            let family =
                catalog.families.get(catalog.families.partition_point(|it| it.ids.end <= id))?;
            Some(name_after(catalog.first_name(family), id.checked_sub(family.ids.start)?))
        };
        let firsts = self.families.iter().chain(&earlier.families).map(|family| family.ids.start);
        let mut ids = firsts.chain(earlier.families.iter().map(|family| family.ids.end - 1));
        ids.all(|id| name(earlier, id).is_none_or(|it| Some(it) == name(self, id)))
    }

    /// The ids from this one to the end of its family.
    pub(crate) fn run_from(&self, id: PointId) -> Range<u32> {
        id.0..self.family_of(id).ids.end
    }

    /// Every id that has been given, for the next revision.
    pub(crate) fn runs(&self) -> Vec<Run> {
        let mut runs: Vec<Run> = Vec::new();
        for family in &self.families {
            let (kind, first) = (self.traits_of(family).kind, self.first_name(family));
            let count = family.ids.len() as u32;
            match runs.last_mut() {
                Some(run)
                    if run.kind == kind && position_in(&run.first, first) == Some(run.count) =>
                {
                    run.count += count;
                }
                _ => runs.push(Run { kind, first: first.into(), count }),
            }
        }
        runs
    }

    fn ids_in(&self, ids: Range<u32>) -> impl Iterator<Item = PointId> + Clone {
        let Range { start, end } = ids;
        let later = &self.families[self.families.partition_point(|it| it.ids.end <= start)..];
        let live =
            later.iter().take_while(move |it| it.ids.start < end).filter(|it| self.is_live(it));
        live.flat_map(move |it| it.ids.start.max(start)..it.ids.end).map(PointId)
    }

    fn is_live(&self, family: &Family) -> bool {
        !self.traits_of(family).is_retired
    }

    fn append(&mut self, first_name: &str, ids: Range<u32>, traits: u32) {
        let at = self.first_names.len() as u32;
        self.first_names.push_str(first_name);
        let first_name = at..self.first_names.len() as u32;
        if ids.len() > 1 {
            self.spellings.push((ids.start, OnceLock::new()));
        }
        self.families.push(Family { ids, first_name, traits });
    }

    fn family_of(&self, id: PointId) -> &Family {
        &self.families[self.families.partition_point(|family| family.ids.end <= id.0)]
    }

    /// The points that hold forces are in no family.
    fn traits_at(&self, id: PointId) -> Option<&Traits> {
        (!ForceSlot::has(id)).then(|| self.traits_of(self.family_of(id)))
    }

    fn traits_of(&self, family: &Family) -> &Traits {
        &self.traits[family.traits as usize]
    }

    fn first_name(&self, family: &Family) -> &str {
        &self.first_names[family.first_name.start as usize..family.first_name.end as usize]
    }

    fn sort_key_at(&self, at: u32) -> (&str, usize, u32) {
        sort_key(self.first_name(&self.families[at as usize]))
    }

    fn name_in(&self, family: &Family, id: PointId) -> &str {
        let first = self.first_name(family);
        let Ok(at) = self.spellings.binary_search_by_key(&family.ids.start, |(id, _)| *id) else {
            return first;
        };
        let names = self.spellings[at].1.get_or_init(|| spell(first, family.ids.len()));
        &names[(id.0 - family.ids.start) as usize * first.len()..][..first.len()]
    }

    fn find_in(&self, family: &Family, name: &str) -> Option<PointId> {
        let offset = position_in(self.first_name(family), name)?;
        family.ids.clone().nth(offset as usize).map(PointId)
    }
}

/// The most digits that can number a family.
pub(crate) const MAX_DIGITS: usize = 9;

/// How far `name` comes after `first_name`, if a family that starts with one can reach the other.
pub(crate) fn position_in(first_name: &str, name: &str) -> Option<u32> {
    let (stem, width, first) = sort_key(first_name);
    let (its_stem, its_width, number) = sort_key(name);
    number.checked_sub(first).filter(|_| (stem, width) == (its_stem, its_width))
}

/// A name's stem, and the width and value of the number that ends it. In this order no name of
/// another family can come between two of one family.
pub(crate) fn sort_key(name: &str) -> (&str, usize, u32) {
    let width = name.bytes().rev().take(MAX_DIGITS).take_while(u8::is_ascii_digit).count();
    let (stem, digits) = name.split_at(name.len() - width);
    (stem, width, digits.bytes().fold(0, |number, digit| number * 10 + u32::from(digit - b'0')))
}

/// The name that comes so many places after `first_name` in its family.
pub(crate) fn name_after(first_name: &str, places: u32) -> String {
    let (stem, width, first) = sort_key(first_name);
    if places == 0 {
        first_name.into()
    } else {
        format!("{stem}{:0width$}", first.saturating_add(places))
    }
}

fn hash_of_stem(name: &str) -> u32 {
    fingerprint_of_bytes(sort_key(name).0.as_bytes()) as u32
}

fn spell(first_name: &str, count: usize) -> String {
    let (stem, width, first) = sort_key(first_name);
    let mut names = String::with_capacity(first_name.len() * count);
    for number in (first..).take(count) {
        write!(names, "{stem}{number:0width$}").expect("a string takes any text");
    }
    names
}
