//! Keeps the table of links true for those that nothing uses: a standby's, which a takeover would need.
//!
//! A gateway that rests sends its report with its answer, and otherwise none.

use std::time::Duration;

use baton_model::{Epoch, LocalTime, NodeId, Now};

use super::Elector;
use crate::Message;

/// Copies that start together send their heartbeats so far apart, and not in one burst.
pub(super) const STAGGER: Duration = Duration::from_millis(100);

impl Elector {
    pub(super) fn step_heartbeats(&mut self, clocks @ Now { local: now, .. }: Now) {
        let holder = self.held_epoch(clocks).map(Epoch::owner);
        let room = self.room(now);
        for node in self.out.roster.node_ids().filter(|&node| node != self.me.into()) {
            let link = self.out.links.link_mut(node);
            match (holder, node) {
                _ if room.is_narrow && room.is_needed => link.hold_heartbeats(now),
                _ if link.is_blocked(now) => {}
                // A takeover needs the network.
                (None, _) => link.put_off_heartbeats(now),
                (Some(holder), NodeId::Gateway(gateway)) if holder == self.me => {
                    let heard = self.detector.last_heard(gateway);
                    if let Some(at) = heard.and_then(|it| it.heard_us_at) {
                        link.note_use(at);
                    }
                }
                _ => {}
            }
        }
        for (node, heartbeat) in self.out.links.poll_heartbeats(now, self.out.boot) {
            if let NodeId::Gateway(gateway) = node
                && holder != Some(self.me)
            {
                self.detector.expect_an_answer(now, gateway);
            }
            self.out.send(node, Message::Ping(heartbeat));
        }
    }

    /// A gateway that rests may have died since, and that must be known before anything is decided.
    pub(super) fn wake_the_gateways(&mut self, now: LocalTime) {
        let resting = self.detector.resting(now);
        if resting.is_empty() {
            return;
        }
        let is_troubled = self.role.starting().is_some()
            || self.role.campaign().is_some()
            || self.detector.has_a_grievance(now)
            || self.misses_the_relay(now);
        let retry = self.out.timing.retry;
        if is_troubled && self.out.fires(now, &mut self.next_waking, retry) {
            for gateway in resting.iter() {
                self.detector.expect_an_answer(now, gateway);
                let asked = self.out.links.link(gateway).asked_at();
                if self.detector.is_worth_a_probe(now, gateway, asked) {
                    self.out.ask(now, gateway, Message::Probe);
                }
            }
        }
    }
}
