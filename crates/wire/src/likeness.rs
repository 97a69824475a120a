//! Whose releases and configurations are enough alike for a session.

use baton_model::Release;
use serde::{Deserialize, Serialize};

/// What a node's greetings say of its program and its configuration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Likeness {
    /// What it can speak.
    pub release: Release,
    /// What its line uses, as far as it knows.
    pub protocol: u8,
    /// Of all in its file that can change an output, unless it runs an applied revision.
    pub fingerprint: Option<u64>,
    /// Of what no revision changes.
    pub frame: u32,
}

impl Likeness {
    /// A line's protocol only rises, so the end that knows the higher one is right.
    pub(crate) fn shares_a_protocol_with(self, other: Self) -> bool {
        let protocol = self.protocol.max(other.protocol);
        self.release.speaks(protocol) && other.release.speaks(protocol)
    }

    /// A node that runs an applied revision talks to a node with any file, since it can give it that revision.
    pub(crate) fn agrees_with(self, other: Self) -> bool {
        self.frame == other.frame
            && self.fingerprint.zip(other.fingerprint).is_none_or(|(a, b)| a == b)
    }
}

impl From<u64> for Likeness {
    fn from(fingerprint: u64) -> Self {
        let release = Release::THIS;
        Self { release, protocol: release.oldest, fingerprint: Some(fingerprint), frame: 0 }
    }
}
