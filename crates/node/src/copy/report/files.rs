//! Which nodes run another file or revision than this copy, though they talk to it.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{Line, LocalTime, NodeId};

use crate::transport::Running;

/// A copy is silent for longer than this after a start, so it has told the others before it can drive.
const TELL_EVERY: Duration = Duration::from_millis(500);

pub struct Files {
    /// As a copy, and as a gateway.
    ours: [Running; 2],
    theirs: BTreeMap<NodeId, Running>,
    tell_at: LocalTime,
}

impl Files {
    pub fn new(line: &Line) -> Self {
        Self { ours: Running::of(line), theirs: BTreeMap::new(), tell_at: LocalTime::default() }
    }

    /// Our digest, if it is time to tell the other copies.
    pub fn poll(&mut self, now: LocalTime) -> Option<Running> {
        (now >= self.tell_at).then(|| {
            self.tell_at = now + TELL_EVERY;
            self.ours[0]
        })
    }

    pub fn hear(&mut self, from: NodeId, digest: Running) {
        self.theirs.insert(from, digest);
    }

    pub fn revise(&mut self, ours: [Running; 2]) {
        (self.ours, self.tell_at) = (ours, LocalTime::default());
    }

    pub fn revision_of(&self, node: NodeId) -> Option<u64> {
        Some(self.theirs.get(&node)?.revision)
    }

    pub fn differs(&self, node: NodeId) -> bool {
        let ours = match node {
            NodeId::Copy(_) => self.ours[0],
            NodeId::Gateway(_) => self.ours[1],
        };
        self.theirs.get(&node).is_some_and(|&theirs| theirs != ours)
    }
}
