//! Saving a write: learn a majority's counter, stamp above it, and have a majority sync it.
//!
//! Any copy that holds a batch can finish the last step, and does so if the batch stays pending.

use std::collections::{BTreeMap, VecDeque};
use std::mem;
use std::time::Duration;

use baton_model::{CopyId, Now, PointId};

use super::Replica;
use super::peers::Copies;
use super::tickets::Asker;
use crate::log::SaveNumber;
use crate::message::Part;
use crate::record::Record;
use crate::registers::{Batch, Register};
use crate::retry::Retry;
use crate::{Error, Event, MAX_BATCH, Ticket, Version, Written};

/// How long another copy's batch stays pending before we write it back, on top of the time for
/// which its own copy waits for answers.
const WRITE_BACK_AFTER: Duration = Duration::from_millis(300);

/// Writes are refused while this much is unstamped or pending, which bounds it even when no disk
/// syncs for hours.
const MAX_WEIGHT: usize = 8 * MAX_BATCH;

#[derive(Clone, Debug, Default)]
pub(super) struct Writes {
    /// At or above the counter of every write that we hold.
    pub counter: u64,
    unstamped: VecDeque<Unstamped>,
    query: u64,
    query_is_due: bool,
    query_retry: Retry,
    pending: BTreeMap<Version, Pending>,
    /// How many batches have become pending in this life.
    pub arrivals: u64,
    weight: usize,
}

/// A write that waits for answers to a query made after it began.
#[derive(Clone, Debug)]
struct Unstamped {
    query: u64,
    ticket: Ticket,
    batch: Batch,
}

#[derive(Clone, Debug)]
struct Pending {
    batch: Batch,
    arrival: u64,
    /// The save that puts it on our own disk.
    save: SaveNumber,
    /// The others that have synced it, as of this round. `None` until we propose it.
    synced: Option<Copies>,
    ticket: Option<Ticket>,
    retry: Retry,
}

impl Writes {
    pub fn raise_counter(&mut self, counter: u64) {
        self.counter = self.counter.max(counter);
    }

    pub fn is_idle(&self) -> bool {
        self.unstamped.is_empty() && self.pending.is_empty()
    }

    pub fn pending(&self) -> impl ExactSizeIterator<Item = &Batch> {
        self.pending.values().map(|pending| &pending.batch)
    }

    /// Whether any of the first so many batches to arrive is still pending.
    pub fn has_pending_among(&self, arrivals: u64) -> bool {
        self.pending.values().any(|pending| pending.arrival <= arrivals)
    }

    fn versions_where(&mut self, mut test: impl FnMut(&mut Pending) -> bool) -> Vec<Version> {
        self.pending.iter_mut().filter_map(|(&version, p)| test(p).then_some(version)).collect()
    }
}

impl Replica {
    /// Begins to save a batch. The answer is an [`Effect::Written`](crate::Effect::Written).
    /// If a point is named twice, its last value counts.
    pub fn handle_write(&mut self, now: Now, values: Vec<(PointId, f64)>) -> Result<Ticket, Error> {
        self.now = now;
        self.check_answering()?;
        self.begin_write(self.check_values(values)?, Asker::Writer)
    }

    pub(super) fn begin_write(
        &mut self,
        values: Vec<(Register, f64)>,
        asker: Asker,
    ) -> Result<Ticket, Error> {
        let batch = Batch { version: Version::INITIAL, values };
        if self.survivor.is_surviving() {
            return self.write_unsaved(batch, asker);
        }
        if self.writes.weight + batch.weight() > MAX_WEIGHT {
            return Err(Error::Busy);
        }
        let ticket = self.tickets.issue(self.now.local, asker)?;
        self.writes.weight += batch.weight();
        self.begin_query();
        self.writes.query_retry = self.begin_retry();
        self.writes.unstamped.push_back(Unstamped { query: self.writes.query, ticket, batch });
        Ok(ticket)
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

    fn begin_query(&mut self) {
        self.writes.query = self.micros_since_start().max(self.writes.query + 1);
        self.writes.query_is_due = true;
    }

    fn micros_since_start(&self) -> u64 {
        (self.now.local - self.catch_up.started).as_micros() as u64
    }

    /// One query serves all the writes that began before it.
    pub(super) fn flush_query(&mut self) {
        if mem::take(&mut self.writes.query_is_due) {
            self.broadcast(&Part::Query(self.writes.query));
        }
    }

    pub(super) fn answer_query(&mut self, from: CopyId, query: u64) {
        if self.is_caught_up() {
            self.outbox.send(from, Part::Counter { query, counter: self.writes.counter });
        }
    }

    pub(super) fn take_counter(&mut self, from: CopyId, query: u64, counter: u64) {
        self.writes.raise_counter(counter);
        self.round_trip
            .sample(Duration::from_micros(self.micros_since_start().saturating_sub(query)));
        let answered = &mut self.peers[from.index()].query;
        *answered = query.max(*answered);
        while let Some(first) = self.writes.unstamped.front() {
            let answers = self.peers.iter().filter(|peer| peer.query >= first.query).count();
            if !self.is_majority(answers, self.is_caught_up()) {
                break;
            }
            let Unstamped { ticket, batch, .. } = self.pop_unstamped();
            let version = self.next_version();
            self.hold(Batch { version, ..batch });
            self.pending_mut(version).ticket = Some(ticket);
            self.begin_proposing(version);
        }
    }

    fn pop_unstamped(&mut self) -> Unstamped {
        let unstamped = self.writes.unstamped.pop_front().expect("a write is waiting");
        self.writes.weight -= unstamped.batch.weight();
        unstamped
    }

    pub(super) fn next_version(&mut self) -> Version {
        self.writes.counter += 1;
        Version::written(self.writes.counter, self.me, self.boot)
    }

    /// Keeps a batch that may be saved, unless it adds nothing.
    pub(super) fn hold(&mut self, batch: Batch) {
        if self.registers.cover(&batch) || self.writes.pending.contains_key(&batch.version) {
            return;
        }
        batch.values.iter().for_each(|&(register, _)| self.note_version(register, batch.version));
        self.log.record(Record::Pending(batch.clone()));
        self.writes.arrivals += 1;
        self.writes.weight += batch.weight();
        let pending = Pending {
            arrival: self.writes.arrivals,
            save: self.log.barrier(),
            synced: None,
            ticket: None,
            retry: Retry::after(self.now.local, WRITE_BACK_AFTER + self.round_trip.patience()),
            batch,
        };
        self.writes.pending.insert(pending.batch.version, pending);
    }

    /// Holds a batch, and has a majority sync it without delay.
    pub(super) fn write_back(&mut self, batch: Batch) {
        let version = batch.version;
        self.hold(batch);
        if self.writes.pending.contains_key(&version) {
            self.begin_proposing(version);
        }
    }

    pub(super) fn write_back_all(&mut self) {
        for version in self.writes.versions_where(|pending| pending.synced.is_none()) {
            self.begin_proposing(version);
        }
    }

    fn pending_mut(&mut self, version: Version) -> &mut Pending {
        self.writes.pending.get_mut(&version).expect("the batch is pending")
    }

    fn begin_proposing(&mut self, version: Version) {
        self.pending_mut(version).retry = self.begin_retry();
        self.propose(version);
    }

    fn propose(&mut self, version: Version) {
        let synced = *self.pending_mut(version).synced.get_or_insert_default();
        let Pending { batch, ticket, .. } = &self.writes.pending[&version];
        let write_back = !ticket.is_some_and(|ticket| self.tickets.is_open(ticket));
        for peer in self.others().filter(|&peer| !synced.contains(peer)) {
            let batch = batch.clone();
            self.outbox.send(peer, Part::Propose { round: self.round, batch, write_back });
        }
    }

    /// A new round has begun, so every acknowledgement must be given again.
    pub(super) fn restart_proposals(&mut self) {
        let mut discarded = false;
        let proposed = self.writes.versions_where(|pending| {
            pending.synced.as_mut().map(|synced| discarded |= mem::take(synced).len() > 0).is_some()
        });
        // Rounds can end in quick succession, and one retry serves them all.
        for version in proposed {
            self.pending_mut(version).retry.hasten();
            self.wake_at(self.now.local);
        }
        if discarded {
            self.report(Event::AcknowledgementsDiscarded);
        }
    }

    pub(super) fn take_proposal(
        &mut self,
        from: CopyId,
        round: u64,
        batch: Batch,
        write_back: bool,
    ) {
        let version = batch.version;
        self.hold(batch);
        if write_back || self.is_caught_up() {
            self.send_once_synced(from, Part::Synced { round, version });
        }
    }

    pub(super) fn take_synced(&mut self, from: CopyId, round: u64, version: Version) {
        let pending = self.writes.pending.get_mut(&version).filter(|_| round == self.round);
        if let Some(synced) = pending.and_then(|pending| pending.synced.as_mut()) {
            synced.insert(from);
            self.finish_if_saved(version);
        }
    }

    /// Our own disk has synced, which may complete some majorities.
    pub(super) fn finish_saved_writes(&mut self) {
        for version in self.writes.versions_where(|pending| pending.synced.is_some()) {
            self.finish_if_saved(version);
        }
    }

    fn finish_if_saved(&mut self, version: Version) {
        let Pending { synced, save, ticket, .. } = self.writes.pending[&version];
        if self.is_majority(synced.map_or(0, Copies::len), self.log.has_synced(save)) {
            if ticket.is_none() {
                self.report(Event::WroteBack);
            }
            self.broadcast(&Part::Saved(version));
            self.show_pending(version);
        }
    }

    /// A batch is saved. If we do not hold it, anti-entropy brings it.
    pub(super) fn show_pending(&mut self, version: Version) {
        let Some(Pending { batch, ticket, .. }) = self.writes.pending.remove(&version) else {
            return;
        };
        self.writes.weight -= batch.weight();
        self.log.note(Record::Saved(version));
        for (register, value) in batch.values {
            self.show(register, version, value);
        }
        if let Some(ticket) = ticket {
            self.answer_write(ticket, Ok(Written { version, saved: true }));
        }
    }

    /// A batch with a saved successor for every point needs no majority of its own.
    pub(super) fn drop_covered(&mut self) {
        for version in self.writes.versions_where(|pending| self.registers.cover(&pending.batch)) {
            self.show_pending(version);
        }
    }

    pub(super) fn retry_writes(&mut self) {
        let now = self.now.local;
        while self.writes.unstamped.front().is_some_and(|w| !self.tickets.is_open(w.ticket)) {
            self.pop_unstamped();
        }
        if !self.writes.unstamped.is_empty() {
            if self.writes.query_retry.fire(now) {
                self.begin_query();
            }
            self.wake_at(self.writes.query_retry.at());
        }
        self.drop_covered();
        for version in self.writes.versions_where(|pending| pending.retry.fire(now)) {
            self.propose(version);
        }
        if let Some(at) = self.writes.pending.values().map(|pending| pending.retry.at()).min() {
            self.wake_at(at);
        }
    }
}
