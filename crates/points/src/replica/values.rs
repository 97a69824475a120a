//! Where written values come in, and how they reach readers and the side that drives.

use std::collections::BTreeMap;

use baton_model::Update;

use super::Replica;
use crate::Version;
use crate::ledger::Entry;
use crate::record::Record;
use crate::registers::{Batch, Register};

/// What the side that drives has been told.
#[derive(Clone, Debug, Default)]
pub(super) struct Settings {
    pub unsent: Vec<Update>,
    /// Versions that it was told of before they were shown. It must never hear an older one.
    ahead: BTreeMap<Register, Version>,
}

impl Replica {
    /// Takes the records of a disk or of a peer's snapshot, all at once, so that no reader sees a
    /// part of a batch.
    pub(super) fn absorb(&mut self, records: impl IntoIterator<Item = Record>) {
        for record in records {
            match record {
                Record::Shown(register, version, value) => {
                    if self.show(register, version, value) {
                        self.log.record(record);
                    }
                }
                Record::Pending(batch) => self.hold(batch),
                Record::Saved(version) => self.show_pending(version),
                Record::Unsaved(batch) => self.show_unsaved(batch, false),
                Record::Action(id, entry, age) => self.learn_entry(&id, &entry, age),
            }
        }
        self.drop_covered();
    }

    /// Shows a saved value unless a later one is shown, and says whether it did.
    pub(super) fn show(&mut self, register: Register, version: Version, value: f64) -> bool {
        if version <= self.registers.get(register).0 {
            return false;
        }
        self.note_version(register, version);
        self.set_early(register, version, value);
        if self.settings.ahead.get(&register) == Some(&version) {
            self.settings.ahead.remove(&register);
        }
        self.registers.raise(register, version, value);
        if let Some(point) = self.registers.point_of(register) {
            self.settle_unsaved(point, register, version, value);
        }
        if let Some(stream) = self.registers.stream_of(register) {
            self.hurry(stream);
        }
        true
    }

    /// Lets control use a value that may not be saved yet, unless it has had a later one.
    pub(super) fn set_early(&mut self, register: Register, version: Version, value: f64) {
        self.pending.make_irrevocable(version);
        let shown = self.registers.get(register).0;
        let told = self.settings.ahead.get(&register).copied().unwrap_or(shown);
        if let Some(update) = self.update_of(register, version, value).filter(|_| version > told) {
            self.settings.ahead.insert(register, version);
            self.settings.unsent.push(update);
        }
    }

    /// Keeps our counter, and each stream's era, at or above every version that we hold.
    pub(super) fn note_version(&mut self, register: Register, version: Version) {
        match self.registers.stream_of(register) {
            Some(stream) => self.streams.note_era(stream, version.major),
            None => self.writes.raise_counter(version.major),
        }
    }

    pub(super) fn record_fits(&mut self, record: &Record) -> bool {
        match record {
            Record::Shown(register, version, _) => self.believes(*register, *version),
            Record::Pending(batch) => self.batch_fits(batch),
            Record::Action(_, entry, _) => self.entry_fits(entry),
            Record::Saved(_) | Record::Unsaved(_) => false,
        }
    }

    pub(super) fn batch_fits(&mut self, batch: &Batch) -> bool {
        batch.values.iter().all(|&(register, _)| self.believes(register, batch.version))
    }

    pub(super) fn entry_fits(&self, entry: &Entry) -> bool {
        entry.action().is_none_or(|action| action.actuator.index() < self.line.actuators.len())
    }
}
