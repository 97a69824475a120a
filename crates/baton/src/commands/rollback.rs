//! `baton rollback`. A second one undoes the first, so one that has yet to end is noted in the plant's directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Result;
use baton_admin::apply::Running;
use baton_admin::files;
use baton_admin::init::LineFile;
use baton_files::layout::PlantDir;
use baton_model::Revision;
use serde::{Deserialize, Serialize};

use super::apply::{Manner, Pace, change};
use crate::side_by_side::block_on;
use crate::target::{Target, find_line, plant_dir};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    manner: Manner,
}

#[derive(Serialize, Deserialize)]
pub struct Rollback {
    /// The digest of the files that the line is leaving.
    from: u32,
    to: Revision,
}

pub fn run(Args { target, manner }: Args) -> Result<ExitCode> {
    let (dir, manifest) = (plant_dir(target.plant.as_deref()), target.manifest()?);
    let line = [find_line(&manifest, target.line.as_deref())?.to_owned()];
    block_on(change(dir, &manifest, &line, (&manner, Pace::FirstAlone), |name, running| {
        let found = Rollback::unfinished_or_new(&note_of(dir, name), running)?;
        let Rollback { to, .. } = manner.rollback.get_or_init(|| found);
        Ok(LineFile {
            text: to.text().into(),
            line: to.line_as_written()?,
            saved: Vec::new(),
            books: Vec::new(),
            batches: Vec::new(),
        })
    }))
}

impl Rollback {
    fn unfinished_or_new(note: &Path, running: &Running) -> Result<Self> {
        let noted = note.exists().then(|| files::read_json::<Self>(note, "a note of a rollback"));
        let from = running.revision.digest();
        match noted.transpose()? {
            Some(noted) if [noted.from, noted.to.digest()].contains(&from) => Ok(noted),
            _ => Ok(Self { from, to: running.previous()?.clone() }),
        }
    }
}

/// Notes which rollback a line is in, if any.
pub fn note(dir: &Path, line: &str, rollback: Option<&Rollback>) -> Result<()> {
    let path = note_of(dir, line);
    match rollback {
        Some(rollback) => files::write_json(&path, rollback),
        None if path.exists() => Ok(fs::remove_file(path)?),
        None => Ok(()),
    }
}

fn note_of(dir: &Path, line: &str) -> PathBuf {
    PlantDir::new(dir).line(line).path().join("unfinished-rollback.json")
}
