//! The second step of a write: have a majority sync it, and then show it.
//!
//! A client's write goes first to a [quorum](super::quorum), and to the rest only if that is slow.
//! The rest otherwise learn of it once it is saved, which costs them no wake-up and no sync. Any
//! copy that holds a batch can finish saving it, and does so if the batch stays pending, unless
//! its writer [withdraws](super::withdrawal) it.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use baton_model::{Copies, CopyId, LocalTime};

use super::context::Context;
use super::large::{REMEMBERED, ShownLarge};
use super::link::Subject;
use super::quorum::Quorums;
use super::values::Values;
use super::withdrawal::{LEFT_TO_WRITER, is_left_to_writer};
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
    arrivals: u64,
    weight: usize,
    /// From a proposal to its quorum's acknowledgement, so its sync included.
    round_trip: RoundTrip,
    quorums: Quorums,
    shown_large: ShownLarge,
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
    quorum: Copies,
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

    /// Who a client's write goes to first. It is everybody if writes come so fast that every copy is awake
    /// and syncing anyway, and the disks keep up. Then to spare a copy saves little, and forgoes the
    /// chance that its sync is the next to end.
    pub fn quorum(&self, cx: &Context, silent: Copies) -> Copies {
        let is_brisk = self.held.len() >= BRISK_BATCHES && self.round_trip.is_quick();
        if is_brisk { cx.others().collect() } else { self.quorums.choose(cx, silent) }
    }

    /// A peer has restarted.
    pub fn forget(&mut self, peer: CopyId) {
        self.quorums.forget(peer);
    }

    pub fn arrivals(&self) -> u64 {
        self.arrivals
    }

    /// The batches for which we are counting acknowledgements.
    pub fn proposed(&self) -> Vec<Version> {
        self.held.values().filter(|h| h.synced.is_some()).map(|held| held.batch.version).collect()
    }

    pub fn note_shown(&mut self, batch: &Batch) {
        self.shown_large.note(batch);
    }

    pub fn has_large(&self, version: Version) -> bool {
        self.holds(version) || self.shown_large.contains(version)
    }

    /// Some of the large batches that we hold or show, which a snapshot need not bring.
    pub fn large_batches(&self) -> Vec<Version> {
        let pending = self.batches().filter(|batch| batch.is_large());
        let pending = pending.map(|batch| batch.version).take(REMEMBERED);
        pending.chain(self.shown_large.versions()).collect()
    }

    pub fn batches(&self) -> impl ExactSizeIterator<Item = &Batch> {
        self.held.values().map(|held| &held.batch)
    }

    fn holds(&self, version: Version) -> bool {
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

    /// Keeps a batch that may be saved, unless it adds nothing.
    pub fn hold(&mut self, cx: &mut Context, values: &mut Values, batch: Batch) {
        if values.registers().cover(&batch) || self.holds(batch.version) {
            return;
        }
        values.note_held(&batch);
        cx.log.record(Record::Pending(batch.clone()));
        self.arrivals += 1;
        self.weight += batch.weight();
        // Before we are Serving, it may be one that an earlier life of ours acknowledged.
        let is_ours = batch.version == Version::written(batch.version.major, cx.me, cx.boot);
        let is_new_to_us = cx.standing == Standing::Serving || is_ours;
        let held = Held {
            arrival: self.arrivals,
            save: cx.log.barrier(),
            synced: None,
            ticket: None,
            first_try: None,
            retry: self.write_back_timer(cx),
            revocable: is_new_to_us.then(|| cx.now.local + LEFT_TO_WRITER),
            batch,
        };
        self.held.insert(held.batch.version, held);
    }

    fn write_back_timer(&self, cx: &Context) -> Retry {
        Retry::after(cx.now.local, WRITE_BACK_AFTER + cx.link.round_trip().timeout())
    }

    pub fn drop_pending(&mut self, version: Version) {
        self.weight -= self.held.remove(&version).map_or(0, |h| h.batch.weight());
    }

    /// Begins to save a write that has just been given its version.
    pub fn propose_write(
        &mut self,
        cx: &mut Context,
        values: &mut Values,
        batch: Batch,
        ticket: Ticket,
        quorum: Copies,
    ) {
        if batch.is_large() {
            return self.propose_large_write(cx, values, batch, ticket, quorum);
        }
        let version = batch.version;
        self.hold(cx, values, batch);
        let retry = cx.begin_retry(self.round_trip.hedge());
        let first_try = FirstTry { quorum, began: cx.now.local, has_asked_the_rest: false };
        let held = self.get_mut(version);
        (held.ticket, held.first_try, held.retry) = (Some(ticket), Some(first_try), retry);
        self.propose(cx, version, |peer| quorum.contains(peer));
    }

    /// Every copy needs it in the end, and the courier serves the quorum first.
    fn propose_large_write(
        &mut self,
        cx: &mut Context,
        values: &mut Values,
        batch: Batch,
        ticket: Ticket,
        quorum: Copies,
    ) {
        let version = batch.version;
        self.hold(cx, values, batch);
        let retry = cx.begin_retry(cx.link.round_trip().timeout());
        let held = self.get_mut(version);
        (held.ticket, held.synced, held.retry) = (Some(ticket), Some(Copies::default()), retry);
        let (first, rest): (Vec<_>, _) = cx.others().partition(|&peer| quorum.contains(peer));
        first.into_iter().chain(rest).for_each(|peer| self.take_want(cx, peer, version));
    }

    /// Holds a batch, and has a majority sync it without delay.
    pub fn write_back(&mut self, cx: &mut Context, values: &mut Values, batch: Batch) {
        let version = batch.version;
        self.hold(cx, values, batch);
        self.make_irrevocable(version);
        if self.holds(version) {
            self.propose_anew(cx, version, |_| true);
        }
    }

    pub fn write_back_all(&mut self, cx: &mut Context) {
        for version in self.versions_where(|held| held.synced.is_none()) {
            self.propose_anew(cx, version, |_| true);
        }
    }

    fn propose_anew(
        &mut self,
        cx: &mut Context,
        version: Version,
        is_asked: impl Fn(CopyId) -> bool,
    ) {
        let delay = cx.link.round_trip().timeout().max(self.round_trip.timeout());
        self.get_mut(version).retry = cx.begin_retry(delay);
        self.propose(cx, version, is_asked);
    }

    fn propose(&mut self, cx: &mut Context, version: Version, is_asked: impl Fn(CopyId) -> bool) {
        let synced = *self.get_mut(version).synced.get_or_insert_default();
        let (round, write_back) = (cx.peers.round(), self.is_write_back(cx, version));
        let batch = &self.held[&version].batch;
        for peer in cx.others().filter(|&peer| is_asked(peer) && !synced.contains(peer)) {
            if !batch.is_large() {
                cx.link.send(peer, Part::Propose { round, batch: batch.clone(), write_back });
            } else if !cx.link.is_sending(peer, Subject::Batch(version)) {
                cx.link.send(peer, Part::Offer { round, version, write_back });
            }
        }
    }

    fn is_write_back(&self, cx: &Context, version: Version) -> bool {
        !self.held[&version].ticket.is_some_and(|ticket| cx.tickets.is_open(ticket))
    }

    pub fn take_want(&mut self, cx: &mut Context, from: CopyId, version: Version) {
        let Some(Held { batch, .. }) = self.held.get(&version) else { return };
        let (batch, write_back) = (batch.clone(), self.is_write_back(cx, version));
        let proposal = Part::Propose { round: cx.peers.round(), batch, write_back };
        cx.link.send_large(cx.now.local, from, Subject::Batch(version), &proposal);
    }

    /// A new round has begun, so every acknowledgement must be given again.
    pub fn restart_proposals(&mut self, cx: &mut Context) {
        let mut discarded = false;
        for held in self.held.values_mut() {
            if let Some(synced) = &mut held.synced {
                discarded |= !mem::take(synced).is_empty();
                held.first_try = None;
                // Rounds can end in quick succession, and one retry serves them all.
                held.retry.hasten();
            }
        }
        cx.link.wake_at(cx.now.local);
        if discarded {
            cx.effects.report(Event::AcknowledgementsDiscarded);
        }
    }

    pub fn take_proposal(
        &mut self,
        cx: &mut Context,
        values: &mut Values,
        from: CopyId,
        round: u64,
        batch: Batch,
        write_back: bool,
    ) {
        let version = batch.version;
        if values.registers().cover(&batch) {
            self.note_shown(&batch);
        }
        self.hold(cx, values, batch);
        self.acknowledge(cx, from, round, version, write_back);
    }

    pub fn take_offer(
        &mut self,
        cx: &mut Context,
        from: CopyId,
        round: u64,
        version: Version,
        write_back: bool,
    ) {
        if self.has_large(version) {
            self.acknowledge(cx, from, round, version, write_back);
        } else if !cx.is_receiving() {
            cx.link.send(from, Part::Want(version));
        }
    }

    fn acknowledge(
        &mut self,
        cx: &mut Context,
        from: CopyId,
        round: u64,
        version: Version,
        write_back: bool,
    ) {
        if write_back {
            self.make_irrevocable(version);
        }
        if write_back || cx.is_caught_up() {
            // If we show it or a later value already, that may not be on our disk yet.
            cx.log.hasten_deferred();
            cx.link.send_once_synced(&cx.log, from, Part::Synced { round, version });
        }
    }

    /// Says whether the acknowledgement counts, so that the batch may now be saved.
    pub fn take_synced(
        &mut self,
        cx: &mut Context,
        from: CopyId,
        round: u64,
        version: Version,
    ) -> bool {
        if self.shown_large.contains(version) {
            // The news that it is saved overtook the batch.
            cx.link.send(from, Part::Saved(version));
            return false;
        }
        let held = self.held.get_mut(&version).filter(|_| round == cx.peers.round());
        let Some(Held { synced: Some(synced), first_try, ticket, .. }) = held else { return false };
        synced.insert(from);
        if let Some(first_try) = first_try.filter(|first_try| first_try.quorum.contains(from)) {
            self.round_trip.sample(cx.now.local - first_try.began);
        }
        if ticket.is_some() {
            self.quorums.note_help(cx.now.local, from);
        }
        true
    }

    /// If a majority has synced a batch, tells the others, shows it, and answers its client.
    pub fn finish_if_saved(&mut self, cx: &mut Context, values: &mut Values, version: Version) {
        let Held { synced, save, ticket, ref batch, .. } = self.held[&version];
        let synced = synced.unwrap_or_default();
        if !cx.is_majority(synced.len(), cx.log.has_synced(save)) {
            return;
        }
        let holder = values.holder(&cx.line);
        for peer in cx.others() {
            let news = if synced.contains(peer) || batch.is_large() {
                Part::Saved(version)
            } else {
                Part::Learn(batch.clone())
            };
            // Only the holder must know before somebody asks it.
            if Some(peer) == holder { cx.link.send(peer, news) } else { cx.link.post(peer, news) }
        }
        if ticket.is_none() {
            cx.effects.report(Event::WroteBack);
        }
        self.show_pending(cx, values, version);
    }

    /// Takes a batch that was saved without us.
    pub fn learn(&mut self, cx: &mut Context, values: &mut Values, batch: Batch) {
        let version = batch.version;
        if self.holds(version) {
            self.show_pending(cx, values, version);
        } else if !values.registers().cover(&batch) {
            self.show_batch(cx, values, &batch);
            cx.log.defer(Record::Pending(batch));
            cx.log.note(Record::Saved(version));
        }
    }

    /// A batch that we hold is saved.
    pub fn show_pending(&mut self, cx: &mut Context, values: &mut Values, version: Version) {
        let Some(Held { batch, ticket, .. }) = self.held.remove(&version) else { return };
        self.weight -= batch.weight();
        cx.log.note(Record::Saved(version));
        self.show_batch(cx, values, &batch);
        if let Some(ticket) = ticket {
            cx.answer_write(ticket, Ok(Written { version, saved: true }));
        }
    }

    fn show_batch(&mut self, cx: &mut Context, values: &mut Values, batch: &Batch) {
        self.note_shown(batch);
        for &(register, value) in &batch.values {
            values.show(cx, register, batch.version, value);
        }
    }

    /// Lets control use every batch, which their writers can then no longer withdraw.
    pub fn tell_control(&mut self, cx: &mut Context, values: &mut Values) {
        for Held { batch, revocable, .. } in self.held.values_mut() {
            *revocable = None;
            for &(register, value) in &batch.values {
                values.tell_control(cx, register, batch.version, value);
            }
        }
    }

    /// A batch with a saved successor for every point needs no majority of its own.
    pub fn drop_covered(&mut self, cx: &mut Context, values: &mut Values) {
        for version in self.versions_where(|held| values.registers().cover(&held.batch)) {
            self.show_pending(cx, values, version);
        }
    }

    /// While we are out of touch we put off every write-back that we may, so that when we return the
    /// writer has a moment in which to withdraw it.
    pub fn put_off_write_backs(&mut self, cx: &Context) {
        let (timer, until) = (self.write_back_timer(cx), cx.now.local + LEFT_TO_WRITER);
        let others = self.held.values_mut().filter(|held| held.ticket.is_none());
        for held in others.filter(|held| held.revocable.is_some()) {
            (held.retry, held.revocable, held.synced) = (timer, Some(until), None);
        }
    }

    /// A write-back makes a batch irrevocable at whoever takes it, so its writer comes first.
    fn is_write_back_early(&self, cx: &Context, version: Version) -> bool {
        let Held { revocable: Some(until), ticket: None, .. } = self.held[&version] else {
            return false;
        };
        is_left_to_writer(cx, version, until)
    }

    pub fn retry(&mut self, cx: &mut Context, values: &mut Values) {
        self.drop_covered(cx, values);
        let grace = cx.link.congestion().grace();
        for version in self.versions_where(|held| held.retry.fire(cx.now.local, grace)) {
            if self.is_write_back_early(cx, version) {
                continue;
            }
            match &mut self.get_mut(version).first_try {
                Some(FirstTry { quorum, has_asked_the_rest: asked @ false, .. }) => {
                    *asked = true;
                    let quorum = *quorum;
                    self.propose_anew(cx, version, |peer| !quorum.contains(peer));
                }
                first_try => {
                    *first_try = None;
                    self.propose(cx, version, |_| true);
                }
            }
        }
        if let Some(at) = self.held.values().map(|held| held.retry.at()).min() {
            cx.link.wake_at(at);
        }
    }
}
