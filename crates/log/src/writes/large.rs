//! A request that does not fit a datagram travels first, and gets its entry once the leader and a quorum have it.
//! So a stop seldom waits in the log behind a recipe.

use std::collections::VecDeque;
use std::sync::Arc;

use baton_model::{Copies, CopyId, LocalTime};

use super::LONGEST_WAIT;
use crate::entry::{Entry, RequestId};
use crate::history::Run;
use crate::message::Body;
use crate::node::{Node, TERM_OF_GRACE};
use crate::timer::Sending;
use crate::{Mark, Request};

/// Beyond so many the oldest is dropped. A copy that lacks one fetches its whole entry.
const MOST_KEPT: usize = 128;
/// A fetch names so many of them.
const MOST_NAMED: usize = 16;

/// The large requests that may soon have entries, oldest first.
#[derive(Clone, Debug, Default)]
pub(crate) struct Large(VecDeque<(RequestId, Arc<Request>, LocalTime)>);

impl Large {
    /// Keeps the request, if one is given. Returns whether we hold it.
    pub fn keep(&mut self, now: LocalTime, id: RequestId, request: Option<Arc<Request>>) -> bool {
        self.0.retain(|&(.., kept_at)| now - kept_at < LONGEST_WAIT * 4);
        if let Some(request) = request.filter(|_| self.fill(id, &None).is_none()) {
            if self.0.len() == MOST_KEPT {
                self.0.pop_front();
            }
            self.0.push_back((id, request, now));
        }
        self.fill(id, &None).is_some()
    }

    /// Those that we are sure to hold for a while yet.
    pub fn newest(&self, now: LocalTime) -> Vec<RequestId> {
        let fresh = self.0.iter().rev().take_while(|it| now - it.2 < LONGEST_WAIT * 2);
        fresh.map(|it| it.0).take(MOST_NAMED).collect()
    }

    /// These entries, as far as we have their requests.
    pub fn fill_in(&self, after: Mark, entries: &[Entry<Option<Arc<Request>>>]) -> Run {
        Run::new(after, entries.iter().map_while(|it| it.map(|id, sent| self.fill(id, sent))))
    }

    /// The request that was `sent`, or else the one that has come ahead.
    pub fn fill(&self, id: RequestId, sent: &Option<Arc<Request>>) -> Option<Arc<Request>> {
        sent.as_ref().or_else(|| self.0.iter().find(|it| it.0 == id).map(|it| &it.1)).cloned()
    }
}

/// Sends a request of ours to as few copies as make a quorum with the leader. Returns whether those have it.
pub(super) fn spread(
    node: &mut Node,
    (id, request): (RequestId, &Arc<Request>),
    leader: CopyId,
    mut holders: Copies,
    sending: Sending,
) -> bool {
    node.large.keep(node.timer.now.local, id, Some(request.clone()));
    holders.insert(node.me.copy);
    let (in_sync, mut chosen) = (node.in_sync(), holders);
    chosen.insert(leader);
    for copy in
        node.holder.into_iter().chain(node.peers.others()).filter(|&it| in_sync.contains(it))
    {
        if !in_sync.is_quorum(node.roster(), chosen) && !node.peers.is_lost(&node.timer, copy) {
            chosen.insert(copy);
        }
    }
    for copy in chosen.without(holders).iter() {
        // It would begin again by another way, so it outwaits a spell of loss.
        let is_cut = node.peers.links().lateness(copy) >= TERM_OF_GRACE
            && !node.peers.is_lost(&node.timer, copy);
        node.peers.carry(copy, Body::Large(id, Some(request.clone())), is_cut);
        if sending == Sending::Again {
            node.peers.ask(copy, Body::Large(id, None));
        }
    }
    chosen == holders && in_sync.is_quorum(node.roster(), holders)
}
