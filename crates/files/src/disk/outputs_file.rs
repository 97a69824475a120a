//! A gateway's note of the outputs that it may have left on, for a life that has another map.

use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{checked, sync_entry};

/// The file `outputs` in a gateway's data directory.
pub struct OutputsFile(PathBuf);

impl OutputsFile {
    /// The one in that directory.
    pub fn new(data: &Path) -> Self {
        Self(data.join("outputs"))
    }

    /// What it lists, which is nothing if it is missing or damaged.
    pub fn load<T: DeserializeOwned>(&self) -> Vec<T> {
        checked::read(&self.0).and_then(|text| serde_json::from_str(&text).ok()).unwrap_or_default()
    }

    /// Whether the gateway saw all of them in their safe state, after the last command that it obeyed.
    pub fn are_safe(&self) -> bool {
        self.mark(true).exists()
    }

    /// Notes that, or that it is no longer so.
    pub fn mark_as_safe(&self, are_safe: bool) -> io::Result<()> {
        let (old, new) = (self.mark(!are_safe), self.mark(are_safe));
        match (old.exists(), new.exists()) {
            (true, _) => fs::rename(old, new).and_then(|()| sync_entry(&self.0)),
            (false, false) => fs::write(new, ""),
            (false, true) => Ok(()),
        }
    }

    /// Whether the gateway has noted either. Those of release 0.2.0 do not.
    pub fn is_marked(&self) -> bool {
        self.are_safe() || self.mark(false).exists()
    }

    fn mark(&self, are_safe: bool) -> PathBuf {
        self.0.with_extension(if are_safe { "safe" } else { "unsafe" })
    }

    /// Waits for the disk only if that is a change.
    pub fn save<T: Serialize>(&self, outputs: &[T]) -> io::Result<()> {
        let text = serde_json::to_string(outputs)?;
        let is_saved = checked::read(&self.0).as_deref().unwrap_or("[]") == text;
        if is_saved { Ok(()) } else { checked::replace(&self.0, &text) }
    }
}
