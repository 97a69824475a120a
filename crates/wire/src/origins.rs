//! Where each node's disk came from, on a line that is older than identities.
//!
//! Such a line must adopt disks that do not say whose they are. But each node has only one of those.
//! So the others remember what it first came with, and talk to it with no other adopted disk.

use std::collections::BTreeMap;

use baton_model::NodeId;
use serde::{Deserialize, Serialize};

/// How a node came by its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// All that it holds was written under the line's identity.
    #[default]
    Native,
    /// It held state with this digest, which named no identity.
    Adopted(u64),
}

/// What one node knows of the line's disks.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Origins {
    /// Of its own.
    pub ours: Origin,
    /// Of the one with which it first met each other node.
    pub first_met: BTreeMap<NodeId, Origin>,
}

impl Origin {
    /// Whether this cannot be the disk of a node that was first met with that one, or an image of it.
    pub(crate) fn contradicts(self, first_met: Option<Self>) -> bool {
        self != Self::Native && first_met.is_some_and(|first| first != self)
    }
}
