//! Which copies a client's write goes to first: a thrifty quorum, of just enough for a majority.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use baton_model::{Copies, CopyId, LocalTime};

use super::context::Context;
use crate::Standing;

#[derive(Clone, Debug, Default)]
pub(super) struct Quorums {
    /// When each copy last helped to complete a majority for a write of ours.
    helped: BTreeMap<CopyId, LocalTime>,
}

impl Quorums {
    pub fn note_help(&mut self, now: LocalTime, from: CopyId) {
        self.helped.insert(from, now);
    }

    pub fn forget(&mut self, peer: CopyId) {
        self.helped.remove(&peer);
    }

    /// The fewest peers that make a majority with us, of those that answered soonest last time.
    /// The `silent` come last, or a write would wait for a dead one twice.
    pub fn choose(&self, cx: &Context, silent: Copies) -> Copies {
        let able = cx.peers_in_reach().filter(|&(_, standing)| standing > Standing::CatchingUp);
        let mut able: Vec<_> = able.map(|(copy, _)| copy).collect();
        // Until one has proved quicker, each copy leans on those after it, which spreads the work.
        able.sort_by_key(|&copy| {
            (silent.contains(copy), Reverse(self.helped.get(&copy).copied()), copy < cx.me)
        });
        let quorum = cx.line.members.complete(Copies::default().with(cx.me), able);
        quorum.filter(|_| cx.log.error().is_none()).unwrap_or_else(|| cx.others().collect())
    }
}
