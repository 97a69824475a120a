//! Whatever does not fit in a datagram goes by [`Courier`], and to each copy only once.
//!
//! A large batch is sent whole when it is first proposed. After that it is only named: in retries, in
//! write-backs and in pulls. Whoever lacks it then asks for it.

use std::collections::VecDeque;

use baton_model::CopyId;
use baton_wire::{Courier, Packet};

use super::Replica;
use crate::message::Part;
use crate::registers::Batch;
use crate::{Event, Version};

/// How many large batches we remember having shown, and name in a pull besides. One that is forgotten
/// is only sent again.
const REMEMBERED: usize = 16;

/// What a large message is about.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Subject {
    Batch(Version),
    /// The answer to the pull of this number.
    Snapshot(u64),
}

#[derive(Clone, Debug, Default)]
pub(super) struct Large {
    pub courier: Courier<Subject>,
    /// The last large batches that were shown, the newest first.
    shown: VecDeque<Version>,
}

impl Large {
    pub fn note_shown(&mut self, batch: &Batch) {
        if batch.is_large() && !self.has_shown(batch.version) {
            self.shown.push_front(batch.version);
            self.shown.truncate(REMEMBERED);
        }
    }

    pub fn has_shown(&self, version: Version) -> bool {
        self.shown.contains(&version)
    }
}

impl Replica {
    pub(super) fn send_large(&mut self, to: CopyId, subject: Subject, part: &Part) {
        if self.outbox.has_met(to) {
            let encode = || postcard::to_stdvec(part).expect("our types encode");
            self.large.courier.send(self.now.local, to.into(), subject, encode);
        }
    }

    pub(super) fn flush_packets(&mut self) {
        while let Some((to, packet)) = self.large.courier.poll_packet(self.now.local) {
            self.outbox.send(to, Part::Packet(packet));
        }
    }

    pub(super) fn take_packet(&mut self, from: CopyId, packet: Packet) {
        let whole = self.large.courier.handle_packet(self.now.local, from.into(), packet);
        if self.is_receiving_from(from) {
            self.peers[from.index()].answered = self.now.local;
        }
        match whole.map(|bytes| postcard::from_bytes(&bytes)) {
            None => {}
            Some(Ok(part @ (Part::Propose { .. } | Part::Snapshot(_)))) if self.fits(&part) => {
                self.take_from_copy(from, part);
            }
            Some(_) => self.report(Event::Misfit(from.into())),
        }
    }

    pub(super) fn is_receiving_from(&self, peer: CopyId) -> bool {
        self.large.courier.is_receiving(self.now.local, peer.into())
    }

    /// Whether something large is arriving. What we seem to lack is then most likely that.
    pub(super) fn is_receiving(&self) -> bool {
        self.others().any(|peer| self.is_receiving_from(peer))
    }

    pub(super) fn has_large(&self, version: Version) -> bool {
        self.pending.holds(version) || self.large.has_shown(version)
    }

    /// Some of the large batches that we hold or show, which a snapshot need not bring.
    pub(super) fn large_batches(&self) -> Vec<Version> {
        let pending = self.pending.batches().filter(|batch| batch.is_large());
        let pending = pending.map(|batch| batch.version).take(REMEMBERED);
        pending.chain(self.large.shown.iter().copied()).collect()
    }
}
