//! Which nodes run another file or revision than this copy, though they talk to it, and what gateways have left of earlier ones.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::mpsc;
use std::time::Duration;

use baton_api::{Leftovers, Wait};
use baton_files::disk::checked;
use baton_model::{Line, LocalTime, NodeId, RevisionId};
use baton_os::threads;

use crate::transport::Running;

/// A copy is silent for longer than this after a start, so it has told the others before it can drive.
const TELL_EVERY: Duration = Duration::from_millis(500);

pub struct Files {
    /// As a copy, and as a gateway.
    ours: [Running; 2],
    theirs: BTreeMap<NodeId, Running>,
    /// By the name of the section.
    pub leftovers: BTreeMap<String, Leftovers>,
    /// To the disk, since a gateway that has let go may be dead when the next life is asked.
    keeper: mpsc::Sender<BTreeMap<String, Leftovers>>,
    tell_at: LocalTime,
}

impl Files {
    pub fn open(line: &Line, data: &Path) -> io::Result<Self> {
        let (path, (keeper, words)) = (data.join("leftovers"), mpsc::channel());
        let kept = checked::read(&path).and_then(|it| serde_json::from_str(&it).ok());
        threads::spawn("leftovers", move || {
            while let Ok(first) = words.recv() {
                if let Err(error) = keep(&path, words.try_iter().last().unwrap_or(first)) {
                    tracing::warn!(
                        "cannot note which outputs the gateways have let go of: {error}"
                    );
                }
            }
        })?;
        let (theirs, tell_at) = Default::default();
        Ok(Self {
            ours: Running::of(line),
            theirs,
            leftovers: kept.unwrap_or_default(),
            keeper,
            tell_at,
        })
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
            let section = line.name_of(line.section_of(gateway));
            let is_news = self.leftovers.get(section) != Some(&leftovers);
            // Only a revision takes outputs away.
            let is_revised = leftovers.revision > RevisionId::OF_A_FILE.number;
            self.leftovers.insert(section.into(), leftovers);
            if is_news && is_revised {
                _ = self.keeper.send(self.leftovers.clone());
            }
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

/// Saves the words of those that have let go of everything, which are never taken back.
fn keep(path: &Path, mut words: BTreeMap<String, Leftovers>) -> io::Result<()> {
    words.retain(|_, it| it.owed.is_empty() && it.abandoned.is_empty());
    checked::replace(path, &serde_json::to_string(&words)?)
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
