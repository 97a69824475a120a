//! Whole states on their way to a copy that is too far behind to catch up step by step.

use std::collections::BTreeMap;

use baton_control::Patch;
use baton_model::{BootId, GatewayId, LocalTime, NodeId};
use baton_wire::{Courier, Packet};
use serde::{Deserialize, Serialize};

use crate::{Message, StateId};

/// One state, whole.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub gateway: GatewayId,
    pub id: StateId,
    /// To the blank state.
    pub patch: Patch,
}

/// One node's snapshots, to and from its peers. Only a piece that was lost is sent again.
#[derive(Debug)]
pub(crate) struct Transfers {
    boot: BootId,
    courier: Courier<GatewayId>,
    lives: BTreeMap<NodeId, BootId>,
}

impl Transfers {
    pub fn new(boot: BootId) -> Self {
        Self { boot, courier: Courier::default(), lives: BTreeMap::new() }
    }

    /// Begins to send a snapshot, unless one for that gateway is on its way.
    pub fn send(
        &mut self,
        now: LocalTime,
        to: NodeId,
        of: GatewayId,
        snapshot: impl FnOnce() -> Snapshot,
    ) {
        let encode = || postcard::to_stdvec(&snapshot()).expect("our types encode");
        self.courier.send(now, to, of, encode);
    }

    /// Takes a packet, and returns the snapshot that it completes.
    pub fn handle_packet(
        &mut self,
        now: LocalTime,
        (from, life): (NodeId, BootId),
        packet: Packet,
    ) -> Option<Snapshot> {
        if self.lives.insert(from, life).is_some_and(|last| last != life) {
            self.courier.forget_received(from);
        }
        postcard::from_bytes(&self.courier.handle_packet(now, from, packet)?).ok()
    }

    /// The messages that are due.
    pub fn poll(&mut self, now: LocalTime) -> impl Iterator<Item = (NodeId, Message)> {
        self.courier.handle_timeout(now);
        let packets = std::iter::from_fn({
            let courier = &mut self.courier;
            move || courier.poll_packet(now)
        });
        let boot = self.boot;
        packets.map(move |(to, packet)| (to, Message::Packet(boot, packet)))
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.courier.deadline()
    }
}
