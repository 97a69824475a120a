//! Gives a stopped line its next revision. That reaches the nodes beside their file, and not through the log.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use baton_files::disk::RevisionFile;
use baton_model::{Deed, Line};

use super::{Proposal, applied_now, check_devices, dirs_of};
use crate::client::LineClient;
use crate::init::LineFile;
use crate::manifest::Manifest;
use crate::plan::{Plan, Present};

/// What `file` would make of the newest revision that the plant's directory has. [`Proposal::write_files`] applies it.
pub async fn propose_while_stopped(
    dir: &Path,
    manifest: &Manifest,
    line: &LineClient,
    file: &LineFile,
    author: &str,
) -> Result<Proposal> {
    let running = Vec::from_iter(line.statuses().await.into_iter().flatten().map(|it| it.copy));
    ensure!(
        running.is_empty(),
        "it is still running on {}; stop all its nodes, or leave out `--stopped`",
        running.join(", ")
    );
    let dirs = dirs_of(dir, manifest, line.name());
    let disks = manifest.nodes().filter(|it| it.line == line.name()).map(|it| &*it.data);
    let places = dirs.iter().map(|it| it.path()).chain(disks);
    let deeds = places.filter_map(|it| RevisionFile::new(it).load()?.deed());
    let last = deeds.max_by_key(|it| it.revision.number()).context(
        "this directory has no revision of it; if it never had one, edit its own line.toml and start it",
    )?;
    let (old, replaces) = (last.revision.line()?, last.revision.clone());
    check_devices(dir, &file.line)?;
    let next = replaces.next_while_stopped(&file.text, &file.line)?;
    // The trial changes over between two cycles, so it needs one timing.
    let old = Line { timing: file.line.timing, ..old };
    let (was, now) = ((replaces.text(), &old), (next.text(), &next.line()?));
    let plan = Plan::between(was, now, &Present::default());
    let applied = applied_now(&next, author.into(), plan.summary());
    let deed = Deed::new(last.identity, Some(last), [replaces, next], applied);
    Ok(Proposal::in_place_of(dirs, plan, deed))
}
