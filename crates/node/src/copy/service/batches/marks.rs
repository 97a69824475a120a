//! An ended batch leaves the log only once a majority of the copies have its file. Each copy saves a mark of how far it
//! has come, and a start is refused while too much waits. See `journal/decisions/a-batch-leaves-the-log-when-archived.md`.

use std::cmp::Reverse;

use baton_control::batch::Label;
use baton_model::{Append, BatchUnit, BookLine, PointId};
use baton_points::{Key, LONGEST_WAIT};

use super::{Refusal, Service};

/// Up to this weight, a unit's earlier batches stay in the log, from which a file that every copy has lost is made again.
const KEPT_BYTES: usize = 48 << 10;
/// With more than this of them, it starts no other.
const MOST_WAITING_BYTES: usize = 1 << 20;

/// Where a batch begins. A copy's mark says that it has a final file of each that came before.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Mark {
    /// In its unit's record.
    pub line: u64,
    /// The index of its start's entry, which numbers its label and its first signature, or else 0.
    pub start: u64,
}

impl Mark {
    fn book_of(unit: &str, copy: &str) -> String {
        format!("kept/{unit}/{copy}")
    }

    fn of(saved: &BookLine) -> Self {
        let start = <[u8; 8]>::try_from(&*saved.body).map_or(0, u64::from_le_bytes);
        Self { line: saved.number - BookLine::FIRST_BOOKMARK, start }
    }

    fn append(self, book: String) -> Append {
        let (number, body) = (BookLine::FIRST_BOOKMARK + self.line, self.start.to_le_bytes());
        let lines = vec![BookLine { number, unix_ms: 0, body: body.into() }];
        Append { book, lines, keep_from: None }
    }
}

impl Service {
    /// If a unit's earlier batches have grown heavy, saves our mark, and gives up what a majority's marks have passed.
    pub(super) fn give_up_kept_batches(&self, unit: &str, ours: Mark) -> Result<(), Refusal> {
        let book = self.book_of(unit)?;
        if book.spare_weight() <= KEPT_BYTES {
            return Ok(());
        }
        let (line, me) = (self.line(), self.lock().me);
        let (mut marks, mut appends) = (Vec::new(), Vec::new());
        for copy in line.roster().copy_ids() {
            let name = Mark::book_of(unit, &line.copies[copy.index()].name);
            let saved = self.bookmark(&Append::bookmark_of(&name))?;
            let mark = saved.as_ref().map(Mark::of).unwrap_or_default();
            if copy == me && mark.line < ours.line {
                appends.push(ours.append(name));
            }
            marks.push((copy, Reverse(mark)));
        }
        if let Some(Reverse(mark)) = line.roster().voters.lowest_of_a_majority(marks.into_iter())
            && book.lines().next().is_some_and(|first| first.number < mark.line)
        {
            appends.push(Append::giving_up(BatchUnit::book_of(unit), mark.line));
            for notes in [BatchUnit::signatures_of(unit), Label::book_of(unit)] {
                appends.push(Append::giving_up(notes, mark.start));
            }
        }
        for append in appends {
            self.change(|thread, now| {
                thread.replica.handle_append(now, append, now.local + LONGEST_WAIT);
            });
        }
        Ok(())
    }

    /// Refuses a write that starts a batch for whose record the log has no room.
    pub(in super::super) fn check_room_for_starts(
        &self,
        values: &[(PointId, f64)],
        key: Option<&Key>,
    ) -> Result<(), Refusal> {
        for unit in &self.line().batch_units {
            let starts = |&(point, value): &(PointId, f64)| {
                value != 0.0 && unit.recipes.iter().any(|recipe| recipe.start == point)
            };
            if values.iter().any(starts)
                && self.book_of(&unit.name)?.spare_weight() > MOST_WAITING_BYTES
                && !self.is_repeat(key)?
            {
                return Err(Refusal::Conflict(format!(
                    "most copies have yet to archive the earlier batches of {}, and the log has no room for another; \
                     nothing was changed: see `baton status`, and mend their disks",
                    unit.name
                )));
            }
        }
        Ok(())
    }
}
