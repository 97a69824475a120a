//! Reads what earlier releases wrote. The types here are those files' formats, so they must never change.

mod point_file;
mod records;
mod small_files;

use baton_model::{Foreign, Identity, Line, NodeId};
use serde::Deserialize;

pub use self::point_file::{PointFile, is_old_format};
#[cfg(test)]
pub use self::records::Action;
pub use self::records::{Batch, Entry, Loss, Name, Record, Reseeds};
pub use self::small_files::{EpochText, PositionsText, relabelled};

/// The node that wrote a file. The first releases named no plant, and did not list the line's nodes.
#[derive(Clone, Debug, Deserialize)]
pub struct Writer {
    line: String,
    node: String,
    identity: Option<Identity>,
    /// The copies' names and the gateways', each with commas between.
    members: Option<(String, String)>,
}

impl Writer {
    fn named(line: &str, node: &str) -> Self {
        Self { line: line.into(), node: node.into(), identity: None, members: None }
    }

    /// Whether it can be this node.
    fn check(&self, line: &Line, node: NodeId) -> Result<(), Foreign> {
        let name = format!("{}/{}", self.line, self.node);
        if (&*self.line, &*self.node) != (&*line.name, line.name_of(node)) {
            return Err(Foreign::Node(name));
        }
        if self.identity != line.identity && (self.identity.is_some() || !line.predates_identities)
        {
            return Err(Foreign::Plant(name));
        }
        let Some((copies, gateways)) = &self.members else { return Ok(()) };
        let ours = line.roster().node_ids().map(|node| line.name_of(node));
        if ours.eq(copies.split(',').chain(gateways.split(','))) {
            return Ok(());
        }
        let [copies, gateways] = [copies, gateways].map(|names| names.replace(',', ", "));
        Err(Foreign::Members { copies, gateways })
    }
}
