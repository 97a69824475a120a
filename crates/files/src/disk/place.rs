//! The directory that a node found at its start. Another may be put in its place, or mounted over it.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_points::lies_at;

/// The default is content with whatever lies at a path.
#[derive(Clone, Debug, Default)]
pub struct Place(Option<(Arc<File>, PathBuf)>);

impl Place {
    pub fn of(directory: &Path) -> Self {
        Self(File::open(directory).ok().map(|found| (Arc::new(found), directory.into())))
    }

    pub fn check(&self) -> io::Result<()> {
        if self.0.as_ref().is_some_and(|(found, path)| !lies_at(found, path)) {
            let problem = "the data directory has been moved or replaced; restart this node";
            return Err(io::Error::other(problem));
        }
        Ok(())
    }
}
