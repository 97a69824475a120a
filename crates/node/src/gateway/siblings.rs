//! Tries the links between gateways, which are needed only when one restarts or the holder is late.

use std::collections::BTreeMap;

use baton_line::Message;
use baton_model::{GatewayId, Gateways, LocalTime, NodeId, Pings, Roster};

use crate::transport::{LongPings, Transport};

/// An answer proves a link both ways, so each gateway pings only those that come after it.
pub struct Siblings {
    pings: BTreeMap<NodeId, Pings>,
    long_pings: LongPings<NodeId>,
}

impl Siblings {
    pub fn new(roster: Roster, me: GatewayId, now: LocalTime) -> Self {
        let later = || roster.gateway_ids().filter(|&it| it > me).map(NodeId::from);
        Self {
            pings: later().map(|sibling| (sibling, Pings::new(now))).collect(),
            long_pings: LongPings::new(now, later()),
        }
    }

    /// Takes any message, and gives what to send back. That is also how a copy's long ping is answered.
    pub fn reply_to(&mut self, now: LocalTime, from: NodeId, message: &Message) -> Option<Message> {
        if matches!(message, Message::Lease(baton_lease::Message::Pong)) {
            self.pings.entry(from).and_modify(|pings| pings.hear_pong(now));
        }
        self.long_pings.reply_to(now, from, message)
    }

    /// Sends the pings that are due.
    pub fn ping(&mut self, now: LocalTime, transport: &mut Transport) {
        for (&sibling, pings) in &mut self.pings {
            if pings.poll(now) {
                transport.send(now, sibling, &Message::Lease(baton_lease::Message::Ping));
            }
        }
    }

    /// Those that have stopped answering, if only the long pings.
    pub fn blocked(&self) -> Gateways {
        let blocked = self.pings.iter().filter(|(_, pings)| pings.is_blocked()).map(|(&it, _)| it);
        let gateway = |node| if let NodeId::Gateway(it) = node { Some(it) } else { None };
        blocked.chain(self.long_pings.narrow()).filter_map(gateway).collect()
    }
}
