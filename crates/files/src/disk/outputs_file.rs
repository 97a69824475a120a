//! A gateway's note of the outputs that it may have left on, for a life that has another map.

use std::io;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::checked;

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

    /// Waits for the disk only if that is a change.
    pub fn save<T: Serialize>(&self, outputs: &[T]) -> io::Result<()> {
        let text = serde_json::to_string(outputs)?;
        let is_saved = checked::read(&self.0).as_deref().unwrap_or("[]") == text;
        if is_saved { Ok(()) } else { checked::replace(&self.0, &text) }
    }
}
