//! The nodes' numbers. Leases know nothing of revisions, so these cannot be positions in one.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};

/// An epoch has three bits for its owner. Two neighbouring revisions have this many copies at most.
const OF_COPIES: u8 = 7;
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

    /// Newcomers sit down before anyone leaves, so two neighbouring revisions never differ over a seat.
    pub fn given_to<'a>(&self, members: impl Iterator<Item = &'a String>) -> Self {
        let Self { taken: mut leaving, mut free } = self.clone();
        let taken = BTreeMap::from_iter(members.map(|name| {
            let seat = leaving.remove(name).or_else(|| free.pop_front());
            (name.clone(), seat.expect("the nodes of two neighbouring revisions fit together"))
        }));
        free.extend(leaving.into_values());
        Self { taken, free }
    }
}
