//! Converts logs of formats 8 and 9. Each copy keeps its own, so nothing is merged.

use anyhow::{Context, Result, bail, ensure};
use baton_control::batch::Entry;
use baton_files::disk::DataDir;
use baton_log::disk::MemoryDisk;
use baton_log::earlier::{convert_earlier, earlier_format, has_been_opened, read_earlier};
use baton_log::{Loss, Recovered, State};
use baton_model::{BatchUnit, CopyId, NodeId, Owner};

use crate::plan::{Planner, cannot_use};
use crate::step::Step;

/// One copy's log of such a format.
struct OldLog {
    /// Its place among the line's copies.
    at: usize,
    copy: CopyId,
    format: u32,
    log: Recovered,
    /// Whether its machine shows that it was put back from a backup, or copied.
    is_copied: bool,
}

impl Planner<'_> {
    /// `files` has each copy's log, and is left with the converted ones.
    pub fn convert_logs(&mut self, files: &mut [Vec<u8>], running: &[NodeId]) -> Result<()> {
        let (mut logs, mut converted) = (Vec::new(), Vec::new());
        for (at, copy) in self.line.roster().copy_ids().enumerate() {
            if let Some(format) = earlier_format(&files[at]) {
                let log = self.read_old_log(at, copy, format, &files[at]);
                logs.push(log.with_context(|| cannot_use(&self.log_path(copy)))?);
            } else {
                converted.extend(self.open(copy, &files[at]));
            }
        }
        let Some(newest) = logs.iter().max_by_key(|it| it.log.position()) else { return Ok(()) };
        let has_moved_on = 2 * files.iter().filter(|it| has_been_opened(it)).count() > files.len();
        self.plan.summary.has_moved_on = has_moved_on;
        if !has_moved_on {
            running.first().map_or(Ok(()), |&node| Err(self.is_running(node)))?;
            let state = newest.log.latest_state();
            if newest.format == 8 || !self.request.edit.differences.shown.is_empty() {
                self.check_no_batch(&state)?;
            }
            if let Some(deed) = state.revision().and_then(|(_, signed)| signed.deed()) {
                self.request.edit.check_against(&deed)?;
            }
        }
        // Of two at one entry the last counts, so a repeat goes on with the state that was chosen before.
        let states = logs.iter().map(|it| &it.log).chain(&converted).map(|it| it.state().clone());
        let states = Vec::from_iter(states);
        // If all are copies, they were moved together. The gateways still remember how far each had come.
        let were_moved = logs.iter().all(|it| it.is_copied);
        // A repeat must not find the old ones alone, and take them to have been moved.
        logs.sort_by_key(|it| !it.is_copied);
        for OldLog { at, copy, log, is_copied, .. } in logs {
            ensure!(
                !log.has_unsaved(),
                "{line}/{copy} has a survivor's writes, or changes of alarms, that no majority has \
                 saved; run {line} with the old release until it is healthy, and stop it again. If \
                 the other copies already run this release, only emptying that disk gives them up",
                line = self.line.name,
                copy = self.line.name_of(copy)
            );
            let is_old = has_moved_on || is_copied && !were_moved;
            files[at] = convert_earlier(log, &states, &Owner::of(self.line, copy), is_old)?;
            self.keep_and(Step::Write(self.log_path(copy), files[at].clone()))?;
        }
        Ok(())
    }

    fn read_old_log(&self, at: usize, copy: CopyId, format: u32, file: &[u8]) -> Result<OldLog> {
        let (owner, roster) = (Owner::of(self.line, copy), self.line.roster());
        let log = read_earlier(MemoryDisk::holding(file), format, &owner, roster)?;
        if self.request.are_gathered {
            return Ok(OldLog { at, copy, format, log, is_copied: false });
        }
        let disk = DataDir::point_log_as_left(&(self.data)(copy.into())).of_earlier_format(format);
        let in_place = read_earlier(disk, format, &owner, roster)?;
        let is_copied = in_place.loss() == Some(Loss::Old) && log.loss().is_none();
        Ok(OldLog { at, copy, format, log: if is_copied { log } else { in_place }, is_copied })
    }

    /// A batch cannot go on under other rules than it began with, as those of format 8 are, or under an edited file.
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
