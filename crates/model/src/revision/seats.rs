//! The nodes' numbers. Leases know nothing of revisions, so these cannot be positions in one.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

const OF_COPIES: u8 = crate::Roster::MOST_COPIES as u8;
/// A set of gateways has a bit for each.
const OF_GATEWAYS: u8 = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seats {
    taken: BTreeMap<String, u8>,
    /// The one that has been free for longest comes first.
    free: VecDeque<u8>,
}

impl Seats {
    pub fn of_copies() -> Self {
        Self { taken: BTreeMap::new(), free: (0..OF_COPIES).collect() }
    }

    pub fn of_gateways() -> Self {
        Self { taken: BTreeMap::new(), free: (0..OF_GATEWAYS).collect() }
    }

    pub fn of(&self, node: &str) -> Option<u8> {
        self.taken.get(node).copied()
    }

    /// The seat of a node, which gets one if it has none.
    pub fn give(&mut self, node: &str) -> u8 {
        let free =
            || self.free.pop_front().expect("the nodes of two neighbouring files fit together");
        *self.taken.entry(node.into()).or_insert_with(free)
    }

    pub fn given_to<'a>(mut self, nodes: impl Iterator<Item = &'a String>) -> Self {
        for it in nodes {
            self.give(it);
        }
        self
    }

    /// Frees those of all other nodes.
    pub fn keep_for(&mut self, stays: impl Fn(&str) -> bool) {
        self.free.extend(self.taken.extract_if(.., |name, _| !stays(name)).map(|it| it.1));
    }
}
