//! The first step of a write: learn a majority's counter, and give the write a version above it.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{Copies, CopyId};

use super::context::Context;
use super::tickets::Asker;
use super::values::Values;
use crate::message::Part;
use crate::registers::{Batch, Register};
use crate::retry::Retry;
use crate::{Error, MAX_BATCH, Ticket, Version};

/// Writes are refused while this much is waiting or pending, which bounds it even when no disk
/// syncs for hours.
const MAX_WEIGHT: usize = 8 * MAX_BATCH;

#[derive(Clone, Debug, Default)]
pub(super) struct Queries {
    waiting: VecDeque<Unversioned>,
    weight: usize,
    query: u64,
    /// Those to whom the latest query has yet to be sent.
    to_query: Option<Copies>,
    /// By [`CopyId`], the last of our queries that its present life has answered.
    answered: [u64; CopyId::SLOTS],
    retry: Retry,
}

/// A write that waits for answers to a query made after it began.
#[derive(Clone, Debug)]
struct Unversioned {
    query: u64,
    ticket: Ticket,
    batch: Batch,
}

/// Answers a peer's query.
pub(super) fn answer(cx: &mut Context, values: &Values, from: CopyId, query: u64) {
    if cx.is_caught_up() {
        cx.link.send(from, Part::Counter { query, counter: values.counter() });
    }
}

impl Queries {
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
        values: Vec<(Register, f64)>,
        pending: usize,
        quorum: Copies,
    ) -> Result<Ticket, Error> {
        let batch = Batch { version: Version::INITIAL, values };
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
        self.waiting.push_back(Unversioned { query: self.query, ticket, batch });
        Ok(ticket)
    }

    fn begin_query(&mut self, cx: &Context, peers: Copies) {
        self.query = (cx.uptime().as_micros() as u64).max(self.query + 1);
        self.to_query = Some(peers);
    }

    /// One query serves all the writes that began before it.
    pub fn flush(&mut self, cx: &mut Context) {
        if let Some(peers) = self.to_query.take() {
            for peer in cx.others().filter(|&peer| peers.contains(peer)) {
                cx.link.send(peer, Part::Query(self.query));
            }
        }
    }

    /// Takes an answer, and returns the writes that now have their versions.
    pub fn take_counter(
        &mut self,
        cx: &mut Context,
        values: &mut Values,
        from: CopyId,
        query: u64,
        counter: u64,
    ) -> Vec<(Batch, Ticket)> {
        values.raise_counter(counter);
        cx.link.sample_round_trip(cx.uptime().saturating_sub(Duration::from_micros(query)));
        self.answered[from.index()] = query.max(self.answered[from.index()]);
        let (answered, mut versioned) = (self.answered_by_majority(cx), Vec::new());
        while let Some(write) = self.pop_if(|first| Some(first.query) <= answered) {
            let batch = Batch { version: values.next_version(cx), ..write.batch };
            versioned.push((batch, write.ticket));
            self.retry = cx.begin_retry(cx.link.round_trip().hedge());
        }
        versioned
    }

    fn answered_by_majority(&self, cx: &Context) -> Option<u64> {
        let has_majority = |&query: &u64| {
            let answers = cx.others().filter(|peer| self.answered[peer.index()] >= query);
            cx.is_majority(answers.collect(), cx.is_caught_up())
        };
        self.answered.iter().copied().filter(has_majority).max()
    }

    /// The peers that have not answered the last query that a majority has.
    pub fn silent(&self, cx: &Context) -> Copies {
        let answered = self.answered_by_majority(cx);
        cx.others().filter(|peer| Some(self.answered[peer.index()]) < answered).collect()
    }

    /// No answer to an earlier query is to count.
    pub fn ask_again(&mut self, cx: &mut Context) {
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
            }
            cx.link.wake_at(self.retry.at());
        }
    }

    fn pop_if(&mut self, test: impl FnOnce(&mut Unversioned) -> bool) -> Option<Unversioned> {
        self.waiting.pop_front_if(test).inspect(|first| self.weight -= first.batch.weight())
    }
}
