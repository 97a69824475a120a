//! What one node sends one copy of one stream.

use std::time::Duration;

use baton_model::LocalTime;

use super::{Delivery, Mark, Page, RECEIPT_PERIOD, Receipt, Table};
use crate::message::Part;
use crate::outbox::size_of_encoded;

/// How many receipts' bytes may be saved up, so that a late receipt costs no turn.
const SAVED_RECEIPTS: isize = 2;

#[derive(Clone, Debug)]
pub(crate) struct Carousel {
    stream: usize,
    bytes_per_receipt: isize,
    bytes_per_turn: isize,
    /// It sends only one in so many of those, while leases need the room.
    share: isize,
    receipt: Receipt,
    receipt_came: LocalTime,
    /// The bytes that are paid for. A page is at least a block, and may leave a debt.
    credit: isize,
    /// The block at which the next turn begins.
    next: usize,
    turns: u8,
    /// Whether the last two receipts showed the copy taking what it is sent.
    is_keeping_up: bool,
    /// How far the last lap went, if one turn did all of it.
    lapped: Option<Mark>,
}

impl Carousel {
    /// It sends `rate` bytes a second, if it is turned once in each `period`.
    pub fn new(stream: usize, rate: u32, period: Duration) -> Self {
        let bytes_in = |span: Duration| (span.as_secs_f64() * f64::from(rate)).ceil() as isize;
        let (bytes_per_receipt, bytes_per_turn) = (bytes_in(RECEIPT_PERIOD), bytes_in(period));
        Self {
            stream,
            bytes_per_receipt,
            bytes_per_turn,
            share: 1,
            receipt: Receipt::default(),
            receipt_came: LocalTime::default(),
            credit: 0,
            next: 0,
            turns: 0,
            is_keeping_up: false,
            lapped: None,
        }
    }

    /// Goes on at another `rate`.
    pub fn revise(&mut self, stream: usize, rate: u32, period: Duration) {
        self.stream = stream;
        let Self { bytes_per_receipt, bytes_per_turn, .. } = Self::new(self.stream, rate, period);
        (self.bytes_per_receipt, self.bytes_per_turn) = (bytes_per_receipt, bytes_per_turn);
    }

    pub fn is_relaying(&self) -> bool {
        self.receipt.relayed
    }

    pub fn limit_to_one_in(&mut self, share: isize) {
        self.share = share;
    }

    /// Returns the answer, if the receipt asks for one at once.
    pub fn take_receipt(&mut self, now: LocalTime, table: &Table, receipt: Receipt) -> Vec<Part> {
        let most = self.bytes_per_receipt * SAVED_RECEIPTS + self.bytes_per_turn;
        let paid =
            if receipt.pays_half { self.bytes_per_receipt / 2 } else { self.bytes_per_receipt };
        self.is_keeping_up = receipt.is_routine() && receipt.stalest() > self.receipt.stalest();
        (self.receipt, self.credit) = (receipt, most.min(self.credit + paid));
        self.receipt_came = now;
        let question = if self.share == 1 { self.receipt.question } else { None };
        question.map_or(Vec::new(), |_| self.spend(now, table, paid, question))
    }

    pub fn turn(&mut self, now: LocalTime, table: &Table) -> Vec<Part> {
        self.spend(now, table, self.bytes_per_turn / self.share, None)
    }

    fn spend(
        &mut self,
        now: LocalTime,
        table: &Table,
        most: isize,
        answers: Option<u32>,
    ) -> Vec<Part> {
        let pages = self.go_round(now, table, most.min(self.credit));
        let (relayed, count) = (self.receipt.relayed, pages.len());
        let held_ms = (now - self.receipt_came).as_millis() as u64;
        let not_before_ms = self.receipt.sent_ms.saturating_add(held_ms);
        let part = |(number, page)| {
            // An answer takes several datagrams, and any of them may be lost.
            self.turns = self.turns.wrapping_add(u8::from(number == 1 || answers.is_some()));
            let (turn, answers) = (self.turns, if number == count { answers } else { None });
            let delivery = Delivery { page, relayed, turn, answers, not_before_ms };
            Part::Page { stream: self.stream, delivery }
        };
        let parts: Vec<_> = (1..).zip(pages).map(part).collect();
        self.credit -= parts.iter().map(size_of_encoded).sum::<usize>() as isize;
        parts
    }

    /// Goes on from where the last turn stopped, for one lap at most.
    fn go_round(&mut self, now: LocalTime, table: &Table, mut room: isize) -> Vec<Page> {
        let (mut pages, mut newest, in_flight) = (Vec::new(), None, self.in_flight());
        let lap = [self.next..usize::MAX, 0..self.next];
        for (part, run) in
            lap.iter().flat_map(|part| self.receipt.runs.iter().map(move |r| (part, r)))
        {
            let mut rest = run.blocks.start.max(part.start)..run.blocks.end.min(part.end);
            let after =
                in_flight.filter(|it| it.era == run.mark.era).unwrap_or_default().max(run.mark);
            while let Some(first) = table.first_after(after, rest.clone()) {
                let page = table.page(now, first..rest.end, after, room.max(0) as usize);
                let bytes = page.bytes() as isize;
                if room <= 0 || (bytes > room && !pages.is_empty()) {
                    (self.next, self.lapped) = (first, None);
                    return pages;
                }
                (rest.start, room) = (page.blocks.end, room - bytes);
                newest = Some(page.mark);
                pages.push(page);
            }
        }
        (self.next, self.lapped) = (0, newest);
        pages
    }

    /// Up to where the changes are taken to be on their way. Behind a queue a receipt is old, and pages that
    /// began from it would grow with the queue. The last tick is sent again, so that one loss costs nothing.
    fn in_flight(&self) -> Option<Mark> {
        if !self.is_keeping_up {
            return None;
        }
        let lapped = self.lapped?;
        Some(Mark { tick: lapped.tick.saturating_sub(1), ..lapped })
    }
}
