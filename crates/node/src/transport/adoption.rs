//! Keeps what a node learns of the others' [origins](Origins), and what they say of its own.

use std::sync::Arc;

use anyhow::{Result, ensure};
use arc_swap::ArcSwap;
use baton_files::disk::{DataDir, OriginsFile};
use baton_wire::{LinkState, Origins};

use super::Transport;
use crate::node::{Live, Node};

pub struct Adoption {
    /// The housekeeping thread saves it when it changes.
    origins: Live<Origins>,
}

impl Adoption {
    pub fn start(node: &Node, data: &DataDir) -> Self {
        let file = OriginsFile::new(&data.path, &node.line, node.id);
        let mut saved = Arc::new(file.load());
        let origins = Arc::new(ArcSwap::new(saved.clone()));
        let theirs = origins.clone();
        // A failure is tried again, and the disk's other users report it.
        let save = move || {
            let known = theirs.load_full();
            if known != saved && file.save(&known).is_ok() {
                saved = known;
            }
        };
        if node.line.predates_identities {
            node.housekeeping.add(save);
        }
        Self { origins }
    }

    pub fn origins(&self) -> Arc<Origins> {
        self.origins.load_full()
    }

    /// Fails once most other nodes have disowned our disk. One alone could be a thief's.
    pub fn follow(&self, Transport { endpoint, .. }: &Transport) -> Result<()> {
        let known = self.origins.load();
        if endpoint.first_met().count() > known.first_met.len() {
            let first_met = endpoint.first_met().collect();
            self.origins.store(Arc::new(Origins { ours: known.ours, first_met }));
        }
        let disowning = endpoint.links().filter(|&(_, state)| state == LinkState::Disowned);
        ensure!(
            2 * disowning.count() <= endpoint.links().count(),
            "the other nodes have known this one with another disk. This one was written by an \
             earlier release, and is another plant's, or an old image; give this node its own \
             data directory, or an empty one"
        );
        Ok(())
    }
}
