//! A file of text lines that only grows, and the older ones that it has become.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use baton_files::disk::sync_entry;

pub struct LineFiles {
    pub name: &'static str,
    /// At this length the file becomes `NAME.1`.
    pub bytes: u64,
    /// How many such are kept.
    pub older: usize,
}

impl LineFiles {
    /// Adds whole lines, and syncs them. The file is opened each time, so that anyone may move it away.
    pub fn append(&self, dir: &Path, text: &[u8]) -> io::Result<()> {
        let path = dir.join(self.name);
        fs::create_dir_all(dir)?;
        let mut file =
            File::options().read(true).append(true).create(true).mode(0o640).open(&path)?;
        let length = file.metadata()?.len();
        if ends_torn(&file, length) {
            file.write_all(b"\n")?;
        }
        file.write_all(text)?;
        file.sync_data()?;
        if length >= self.bytes {
            let paths = self.newest_first(dir);
            let mut moves = paths.windows(2).rev().filter(|pair| pair[0].exists());
            moves.try_for_each(|pair| fs::rename(&pair[0], &pair[1]))?;
        } else if length > 0 {
            return Ok(());
        }
        sync_entry(&path)?;
        sync_entry(dir)
    }

    pub fn newest_first(&self, dir: &Path) -> Vec<PathBuf> {
        let older = (1..=self.older).map(|age| format!("{}.{age}", self.name));
        [self.name.into()].into_iter().chain(older).map(|name| dir.join(name)).collect()
    }
}

/// Gives a file other contents, whole or not at all.
pub fn replace_file(path: &Path, text: &[u8]) -> io::Result<()> {
    let next = path.with_extension("next");
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o640).open(&next)?;
    let written = file.write_all(text).and_then(|()| file.sync_data());
    written.and_then(|()| fs::rename(&next, path)).inspect_err(|_| _ = fs::remove_file(&next))?;
    sync_entry(path)
}

/// An end that cannot be read counts as torn.
fn ends_torn(file: &File, length: u64) -> bool {
    let Some(end) = length.checked_sub(1) else { return false };
    let mut last = [0];
    file.read_exact_at(&mut last, end).is_err() || last != *b"\n"
}
