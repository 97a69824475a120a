//! A copy's ceiling or a gateway's fence, on disk.

use std::io;
use std::path::{Path, PathBuf};

use baton_model::{Epoch, NodeId};

use super::checked;

/// A file that holds one epoch.
#[derive(Clone, Debug)]
pub struct EpochFile(PathBuf);

impl EpochFile {
    pub fn of(node: NodeId, data: &Path) -> Self {
        Self(data.join(match node {
            NodeId::Copy(_) => "ceiling",
            NodeId::Gateway(_) => "fence",
        }))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The saved epoch, or `None` if it has been lost.
    pub fn load(&self) -> Option<Epoch> {
        checked::read(&self.0)?.parse().ok().map(Epoch)
    }

    pub fn save(&self, epoch: Epoch) -> io::Result<()> {
        checked::replace(&self.0, &epoch.to_string())
    }
}
