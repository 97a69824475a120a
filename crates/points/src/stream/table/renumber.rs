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
        let staying = new_ids.enumerate().filter_map(|(from, id)| {
            Some(((id.filter(|id| ids.contains(id))? - ids.start) as usize, old.held_at(from)))
        });
        for (at, held) in staying.clone() {
            self.adopt(at, held);
        }
        self.strays.extend(staying.filter(|(at, (entry, source))| {
            entry.tick() > 0 && source.is_surer_than(&self.blocks[at / BLOCK])
        }));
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

    /// A block has one era, so values of any but the latest are kept beside it.
    fn adopt(&mut self, at: usize, (entry, source): (Entry, Block)) {
        let (points, block) = (self.points_in(at / BLOCK), &mut self.blocks[at / BLOCK]);
        if source.mark.era > block.mark.era {
            let taken = points.map(|at| (at, (std::mem::take(&mut self.entries[at]), *block)));
            self.strays.extend(taken.filter(|(_, (entry, _))| entry.tick() > 0));
            *block = Block { mark: Mark { tick: 0, ..source.mark }, ..source };
        }
        if source.mark.era == block.mark.era {
            block.received = block.received.min(source.received);
            block.age_ms = block.age_ms.max(source.age_ms);
            block.changed = block.changed.max(entry.tick());
            block.is_from_origin &= source.is_from_origin;
            self.entries[at] = entry;
        } else if entry.tick() > 0 {
            self.strays.insert(at, (entry, source));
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

    #[test]
    fn no_value_is_lost_to_a_revision_that_comes_while_a_new_holders_are_being_fetched() {
        let now = LocalTime::default();
        let origin_in = |era: u64| {
            let mut origin = Table::new(0..64);
            let values = Vec::from_iter((0..64).map(|it| (PointId(it), era as f32)));
            origin.record(now, Mark { era, tick: 1 }, &values);
            origin
        };
        let eras = |table: &Table| {
            let shown = table.ids.clone().filter_map(|it| table.get(now, PointId(it)));
            Vec::from_iter(shown.map(|it| (it.version.0, it.value)))
        };
        for fetched in 0..2 {
            let (mut origin, mut mirror) = (origin_in(2), Mirror::new(0..64, now));
            mirror.take_own(now, &origin_in(1));
            let page = origin.page(now, fetched..fetched + 1, Mark::default(), usize::MAX);
            mirror.table.apply(now, &page, false);
            let before = eras(&mirror.table);

            for end in [65, 66] {
                let id = |PointId(old)| Some(PointId(old + 1));
                origin.renumber_at_origin(0..end, id);
                mirror.renumber(0..end, id);
                assert_eq!(eras(&mirror.table), before);
            }
            mirror.take_own(now, &origin);
            assert_eq!(eras(&mirror.table), [(2, 2.0); 64]);
        }
    }

    #[test]
    fn a_value_from_its_origin_does_not_turn_to_hearsay_beside_one_that_was_relayed() {
        let now = LocalTime::default();
        let hearsay = |table: &Table| {
            let shown = table.ids.clone().filter_map(|it| table.get(now, PointId(it)));
            Vec::from_iter(shown.map(|it| it.is_hearsay))
        };
        for relayed in 0..2 {
            let (mut origin, mut mirror) = (Table::new(0..64), Mirror::new(0..64, now));
            let values = Vec::from_iter((0..64).map(|it| (PointId(it), 1.0)));
            origin.record(now, Mark { era: 1, tick: 1 }, &values);
            for block in 0..2 {
                let page = origin.page(now, block..block + 1, Mark::default(), usize::MAX);
                mirror.table.apply(now, &page, block == relayed);
            }
            let before = hearsay(&mirror.table);
            assert!(before.contains(&true) && before.contains(&false));

            let id = |PointId(old)| Some(PointId(old + 1));
            origin.renumber_at_origin(0..65, id);
            mirror.renumber(0..65, id);
            assert_eq!(hearsay(&mirror.table), before);
            mirror.take_own(now, &origin);
            assert_eq!(hearsay(&mirror.table), [false; 64]);
        }
    }
}
