//! A line's points, as its copy lists them.

use baton_api::CatalogPoint;
use baton_model::PointId;

/// The points by name, and by an id that outlasts revisions.
pub struct Catalog {
    /// By id. One that a revision has removed keeps its place.
    points: Vec<CatalogPoint>,
    is_listed: Vec<bool>,
    by_name: Vec<PointId>,
    /// That of the line. A copy of an earlier release does not say, and then it is zero.
    pub revision: u64,
}

impl Catalog {
    /// Numbers the points in the order given.
    pub fn new(points: Vec<CatalogPoint>) -> Self {
        let mut by_name: Vec<_> = (0..points.len() as u32).map(PointId).collect();
        by_name.sort_by_key(|id| &points[id.index()].name);
        Self { is_listed: vec![true; points.len()], points, by_name, revision: 0 }
    }

    /// That of another revision, unless a client of this one would misread its numbers.
    pub(crate) fn revised(&self, listed: Vec<CatalogPoint>, revision: u64) -> Option<Self> {
        let (mut points, mut is_listed) = (self.points.clone(), vec![false; self.points.len()]);
        for point in listed {
            match self.place_of(&point.name).map(PointId::index) {
                Some(at) if is_misread(&points[at], &point) => return None,
                Some(at) => (points[at], is_listed[at]) = (point, true),
                None => {
                    points.push(point);
                    is_listed.push(true);
                }
            }
        }
        Some(Self { is_listed, revision, ..Self::new(points) })
    }

    /// The id of every point that the line has.
    pub fn ids(&self) -> impl Iterator<Item = PointId> {
        (0..self.points.len() as u32).map(PointId).filter(|&id| self.has(id))
    }

    /// Every id is below this.
    pub fn places(&self) -> usize {
        self.points.len()
    }

    /// Whether the line still has this point.
    pub fn has(&self, id: PointId) -> bool {
        self.is_listed[id.index()]
    }

    /// The point with this id.
    pub fn point(&self, id: PointId) -> &CatalogPoint {
        &self.points[id.index()]
    }

    /// The id of the point with this name.
    pub fn find(&self, name: &str) -> Option<PointId> {
        self.place_of(name).filter(|&id| self.has(id))
    }

    fn place_of(&self, name: &str) -> Option<PointId> {
        let at = self.by_name.binary_search_by_key(&name, |&id| &self.point(id).name).ok()?;
        Some(self.by_name[at])
    }
}

/// Whether it has another unit, or a name has passed to another of its values.
fn is_misread(was: &CatalogPoint, now: &CatalogPoint) -> bool {
    let has_passed = |(value, name)| {
        was.states.get(value) != Some(name) && was.states.values().any(|it| it == name)
    };
    was.unit != now.unit || now.states.iter().any(has_passed)
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn point(name: &str, unit: &str, max: f64, states: Value) -> CatalogPoint {
        let point = json!({"name": name, "kind": "written", "unit": unit, "min": 0, "max": max, "states": states});
        serde_json::from_value(point).unwrap()
    }

    #[test]
    fn ids_outlast_a_revision_that_adds_removes_and_widens_points() {
        let plain = |name, max| point(name, "kg", max, json!({}));
        let first = Catalog::new(vec![plain("A", 1.0), plain("B", 1.0)]);
        let next = first.revised(vec![plain("C", 1.0), plain("B", 2.0)], 2).unwrap();
        assert_eq!(
            ["A", "B", "C"].map(|it| next.find(it).map(|id| id.0)),
            [None, Some(1), Some(2)]
        );
        assert_eq!(next.point(PointId(1)).max, 2.0);
    }

    #[test]
    fn no_catalog_follows_one_whose_numbers_mean_something_else() {
        let first = Catalog::new(vec![point("A", "", 2.0, json!({"0": "Acid", "1": "Base"}))]);
        let follows =
            |unit, states| first.revised(vec![point("A", unit, 2.0, states)], 2).is_some();
        assert!(follows("", json!({"0": "Acid", "1": "Lye", "2": "Water"})));
        assert!(!follows("", json!({"0": "Water", "1": "Acid", "2": "Base"})));
        assert!(!follows("t", json!({"0": "Acid", "1": "Base"})));
    }
}
