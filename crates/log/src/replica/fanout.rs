//! Which followers get entries at once. Each costs a wake-up and a sync, so that is a bare quorum unless it fails.
//!
//! See `journal/decisions/who-wakes-for-a-write.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use baton_model::{Copies, CopyId, LocalTime};

use super::progress::Progress;
use crate::node::{Node, TERM_OF_GRACE};

#[derive(Clone, Debug, Default)]
pub(super) struct Fanout {
    /// The last commit, and since when later entries have waited.
    waiting: Option<(u64, LocalTime)>,
    /// The entry whose commit is late, and the quorum that should have made it.
    late: Option<(u64, Copies)>,
    /// By copy: the last entry that had to be committed without it, and until when that counts against it.
    overtaken: BTreeMap<CopyId, (u64, LocalTime)>,
    /// Until then every follower gets entries at once.
    spreads_until: LocalTime,
}

impl Fanout {
    pub fn spread(&mut self, node: &Node) {
        self.spreads_until = node.now() + TERM_OF_GRACE;
    }

    pub fn choose(&mut self, node: &Node, followers: &[Progress]) -> Copies {
        let committed = node.history.committed().index();
        if let Some((index, quorum)) = self.late.take_if(|it| it.0 <= committed) {
            for copy in quorum.iter().filter(|&it| synced(node, followers, it) < Some(index)) {
                self.overtaken.insert(copy, (index, node.now() + TERM_OF_GRACE));
            }
        }
        let heard = followers.iter().filter(|it| !node.peers.is_lost(&node.timer, it.copy));
        let slow = self.slow(node, followers);
        let bare = bare_quorum(node, heard.clone(), slow);
        if self.is_commit_late(node) {
            self.late.get_or_insert((committed + 1, bare.unwrap_or_default().without(slow)));
            // Loss and delay strike any link, so no choice of followers would help.
            if !heard.clone().all(|it| it.may_be_lazy(node)) {
                self.spread(node);
            }
        }
        match bare {
            Some(bare) if self.late.is_none() && node.now() >= self.spreads_until => bare,
            _ => heard.map(|it| it.copy).collect(),
        }
    }

    /// Whether a datagram seems lost, or a disk slow. That may be our own.
    fn is_commit_late(&mut self, node: &Node) -> bool {
        let committed = node.history.committed().index();
        self.waiting.take_if(|it| it.0 < committed);
        committed < node.history.tip().index() && {
            let (_, since) = *self.waiting.get_or_insert((committed, node.now()));
            node.timer.has_come(since + node.peers.least_timeout() + node.saver.allowance())
        }
    }

    /// The copies that are not counted on. A slow disk thus delays one write a second, and a hung one only the first.
    fn slow(&mut self, node: &Node, followers: &[Progress]) -> Copies {
        self.overtaken.retain(|&copy, &mut (index, until)| {
            node.now() < until || synced(node, followers, copy) < Some(index)
        });
        self.overtaken.keys().copied().collect()
    }
}

fn synced(node: &Node, followers: &[Progress], copy: CopyId) -> Option<u64> {
    match copy == node.me.copy {
        true => node.saver.synced_in(node.label.joined).map(|it| it.index()),
        false => followers.iter().find(|it| it.copy == copy)?.synced(),
    }
}

/// Those whose clients or control wait for entries, and enough more for a quorum without the `slow`, if there is one.
fn bare_quorum<'a>(
    node: &Node,
    heard: impl Iterator<Item = &'a Progress> + Clone,
    slow: Copies,
) -> Option<Copies> {
    let is_waiting =
        |it: &&Progress| it.is_waiting() || node.holder == Some(it.copy) && !it.may_be_lazy(node);
    let mut eager: Copies = heard.clone().filter(is_waiting).map(|it| it.copy).collect();
    eager.insert(node.me.copy);
    let in_sync = node.in_sync();
    while !in_sync.is_quorum(node.roster(), eager.without(slow)) {
        let rest = heard
            .clone()
            .filter(|it| !eager.with(slow).contains(it.copy) && in_sync.contains(it.copy));
        let best = rest.min_by_key(|it| Reverse((it.rank(), node.holder == Some(it.copy))))?;
        eager.insert(best.copy);
    }
    Some(eager)
}
