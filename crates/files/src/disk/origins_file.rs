//! Where a node's disk came from, and the others'. Only a line that is older than identities keeps this.

use std::io;
use std::path::{Path, PathBuf};

use baton_model::{Foreign, Line, NodeId, Owner};
use baton_wire::{Origin, Origins};

use super::checked;

const NAME: &str = "origins";
const NATIVE: &str = "native";

/// A file with the origin of each node's disk, by the node's name.
#[derive(Clone, Debug)]
pub struct OriginsFile {
    path: PathBuf,
    owner: Owner,
    us: NodeId,
    names: Vec<(NodeId, String)>,
}

impl OriginsFile {
    /// The file of `us`, in its data directory.
    pub fn new(data: &Path, line: &Line, us: NodeId) -> Self {
        let names = line.roster().node_ids().map(|node| (node, line.name_of(node).to_owned()));
        Self { path: data.join(NAME), owner: Owner::of(line, us), us, names: names.collect() }
    }

    /// What it holds, which is nothing if it is missing or damaged.
    pub fn load(&self) -> Origins {
        let text = checked::read(&self.path).unwrap_or_default();
        let entry = |entry: &str| {
            let (name, origin) = entry.split_once('=')?;
            let &(node, _) = self.names.iter().find(|(_, known)| known == name)?;
            match origin {
                NATIVE => Some((node, Origin::Native)),
                digest => Some((node, Origin::Adopted(u64::from_str_radix(digest, 16).ok()?))),
            }
        };
        let first_met = text.split(' ').filter_map(entry).collect();
        let mut origins = Origins { first_met, ..Origins::default() };
        origins.ours = origins.first_met.remove(&self.us).unwrap_or_default();
        origins
    }

    /// Replaces it, and syncs it.
    pub fn save(&self, Origins { ours, first_met }: &Origins) -> io::Result<()> {
        let entries = self.names.iter().filter_map(|(node, name)| {
            Some(match if *node == self.us { ours } else { first_met.get(node)? } {
                Origin::Native => format!("{name}={NATIVE}"),
                Origin::Adopted(digest) => format!("{name}={digest:016x}"),
            })
        });
        checked::replace(
            &self.path,
            &format!("{} {}", self.owner, Vec::from_iter(entries).join(" ")),
        )
    }

    /// Checks that the file, if there is one, is this node's.
    pub(super) fn check_owner(&self) -> Result<(), Foreign> {
        let text = checked::read(&self.path).unwrap_or_default();
        text.split_once(' ').map_or(Ok(()), |(word, _)| self.owner.accept(&Owner::parse(word)?))
    }
}
