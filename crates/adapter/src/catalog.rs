//! A line's points, as its copy lists them.

use baton_api::CatalogPoint;
use baton_model::PointId;

/// The points by name, and by their place in the copy's list.
pub struct Catalog {
    pub(crate) points: Vec<CatalogPoint>,
    by_name: Vec<PointId>,
}

impl Catalog {
    /// Numbers the points in the order given.
    pub fn new(points: Vec<CatalogPoint>) -> Self {
        let mut by_name: Vec<_> = (0..points.len() as u32).map(PointId).collect();
        by_name.sort_by_key(|id| &points[id.index()].name);
        Self { points, by_name }
    }

    /// Every id.
    pub fn ids(&self) -> impl ExactSizeIterator<Item = PointId> + use<> {
        (0..self.points.len() as u32).map(PointId)
    }

    /// The point with this id.
    pub fn point(&self, id: PointId) -> &CatalogPoint {
        &self.points[id.index()]
    }

    /// The id of the point with this name.
    pub fn find(&self, name: &str) -> Option<PointId> {
        let at = self.by_name.binary_search_by_key(&name, |&id| &self.point(id).name).ok()?;
        Some(self.by_name[at])
    }
}
