//! Gives a stopped line its next revision. That reaches the nodes beside their file, and not through the log.

use std::fs::{File, TryLockError};
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use baton_files::layout::PlantDir;
use baton_files::load;
use baton_model::{Deed, Line, Refusal};
use futures_util::future::join_all;
use tokio::net::TcpStream;
use tokio::time::timeout;

use super::{Proposal, Sent, Taker, applied_now, dirs_of};
use crate::client::{LineClient, STATUS_TIMEOUT};
use crate::init::LineFile;
use crate::manifest::{Manifest, Process};
use crate::plan::{Plan, Present, needing_the_log};

/// What `file` would make of the newest revision that the plant's directory has. [`Proposal::write_files`] applies it.
pub async fn propose_while_stopped(
    dir: &Path,
    manifest: &Manifest,
    line: &LineClient,
    file: &LineFile,
    author: &str,
    are_isolated: bool,
) -> Result<Proposal> {
    let running = those_running(manifest.nodes().filter(|it| it.line == line.name())).await;
    ensure!(
        running.is_empty(),
        "it is still running on {}; stop all its nodes, or leave out `--stopped`",
        running.join(", ")
    );
    let dirs = dirs_of(dir, manifest, line.name());
    let last = newest_on_disk(dir, manifest, line.name());
    Sent::of(dir, line.name()).check_is_known(last.as_ref())?;
    let last = last.context(
        "this directory has no revision of it; if it never had one, edit its own line.toml and start it",
    )?;
    let (old, replaces) = (last.revision.line()?, last.revision.clone());
    let claims = &file.line.claims_beyond(&old);
    Taker { dir, line: line.name(), claims, are_isolated }.ask_the_others().await?;
    let next = replaces.next_while_stopped(&file.text, &file.line)?;
    last.meanings.check_returning(&file.line, |_, _| true)?;
    if let Some(&point) = last.meanings.unknown_choices(&file.line).first() {
        return Err(Refusal::ChoiceWhileStopped(file.line.catalog.name(point)).into());
    }
    let present = Present { meanings: last.meanings.clone(), ..Present::default() };
    if let Some(point) = needing_the_log(&old, &file.line, &present) {
        bail!(
            "{point} may have a saved value that this file would replace, which only a running line can do; \
             nothing was changed: start the line, and make that change then"
        );
    }
    // The trial changes over between two cycles, so it needs one timing.
    let old = Line { timing: file.line.timing, ..old };
    let (was, now) = ((replaces.text(), &old), (next.text(), &next.line()?));
    let plan = Plan::between(was, now, &present);
    let applied = applied_now(&next, author.into(), plan.summary());
    // After a repeat, a rollback still takes back the edit, and the gateways still let go of what it removed.
    let is_repeat = replaces.has_files(&file.text, &file.line);
    let replaces = if is_repeat { last.replaces.clone() } else { replaces };
    let mut deed = Deed::new(last.identity, Some(last), [replaces, next], applied);
    deed.is_unlogged = true;
    Ok(Proposal::in_place_of(dirs, plan, deed))
}

impl Proposal {
    /// Call it before the files of a stopped line are written.
    pub async fn take_devices(&self, dir: &Path, author: &str, are_isolated: bool) -> Result<()> {
        let new = self.deed.revision.line()?;
        let claims = &new.claims_beyond(&self.deed.replaced_line()?);
        Taker { dir, line: &new.name, claims, are_isolated }.take_from_the_others(author).await
    }
}

/// The newest of a line's revisions in the plant's directory, its shares, and any disks of its nodes that are here.
pub(crate) fn newest_on_disk(dir: &Path, manifest: &Manifest, line: &str) -> Option<Deed> {
    let dirs = dirs_of(dir, manifest, line);
    let disks = manifest.nodes().filter(|it| it.line == line).map(|it| &*it.data);
    let places = dirs.iter().map(|it| it.path()).chain(disks);
    let deeds = places.filter_map(|it| load::deed_in(&PlantDir::new(dir).line(line), it));
    deeds.max_by_key(|it| it.revision.number())
}

/// The names of those that run. One that refuses our token or its certificate, or is frozen, runs all the same.
pub(crate) async fn those_running(nodes: impl Iterator<Item = &Process>) -> Vec<String> {
    let runs = async |node: &Process| {
        let accepts = async |socket| {
            matches!(timeout(STATUS_TIMEOUT, TcpStream::connect(socket)).await, Ok(Ok(_)))
        };
        let roots = node.http.clone().into_iter().chain(node.second_http());
        let sockets = roots.filter_map(|it| it.split_once("://")?.1.parse::<SocketAddr>().ok());
        let runs = is_locked(&node.data) || join_all(sockets.map(accepts)).await.contains(&true);
        runs.then(|| node.id.clone())
    };
    join_all(nodes.map(runs)).await.into_iter().flatten().collect()
}

/// A node locks its data directory, and `baton up` the plant's.
pub(crate) fn is_locked(dir: &Path) -> bool {
    File::open(dir).is_ok_and(|it| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock)))
}
