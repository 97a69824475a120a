//! The descriptions that are kept in the repository.

use std::path::{Path, PathBuf};
use std::{fs, io};

use anyhow::{Result, ensure};

const RELEASED: &str =
    "# Released. Nodes in the field speak these formats, so this file never changes.";
const UNRELEASED: &str = "# Not released. `scripts/record-formats` writes this file.";

/// The description of one number's formats.
#[derive(Debug, PartialEq)]
pub struct Recorded {
    /// Whether any release speaks them.
    pub is_released: bool,
    /// What [`describe`](crate::describe) said.
    pub lines: Vec<String>,
}

impl Recorded {
    /// Where the repository keeps them.
    pub fn dir() -> PathBuf {
        Path::new(env!("CARGO_MANIFEST_DIR")).join("recorded")
    }

    /// The one for `protocol`, if there is one.
    pub fn load(dir: &Path, protocol: u8) -> Result<Option<Self>> {
        let text = match fs::read_to_string(path(dir, protocol)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text?,
        };
        let mut lines = text.lines().map(String::from);
        let is_released = lines.next().is_none_or(|heading| heading != UNRELEASED);
        Ok(Some(Self { is_released, lines: lines.collect() }))
    }

    /// Writes it, unless these formats have been released.
    pub fn save(&self, dir: &Path, protocol: u8) -> Result<()> {
        if let Some(released) = Self::load(dir, protocol)?.filter(|old| old.is_released) {
            ensure!(
                released.lines == self.lines,
                "the formats of protocol {protocol} have been released, and cannot change: raise `Release::THIS`, \
                 as CONTRIBUTING.md explains"
            );
            return Ok(());
        }
        let heading = if self.is_released { RELEASED } else { UNRELEASED };
        Ok(fs::write(path(dir, protocol), format!("{heading}\n{}\n", self.lines.join("\n")))?)
    }
}

fn path(dir: &Path, protocol: u8) -> PathBuf {
    dir.join(format!("{protocol}.txt"))
}
