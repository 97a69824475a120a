//! The way back: puts every kept file in its place again, unless the line has since run.
//!
//! It reads no line's file, since this release may refuse the one that it has just put back.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use baton_files::disk::checked;
use baton_log::earlier::{Progress, earlier_format, has_been_opened, without_birth};

use crate::plan::{POINTS, Plan, try_lock};
use crate::step::{KEPT, Step, contents, kept};

const FROM_A_BACKUP: &str = "to go back, make the line afresh from a backup, with the old release";

impl Plan {
    /// Undoes the migration of `line`, whose nodes have these data directories, and whose files are in `dirs`.
    pub fn undoing(
        line: &str,
        [copies, gateways]: [&[PathBuf]; 2],
        dirs: &[PathBuf],
    ) -> Result<Self> {
        let (mut plan, disks) = (Self::default(), [copies, gateways].concat());
        plan.summary.line = line.into();
        for disk in disks.iter().filter(|it| it.exists()) {
            let Some(lock) = try_lock(disk, true)? else {
                bail!("{} is in use; stop every copy and gateway of {line} first", disk.display());
            };
            plan.locks.push(lock);
        }
        let mut changed = Vec::new();
        for dir in disks.iter().chain(dirs) {
            find_changed(dir, &mut changed)?;
        }
        if !changed.is_empty() {
            check_seen(line, copies)?;
        }
        // Logs go first, so that this release cannot run on what is half undone.
        changed.sort_by_key(|path| (!path.ends_with(POINTS), path.clone()));
        changed.dedup();
        for path in changed {
            let mut old = contents(&kept(&path))?;
            if path.ends_with(POINTS) {
                old = old_log(line, old, &contents(&path)?)?;
            } else if path.ends_with("fence") {
                let epoch = |path| checked::read(path)?.split(' ').nth(1).map(String::from);
                ensure!(
                    epoch(&path) == epoch(&kept(&path)),
                    "{line} has been driven since it was migrated; {FROM_A_BACKUP}"
                );
            }
            plan.steps.extend([Step::Write(path.clone(), old), Step::Remove(kept(&path))]);
        }
        Ok(plan)
    }
}

/// Only the copies' logs show whether the line has run, and only with the old ones beside them.
fn check_seen(line: &str, copies: &[PathBuf]) -> Result<()> {
    let mut seen = 0;
    for path in copies.iter().map(|disk| disk.join(POINTS)) {
        let log = contents(&path)?;
        seen += usize::from(!log.is_empty());
        ensure!(
            !has_been_opened(&log) || kept(&path).exists(),
            "{line} has run since it was migrated, and there is no {}; {FROM_A_BACKUP}",
            kept(&path).display()
        );
    }
    ensure!(
        2 * seen > copies.len() && copies.iter().all(|disk| disk.exists()),
        "the copies' disks are not all here, so nothing shows that {line} has not run; nothing was \
         changed: stop its nodes, bring their data directories to this machine, and give --disks"
    );
    Ok(())
}

/// What is to replace a copy's `present` log.
fn old_log(line: &str, old: Vec<u8>, present: &[u8]) -> Result<Vec<u8>> {
    ensure!(
        earlier_format(&old).is_some(),
        "{line} came from too early a release; {FROM_A_BACKUP}"
    );
    if earlier_format(present).is_some() {
        return Ok(present.into());
    }
    let (Some(before), Some(now)) = (Progress::of(&old), Progress::of(present)) else {
        bail!("a log of {line} has been lost or damaged since it was migrated; {FROM_A_BACKUP}");
    };
    ensure!(
        now.extent == before.extent && !now.has_unsaved,
        "{line} has run since it was migrated, and would lose what it has saved; {FROM_A_BACKUP}"
    );
    // One that had lost data keeps its birth, and with that the signs of its loss.
    if now.loss.is_some() { Ok(old) } else { without_birth(&old).context("it has been read") }
}

/// Adds each file in or below `dir` whose old contents have been kept.
fn find_changed(dir: &Path, changed: &mut Vec<PathBuf>) -> Result<()> {
    if !dir.exists() {
        return Ok(());
    }
    for entry in fs::read_dir(dir).with_context(|| format!("cannot read {}", dir.display()))? {
        let entry = entry?;
        if entry.file_type()?.is_dir() {
            find_changed(&entry.path(), changed)?;
        } else if let Some(name) = entry.file_name().to_str().and_then(|it| it.strip_suffix(KEPT)) {
            changed.push(dir.canonicalize()?.join(name));
        }
    }
    Ok(())
}
