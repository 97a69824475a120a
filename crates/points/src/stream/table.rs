//! One stream's values, and the pages that move them from one table to another.

mod renumber;
mod sweep;

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use baton_model::{LocalTime, PointId};
use serde::{Deserialize, Serialize};

pub(crate) use self::sweep::Seen;
use super::{Mark, Run};
use crate::Version;
use crate::outbox::{ROUTINE_BYTES, size_of_encoded};

const BLOCK: usize = u32::BITS as usize;

/// A page for a healthy copy spans fewer ticks than this.
const RECENT_TICKS: usize = 4;

/// What a page takes besides its changes, but for a rare large number.
const HEADER_BYTES: usize = 24;

/// No life has so many ticks, and below this a [`Change`] cannot overflow.
const MOST_TICKS: u64 = 1 << 36;

/// One point of a table.
pub(crate) struct Sample {
    pub version: Version,
    pub value: f32,
    /// How long ago the origin is known to have held this value.
    pub age: Duration,
    /// Whether we have it only from a peer, so that an earlier life of ours may have shown a later one.
    pub is_hearsay: bool,
}

/// Every change in some blocks in the `span` ticks up to `mark`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Page {
    pub mark: Mark,
    span: u64,
    /// How long before it was sent the origin was at `mark`.
    age_ms: u32,
    pub(super) blocks: Range<usize>,
    changes: Vec<Change>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Change {
    /// The points skipped since the last change, times the page's span, plus how many ticks ago it
    /// was. A longer span has more changes and so skips fewer, and this mostly takes one byte.
    place: u64,
    value: f32,
}

impl Change {
    /// Its size once encoded, where a number takes a byte for every seven bits.
    fn bytes(&self) -> usize {
        (self.place | 1).ilog2() as usize / 7 + 1 + size_of::<f32>()
    }
}

impl Page {
    pub(super) fn bytes(&self) -> usize {
        let changes = self.changes.iter().map(Change::bytes).sum::<usize>();
        HEADER_BYTES + size_of_encoded(&self.changes.len()) + changes
    }

    fn since(&self) -> u64 {
        self.mark.tick - self.span
    }

    /// Each change's place in the table, its tick and its value.
    fn placed_changes(&self) -> impl Iterator<Item = (usize, u64, f32)> {
        self.changes.iter().scan(self.blocks.start * BLOCK, |next, &Change { place, value }| {
            *next = next.saturating_add((place / self.span) as usize).saturating_add(1);
            Some((*next - 1, self.mark.tick - place % self.span, value))
        })
    }
}

#[derive(Clone, Copy, Debug, Default)]
struct Block {
    mark: Mark,
    /// The last tick in which one of its points changed.
    changed: u64,
    received: LocalTime,
    age_ms: u32,
    is_from_origin: bool,
}

impl Block {
    /// Whether a value of ours would lose its version in that block.
    fn is_surer_than(&self, other: &Self) -> bool {
        self.is_from_origin && !other.is_from_origin
    }

    fn age(&self, now: LocalTime) -> Duration {
        (now - self.received) + Duration::from_millis(self.age_ms.into())
    }
}

/// A value, and the tick of its block's era in which it last changed. Tick zero means no value.
///
/// Every copy has one for each sensor, so it is nine bytes with no padding.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C, packed)]
struct Entry {
    value: f32,
    low_tick: u32,
    high_tick: u8,
}

const _: () = assert!(MOST_TICKS <= 1 << (u32::BITS + u8::BITS));

impl Entry {
    fn new(tick: u64, value: f32) -> Self {
        Self { value, low_tick: tick as u32, high_tick: (tick >> u32::BITS) as u8 }
    }

    fn tick(self) -> u64 {
        u64::from(self.high_tick) << u32::BITS | u64::from(self.low_tick)
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Table {
    ids: Range<u32>,
    entries: Vec<Entry>,
    blocks: Vec<Block>,
    /// Only at the origin: for each block, a bit for each point that changed in each of the last ticks,
    /// newest first. Without it, each page for each copy would search the whole table.
    recent: Vec<[u32; RECENT_TICKS]>,
    /// By place: the values that a revision has moved into a block of a later era, or of hearsay, each with the block that it had.
    /// They are shown until that block is fetched, and is as sure as they are.
    strays: BTreeMap<usize, (Entry, Block)>,
}

impl Table {
    pub fn new(ids: Range<u32>) -> Self {
        let len = ids.len();
        let blocks = vec![Block::default(); len.div_ceil(BLOCK)];
        Self {
            ids,
            entries: vec![Entry::default(); len],
            blocks,
            recent: Vec::new(),
            strays: BTreeMap::new(),
        }
    }

    fn held_at(&self, at: usize) -> (Entry, Block) {
        self.strays.get(&at).copied().unwrap_or((self.entries[at], self.blocks[at / BLOCK]))
    }

    pub fn get(&self, now: LocalTime, point: PointId) -> Option<Sample> {
        let at = self.ids.contains(&point.0).then(|| (point.0 - self.ids.start) as usize)?;
        let (entry, block) = self.held_at(at);
        let tick = entry.tick();
        let (version, is_hearsay) = (Version(block.mark.era, 0, tick, 0), !block.is_from_origin);
        (tick > 0).then(|| Sample { version, value: entry.value, age: block.age(now), is_hearsay })
    }

    /// At the origin: takes one tick's changes.
    pub fn record(&mut self, now: LocalTime, mark: Mark, changed: &[(PointId, f32)]) {
        self.recent.resize(self.blocks.len(), Default::default());
        for bits in self.recent.iter_mut() {
            *bits = [0, bits[0], bits[1], bits[2]];
        }
        for &(point, value) in changed {
            assert!(self.ids.contains(&point.0), "{point:?} is not of this stream");
            let at = (point.0 - self.ids.start) as usize;
            self.entries[at] = Entry::new(mark.tick, value);
            self.blocks[at / BLOCK].changed = mark.tick;
            self.recent[at / BLOCK][0] |= 1 << (at % BLOCK);
        }
        for block in self.blocks.iter_mut() {
            (block.mark, block.received) = (mark, now);
        }
    }

    pub fn blocks(&self) -> usize {
        self.blocks.len()
    }

    /// The blocks that are of an earlier era, or are hearsay unless that `will_do`.
    pub fn lacking(&self, era: u64, will_do: bool) -> impl Iterator<Item = usize> {
        let lacks = move |block: &Block| block.mark.era < era || !(will_do || block.is_from_origin);
        (0..self.blocks.len()).filter(move |&block| lacks(&self.blocks[block]))
    }

    pub fn points_in(&self, block: usize) -> Range<usize> {
        block * BLOCK..self.entries.len().min((block + 1) * BLOCK)
    }

    /// Makes hearsay of every block of an era before this one.
    pub fn doubt_before(&mut self, era: u64) {
        for (_, it) in self.strays.values_mut() {
            it.is_from_origin &= it.mark.era >= era;
        }
        for block in self.blocks.iter_mut() {
            block.is_from_origin &= block.mark.era >= era;
        }
    }

    /// How far the first blocks have come.
    pub(super) fn runs(&self, blocks: usize) -> Vec<Run> {
        let mut end = 0;
        let run = |blocks: &[Block]| {
            end += blocks.len();
            Run { blocks: end - blocks.len()..end, mark: blocks[0].mark }
        };
        self.blocks[..blocks].chunk_by(|a, b| a.mark == b.mark).map(run).collect()
    }

    /// The first of these blocks that has come further than `mark`.
    pub(super) fn first_after(&self, mark: Mark, blocks: Range<usize>) -> Option<usize> {
        let is_after = |ours: Mark| ours > mark && ours.tick > 0;
        (blocks.start..blocks.end.min(self.blocks.len())).find(|&at| is_after(self.blocks[at].mark))
    }

    /// The first of these blocks, and as many more as share its mark and fit in `room` bytes.
    pub(super) fn page(
        &self,
        now: LocalTime,
        blocks: Range<usize>,
        after: Mark,
        room: usize,
    ) -> Page {
        let Block { mark, .. } = self.blocks[blocks.start];
        let since = if after.era == mark.era { after.tick } else { 0 };
        let age_ms = self.blocks[blocks.start].age(now).as_millis().try_into().unwrap_or(u32::MAX);
        let (mut changes, mut bytes, span) = (Vec::new(), HEADER_BYTES, mark.tick - since);
        let (mut end, mut next) = (blocks.start, blocks.start * BLOCK);
        while end < blocks.end && self.blocks.get(end).is_some_and(|block| block.mark == mark) {
            let kept = changes.len();
            for at in self.changed_in(end, since) {
                let place = (at - next) as u64 * span + (mark.tick - self.entries[at].tick());
                changes.push(Change { place, value: self.entries[at].value });
                next = at + 1;
            }
            bytes += changes[kept..].iter().map(Change::bytes).sum::<usize>();
            if bytes > room.min(ROUTINE_BYTES) && end > blocks.start {
                changes.truncate(kept);
                break;
            }
            end += 1;
        }
        Page { mark, span, age_ms, blocks: blocks.start..end, changes }
    }

    /// The points of a block that changed after a tick.
    fn changed_in(&self, block: usize, since: u64) -> impl Iterator<Item = usize> {
        let (Block { mark, changed, .. }, points) = (self.blocks[block], self.points_in(block));
        let span = usize::try_from(mark.tick - since).unwrap_or(usize::MAX);
        let mut bits = match self.recent.get(block).and_then(|recent| recent.get(..span)) {
            Some(recent) => recent.iter().fold(0, |all, bits| all | bits),
            None if changed > since => u32::MAX >> (BLOCK - points.len()),
            None => 0,
        };
        let suspects = std::iter::from_fn(move || {
            let bit = NonZeroU32::new(bits)?.trailing_zeros();
            bits &= bits - 1;
            Some(points.start + bit as usize)
        });
        suspects.filter(move |&at| self.entries[at].tick() > since)
    }

    /// Whether a page from the network lies within this table.
    pub fn fits(&self, page: &Page) -> bool {
        (page.blocks.start < page.blocks.end && page.blocks.end <= self.blocks.len())
            && (0 < page.span && page.span <= page.mark.tick && page.mark.tick < MOST_TICKS)
            && page.placed_changes().all(|(at, ..)| at < self.points_in(page.blocks.end - 1).end)
    }

    /// Takes a page into each block that it continues without a gap, and says whether one was filled.
    pub(super) fn apply(&mut self, now: LocalTime, page: &Page, relayed: bool) -> bool {
        let held = |ours: &Block| if ours.mark.era < page.mark.era { 0 } else { ours.mark.tick };
        // A renumbered block has values beyond its mark.
        let is_newer = |ours: &Block| {
            ours.mark < page.mark && Mark { tick: ours.changed, ..ours.mark } <= page.mark
        };
        let continues = |ours: &Block| is_newer(ours) && page.since() <= held(ours);
        let mut has_filled = false;
        // Three flat passes, since a loop in each block would end where no processor can foresee.
        for index in page.blocks.clone() {
            let (points, ours) = (self.points_in(index), &mut self.blocks[index]);
            if ours.mark.era < page.mark.era && continues(ours) {
                self.entries[points].fill(Entry::default());
                (ours.changed, has_filled) = (0, true);
            }
        }
        for (at, tick, value) in page.placed_changes() {
            let ours = &mut self.blocks[at / BLOCK];
            if continues(ours) {
                (self.entries[at], ours.changed) =
                    (Entry::new(tick, value), ours.changed.max(tick));
            }
        }
        for ours in self.blocks[page.blocks.clone()].iter_mut().filter(|ours| continues(ours)) {
            has_filled |= !ours.is_from_origin && !relayed;
            ours.is_from_origin |= !relayed;
            (ours.mark, ours.received, ours.age_ms) = (page.mark, now, page.age_ms);
        }
        self.strays.retain(|at, (_, source)| {
            let block = &self.blocks[at / BLOCK];
            block.mark.tick == 0 || source.is_surer_than(block)
        });
        has_filled
    }
}
