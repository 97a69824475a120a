//! An action's id is kept twice, in the copies' ledger and in its gateway's log. One that may have
//! lost ids reads the other's list, so that it is whole again before the other is lost too.
//!
//! Nothing waits for a list, so it goes slowly, a datagram at a time. Only a side that is sure of
//! its own list answers.

use std::time::Duration;

use baton_model::{ActionId, BootId, LocalTime, Stamp};
use serde::{Deserialize, Serialize};

/// What a page's ids may take of its datagram, with two bytes for the length of each.
const PAGE_BYTES: usize = 1_000;
const ASK_EVERY: Duration = Duration::from_millis(500);

/// Between a copy and a gateway, in either direction.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Refill {
    /// Which of this gateway's ids do you have?
    Want {
        /// Names the question, on the asker's clock.
        asked: Stamp,
        /// The last that it has been told. At first it is empty.
        after: ActionId,
    },
    /// The answer.
    Page {
        /// The question.
        asked: Stamp,
        /// The next ids, in order.
        ids: Vec<ActionId>,
        /// Whether there are no more.
        is_last: bool,
    },
}

impl Refill {
    /// No page has more ids than this.
    pub const MOST_IDS: usize = PAGE_BYTES / 3;

    /// The answer that begins with the first of these ids, which are in order.
    pub fn page<'a>(asked: Stamp, ids: impl IntoIterator<Item = &'a ActionId>) -> Self {
        let (mut rest, mut bytes) = (ids.into_iter().peekable(), 0);
        let mut fits = |id: &&ActionId| {
            bytes += id.0.len() + 2;
            bytes <= PAGE_BYTES
        };
        let ids = std::iter::from_fn(|| rest.next_if(&mut fits)).cloned().collect();
        Self::Page { asked, ids, is_last: rest.peek().is_none() }
    }
}

/// How far one node's list has been read.
#[derive(Clone, Debug)]
pub struct RefillReader {
    after: ActionId,
    /// The question that has yet to be answered.
    asked: Option<Stamp>,
    next_at: LocalTime,
    is_done: bool,
}

impl RefillReader {
    /// Every page that it takes will have been made after this time.
    pub fn new(begin_at: LocalTime) -> Self {
        Self { after: ActionId(String::new()), asked: None, next_at: begin_at, is_done: false }
    }

    /// The question to send now, if any.
    pub fn poll(&mut self, now: LocalTime, boot: BootId) -> Option<Refill> {
        if self.is_done || now < self.next_at {
            return None;
        }
        self.next_at = now + ASK_EVERY;
        let asked = *self.asked.get_or_insert(Stamp::new(boot, now));
        Some(Refill::Want { asked, after: self.after.clone() })
    }

    /// Returns the ids of a page, if it is the one that was awaited.
    pub fn take(&mut self, page: Refill) -> Option<Vec<ActionId>> {
        let Refill::Page { asked, ids, is_last } = page else { return None };
        let is_id = |id: &ActionId| (1..=crate::MAX_ACTION_ID).contains(&id.0.len());
        self.asked.take_if(|ours| *ours == asked && ids.iter().all(is_id))?;
        if let Some(last) = ids.last() {
            self.after.clone_from(last);
        }
        self.is_done = is_last;
        Some(ids)
    }

    /// Whether the last page has been taken.
    pub fn is_done(&self) -> bool {
        self.is_done
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_is_read_whole_though_every_page_comes_again_late() {
        let list: Vec<_> = (0..500).map(|n| ActionId(format!("{n:0>40}"))).collect();
        let (mut now, mut read, mut pages) = (LocalTime::default(), Vec::new(), Vec::new());
        let mut reader = RefillReader::new(now);
        while let Some(Refill::Want { asked, after }) = reader.poll(now, BootId(1)) {
            pages.push(Refill::page(asked, list.iter().filter(|&id| *id > after)));
            read.extend(pages.iter().filter_map(|page| reader.take(page.clone())).flatten());
            now = now + ASK_EVERY;
        }
        assert!(reader.is_done() && pages.len() > 20 && read == list);
    }
}
