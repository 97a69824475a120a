//! Converts logs of format 8. Each copy keeps its own, so nothing is merged.

use anyhow::{Context, Result, bail, ensure};
use baton_control::batch::Entry;
use baton_files::disk::DataDir;
use baton_log::disk::MemoryDisk;
use baton_log::earlier::{convert_format_8, has_been_opened, is_format_8, read_format_8};
use baton_log::{Loss, Recovered, State};
use baton_model::{BatchUnit, CopyId, Owner};

use crate::plan::{Planner, cannot_use};
use crate::step::Step;

/// One copy's log of that format.
struct OldLog {
    /// Its place among the line's copies.
    at: usize,
    copy: CopyId,
    log: Recovered,
    /// Whether its machine shows that it was put back from a backup, or copied.
    is_copied: bool,
}

impl Planner<'_> {
    /// `files` has each copy's log, and is left with the converted ones.
    pub fn convert_logs(&mut self, files: &mut [Vec<u8>]) -> Result<()> {
        let mut logs = Vec::new();
        for (at, copy) in self.line.roster().copy_ids().enumerate() {
            if is_format_8(&files[at]) {
                let log = self.read_old_log(at, copy, &files[at]);
                logs.push(log.with_context(|| cannot_use(&self.log_path(copy)))?);
            }
        }
        let Some(newest) = logs.iter().map(|it| &it.log).max_by_key(|it| it.position()) else {
            return Ok(());
        };
        let has_moved_on = 2 * files.iter().filter(|it| has_been_opened(it)).count() > files.len();
        self.plan.summary.has_moved_on = has_moved_on;
        if !has_moved_on {
            let state = newest.latest_state();
            self.check_no_batch(&state)?;
            if let Some(deed) = state.revision().and_then(|(_, signed)| signed.deed()) {
                self.request.edit.check_against(&deed)?;
            }
        }
        // If all are copies, they were moved together. The gateways still remember how far each had come.
        let were_moved = logs.iter().all(|it| it.is_copied);
        // A repeat must not find the old ones alone, and take them to have been moved.
        logs.sort_by_key(|it| !it.is_copied);
        for OldLog { at, copy, log, is_copied } in logs {
            ensure!(
                !log.has_unsaved(),
                "{line}/{copy} has a survivor's writes, or changes of alarms, that no majority has \
                 saved; run {line} with the old release until it is healthy, and stop it again. If \
                 the other copies already run this release, only emptying that disk gives them up",
                line = self.line.name,
                copy = self.line.name_of(copy)
            );
            let is_old = has_moved_on || is_copied && !were_moved;
            files[at] = convert_format_8(log, &Owner::of(self.line, copy), is_old)?;
            self.keep_and(Step::Write(self.log_path(copy), files[at].clone()))?;
        }
        Ok(())
    }

    fn read_old_log(&self, at: usize, copy: CopyId, file: &[u8]) -> Result<OldLog> {
        let (owner, roster) = (Owner::of(self.line, copy), self.line.roster());
        let log = read_format_8(MemoryDisk::holding(file), &owner, roster)?;
        if self.request.are_gathered {
            return Ok(OldLog { at, copy, log, is_copied: false });
        }
        let disk = DataDir::point_log_as_left(&(self.data)(copy.into())).of_format_8();
        let in_place = read_format_8(disk, &owner, roster)?;
        if in_place.loss() == Some(Loss::Old) && log.loss().is_none() {
            return Ok(OldLog { at, copy, log, is_copied: true });
        }
        Ok(OldLog { at, copy, log: in_place, is_copied: false })
    }

    /// A batch that was begun under the old release's rules cannot go on under this one's.
    fn check_no_batch(&self, state: &State) -> Result<()> {
        for unit in &self.line.batch_units {
            let Some(book) = state.book(&BatchUnit::book_of(&unit.name)) else { continue };
            let last = book.lines().rev().find_map(|line| match Entry::of(line)? {
                Entry::State { number, state } => Some((number, state)),
                _ => None,
            });
            if let Some((number, state)) = last
                && state.is_active()
            {
                bail!(
                    "batch {number} of {} on {} is {state}; run the line with the old release, let \
                     the batch end or abort it, and stop the line again",
                    unit.name,
                    self.line.name
                );
            }
        }
        Ok(())
    }
}
