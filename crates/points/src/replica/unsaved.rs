//! What a [survivor](super::survivor) shows beside the saved values, until a majority has it.

use std::collections::BTreeMap;
use std::mem;

use baton_model::PointId;

use crate::registers::{Batch, Register};
use crate::{Event, Version};

#[derive(Clone, Debug, Default)]
pub(super) struct Unsaved {
    kept: BTreeMap<Version, Kept>,
    /// The unsaved values that are later than the shown ones.
    newest: BTreeMap<Register, (Version, f64)>,
}

#[derive(Clone, Debug)]
struct Kept {
    batch: Batch,
    is_pending: bool,
}

impl Unsaved {
    pub fn value_of(&self, register: Register) -> Option<(Version, f64)> {
        self.newest.get(&register).copied()
    }

    pub fn points(&self) -> usize {
        self.newest.len()
    }

    pub fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.kept.values().map(|kept| &kept.batch)
    }

    pub fn raise(&mut self, register: Register, version: Version, value: f64) {
        self.newest.insert(register, (version, value));
    }

    pub fn keep(&mut self, batch: Batch, is_pending: bool) {
        self.kept.entry(batch.version).or_insert(Kept { batch, is_pending });
    }

    /// A saved value has arrived for a point that may have an unsaved one. Returns their conflict.
    pub fn settle(
        &mut self,
        point: PointId,
        at: Register,
        version: Version,
        saved: f64,
    ) -> Option<Event> {
        let (ours, unsaved) = self.value_of(at)?;
        if version >= ours {
            self.newest.remove(&at);
        }
        let is_foreign = !self.kept.contains_key(&version);
        let conflicts = is_foreign && !self.kept[&ours].is_pending && saved != unsaved;
        conflicts.then_some(Event::Conflict { point, unsaved, saved, unsaved_wins: ours > version })
    }

    pub fn drop_overwritten(&mut self) {
        self.kept.retain(|version, kept| {
            let newest = |(at, _): &(Register, f64)| self.newest.get(at);
            kept.batch.values.iter().filter_map(newest).any(|(newest, _)| newest == version)
        });
    }

    /// Whether any batch has yet to be proposed to a majority.
    pub fn is_owed(&self) -> bool {
        self.kept.values().any(|kept| !kept.is_pending)
    }

    /// Those batches, which the caller must now propose.
    pub fn take_owed(&mut self) -> Vec<Batch> {
        let owed = |kept: &mut Kept| {
            (!mem::replace(&mut kept.is_pending, true)).then(|| kept.batch.clone())
        };
        self.kept.values_mut().filter_map(owed).collect()
    }
}
