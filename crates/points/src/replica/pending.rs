//! The second step of a write: have a majority sync it, and then show it.
//!
//! A client's write goes first to a [quorum](super::quorum), and to the rest only if that is slow.
//! The rest otherwise learn of it once it is saved, which costs them no wake-up. Any
//! copy that holds a batch can finish saving it, and does so if the batch stays pending, unless
//! its writer [withdraws](super::withdrawal) it.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Copies, CopyId, LocalTime};

use super::context::Context;
use super::held::Held;
use super::large::{REMEMBERED, ShownLarge};
use super::quorum::Quorums;
use super::turns::{Turns, may_hold_others_up};
use super::values::Values;
use crate::log::SaveNumber;
use crate::message::{Part, Revocable};
use crate::record::Record;
use crate::registers::{Batch, Registers};
use crate::retry::RoundTrip;
use crate::{Event, Ticket, Version, Written};

/// With quick answers, so many batches are pending only at well over a thousand writes a second.
const BRISK_BATCHES: usize = 8;

/// The batches that we hold and do not know to be saved.
#[derive(Clone, Debug, Default)]
pub(super) struct Pending {
    held: BTreeMap<Version, Held>,
    /// How many batches have become pending in this life.
    arrivals: u64,
    /// Of all that is held, and of each writer's part of it.
    weight: usize,
    weights: BTreeMap<CopyId, usize>,
    /// How many large batches have ceased to be pending without being shown.
    dropped_large: u64,
    /// From a proposal to its quorum's acknowledgement, so its sync included.
    syncs: RoundTrip,
    quorums: Quorums,
    turns: Turns,
    shown_large: ShownLarge,
}

/// The steps of a write, in order.
impl Pending {
    /// Who a client's write goes to first. It is everybody if writes come so fast that every copy is awake
    /// and syncing anyway, and the disks keep up. Then to spare a copy saves little, and forgoes the
    /// chance that its sync is the next to end.
    pub fn quorum(&self, cx: &Context, silent: Copies) -> Copies {
        let is_brisk = self.held.len() >= BRISK_BATCHES && self.syncs.is_quick();
        if is_brisk { cx.others().collect() } else { self.quorums.choose(cx, silent) }
    }

    /// Takes writes whose versions have just been reserved, and begins to save all whose turn has come.
    pub fn propose_writes(
        &mut self,
        cx: &mut Context,
        values: &mut Values,
        reserved: Vec<(Batch, Ticket)>,
        quorum: Copies,
    ) {
        reserved.into_iter().for_each(|(batch, ticket)| self.turns.join(batch, ticket));
        while let Some((batch, ticket)) = self.turns.next(cx, self.weight) {
            self.propose_write(cx, values, batch, ticket, quorum);
        }
    }

    fn propose_write(
        &mut self,
        cx: &mut Context,
        values: &mut Values,
        batch: Batch,
        ticket: Ticket,
        quorum: Copies,
    ) {
        let version = batch.version;
        self.hold(cx, values, batch);
        match self.held.get_mut(&version) {
            Some(held) => {
                self.turns.begin(cx, held.batch());
                held.propose_write(cx, ticket, quorum, self.syncs);
            }
            // A rival has been saved over all of it meanwhile.
            None => cx.answer_write(ticket, Ok(Written { version, saved: true })),
        }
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
        *self.weights.entry(batch.version.writer()).or_default() += batch.weight();
        self.held.insert(batch.version, Held::new(cx, batch, self.arrivals));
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

    pub fn take_want(&self, cx: &mut Context, from: CopyId, version: Version) {
        if let Some(held) = self.held.get(&version) {
            held.send_large(cx, from);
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
        if let Some(held) = self.held.get_mut(&version).filter(|_| write_back) {
            held.make_irrevocable();
            held.bind(cx);
        }
        self.held.entry(version).and_modify(|held| held.note_acknowledged(cx.now.local));
        cx.peers.note_acknowledged(version);
        let is_awaited = |held: &Held| may_hold_others_up(cx, held.batch(), self.weight);
        if !write_back && cx.is_caught_up() && self.held.get(&version).is_some_and(is_awaited) {
            cx.link.send(from, Part::Arrived { version, others: self.weight_but(from) });
        }
        if write_back || cx.is_caught_up() {
            cx.link.send_once_synced(&cx.log, from, Part::Synced { round, version });
        }
    }

    pub fn take_arrived(&mut self, cx: &Context, from: CopyId, version: Version, others: usize) {
        self.turns.note_arrived(cx, from, version, others.max(self.weight_but(cx.me)));
    }

    /// The weight of what we hold, less one copy's writes.
    fn weight_but(&self, writer: CopyId) -> usize {
        self.weight - self.weights.get(&writer).copied().unwrap_or_default()
    }

    /// Says whether the acknowledgement counts, so that the batch may now be saved.
    pub fn take_synced(
        &mut self,
        cx: &mut Context,
        from: CopyId,
        round: u64,
        version: Version,
    ) -> bool {
        self.turns.note_synced(cx, from, version);
        if self.shown_large.contains(version) {
            // The news that it is saved overtook the batch.
            cx.link.send(from, Part::Saved(version));
            return false;
        }
        let held = self.held.get_mut(&version).filter(|_| round == cx.peers.round());
        let Some(held) = held.filter(|held| held.acknowledgements().is_some()) else {
            return false;
        };
        if let Some(began) = held.take_synced(from) {
            self.syncs.sample(cx.now.local - began);
        }
        match held.ticket() {
            Some(_) => self.quorums.note_help(cx.now.local, from),
            // Not sooner, or a copy that is cut off would bind itself by trying.
            None => held.bind(cx),
        }
        true
    }

    /// If a majority has synced a batch, tells the others, shows it, and answers its client.
    pub fn finish_if_saved(&mut self, cx: &mut Context, values: &mut Values, version: Version) {
        if self.held[&version].announce_if_saved(cx, values.holder(&cx.line)) {
            self.show_pending(cx, values, version);
        }
    }

    /// A batch that we hold is saved.
    pub fn show_pending(&mut self, cx: &mut Context, values: &mut Values, version: Version) {
        let Some(held) = self.take(version) else { return };
        cx.log.note(Record::Saved(version));
        self.show_batch(cx, values, held.save(), held.batch());
        if let Some(ticket) = held.ticket() {
            cx.answer_write(ticket, Ok(Written { version, saved: true }));
        }
    }

    /// Takes a batch that was saved without us.
    pub fn learn(&mut self, cx: &mut Context, values: &mut Values, batch: Batch) {
        let version = batch.version;
        if self.holds(version) {
            self.show_pending(cx, values, version);
        } else if !values.registers().cover(&batch) {
            cx.log.record(Record::Pending(batch.clone()));
            cx.log.note(Record::Saved(version));
            self.show_batch(cx, values, cx.log.barrier(), &batch);
        }
    }

    fn show_batch(
        &mut self,
        cx: &mut Context,
        values: &mut Values,
        save: SaveNumber,
        batch: &Batch,
    ) {
        self.note_shown(batch);
        for &(register, value) in &batch.values {
            values.show(cx, save, register, batch.version, value);
        }
    }
}

/// When a write does not go straight through.
impl Pending {
    pub fn retry(&mut self, cx: &mut Context, values: &mut Values) {
        self.drop_covered(cx, values);
        if let Some(at) = self.held.values_mut().map(|held| held.retry(cx, self.syncs)).min() {
            cx.link.wake_at(at);
        }
    }

    /// A new round has begun, so every acknowledgement must be given again.
    pub fn restart_proposals(&mut self, cx: &mut Context) {
        let discarded = self.held.values_mut().fold(false, |any, held| held.restart() | any);
        cx.link.wake_at(cx.now.local);
        if discarded {
            cx.effects.report(Event::AcknowledgementsDiscarded);
        }
    }

    /// A peer has restarted.
    pub fn forget(&mut self, peer: CopyId) {
        self.quorums.forget(peer);
    }

    /// Holds a batch, and has a majority sync it without delay.
    pub fn write_back(&mut self, cx: &mut Context, values: &mut Values, batch: Batch) {
        let version = batch.version;
        self.hold(cx, values, batch);
        if let Some(held) = self.held.get_mut(&version) {
            held.make_irrevocable();
            held.propose_anew(cx, self.syncs, |_| true);
        }
    }

    pub fn write_back_all(&mut self, cx: &mut Context) {
        for held in self.held.values_mut().filter(|held| held.acknowledgements().is_none()) {
            held.propose_anew(cx, self.syncs, |_| true);
        }
    }

    /// While we are out of touch we put off every write-back that we may, so that when we return the
    /// writer has a moment in which to withdraw it.
    pub fn put_off_write_backs(&mut self, cx: &Context) {
        self.held.values_mut().for_each(|held| held.put_off_write_back(cx));
    }

    /// A batch with a saved successor for every point needs no majority of its own.
    pub fn drop_covered(&mut self, cx: &mut Context, values: &mut Values) {
        for version in self.versions_where(|held| values.registers().cover(held.batch())) {
            self.show_pending(cx, values, version);
        }
    }

    /// Whether any batch may be about to be withdrawn, so that control should not use it yet.
    pub fn awaits_writers(&mut self, cx: &Context) -> bool {
        self.held.values_mut().fold(false, |any, held| held.awaits_writer(cx) | any)
    }

    /// Takes what a snapshot says of the ages of its batches.
    pub fn note_overdue(&mut self, theirs: &[Revocable]) {
        for Revocable { version, .. } in theirs.iter().filter(|it| it.is_overdue) {
            self.held.entry(*version).and_modify(Held::make_overdue);
        }
    }

    /// Takes a [denial](super::denials), and returns how many now count against the batch.
    pub fn take_denial(&mut self, from: CopyId, asked: LocalTime, version: Version) -> usize {
        self.held.get_mut(&version).map_or(0, |held| held.take_denial(from, asked))
    }

    pub fn void_denials(&mut self, now: LocalTime) {
        self.held.values_mut().for_each(|held| held.void_denials(now));
    }

    /// Lets control use every batch, which their writers can then no longer withdraw.
    pub fn tell_control(&mut self, cx: &mut Context, values: &mut Values) {
        for (&version, held) in &mut self.held {
            held.make_irrevocable();
            for &(register, value) in &held.batch().values {
                values.tell_control(cx, register, version, value);
            }
        }
    }

    /// The same for those whose write-back has stalled. Each may have been answered as saved, and on sound disks
    /// would be in use by now.
    pub fn tell_control_of_stalled(&mut self, cx: &mut Context, values: &mut Values) {
        for (&version, held) in &mut self.held {
            if held.is_stalled(cx) && held.lend_to_control() {
                for &(register, value) in &held.batch().values {
                    values.tell_control(cx, register, version, value);
                }
            }
        }
    }

    pub fn make_irrevocable(&mut self, version: Version) {
        self.held.entry(version).and_modify(Held::make_irrevocable);
    }

    /// Lets go of a batch that is not saved.
    pub fn remove(&mut self, version: Version) -> Option<Held> {
        self.take(version).inspect(|held| self.dropped_large += u64::from(held.batch().is_large()))
    }

    fn take(&mut self, version: Version) -> Option<Held> {
        let held = self.held.remove(&version)?;
        self.weight -= held.batch().weight();
        *self.weights.entry(version.writer()).or_default() -= held.batch().weight();
        self.turns.end(version);
        Some(held)
    }

    /// Lets go of all but streams' eras.
    pub fn give_up(&mut self, registers: &Registers) {
        let is_write = |held: &Held| {
            held.batch().values.iter().any(|&(at, _)| registers.stream_of(at).is_none())
        };
        self.versions_where(is_write).into_iter().for_each(|version| drop(self.remove(version)));
        self.shown_large = ShownLarge::default();
        self.turns.drop_waiting();
    }

    pub fn note_shown(&mut self, batch: &Batch) {
        self.shown_large.note(batch);
    }
}

/// What other parts ask.
impl Pending {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }

    pub fn weight(&self) -> usize {
        self.weight + self.turns.waiting_weight()
    }

    pub fn has_waiting_writes(&self) -> bool {
        self.turns.waiting_weight() > 0
    }

    pub fn arrivals(&self) -> u64 {
        self.arrivals
    }

    pub fn batches(&self) -> impl ExactSizeIterator<Item = &Batch> {
        self.held.values().map(Held::batch)
    }

    pub fn bound(&self) -> impl Iterator<Item = Version> {
        self.held.iter().filter_map(|(&version, held)| held.is_bound().then_some(version))
    }

    /// For how long some batch may have been saved without our showing it. A copy that has not caught up
    /// cannot say.
    pub fn doubt(&self, cx: &Context, now: LocalTime) -> Option<Duration> {
        let since = self.held.values().filter_map(|held| held.in_doubt_since(cx)).min();
        cx.is_caught_up().then(|| now - since.unwrap_or(now))
    }

    pub fn holds(&self, version: Version) -> bool {
        self.held.contains_key(&version)
    }

    pub fn is_revocable(&self, version: Version) -> bool {
        self.held.get(&version).is_some_and(Held::is_revocable)
    }

    /// Whether we hold it, and anybody may count on that.
    pub fn is_relied_on(&self, version: Version) -> bool {
        self.held.get(&version).is_some_and(Held::is_relied_on)
    }

    /// The overdue batches of silent writers, which we have yet to begin to write back.
    pub fn orphans(&self, cx: &Context) -> impl Iterator<Item = &Batch> {
        self.held.values().filter(|held| held.is_orphan(cx)).map(Held::batch)
    }

    /// The clients' writes that we may have helped to save, and of which we have heard no more.
    pub fn left_in_doubt(&self, cx: &Context) -> impl Iterator<Item = &Batch> {
        self.held.values().filter(|held| held.is_left_in_doubt(cx)).map(Held::batch)
    }

    pub fn revocable(&self, now: LocalTime) -> impl Iterator<Item = Revocable> {
        self.held.values().filter_map(move |held| held.as_revocable(now))
    }

    /// The batches for which we are counting acknowledgements.
    pub fn proposed(&self) -> Vec<Version> {
        self.versions_where(|held| held.acknowledgements().is_some())
    }

    /// Our own writes that have failed, and that we may withdraw.
    pub fn failed(&self, has_failed: impl Fn(Ticket) -> bool) -> Vec<Version> {
        self.versions_where(|held| held.is_revocable() && held.ticket().is_some_and(&has_failed))
    }

    /// Whether any of the first so many batches to arrive is still pending.
    pub fn has_any_among(&self, arrivals: u64) -> bool {
        self.held.values().any(|held| held.arrival() <= arrivals)
    }

    pub fn has_any_synced_by(&self, others: usize) -> bool {
        self.held.values().any(|held| held.acknowledgements() >= Some(others))
    }

    pub fn dropped_large(&self) -> u64 {
        self.dropped_large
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

    fn versions_where(&self, test: impl Fn(&Held) -> bool) -> Vec<Version> {
        self.held.iter().filter_map(|(&version, held)| test(held).then_some(version)).collect()
    }
}
