//! Answers a peer's pull with our state at one moment, less what the peer says that it has.

use std::collections::BTreeMap;

use baton_model::CopyId;

use super::Replica;
use super::large::Subject;
use crate::message::{Cursor, Part, Pull, Scope, Snapshot, Source};
use crate::outbox::{ROUTINE_BYTES, size_of_encoded};
use crate::record::Record;
use crate::registers::Batch;

impl Replica {
    pub(super) fn answer_pull(&mut self, from: CopyId, pull: &Pull) {
        let subject = Subject::Snapshot(pull.number);
        let newest = &mut self.peers[from.index()].pulled;
        *newest = pull.number.max(*newest);
        if pull.number < *newest || self.large.courier.has_in_hand(from.into(), &subject) {
            return;
        }
        self.large.courier.cancel(from.into(), |older| matches!(older, Subject::Snapshot(_)));
        let part = Part::Snapshot(Box::new(self.take_snapshot(pull)));
        if size_of_encoded(&part) <= ROUTINE_BYTES {
            self.outbox.send(from, part);
        } else {
            self.send_large(from, subject, &part);
        }
    }

    fn take_snapshot(&self, pull: &Pull) -> Snapshot {
        let source = Source {
            pull: pull.number,
            cursor: self.cursor(),
            standing: self.standing,
            label: self.log.label.clone(),
            is_seed: self.survivor.is_seed(),
        };
        let since = if pull.digest == self.digest() { self.cursor() } else { pull.since };
        let mut shown = BTreeMap::<_, Vec<_>>::new();
        let mut records = Vec::new();
        for record in self.records(since, pull.scope) {
            match record {
                Record::Shown(at, version, value) => {
                    shown.entry(version).or_default().push((at, value));
                }
                Record::Pending(batch) if pull.has.contains(&batch.version) => {}
                other => records.push(other),
            }
        }
        let saved = pull.has.iter().copied().filter(|has| shown.remove(has).is_some()).collect();
        let shown = shown.into_iter().map(|(version, values)| Batch { version, values }).collect();
        let is_starting = matches!(pull.scope, Scope::All { .. });
        let set_aside = self.withdrawals.set_aside().filter(|_| is_starting).cloned().collect();
        Snapshot { source, shown, saved, records, set_aside }
    }

    /// Takes all of a snapshot at once, so that no reader sees a part of a batch.
    pub(super) fn absorb_snapshot(&mut self, snapshot: Snapshot) -> Source {
        let Snapshot { source, shown, saved, records, set_aside } = snapshot;
        set_aside.into_iter().for_each(|batch| self.set_aside(batch));
        // Its source showed each batch whole, or later values, so now we do too.
        shown.iter().for_each(|batch| self.large.note_shown(batch));
        let shown = shown.into_iter().flat_map(|Batch { version, values }| {
            values.into_iter().map(move |(at, value)| Record::Shown(at, version, value))
        });
        self.absorb(shown.chain(saved.into_iter().map(Record::Saved)).chain(records));
        source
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
}
