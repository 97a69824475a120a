//! The points of a line, by id and by name.
//!
//! Most points come in numbered families, such as `TE0001` to `TE2000`, and hundreds of processes
//! on one machine may each hold a catalog. So a family is kept as its first name and a count, and
//! its other names are spelled out only when someone asks for one.

use std::collections::{BTreeSet, HashMap};
use std::mem::discriminant;
use std::ops::Range;
use std::sync::OnceLock;

use crate::fingerprint::{fingerprint, fingerprint_of_bytes};
use crate::{Command, Domain, GatewayId, PointId, Steps};

/// A search by id looks at no more families than this.
const STRIDE: usize = 32;

/// Who gives a point its values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PointKind {
    /// Clients: setpoints, modes and tuning. Saved on a majority's disks.
    Written,
    /// The holder: outputs and loop state.
    Computed,
    /// A gateway: sensors.
    Measured(GatewayId),
}

/// What a point is for. Whatever declares one must say so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, serde::Serialize, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Usage {
    /// A setpoint, tuning or a program's input. It moves machinery only [if some goes by it](crate::Line::points_that_move).
    Setting,
    /// A loop's mode or manual output, or a motor's command. It can always move machinery.
    Mode,
    /// A motor's trip or lock-out.
    Trip,
    /// What was so or was ordered at one moment: a reading, an alarm, an order to one batch, or control's own notes. An old value would be a lie.
    Record,
    /// A recipe's parameter, for the next batch alone. The line's file has the recipe's own amount.
    Amount,
}

/// What the catalog says of one point.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Point<'a> {
    /// Its tag.
    pub name: &'a str,
    /// Who gives it values.
    pub kind: PointKind,
    /// What it is for.
    pub usage: Usage,
    /// Its engineering unit.
    pub unit: &'a str,
    /// The low end of its span.
    pub min: f64,
    /// The high end of its span.
    pub max: f64,
    /// Which numbers within its span it can have.
    pub steps: Steps,
    /// A written point's value until it is first written.
    pub initial: f64,
}

/// Every point of a line. Ids are dense: written points, computed ones, then each gateway's sensors.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    /// In the order of ids. A point on its own is a family of one.
    families: Vec<Family>,
    /// Each family's [`hash_of_stem`] and position, in the order of that hash and then of
    /// [`sort_key`]. A search is mostly over before it looks at any name.
    by_name: Vec<(u32, u32)>,
    /// For every [`STRIDE`]th id, the position of its family.
    by_id: Vec<u32>,
    /// Each kind that there is, in order, with the end of its ids.
    kinds: Vec<(PointKind, u32)>,
    /// Each family's first name, end to end.
    first_names: String,
    traits: Vec<Traits>,
    /// For each family of more than one, by its first id: all its names, end to end.
    spellings: Vec<(u32, OnceLock<String>)>,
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
    usage: Usage,
    unit: Box<str>,
    span: (f64, f64),
    steps: Steps,
    initial: f64,
}

impl Catalog {
    /// Numbers the points in the order given, which must be the order of ids. Each family is its
    /// first point and its size, and the number that ends that name must have digits for the last.
    pub(crate) fn of_families<'a>(families: impl Iterator<Item = (Point<'a>, u32)>) -> Self {
        let mut catalog = Self::default();
        let mut known = HashMap::new();
        for (Point { name, kind, usage, unit, min, max, steps, initial }, count) in families {
            let key = (kind, usage, unit, steps, [min, max, initial].map(f64::to_bits));
            let traits = *known.entry(key).or_insert_with(|| {
                let (unit, span) = (unit.into(), (min, max));
                catalog.traits.push(Traits { kind, usage, unit, span, steps, initial });
                catalog.traits.len() as u32 - 1
            });
            catalog.append(name, count, traits);
        }
        let sorted = catalog.families.is_sorted_by_key(|family| catalog.traits_of(family).kind);
        assert!(sorted, "points must be grouped by kind");
        let hashes = catalog
            .families
            .iter()
            .map(|family| hash_of_stem(sort_key(catalog.first_name(family)).0));
        let mut by_name: Vec<_> = hashes.zip(0..).collect();
        by_name.sort_by(|one, other| {
            let by_names = || catalog.sort_key_at(one.1).cmp(&catalog.sort_key_at(other.1));
            one.0.cmp(&other.0).then_with(by_names)
        });
        catalog.by_name = by_name;
        catalog.families.shrink_to_fit();
        catalog.first_names.shrink_to_fit();
        catalog
    }

    /// The same ids, of which those of any other kind are blanks.
    pub(crate) fn with_only(&self, wanted: PointKind) -> Self {
        let of_kind = |&(kind, _): &(PointKind, u32)| {
            let ids = self.range_of(kind);
            if kind != wanted {
                let (name, usage, steps) = ("?000000000", Usage::Record, Steps::Any);
                let blank =
                    Point { name, kind, usage, unit: "", min: 0.0, max: 0.0, steps, initial: 0.0 };
                return vec![(blank, ids.len() as u32)];
            }
            let families = self.families.iter().filter(|it| ids.contains(&it.ids.start));
            families.map(|it| (self.member(it, self.first_name(it)), it.ids.len() as u32)).collect()
        };
        Self::of_families(self.kinds.iter().flat_map(of_kind))
    }

    /// How many points there are.
    pub fn len(&self) -> usize {
        self.families.last().map_or(0, |family| family.ids.end as usize)
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.families.is_empty()
    }

    /// Every id.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = PointId> + use<> {
        (0..self.len() as u32).map(PointId)
    }

    /// The ids of one kind.
    pub fn range_of(&self, kind: PointKind) -> Range<u32> {
        let first_id = |at: usize| self.kinds[..at].last().map_or(0, |before| before.1);
        let start = self.kinds.partition_point(|it| it.0 < kind);
        let end = self.kinds.partition_point(|it| it.0 <= kind);
        first_id(start)..first_id(end)
    }

    /// The point with this id. It spells out the names of the point's family, which stay in memory:
    /// when the name is not needed, use [`Self::kind`], [`Self::span`] or [`Self::initial`].
    pub fn point(&self, id: PointId) -> Point<'_> {
        let family = self.family_of(id);
        self.member(family, self.name_in(family, id))
    }

    fn member<'a>(&'a self, family: &Family, name: &'a str) -> Point<'a> {
        let &Traits { kind, usage, ref unit, span: (min, max), steps, initial } =
            self.traits_of(family);
        Point { name, kind, usage, unit, min, max, steps, initial }
    }

    /// A point's name, for one who goes through many. Nothing stays in memory.
    pub fn name(&self, id: PointId) -> String {
        let family = self.family_of(id);
        match id.0 - family.ids.start {
            0 => self.first_name(family).into(),
            at => spell(self.first_name(family), at..at + 1),
        }
    }

    /// Who gives this point its values.
    pub fn kind(&self, id: PointId) -> PointKind {
        self.traits_of(self.family_of(id)).kind
    }

    /// What this point is for.
    pub fn usage(&self, id: PointId) -> Usage {
        self.traits_of(self.family_of(id)).usage
    }

    /// The low and high ends of this point's span.
    pub fn span(&self, id: PointId) -> (f64, f64) {
        self.traits_of(self.family_of(id)).span
    }

    /// This point's engineering unit.
    pub fn unit(&self, id: PointId) -> &str {
        &self.traits_of(self.family_of(id)).unit
    }

    /// The values that this point takes.
    pub fn domain(&self, id: PointId) -> Domain<'static> {
        let traits = self.traits_of(self.family_of(id));
        Domain::new(traits.span, traits.steps)
    }

    /// What a saved value comes to now, for control and readers alike. It may have been saved under a wider
    /// span, or by a release that took fractions of a choice.
    pub fn as_used(&self, id: PointId, value: f64) -> f64 {
        let (min, max) = self.span(id);
        let (is_above, value) = (value > max, value.max(min).min(max));
        match self.traits_of(self.family_of(id)).steps {
            // The motor has lost its `auto`. The next code is `run`, which nobody has ordered.
            Steps::Choices(names) if is_above && Command::NAMES.starts_with(names) => {
                Command::Stop.value()
            }
            Steps::Any => value,
            // Anything but zero has always been a lock-out.
            Steps::Whole if 0.0 < value && value < 1.0 => 1.0,
            Steps::Whole | Steps::Choices(_) => value.round(),
        }
    }

    /// This point's value until it is first written.
    pub fn initial(&self, id: PointId) -> f64 {
        self.traits_of(self.family_of(id)).initial
    }

    /// The id of the point with this name.
    pub fn find(&self, name: &str) -> Option<PointId> {
        let key = sort_key(name);
        let hash = hash_of_stem(key.0);
        // A search by the hash alone takes no branch, and most stems have one family.
        let later = &self.by_name[self.by_name.partition_point(|it| it.0 < hash)..];
        let alike = match later.get(1).is_some_and(|it| it.0 == hash) {
            true => &later[1..later.partition_point(|it| it.0 == hash)],
            false => &[],
        };
        let &(_, at) = later.get(alike.partition_point(|it| self.sort_key_at(it.1) <= key))?;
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

    /// Each family's unit, span and first value, but for some single points.
    pub(crate) fn scales(&self, left_out: BTreeSet<PointId>) -> impl serde::Serialize {
        let families = self.families.iter().filter(|it| !left_out.contains(&PointId(it.ids.start)));
        let traits = families.map(|family| self.traits_of(family));
        Vec::from_iter(traits.map(|it| (&it.unit, it.span, it.initial)))
    }

    /// Our ids in runs, each with the id that `other` has for its first. Those that it lacks are left out.
    pub(crate) fn runs_in(&self, other: &Self) -> Vec<(Range<u32>, u32)> {
        let mut runs = Vec::<(Range<u32>, u32)>::new();
        for family in &self.families {
            let (first, kind) =
                (self.first_name(family), discriminant(&self.traits_of(family).kind));
            let mut id = family.ids.start;
            while id < family.ids.end {
                let name = spell(first, id - family.ids.start..id - family.ids.start + 1);
                let found = other.find(&name).filter(|&it| discriminant(&other.kind(it)) == kind);
                let Some(to) = found else {
                    id += 1;
                    continue;
                };
                // From one name on, two families have the same names until either ends.
                let count = (family.ids.end - id).min(other.family_of(to).ids.end - to.0);
                match runs.last_mut() {
                    Some((ids, start)) if ids.end == id && *start + ids.len() as u32 == to.0 => {
                        ids.end += count
                    }
                    _ => runs.push((id..id + count, to.0)),
                }
                id += count;
            }
        }
        runs
    }

    /// The first point that has the name of an earlier one, if there is any.
    pub(crate) fn duplicate(&self) -> Option<PointId> {
        let repeats = self.by_name.windows(2).filter_map(|pair| {
            let [a, b] = [pair[0], pair[1]].map(|(_, at)| &self.families[at as usize]);
            Some(self.find_in(a, self.first_name(b))?.max(PointId(b.ids.start)))
        });
        repeats.min()
    }

    fn append(&mut self, first_name: &str, count: u32, traits: u32) {
        let (id, at) = (self.len() as u32, self.first_names.len() as u32);
        self.first_names.push_str(first_name);
        let first_name = at..self.first_names.len() as u32;
        self.by_id.resize(((id + count) as usize).div_ceil(STRIDE), self.families.len() as u32);
        let kind = self.traits[traits as usize].kind;
        self.kinds.pop_if(|last| last.0 == kind);
        self.kinds.push((kind, id + count));
        self.families.push(Family { ids: id..id + count, first_name, traits });
        if count > 1 {
            self.spellings.push((id, OnceLock::new()));
        }
    }

    fn family_of(&self, id: PointId) -> &Family {
        let near = &self.families[self.by_id[id.index() / STRIDE] as usize..];
        near.iter().find(|family| id.0 < family.ids.end).expect("the id is of this catalog")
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
        let names = self.spellings[at].1.get_or_init(|| spell(first, 0..family.ids.len() as u32));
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
    if (stem, width) == (its_stem, its_width) { number.checked_sub(first) } else { None }
}

/// A name's stem, and the width and value of the number that ends it. In this order no name of
/// another family can come between two of one family.
pub(crate) fn sort_key(name: &str) -> (&str, usize, u32) {
    let width = name.bytes().rev().take(MAX_DIGITS).take_while(u8::is_ascii_digit).count();
    let (stem, digits) = name.split_at(name.len() - width);
    (stem, width, digits.bytes().fold(0, |number, digit| number * 10 + u32::from(digit - b'0')))
}

fn hash_of_stem(stem: &str) -> u32 {
    fingerprint_of_bytes(stem.as_bytes()) as u32
}

pub(crate) fn spell(first_name: &str, members: Range<u32>) -> String {
    let (stem, width, first) = sort_key(first_name);
    let mut names = String::with_capacity(first_name.len() * members.len());
    for number in members.map(|at| first + at) {
        push_name(&mut names, stem, width, number);
    }
    names
}

/// Adds a stem, and a number that fits in `width` digits. It is several times quicker than `write!`.
pub(crate) fn push_name(names: &mut String, stem: &str, width: usize, mut number: u32) {
    let mut digits = [b'0'; MAX_DIGITS];
    for digit in digits[..width].iter_mut().rev() {
        *digit += (number % 10) as u8;
        number /= 10;
    }
    names.push_str(stem);
    names.extend(digits[..width].iter().map(|&it| char::from(it)));
}
