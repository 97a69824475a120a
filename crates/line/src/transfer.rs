//! States on their way between a gateway and a holder, when they are too large for a command.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_control::Patch;
use baton_model::{BootId, Epoch, LocalTime, NodeId, RevisionId};
use baton_wire::{Outlook, Packet, ReliableTransport};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Message, StateId};

/// On a link that loses, so many bytes of a state are repeated on suspicion alone: a short state costs no more
/// than a poll. Only where a takeover has no round trip to spare is more worth the risk of a queue.
const BLIND_BYTES: (usize, usize) = (1_024, 6 * 1_024);

/// How to send a state over a link whose answers take `timeout`. It `is_far` if even quick ones take a cycle.
pub(crate) fn outlook(timeout: Duration, is_lossy: bool, is_far: bool) -> Outlook {
    let blind_bytes = if is_far { BLIND_BYTES.1 } else { BLIND_BYTES.0 };
    let (blind_bytes, blind_after_loss) =
        if is_lossy { (blind_bytes, BLIND_BYTES.1) } else { (0, 0) };
    Outlook { timeout, blind_bytes, blind_after_loss }
}

/// One state, whole.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub id: StateId,
    pub revision: RevisionId,
    /// To the blank state.
    pub patch: Patch,
}

/// One node's snapshots, to and from its peers. Only a piece that was lost is sent again.
#[derive(Debug)]
pub(crate) struct Transfers {
    boot: BootId,
    /// A state that is wanted again under another fence, or after a change of revision, is sent again.
    reliable: ReliableTransport<(Epoch, StateId, u64)>,
    revisions: u64,
    lives: BTreeMap<NodeId, BootId>,
}

impl Transfers {
    pub fn new(boot: BootId) -> Self {
        Self { boot, reliable: ReliableTransport::default(), revisions: 0, lives: BTreeMap::new() }
    }

    /// Begins to send a snapshot, in place of any other to that peer, unless it is on its way.
    pub fn send<T: Serialize>(
        &mut self,
        now: LocalTime,
        (to, fence): (NodeId, Epoch),
        id: StateId,
        outlook: Outlook,
        snapshot: impl FnOnce() -> T,
    ) {
        self.reliable.expect(outlook);
        self.reliable.cancel_everywhere(|&(under, ..)| under < fence);
        self.reliable.cancel(to, |&other| other != (fence, id, self.revisions));
        let encode = || postcard::to_stdvec(&snapshot()).expect("our types encode");
        self.reliable.send(now, to, (fence, id, self.revisions), encode);
    }

    /// What is on its way is of an earlier revision, though it has the name of a state that may be wanted.
    pub fn revise(&mut self) {
        self.revisions += 1;
        self.reliable.cancel_everywhere(|_| true);
    }

    /// That peer lacked a snapshot when it had a message that we sent at this time.
    pub fn note_lack(&mut self, (to, fence): (NodeId, Epoch), id: StateId, sent: LocalTime) {
        self.reliable.note_lack(to, &(fence, id, self.revisions), sent);
    }

    /// Whether a snapshot has arrived, once it is no longer on its way.
    pub fn has_arrived(&self, (to, fence): (NodeId, Epoch), id: StateId) -> Option<bool> {
        let subject = &(fence, id, self.revisions);
        (!self.reliable.is_sending(to, subject)).then(|| self.reliable.has_in_hand(to, subject))
    }

    /// How many of a snapshot's first pieces have arrived, while it is on its way.
    pub fn headway(&self, (to, fence): (NodeId, Epoch), id: StateId) -> Option<u32> {
        self.reliable.headway(to, &(fence, id, self.revisions))
    }

    /// Takes a packet, and returns the snapshot that it completes.
    pub fn handle_packet<T: DeserializeOwned>(
        &mut self,
        now: LocalTime,
        (from, life): (NodeId, BootId),
        packet: Packet,
    ) -> Option<T> {
        // What we send is never for an earlier life of its peer: it has another fence or another name.
        if self.lives.insert(from, life).is_some_and(|last| last != life) {
            self.reliable.forget_received(from);
        }
        postcard::from_bytes(&self.reliable.handle_packet(now, from, packet, None)?).ok()
    }

    /// The messages that are due.
    pub fn poll(&mut self, now: LocalTime) -> impl Iterator<Item = (NodeId, Message)> {
        self.reliable.handle_timeout(now);
        let packets = std::iter::from_fn({
            let reliable = &mut self.reliable;
            move || reliable.poll_packet(now, None)
        });
        let boot = self.boot;
        packets.map(move |(to, packet)| (to, Message::Packet(boot, packet)))
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.reliable.deadline()
    }
}
