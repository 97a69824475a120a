//! States on their way between a gateway and a holder, when they are too large for a command.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_control::Patch;
use baton_lease::Report;
use baton_model::{BootId, Epoch, LocalTime, NodeId};
use baton_wire::{Packet, Patience, ReliableTransport};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Message, StateId};

/// Whatever a peer says of the network, no piece is sent more often than this.
const LEAST_PATIENCE: Duration = Duration::from_millis(2);

/// On a slow network that loses, a burst is shorter than the response timeout, and must not cost all of it.
const TRIES_PER_TIMEOUT: u32 = 2;

/// One state, whole.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub id: StateId,
    /// To the blank state.
    pub patch: Patch,
}

/// Output waits for a state, so a piece of one is sent again as soon as that gateway's scan would be.
pub(crate) fn patience(report: &Report, in_flight_for: Duration, cycle: Duration) -> Patience {
    let wait = report.response_timeout.max(in_flight_for).max(LEAST_PATIENCE);
    match report.is_slow(cycle) {
        true if in_flight_for.is_zero() => Patience::Fixed(wait / TRIES_PER_TIMEOUT),
        true => Patience::Fixed(wait),
        false => Patience::Short(wait),
    }
}

/// One node's snapshots, to and from its peers. Only a piece that was lost is sent again.
#[derive(Debug)]
pub(crate) struct Transfers {
    boot: BootId,
    /// A state that is wanted again under another fence is sent again.
    reliable: ReliableTransport<(Epoch, StateId)>,
    lives: BTreeMap<NodeId, BootId>,
}

impl Transfers {
    pub fn new(boot: BootId) -> Self {
        Self { boot, reliable: ReliableTransport::default(), lives: BTreeMap::new() }
    }

    /// Begins to send a snapshot, in place of any other to that peer, unless it is on its way.
    pub fn send<T: Serialize>(
        &mut self,
        now: LocalTime,
        (to, fence): (NodeId, Epoch),
        id: StateId,
        patience: Patience,
        snapshot: impl FnOnce() -> T,
    ) {
        self.reliable.set_patience(patience);
        self.reliable.cancel_everywhere(|&(under, _)| under < fence);
        self.reliable.cancel(to, |&other| other != (fence, id));
        let encode = || postcard::to_stdvec(&snapshot()).expect("our types encode");
        self.reliable.send(now, to, (fence, id), encode);
    }

    /// Whether a snapshot has arrived, once it is no longer on its way.
    pub fn has_arrived(&self, (to, fence): (NodeId, Epoch), id: StateId) -> Option<bool> {
        let subject = &(fence, id);
        (!self.reliable.is_sending(to, subject)).then(|| self.reliable.has_in_hand(to, subject))
    }

    /// How many of a snapshot's first pieces have arrived, while it is on its way.
    pub fn headway(&self, (to, fence): (NodeId, Epoch), id: StateId) -> Option<u32> {
        self.reliable.headway(to, &(fence, id))
    }

    /// Whether a snapshot is on its way, and none of it had to wait for a receipt.
    pub fn went_at_once(&self, (to, fence): (NodeId, Epoch), id: StateId) -> bool {
        self.reliable.fits_the_window(to, &(fence, id))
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
        postcard::from_bytes(&self.reliable.handle_packet(now, from, packet)?).ok()
    }

    /// The messages that are due.
    pub fn poll(&mut self, now: LocalTime) -> impl Iterator<Item = (NodeId, Message)> {
        self.reliable.handle_timeout(now);
        let packets = std::iter::from_fn({
            let reliable = &mut self.reliable;
            move || reliable.poll_packet(now)
        });
        let boot = self.boot;
        packets.map(move |(to, packet)| (to, Message::Packet(boot, packet)))
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.reliable.deadline()
    }
}
