//! Splits a plant into one share for each host.
//!
//! A share is configuration and keys, and can be installed any number of times. The marks that say
//! "this disk is new and has missed nothing" are true only once, so they travel apart from it and
//! are used up by the first start. A replaced host gets the share alone, and its nodes know that
//! they have lost their disks.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use baton_files::disk::RevisionFile;
use baton_files::layout::{LineDir, PlantDir};
use baton_files::load;
use baton_model::Line;

use crate::manifest::{Kind, Manifest, Process};
use crate::{arbiter, files};

const SHARES: &str = "hosts";
const FIRST_DISKS: &str = "first-start";

/// A host's share.
pub fn share_dir(dir: &Path, host: IpAddr) -> PathBuf {
    dir.join(SHARES).join(host.to_string())
}

/// The new disks of a host's nodes.
pub fn first_start_dir(dir: &Path, host: IpAddr) -> PathBuf {
    dir.join(FIRST_DISKS).join(host.to_string())
}

/// Whether the plant in `dir` runs from its hosts' shares.
pub fn is_split(dir: &Path) -> bool {
    dir.join(SHARES).is_dir()
}

/// Moves the keys and disk of a process that has never run into the share of its address. What stays is the
/// operator's: the arbiter, the lines' public files and the manifest with its token.
pub(crate) fn move_to_share(dir: &Path, process: &mut Process, binary: &Path) -> Result<()> {
    let share = PlantDir::new(share_dir(dir, process.address));
    if process.is_node() {
        move_node(dir, &share, process)?;
    } else if process.kind == Kind::Device {
        copy_line_files(&PlantDir::new(dir).line(&process.line), &share.line(&process.line))?;
    } else {
        let adapter = |plant: &PlantDir| plant.adapter(&process.line, &process.id);
        rename(&adapter(&PlantDir::new(dir)), &adapter(&share))?;
    }
    process.locate(&share, binary);
    Ok(())
}

/// The folders that splitting a plant makes.
pub(super) fn folders_of_a_split(dir: &Path) -> [PathBuf; 2] {
    [dir.join(SHARES), dir.join(FIRST_DISKS)]
}

/// Replaces the lists of the copies and of the processes: in any shares, and last of all in `dir`.
pub(crate) fn write_lists(dir: &Path, manifest: &Manifest) -> Result<()> {
    let directory = serde_json::to_vec_pretty(&manifest.directory())?;
    let write = |dir: &Path, manifest: &Manifest| {
        files::write_public(&PlantDir::new(dir).directory(), &directory)?;
        manifest.save(dir)
    };
    for share in folders_of_hosts(dir).0 {
        let own = manifest.processes.iter().filter(|it| share_dir(dir, it.address) == share);
        write(
            &share,
            &Manifest {
                token: String::new(),
                console: String::new(),
                processes: own.cloned().collect(),
            },
        )?;
    }
    write(dir, manifest)
}

/// The hosts' shares, and the folders of their first disks.
pub(crate) fn folders_of_hosts(dir: &Path) -> (Vec<PathBuf>, Vec<PathBuf>) {
    let within = |name| {
        let entries = fs::read_dir(dir.join(name)).into_iter().flatten().flatten();
        let hosts = entries.filter(|it| it.file_name().to_string_lossy().parse::<IpAddr>().is_ok());
        hosts.map(|it| it.path()).collect()
    };
    (within(SHARES), within(FIRST_DISKS))
}

fn move_node(dir: &Path, share: &PlantDir, process: &Process) -> Result<()> {
    let (from, to) = (PlantDir::new(dir).line(&process.line), share.line(&process.line));
    rename(&process.data, &first_disk(&first_start_dir(dir, process.address), process))?;
    rename(from.node(&process.id).path(), to.node(&process.id).path())?;
    copy_line_files(&from, &to)
}

pub(crate) fn copy_line_files(from: &LineDir, to: &LineDir) -> Result<()> {
    fs::create_dir_all(to.path())?;
    if let Some(revision) = RevisionFile::new(from.path()).load() {
        RevisionFile::new(to.path()).save(&revision)?;
    }
    arbiter::raise_floor(to, load::floor(from))?;
    fs::copy(from.config(), to.config())?;
    files::write_sources(to, &Line::load(from.config())?)?;
    fs::copy(from.public_keys(), to.public_keys())?;
    fs::copy(from.api_tokens(), to.api_tokens())?;
    Ok(())
}

/// Moves new disks from `source` to the nodes of a share, and removes `source`.
pub fn install_first_disks(share: &Manifest, source: &Path) -> Result<()> {
    let otherwise = "after its first start, and on a replaced host, start without --first-start";
    // A line may have been added to a share whose others have run.
    // `rsync --remove-source-files` leaves their folders behind, and those travel again.
    let has_disk = |it| has_files(&first_disk(source, it));
    let is_new = |line: &str| share.nodes().any(|it| it.line == line && has_disk(it));
    let has_new = share.lines().into_iter().any(is_new);
    let nodes = Vec::from_iter(share.nodes().filter(|it| !has_new || is_new(&it.line)));
    for process in &nodes {
        let id = process.process_id();
        ensure!(!has_files(&process.data), "{id} has a disk already: {otherwise}");
        ensure!(has_disk(process), "{} holds no new disk for {id}: {otherwise}", source.display());
    }
    for process in &nodes {
        move_disk(&first_disk(source, process), &process.data)
            .with_context(|| format!("cannot give {} its first disk", process.process_id()))?;
    }
    for process in share.nodes() {
        drop(fs::remove_dir(first_disk(source, process)));
    }
    // It is empty unless its owner has put something else there.
    drop(fs::remove_dir(source));
    Ok(())
}

/// A volume that has just been formatted holds only `lost+found`, and is empty.
pub(crate) fn has_files(dir: &Path) -> bool {
    let mut entries = fs::read_dir(dir).into_iter().flatten().flatten();
    entries.any(|entry| entry.file_name() != "lost+found")
}

fn move_disk(from: &Path, to: &Path) -> Result<()> {
    match rename(from, to) {
        Ok(()) => {}
        // A volume cannot be replaced, so its files go one by one.
        Err(_) if to.is_dir() => {
            for file in fs::read_dir(from)? {
                let file = file?;
                fs::copy(file.path(), to.join(file.file_name()))?;
                fs::remove_file(file.path())?;
            }
        }
        Err(error) => {
            return Err(error.context("put the new disks on the same file system as the share"));
        }
    }
    // A copy that lives only in the page cache would come back from a power cut as a corrupt disk.
    for file in fs::read_dir(to)? {
        let file = file?;
        if file.file_type()?.is_file() {
            fs::File::open(file.path())?.sync_all()?;
        }
    }
    Ok(fs::File::open(to)?.sync_all()?)
}

pub(crate) fn first_disk(source: &Path, process: &Process) -> PathBuf {
    source.join(format!("{}.{}", process.line, process.id))
}

pub(crate) fn rename(from: &Path, to: &Path) -> Result<()> {
    let parent = to.parent().map_or(Ok(()), fs::create_dir_all);
    let moved = parent.and_then(|()| fs::rename(from, to));
    moved.with_context(|| format!("cannot move {} to {}", from.display(), to.display()))
}
