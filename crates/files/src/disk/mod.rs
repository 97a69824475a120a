//! A node's data directory, and the small files in it.

pub mod checked;
mod data_dir;
mod epoch_file;
mod epoch_saver;
mod kept_file;
mod outputs_file;
mod place;
mod positions_file;
mod receipt_link;
mod revision_file;
mod run_dir;

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, Result};

pub use data_dir::DataDir;
pub use epoch_file::EpochFile;
pub use epoch_saver::EpochSaver;
pub use kept_file::KeptFile;
pub use outputs_file::OutputsFile;
pub use positions_file::PositionsFile;
pub use revision_file::RevisionFile;
pub use run_dir::host_boot;

/// The mode of a file that only its owner may read.
pub const SECRET: u32 = 0o600;
/// The mode of a file that anyone may read.
pub const PUBLIC: u32 = 0o644;

/// Reads and parses a text file, naming it in any error.
pub fn read_text<T, E>(path: &Path, parse: impl FnOnce(&str) -> Result<T, E>) -> Result<T>
where
    E: std::error::Error + Send + Sync + 'static,
{
    parse(&baton_model::read_text(path)?).with_context(|| format!("cannot use {}", path.display()))
}

/// [`read_text`] for a secret. A node still starts if others can read it: a stopped line is worse.
pub fn read_secret<T, E>(path: &Path, parse: impl FnOnce(&str) -> Result<T, E>) -> Result<T>
where
    E: std::error::Error + Send + Sync + 'static,
{
    if fs::metadata(path).is_ok_and(|file| file.permissions().mode() & 0o007 != 0) {
        tracing::warn!("anyone can read {}; chmod it to 600, and rotate the keys", path.display());
    }
    read_text(path, parse)
}

/// Makes a file that must not exist yet, and syncs it.
pub fn create(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || {
        let parent = path.parent().expect("the layout's files lie in directories");
        fs::create_dir_all(parent)?;
        let mut file = File::options().write(true).create_new(true).mode(mode).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        sync_entry(path)
    };
    write().with_context(|| format!("cannot create {}", path.display()))
}

/// Syncs the directory that `path` lies in, so that its making, renaming or removal is on disk.
pub fn sync_entry(path: &Path) -> io::Result<()> {
    let directory = if path.is_dir() { path.join("..") } else { path.with_file_name(".") };
    File::open(directory)?.sync_all()
}
