//! What a gateway sends to one copy.
//!
//! A live page is of no use to a block that is far behind. So after congestion live pages return
//! only to the blocks that the copy has fetched since, and the changes that are left out pay for
//! fetching the rest. The stream then takes little more room than a healthy one, however far behind
//! the copy is.

use baton_model::LocalTime;

use super::{Fetch, Origin, Page, Room, SPARE_PAGES};
use crate::outbox::{ROUTINE_BYTES, size_of_encoded};

/// To catch up, a stream may exceed its healthy size by one part in so many.
const SLACK: usize = 8;

/// The bytes that each scan may take however little has changed, so that a quiet stream catches up too.
const LEAST_ROOM: usize = ROUTINE_BYTES / 3;

#[derive(Clone, Debug)]
pub(crate) struct Feed {
    is_congested: bool,
    /// The blocks before this one get live pages.
    reach: usize,
    /// The bytes that recent scans had room for, and did not send.
    spare: usize,
}

impl Default for Feed {
    fn default() -> Self {
        Self { is_congested: false, reach: usize::MAX, spare: 0 }
    }
}

impl Feed {
    pub fn is_congested(&self) -> bool {
        self.is_congested
    }

    /// Takes the copy's word. What it fetched under congestion is behind again, and earns no room.
    pub fn note_congestion(&mut self, is_congested: bool) {
        if is_congested || self.is_congested {
            *self = Self { is_congested, reach: 0, spare: 0 };
        }
    }

    /// As much of one scan's pages as the copy can use.
    pub fn live(&mut self, pages: &[Page]) -> Vec<Page> {
        let sent: Vec<_> = pages.iter().filter_map(|page| page.before(self.reach)).collect();
        let healthy = size_of_encoded(&pages);
        let room = (healthy + healthy / SLACK).max(LEAST_ROOM);
        self.spare = (self.spare + room - size_of_encoded(&sent)).min(SPARE_PAGES * ROUTINE_BYTES);
        sent
    }

    /// Answers a fetch. Live pages follow from now on, as far as the answer goes.
    pub fn answer(&mut self, now: LocalTime, origin: &Origin, fetch: &Fetch) -> Vec<Page> {
        let room = Room { reach: self.reach, spare_pages: self.spare / ROUTINE_BYTES };
        let pages = origin.answer(now, fetch, room);
        // If refusals were charged too, the questions could use up the room before it made a page.
        if !pages.is_empty() {
            self.spare = self.spare.saturating_sub(size_of_encoded(&(fetch, &pages)));
        }
        if !self.is_congested {
            self.reach = pages.iter().map(Page::end).fold(self.reach, usize::max);
        }
        pages
    }
}
