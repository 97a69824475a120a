//! Finds the points of a table that may read otherwise than at the last look, without reading them all.

use std::time::Duration;

use baton_model::{LocalTime, PointId};

use super::{Mark, Table};

/// A block as it was at the last look.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Seen<T> {
    mark: Mark,
    standing: (bool, T),
}

impl Table {
    /// Appends those points. `judge` gives all that a block's era and age mean to a reader.
    pub fn sweep<T: Copy + Default + PartialEq>(
        &self,
        now: LocalTime,
        seen: &mut Vec<Seen<T>>,
        judge: impl Fn(u64, Duration) -> T,
        found: &mut Vec<PointId>,
    ) {
        seen.resize(self.blocks.len(), Seen::default());
        let id = |at: usize| PointId(self.ids.start + at as u32);
        for (index, (block, seen)) in self.blocks.iter().zip(seen).enumerate() {
            let standing = (block.is_from_origin, judge(block.mark.era, block.age(now)));
            if (block.mark.era, standing) == (seen.mark.era, seen.standing) {
                found.extend(self.changed_in(index, seen.mark.tick.min(block.mark.tick)).map(id));
            } else {
                found.extend(self.points_in(index).map(id));
            }
            *seen = Seen { mark: block.mark, standing };
        }
    }
}
