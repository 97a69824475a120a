//! Answers a peer's pull with our state at one moment, cut into chunks that each fit a datagram.

use std::collections::VecDeque;
use std::time::Duration;

use baton_model::{CopyId, LocalTime};

use super::Replica;
use crate::message::{Chunk, Cursor, Part, Pull, Scope, Source};
use crate::outbox::{ROUTINE_BYTES, size_of_encoded, take_fitting};
use crate::record::Record;

/// How long a snapshot is kept after it was last asked for.
const KEEP: Duration = Duration::from_secs(2);

/// What a chunk's index and counts may take.
const CHUNK_OVERHEAD: usize = 12;

#[derive(Clone, Debug)]
pub(super) struct Snapshot {
    source: Source,
    chunks: Vec<Vec<Record>>,
    asked: LocalTime,
}

impl Replica {
    pub(super) fn answer_pull(&mut self, from: CopyId, pull: &Pull) {
        let kept = self.peers[from.index()].snapshot.take();
        // A delayed pull must not cost the asker the snapshot that it has since begun to fetch.
        let kept = kept.filter(|snapshot| snapshot.source.pull >= pull.number);
        let mut snapshot = kept.unwrap_or_else(|| self.take_snapshot(pull));
        if snapshot.source.pull == pull.number {
            snapshot.asked = self.now.local;
            let count = snapshot.chunks.len();
            let mut indexes: Vec<_> = pull.chunks.iter().copied().filter(|&i| i < count).collect();
            if indexes.is_empty() {
                // It asks for chunks of a longer snapshot that we no longer have. Show it this one.
                indexes.push(0);
            }
            let of = indexes.len();
            for index in indexes {
                let (source, records) = (snapshot.source.clone(), snapshot.chunks[index].clone());
                self.outbox
                    .send(from, Part::Chunk(Box::new(Chunk { source, index, count, of, records })));
            }
        }
        self.peers[from.index()].snapshot = Some(snapshot);
    }

    fn take_snapshot(&mut self, pull: &Pull) -> Snapshot {
        self.pulls.snapshots += 1;
        let source = Source {
            pull: pull.number,
            snapshot: self.pulls.snapshots,
            cursor: self.cursor(),
            standing: self.standing,
            label: self.log.label.clone(),
            is_seed: self.survivor.is_seed(),
        };
        let since = if pull.digest == self.digest() { self.cursor() } else { pull.since };
        let mut records = VecDeque::from(self.records(since, pull.scope));
        let bytes = ROUTINE_BYTES - size_of_encoded(&source) - CHUNK_OVERHEAD;
        let mut chunks = vec![take_fitting(&mut records, bytes)];
        while !records.is_empty() {
            chunks.push(take_fitting(&mut records, bytes));
        }
        Snapshot { source, chunks, asked: self.now.local }
    }

    /// What we know to be saved after a cursor, and all that may be saved within a scope.
    pub(super) fn records(&self, since: Cursor, scope: Scope) -> Vec<Record> {
        let changed = self.registers.changed_since(since.values);
        let shown =
            changed.map(|(register, version, value)| Record::Shown(register, version, value));
        let pending = self.pending.batches().filter(|_| scope >= Scope::Pending);
        let open_since = if let Scope::All { open_since } = scope { open_since } else { u64::MAX };
        let actions = self.ledger.records(self.now.patient, since.actions, open_since);
        shown.chain(pending.cloned().map(Record::Pending)).chain(actions).collect()
    }

    pub(super) fn drop_idle_snapshots(&mut self) {
        for peer in &mut self.peers {
            peer.snapshot.take_if(|snapshot| self.now.local - snapshot.asked > KEEP);
        }
    }
}
