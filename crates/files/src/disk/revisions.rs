//! The revisions that a node has run, each in a file of its data directory.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use baton_model::{Revision, RevisionId};

use super::sync_entry;

/// How many are kept. The oldest go first.
const MOST_KEPT: usize = 200;

/// Several threads may use it at once.
#[derive(Debug)]
pub struct KeptRevisions {
    dir: PathBuf,
    /// The last that this process has stored.
    stored: Mutex<RevisionId>,
}

impl KeptRevisions {
    /// Those in a data directory, which need not exist.
    pub fn in_data(data: &Path) -> Self {
        Self { dir: data.join("revisions"), stored: Mutex::default() }
    }

    /// Whether they are kept somewhere under `dir`.
    pub fn is_within(&self, dir: &Path) -> bool {
        self.dir.starts_with(dir)
    }

    /// Oldest first, without any that cannot be read.
    pub fn all(&self) -> impl DoubleEndedIterator<Item = Revision> + use<> {
        let read = |path: PathBuf| Revision::from_bytes(&fs::read(path).ok()?).ok();
        self.paths().into_iter().filter_map(read)
    }

    /// Returns once this revision or a later one is synced.
    pub fn store(&self, revision: &Revision) -> io::Result<()> {
        let mut stored = self.stored.lock().expect("a panic ends the process");
        if revision.id() <= *stored {
            return Ok(());
        }
        if !self.dir.exists() {
            fs::create_dir(&self.dir)?;
            sync_entry(&self.dir)?;
        }
        let (path, draft) =
            (self.dir.join(format!("{:010}", revision.id().number)), self.dir.join("new"));
        let mut file = File::create(&draft)?;
        file.write_all(&revision.to_bytes())?;
        file.sync_all()?;
        fs::rename(draft, &path)?;
        sync_entry(&path)?;
        *stored = revision.id();
        self.paths().iter().rev().skip(MOST_KEPT).try_for_each(fs::remove_file)
    }

    fn paths(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(&self.dir).into_iter().flatten().flatten();
        let is_revision = |entry: &fs::DirEntry| entry.file_name() != "new";
        let mut paths: Vec<_> = entries.filter(is_revision).map(|entry| entry.path()).collect();
        paths.sort();
        paths
    }
}
