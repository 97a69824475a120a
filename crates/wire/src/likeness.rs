//! Whose configurations are enough alike for a session.

use serde::{Deserialize, Serialize};

/// What a node's greetings say of its configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Likeness {
    /// Of all in its file that can change an output, unless it runs an applied revision.
    pub fingerprint: Option<u64>,
    /// Of what no revision changes.
    pub frame: u32,
}

impl Likeness {
    /// A node that runs an applied revision talks to a node with any file, since it can give it that revision.
    pub(crate) fn agrees_with(self, other: Self) -> bool {
        self.frame == other.frame
            && self.fingerprint.zip(other.fingerprint).is_none_or(|(a, b)| a == b)
    }
}

impl From<u64> for Likeness {
    fn from(fingerprint: u64) -> Self {
        Self { fingerprint: Some(fingerprint), frame: 0 }
    }
}
