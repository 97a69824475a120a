//! How a copy comes by the other copies' segments.
//!
//! An author sends the start of each new frame to all, which is usually the whole of it. Every copy also
//! lists a few of its segments now and then. Whoever learns of more than it has asks for it, one piece at a time.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use baton_model::CopyId;

use super::Outgoing;
use super::store::Store;
use crate::transport::{Holding, Lot, RecordsMessage, SegmentId};

/// This much fits in one datagram, and is all that is asked for after a loss.
const SMALL_PIECE: u16 = 1_050;
const LARGE_PIECE: u16 = 3 * SMALL_PIECE;
/// So a copy fetches 30 kB a second at most.
const ASK_EVERY: Duration = Duration::from_millis(100);
/// A question and its answer may each lie unread for a tick, and wait in a queue.
const PATIENCE: Duration = Duration::from_millis(600);
/// A copy that has left so many questions unanswered is not asked again until it speaks.
const MOST_TRIES: u8 = 3;

const LIST_EVERY: Duration = Duration::from_secs(5);
/// A list has the newest few of each lot, and so many of all the segments in turn.
const NEWEST: usize = 5;
const IN_TURN: usize = 16;
/// To be behind in a segment by less than a few frames, or a recipe, is not to lack anything.
const ON_ITS_WAY_MS: u64 = 10_000;
const ON_ITS_WAY_BYTES: u32 = 64 << 10;
/// More offers than this are forgotten. They come round again.
const MOST_OFFERS: usize = 1_024;

pub struct Exchange {
    /// What other copies have and we lack, and one that has it.
    offers: BTreeMap<SegmentId, (Holding, CopyId)>,
    asked: Option<(SegmentId, CopyId)>,
    /// How many questions in a row have had no answer.
    tries: u8,
    asked_at: Instant,
    lists_at: Instant,
    page: usize,
    /// For each copy whose pages have so far shown nothing that we lack, the next of them.
    next_pages: BTreeMap<CopyId, u16>,
    /// Whether all of some copy's have, and none has shown otherwise since.
    is_level: bool,
    listed_at: Instant,
}

impl Exchange {
    pub fn new(now: Instant) -> Self {
        Self {
            offers: BTreeMap::new(),
            asked: None,
            tries: 0,
            asked_at: now,
            lists_at: now,
            page: 0,
            next_pages: BTreeMap::new(),
            is_level: false,
            listed_at: now,
        }
    }

    /// Tells all of the frame that we have just written there.
    pub fn announce(store: &mut Store, (segment, offset): (SegmentId, u32)) -> Outgoing {
        (None, piece(store, segment, offset, LARGE_PIECE))
    }

    pub fn handle_message(
        &mut self,
        store: &mut Store,
        now: Instant,
        from: CopyId,
        message: RecordsMessage,
    ) -> io::Result<Option<Outgoing>> {
        match message {
            RecordsMessage::Have { holdings, page, is_last } => {
                self.compare(store, from, &holdings, page, is_last);
                holdings.into_iter().for_each(|theirs| self.note(store, from, theirs));
                self.listed_at = now;
            }
            RecordsMessage::Want { segment, offset, most } => {
                return Ok(Some((
                    Some(from),
                    piece(store, segment, offset, most.min(LARGE_PIECE)),
                )));
            }
            RecordsMessage::Piece { of, offset, bytes } => {
                store.extend(&of, offset, &bytes)?;
                if self.asked.take_if(|asked| *asked == (of.segment, from)).is_some() {
                    self.tries = 0;
                    self.offers.remove(&of.segment);
                }
                self.note(store, from, of);
            }
        }
        Ok(None)
    }

    /// The next message that is due.
    pub fn poll(&mut self, store: &Store, now: Instant) -> Option<Outgoing> {
        if now >= self.lists_at {
            self.lists_at = now + LIST_EVERY;
            return Some((None, self.list(store)));
        }
        self.asks_at().filter(|&at| now >= at)?;
        if let Some((_, silent)) = self.asked.take() {
            self.tries = self.tries.saturating_add(1);
            if self.tries >= MOST_TRIES {
                self.offers.retain(|_, &mut (_, copy)| copy != silent);
            }
        }
        let (segment, from) = self.most_wanted(store)?;
        (self.asked, self.asked_at) = (Some((segment, from)), now);
        let most = if self.tries == 0 { LARGE_PIECE } else { SMALL_PIECE };
        Some((
            Some(from),
            RecordsMessage::Want { segment, offset: store.holding(segment).len, most },
        ))
    }

    /// Until when we can say that we have all that another copy has, but for the last few seconds.
    pub fn level_until(&self) -> Option<Instant> {
        self.is_level.then(|| self.listed_at + LIST_EVERY * 3)
    }

    pub fn deadline(&self) -> Instant {
        self.asks_at().map_or(self.lists_at, |at| at.min(self.lists_at))
    }

    fn asks_at(&self) -> Option<Instant> {
        let pause = if self.asked.is_some() { PATIENCE } else { ASK_EVERY };
        (!self.offers.is_empty()).then(|| self.asked_at + pause)
    }

    /// Of the main lot before the bulk, and the newest first.
    fn most_wanted(&mut self, store: &Store) -> Option<(SegmentId, CopyId)> {
        loop {
            let &(best, from) =
                self.offers.values().max_by_key(|(it, _)| (it.segment.lot, it.last_ms))?;
            if store.wants(&best) {
                return Some((best.segment, from));
            }
            self.offers.remove(&best.segment);
        }
    }

    fn compare(
        &mut self,
        store: &Store,
        from: CopyId,
        theirs: &[Holding],
        page: u16,
        is_last: bool,
    ) {
        let is_lacking = |theirs: &Holding| {
            let ours = store.holding(theirs.segment);
            let is_on_its_way = theirs.last_ms.saturating_sub(ours.last_ms) < ON_ITS_WAY_MS
                && ours.len > 0
                && theirs.len.saturating_sub(ours.len) < ON_ITS_WAY_BYTES;
            store.wants(theirs) && !is_on_its_way
        };
        let is_next = self.next_pages.remove(&from) == Some(page) || page == 0;
        if theirs.iter().any(is_lacking) {
            self.is_level = false;
            self.next_pages.clear();
        } else if is_next {
            self.is_level |= is_last;
            self.next_pages.insert(from, page.saturating_add(1));
        }
    }

    fn note(&mut self, store: &Store, from: CopyId, theirs: Holding) {
        let known = self.offers.get(&theirs.segment);
        let is_better =
            known.map_or(self.offers.len() < MOST_OFFERS, |(known, _)| theirs.len >= known.len);
        if is_better && store.wants(&theirs) {
            self.offers.insert(theirs.segment, (theirs, from));
        }
    }

    fn list(&mut self, store: &Store) -> RecordsMessage {
        let all = store.all();
        let newest = |lot| all.iter().filter(move |it| it.segment.lot == lot).take(NEWEST);
        let (page, first) = (self.page as u16, self.page * IN_TURN);
        let is_last = first + IN_TURN >= all.len();
        self.page = if is_last { 0 } else { self.page + 1 };
        let mut listed: Vec<_> = newest(Lot::Main).chain(newest(Lot::Bulk)).copied().collect();
        listed.extend(all.iter().skip(first).take(IN_TURN));
        listed.sort_by_key(|holding| holding.segment);
        listed.dedup();
        RecordsMessage::Have { holdings: listed, page, is_last }
    }
}

fn piece(store: &mut Store, segment: SegmentId, offset: u32, most: u16) -> RecordsMessage {
    let bytes = store.read(segment, offset, most);
    RecordsMessage::Piece { of: store.holding(segment), offset, bytes }
}
