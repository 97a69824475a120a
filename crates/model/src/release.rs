//! Releases, and the protocol in which two of them run side by side.
//!
//! One number covers every format that nodes send or store. A line uses the [number](crate::Line::protocol) of the release that made it until a
//! revision raises it, so until then any node can be put back. The number limits what a node sends and stores, and never
//! what it accepts, since nodes take up a revision at different moments.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a node says of its program. Greetings carry it, so its encoding never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// Major, minor and patch.
    pub version: [u16; 3],
    /// The first protocol that it can speak. A line that uses an earlier one is stopped, and its data converted.
    pub oldest: u8,
    /// Its own.
    pub newest: u8,
}

impl Release {
    /// This program. CONTRIBUTING.md says when its protocols change.
    pub const THIS: Self = Self {
        version: [
            number(env!("CARGO_PKG_VERSION_MAJOR")),
            number(env!("CARGO_PKG_VERSION_MINOR")),
            number(env!("CARGO_PKG_VERSION_PATCH")),
        ],
        oldest: 17,
        newest: 17,
    };

    /// Whether it can be on a line that uses this protocol.
    pub fn speaks(self, protocol: u8) -> bool {
        (self.oldest..=self.newest).contains(&protocol)
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.version;
        write!(f, "{major}.{minor}.{patch}")
    }
}

const fn number(digits: &str) -> u16 {
    let Ok(number) = u16::from_str_radix(digits, 10) else { panic!("a version is three numbers") };
    number
}
