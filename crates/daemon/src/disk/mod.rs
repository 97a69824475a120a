//! A node's data directory, and the small files in it.

mod checked;
mod data_dir;
mod epoch_file;
mod epoch_saver;

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

pub use data_dir::DataDir;
pub use epoch_file::EpochFile;
pub use epoch_saver::{EpochSaver, Forgotten};

/// Reads and parses a text file, naming it in any error.
pub fn read_text<T, E>(path: &Path, parse: impl FnOnce(&str) -> Result<T, E>) -> Result<T>
where
    E: std::error::Error + Send + Sync + 'static,
{
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
    parse(&text?).with_context(|| format!("cannot use {}", path.display()))
}
