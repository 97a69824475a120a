//! The first step of a write: learn a majority's counter, and stamp the write above it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_model::{Copies, CopyId, Now, PointId, Stamp};

use super::Replica;
use super::tickets::Asker;
use crate::message::Part;
use crate::registers::{Batch, Register};
use crate::retry::Retry;
use crate::{Error, MAX_BATCH, Ticket, Version};

/// Writes are refused while this much is unstamped or pending, which bounds it even when no disk
/// syncs for hours.
const MAX_WEIGHT: usize = 8 * MAX_BATCH;

#[derive(Clone, Debug, Default)]
pub(super) struct Writes {
    /// At or above the counter of every write that we hold.
    pub counter: u64,
    unstamped: VecDeque<Unstamped>,
    weight: usize,
    query: u64,
    /// Those to whom the latest query has yet to be sent.
    to_query: Option<Copies>,
    retry: Retry,
}

/// A write that waits for answers to a query made after it began.
#[derive(Clone, Debug)]
struct Unstamped {
    query: u64,
    ticket: Ticket,
    batch: Batch,
}

impl Writes {
    pub fn raise_counter(&mut self, counter: u64) {
        self.counter = self.counter.max(counter);
    }

    pub fn is_idle(&self) -> bool {
        self.unstamped.is_empty()
    }

    fn pop_if(&mut self, test: impl FnOnce(&mut Unstamped) -> bool) -> Option<Unstamped> {
        self.unstamped.pop_front_if(test).inspect(|first| self.weight -= first.batch.weight())
    }
}

impl Replica {
    /// Begins to save a batch. The answer is an [`Effect::Written`](crate::Effect::Written).
    /// If a point is named twice, its last value counts. `heard` is each gateway's newest stamp, from
    /// which the deadline of an order counts.
    pub fn handle_write(
        &mut self,
        now: Now,
        values: Vec<(PointId, f64)>,
        heard: &[Option<Stamp>],
    ) -> Result<Ticket, Error> {
        self.now = now;
        self.check_answering()?;
        let mut values = self.check_values(values)?;
        self.stamp_orders(&mut values, heard);
        let batch = Batch { version: Version::INITIAL, values };
        if self.survivor.is_surviving() {
            return self.write_unsaved(batch);
        }
        self.check_for_queue()?;
        if !self.has_room_for(&batch) {
            return Err(Error::Busy);
        }
        let ticket = self.tickets.issue(self.now.local, Asker::Writer)?;
        if self.writes.is_idle() {
            self.writes.retry = self.begin_retry(self.round_trip.hedge());
        }
        self.begin_query(self.writes.to_query.unwrap_or_else(|| self.helpers(None)));
        self.writes.weight += batch.weight();
        self.writes.unstamped.push_back(Unstamped { query: self.writes.query, ticket, batch });
        Ok(ticket)
    }

    pub(super) fn has_room_for(&self, batch: &Batch) -> bool {
        self.writes.weight + self.pending.weight() + batch.weight() <= MAX_WEIGHT
    }

    pub(super) fn check_values(
        &self,
        values: Vec<(PointId, f64)>,
    ) -> Result<Vec<(Register, f64)>, Error> {
        if !(1..=MAX_BATCH).contains(&values.len()) {
            return Err(Error::BatchSize);
        }
        let mut checked = BTreeMap::new();
        for (point, value) in values {
            let register = self.registers.of_point(point).ok_or(Error::NotWritable(point))?;
            let (min, max) = self.line.catalog.span(point);
            if !(min..=max).contains(&value) {
                return Err(Error::OutOfRange(point));
            }
            checked.insert(register, value);
        }
        Ok(checked.into_iter().collect())
    }

    fn begin_query(&mut self, peers: Copies) {
        self.writes.query = (self.uptime().as_micros() as u64).max(self.writes.query + 1);
        self.writes.to_query = Some(peers);
    }

    /// One query serves all the writes that began before it.
    pub(super) fn flush_query(&mut self) {
        if let Some(peers) = self.writes.to_query.take() {
            for peer in self.others().filter(|&peer| peers.contains(peer)) {
                self.outbox.send(peer, Part::Query(self.writes.query));
            }
        }
    }

    pub(super) fn answer_query(&mut self, from: CopyId, query: u64) {
        if self.is_caught_up() {
            self.outbox.send(from, Part::Counter { query, counter: self.writes.counter });
        }
    }

    pub(super) fn take_counter(&mut self, from: CopyId, query: u64, counter: u64) {
        self.writes.raise_counter(counter);
        self.round_trip.sample(self.uptime().saturating_sub(Duration::from_micros(query)));
        let answered = &mut self.peers[from.index()].query;
        *answered = query.max(*answered);
        let has_majority = |&query: &u64| {
            let answers = self.peers.iter().filter(|peer| peer.query >= query).count();
            self.is_majority(answers, self.is_caught_up())
        };
        let answered = self.peers.iter().map(|peer| peer.query).filter(has_majority).max();
        let helpers = self.helpers(answered);
        while let Some(write) = self.writes.pop_if(|first| Some(first.query) <= answered) {
            let batch = Batch { version: self.next_version(), ..write.batch };
            self.propose_write(batch, write.ticket, helpers);
            self.writes.retry = self.begin_retry(self.round_trip.hedge());
        }
    }

    pub(super) fn next_version(&mut self) -> Version {
        self.writes.counter += 1;
        Version::written(self.writes.counter, self.me, self.boot)
    }

    pub(super) fn retry_query(&mut self) {
        while self.writes.pop_if(|first| !self.tickets.is_open(first.ticket)).is_some() {}
        if !self.writes.is_idle() {
            if self.writes.retry.fire(self.now.local, self.congestion.grace()) {
                self.begin_query(self.others().collect());
            }
            self.wake_at(self.writes.retry.at());
        }
    }
}
