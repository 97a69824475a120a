//! A copy's ceiling or a gateway's fence, on disk.

use std::io;
use std::path::{Path, PathBuf};

use baton_model::{Epoch, Foreign, Line, NodeId, Owner};

use super::place::Place;
use super::{checked, fence_copy, seal};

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
        // saved wherever it can be, since that also raises its second copy.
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
        let saved = self.read_ours(&self.path)?;
        let copied = self.second_copy().and_then(|path| self.read_ours(&path));
        Some(saved.max(copied.unwrap_or_default()))
    }

    fn read_ours(&self, path: &Path) -> Option<Epoch> {
        read(path).filter(|(writer, _)| self.accept(writer).is_ok()).map(|(_, epoch)| epoch)
    }

    fn second_copy(&self) -> Option<PathBuf> {
        self.is_fence().then(|| fence_copy::place_for(&self.path, &self.owner))?
    }

    /// Whether the file may have come from a backup. An image of a whole disk leaves no such sign.
    pub fn looks_restored(&self) -> bool {
        checked::was_put_back(&self.path)
    }

    /// Whether this is a fence that was last written in this boot of the machine, and not put back since.
    pub fn is_sealed(&self) -> bool {
        seal::is_intact(&self.path)
    }

    /// A copy's old disk is found out by other means.
    fn is_fence(&self) -> bool {
        self.path.ends_with(FENCE)
    }

    fn note_written(&self, epoch: Epoch) {
        if self.is_fence() {
            seal::renew(&self.path);
        }
        if epoch > Epoch::NONE
            && let Some(path) = self.second_copy()
        {
            let _ = checked::write_unsynced(&path, &self.text(epoch));
        }
    }

    /// Replaces the epoch, and syncs it.
    pub fn save(&self, epoch: Epoch) -> io::Result<()> {
        self.place.check()?;
        checked::replace_and(&self.path, &self.text(epoch), || self.note_written(epoch))
    }

    /// The same, if the last change to the file was a save that we saw succeed. Every gateway does
    /// this at a takeover, and new files would hold up the writes that share their disks.
    pub fn save_again(&self, epoch: Epoch) -> io::Result<()> {
        self.place.check()?;
        checked::overwrite(&self.path, &self.text(epoch), || self.note_written(epoch))
    }

    /// Every epoch takes the same room.
    fn text(&self, Epoch(epoch): Epoch) -> String {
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
