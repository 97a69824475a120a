//! Keeps the plant's directory in step with what a line has decided.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::Path;

use anyhow::{Context, Result};
use baton_files::disk::KeptRevisions;
use baton_files::layout::{LineDir, PlantDir};
use baton_model::{Contents, Line, Revision};

use super::Terms;
use crate::client::{LineClient, RevisionEntry};
use crate::credentials::Credentials;
use crate::files;
use crate::manifest::Manifest;

/// Whether this file of a revision says who may do what, and not what the line does.
pub fn is_credential(name: &str) -> bool {
    [LineDir::API_TOKENS, LineDir::PUBLIC_KEYS].contains(&name)
}

/// A revision's files without its credentials: what an engineer wrote.
pub fn sources(revision: &Revision) -> Result<BTreeMap<String, String>> {
    let mut files = revision.contents()?.files;
    files.retain(|name, _| !is_credential(name));
    Ok(files)
}

/// The line that a revision's files describe, as if they had just been read.
pub fn as_target(revision: &Revision) -> Result<Line> {
    let contents = Contents { files: sources(revision)?, ..Contents::default() };
    Ok(Line::draft(Contents::LINE_FILE, &contents)?)
}

/// The line as it was last applied from this directory, or else as its file says.
pub fn known_line(dir: &LineDir) -> Result<Line> {
    Ok(match last_recorded(dir) {
        Some(revision) => Line::of(&revision)?,
        None => Line::load(dir.config())?,
    })
}

/// The line as some node of it last ran, if that can be seen from here. Its file may have been edited since.
pub fn last_run(dir: &Path, manifest: &Manifest, line: &str) -> Option<Revision> {
    let nodes = manifest.nodes().filter(|node| node.line == line);
    let places = nodes.flat_map(|node| [node.data.clone(), node.node_dir(dir).path().to_owned()]);
    let kept = places.filter_map(|place| KeptRevisions::in_data(&place).all().next_back());
    kept.chain(last_recorded(&PlantDir::new(dir).line(line))).max_by_key(Revision::id)
}

/// Every revision that the copies or the plant's directory have kept, newest first. It says too whether any copy answered.
pub async fn entries(dir: &Path, line: &LineClient) -> (Vec<RevisionEntry>, bool) {
    let ours = fs::read_dir(PlantDir::new(dir).line(line.name()).past_revisions());
    let ours = ours.into_iter().flatten().flatten().filter_map(|file| read(&file.path()));
    let ours = ours.filter_map(|revision| RevisionEntry::of(&revision).ok());
    let asked = line.copies().iter().map(|copy| copy.revisions());
    let theirs: Vec<_> =
        futures_util::future::join_all(asked).await.into_iter().flatten().collect();
    let is_heard = !theirs.is_empty();
    let all: BTreeMap<_, _> =
        theirs.into_iter().flatten().chain(ours).map(|it| (it.number, it)).collect();
    (all.into_values().rev().collect(), is_heard)
}

/// The last revision that the directory has been told of.
pub fn last_recorded(dir: &LineDir) -> Option<Revision> {
    read(&dir.revision())
}

pub fn kept(dir: &LineDir, number: u32) -> Option<Revision> {
    read(&dir.past_revisions().join(number.to_string()))
}

/// Copies keep only their last few, and a wiped one none.
pub fn keep(dir: &LineDir, revision: &Revision) -> Result<()> {
    let path = dir.past_revisions().join(revision.id().to_string());
    if path.exists() { Ok(()) } else { files::write_public(&path, &revision.to_bytes()) }
}

fn read(path: &Path) -> Option<Revision> {
    Revision::from_bytes(&fs::read(path).ok()?).ok().filter(|it| it.contents().is_ok())
}

/// Records a revision that the line has decided.
pub fn follow(dir: &Path, line: &Line) -> Result<()> {
    let ours = PlantDir::new(dir).line(&line.name);
    // Two commands may finish in the other order than the line took their revisions.
    let turn = File::open(ours.path()).and_then(|file| file.lock().map(|()| file));
    let _turn = turn.with_context(|| format!("cannot lock {}", ours.path().display()))?;
    keep(&ours, &line.revision)?;
    let number = line.revision.id().number;
    if last_recorded(&ours).map_or(1, |it| it.id().number) >= number {
        return Ok(());
    }
    let manifest = Manifest::load(dir)?;
    let nodes = manifest.nodes().filter(|node| node.line == line.name);
    let shares: BTreeSet<_> = nodes.map(|node| node.line_dir(dir).path().to_owned()).collect();
    for share in shares.iter().filter(|share| *share != ours.path()) {
        write(&LineDir::new(share), &line.revision)?;
    }
    match has_no_edits(&ours, number) {
        true => write(&ours, &line.revision),
        false => files::write_public(&ours.revision(), &line.revision.to_bytes()),
    }
}

/// Lists the nodes of a recorded revision in the plant's manifest, or those of a later one, and returns that.
pub fn list_nodes(dir: &Path, line: &Line, terms: &Terms) -> Result<Manifest> {
    let manifest = Manifest::load(dir)?;
    if manifest.describes(line) {
        return Ok(manifest);
    }
    let mut credentials = Credentials::open_in_turn(dir, terms.distribute.clone())?;
    let recorded = last_recorded(&PlantDir::new(dir).line(&line.name)).map(|it| Line::of(&it));
    credentials.list_nodes(recorded.transpose()?.as_ref().unwrap_or(line))?;
    Ok(credentials.manifest().clone())
}

/// Gives a directory this revision, and its files for people to read.
pub fn write(dir: &LineDir, revision: &Revision) -> Result<()> {
    let sources = sources(revision)?.into_iter().map(|(name, text)| (name, text.into_bytes()));
    let is_inside = |name: &String| {
        Path::new(name).components().all(|it| matches!(it, std::path::Component::Normal(_)))
    };
    let sources =
        sources.filter(|(name, _)| is_inside(name)).map(|(name, it)| (dir.path().join(name), it));
    for (path, bytes) in [(dir.revision(), revision.to_bytes())].into_iter().chain(sources) {
        if fs::read(&path).ok().as_ref() != Some(&bytes) {
            files::write_public(&path, &bytes)?;
        }
    }
    Ok(())
}

/// Whether the line's files here are just those of some revision, so that nobody's work is lost with them.
fn has_no_edits(dir: &LineDir, newest: u32) -> bool {
    let is_here = |(name, text): (&String, &String)| match fs::read_to_string(dir.path().join(name))
    {
        Ok(here) => here == *text,
        Err(_) => name != Contents::LINE_FILE,
    };
    let mut past = (1..=newest).rev().filter_map(|number| sources(&kept(dir, number)?).ok());
    past.any(|files| files.iter().all(is_here))
}
