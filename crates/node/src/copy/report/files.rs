//! Which nodes started from another file than this copy, though they talk to it.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Digests, Line, LocalTime, NodeId};

/// A copy is silent for longer than this after a start, so it has told the others before it can drive.
const TELL_EVERY: Duration = Duration::from_millis(500);

pub struct Files {
    ours: Digests,
    theirs: BTreeMap<NodeId, u64>,
    tell_at: LocalTime,
}

impl Files {
    pub fn new(line: &Line) -> Self {
        Self { ours: line.digests(), theirs: BTreeMap::new(), tell_at: LocalTime::default() }
    }

    /// Our digest, if it is time to tell the other copies.
    pub fn poll(&mut self, now: LocalTime) -> Option<u64> {
        (now >= self.tell_at).then(|| {
            self.tell_at = now + TELL_EVERY;
            self.ours.of_copy
        })
    }

    pub fn hear(&mut self, from: NodeId, digest: u64) {
        self.theirs.insert(from, digest);
    }

    pub fn differs(&self, node: NodeId) -> bool {
        let ours = match node {
            NodeId::Copy(_) => self.ours.of_copy,
            NodeId::Gateway(_) => self.ours.of_gateway,
        };
        self.theirs.get(&node).is_some_and(|&theirs| theirs != ours)
    }
}
