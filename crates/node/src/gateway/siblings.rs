//! Tries the links between gateways, which are needed only when one restarts or the holder is late.

use baton_lease::Message::{Ping, Pong};
use baton_line::Message;
use baton_model::{BootId, GatewayId, Gateways, LocalTime, NodeId, Roster};
use baton_os::random;
use baton_wire::LinkTable;

use crate::transport::Transport;

/// An answer proves a link both ways, so each gateway tries only those that come after it.
pub struct Siblings {
    boot: BootId,
    links: LinkTable<GatewayId>,
}

impl Siblings {
    pub fn new(roster: Roster, me: GatewayId, now: LocalTime) -> Self {
        let later = roster.gateway_ids().filter(|&it| it > me);
        Self { boot: BootId(random::number()), links: LinkTable::with_heartbeats(now, later) }
    }

    pub fn revise(&mut self, roster: Roster, me: GatewayId, now: LocalTime) {
        self.links.change_peers(now, roster.gateway_ids().filter(|&it| it > me), |_| true);
    }

    pub fn hear(&mut self, now: LocalTime, from: NodeId, message: &Message) {
        if let (NodeId::Gateway(sibling), &Message::Lease(Pong(heartbeat))) = (from, message) {
            self.links.note_heartbeat(now, self.boot, sibling, heartbeat);
        }
    }

    /// Sends the heartbeats that are due.
    pub fn ping(&mut self, now: LocalTime, transport: &mut Transport) {
        for (sibling, heartbeat) in self.links.poll_heartbeats(now, self.boot) {
            transport.send(now, sibling.into(), &Message::Lease(Ping(heartbeat)));
        }
    }

    /// Those that have stopped answering, if only at full size.
    pub fn blocked(&self, now: LocalTime) -> Gateways {
        self.links.blocked(now).chain(self.links.narrow()).collect()
    }
}
