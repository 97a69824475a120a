//! The keys and records of a survivor's writes, until the log has them.

use std::collections::VecDeque;

use crate::{Ledger, MOST_KEYS, Slip};

/// So many keys are kept, and so many records of people's writes.
const MOST_KEPT: usize = 2 * MOST_KEYS;
/// More than the log keeps of programs' records.
const MOST_BULK: usize = 1_024;
const SWEPT_EVERY: usize = 2_048;

/// What a save has of them: whether these are all or only the newest, and the slips.
pub(crate) type SavedSlips = (bool, Vec<Slip>);

#[derive(Clone, Debug, Default)]
pub(super) struct Slips {
    /// In the order of their serials, each with the count of the change that added it.
    all: VecDeque<(u64, Slip)>,
    /// A disk from before this change needs them all again.
    pub rewritten_at: u64,
    /// How many have come since the last sweep.
    unswept: usize,
}

impl Slips {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Slip> {
        self.all.iter().map(|it| &it.1)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Slip> {
        self.all.iter_mut().map(|it| &mut it.1)
    }

    pub fn push(&mut self, change: u64, slip: Slip) {
        self.all.push_back((change, slip));
        self.unswept += 1;
        if self.unswept >= SWEPT_EVERY {
            self.sweep();
        }
    }

    /// Keys, people's records and programs' records each have their own room, so none pushes out another.
    fn sweep(&mut self) {
        let mut rooms = [MOST_KEPT, MOST_KEPT, MOST_BULK];
        self.unswept = 0;
        for (change, slip) in std::mem::take(&mut self.all).into_iter().rev() {
            let is_bulk = slip.note.as_ref().map(|it| it.ledger == Ledger::Bulk);
            let needs = [
                slip.key.as_ref().is_some_and(|it| !it.is_made_up()),
                is_bulk == Some(false),
                is_bulk == Some(true),
            ];
            let mut has_room = false;
            for (room, _) in rooms.iter_mut().zip(needs).filter(|it| it.1 && *it.0 > 0) {
                (*room, has_room) = (*room - 1, true);
            }
            if has_room {
                self.all.push_front((change, slip));
            }
        }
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
