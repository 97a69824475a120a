//! A table under a new revision. Each value keeps its version, so no read goes backward.

use std::ops::Range;

use baton_model::PointId;

use super::{BLOCK, Block, Entry, Mark, RECENT_TICKS, Table};

impl Table {
    /// Moves each value to its new id, and says whether that has changed the blocks. A block that is put
    /// together from others is of no one tick, so it counts as holding none: it is shown, never passed on, and
    /// fetched again whole.
    pub fn renumber(&mut self, ids: Range<u32>, id: impl Fn(PointId) -> Option<PointId>) -> bool {
        let new_ids = self.ids.clone().map(|old| Some(id(PointId(old))?.0));
        if new_ids.clone().eq(ids.clone().map(Some)) {
            self.ids = ids;
            return false;
        }
        let old = std::mem::replace(self, Self::new(ids.clone()));
        for (from, id) in new_ids.enumerate() {
            if let Some(id) = id.filter(|id| ids.contains(id)) {
                self.adopt((id - ids.start) as usize, old.entries[from], old.blocks[from / BLOCK]);
            }
        }
        true
    }

    /// The same at the origin, where every block is of the newest tick.
    pub fn renumber_at_origin(&mut self, ids: Range<u32>, id: impl Fn(PointId) -> Option<PointId>) {
        let newest = self.blocks.first().copied().unwrap_or_default();
        if self.renumber(ids, id) {
            self.blocks.fill(Block { changed: newest.mark.tick, ..newest });
            let all = |block| [u32::MAX >> (BLOCK - self.points_in(block).len()); RECENT_TICKS];
            self.recent = (0..self.blocks.len()).map(all).collect();
        }
    }

    /// A block has one era, so it keeps only the values of the latest.
    fn adopt(&mut self, at: usize, entry: Entry, source: Block) {
        let (points, block) = (self.points_in(at / BLOCK), &mut self.blocks[at / BLOCK]);
        if source.mark.era > block.mark.era {
            *block = Block { mark: Mark { tick: 0, ..source.mark }, ..source };
            self.entries[points].fill(Entry::default());
        }
        if source.mark.era == block.mark.era {
            block.received = block.received.min(source.received);
            block.age_ms = block.age_ms.max(source.age_ms);
            block.changed = block.changed.max(entry.tick());
            block.is_from_origin &= source.is_from_origin;
            self.entries[at] = entry;
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_model::LocalTime;

    use super::*;
    use crate::stream::Mirror;

    #[test]
    fn values_keep_their_versions_when_a_point_comes_between_them_and_then_go_on_changing() {
        let (now, mark) = (LocalTime::default(), |tick| Mark { era: 1, tick });
        let (mut origin, mut mirror) = (Table::new(0..70), Mirror::new(0..70, now));
        origin.record(now, mark(1), &Vec::from_iter((0..70).map(|it| (PointId(it), it as f32))));
        origin.record(now, mark(2), &[(PointId(63), 0.5)]);
        mirror.take_own(now, &origin);

        let id = |PointId(old)| Some(PointId(old + if old < 10 { 5 } else { 6 }));
        origin.renumber_at_origin(5..76, id);
        mirror.renumber(5..76, id);
        let shown = |mirror: &Mirror, id| {
            mirror.table.get(now, PointId(id)).map(|it| (it.value, it.version.2))
        };
        assert_eq!(
            [14, 15, 69].map(|it| shown(&mirror, it)),
            [Some((9.0, 1)), None, Some((0.5, 2))]
        );
        assert_eq!(mirror.table.first_after(Mark::default(), 0..3), None, "it would be relayed");

        origin.record(now, mark(3), &[(PointId(15), 7.0)]);
        mirror.take_own(now, &origin);
        assert_eq!([15, 69].map(|it| shown(&mirror, it)), [Some((7.0, 3)), Some((0.5, 2))]);
    }
}
