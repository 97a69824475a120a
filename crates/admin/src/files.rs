//! Files that must outlast a power cut.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use baton_files::layout::LineDir;
use baton_model::Line;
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
    write_as(&path.canonicalize()?, bytes, fs::metadata(path)?.permissions().mode())
}

/// Puts a line's programs where its file names them.
pub fn write_sources(dir: &LineDir, line: &Line) -> Result<()> {
    line.sources
        .iter()
        .try_for_each(|(name, text)| write_public(&dir.path().join(name), text.as_bytes()))
}

fn write_as(path: &Path, bytes: &[u8], mode: u32) -> Result<()> {
    let write = || -> Result<()> {
        let path = std::path::absolute(path)?;
        let is_special = fs::metadata(&path).is_ok_and(|old| !old.is_file());
        ensure!(!is_special, "it is not an ordinary file, and would be replaced by one");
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

/// Like [`write_json`], to a path that a user has named. If that is a link, it is its file that is meant.
pub fn write_named(path: &Path, value: &impl Serialize) -> Result<()> {
    write_json(&path.canonicalize().unwrap_or_else(|_| path.into()), value)
}

/// Reads a JSON file. `what` says what it should be, as in "a token".
pub fn read_json<T: DeserializeOwned>(path: &Path, what: &str) -> Result<T> {
    let text = baton_model::read_text(path)?;
    serde_json::from_str(&text).map_err(|error| {
        let hint = match error.is_syntax() {
            true => "; JSON takes no comments, NaN, decimal commas or curly quotes",
            false => "",
        };
        anyhow::anyhow!("{} is not {what}: {error}{hint}", path.display())
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;
    use std::os::unix::net::UnixListener;

    use super::*;

    #[test]
    fn a_named_link_is_followed_and_what_is_no_ordinary_file_is_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        let [link, file, socket] = ["link", "file", "socket"].map(|name| dir.path().join(name));
        write_named(&file, &1).unwrap();
        symlink(&file, &link).unwrap();
        write_named(&link, &2).unwrap();
        assert_eq!(read_json::<u8>(&file, "a number").unwrap(), 2);

        let _listener = UnixListener::bind(&socket).unwrap();
        assert!(write_named(&socket, &3).is_err() && !socket.is_file());
    }
}
