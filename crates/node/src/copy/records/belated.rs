//! The changes of system alarms that a copy sees while it drives without a majority. They wait here for the ledger,
//! and in a file, which outlasts a restart.

use std::collections::VecDeque;
use std::path::Path;
use std::{fs, io};

use baton_files::disk::checked;
use baton_model::BookLine;
use baton_points::{Ledger, Note};
use serde::{Deserialize, Serialize};

use super::Remark;
use super::alarms::Remembered;

const FILE: &str = "unsaved-alarms";
/// Beyond this many, the oldest go.
const MOST: usize = 16_384;
/// So many are offered at a time, which a summary can keep up with.
const AT_ONCE: usize = 100;
/// Another copy may have entered a change this long before we saw it.
const SOONER_MS: u64 = 5_000;

#[derive(Clone, Serialize, Deserialize)]
pub struct Belated {
    /// The ledger as it will be once it has them.
    pub alarms: Remembered,
    /// The last of its lines that we have looked at.
    last: u64,
    /// Each with its time.
    changes: VecDeque<(u64, Remark)>,
}

/// The rest follows from the changes and the ledger.
impl PartialEq for Belated {
    fn eq(&self, other: &Self) -> bool {
        self.changes == other.changes
    }
}

impl Belated {
    pub fn load(dir: &Path) -> Option<Self> {
        serde_json::from_str(&checked::read(&dir.join(FILE))?).ok()
    }

    pub fn store(belated: Option<&Self>, dir: &Path) -> io::Result<()> {
        let path = dir.join(FILE);
        let Some(belated) = belated else { return fs::remove_file(path) };
        fs::create_dir_all(dir)?;
        checked::replace(&path, &serde_json::to_string(belated)?)
    }

    /// None yet, after a ledger that ends at `last`.
    pub fn after(last: u64, alarms: Remembered) -> Self {
        Self { alarms, last, changes: VecDeque::new() }
    }

    pub fn push(&mut self, unix_ms: u64, remark: Remark) {
        self.alarms.take_remark(unix_ms, remark.clone());
        self.changes.push_back((unix_ms, remark));
        self.changes.drain(..self.changes.len().saturating_sub(MOST));
    }

    /// Forgets those that the ledger has gained, from us or from a leader that saw them too.
    pub fn follow<'a>(&mut self, lines: impl Iterator<Item = &'a BookLine>) {
        let known = self.last;
        for line in lines.filter(|it| it.number > known) {
            self.last = line.number;
            let Some((remark, _)) = Remark::of(line) else { continue };
            let same = self.changes.iter().enumerate().filter(|(_, (unix_ms, it))| {
                it.is_like(&remark) && *unix_ms <= line.unix_ms.saturating_add(SOONER_MS)
            });
            if let Some((nearest, _)) = same.min_by_key(|(_, it)| it.0.abs_diff(line.unix_ms)) {
                self.changes.remove(nearest);
            }
        }
    }

    /// The oldest.
    pub fn owed(&self) -> Vec<Note> {
        let oldest = self.changes.iter().take(AT_ONCE);
        oldest.map(|(unix_ms, it)| it.note_at(Ledger::Alarms, *unix_ms)).collect()
    }
}

#[cfg(test)]
mod tests {
    use baton_api::RecordKind;
    use baton_model::Priority;

    use super::*;
    use crate::copy::records::numbered;

    #[test]
    fn each_change_is_owed_until_the_ledger_has_it_from_any_copy() {
        let cleared = Remark::new(RecordKind::Alarm, "SYS-TRIP-P", "cleared: It tripped");
        let raised = Remark { priority: Some(Priority::High), ..cleared.clone() };
        let mut belated = Belated::after(7, Remembered::default());
        for (unix_ms, remark) in [(10_000, &raised), (20_000, &cleared), (30_000, &raised)] {
            belated.push(unix_ms, remark.clone());
        }
        let leaders = numbered(Ledger::Alarms, [(8, raised.note_at(Ledger::Alarms, 40_000))]);
        belated.follow(leaders.lines.iter());
        belated.follow(leaders.lines.iter());
        let ours = numbered(Ledger::Alarms, (9..).zip(belated.owed()));
        assert_eq!(Vec::from_iter(ours.lines.iter().map(|it| it.unix_ms)), [10_000, 20_000]);
        belated.follow(ours.lines.iter());
        assert!(belated.owed().is_empty());
    }
}
