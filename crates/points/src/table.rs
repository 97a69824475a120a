//! One stream's values, at its origin or at a copy.
//!
//! Points lie in blocks, and each block is exactly what the origin held at one *tick*: a scan or
//! a cycle. A page says "this is all that changed in these blocks since that tick". The live
//! update, the repair of a lost one and a starting copy's first fetch are the same page with a
//! different `since`.

use std::ops::Range;
use std::time::Duration;

use baton_model::{LocalTime, PointId};
use serde::{Deserialize, Serialize};

use crate::Version;
use crate::outbox::{ROUTINE_BYTES, size_of_encoded};

const BLOCK: usize = 32;

/// What a page's changes may take, leaving room for its other fields.
const PAGE_BYTES: usize = ROUTINE_BYTES - 48;

/// The most blocks to fetch whole at once, so that the answers fit in a socket's buffer.
const WINDOW: usize = 64;

/// The most runs of blocks to name in one message.
const MAX_WANTS: usize = 48;

/// A moment in a stream. The default is before any.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub era: u64,
    pub tick: u64,
}

/// One point of a table.
pub(crate) struct Sample {
    pub version: Version,
    pub value: f32,
    /// How long ago the origin is known to have held this value.
    pub age: Duration,
}

/// Asks for what has happened in some blocks after a mark.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Want {
    pub blocks: Range<usize>,
    pub after: Mark,
}

/// Every change in some blocks from after tick `since` to `mark`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Page {
    pub mark: Mark,
    pub since: u64,
    /// How long before it was sent the origin was at `mark`.
    age_ms: u32,
    pub blocks: Range<usize>,
    changes: Vec<Change>,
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

    /// Everything after a mark.
    pub fn pages_after(&self, now: LocalTime, after: Mark) -> Vec<Page> {
        self.pages(now, &[Want { blocks: 0..self.blocks.len(), after }])
    }

    /// Answers as much of each want as we are ahead of it.
    pub fn pages(&self, now: LocalTime, wants: &[Want]) -> Vec<Page> {
        let mut pages = Vec::new();
        for want in wants {
            let mut rest = want.blocks.start..want.blocks.end.min(self.blocks.len());
            while let Some(first) = rest.find(|&block| self.blocks[block].mark > want.after) {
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
        let age_ms = first.age(now).as_millis().try_into().unwrap_or(u32::MAX);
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

    /// Takes a page into each block that it continues without a gap, and says whether any block
    /// moved to a new era. A block that is empty takes only a page from the origin, because a
    /// peer's may be older than what this copy showed in an earlier life.
    pub fn apply(
        &mut self,
        now: LocalTime,
        page: &Page,
        relayed: bool,
        mut on_change: impl FnMut(PointId),
    ) -> bool {
        let mut next = page.blocks.start * BLOCK;
        let place = |change: &Change| {
            next += change.skip as usize + 1;
            (next - 1, page.mark.tick - change.ticks_ago, change.value)
        };
        let mut changes = page.changes.iter().map(place).peekable();
        let mut renewed = false;
        for block in page.blocks.clone() {
            let (span, ours) = (self.span(block), self.blocks[block].mark);
            let have = if ours.era == page.mark.era { ours.tick } else { 0 };
            let takes = ours < page.mark && page.since <= have && !(relayed && ours.era == 0);
            if takes && have == 0 {
                self.ticks[span.clone()].fill(0);
                renewed = true;
            }
            while let Some((at, tick, value)) = changes.next_if(|(at, ..)| span.contains(at)) {
                if takes && tick > self.ticks[at] {
                    (self.ticks[at], self.values[at]) = (tick, value);
                    on_change(PointId(self.ids.start + at as u32));
                }
            }
            if takes {
                self.blocks[block] = Block { mark: page.mark, received: now, age_ms: page.age_ms };
            }
        }
        renewed
    }

    /// What to ask of someone who is at `theirs`: the blocks that are behind, of those that
    /// `filter` passes, given each one's mark and the id after its last.
    pub fn wants(&self, theirs: Mark, filter: impl Fn(Mark, u32) -> bool) -> Vec<Want> {
        let (mut wants, mut whole) = (Vec::<Want>::new(), 0);
        for (block, &Block { mark, .. }) in self.blocks.iter().enumerate() {
            if mark >= theirs || !filter(mark, self.ids.start + self.span(block).end as u32) {
                continue;
            }
            whole += usize::from(mark.era < theirs.era);
            if whole > WINDOW || wants.len() == MAX_WANTS {
                break;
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

    fn span(&self, block: usize) -> Range<usize> {
        block * BLOCK..self.values.len().min((block + 1) * BLOCK)
    }
}
