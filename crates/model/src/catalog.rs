//! The points of a line, by id and by name.

use std::ops::Range;

use crate::{GatewayId, PointId};

/// Who gives a point its values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PointKind {
    /// Clients: setpoints, modes and tuning. Saved on a majority's disks.
    Written,
    /// The holder: outputs and loop state.
    Computed,
    /// A gateway: sensors.
    Measured(GatewayId),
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
}

/// Every point of a line. Ids are dense: written points, computed ones, then each gateway's sensors.
#[derive(Clone, Debug, Default)]
pub struct Catalog {
    entries: Vec<Entry>,
    by_name: Vec<PointId>,
}

#[derive(Clone, Debug)]
struct Entry {
    name: Box<str>,
    kind: PointKind,
    unit: Box<str>,
    span: (f64, f64),
    initial: f64,
}

impl Catalog {
    /// Numbers the points in the order given, which must be the order of ids.
    pub fn new<'a>(points: impl IntoIterator<Item = Point<'a>>) -> Self {
        let entry = |p: Point<'_>| Entry {
            name: p.name.into(),
            kind: p.kind,
            unit: p.unit.into(),
            span: (p.min, p.max),
            initial: p.initial,
        };
        let entries: Vec<_> = points.into_iter().map(entry).collect();
        assert!(entries.is_sorted_by_key(|e| e.kind), "points must be grouped by kind");
        let mut by_name: Vec<_> = (0..entries.len() as u32).map(PointId).collect();
        by_name.sort_by_key(|id| &entries[id.index()].name);
        Self { entries, by_name }
    }

    /// Every id.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = PointId> + use<> {
        (0..self.entries.len() as u32).map(PointId)
    }

    /// The ids of one kind.
    pub fn range_of(&self, kind: PointKind) -> Range<u32> {
        let start = self.entries.partition_point(|e| e.kind < kind);
        start as u32..self.entries.partition_point(|e| e.kind <= kind) as u32
    }

    /// The point with this id.
    pub fn point(&self, id: PointId) -> Point<'_> {
        let Entry { name, kind, unit, span: (min, max), initial } = &self.entries[id.index()];
        Point { name, kind: *kind, unit, min: *min, max: *max, initial: *initial }
    }

    /// The id of the point with this name.
    pub fn find(&self, name: &str) -> Option<PointId> {
        let found = self.by_name.binary_search_by_key(&name, |id| &self.entries[id.index()].name);
        found.ok().map(|at| self.by_name[at])
    }
}
