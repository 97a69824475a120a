//! A stream at a copy: what it shows, and what it still has to ask for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_model::LocalTime;

use super::table::{Page, Table};
use super::{Congestion, Fetch, Limit, Lost, Mark, PageId, RECENT_PAGES, SPARE_PAGES, Want};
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
        }
    }

    /// The era in which we last heard the origin.
    pub fn era(&self) -> u64 {
        self.newest.era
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
        if !relayed && self.table.is_behind(&page) {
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
        let admitted = (self.table.blocks().len() as f64 * share) as usize;
        let (era, overdue) = (self.newest.era, self.earlier[0]);
        self.ask(now, congestion, |block, ours| {
            block < admitted && (ours.era < era || ours < overdue)
        })
    }

    /// What to ask of a peer that has come as far as `theirs`.
    pub fn fetch_relayed(
        &mut self,
        now: LocalTime,
        theirs: Mark,
        congestion: Congestion,
    ) -> Option<Fetch> {
        self.ask(now, congestion, |_, ours| ours.era > 0 && ours < theirs)
    }

    fn ask(
        &mut self,
        now: LocalTime,
        congestion: Congestion,
        is_wanted: impl Fn(usize, Mark) -> bool,
    ) -> Option<Fetch> {
        let waited = now - self.asked;
        let is_expecting = self.is_awaiting && waited < PATIENCE;
        if is_expecting || (congestion.is_present() && waited < congestion.pause()) {
            return None;
        }
        let mut wants: Vec<Want> = self.table.wants(is_wanted);
        if wants.is_empty() {
            self.is_held_back = false;
            return None;
        }
        (self.asked, self.is_awaiting) = (now, true);
        if congestion.is_present() {
            self.window.close();
            wants.sort_by_key(|want| want.after);
            wants.truncate(2);
            return Some(Fetch { wants, lost: None, limit: Limit::Pages(1) });
        }
        let limit = match (self.is_held_back, waited < PROMPT) {
            (false, _) => Limit::Pages(self.window.ask()),
            (true, true) => Limit::Pages(1),
            (true, false) => Limit::Spare,
        };
        if self.is_held_back {
            self.window.close();
            // Each want takes a page of its own, and to name more would only lengthen the question.
            wants.truncate(limit.given(SPARE_PAGES));
        }
        let held = self.early.keys().copied().collect();
        Some(Fetch { wants, lost: Some(Lost { through: self.earlier[0].tick, held }), limit })
    }

    /// Answers a peer for which the origin is dead or out of reach.
    pub fn relay(&self, now: LocalTime, fetch: &Fetch) -> Vec<Page> {
        self.table.pages(now, &fetch.wants, fetch.limit.given(1))
    }
}
