//! A gateway whose log may have lost ids reads the copies' lists. Every action that it has decided had
//! the votes of a majority, so the lists of any majority have them all.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::{ActionId, BootId, CopyId, LocalTime, Roster};
use baton_points::{Refill, RefillReader};

use super::verdicts::MOST_REMEMBERED;

#[derive(Debug)]
pub(super) struct Refilling {
    roster: Roster,
    /// By copy. There are none once it is over.
    readers: BTreeMap<CopyId, RefillReader>,
    ids: BTreeSet<ActionId>,
}

impl Refilling {
    pub fn new(roster: Roster, begin_at: LocalTime) -> Self {
        let readers =
            roster.voters.all().iter().map(|it| (it, RefillReader::new(begin_at))).collect();
        Self { roster, readers, ids: BTreeSet::new() }
    }

    /// The questions to send now.
    pub fn poll(&mut self, now: LocalTime, boot: BootId) -> Vec<(CopyId, Refill)> {
        self.readers
            .iter_mut()
            .filter_map(|(&copy, reader)| Some((copy, reader.poll(now, boot)?)))
            .collect()
    }

    /// Returns all the ids, if this page completes a majority's lists and they are not too many to keep.
    pub fn take(&mut self, from: CopyId, page: Refill) -> Option<BTreeSet<ActionId>> {
        self.ids.extend(self.readers.get_mut(&from)?.take(page)?);
        let done = self.readers.iter().filter(|it| it.1.is_done()).map(|it| *it.0).collect();
        let fit = self.ids.len() <= MOST_REMEMBERED;
        if fit && !self.roster.voters.is_majority(done) {
            return None;
        }
        self.readers.clear();
        let ids = std::mem::take(&mut self.ids);
        fit.then_some(ids)
    }
}
