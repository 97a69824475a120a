//! The keys and records of a survivor's writes, until the log has them.

use std::collections::VecDeque;

use crate::{MOST_KEYS, Slip};

/// What a save has of them: whether these are all or only the newest, and the slips.
pub(crate) type SavedSlips = (bool, Vec<Slip>);

#[derive(Clone, Debug, Default)]
pub(super) struct Slips {
    /// In the order of their serials, each with the count of the change that added it.
    all: VecDeque<(u64, Slip)>,
    /// A disk from before this change needs them all again.
    pub rewritten_at: u64,
}

impl Slips {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Slip> {
        self.all.iter().map(|it| &it.1)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Slip> {
        self.all.iter_mut().map(|it| &mut it.1)
    }

    /// As many keys are kept as the log would keep, and as many records again.
    pub fn push(&mut self, change: u64, slip: Slip) {
        if self.all.len() >= 2 * MOST_KEYS {
            let keyless = self.iter().take(MOST_KEYS + 1).position(|it| it.key.is_none());
            self.all.remove(keyless.unwrap_or(0));
        }
        self.all.push_back((change, slip));
    }

    /// Returns whether any has gone.
    pub fn remove(&mut self, is_unwanted: impl Fn(&Slip) -> bool) -> bool {
        let before = self.all.len();
        self.all.retain(|it| !is_unwanted(&it.1));
        self.all.len() < before
    }

    /// Removes the oldest, for as long as they are over.
    pub fn drop_while(&mut self, is_over: impl Fn(&Slip) -> bool) {
        while self.all.pop_front_if(|it| is_over(&it.1)).is_some() {}
    }

    /// What a file lacks that has the changes up to this one, or is new.
    pub fn lacked_after(&self, change: Option<u64>) -> Option<SavedSlips> {
        let is_rewritten = change.is_some_and(|it| it < self.rewritten_at);
        let from = self.all.partition_point(|it| !is_rewritten && Some(it.0) <= change);
        let slips = Vec::from_iter(self.iter().skip(from).cloned());
        (is_rewritten || !slips.is_empty()).then_some((is_rewritten, slips))
    }
}
