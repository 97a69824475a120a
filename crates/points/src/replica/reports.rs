//! What we tell the gateways: log positions to remember, and incarnations to stay above.

use std::time::Duration;

use baton_model::{BootId, GatewayId, LocalTime};

use super::{Replica, TICK};
use crate::Standing;
use crate::message::Part;
use crate::outbox::Outbox;

/// How often gateways are told a position that has not changed, in case they missed it.
const REPORT_AGAIN: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Reported {
    at: LocalTime,
    position: u64,
    /// When the last save of a write began.
    saved_at: LocalTime,
}

impl Replica {
    pub(super) fn hear_gateway(&mut self, from: GatewayId, boot: BootId, is_for_us: bool) {
        if self.outbox.meet(from.into(), boot) || !is_for_us {
            self.report_to(from);
        }
    }

    pub(super) fn take_remembered(&mut self, from: GatewayId, remembered: &[u64]) {
        self.remember(remembered);
        self.catch_up.vouching[from.index()] = true;
    }

    pub(super) fn tick_reports(&mut self) {
        let position = self.log.synced_position();
        if self.standing < Standing::Serving
            || position != self.reported.position
            || self.now.local - self.reported.at >= REPORT_AGAIN
        {
            (self.reported.at, self.reported.position) = (self.now.local, position);
            for gateway in self.roster.gateway_ids() {
                if self.catch_up.vouching[gateway.index()] {
                    self.outbox.post(gateway, self.report_for(gateway));
                } else {
                    self.report_to(gateway);
                }
            }
        }
    }

    /// While writes follow each other, the ticks show that an image of our disk is old. After a pause,
    /// an image of any age would pass until the next tick, so the gateways hear when the writer does.
    pub(super) fn report_once_synced(&mut self, once_synced: &mut Outbox) {
        if self.pending.is_empty() {
            return;
        }
        let pause = self.now.local - std::mem::replace(&mut self.reported.saved_at, self.now.local);
        if pause >= TICK * 2 && self.is_caught_up() {
            let mut remembered = self.log.label.remembered.clone();
            remembered[self.me.index()] = self.log.label.position;
            for gateway in self.roster.gateway_ids() {
                once_synced.send(gateway, self.report_with(gateway, remembered.clone()));
            }
        }
    }

    pub(super) fn report_to(&mut self, gateway: GatewayId) {
        self.outbox.greet(gateway, self.report_for(gateway));
    }

    fn report_for(&self, gateway: GatewayId) -> Part {
        self.report_with(gateway, self.log.label.remembered.clone())
    }

    fn report_with(&self, gateway: GatewayId, remembered: Vec<u64>) -> Part {
        Part::Report {
            remembered,
            era: self.streams.era_of(gateway.index()),
            wants_answer: !self.catch_up.vouching[gateway.index()],
        }
    }
}
