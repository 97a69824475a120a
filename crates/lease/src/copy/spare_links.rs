//! Tries the links that only a takeover would use: a standby's, to the gateways and the other standbys.
//!
//! What it finds goes into the copy's status, and decides nothing. It sets no timer, since the
//! gateways' reports wake a standby every cycle.

use std::collections::BTreeMap;

use baton_model::{CopyId, LocalTime, NodeId, Roster};

use crate::outbox::Outbox;
use crate::{Message, figures};

#[derive(Debug)]
pub(super) struct SpareLinks {
    me: CopyId,
    links: BTreeMap<NodeId, Link>,
}

#[derive(Clone, Copy, Debug)]
struct Link {
    /// When it last answered, or was not expected to.
    sound_at: LocalTime,
    pinged_at: LocalTime,
    is_blocked: bool,
}

impl SpareLinks {
    pub fn new(roster: Roster, me: CopyId, now: LocalTime) -> Self {
        let link = Link { sound_at: now, pinged_at: now, is_blocked: false };
        let others = roster.node_ids().filter(|&node| node != me.into());
        Self { me, links: others.map(|node| (node, link)).collect() }
    }

    pub fn hear_pong(&mut self, now: LocalTime, from: NodeId) {
        if let Some(link) = self.links.get_mut(&from) {
            (link.sound_at, link.is_blocked) = (now, false);
        }
    }

    /// A holder's links prove themselves by use, and while there is no holder a takeover needs the
    /// network. Only a link that has been found blocked is tried even then, until it answers.
    pub fn step(&mut self, now: LocalTime, holder: Option<CopyId>, out: &mut Outbox) {
        for (&node, link) in &mut self.links {
            let is_spare = holder.is_some_and(|holder| holder != self.me && node != holder.into());
            if !is_spare && !link.is_blocked {
                link.sound_at = now;
            } else if link.is_ping_due(now) {
                link.pinged_at = now;
                out.send(node, Message::Ping);
            }
            link.is_blocked = now - link.sound_at >= figures::BLOCKED_AFTER;
        }
    }

    /// The nodes that have stopped answering.
    pub fn blocked(&self) -> impl Iterator<Item = NodeId> {
        self.links.iter().filter(|(_, link)| link.is_blocked).map(|(&node, _)| node)
    }
}

impl Link {
    fn is_ping_due(&self, now: LocalTime) -> bool {
        let is_in_doubt = !self.is_blocked && now - self.sound_at >= figures::PONG_IS_MISSED_AFTER;
        now - self.pinged_at >= if is_in_doubt { figures::PING_AGAIN } else { figures::PING_EVERY }
    }
}
