//! A stream at a copy: what it shows, and what it still has to ask for.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_model::LocalTime;

use super::table::{Page, Table};
use super::{Congestion, Fetch, Lost, Mark, PageId, RECENT_PAGES, Want};
use crate::window::Window;

/// How long an answer may take before we ask again.
const PATIENCE: Duration = Duration::from_millis(150);

/// An answer that takes longer than this has waited in a queue, which loses nothing until it is full.
const QUEUED: Duration = Duration::from_millis(50);

/// Under congestion we ask for one page this often, of whatever is most out of date.
const TRICKLE: Duration = Duration::from_millis(250);

/// An answer that comes before this has met no queue, so the next question need not wait.
const PROMPT: Duration = Duration::from_millis(20);

/// How fast we fetch what we missed. Congestion ends for every line at once, and whole windows
/// from all of them would bring it back. So we ask for single pages, until we lack
/// nothing of the era.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Pace {
    Full,
    /// The network has been losing datagrams.
    AfterLoss,
    /// The network has been slow, so it has a deep queue that we could fill.
    AfterDelay,
}

impl Pace {
    fn due_to(congestion: Congestion) -> Self {
        match (congestion.was_slow(), congestion.is_present()) {
            (true, _) => Self::AfterDelay,
            (false, true) => Self::AfterLoss,
            (false, false) => Self::Full,
        }
    }

    /// The least time between questions, unless the answer was prompt.
    fn pause(self) -> Duration {
        match self {
            Self::Full => Duration::ZERO,
            Self::AfterLoss => TRICKLE,
            Self::AfterDelay => TRICKLE * 2,
        }
    }
}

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
    pace: Pace,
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
            pace: Pace::Full,
        }
    }

    /// The era in which we last heard the origin.
    pub fn era(&self) -> u64 {
        self.newest.era
    }

    pub fn is_held_back(&self) -> bool {
        self.pace > Pace::Full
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
            self.pace = Pace::Full;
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
        let is_trickling = congestion.is_present() && waited < TRICKLE + congestion.grace() * 2;
        let is_pausing = (PROMPT..self.pace.pause()).contains(&waited);
        if is_expecting || is_pausing || is_trickling {
            return None;
        }
        let mut wants: Vec<Want> = self.table.wants(is_wanted);
        // Single pages would all go to the blocks that we have, and leave the empty ones empty.
        let is_starting =
            self.pace == Pace::AfterLoss && wants.iter().any(|want| want.after.era == 0);
        let lasting = if wants.is_empty() || is_starting { Pace::Full } else { self.pace };
        self.pace = lasting.max(Pace::due_to(congestion));
        (!wants.is_empty()).then(|| {
            (self.asked, self.is_awaiting) = (now, true);
            if congestion.is_present() || self.pace == Pace::AfterDelay {
                self.window.close();
                wants.sort_by_key(|want| want.after);
                wants.truncate(2);
                return Fetch { wants, lost: None, limit: 1 };
            }
            let held = self.early.keys().copied().collect();
            let limit = if self.pace == Pace::Full { self.window.ask() } else { 1 };
            Fetch { wants, lost: Some(Lost { through: self.earlier[0].tick, held }), limit }
        })
    }

    /// Answers a peer for which the origin is dead or out of reach.
    pub fn relay(&self, now: LocalTime, fetch: &Fetch) -> Vec<Page> {
        self.table.pages(now, &fetch.wants, fetch.limit)
    }
}
