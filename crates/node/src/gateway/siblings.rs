//! Tries the links between gateways, which are needed only when one restarts or the holder is late.

use std::collections::BTreeMap;

use baton_line::Message;
use baton_model::{GatewayId, Gateways, LocalTime, NodeId, Pings, Roster};

use crate::transport::Transport;

/// An answer proves a link both ways, so each gateway pings only those that come after it.
pub struct Siblings(BTreeMap<GatewayId, Pings>);

impl Siblings {
    pub fn new(roster: Roster, me: GatewayId, now: LocalTime) -> Self {
        Self(roster.gateway_ids().filter(|&it| it > me).map(|it| (it, Pings::new(now))).collect())
    }

    pub fn hear(&mut self, now: LocalTime, from: NodeId, message: &Message) {
        if let (NodeId::Gateway(from), Message::Lease(baton_lease::Message::Pong)) = (from, message)
        {
            self.0.entry(from).and_modify(|pings| pings.hear_pong(now));
        }
    }

    /// Sends the pings that are due.
    pub fn ping(&mut self, now: LocalTime, transport: &mut Transport) {
        for (&sibling, pings) in &mut self.0 {
            if pings.poll(now) {
                transport.send(now, sibling.into(), &Message::Lease(baton_lease::Message::Ping));
            }
        }
    }

    /// Those that have stopped answering.
    pub fn blocked(&self) -> Gateways {
        self.0.iter().filter(|(_, pings)| pings.is_blocked()).map(|(&sibling, _)| sibling).collect()
    }
}
