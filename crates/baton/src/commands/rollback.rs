//! `baton rollback`. A second one undoes the first, so one that has yet to end is noted in the plant's directory.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use baton_admin::apply::Running;
use baton_admin::client::LineClient;
use baton_admin::files;
use baton_admin::init::LineFile;
use baton_admin::manifest::Manifest;
use baton_files::layout::PlantDir;
use baton_model::Revision;
use serde::{Deserialize, Serialize};

use super::apply::{LINES_AT_ONCE, Lists, Manner, Pace, change, chosen, load};
use crate::print;
use crate::side_by_side::{self, block_on};
use crate::target::{Target, find_line, find_lines, plant_dir};

#[derive(clap::Args)]
pub struct Args {
    /// Line files, or lists that name a template. Only the lines that they last changed go back, so this undoes a rollout however far it has come
    #[arg(value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Go back to this revision's files [default: those before the last change]
    #[arg(long, value_name = "N")]
    revision: Option<u64>,
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    manner: Manner,
}

/// Those that one command is about to make, by line.
pub type Rollbacks = Mutex<BTreeMap<String, Rollback>>;

#[derive(Serialize, Deserialize)]
pub struct Rollback {
    /// The digest of the files that the line is leaving.
    from: u32,
    to: Revision,
}

pub fn run(Args { files, revision, target, mut manner }: Args) -> Result<ExitCode> {
    let (dir, manifest) = (plant_dir(target.plant.as_deref()), target.manifest()?);
    let wanted = target.line.as_deref();
    manner.rollbacks = Some(Rollbacks::default());
    block_on(async {
        let names = if !files.is_empty() {
            let (files, lists) = load(&files)?;
            lines_of(
                dir,
                &manifest,
                (&chosen(&manifest, files, wanted)?, &lists),
                revision.is_some(),
            )?
        } else if wanted.is_some() {
            find_lines(&manifest, wanted)?.into_iter().map(String::from).collect()
        } else {
            vec![find_line(&manifest, None)?.to_owned()]
        };
        let file_for = |name: &str, running: &Running| {
            if let Some(number) = revision {
                return LineFile::of(running.files_of(dir, name, number)?);
            }
            let rollback = match Rollback::unfinished(dir, name, running)? {
                Some(noted) => noted,
                None => {
                    Rollback { from: running.revision.digest(), to: running.previous()?.clone() }
                }
            };
            let rollbacks = manner.rollbacks.as_ref().expect("this is a rollback");
            let mut rollbacks = rollbacks.lock().expect("a panic ends the process");
            let files = rollbacks.entry(name.into()).or_insert(rollback).to.files();
            drop(rollbacks);
            LineFile::of(files)
        };
        let named =
            |name: &str, running: &Running| file_for(name, running).context(name.to_owned());
        change(dir, &manifest, &names, (&manner, Pace::FirstAlone), named).await
    })
}

/// Those that got these files by their last change, or are on their way back from them. `all` go back to a revision that is named.
fn lines_of(
    dir: &Path,
    manifest: &Manifest,
    (files, lists): (&[LineFile], &Lists),
    all: bool,
) -> Result<Vec<String>> {
    let goes_back = async |file: &LineFile| {
        let name = find_line(manifest, Some(&file.line.name))?;
        if all {
            return Ok(true);
        }
        let running = Running::of(&LineClient::new(manifest, name)).await?;
        let digest = Revision::first(&file.text, &file.line).digest();
        let is_noted =
            Rollback::unfinished(dir, name, &running)?.is_some_and(|it| it.from == digest);
        // A line whose first files these are has had no part in the rollout.
        let has_them = running.revision.has_files(&file.text, &file.line);
        // Nor has one to which an earlier state of the list gave the same.
        let is_of_this_rollout = lists.get(name).is_none_or(|&list| running.list() == Some(list));
        anyhow::Ok(is_noted || has_them && is_of_this_rollout && running.previous().is_ok())
    };
    let (mut names, mut others) = (Vec::new(), Vec::new());
    for (file, goes_back) in files.iter().zip(side_by_side::each(files, LINES_AT_ONCE, goes_back)) {
        if goes_back? { &mut names } else { &mut others }.push(file.line.name.clone());
    }
    ensure!(
        !names.is_empty(),
        "no line has been given these files by its last change, so nothing was changed; name the lines with --line, or a revision with --revision"
    );
    if !others.is_empty() {
        print::remark(format!(
            "These did not get the files, and stay as they are: {}",
            others.join(", ")
        ));
    }
    Ok(names)
}

impl Rollback {
    fn unfinished(dir: &Path, line: &str, running: &Running) -> Result<Option<Self>> {
        let path = note_of(dir, line);
        if !path.exists() {
            return Ok(None);
        }
        let noted: Self = files::read_json(&path, "a note of a rollback")?;
        let is_current = [noted.from, noted.to.digest()].contains(&running.revision.digest());
        Ok(is_current.then_some(noted))
    }
}

/// Notes which rollback a line is in, if any.
pub fn note(dir: &Path, line: &str, rollbacks: Option<&Rollbacks>) -> Result<()> {
    let path = note_of(dir, line);
    let rollbacks = rollbacks.map(|it| it.lock().expect("a panic ends the process"));
    match rollbacks.as_ref().and_then(|it| it.get(line)) {
        Some(rollback) => files::write_json(&path, rollback),
        None if path.exists() => Ok(fs::remove_file(path)?),
        None => Ok(()),
    }
}

fn note_of(dir: &Path, line: &str) -> PathBuf {
    PlantDir::new(dir).line(line).path().join("unfinished-rollback.json")
}
