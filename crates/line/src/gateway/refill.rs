//! A gateway whose log may have lost ids reads the copies' lists. Every action that it has decided had
//! the votes of a majority, so the lists of any majority have them all.

use std::collections::BTreeSet;

use baton_model::{ActionId, BootId, CopyId, LocalTime, Roster};
use baton_points::{Refill, RefillReader};

use super::verdicts::MOST_REMEMBERED;

#[derive(Debug)]
pub(super) struct Refilling {
    roster: Roster,
    /// By copy. There are none once it is over.
    readers: Vec<RefillReader>,
    ids: BTreeSet<ActionId>,
}

impl Refilling {
    pub fn new(roster: Roster, begin_at: LocalTime) -> Self {
        let readers = vec![RefillReader::new(begin_at); roster.copies.into()];
        Self { roster, readers, ids: BTreeSet::new() }
    }

    /// The questions to send now.
    pub fn poll(&mut self, now: LocalTime, boot: BootId) -> Vec<(CopyId, Refill)> {
        let readers = self.roster.copy_ids().zip(&mut self.readers);
        readers.filter_map(|(copy, reader)| Some((copy, reader.poll(now, boot)?))).collect()
    }

    /// Returns all the ids, if this page completes a majority's lists and they are not too many to keep.
    pub fn take(&mut self, from: CopyId, page: Refill) -> Option<BTreeSet<ActionId>> {
        self.ids.extend(self.readers.get_mut(from.index())?.take(page)?);
        let done = self.readers.iter().filter(|reader| reader.is_done()).count();
        let fit = self.ids.len() <= MOST_REMEMBERED;
        if fit && done < self.roster.majority() {
            return None;
        }
        self.readers.clear();
        Some(std::mem::take(&mut self.ids)).filter(|_| fit)
    }
}
