//! A note of a revision that has been sent to a line, and that the plant's files may lack.
//!
//! A stopped line cannot be asked what it runs, so without this its next revision could get the same number.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use baton_files::layout::PlantDir;
use baton_model::Deed;

use crate::files;

pub(super) struct Sent(PathBuf);

impl Sent {
    pub fn of(dir: &Path, line: &str) -> Self {
        Self(PlantDir::new(dir).line(line).path().join("sent-revision.json"))
    }

    pub fn exists(&self) -> bool {
        self.0.exists()
    }

    /// Call it before the revision is sent.
    pub fn note(&self, number: u64) -> Result<()> {
        files::write_json(&self.0, &number)
    }

    /// Call it once the files say what the line runs.
    pub fn forget(&self) -> Result<()> {
        if self.exists() {
            fs::remove_file(&self.0)?;
        }
        Ok(())
    }

    /// Refuses if the line may have a later revision than the `newest` in the plant's files.
    pub fn check_is_known(&self, newest: Option<&Deed>) -> Result<()> {
        if !self.exists() {
            return Ok(());
        }
        let sent: u64 = files::read_json(&self.0, "a note of a revision")?;
        ensure!(
            newest.is_some_and(|it| it.revision.number() >= sent),
            "revision {sent} may have been saved, and this directory lacks it; nothing was changed: start the line, \
             and run the command that was cut short again"
        );
        Ok(())
    }
}
