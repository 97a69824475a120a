//! A stream where it begins: at a gateway, or at the holder.

use std::collections::VecDeque;
use std::ops::Range;

use baton_model::{LocalTime, PointId};

use super::table::{Page, Table};
use super::{Fetch, Lost, Mark, RECENT_PAGES, Room, Want};

#[derive(Clone, Debug)]
pub(crate) struct Origin {
    table: Table,
    newest: Mark,
    published: Mark,
    /// Every page of the last few ticks, and when it was made.
    recent: VecDeque<(LocalTime, Page)>,
}

impl Origin {
    pub fn new(ids: Range<u32>) -> Self {
        let (newest, published) = Default::default();
        Self { table: Table::new(ids), newest, published, recent: VecDeque::new() }
    }

    pub fn newest(&self) -> Mark {
        self.newest
    }

    /// Takes one tick's changes.
    pub fn record(&mut self, now: LocalTime, mark: Mark, changed: &[(PointId, f32)]) {
        assert!(mark > self.newest, "a stream only moves forward");
        if mark.era > self.newest.era {
            self.recent.clear();
            // Copies fetch an era's first values for themselves, at a pace that they can take.
            self.published = mark;
        }
        self.newest = mark;
        self.table.record(now, mark, changed);
    }

    /// What has changed since the last call, for every copy.
    pub fn publish(&mut self, now: LocalTime) -> Vec<Page> {
        let want = Want { blocks: self.table.blocks(), after: self.published };
        let pages = self.table.pages(now, &[want], usize::MAX);
        self.published = self.newest;
        self.recent.extend(pages.iter().map(|page| (now, page.clone())));
        while self.recent.len() > RECENT_PAGES {
            let oldest = self.recent[0].1.mark;
            self.recent.retain(|(_, page)| page.mark > oldest);
        }
        pages
    }

    /// First the recent pages that were lost, then new ones for blocks that are further behind.
    pub fn answer(&self, now: LocalTime, fetch: &Fetch, room: Room) -> Vec<Page> {
        let limit = fetch.limit.in_pages(room);
        let Some(Lost { through, held }) = &fetch.lost else {
            return self.table.pages(now, &fetch.wants, limit);
        };
        let is_recent = |want: &Want| {
            let oldest = self.recent.front();
            oldest.is_some_and(|(_, page)| {
                page.mark.era == want.after.era && page.since <= want.after.tick
            }) && want.blocks.end <= room.reach
        };
        let (near, far): (Vec<_>, Vec<_>) = fetch.wants.iter().cloned().partition(is_recent);
        let lost = self.recent.iter().filter(|(_, page)| {
            page.mark.tick <= *through
                && !held.contains(&page.id())
                && near.iter().any(|want| want.after < page.mark && page.overlaps(&want.blocks))
        });
        let aged =
            lost.filter_map(|(made, page)| Some(page.before(room.reach)?.older_by(now - *made)));
        let mut pages: Vec<_> = aged.take(fetch.limit.in_pages(Room::PLAIN)).collect();
        pages.extend(self.table.pages(now, &far, limit.saturating_sub(pages.len())));
        pages
    }
}
