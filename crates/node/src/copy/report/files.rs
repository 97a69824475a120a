//! Which nodes run another file or revision than this copy, though they talk to it, and what gateways have left of earlier ones.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_api::{Leftovers, Wait};
use baton_model::{Line, LocalTime, NodeId};

use crate::transport::Running;

/// A copy is silent for longer than this after a start, so it has told the others before it can drive.
const TELL_EVERY: Duration = Duration::from_millis(500);

pub struct Files {
    /// As a copy, and as a gateway.
    ours: [Running; 2],
    theirs: BTreeMap<NodeId, Running>,
    /// By the name of the section.
    pub leftovers: BTreeMap<String, Leftovers>,
    tell_at: LocalTime,
}

impl Files {
    pub fn new(line: &Line) -> Self {
        let (theirs, leftovers, tell_at) = Default::default();
        Self { ours: Running::of(line), theirs, leftovers, tell_at }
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

    pub fn hear_leftovers(&mut self, line: &Line, from: NodeId, leftovers: Leftovers) {
        if let NodeId::Gateway(gateway) = from
            && line.roster().has(gateway)
        {
            self.leftovers.retain(|name, _| line.node_named(name).is_some());
            self.leftovers.insert(line.name_of(line.section_of(gateway)).into(), leftovers);
        }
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

pub fn wait_for_change_of_nodes(line: &Line) -> Option<Wait> {
    let idle = line.roster().copies.without(line.roster().voters.new);
    let idle =
        String::from_iter(idle.iter().map(|it| format!(", and {} has no vote", line.name_of(it))));
    line.membership.is_half_changed.then(|| Wait {
        reason: format!("a change of the line's nodes is not finished{idle}"),
        remedy: "start any new nodes, and run its `baton apply` or `baton replace` again".into(),
    })
}
