//! A phase's point rests for the sake of its followers. Logic in the same section still reads it as it was left.

use std::collections::BTreeMap;

use baton_model::PointId;

use super::{Output, followers_of};
use crate::State;
use crate::layout::{Layout, Signal, Source};
use crate::program::Variable;
use crate::scan::Scan;

/// The variables of this section's phases that actuators follow.
#[derive(Debug)]
pub struct Left(BTreeMap<PointId, Variable>);

impl Left {
    /// Call this once every phase has its memory.
    pub fn new(layout: &Layout<'_>) -> Self {
        let mut all = BTreeMap::new();
        for unit in layout.line.batch_units.iter().filter(|it| it.gateway == layout.gateway) {
            for phase in &unit.phases {
                let memory = &layout.memories[&format!("{}-{}", unit.name, phase.name)];
                let followed =
                    phase.points.iter().filter(|it| !followers_of(layout.line, [it.1]).is_empty());
                all.extend(followed.filter_map(|&(at, point)| {
                    Some((point, memory.variable(&phase.code.variables()[at as usize])?))
                }));
            }
        }
        Self(all)
    }

    /// Where to read such a point. It is as old as the value that is shown, since trial scans spoil the variables meanwhile.
    pub fn find<'a>(&self, scan: &'a Scan<'_>, point: PointId) -> Option<(Signal, &'a State)> {
        let signal = Signal { source: Source::Variable(*self.0.get(&point)?), is_sound: None };
        let is_shown = scan.grips.get(&Output::Followed(point)).is_some_and(|it| it.is_shown);
        Some((signal, if is_shown { &scan.next.state } else { scan.before }))
    }
}
