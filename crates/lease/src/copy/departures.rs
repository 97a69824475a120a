//! The gateways that obey an epoch no longer, though they show no later fence.
//!
//! A write of that epoch may still be on its way from them to a device, so another copy must wait for its grant. A
//! holder that succeeds itself need not, since the write is its own.

use std::collections::BTreeMap;

use baton_model::{BootId, CopyId, Epoch, GatewayId};

use super::detector::Detector;
use crate::Quote;
use crate::floor::FloorQuestion;
use crate::grants::Remainder;

#[derive(Debug, Default)]
pub(super) struct Departures {
    /// The fence that each has raised, and hides until a write has ended.
    hidden: BTreeMap<GatewayId, Quote>,
    /// The life of each that last asked for a floor, and the fence that it found on its disk.
    started: BTreeMap<GatewayId, (BootId, Epoch)>,
}

impl Departures {
    pub fn hear_hidden_fence(&mut self, quote: Quote) {
        self.hidden.insert(quote.gateway, quote);
    }

    pub fn hear_start(&mut self, question: FloorQuestion) {
        self.started.insert(question.gateway, (question.stamp.boot(), question.found));
    }
}

impl Detector {
    /// Whether this grant is no reason for that copy to wait.
    pub fn excuses(&self, claimant: CopyId, grant: &Remainder) -> bool {
        let (Departures { hidden, started }, life) = (&self.departures, grant.stamp.boot());
        let is_fenced = |it: &Quote| it.stamp.boot() == life && it.fence > grant.epoch;
        // A life's floor is above all that earlier ones found, so one that found its epoch came after it.
        let is_later = |&(other, found): &(BootId, Epoch)| other != life && found >= grant.epoch;
        // A new epoch may choose the other gateway of a pair, whose writes must not meet this one's.
        let is_single = self.last_heard(grant.gateway).is_some_and(|it| it.report.pair.is_none());
        let is_own = grant.epoch.owner() == claimant && !grant.epoch.is_token();
        let has_left = hidden.get(&grant.gateway).is_some_and(is_fenced)
            || started.get(&grant.gateway).is_some_and(is_later);
        is_own && is_single && has_left
    }
}
