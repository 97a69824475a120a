//! A node's note of the newest revision that it has taken up, so that its next life begins with that one.

use std::io;
use std::path::{Path, PathBuf};

use baton_model::Signed;

use super::checked;

/// The file `revision` in a node's data directory. `baton apply` leaves one beside the line's file too.
pub struct RevisionFile(PathBuf);

impl RevisionFile {
    /// The one in that directory.
    pub fn new(data: &Path) -> Self {
        Self(data.join("revision"))
    }

    /// The file `tokens`, in which a copy keeps its line's list of tokens in the same way.
    pub fn of_tokens(data: &Path) -> Self {
        Self(data.join("tokens"))
    }

    /// Where it lies.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// What a file of this revision holds.
    pub fn contents(signed: &Signed) -> String {
        checked::with_checksum(&hex::encode(&signed.0))
    }

    /// Nothing, if it is missing or damaged. The other nodes have the revision too.
    pub fn load(&self) -> Option<Signed> {
        hex::decode(checked::read(&self.0)?).ok().map(Signed)
    }

    /// Waits for the disk.
    pub fn save(&self, signed: &Signed) -> io::Result<()> {
        checked::replace(&self.0, &hex::encode(&signed.0))
    }
}
