//! A gateway's fence, on disk.

use std::io;
use std::path::{Path, PathBuf};

use baton_model::{Epoch, Foreign, Line, NodeId, Owner};

use super::checked;

const FENCE: &str = "fence";

/// A file that holds one epoch, and says whose it is.
#[derive(Clone, Debug)]
pub struct EpochFile {
    path: PathBuf,
    owner: Owner,
}

impl EpochFile {
    /// The file of `node`, in its data directory.
    pub fn new(data: &Path, line: &Line, node: NodeId) -> Self {
        Self::at(data.join(FENCE), line, node)
    }

    /// A file of the same kind under another name.
    pub fn at(path: PathBuf, line: &Line, node: NodeId) -> Self {
        Self { path, owner: Owner::of(line, node) }
    }

    /// Where it lies.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The saved epoch, or `None` if it has been lost.
    pub fn load(&self) -> Option<Epoch> {
        self.parse(&checked::read(&self.path)?)
    }

    /// The epoch in a [text](Self::text) of ours.
    pub fn parse(&self, text: &str) -> Option<Epoch> {
        let (writer, epoch) = split(text)?;
        self.accept(writer).is_ok().then_some(epoch)
    }

    /// Replaces the epoch, and syncs it.
    pub fn save(&self, epoch: Epoch) -> io::Result<()> {
        checked::replace(&self.path, &self.text(epoch))
    }

    /// The same, if the last change to the file was a save that we saw succeed. Every gateway does
    /// this at a takeover, and new files would hold up the writes that share their disks.
    pub fn save_again(&self, epoch: Epoch) -> io::Result<()> {
        checked::overwrite(&self.path, &self.text(epoch))
    }

    /// What it says. Every epoch takes the same room.
    pub fn text(&self, Epoch(epoch): Epoch) -> String {
        format!("{} {epoch:020}", self.owner)
    }

    /// Checks that no other node keeps its fence there.
    pub fn check_owner(&self) -> Result<(), Foreign> {
        let text = checked::read(&self.path).unwrap_or_default();
        split(&text).map_or(Ok(()), |(writer, _)| self.accept(writer))
    }

    fn accept(&self, writer: &str) -> Result<(), Foreign> {
        self.owner.accept(&Owner::parse(writer)?)
    }
}

fn split(text: &str) -> Option<(&str, Epoch)> {
    let (owner, epoch) = text.rsplit_once(' ')?;
    let epoch = Epoch(epoch.parse().ok()?);
    (epoch < Epoch::of_generation(Epoch::LAST_GENERATION + 1)).then_some((owner, epoch))
}
