//! The number that names how messages and stored data are encoded.

use std::fmt;

use serde::{Deserialize, Serialize};

/// One edition of every format on the wire and on disk.
///
/// A release reads and writes all from [`OLDEST`](Self::OLDEST) to [`NEWEST`](Self::NEWEST). A line
/// uses the ones that it has until `baton upgrade finish`, so its old release can be put back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Formats(pub u8);

impl Formats {
    /// Those of this release's predecessor. This is the first release, so they are its own.
    pub const OLDEST: Self = Self(7);
    /// This release's own.
    pub const NEWEST: Self = Self(7);
}

/// Those of a line that has only its file. A node that has lost its disk cannot tell such a line
/// from one that began under the last release, which may yet be put back.
impl Default for Formats {
    fn default() -> Self {
        Self::OLDEST
    }
}

impl fmt::Display for Formats {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
