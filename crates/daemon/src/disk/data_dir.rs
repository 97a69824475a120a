//! Whose a data directory is.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use baton_model::{Epoch, Line, NodeId};

use super::{EpochFile, checked};

const IDENTITY: &str = "identity";

/// A node's data directory.
pub struct DataDir;

impl DataDir {
    /// Makes the directory of a node whose line has never run.
    pub fn mark_as_member(path: &Path, line: &Line, node: NodeId) -> Result<()> {
        let mark = || {
            fs::create_dir(path)?;
            EpochFile::of(node, path).save(Epoch::NONE)?;
            checked::replace(&path.join(IDENTITY), &format!("{}/{}", line.name, line.name_of(node)))
        };
        mark().with_context(|| format!("cannot create the data directory {}", path.display()))
    }
}
