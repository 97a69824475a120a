//! A copy's ceiling or a gateway's fence, on disk.

use std::io;
use std::path::{Path, PathBuf};

use baton_model::{Epoch, Foreign, Line, NodeId, Owner};

use super::checked;
use super::place::Place;

const CEILING: &str = "ceiling";
const FENCE: &str = "fence";

/// A file that holds one epoch, and says whose it is.
#[derive(Clone, Debug)]
pub struct EpochFile {
    path: PathBuf,
    owner: Owner,
    place: Place,
}

impl EpochFile {
    /// The file of `node`, in its data directory.
    pub fn new(data: &Path, line: &Line, node: NodeId) -> Self {
        // A ceiling is trusted with the point log beside it, so it is saved nowhere else. A fence is
        // saved wherever it can be.
        let (name, place) = match node {
            NodeId::Copy(_) => (CEILING, Place::of(data)),
            NodeId::Gateway(_) => (FENCE, Place::default()),
        };
        Self { path: data.join(name), owner: Owner::of(line, node), place }
    }

    /// Where it lies.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The saved epoch, or `None` if it has been lost.
    pub fn load(&self) -> Option<Epoch> {
        read(&self.path).filter(|(writer, _)| self.accept(writer).is_ok()).map(|(_, epoch)| epoch)
    }

    /// Replaces the epoch, and syncs it.
    pub fn save(&self, epoch: Epoch) -> io::Result<()> {
        self.place.check()?;
        checked::replace(&self.path, &self.text(epoch))
    }

    /// The same, if the last change to the file was a save that we saw succeed. Every gateway does
    /// this at a takeover, and new files would hold up the writes that share their disks.
    pub fn save_again(&self, epoch: Epoch) -> io::Result<()> {
        self.place.check()?;
        checked::overwrite(&self.path, &self.text(epoch))
    }

    /// What it says. Every epoch takes the same room.
    pub fn text(&self, Epoch(epoch): Epoch) -> String {
        format!("{} {epoch:020}", self.owner)
    }

    /// Removes the file, and syncs that.
    pub fn remove(&self) -> io::Result<()> {
        self.place.check()?;
        checked::remove(&self.path)
    }

    /// Checks that no other node, of either kind, keeps its epoch in the same directory.
    pub fn check_owner(&self) -> Result<(), Foreign> {
        let found = [CEILING, FENCE].map(|name| read(&self.path.with_file_name(name)));
        found.into_iter().flatten().try_for_each(|(writer, _)| self.accept(&writer))
    }

    fn accept(&self, writer: &str) -> Result<(), Foreign> {
        self.owner.accept(&Owner::parse(writer)?)
    }
}

fn read(path: &Path) -> Option<(String, Epoch)> {
    let text = checked::read(path)?;
    let (owner, epoch) = text.rsplit_once(' ')?;
    let epoch = Epoch(epoch.parse().ok()?);
    (epoch < Epoch::of_generation(Epoch::LAST_GENERATION + 1)).then(|| (owner.to_owned(), epoch))
}
