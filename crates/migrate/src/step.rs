//! The changes that a migration is made of.

use std::ffi::OsString;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use baton_files::disk::sync_entry;
use baton_model::fingerprint_of_bytes;

/// One change of one file. A crash leaves it done or not begun, and it is synced before the next.
#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Gives a file these contents.
    Write(PathBuf, Vec<u8>),
    /// Removes a file.
    Remove(PathBuf),
}

/// Ends the name of a kept file. It is this release's own, so that none of an earlier migration is put back.
pub const KEPT: &str = ".before-0.5";

/// Where a file's old contents are kept.
pub fn kept(path: &Path) -> PathBuf {
    with_suffix(path, KEPT)
}

/// Whether this is such a place.
pub fn is_kept(path: &Path) -> bool {
    path.to_string_lossy().ends_with(KEPT)
}

/// A missing file is an empty one.
pub fn contents(path: &Path) -> Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        read => read.with_context(|| format!("cannot read {}", path.display())),
    }
}

/// The steps that keep a file's present contents, and any that an earlier migration kept.
pub fn keep(path: &Path) -> Result<Vec<Step>> {
    let (present, earlier) = (contents(path)?, contents(&kept(path))?);
    if present.is_empty() || present == earlier {
        return Ok(Vec::new());
    }
    let aside = with_suffix(&kept(path), &format!("-{:016x}", fingerprint_of_bytes(&earlier)));
    let moved = (!earlier.is_empty()).then_some(Step::Write(aside, earlier));
    Ok(moved.into_iter().chain([Step::Write(kept(path), present)]).collect())
}

impl Step {
    /// The file that it changes.
    pub fn path(&self) -> &Path {
        let (Self::Write(path, _) | Self::Remove(path)) = self;
        path
    }

    /// Where a file is written before it takes its name. A crash may leave part of one there.
    pub fn draft(&self) -> PathBuf {
        with_suffix(self.path(), ".draft")
    }

    /// Does it.
    pub fn perform(&self) -> Result<()> {
        let done = match self {
            Self::Write(path, contents) => write(&self.draft(), path, contents),
            Self::Remove(path) => fs::remove_file(path),
        };
        done.and_then(|()| sync_entry(self.path())).with_context(|| {
            format!(
                "nothing is lost, and you may repeat this; but it cannot change {}",
                self.path().display()
            )
        })
    }
}

fn write(draft: &Path, path: &Path, contents: &[u8]) -> io::Result<()> {
    let directory = path.parent().expect("a file lies in a directory");
    if !directory.exists() {
        fs::create_dir_all(directory).and_then(|()| sync_entry(directory))?;
    }
    // Root may be migrating a node's own directory. It must follow no link there, and leave the files the node's.
    _ = fs::remove_file(draft);
    let mut file = File::create_new(draft)?;
    let replaced = fs::symlink_metadata(path).ok().filter(fs::Metadata::is_file);
    if let Some(replaced) = &replaced {
        file.set_permissions(replaced.permissions())?;
    }
    let owner = replaced.map_or_else(|| fs::metadata(directory), Ok)?;
    _ = fchown(&file, Some(owner.uid()), Some(owner.gid()));
    file.write_all(contents)?;
    file.sync_all()?;
    fs::rename(draft, path)
}

fn with_suffix(path: &Path, suffix: &str) -> PathBuf {
    OsString::from_iter([path.as_os_str(), suffix.as_ref()]).into()
}
