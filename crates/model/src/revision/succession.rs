//! Which revision one node runs: its file's, or one that has been applied.
//!
//! A line's file is only its first revision. Once the plant's key has signed another, no file counts.

use std::sync::Arc;

use crate::{ConfigError, Deed, Line, Release, Revision, RevisionId, Transition};

/// What a node runs.
#[derive(Debug)]
pub struct Succession {
    running: Arc<Revision>,
    id: RevisionId,
    /// That of the last revision that it has gone on to, or 0.
    protocol: u8,
}

/// Why a node does not run a revision.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Declined {
    #[error("this node runs a later one")]
    Outdated,
    #[error("it is for another plant")]
    Foreign,
    #[error("it has another name or another timing than this node")]
    Frame,
    #[error(
        "it changes the nodes without the steps for that; use the `baton apply` of this release"
    )]
    UnlistedNodes,
    #[error(
        "the line has finished its upgrade to protocol {0}, and release {release} speaks none after {newest}; install the release that its other nodes run",
        release = Release::THIS,
        newest = Release::THIS.newest
    )]
    Protocol(u8),
    #[error(transparent)]
    Invalid(#[from] ConfigError),
}

impl Succession {
    /// That of a node that starts on these files, under this id.
    pub fn starting_on(running: impl Into<Arc<Revision>>, id: RevisionId) -> Self {
        Self { running: running.into(), id, protocol: 0 }
    }

    /// The way to a later revision. `any` is the line of any that the node has run.
    pub fn transition_to(&self, deed: &Deed, any: &Line) -> Result<Transition, Declined> {
        if deed.revision.number() <= self.id.number {
            return Err(Declined::Outdated);
        }
        let new = deed.line(any)?;
        // It is read again, since a node keeps only a part of it. Its files do not say which protocol has laid its states out.
        let protocol = self.protocol.max(any.protocol);
        let old = Line {
            revision: self.id,
            protocol,
            ..self.running.line().expect("it has been read before")
        };
        Ok(Transition::between(old, new))
    }

    /// Goes on to a revision to which there is a way.
    pub fn go_on_to(&mut self, deed: Deed, any: &Line) {
        (self.id, self.protocol) = (deed.id(), deed.protocol.max(any.protocol));
        self.running = deed.revision.into();
    }
}
