//! The second step of a write: have a majority sync it, and then show it.
//!
//! A client's write goes first to just enough *helpers*, and to the rest only if those are slow.
//! The rest otherwise learn of it once it is saved, which costs them no wake-up and no sync. Any
//! copy that holds a batch can finish saving it, and does so if the batch stays pending, unless
//! its writer [withdraws](super::withdrawal) it.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use baton_model::{Copies, CopyId, LocalTime};

use super::Replica;
use super::large::Subject;
use super::withdrawal::LEFT_TO_WRITER;
use crate::log::SaveNumber;
use crate::message::Part;
use crate::record::Record;
use crate::registers::Batch;
use crate::retry::{Retry, RoundTrip};
use crate::{Event, Standing, Ticket, Version, Written};

/// How long another copy's batch stays pending before we write it back, on top of the time for
/// which its own copy waits for answers.
const WRITE_BACK_AFTER: Duration = Duration::from_millis(300);

/// With quick answers, so many batches are pending only at well over a thousand writes a second.
const BRISK_BATCHES: usize = 8;

/// The batches that we hold and do not know to be saved.
#[derive(Clone, Debug, Default)]
pub(super) struct Pending {
    held: BTreeMap<Version, Held>,
    /// How many batches have become pending in this life.
    pub arrivals: u64,
    weight: usize,
    /// From a proposal to a helper's acknowledgement, so its sync included.
    round_trip: RoundTrip,
}

#[derive(Clone, Debug)]
struct Held {
    batch: Batch,
    arrival: u64,
    /// The save that puts it on our own disk.
    save: SaveNumber,
    /// The others that have synced it, as of this round. `None` until we propose it.
    synced: Option<Copies>,
    ticket: Option<Ticket>,
    first_try: Option<FirstTry>,
    retry: Retry,
    /// Until when it is left to its writer. `None` once anybody else may rely on our having it: another
    /// proposer, one of our own earlier lives, or control.
    revocable: Option<LocalTime>,
}

/// A client's write, until any copy has been asked twice.
#[derive(Clone, Copy, Debug)]
struct FirstTry {
    helpers: Copies,
    began: LocalTime,
    has_asked_the_rest: bool,
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    /// Whether writes come so fast that every copy is awake and syncing anyway, and the disks keep up.
    /// Then to spare a copy saves little, and forgoes the chance that its sync is the next to end.
    pub fn is_brisk(&self) -> bool {
        self.held.len() >= BRISK_BATCHES && self.round_trip.is_quick()
    }

    pub fn batches(&self) -> impl ExactSizeIterator<Item = &Batch> {
        self.held.values().map(|held| &held.batch)
    }

    pub fn holds(&self, version: Version) -> bool {
        self.held.contains_key(&version)
    }

    pub fn is_revocable(&self, version: Version) -> bool {
        self.held.get(&version).is_some_and(|held| held.revocable.is_some())
    }

    pub fn make_irrevocable(&mut self, version: Version) {
        self.held.entry(version).and_modify(|held| held.revocable = None);
    }

    /// Our own writes that have failed, and that we may withdraw.
    pub fn failed(&self, has_failed: impl Fn(Ticket) -> bool) -> Vec<Version> {
        let is_ours =
            |held: &&Held| held.revocable.is_some() && held.ticket.is_some_and(&has_failed);
        self.held.values().filter(is_ours).map(|held| held.batch.version).collect()
    }

    /// Whether any of the first so many batches to arrive is still pending.
    pub fn has_any_among(&self, arrivals: u64) -> bool {
        self.held.values().any(|held| held.arrival <= arrivals)
    }

    pub fn has_any_synced_by(&self, others: usize) -> bool {
        self.held.values().any(|held| held.synced.is_some_and(|synced| synced.len() >= others))
    }

    fn get_mut(&mut self, version: Version) -> &mut Held {
        self.held.get_mut(&version).expect("the batch is pending")
    }

    fn versions_where(&mut self, mut test: impl FnMut(&mut Held) -> bool) -> Vec<Version> {
        self.held.iter_mut().filter_map(|(&version, held)| test(held).then_some(version)).collect()
    }
}

impl Replica {
    /// Keeps a batch that may be saved, unless it adds nothing.
    pub(super) fn hold(&mut self, batch: Batch) {
        if self.registers.cover(&batch) || self.pending.holds(batch.version) {
            return;
        }
        batch.values.iter().for_each(|&(register, _)| self.note_version(register, batch.version));
        self.log.record(Record::Pending(batch.clone()));
        self.pending.arrivals += 1;
        self.pending.weight += batch.weight();
        // Before we are Serving, it may be one that an earlier life of ours acknowledged.
        let is_new_to_us = self.standing == Standing::Serving || self.has_stamped(batch.version);
        let held = Held {
            arrival: self.pending.arrivals,
            save: self.log.barrier(),
            synced: None,
            ticket: None,
            first_try: None,
            retry: self.write_back_timer(),
            revocable: is_new_to_us.then(|| self.now.local + LEFT_TO_WRITER),
            batch,
        };
        self.pending.held.insert(held.batch.version, held);
    }

    fn has_stamped(&self, version: Version) -> bool {
        version == Version::written(version.major, self.me, self.boot)
    }

    fn write_back_timer(&self) -> Retry {
        Retry::after(self.now.local, WRITE_BACK_AFTER + self.round_trip.patience())
    }

    pub(super) fn drop_pending(&mut self, version: Version) {
        self.pending.weight -= self.pending.held.remove(&version).map_or(0, |h| h.batch.weight());
    }

    /// Begins to save a write that has just been stamped.
    pub(super) fn propose_write(&mut self, batch: Batch, ticket: Ticket, helpers: Copies) {
        if batch.is_large() {
            return self.propose_large_write(batch, ticket, helpers);
        }
        let version = batch.version;
        self.hold(batch);
        let retry = self.begin_retry(self.pending.round_trip.hedge());
        let first_try = FirstTry { helpers, began: self.now.local, has_asked_the_rest: false };
        let held = self.pending.get_mut(version);
        (held.ticket, held.first_try, held.retry) = (Some(ticket), Some(first_try), retry);
        self.propose(version, |peer| helpers.contains(peer));
    }

    /// Every copy needs it in the end, and the courier serves the helpers first.
    fn propose_large_write(&mut self, batch: Batch, ticket: Ticket, helpers: Copies) {
        let version = batch.version;
        self.hold(batch);
        let retry = self.begin_retry(self.round_trip.patience());
        let held = self.pending.get_mut(version);
        (held.ticket, held.synced, held.retry) = (Some(ticket), Some(Copies::default()), retry);
        let (first, rest): (Vec<_>, _) = self.others().partition(|&peer| helpers.contains(peer));
        first.into_iter().chain(rest).for_each(|peer| self.take_want(peer, version));
    }

    /// Holds a batch, and has a majority sync it without delay.
    pub(super) fn write_back(&mut self, batch: Batch) {
        let version = batch.version;
        self.hold(batch);
        self.pending.make_irrevocable(version);
        if self.pending.holds(version) {
            self.propose_anew(version, |_| true);
        }
    }

    pub(super) fn write_back_all(&mut self) {
        for version in self.pending.versions_where(|held| held.synced.is_none()) {
            self.propose_anew(version, |_| true);
        }
    }

    fn propose_anew(&mut self, version: Version, is_asked: impl Fn(CopyId) -> bool) {
        let delay = self.round_trip.patience().max(self.pending.round_trip.patience());
        self.pending.get_mut(version).retry = self.begin_retry(delay);
        self.propose(version, is_asked);
    }

    fn propose(&mut self, version: Version, is_asked: impl Fn(CopyId) -> bool) {
        let synced = *self.pending.get_mut(version).synced.get_or_insert_default();
        let (round, write_back) = (self.round, self.is_write_back(version));
        let batch = &self.pending.held[&version].batch;
        for peer in self.others().filter(|&peer| is_asked(peer) && !synced.contains(peer)) {
            if !batch.is_large() {
                self.outbox.send(peer, Part::Propose { round, batch: batch.clone(), write_back });
            } else if !self.large.courier.is_sending(peer.into(), &Subject::Batch(version)) {
                self.outbox.send(peer, Part::Offer { round, version, write_back });
            }
        }
    }

    fn is_write_back(&self, version: Version) -> bool {
        !self.pending.held[&version].ticket.is_some_and(|ticket| self.tickets.is_open(ticket))
    }

    pub(super) fn take_want(&mut self, from: CopyId, version: Version) {
        let Some(Held { batch, .. }) = self.pending.held.get(&version) else { return };
        let (batch, write_back) = (batch.clone(), self.is_write_back(version));
        let proposal = Part::Propose { round: self.round, batch, write_back };
        self.send_large(from, Subject::Batch(version), &proposal);
    }

    /// A new round has begun, so every acknowledgement must be given again.
    pub(super) fn restart_proposals(&mut self) {
        let mut discarded = false;
        for held in self.pending.held.values_mut() {
            if let Some(synced) = &mut held.synced {
                discarded |= !mem::take(synced).is_empty();
                held.first_try = None;
                // Rounds can end in quick succession, and one retry serves them all.
                held.retry.hasten();
            }
        }
        self.wake_at(self.now.local);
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
        if self.registers.cover(&batch) {
            self.large.note_shown(&batch);
        }
        self.hold(batch);
        self.acknowledge(from, round, version, write_back);
    }

    pub(super) fn take_offer(
        &mut self,
        from: CopyId,
        round: u64,
        version: Version,
        write_back: bool,
    ) {
        if self.has_large(version) {
            self.acknowledge(from, round, version, write_back);
        } else if !self.is_receiving() {
            self.outbox.send(from, Part::Want(version));
        }
    }

    fn acknowledge(&mut self, from: CopyId, round: u64, version: Version, write_back: bool) {
        if write_back {
            self.pending.make_irrevocable(version);
        }
        if write_back || self.is_caught_up() {
            // If we show it or a later value already, that may not be on our disk yet.
            self.log.hasten_deferred();
            self.send_once_synced(from, Part::Synced { round, version });
        }
    }

    pub(super) fn take_synced(&mut self, from: CopyId, round: u64, version: Version) {
        if self.large.has_shown(version) {
            // The news that it is saved overtook the batch.
            return self.outbox.send(from, Part::Saved(version));
        }
        let held = self.pending.held.get_mut(&version).filter(|_| round == self.round);
        let Some(Held { synced: Some(synced), first_try, ticket, .. }) = held else { return };
        synced.insert(from);
        if let Some(first_try) = first_try.filter(|first_try| first_try.helpers.contains(from)) {
            self.pending.round_trip.sample(self.now.local - first_try.began);
        }
        if ticket.is_some() {
            self.peers[from.index()].helped = Some(self.now.local);
        }
        self.finish_if_saved(version);
    }

    /// Our own disk has synced, which may complete some majorities.
    pub(super) fn finish_saved_writes(&mut self) {
        for version in self.pending.versions_where(|held| held.synced.is_some()) {
            self.finish_if_saved(version);
        }
    }

    fn finish_if_saved(&mut self, version: Version) {
        let Held { synced, save, ticket, ref batch, .. } = self.pending.held[&version];
        let synced = synced.unwrap_or_default();
        if !self.is_majority(synced.len(), self.log.has_synced(save)) {
            return;
        }
        let holder = self.streams.holder();
        for peer in self.others() {
            let news = if synced.contains(peer) || batch.is_large() {
                Part::Saved(version)
            } else {
                Part::Learn(batch.clone())
            };
            // Only the holder must know before somebody asks it.
            if Some(peer) == holder {
                self.outbox.send(peer, news)
            } else {
                self.outbox.post(peer, news)
            }
        }
        if ticket.is_none() {
            self.report(Event::WroteBack);
        }
        self.show_pending(version);
    }

    /// Takes a batch that was saved without us.
    pub(super) fn learn(&mut self, batch: Batch) {
        let version = batch.version;
        if self.pending.holds(version) {
            self.show_pending(version);
        } else if !self.registers.cover(&batch) {
            self.show_batch(&batch);
            self.log.defer(Record::Pending(batch));
            self.log.note(Record::Saved(version));
        }
    }

    /// A batch that we hold is saved.
    pub(super) fn show_pending(&mut self, version: Version) {
        let Some(Held { batch, ticket, .. }) = self.pending.held.remove(&version) else { return };
        self.pending.weight -= batch.weight();
        self.log.note(Record::Saved(version));
        self.show_batch(&batch);
        if let Some(ticket) = ticket {
            self.answer_write(ticket, Ok(Written { version, saved: true }));
        }
    }

    fn show_batch(&mut self, batch: &Batch) {
        self.large.note_shown(batch);
        for &(register, value) in &batch.values {
            self.show(register, batch.version, value);
        }
    }

    /// A batch with a saved successor for every point needs no majority of its own.
    pub(super) fn drop_covered(&mut self) {
        for version in self.pending.versions_where(|held| self.registers.cover(&held.batch)) {
            self.show_pending(version);
        }
    }

    /// While we are out of touch we put off every write-back that we may, so that when we return the
    /// writer has a moment in which to withdraw it.
    pub(super) fn put_off_write_backs(&mut self) {
        let (timer, until) = (self.write_back_timer(), self.now.local + LEFT_TO_WRITER);
        let others = self.pending.held.values_mut().filter(|held| held.ticket.is_none());
        for held in others.filter(|held| held.revocable.is_some()) {
            (held.retry, held.revocable, held.synced) = (timer, Some(until), None);
        }
    }

    /// A write-back makes a batch irrevocable at whoever takes it, so its writer comes first.
    fn is_write_back_early(&self, version: Version) -> bool {
        let Held { revocable: Some(until), ticket: None, .. } = self.pending.held[&version] else {
            return false;
        };
        self.is_left_to_writer(version, until)
    }

    pub(super) fn retry_proposals(&mut self) {
        self.drop_covered();
        let grace = self.congestion.grace();
        for version in self.pending.versions_where(|held| held.retry.fire(self.now.local, grace)) {
            if self.is_write_back_early(version) {
                continue;
            }
            match &mut self.pending.get_mut(version).first_try {
                Some(FirstTry { helpers, has_asked_the_rest: asked @ false, .. }) => {
                    *asked = true;
                    let helpers = *helpers;
                    self.propose_anew(version, |peer| !helpers.contains(peer));
                }
                first_try => {
                    *first_try = None;
                    self.propose(version, |_| true);
                }
            }
        }
        if let Some(at) = self.pending.held.values().map(|held| held.retry.at()).min() {
            self.wake_at(at);
        }
    }
}
