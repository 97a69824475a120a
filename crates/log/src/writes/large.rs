//! A large request travels first, and gets its entry once the leader and a quorum have it.
//! So a stop seldom waits in the log behind a recipe.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use baton_model::{Copies, CopyId, LocalTime};
use baton_wire::{HEARTBEAT, Health};

use super::{Flight, LONGEST_WAIT, MOST_BYTES, longest_wait};
use crate::entry::{Entry, RequestId, size_of};
use crate::history::Run;
use crate::message::{Body, LARGE, LARGEST_WHOLE};
use crate::node::{CYCLE, Node, TERM_OF_GRACE};
use crate::timer::Sending;
use crate::{Mark, Request, State};

/// Beyond so many, the oldest that has been applied is dropped. A copy that lacks one fetches its whole entry.
const USUALLY_KEPT: usize = 128;
/// The others are not sent again once we have said that we hold them. Five copies cannot have more open.
const MOST_KEPT_BYTES: usize = 6 * MOST_BYTES;
/// A fetch names so many of them.
const MOST_NAMED: usize = 16;

/// The large requests that may soon have entries, and whether the links carry such things.
#[derive(Clone, Debug, Default)]
pub(crate) struct Large {
    /// Oldest first, each with its size.
    kept: VecDeque<(RequestId, Arc<Request>, LocalTime, usize)>,
    /// When each copy last showed that our long datagrams reach it.
    headway: BTreeMap<CopyId, LocalTime>,
    /// When we were first and last asked after a request that has not come, since any long datagram did.
    missed: Option<(LocalTime, LocalTime)>,
}

impl Large {
    pub fn note_headway(&mut self, now: LocalTime, at: CopyId) {
        self.headway.insert(at, now);
    }

    pub fn note_long_datagram(&mut self) {
        self.missed = None;
    }

    pub fn note_missing(&mut self, now: LocalTime) {
        let first = self.missed.filter(|it| now - it.1 <= HEARTBEAT * 2).map_or(now, |it| it.0);
        self.missed = Some((first, now));
    }

    /// For how long, since that time, short datagrams have told us of long ones that do not come.
    pub fn missed_for(&self, since: LocalTime) -> Duration {
        self.missed.map(|(first, last)| last - first.max(since)).unwrap_or_default()
    }

    /// Keeps the request, if one is given. Returns whether we hold it.
    pub fn keep(
        &mut self,
        now: LocalTime,
        state: &State,
        id: RequestId,
        request: Option<Arc<Request>>,
    ) -> bool {
        while self.kept.pop_front_if(|it| now - it.2 >= longest_wait(&it.1, it.3) * 4).is_some() {}
        if let Some(request) = request
            && self.fill(id, &None).is_none()
        {
            let size = size_of(&request);
            self.kept.push_back((id, request, now, size));
            self.make_room(state);
        }
        self.fill(id, &None).is_some()
    }

    fn make_room(&mut self, state: &State) {
        while let Some(excess) = self.kept.len().checked_sub(USUALLY_KEPT)
            && let Some(at) = self.kept.range(..excess).position(|it| state.is_over(it.0))
        {
            self.kept.remove(at);
        }
        while self.kept.len() > USUALLY_KEPT
            && self.kept.iter().map(|it| it.3).sum::<usize>() > MOST_KEPT_BYTES
        {
            self.kept.pop_front();
        }
    }

    /// Those that we are sure to hold for a while yet.
    pub fn newest(&self, now: LocalTime) -> Vec<RequestId> {
        let fresh = self.kept.iter().rev().take_while(|it| now - it.2 < LONGEST_WAIT * 2);
        fresh.map(|it| it.0).take(MOST_NAMED).collect()
    }

    /// These entries, as far as we have their requests.
    pub fn fill_in(&self, after: Mark, entries: &[Entry<Option<Arc<Request>>>]) -> Run {
        Run::new(after, entries.iter().map_while(|it| it.map(|id, sent| self.fill(id, sent))))
    }

    /// The request that was `sent`, or else the one that has come ahead.
    pub fn fill(&self, id: RequestId, sent: &Option<Arc<Request>>) -> Option<Arc<Request>> {
        sent.as_ref().or_else(|| self.kept.iter().rfind(|it| it.0 == id).map(|it| &it.1)).cloned()
    }
}

/// Our requests that have gone ahead, and have no entries yet. The rest wait here, where they cost nothing and can still
/// be refused. In the transport's queue they would pass for lost, and be sent by other ways too.
#[derive(Default)]
pub(super) struct Convoy(Vec<(usize, Flight)>);

impl Convoy {
    pub fn add(&mut self, size: usize, flight: Flight) {
        self.0.push((size, flight));
    }

    /// Whether a request of this size may set out, if a round trip carries a `window` of bytes. It waits for none that
    /// is far larger, since the transport lets it pass those.
    pub fn has_room(&self, size: usize, window: usize) -> bool {
        let bytes = |flight| -> usize {
            self.0.iter().filter(|it| it.0 <= size * 2 && it.1 == flight).map(|it| it.0).sum()
        };
        // One window travels while the next stands ready. An entry then takes up to three round trips to reach a follower.
        bytes(Flight::Waiting) < window * 2 + size && bytes(Flight::OnItsWay) < window * 3 + size
    }
}

/// Whether a request of this size must go ahead. A batch of a few datagrams need not, unless one of them may well be
/// lost, or keep a stop waiting.
pub(super) fn must_go_ahead(node: &Node, size: usize) -> bool {
    let Node { peers, timer, .. } = node;
    let is_poor =
        |copy| peers.links().link(copy).is_lossy(node.now()) && !peers.is_lost(timer, copy);
    size > LARGEST_WHOLE || size > LARGE && (peers.only_delays() || peers.others().any(is_poor))
}

/// Sends a request of ours to as few copies as make a quorum with the leader, or to all if it does not reach
/// one of those. Returns whether the leader and a quorum have it.
pub(super) fn spread(
    node: &mut Node,
    (id, request, begun): (RequestId, &Arc<Request>, LocalTime),
    leader: CopyId,
    mut holders: Copies,
    sending: Sending,
) -> bool {
    node.large.keep(node.timer.now.local, node.history.state(), id, Some(request.clone()));
    holders.insert(node.me.copy);
    let (in_sync, mut chosen) = (node.in_sync(), holders);
    chosen.insert(leader);
    if holders.contains(leader) && in_sync.is_quorum(node.roster(), holders) {
        return true;
    }
    let is_blocked = |node: &Node, copy| !holders.contains(copy) && is_blocked(node, copy, begun);
    let others = node.holder.into_iter().chain(node.peers.others());
    for copy in others.filter(|&it| in_sync.contains(it) && !node.peers.is_lost(&node.timer, it)) {
        let is_any_blocked = chosen.iter().any(|it| it != leader && is_blocked(node, it));
        if is_any_blocked || !in_sync.is_quorum(node.roster(), chosen) {
            chosen.insert(copy);
        }
    }
    for copy in chosen.without(holders).iter() {
        let body = Body::Large(id, Some(request.clone()));
        if copy == leader && is_blocked(node, copy) {
            node.peers.carry(copy, body.clone(), true);
        }
        node.peers.send(copy, body);
        if sending == Sending::Again {
            node.peers.ask(copy, Body::Large(id, None));
        }
    }
    false
}

/// Whether a request of that time should take another way to that copy. It would begin again, so one that has
/// partly arrived outwaits a spell of loss.
fn is_blocked(node: &Node, to: CopyId, begun: LocalTime) -> bool {
    let Node { peers, large, .. } = node;
    match large.headway.get(&to).filter(|&&at| at >= begun) {
        _ if peers.pace.has_queue() => peers.links().lateness(to) >= TERM_OF_GRACE,
        Some(&at) => node.now() - at >= TERM_OF_GRACE,
        None => peers.links().health(node.now(), to) == Health::Down || is_overdue(node, begun),
    }
}

/// Whether chance would by now have let some of a request through.
pub(super) fn is_overdue(node: &Node, begun: LocalTime) -> bool {
    node.now() - begun >= CYCLE + node.peers.least_timeout() * 6
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::Content;
    use crate::history::History;
    use crate::{Operation, View};

    #[test]
    fn a_request_that_waits_for_its_entry_is_kept_however_many_overtake_it() {
        let mut history = History::new(State::first(baton_model::example(3).roster(), []).into());
        let (mut large, view) = (Large::default(), View::default());
        let id = |copy, serial| RequestId { copy: CopyId(copy), life: view, serial };
        let request = Arc::new(Request::from(Operation::Confirm(Vec::new())));
        large.keep(LocalTime::default(), history.state(), id(0, 1), Some(request.clone()));
        for serial in 1..=1_000 {
            let (id, request) = (id(1, serial), request.clone());
            large.keep(LocalTime::default(), history.state(), id, Some(request.clone()));
            let content = Content::Request { id, oldest_open: serial, request };
            history.append(Entry { view, time: 0, content });
            history.commit_toward(serial);
        }
        assert!(large.fill(id(0, 1), &None).is_some());
        assert_eq!(large.kept.len(), USUALLY_KEPT + 1);
    }
}
