//! One stream's values, and the pages that move them from one table to another.

use std::ops::Range;
use std::time::Duration;

use baton_model::{LocalTime, PointId};
use serde::{Deserialize, Serialize};

use super::{Mark, PageId, Want};
use crate::Version;
use crate::outbox::{ROUTINE_BYTES, size_of_encoded};

const BLOCK: usize = 32;

/// What a page's changes may take, leaving room for its other fields.
const PAGE_BYTES: usize = ROUTINE_BYTES - 48;

/// One point of a table.
pub(crate) struct Sample {
    pub version: Version,
    pub value: f32,
    /// How long ago the origin is known to have held this value.
    pub age: Duration,
}

/// Every change in some blocks from after tick `since` to `mark`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Page {
    pub mark: Mark,
    pub(super) since: u64,
    /// How long before it was sent the origin was at `mark`.
    age_ms: u32,
    blocks: Range<usize>,
    changes: Vec<Change>,
}

impl Page {
    pub(super) fn id(&self) -> PageId {
        (self.mark.tick, self.blocks.start)
    }

    /// The first block after it.
    pub(super) fn end(&self) -> usize {
        self.blocks.end
    }

    /// What it says of the blocks before this one, if anything.
    pub(super) fn before(&self, block: usize) -> Option<Self> {
        let blocks = self.blocks.start..self.blocks.end.min(block);
        let mut next = blocks.start * BLOCK;
        let within = self.changes.iter().copied().take_while(|change| {
            next += change.skip as usize + 1;
            next <= blocks.end * BLOCK
        });
        let changes = within.collect();
        (!blocks.is_empty()).then_some(Self { blocks, changes, ..*self })
    }

    pub(super) fn overlaps(&self, blocks: &Range<usize>) -> bool {
        self.blocks.start < blocks.end && blocks.start < self.blocks.end
    }

    pub(super) fn older_by(self, span: Duration) -> Self {
        Self { age_ms: self.age_ms.saturating_add(millis(span)), ..self }
    }

    /// Each change's place in the table, its tick and its value.
    fn placed_changes(&self) -> Vec<(usize, u64, f32)> {
        let mut next = self.blocks.start * BLOCK;
        let place = |change: &Change| {
            next += change.skip as usize + 1;
            (next - 1, self.mark.tick - change.ticks_ago, change.value)
        };
        self.changes.iter().map(place).collect()
    }
}

fn millis(span: Duration) -> u32 {
    span.as_millis().try_into().unwrap_or(u32::MAX)
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Change {
    /// How many points lie between the last change and this one.
    skip: u32,
    ticks_ago: u64,
    value: f32,
}

#[derive(Clone, Copy, Debug, Default)]
struct Block {
    mark: Mark,
    received: LocalTime,
    age_ms: u32,
}

impl Block {
    fn age(&self, now: LocalTime) -> Duration {
        (now - self.received) + Duration::from_millis(self.age_ms.into())
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Table {
    ids: Range<u32>,
    values: Vec<f32>,
    /// When each value last changed, in its block's era. Zero means no value.
    ticks: Vec<u64>,
    blocks: Vec<Block>,
}

impl Table {
    pub fn new(ids: Range<u32>) -> Self {
        let len = ids.len();
        let blocks = vec![Block::default(); len.div_ceil(BLOCK)];
        Self { ids, values: vec![0.0; len], ticks: vec![0; len], blocks }
    }

    pub fn get(&self, now: LocalTime, point: PointId) -> Option<Sample> {
        let at = self.ids.contains(&point.0).then(|| (point.0 - self.ids.start) as usize)?;
        let (block, tick) = (&self.blocks[at / BLOCK], self.ticks[at]);
        let version = Version::streamed(block.mark.era, tick);
        (tick > 0).then(|| Sample { version, value: self.values[at], age: block.age(now) })
    }

    pub fn newest(&self) -> Mark {
        self.blocks.iter().map(|block| block.mark).max().unwrap_or_default()
    }

    /// How many points lie in blocks of an era before this one.
    pub fn points_before(&self, era: u64) -> usize {
        let old = (0..self.blocks.len()).filter(|&block| self.blocks[block].mark.era < era);
        old.map(|block| self.span(block).len()).sum()
    }

    /// At the origin: takes one tick's changes.
    pub fn record(&mut self, now: LocalTime, mark: Mark, changed: &[(PointId, f32)]) {
        for &(point, value) in changed {
            assert!(self.ids.contains(&point.0), "{point:?} is not of this stream");
            let at = (point.0 - self.ids.start) as usize;
            (self.values[at], self.ticks[at]) = (value, mark.tick);
        }
        self.blocks.fill(Block { mark, received: now, age_ms: 0 });
    }

    /// Empties every block of an era before this one.
    pub fn forget_before(&mut self, era: u64) {
        for block in 0..self.blocks.len() {
            if self.blocks[block].mark.era < era {
                let span = self.span(block);
                self.ticks[span].fill(0);
                self.blocks[block] = Block::default();
            }
        }
    }

    /// Answers as much of each want as we are ahead of it, in no more than `limit` pages.
    pub(super) fn pages(&self, now: LocalTime, wants: &[Want], limit: usize) -> Vec<Page> {
        let mut pages = Vec::new();
        for want in wants {
            let mut rest = want.blocks.start..want.blocks.end.min(self.blocks.len());
            while pages.len() < limit
                && let Some(first) = rest.find(|&block| self.blocks[block].mark > want.after)
            {
                let page = self.page(now, first..rest.end, want.after);
                rest.start = page.blocks.end;
                pages.push(page);
            }
        }
        pages
    }

    /// One page, from the first of the blocks for as many as fit and share its mark.
    fn page(&self, now: LocalTime, blocks: Range<usize>, after: Mark) -> Page {
        let first = &self.blocks[blocks.start];
        let mark = first.mark;
        let since = if after.era == mark.era { after.tick } else { 0 };
        let age_ms = millis(first.age(now));
        let (mut changes, mut bytes) = (Vec::new(), 0);
        let (mut end, mut next) = (blocks.start, blocks.start * BLOCK);
        while end < blocks.end && self.blocks[end].mark == mark {
            let kept = changes.len();
            for at in self.span(end).filter(|&at| self.ticks[at] > since) {
                let ticks_ago = mark.tick - self.ticks[at];
                changes.push(Change {
                    skip: (at - next) as u32,
                    ticks_ago,
                    value: self.values[at],
                });
                next = at + 1;
            }
            bytes += changes[kept..].iter().map(size_of_encoded).sum::<usize>();
            if bytes > PAGE_BYTES {
                changes.truncate(kept);
                break;
            }
            end += 1;
        }
        assert!(end > blocks.start, "any one block fits in a page");
        Page { mark, since, age_ms, blocks: blocks.start..end, changes }
    }

    /// Whether a page from the network lies within this table.
    pub fn fits(&self, page: &Page) -> bool {
        let reach: usize = page.changes.iter().map(|change| change.skip as usize + 1).sum();
        (page.blocks.start < page.blocks.end && page.blocks.end <= self.blocks.len())
            && page.blocks.start * BLOCK + reach <= self.span(page.blocks.end - 1).end
            && page.changes.iter().all(|change| change.ticks_ago < page.mark.tick)
    }

    /// Whether the page is later than any of our blocks that it covers.
    pub fn is_behind(&self, page: &Page) -> bool {
        self.blocks[page.blocks.clone()].iter().any(|block| block.mark < page.mark)
    }

    /// Takes a page into each block that it continues without a gap, or changes throughout, and
    /// says whether any block moved to a new era. A block that is empty takes only a page from the
    /// origin, because a peer's may be older than what this copy showed in an earlier life.
    pub(super) fn apply(&mut self, now: LocalTime, page: &Page, relayed: bool) -> bool {
        let changes = page.placed_changes();
        let mut rest = changes.as_slice();
        let mut renewed = false;
        for block in page.blocks.clone() {
            let (span, ours) = (self.span(block), self.blocks[block].mark);
            let changes;
            (changes, rest) = rest.split_at(rest.iter().take_while(|c| c.0 < span.end).count());
            let is_continued = match ours.era == page.mark.era {
                true => page.since <= ours.tick || changes.len() == span.len(),
                false => page.since == 0 && !(relayed && ours.era == 0),
            };
            if ours >= page.mark || !is_continued {
                continue;
            }
            if ours.era < page.mark.era {
                self.ticks[span].fill(0);
                renewed = true;
            }
            for &(at, tick, value) in changes {
                if tick > self.ticks[at] {
                    (self.ticks[at], self.values[at]) = (tick, value);
                }
            }
            self.blocks[block] = Block { mark: page.mark, received: now, age_ms: page.age_ms };
        }
        renewed
    }

    /// The runs of wanted blocks, judged by each one's place and mark.
    pub(super) fn wants(&self, is_wanted: impl Fn(usize, Mark) -> bool) -> Vec<Want> {
        let mut wants = Vec::<Want>::new();
        for (block, &Block { mark, .. }) in self.blocks.iter().enumerate() {
            if !is_wanted(block, mark) {
                continue;
            }
            match wants.last_mut() {
                Some(last) if last.blocks.end == block && last.after == mark => {
                    last.blocks.end += 1
                }
                _ => wants.push(Want { blocks: block..block + 1, after: mark }),
            }
        }
        wants
    }

    pub fn blocks(&self) -> Range<usize> {
        0..self.blocks.len()
    }

    fn span(&self, block: usize) -> Range<usize> {
        block * BLOCK..self.values.len().min((block + 1) * BLOCK)
    }
}
