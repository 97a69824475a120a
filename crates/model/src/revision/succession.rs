//! Which revision one node runs: its file's, or one that has been applied.
//!
//! An applied revision replaces every file that the line has run. Any other file has been edited since. If the line
//! was stopped for that, the edit stands. If the line has gone on running the revision, that does.

use crate::{ConfigError, Deed, Line, Revision, RevisionId, Transition};

/// What a node runs, and what its file says.
#[derive(Debug)]
pub struct Succession {
    /// The [digest](Revision::digest) of its file.
    file: u32,
    running: Revision,
    id: RevisionId,
}

/// Why a node does not run a revision.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Declined {
    #[error("this node runs a later one")]
    Outdated,
    #[error("the line's file has been edited since")]
    Edited,
    #[error("it is for another plant")]
    Foreign,
    #[error("it has another name, other nodes or another timing than this node")]
    Frame,
    #[error(transparent)]
    Invalid(#[from] ConfigError),
}

impl Succession {
    /// That of a node that starts on these files, under this id.
    pub fn starting_on(file: Revision, id: RevisionId) -> Self {
        Self { file: file.digest(), running: file, id }
    }

    /// Goes on to a revision, which `is_live` if the line has run it since the node started, and gives its line. `any`
    /// is that of any revision that the node has run.
    pub fn take(&mut self, deed: Deed, is_live: bool, any: &Line) -> Result<Line, Declined> {
        if deed.revision.number() <= self.id.number {
            return Err(Declined::Outdated);
        }
        if !(is_live || self.id.is_applied() || deed.supersedes(self.file)) {
            return Err(Declined::Edited);
        }
        let line = deed.line(any)?;
        (self.running, self.id) = (deed.revision, line.revision);
        Ok(line)
    }

    /// The same for a running node. It reads the last revision again, since a node keeps only a part of that.
    pub fn step(&mut self, deed: Deed, is_live: bool, any: &Line) -> Result<Transition, Declined> {
        let (last, revision) = (self.running.clone(), self.id);
        let new = self.take(deed, is_live, any)?;
        let old = last.line().expect("it has been read before");
        Ok(Transition::between(Line { revision, ..old }, new))
    }
}
