//! The parts whose data is replicated, taken together: as records, as a snapshot, and as a digest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_model::{CopyId, LocalTime};

use super::actions::Actions;
use super::context::Context;
use super::pending::Pending;
use super::values::Values;
use super::withdrawal::Withdrawals;
use crate::ledger::Origin;
use crate::message::{Cursor, Heartbeat, Pull, Scope, Snapshot, Source};
use crate::record::Record;
use crate::registers::Batch;
use crate::{Standing, Version};

#[derive(Clone, Debug)]
pub(super) struct State {
    pub values: Values,
    pub pending: Pending,
    pub withdrawals: Withdrawals,
    pub actions: Actions,
}

impl State {
    pub fn new(values: Values, seed: u64) -> Self {
        let (pending, withdrawals) = Default::default();
        Self { values, pending, withdrawals, actions: Actions::new(seed) }
    }

    /// Takes one record of a starting copy's disk, ours or a peer's.
    pub fn recover(&mut self, cx: &mut Context, record: Record) {
        match record {
            Record::Action(id, entry, age) => {
                self.actions.take_record(cx, &id, &entry, age, Origin::Recovered);
            }
            other => self.apply(cx, other),
        }
    }

    /// Takes one record of a peer's snapshot.
    pub fn apply(&mut self, cx: &mut Context, record: Record) {
        match record {
            Record::Shown(register, version, value) => {
                if self.values.is_news(register, version) {
                    cx.log.record(record);
                    self.values.show(cx, cx.log.barrier(), register, version, value);
                    self.pending.make_irrevocable(version);
                }
            }
            Record::Pending(batch) => self.pending.hold(cx, &mut self.values, batch),
            Record::Saved(version) => self.pending.show_pending(cx, &mut self.values, version),
            Record::Withdrawn(version) => self.withdrawals.learn(cx, &mut self.pending, version),
            Record::Bound(version) => self.withdrawals.note_bound(cx, version),
            Record::Inherited(at, version, value) => {
                self.values.note_written(version.major);
                self.values.inherited.recover(at, version, value);
            }
            Record::Unsaved(batch) => self.show_unsaved(cx, batch, false),
            Record::Action(id, entry, age) => {
                self.actions.take_record(cx, &id, &entry, age, Origin::Running)
            }
        }
    }

    /// Control uses the batch, so its writer can no longer withdraw it.
    pub fn show_unsaved(&mut self, cx: &mut Context, batch: Batch, is_pending: bool) {
        self.pending.make_irrevocable(batch.version);
        self.values.show_unsaved(cx, batch, is_pending);
    }

    /// Control alone gets a preview's saved values, since they may be only part of a batch.
    pub fn tell_control_of_saved(&mut self, cx: &mut Context, saved: Vec<Batch>) {
        for Batch { version, values } in saved {
            for (at, value) in values {
                self.values.tell_control(cx, at, version, value);
            }
            self.pending.make_irrevocable(version);
        }
    }

    /// No witnesses vouch that what we set aside was not saved, so it may have been.
    pub fn take_up_set_aside(&mut self, cx: &mut Context) {
        for batch in self.withdrawals.take_set_aside() {
            self.pending.hold(cx, &mut self.values, batch);
        }
        self.actions.take_up_recovered();
    }

    /// Drops every write. Actions' ids and streams' eras are kept, since to remember those is always safe.
    pub fn give_up_values(&mut self, cx: &mut Context) {
        self.pending.give_up(self.values.registers());
        self.withdrawals.take_set_aside().for_each(drop);
        self.values.give_up(cx);
        cx.log.rewrite();
    }

    pub fn cursor(&self) -> Cursor {
        let (registers, ledger) = (self.values.registers(), self.actions.ledger());
        Cursor { values: registers.changes(), actions: ledger.changes() }
    }

    pub fn digest(&self) -> u64 {
        self.values.registers().digest() ^ self.actions.ledger().digest()
    }

    /// We show every write that was saved longer ago than this.
    pub fn written_age(&self, cx: &Context, now: LocalTime) -> Duration {
        cx.peers.written_age(now, self.pending.doubt(cx, now))
    }

    /// The same for readers, who are given no value that our disk lacks.
    pub fn shown_age(&self, cx: &Context, now: LocalTime) -> Duration {
        let held_back = self.values.unsynced.oldest().map(|current_at| now - current_at);
        self.written_age(cx, now).max(held_back.unwrap_or_default())
    }

    /// Dates what readers will be given while newer values wait for our disk.
    pub fn note_age(&mut self, cx: &Context) {
        let now = cx.now.local;
        self.values.unsynced.note_current_at(now - self.written_age(cx, now));
    }

    pub fn heartbeat(&self, cx: &Context, to: CopyId, public_standing: Standing) -> Heartbeat {
        Heartbeat {
            standing: cx.standing,
            public_standing,
            hears_you: cx.peers_in_reach().any(|(peer, _)| peer == to),
            sent_ms: cx.uptime().as_millis() as u64,
            echo: cx.peers.echo(cx.now.local, to),
            counter: self.values.counter(),
            cursor: self.cursor(),
            digest: self.digest(),
            doubt: self.pending.doubt(cx, cx.now.local),
            remembered: cx.log.label.remembered.clone(),
        }
    }

    /// Our state at one moment, less what the peer says that it has.
    pub fn snapshot(&self, cx: &Context, pull: &Pull) -> Snapshot {
        let source = Source {
            pull: pull.number,
            cursor: self.cursor(),
            standing: cx.standing,
            doubt: self.pending.doubt(cx, cx.now.local),
            label: cx.log.label.clone(),
            counter: self.values.counter(),
            synced_reseed: cx.log.synced_reseed(),
            is_seed: cx.is_seed(),
        };
        let since = if pull.digest == self.digest() { self.cursor() } else { pull.since };
        let mut shown = BTreeMap::<_, Vec<_>>::new();
        let (mut records, mut pending) = (Vec::new(), Vec::new());
        for record in self.records(cx, since, pull.scope) {
            match record {
                Record::Shown(at, version, value) => {
                    shown.entry(version).or_default().push((at, value));
                }
                Record::Pending(batch) if pull.has.contains(&batch.version) => {}
                Record::Pending(batch) if pull.has_set_aside.contains(&batch.version) => {
                    pending.push(batch.version);
                }
                other => records.push(other),
            }
        }
        let named = pull.has.iter().chain(&pull.has_set_aside).copied();
        let saved = named.filter(|has| shown.remove(has).is_some()).collect();
        let shown = shown.into_iter().map(|(version, values)| Batch { version, values }).collect();
        let is_starting = matches!(pull.scope, Scope::All { .. });
        let is_news = |batch: &&Batch| {
            is_starting
                && !pull.has_first_hand
                && !pull.has_set_aside.contains(&batch.version)
                && !self.values.registers().cover(batch)
        };
        let set_aside = self.withdrawals.first_hand().filter(is_news).cloned().collect();
        records.extend(self.withdrawals.records(&self.pending).filter(|_| is_starting));
        let revocable = self.pending.revocable(cx.now.local);
        let revocable = revocable.filter(|_| pull.scope >= Scope::Pending).collect();
        Snapshot { source, shown, saved, pending, records, revocable, set_aside }
    }

    /// What we have of these versions: shown, pending or set aside.
    pub fn batches_of(&self, versions: &BTreeSet<Version>) -> Vec<Batch> {
        let mut shown = BTreeMap::<_, Vec<_>>::new();
        let all = self.values.registers().changed_since(0);
        for (at, version, value) in all.filter(|(_, version, _)| versions.contains(version)) {
            shown.entry(version).or_default().push((at, value));
        }
        let whole = self.pending.batches().chain(self.withdrawals.batches());
        let whole = whole.filter(|batch| versions.contains(&batch.version)).cloned();
        shown.into_iter().map(|(version, values)| Batch { version, values }).chain(whole).collect()
    }

    /// Returns the records of a peer's snapshot, which the caller must [apply](Self::apply) at once.
    pub fn unpack(
        &mut self,
        cx: &Context,
        Snapshot { source, shown, saved, pending, mut records, revocable, set_aside }: Snapshot,
    ) -> (Source, impl Iterator<Item = Record> + use<>) {
        self.values.raise_counter(source.counter);
        let ours =
            |&version: &Version| self.withdrawals.batch(version).cloned().map(Record::Pending);
        records.extend(pending.iter().filter_map(ours));
        let saved = saved.iter().flat_map(|it| ours(it).into_iter().chain([Record::Saved(*it)]));
        let saved: Vec<_> = saved.collect();
        self.withdrawals.leave_out_withdrawn(&mut records, &revocable);
        set_aside.into_iter().for_each(|batch| self.withdrawals.set_aside_for_peer(cx, batch));
        // Its source showed each batch whole, or later values, so now we do too.
        shown.iter().for_each(|batch| self.pending.note_shown(batch));
        let shown = shown.into_iter().flat_map(|Batch { version, values }| {
            values.into_iter().map(move |(at, value)| Record::Shown(at, version, value))
        });
        (source, shown.chain(saved).chain(records))
    }

    /// All that our disk must hold, but for a survivor's batches.
    pub fn image(&self, cx: &Context) -> impl Iterator<Item = Record> {
        let all = self.records(cx, Cursor::default(), Scope::All { open_since: 0 });
        let set_aside = self.withdrawals.batches().cloned().map(Record::Pending);
        let all = all.chain(set_aside).chain(self.withdrawals.records(&self.pending));
        all.chain(self.values.inherited.records())
    }

    /// What we know to be saved after a cursor, and all that may be saved within a scope.
    fn records(&self, cx: &Context, since: Cursor, scope: Scope) -> impl Iterator<Item = Record> {
        let changed = self.values.registers().changed_since(since.values);
        let shown = changed.map(|(at, version, value)| Record::Shown(at, version, value));
        let pending = self.pending.batches().filter(move |_| scope >= Scope::Pending);
        let open_since =
            if let Scope::All { open_since } = scope { Some(open_since) } else { None };
        let actions = self.actions.ledger().records(cx.now.patient, since.actions, open_since);
        shown.chain(pending.cloned().map(Record::Pending)).chain(actions)
    }
}
