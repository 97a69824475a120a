//! A stream at a copy: what it shows, and when and whom it asks for more.

use std::ops::Range;
use std::time::Duration;

use baton_model::{LocalTime, PointId};

use super::{Delivery, Mark, RECEIPT_PERIOD, Receipt, Run, Table};

/// The most runs that a receipt names. A turn adds about one, so they outlast any round trip.
const MOST_RUNS: usize = 16;

/// An answer that comes this soon has met no queue worth the name, so a copy with blocks to fill may
/// ask again at once. That alone goes beyond the budget, and fetches each block once.
const PROMPT: Duration = Duration::from_millis(30);

/// After so long without a page from the origin, every block has to be filled again.
const OUTAGE: Duration = Duration::from_secs(1);

/// A receipt and its page may together take this long on a sound line, where each lies unread for up to
/// a cycle or a tick. Whatever more they take counts toward the page's age.
const USUAL_ROUND_TRIP: Duration = Duration::from_millis(400);

/// Each loss adds this much to a memory of losses, which each receipt lessens by one.
const LOSS_MEMORY: u8 = 5;
/// Receipts pay half while it is above this. At 10% loss that leaves about what the usual changes
/// take. At 1% it takes two losses within half a second, and is hardly felt.
const HEAVY_LOSS: u8 = 7;

/// So many losses make a network lossy. Pages that only overtake one another seldom seem to be so many.
const LOSSY: u8 = 3;

#[derive(Clone, Debug)]
pub(crate) struct Mirror {
    pub table: Table,
    started: LocalTime,
    /// The era in which we last heard the origin.
    pub era: u64,
    /// When we learned of that era, or last had a page from its origin.
    heard: LocalTime,
    /// How many receipts have been due since then, and how often we have been round the peers.
    unanswered: usize,
    rounds: usize,
    /// The number of our last question, and when we asked it.
    asked: (u32, LocalTime),
    was_prompt: bool,
    /// Where the stream was when the last outage ended.
    pub resumed: Mark,
    /// The latest of the origin's turns that has come.
    turn: Option<u8>,
    /// How many losses this life has seen, and for how many more receipts we remember the last.
    losses: u8,
    loss_memory: u8,
}

impl Mirror {
    pub fn new(ids: Range<u32>, now: LocalTime) -> Self {
        let table = Table::new(ids);
        Self {
            table,
            started: now,
            era: 0,
            heard: now,
            unanswered: 0,
            rounds: 0,
            asked: (0, now),
            was_prompt: false,
            resumed: Mark::default(),
            turn: None,
            losses: 0,
            loss_memory: 0,
        }
    }

    pub fn hear_era(&mut self, now: LocalTime, era: u64) {
        if era > self.era {
            (self.era, self.heard, self.unanswered, self.was_prompt) = (era, now, 0, true);
            self.turn = None;
        }
    }

    /// See [`Table::renumber`]. Its blocks are filled again as quickly as after an outage.
    pub fn renumber(&mut self, ids: Range<u32>, id: impl Fn(PointId) -> Option<PointId>) {
        if self.table.renumber(ids, id) {
            (self.resumed, self.was_prompt) =
                (self.resumed.max(Mark { era: self.era, tick: 1 }), true);
        }
    }

    /// Takes a page, and says whether it filled a block.
    pub fn take(&mut self, now: LocalTime, delivery: &Delivery) -> bool {
        if !delivery.relayed {
            if now - self.heard >= OUTAGE {
                self.resumed = delivery.page.mark;
            }
            (self.heard, self.unanswered) = (now, 0);
            let step = self.turn.map_or(1, |last| delivery.turn.wrapping_sub(last).cast_signed());
            self.turn = if step > 0 { Some(delivery.turn) } else { self.turn };
            // A page that was only overtaken takes its loss back.
            let lost = i8::from(step > 1) - i8::from(step < 0);
            self.losses = self.losses.saturating_add_signed(lost);
            let memory = self.loss_memory.saturating_add_signed(lost * LOSS_MEMORY.cast_signed());
            self.loss_memory = memory.min(2 * LOSS_MEMORY);
        }
        self.was_prompt |= delivery.answers == Some(self.asked.0) && now - self.asked.1 < PROMPT;
        self.table.apply(now - self.lateness(now, delivery), &delivery.page, delivery.relayed)
    }

    fn lateness(&self, now: LocalTime, delivery: &Delivery) -> Duration {
        let not_before = Duration::from_millis(delivery.not_before_ms);
        (now - self.started).saturating_sub(not_before).saturating_sub(USUAL_ROUND_TRIP)
    }

    /// Takes all that an origin in this process holds.
    pub fn take_own(&mut self, now: LocalTime, origin: &Table) {
        for Run { mut blocks, mark } in self.table.runs(self.table.blocks()) {
            while let Some(first) = origin.first_after(mark, blocks.clone()) {
                let page = origin.page(now, first..blocks.end, mark, usize::MAX);
                self.table.apply(now, &page, false);
                (self.heard, self.unanswered) = (now, 0);
                blocks.start = page.blocks.end;
            }
        }
    }

    /// The peer to ask, if the origin has been silent for too long. Each has its turn, because any
    /// may be ahead in any block, and then the origin has one. A turn lasts until a receipt `is_due`.
    /// Silence is counted in receipts, because an origin that is seldom paid seldom sends.
    pub fn relay<T: Copy>(&mut self, silence: Duration, peers: &[T], is_due: bool) -> Option<T> {
        self.unanswered += usize::from(is_due);
        let patience = silence.div_duration_f64(RECEIPT_PERIOD).ceil() as usize;
        let turns = self.unanswered.checked_sub(patience + 1)?;
        self.rounds = turns / (peers.len() + 1);
        peers.get(turns % (peers.len() + 1)).copied()
    }

    pub fn is_lossy(&self) -> bool {
        self.losses >= LOSSY
    }

    pub fn may_hurry(&self) -> bool {
        self.was_prompt
    }

    /// How many blocks lie in the first `share` of the stream. While none does, the origin has
    /// nothing to send, and so is not silent.
    pub fn admit(&mut self, now: LocalTime, share: f64) -> usize {
        let admitted = (self.table.blocks() as f64 * share.min(1.0)) as usize;
        if admitted == 0 {
            (self.heard, self.unanswered) = (now, 0);
        }
        admitted
    }

    /// A receipt for so many blocks, if one is due or some of them have yet to be filled.
    pub fn receipt(
        &mut self,
        now: LocalTime,
        era: u64,
        admitted: usize,
        relayed: bool,
        is_due: bool,
    ) -> Option<Receipt> {
        let mut runs = self.table.runs(admitted);
        let is_filling = self.table.lacking(era, relayed).next().is_some_and(|at| at < admitted)
            || (!relayed && runs.iter().any(|run| run.mark < self.resumed));
        if is_filling {
            self.asked = (self.asked.0.wrapping_add(1), now);
        }
        // If only the catch-up rate holds us back, we may hurry again when it admits more.
        self.was_prompt &= !is_filling && admitted < self.table.blocks();
        if !(is_due || is_filling) {
            return None;
        }
        if relayed {
            // Peers may be stuck in our stalest runs too, and ahead in others.
            let first = self.rounds * MOST_RUNS % runs.len().max(1);
            runs.rotate_left(first);
        } else if runs.len() > MOST_RUNS {
            // Some are the stalest one's neighbours, because only neighbours grow together again.
            let stalest = (0..runs.len()).min_by_key(|&at| runs[at].mark);
            runs.rotate_left(stalest.unwrap_or(0));
            runs[MOST_RUNS / 4..].sort_by_key(|run| run.mark);
        }
        runs.truncate(MOST_RUNS);
        runs.sort_by_key(|run| run.blocks.start);
        let pays_half = self.loss_memory > HEAVY_LOSS;
        self.loss_memory = self.loss_memory.saturating_sub(u8::from(is_due));
        let question = is_filling.then_some(self.asked.0);
        let sent_ms = (now - self.started).as_millis() as u64;
        Some(Receipt { relayed, question, pays_half, sent_ms, runs })
    }
}
