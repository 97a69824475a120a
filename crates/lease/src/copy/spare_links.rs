//! Tries the links that only a takeover would use: a standby's, to the gateways and the other standbys.
//!
//! What it finds goes into the copy's status, and decides nothing. The gateways' reports wake a copy every
//! cycle, so it needs a timer only while a link is in doubt.

use std::collections::BTreeMap;

use baton_model::{CopyId, LocalTime, NodeId, Pings, Roster};

use super::detector::Detector;
use crate::Message;
use crate::outbox::Outbox;

#[derive(Debug)]
pub(super) struct SpareLinks {
    me: CopyId,
    links: BTreeMap<NodeId, Pings>,
}

impl SpareLinks {
    pub fn new(roster: Roster, me: CopyId, now: LocalTime) -> Self {
        let others = roster.node_ids().filter(|&node| node != me.into());
        Self { me, links: others.map(|node| (node, Pings::new(now))).collect() }
    }

    pub fn hear_pong(&mut self, now: LocalTime, from: NodeId) {
        self.links.entry(from).and_modify(|link| link.hear_pong(now));
    }

    pub fn step(
        &mut self,
        now: LocalTime,
        holder: Option<CopyId>,
        detector: &Detector,
        out: &mut Outbox,
    ) {
        for (&node, link) in &mut self.links {
            let used_at = match (holder, node) {
                _ if link.is_blocked() => None,
                // A takeover needs the network.
                (None, _) => Some(now),
                (Some(holder), NodeId::Gateway(gateway)) if holder == self.me => {
                    detector.last_heard(gateway).and_then(|heard| heard.heard_us_at)
                }
                // Renewals show whether the holder and a standby reach each other.
                (Some(holder), _) => (holder == self.me || node == holder.into()).then_some(now),
            };
            used_at.into_iter().for_each(|at| link.note_use(at));
            if link.poll(now) {
                out.send(node, Message::Ping);
            }
        }
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.links.values().filter_map(Pings::deadline).min()
    }

    /// The nodes that have stopped answering.
    pub fn blocked(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(|(_, link)| link.is_blocked()).map(|(&node, _)| node)
    }
}
