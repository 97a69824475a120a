//! A stream at a copy: what it shows, and what it still has to ask for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_model::{CopyId, LocalTime};

use super::table::{Page, Table};
use super::{Congestion, Fetch, Limit, Lost, Mark, PageId, RECENT_PAGES, SPARE_PAGES};
use crate::window::Window;

/// How long an answer may take before we ask again.
const PATIENCE: Duration = Duration::from_millis(150);

/// An answer that takes longer than this has waited in a queue, which loses nothing until it is full.
const QUEUED: Duration = Duration::from_millis(50);

/// An answer that comes before this has met no queue, so there is room for another page.
const PROMPT: Duration = Duration::from_millis(10);

#[derive(Clone, Debug)]
pub(crate) struct Mirror {
    pub table: Table,
    /// Pages that came after a gap, and when.
    early: BTreeMap<PageId, (LocalTime, Page)>,
    /// The newest mark that we have had from the origin.
    newest: Mark,
    /// What that was at our last two ticks. A page from before the older one is lost, not late.
    earlier: [Mark; 2],
    /// The newest mark that came unasked.
    live: Mark,
    heard: LocalTime,
    window: Window,
    asked: LocalTime,
    is_awaiting: bool,
    /// Whether we still lack something that congestion kept from us. Congestion ends for every line
    /// at once, and whole windows from all of them would bring it back.
    is_held_back: bool,
    /// While the origin is silent: the peer whose turn it is, and the block to ask it for next.
    sweep: (CopyId, usize),
}

impl Mirror {
    pub fn new(ids: Range<u32>) -> Self {
        Self {
            table: Table::new(ids),
            early: BTreeMap::new(),
            newest: Mark::default(),
            earlier: Default::default(),
            live: Mark::default(),
            heard: LocalTime::default(),
            window: Window::default(),
            asked: LocalTime::default(),
            is_awaiting: false,
            is_held_back: false,
            sweep: (CopyId(0), 0),
        }
    }

    /// The era in which we last heard the origin.
    pub fn era(&self) -> u64 {
        self.newest.era
    }

    pub fn is_held_back(&self) -> bool {
        self.is_held_back
    }

    pub fn hold_back(&mut self) {
        self.is_held_back = true;
    }

    pub fn silence(&self, now: LocalTime) -> Duration {
        now - self.heard
    }

    /// Notes a live page, and if it begins a later tick, says how many ticks were skipped.
    pub fn note_live(&mut self, mark: Mark) -> Option<u64> {
        let before = self.live;
        self.live = before.max(mark);
        (mark.era == before.era).then_some(mark.tick)?.checked_sub(before.tick + 1)
    }

    pub fn hear_origin(&mut self, now: LocalTime, mark: Mark) {
        if mark.era > self.newest.era {
            self.early.clear();
            self.is_held_back = false;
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
            self.sweep.1 = page.end();
        } else if self.table.is_behind(&page) {
            self.early.insert(page.id(), (now, page));
            if self.early.len() > RECENT_PAGES {
                self.early.pop_first();
            }
        }
        renewed
    }

    /// Counts a page of an answer that has `of` pages.
    pub fn count_answer(&mut self, now: LocalTime, of: usize) {
        if self.window.receive(of) {
            self.is_awaiting = false;
            if now - self.asked > QUEUED {
                self.window.halve();
            }
        }
    }

    /// What to ask of the origin, within the first `share` of the stream.
    pub fn fetch(&mut self, now: LocalTime, share: f64, congestion: Congestion) -> Option<Fetch> {
        if !self.may_ask(now, congestion) {
            return None;
        }
        let admitted = (self.table.blocks().len() as f64 * share) as usize;
        let (era, overdue) = (self.newest.era, self.earlier[0]);
        let mut wants =
            self.table.wants(|block, ours| block < admitted && (ours.era < era || ours < overdue));
        if wants.is_empty() {
            self.is_held_back = false;
            return None;
        }
        let limit = self.ask(now, congestion);
        if congestion.is_present() {
            wants.sort_by_key(|want| want.after);
            wants.truncate(2);
            return Some(Fetch { wants, lost: None, limit });
        }
        if self.is_held_back {
            // Each want takes a page of its own, and to name more would only lengthen the question.
            wants.truncate(SPARE_PAGES);
        }
        let held = self.early.keys().copied().collect();
        Some(Fetch { wants, lost: Some(Lost { through: overdue.tick, held }), limit })
    }

    /// Which peer to ask, and for what, given how far each has come in its newest block. Any of them
    /// may be ahead in any other block, so we go through the whole stream with one after another.
    pub fn fetch_relayed(
        &mut self,
        now: LocalTime,
        peers: &[(CopyId, Mark)],
        congestion: Congestion,
    ) -> Option<(CopyId, Fetch)> {
        if !self.may_ask(now, congestion) {
            return None;
        }
        let mut turns = [self.sweep, (CopyId(0), 0)]
            .into_iter()
            .flat_map(|from| peers.iter().map(move |&(peer, theirs)| (from, peer, theirs)));
        let (peer, end, wants) = turns.find_map(|(from, peer, theirs)| {
            let wants = self
                .table
                .wants(|block, ours| (peer, block) >= from && ours.era > 0 && ours < theirs);
            Some((peer, wants.last()?.blocks.end, wants))
        })?;
        self.sweep = (peer, end);
        Some((peer, Fetch { wants, lost: None, limit: self.ask(now, congestion) }))
    }

    fn may_ask(&self, now: LocalTime, congestion: Congestion) -> bool {
        let waited = now - self.asked;
        let is_expecting = self.is_awaiting && waited < PATIENCE;
        let is_pausing = congestion.is_present() && waited < congestion.pause();
        !is_expecting && !is_pausing
    }

    /// Notes that we ask, and says for how much.
    fn ask(&mut self, now: LocalTime, congestion: Congestion) -> Limit {
        let was_prompt = now - self.asked < PROMPT;
        (self.asked, self.is_awaiting) = (now, true);
        if !congestion.is_present() && !self.is_held_back {
            return Limit::Pages(self.window.ask());
        }
        self.window.close();
        if congestion.is_present() || was_prompt { Limit::Pages(1) } else { Limit::Spare }
    }

    /// Answers a peer for which the origin is dead or out of reach.
    pub fn relay(&self, now: LocalTime, fetch: &Fetch) -> Vec<Page> {
        self.table.pages(now, &fetch.wants, fetch.limit.in_pages(1))
    }
}
