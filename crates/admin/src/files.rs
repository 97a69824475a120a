//! Files that must outlast a power cut.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

/// Replaces the file at `path` whole or not at all. Only its owner can read it.
pub fn write_private(path: &Path, bytes: &[u8]) -> Result<()> {
    write_as(path, bytes, 0o600)
}

/// Like [`write_private`], for a file that holds no secret.
pub fn write_public(path: &Path, bytes: &[u8]) -> Result<()> {
    write_as(path, bytes, 0o644)
}

/// Like [`write_private`], for a user's own file, which keeps its permissions and any link to it.
pub fn rewrite(path: &Path, bytes: &[u8]) -> Result<()> {
    write_as(&path.canonicalize()?, bytes, fs::metadata(path)?.mode())
}

fn write_as(path: &Path, bytes: &[u8], mode: u32) -> Result<()> {
    let write = || -> Result<()> {
        let path = std::path::absolute(path)?;
        let dir = path.parent().context("it is not a file")?;
        create_dir(dir)?;
        let mut file = NamedTempFile::new_in(dir)?;
        file.as_file().set_permissions(fs::Permissions::from_mode(mode))?;
        // A node that runs as another user must still be able to read its files.
        if let Ok(old) = fs::metadata(&path)
            && old.uid() != file.as_file().metadata()?.uid()
        {
            fchown(&file, Some(old.uid()), Some(old.gid()))?;
        }
        file.write_all(bytes)?;
        file.as_file().sync_all()?;
        file.persist(&path).map_err(|failure| failure.error)?;
        Ok(File::open(dir)?.sync_all()?)
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

/// Creates a directory, and any that are missing above it.
pub fn create_dir(path: &Path) -> Result<()> {
    let path = std::path::absolute(path)?;
    let missing: Vec<_> = path.ancestors().take_while(|dir| !dir.exists()).collect();
    fs::create_dir_all(&path).with_context(|| format!("cannot create {}", path.display()))?;
    let mut parents = missing.iter().filter_map(|dir| dir.parent());
    Ok(parents.try_for_each(|parent| File::open(parent)?.sync_all())?)
}

/// Like [`write_private`], in JSON that a person can read.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<()> {
    write_private(path, (serde_json::to_string_pretty(value)? + "\n").as_bytes())
}

/// Reads a JSON file. `what` says what it should be, as in "a token".
pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_slice(&bytes).with_context(|| format!("{} is not {what}", path.display()))
}
