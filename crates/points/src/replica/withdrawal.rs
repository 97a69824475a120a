//! Keeps a write that has failed from taking effect long afterwards.
//!
//! Whoever holds a batch must assume that it was saved, and finish saving it. Besides [denials](super::denials),
//! two things can prove that it was not:
//!
//! - **Its writer says so.** Only the writer counts the acknowledgements of its own proposals, and it
//!   stops when it tells its client of the failure. So a copy that has given no others may let go.
//!   Every copy remembers that, lest it fetch the batch again from one that has yet to hear. It also passes
//!   that on, and keeps it on disk until all have heard, since the writer may not live to tell them.
//! - **Enough witnesses lack it.** A starting copy that catches up from them needs nothing from its own
//!   disk, so it sets aside what is pending there, and takes that up only if it finds too few.
//!   Even then it drops what was withdrawn, unless some disk says that a write-back has counted on it,
//!   or such disks may have been lost.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{Copies, CopyId, LocalTime};

use super::context::Context;
use super::large::REMEMBERED;
use super::link::Subject;
use super::pending::Pending;
use super::values::Values;
use crate::message::{Part, Revocable};
use crate::record::Record;
use crate::registers::Batch;
use crate::{Event, Standing, Version};

/// How many withdrawals are remembered for copies that are away: as many as can fail at once.
const MAX_UNTOLD: usize = 1_024;

/// How many versions are sure to fit in one datagram.
const MOST_IN_A_MESSAGE: usize = 48;

#[derive(Clone, Debug, Default)]
pub(super) struct Withdrawals {
    /// Writes that have failed, ours or others', and who has yet to confirm that it knows.
    untold: BTreeMap<Version, Copies>,
    /// Those of them that have come since the last tick, and when the rest were last told.
    news: BTreeSet<Version>,
    repeated_at: LocalTime,
    /// The latest withdrawals that we know of, ours or others'.
    known: BTreeSet<Version>,
    /// What was pending on the disk of a copy that is starting, ours or a peer's.
    set_aside: BTreeMap<Version, Batch>,
    /// The writes to which our disk, or that of any copy that we have merged while starting, is bound.
    bound: BTreeSet<Version>,
    /// Those that are set aside and came from a peer.
    second_hand: BTreeSet<Version>,
}

impl Withdrawals {
    /// Those that are set aside.
    pub fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.set_aside.values()
    }

    /// What our next life, or a starting peer, must know to judge a batch. What is bound comes first,
    /// since a withdrawal takes effect as soon as it is read.
    pub fn records(&self, pending: &Pending) -> impl Iterator<Item = Record> {
        let bound = self.bound.iter().copied().chain(pending.bound()).map(Record::Bound);
        let matters =
            |it: &&Version| self.untold.contains_key(it) || self.set_aside.contains_key(it);
        bound.chain(self.known.iter().filter(matters).copied().map(Record::Withdrawn))
    }

    /// Those that a starting peer gets from us. It asks every disk itself, and would otherwise be
    /// sent each batch by all who had fetched it first. We gain none after our start, so it needs them only once.
    pub fn first_hand(&self) -> impl Iterator<Item = &Batch> {
        self.batches().filter(|batch| !self.second_hand.contains(&batch.version))
    }

    pub fn batch(&self, version: Version) -> Option<&Batch> {
        self.set_aside.get(&version)
    }

    /// Some of the large ones, which a snapshot need not bring.
    pub fn large_batches(&self) -> Vec<Version> {
        let large = self.batches().filter(|batch| batch.is_large());
        large.map(|batch| batch.version).take(REMEMBERED).collect()
    }

    pub fn take_set_aside(&mut self) -> impl Iterator<Item = Batch> + use<> {
        self.second_hand.clear();
        std::mem::take(&mut self.set_aside).into_values()
    }

    /// Lets go of our writes whose clients have been told that they failed, and says whether there were any.
    pub fn withdraw_failed(&mut self, cx: &mut Context, pending: &mut Pending) -> bool {
        let failed = pending.failed(|ticket| !cx.tickets.is_open(ticket));
        for &version in &failed {
            let_go(cx, pending, version);
            self.remember(cx, version);
        }
        !failed.is_empty()
    }

    /// Tells each peer in reach of the withdrawals that it has not confirmed. Behind a queue, those that
    /// have been told before wait for their answers.
    pub fn tell(&mut self, cx: &mut Context) {
        let news = std::mem::take(&mut self.news);
        let repeats = cx.now.local - self.repeated_at >= cx.link.congestion().grace();
        if repeats {
            self.repeated_at = cx.now.local;
        }
        let in_reach: Vec<_> = cx.peers_in_reach().collect();
        for (peer, _) in in_reach {
            let untold = self.untold.iter().filter(|(_, untold)| untold.contains(peer));
            let versions = untold.map(|(&version, _)| version);
            let versions: Vec<_> = versions.filter(|it| repeats || news.contains(it)).collect();
            for versions in versions.chunks(MOST_IN_A_MESSAGE) {
                cx.link.send(peer, Part::Withdraw(versions.to_vec()));
            }
        }
    }

    /// Takes withdrawals, from their writer or from a copy that has heard it.
    pub fn take(
        &mut self,
        cx: &mut Context,
        pending: &mut Pending,
        from: CopyId,
        versions: Vec<Version>,
    ) {
        versions.iter().for_each(|&version| self.learn(cx, pending, version));
        self.take_withdrawn(from, &versions);
        cx.link.send(from, Part::Withdrawn(versions));
    }

    pub fn learn(&mut self, cx: &mut Context, pending: &mut Pending, version: Version) {
        self.remember(cx, version);
        if pending.is_revocable(version) && !self.bound.contains(&version) {
            let_go(cx, pending, version);
        }
    }

    /// If it is news, the others must hear it too. One that is too old to be kept is not passed on, or it
    /// would go round for ever.
    fn remember(&mut self, cx: &mut Context, version: Version) {
        if self.known.insert(version) {
            cx.log.record(Record::Withdrawn(version));
            self.untold.insert(version, cx.others().collect());
            self.news.insert(version);
        }
        if self.known.len() > MAX_UNTOLD
            && let Some(oldest) = self.known.pop_first()
        {
            self.untold.remove(&oldest);
        }
    }

    pub fn is_known(&self, version: Version) -> bool {
        self.known.contains(&version)
    }

    /// Takes out of a snapshot what its source will let go. Anything else may have been saved by a write-back.
    pub fn leave_out_withdrawn(&self, records: &mut Vec<Record>, revocable: &[Revocable]) {
        let is_let_go =
            |version| self.is_known(version) && revocable.iter().any(|it| it.version == version);
        records.retain(|record| record.batch().is_none_or(|batch| !is_let_go(batch.version)));
    }

    pub fn take_withdrawn(&mut self, from: CopyId, versions: &[Version]) {
        self.untold.retain(|version, untold| {
            if versions.contains(version) {
                *untold = untold.iter().filter(|&peer| peer != from).collect();
            }
            !untold.is_empty()
        });
    }

    /// Sets aside the clients' writes that our own disk had as pending.
    pub fn set_aside_recovered(&mut self, cx: &Context, pending: &mut Pending) {
        let is_written = |batch: &&Batch| batch.version.is_a_clients(cx.roster());
        let recovered: Vec<_> = pending.batches().filter(is_written).cloned().collect();
        for batch in recovered {
            pending.remove(batch.version);
            self.set_aside(cx, batch);
        }
        self.bound.retain(|version| self.set_aside.contains_key(version));
    }

    pub fn note_bound(&mut self, cx: &Context, version: Version) {
        if cx.standing < Standing::Serving {
            self.bound.insert(version);
        }
    }

    /// We have merged a majority of sound disks, so one would be bound to any write that a write-back has saved.
    pub fn drop_withdrawn(&mut self, cx: &mut Context) {
        let before = self.set_aside.len();
        self.set_aside.retain(|it, _| !self.known.contains(it) || self.bound.contains(it));
        if self.set_aside.len() < before {
            cx.log.rewrite();
            cx.effects.report(Event::Withdrew);
        }
    }

    pub fn set_aside_for_peer(&mut self, cx: &Context, batch: Batch) {
        if cx.standing < Standing::Serving && self.batch(batch.version).is_none() {
            self.second_hand.insert(batch.version);
        }
        self.set_aside(cx, batch);
    }

    pub fn set_aside(&mut self, cx: &Context, batch: Batch) {
        if cx.standing < Standing::Serving {
            self.set_aside.insert(batch.version, batch);
        }
    }

    /// We are Serving, and so have all that was saved before we started. What an earlier life of ours took
    /// and we lack has therefore failed, though that life may not have lasted to say so.
    pub fn discard_set_aside(&mut self, cx: &mut Context, values: &Values) {
        self.bound.clear();
        let unsaved = self.take_set_aside().filter(|batch| !values.registers().cover(batch));
        for Batch { version, .. } in unsaved {
            cx.log.rewrite();
            if version.writer() == cx.me && !version.is_from(cx.boot) {
                self.remember(cx, version);
            }
        }
    }
}

pub(super) fn let_go(cx: &mut Context, pending: &mut Pending, version: Version) {
    pending.remove(version);
    // Its last piece could arrive after the withdrawal, and would then be held like any other.
    for peer in cx.others() {
        cx.link.cancel(peer, |&subject| subject == Subject::Batch(version));
    }
    cx.log.rewrite();
    cx.effects.report(Event::Withdrew);
}
