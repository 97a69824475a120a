//! The first step of a write: reserve, at a majority, a version that is above all their counters.
//!
//! Nothing is logged or proposed until then. Any later write meets that majority, and so outranks this
//! one whether or not it was saved. The writer guesses from its own counter, and if an answer shows
//! the guess too low it picks above that, which takes one more round trip.
//!
//! Counters are in memory, so a copy answers only up to a ceiling on its disk, and starts from that.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{Copies, CopyId, LocalTime, Roster};

use super::context::Context;
use super::stamps::Dates;
use super::tickets::Asker;
use super::values::Values;
use crate::message::{GatewayTime, Part};
use crate::registers::{Batch, Register};
use crate::retry::Retry;
use crate::{Error, MAX_BATCH, Ticket, Version};

/// Writes are refused while this much is waiting or pending, which bounds it even when no disk
/// syncs for hours.
const MAX_WEIGHT: usize = 8 * MAX_BATCH;

/// The least time between queries on a link that may be narrow.
const NARROW_SPACING: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Default)]
pub(super) struct Queries {
    waiting: VecDeque<Waiting>,
    weight: usize,
    query: u64,
    /// Those to whom the latest query has yet to be sent.
    to_query: Option<Copies>,
    /// By [`CopyId`], the last of our queries that its present life has answered.
    answered: Vec<u64>,
    retry: Retry,
    next_flush: LocalTime,
}

/// A write whose version is not yet reserved.
#[derive(Clone, Debug)]
struct Waiting {
    /// The first query that was made after it began. Its version must beat a majority's answers from then on.
    first_query: u64,
    /// The first that names its present version, in the present round.
    query: u64,
    ticket: Ticket,
    batch: Batch,
    dates: Dates,
}

/// Answers a peer's query.
pub(super) fn answer(
    cx: &mut Context,
    values: &mut Values,
    from: CopyId,
    query: u64,
    reserve: u64,
    times: &[GatewayTime],
) {
    let times = cx.stamps.answer(cx.now.local, (from, query), times);
    let answer = Part::Counter { query, counter: values.counter(), times };
    reserve_and_answer(cx, values, from, reserve, answer);
}

/// Raises our counter, and sends the answer once no restart can lower that again.
pub(super) fn reserve_and_answer(
    cx: &mut Context,
    values: &mut Values,
    from: CopyId,
    reserve: u64,
    answer: Part,
) {
    if !cx.is_caught_up() {
        return;
    }
    values.raise_counter(reserve);
    if cx.log.has_synced_ceiling(reserve) {
        cx.link.send(from, answer);
    } else {
        cx.log.keep_ceiling_above(reserve);
        cx.link.send_once_synced(&cx.log, from, answer);
    }
}

impl Queries {
    pub fn new(roster: Roster) -> Self {
        Self { answered: vec![0; roster.copies.into()], ..Self::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    /// `pending` is the weight of the batches that have their versions.
    pub fn has_room_for(&self, batch: &Batch, pending: usize) -> bool {
        self.weight + pending + batch.weight() <= MAX_WEIGHT
    }

    /// Takes a client's write, and asks a quorum.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        values: &mut Values,
        (written, dates): (Vec<(Register, f64)>, Dates),
        pending: usize,
        quorum: Copies,
    ) -> Result<Ticket, Error> {
        let batch = Batch { version: Version::INITIAL, values: written };
        cx.link.check_for_queue()?;
        if !self.has_room_for(&batch, pending) {
            return Err(Error::Busy);
        }
        let ticket = cx.tickets.issue(cx.now.local, Asker::Writer)?;
        if self.is_idle() {
            self.retry = cx.begin_retry(cx.link.round_trip().hedge());
        }
        self.begin_query(cx, self.to_query.unwrap_or(quorum));
        self.weight += batch.weight();
        let (query, batch) = (self.query, Batch { version: values.next_version(cx), ..batch });
        self.waiting.push_back(Waiting { first_query: query, query, ticket, batch, dates });
        Ok(ticket)
    }

    /// Drops a write, if it is still here.
    pub fn abandon(&mut self, cx: &mut Context, ticket: Ticket, why: Error) {
        let place = self.waiting.iter().position(|write| write.ticket == ticket);
        if let Some(write) = place.and_then(|place| self.waiting.remove(place)) {
            self.weight -= write.batch.weight();
            cx.answer_write(ticket, Err(why));
        }
    }

    fn begin_query(&mut self, cx: &Context, peers: Copies) {
        self.query = (cx.uptime().as_micros() as u64).max(self.query + 1);
        self.to_query = Some(peers);
    }

    /// One query serves all the writes that began before it. On a link that may be narrow, a burst shares a few.
    pub fn flush(&mut self, cx: &mut Context) {
        let is_narrow = cx.link.congestion().narrow().is_some();
        if is_narrow && self.to_query.is_some() && cx.now.local < self.next_flush {
            return cx.link.wake_at(self.next_flush);
        }
        if let Some((peers, last)) = self.to_query.take().zip(self.waiting.back()) {
            self.next_flush = cx.now.local + NARROW_SPACING;
            let times = cx.stamps.with_query(cx.now.local, self.waiting.iter().map(|it| &it.dates));
            let query = Part::Query { query: self.query, reserve: last.batch.version.major, times };
            for peer in cx.others().filter(|&peer| peers.contains(peer)) {
                cx.link.send(peer, query.clone());
            }
        }
    }

    /// Takes what came with an answer.
    pub fn take_times(&mut self, cx: &mut Context, times: &[GatewayTime]) {
        cx.stamps.hear_copy(cx.now.local, times);
        for write in self.waiting.iter_mut().filter(|_| !times.is_empty()) {
            cx.stamps.take_answer(cx.now.local, &mut write.dates, times);
        }
    }

    /// Takes an answer. One to a query that we have yet to make would pass for an answer to all before it.
    pub fn take_counter(
        &mut self,
        cx: &mut Context,
        values: &mut Values,
        from: CopyId,
        query: u64,
        counter: u64,
    ) {
        if query > self.query {
            return;
        }
        values.raise_counter(counter);
        let round_trip = cx.uptime().saturating_sub(Duration::from_micros(query));
        cx.link.sample_round_trip(cx.now.local, from, round_trip);
        // Only a copy's first answer can outbid a write, and only until a majority has answered.
        // Rivals could otherwise outbid each other for ever.
        let settled = self.answered_by_majority(cx, cx.is_caught_up());
        let settled = settled.unwrap_or(0).max(self.answered[from.index()]);
        self.answered[from.index()] = query.max(self.answered[from.index()]);
        let is_outbid = |write: &Waiting| {
            (settled + 1..=query).contains(&write.first_query)
                && counter >= write.batch.version.major
        };
        if let Some(first) = self.waiting.iter().position(is_outbid) {
            self.pick_again(cx, values, first);
        }
    }

    /// Those behind the `first` get new versions too, so that one copy's writes keep their order.
    fn pick_again(&mut self, cx: &mut Context, values: &mut Values, first: usize) {
        self.begin_query(cx, cx.others().collect());
        self.retry = cx.begin_retry(cx.link.round_trip().timeout());
        for write in self.waiting.range_mut(first..) {
            (write.query, write.batch.version) = (self.query, values.next_version(cx));
        }
    }

    /// Every write that is here.
    pub fn waiting(&self) -> impl Iterator<Item = (Ticket, &Batch)> {
        self.waiting.iter().map(|write| (write.ticket, &write.batch))
    }

    /// The writes whose versions a majority has reserved, in order.
    pub fn reserved(&self, cx: &Context) -> impl Iterator<Item = (Ticket, Version)> {
        let reserved = self.waiting.iter().take_while(|write| self.is_reserved(cx, write));
        reserved.map(|write| (write.ticket, write.batch.version))
    }

    /// Takes those, up to the first that may not go on yet, and dates their orders.
    pub fn take_reserved(
        &mut self,
        cx: &mut Context,
        values: &Values,
        may_go: impl Fn(Ticket, Version) -> bool,
    ) -> Vec<(Batch, Ticket)> {
        let mut reserved = Vec::new();
        for _ in 0..self.reserved(cx).take_while(|&(ticket, it)| may_go(ticket, it)).count() {
            let Some(Waiting { mut batch, ticket, dates, .. }) = self.pop_if(|_| true) else {
                break;
            };
            cx.stamps.stamp((cx.now.local, cx.me), values.registers(), dates, &mut batch.values);
            reserved.push((batch, ticket));
            self.retry = cx.begin_retry(cx.link.round_trip().hedge());
        }
        reserved
    }

    fn is_reserved(&self, cx: &Context, write: &Waiting) -> bool {
        let we_count = cx.is_caught_up() && cx.log.has_synced_ceiling(write.batch.version.major);
        Some(write.query) <= self.answered_by_majority(cx, we_count)
    }

    fn answered_by_majority(&self, cx: &Context, we_count: bool) -> Option<u64> {
        let has_majority = |&query: &u64| {
            let answers = self.answered.iter().filter(|&&answered| answered >= query).count();
            cx.is_majority(answers, we_count)
        };
        self.answered.iter().copied().filter(has_majority).max()
    }

    /// The peers that have not answered the last query that a majority has.
    pub fn silent(&self, cx: &Context) -> Copies {
        let answered = self.answered_by_majority(cx, cx.is_caught_up());
        cx.others().filter(|peer| Some(self.answered[peer.index()]) < answered).collect()
    }

    /// A new round has begun, so a copy that has answered may since have lost its disk.
    pub fn reserve_again(&mut self, cx: &Context) {
        if !self.is_idle() {
            self.begin_query(cx, cx.others().collect());
            self.waiting.iter_mut().for_each(|write| write.query = self.query);
        }
    }

    /// A peer has restarted.
    pub fn forget(&mut self, peer: CopyId) {
        self.answered[peer.index()] = 0;
    }

    pub fn retry(&mut self, cx: &mut Context) {
        while self.pop_if(|first| !cx.tickets.is_open(first.ticket)).is_some() {}
        if !self.is_idle() {
            if self.retry.fire(cx.now.local, cx.link.congestion().grace()) {
                self.begin_query(cx, cx.others().collect());
                self.retry.wait_at_least(cx.now.local, cx.link.round_trip().timeout());
            }
            cx.link.wake_at(self.retry.at());
        }
    }

    fn pop_if(&mut self, test: impl FnOnce(&mut Waiting) -> bool) -> Option<Waiting> {
        self.waiting.pop_front_if(test).inspect(|first| self.weight -= first.batch.weight())
    }
}
