//! When a section last took a stop that had gone round the log.
//!
//! The log may still bring an order or a force from before such a stop, and could not refuse it. Its date tells.

use std::collections::BTreeMap;

use baton_model::{Halts, PointId, Schedule};

use crate::State;
use crate::carry::Scope;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
use crate::state::Cell;

#[derive(Debug)]
pub struct UnsavedStops {
    halts: Halts,
    /// For each point that can be stopped, or whose orders a stop makes void.
    dates: BTreeMap<PointId, Cell<Millis>>,
}

impl UnsavedStops {
    /// Call this once every block has its slots.
    pub fn new(layout: &mut Layout<'_>, schedule: &Schedule) -> Self {
        let mut halts = Halts::with_schedule(layout.line, schedule);
        let points = layout.settings.iter().flat_map(|it| halts.ever_halted_by(it.0));
        let mut dates = BTreeMap::new();
        for point in Vec::from_iter(points) {
            dates.entry(point).or_insert_with(|| layout.cell_of(Scope::Point(point)));
        }
        halts.retain(|point| dates.contains_key(&point));
        Self { halts, dates }
    }

    /// This step takes such a stop.
    pub fn note(&self, scan: &mut Scan<'_>, point: PointId, value: f64) {
        for voided in self.halts.voids(point, value).chain([point]) {
            if let Some(&date) = self.dates.get(&voided) {
                scan.set(date, scan.now);
            }
        }
    }

    /// This step takes the entry of that stop. So the log has refused the orders from before it, and the others count.
    pub fn forget(&self, scan: &mut Scan<'_>, point: PointId) {
        let stopped_at = self.date(&scan.next.state, point);
        for voided in self.halts.ever_halted_by(point) {
            if let Some(&date) = self.dates.get(&voided)
                && scan.get(date) == stopped_at
            {
                scan.set(date, 0);
            }
        }
    }

    /// The time before which this point's orders are void, or zero.
    pub fn date(&self, state: &State, point: PointId) -> Millis {
        self.dates.get(&point).map_or(0, |&date| state.get(date))
    }

    /// That of the last such stop of any point, or zero.
    pub fn latest(&self, state: &State) -> Millis {
        self.dates.values().map(|&date| state.get(date)).max().unwrap_or_default()
    }
}
