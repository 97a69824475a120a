//! Keeps a write that has failed from taking effect long afterwards.
//!
//! Whoever holds a batch must assume that it was saved, and finish saving it. Two things can prove
//! that it was not:
//!
//! - **Its writer says so.** Only the writer counts the acknowledgements of its own proposals, and it
//!   stops when it tells its client of the failure. So a copy that has given no others may let go.
//! - **Enough witnesses lack it.** A starting copy that catches up from them needs nothing from its own
//!   disk, so it sets aside what is pending there, and takes that up only if it finds too few.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Copies, CopyId, LocalTime};

use super::large::Subject;
use super::{Replica, TICK};
use crate::message::Part;
use crate::registers::Batch;
use crate::{Event, Standing, Version};

/// For how long a batch is left to a writer that we hear: until it must have been saved or withdrawn.
pub(super) const LEFT_TO_WRITER: Duration = Duration::from_millis(2_500);

/// A writer that has been unheard for three heartbeats may be dead.
const WRITER_SILENCE: Duration = TICK.saturating_mul(3);

/// How many withdrawals are remembered for copies that are away: as many as can fail at once.
const MAX_UNTOLD: usize = 1_024;

/// How many versions are sure to fit in one datagram.
const MOST_IN_A_MESSAGE: usize = 48;

#[derive(Clone, Debug, Default)]
pub(super) struct Withdrawals {
    /// Our writes that have failed, and who has yet to confirm that it knows.
    untold: BTreeMap<Version, Copies>,
    /// What was pending on the disk of a copy that is starting, ours or a peer's.
    set_aside: BTreeMap<Version, Batch>,
}

impl Withdrawals {
    pub fn set_aside(&self) -> impl Iterator<Item = &Batch> {
        self.set_aside.values()
    }
}

impl Replica {
    pub(super) fn tick_withdrawals(&mut self) {
        let failed = self.pending.failed(|ticket| !self.tickets.is_open(ticket));
        for &version in &failed {
            self.let_go(version);
            self.withdrawals.untold.insert(version, self.others().collect());
        }
        if !failed.is_empty() {
            // One may come back in a write-back, where its old acknowledgements must not count.
            self.round += 1;
            self.restart_proposals();
            self.restart_attempts();
        }
        if !self.is_in_touch(self.now.local) {
            self.put_off_write_backs();
        }
        while self.withdrawals.untold.len() > MAX_UNTOLD {
            self.withdrawals.untold.pop_first();
        }
        let in_reach: Vec<_> = self.peers_in_reach().collect();
        in_reach.into_iter().for_each(|(peer, _)| self.tell_withdrawals(peer));
    }

    fn tell_withdrawals(&mut self, peer: CopyId) {
        let untold = self.withdrawals.untold.iter().filter(|(_, untold)| untold.contains(peer));
        let versions: Vec<_> = untold.map(|(&version, _)| version).collect();
        for versions in versions.chunks(MOST_IN_A_MESSAGE) {
            self.outbox.send(peer, Part::Withdraw(versions.to_vec()));
        }
    }

    pub(super) fn take_withdrawal(&mut self, from: CopyId, versions: Vec<Version>) {
        for &version in versions.iter().filter(|version| version.writer() == from) {
            if self.pending.is_revocable(version) {
                self.let_go(version);
            }
        }
        self.outbox.send(from, Part::Withdrawn(versions));
    }

    pub(super) fn take_withdrawn(&mut self, from: CopyId, versions: &[Version]) {
        self.withdrawals.untold.retain(|version, untold| {
            if versions.contains(version) {
                *untold = untold.iter().filter(|&peer| peer != from).collect();
            }
            !untold.is_empty()
        });
    }

    fn let_go(&mut self, version: Version) {
        self.drop_pending(version);
        // Its last piece could arrive after the withdrawal, and would then be held like any other.
        for peer in self.others() {
            self.large.courier.cancel(peer.into(), |&subject| subject == Subject::Batch(version));
        }
        self.log.rewrite();
        self.report(Event::Withdrew);
    }

    /// Whether a batch that its writer can still withdraw should not be written back just now.
    pub(super) fn is_left_to_writer(&self, version: Version, until: LocalTime) -> bool {
        let peer = self.peers.get(version.writer().index());
        let heard = peer.and_then(|writer| writer.heard);
        self.now.local < until && heard.is_some_and(|heard| self.now.local - heard < WRITER_SILENCE)
    }

    /// Sets aside the clients' writes that our own disk had as pending.
    pub(super) fn set_aside_recovered(&mut self) {
        let is_written =
            |batch: &&Batch| self.roster.copy_ids().any(|id| id == batch.version.writer());
        let recovered: Vec<_> = self.pending.batches().filter(is_written).cloned().collect();
        for batch in recovered {
            self.drop_pending(batch.version);
            self.set_aside(batch);
        }
    }

    pub(super) fn set_aside(&mut self, batch: Batch) {
        if self.standing < Standing::Serving {
            self.withdrawals.set_aside.insert(batch.version, batch);
        }
    }

    /// No witnesses vouch that these were not saved, so they may have been.
    pub(super) fn take_up_set_aside(&mut self) {
        let batches = std::mem::take(&mut self.withdrawals.set_aside);
        batches.into_values().for_each(|batch| self.hold(batch));
    }

    /// We are Serving, and so have all that was saved.
    pub(super) fn discard_set_aside(&mut self) {
        let batches = std::mem::take(&mut self.withdrawals.set_aside);
        if batches.values().any(|batch| !self.registers.cover(batch)) {
            self.log.rewrite();
        }
    }
}
