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
            let last = self.leftovers.get(section);
            // A partner, or a fault that comes later, cannot take back that the outputs were seen safe.
            if last.is_some_and(|it| {
                has_let_go(it) && (it.revision, true) > (leftovers.revision, has_let_go(&leftovers))
            }) {
                return;
            }
            let is_news = last != Some(&leftovers);
            // Only a revision takes outputs away.
            let is_revised = leftovers.revision > RevisionId::OF_A_FILE.number;
            self.leftovers.insert(section.into(), leftovers);
            if is_news && is_revised {
                _ = self.keeper.send(self.leftovers.clone());
            }
        }
    }

    /// What this gateway, or its partner, has last said.
    pub fn last_leftovers(&self, line: &Line, of: NodeId) -> Option<Leftovers> {
        let NodeId::Gateway(gateway) = of else { return None };
        let section = line.roster().has(gateway).then(|| line.name_of(line.section_of(gateway)))?;
        Some(self.leftovers.get(section).cloned().unwrap_or_default())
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

fn has_let_go(word: &Leftovers) -> bool {
    word.owed.is_empty() && word.abandoned.is_empty()
}

/// Saves the words of those that will write nothing more, so that no partner does.
fn keep(path: &Path, mut words: BTreeMap<String, Leftovers>) -> io::Result<()> {
    words.retain(|_, it| it.owed.is_empty());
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
