//! A stream at a copy: what it shows, and what it still has to ask for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_model::{CopyId, LocalTime};

use super::pace::Pace;
use super::table::{Page, Table};
use super::{Congestion, Fetch, Lost, Mark, PageId, Question, RECENT_PAGES, Room, SPARE_PAGES};

/// The most runs of blocks to name in one message.
const MAX_WANTS: usize = 32;

/// The first peer, and the first block.
const START: (CopyId, usize) = (CopyId(0), 0);

#[derive(Clone, Debug)]
pub(crate) struct Mirror {
    pub table: Table,
    pub pace: Pace,
    /// Pages that came after a gap, and when.
    early: BTreeMap<PageId, (LocalTime, Page)>,
    /// The newest mark that we have had from the origin.
    newest: Mark,
    /// What that was at our last two ticks. A page from before the older one is lost, not late.
    earlier: [Mark; 2],
    /// The newest mark that came unasked.
    live: Mark,
    heard: LocalTime,
    /// While the origin is silent: the peer whose turn it is, and the block to ask it for next.
    sweep: (CopyId, usize),
}

impl Mirror {
    pub fn new(ids: Range<u32>) -> Self {
        Self {
            table: Table::new(ids),
            pace: Pace::default(),
            early: BTreeMap::new(),
            newest: Mark::default(),
            earlier: Default::default(),
            live: Mark::default(),
            heard: LocalTime::default(),
            sweep: START,
        }
    }

    /// The era in which we last heard the origin.
    pub fn era(&self) -> u64 {
        self.newest.era
    }

    pub fn silence(&self, now: LocalTime) -> Duration {
        now - self.heard
    }

    /// Notes a live page, and if it begins a later tick, says how many ticks were skipped.
    pub fn note_live(&mut self, mark: Mark) -> Option<u64> {
        let before = self.live;
        self.live = before.max(mark);
        (mark.era == before.era).then_some(mark.tick)?.checked_sub(before.tick.checked_add(1)?)
    }

    pub fn hear_origin(&mut self, now: LocalTime, mark: Mark) {
        if mark.era > self.newest.era {
            self.early.clear();
            self.pace.is_held_back = false;
        }
        (self.newest, self.heard) = (self.newest.max(mark), now);
    }

    pub fn tick(&mut self) {
        self.earlier = [self.earlier[1], self.newest];
    }

    /// Takes a page and any that waited for it, and says whether a block moved to a new era.
    pub fn take(&mut self, now: LocalTime, page: Page, relayed: bool) -> bool {
        let renewed = self.table.apply(now, &page, relayed);
        self.early.retain(|_, (received, early)| {
            self.table.apply(*received, early, false);
            self.table.is_behind(early)
        });
        if relayed {
            // The answer may have stopped short of what we asked for.
            let (_, next_block) = &mut self.sweep;
            *next_block = page.end();
        } else if self.table.is_behind(&page) {
            self.early.insert(page.id(), (now, page));
            if self.early.len() > RECENT_PAGES {
                self.early.pop_first();
            }
        }
        renewed
    }

    /// What to ask of the origin, within the first `share` of the stream.
    pub fn fetch(&mut self, now: LocalTime, share: f64, congestion: Congestion) -> Option<Fetch> {
        if !self.pace.may_ask(now, congestion) {
            return None;
        }
        let admitted = (self.table.blocks().len() as f64 * share) as usize;
        let (era, overdue) = (self.newest.era, self.earlier[0]);
        let mut wants =
            self.table.wants(|block, ours| block < admitted && (ours.era < era || ours < overdue));
        if wants.is_empty() {
            self.pace.is_held_back = false;
            return None;
        }
        let (question, limit) = (Question::at(now), self.pace.ask(now, congestion));
        if congestion.is_present() {
            wants.sort_by_key(|want| want.after);
            wants.truncate(2);
            return Some(Fetch { question, wants, lost: None, limit });
        }
        // Each want takes a page of its own, so to name more would only lengthen the question.
        wants.truncate(if self.pace.is_held_back { SPARE_PAGES } else { MAX_WANTS });
        let lost = Lost { through: overdue.tick, held: self.early.keys().copied().collect() };
        Some(Fetch { question, wants, lost: Some(lost), limit })
    }

    /// Which peer to ask, and for what, given how far each has come in its newest block. Any of them
    /// may be ahead in any other block, so we go through the whole stream with one after another.
    pub fn fetch_relayed(
        &mut self,
        now: LocalTime,
        peers: &[(CopyId, Mark)],
        congestion: Congestion,
    ) -> Option<(CopyId, Fetch)> {
        if !self.pace.may_ask(now, congestion) {
            return None;
        }
        let first_wants = |from: (CopyId, usize)| {
            peers.iter().find_map(|&(peer, theirs)| {
                let is_wanted =
                    |block, ours: Mark| (peer, block) >= from && ours.era > 0 && ours < theirs;
                let mut wants = self.table.wants(is_wanted);
                wants.truncate(MAX_WANTS);
                Some((peer, wants.last()?.blocks.end, wants))
            })
        };
        let (peer, end, wants) = first_wants(self.sweep).or_else(|| first_wants(START))?;
        self.sweep = (peer, end);
        let (question, limit) = (Question::at(now), self.pace.ask(now, congestion));
        Some((peer, Fetch { question, wants, lost: None, limit }))
    }

    /// Answers a peer for which the origin is dead or out of reach.
    pub fn relay(&self, now: LocalTime, fetch: &Fetch) -> Vec<Page> {
        self.table.pages(now, &fetch.wants, fetch.limit.in_pages(Room::PLAIN))
    }
}
