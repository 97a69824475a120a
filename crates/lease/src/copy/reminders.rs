//! What a copy does for starting gateways, which ask about tokens.
//!
//! A copy that has lost its disk may have been a survivor. Its peers cannot tell it so, since they
//! need never have heard of the token. So it vouches for nothing to a gateway until that gateway has
//! reminded it, and its ceiling stays marked until they all have.
//!
//! A copy whose disk is old cannot even tell. So a gateway that has nothing of its own takes the word
//! only of a life that has heard it at work.

use std::collections::BTreeMap;

use baton_model::{Epoch, GatewayId, Gateways, LocalTime, Now};

use super::Elector;
use crate::message::Memory;
use crate::{Message, Pass, PassError, Quote, Report, token};

/// The gateways that have told this life their fence, and the highest of those or of the claims that it has backed.
#[derive(Debug, Default)]
pub(super) struct Reminders {
    from: Gateways,
    /// Those that have reported a fence while at work, asked or not. One that needs an era is not at work yet.
    at_work: Gateways,
    /// For each, when we asked for the last lease of a majority's that it is known to have obeyed.
    leased_at: BTreeMap<GatewayId, LocalTime>,
    /// For each, when it last obeyed a majority, if its reports came at once.
    obeyed_at: BTreeMap<GatewayId, LocalTime>,
    newest: Epoch,
    newest_token: Epoch,
    next_ask: LocalTime,
}

impl Reminders {
    pub fn hear(&mut self, from: GatewayId, fence: Epoch) {
        self.from.insert(from);
        self.hear_at_work(from, fence);
    }

    pub fn hear_report(&mut self, now: LocalTime, report: &Report) {
        let Quote { gateway, fence, .. } = report.quote;
        if fence.is_token() {
            self.newest_token = self.newest_token.max(fence);
        }
        if report.ready && report.floor() == Epoch::NONE {
            self.hear_at_work(gateway, fence);
        }
        if let Some(idle) = report.idle.filter(|_| !fence.is_token()) {
            self.obeyed_at.insert(gateway, now - idle);
        }
    }

    /// We have backed this claim before we could promise it. Its fence may take a gateway, and so a token, to a new era.
    pub fn note_backed(&mut self, claim: Epoch) {
        self.newest = self.newest.max(claim);
    }

    /// The newest that has been a gateway's fence in our hearing.
    pub fn newest_token(&self) -> Epoch {
        self.newest_token
    }

    fn hear_at_work(&mut self, from: GatewayId, fence: Epoch) {
        self.at_work.insert(from);
        self.newest = self.newest.max(fence);
    }
}

impl Elector {
    /// Sends the arbiter's pass to its gateway, once.
    pub fn handle_pass(&mut self, now: Now, pass: Pass) -> Result<(), PassError> {
        if !pass.is_genuine(&self.out.line_name, &*self.out.notary) {
            return Err(PassError::Forged);
        }
        if !self.knows_life(pass.terms.gateway, pass.terms.stamp.boot()) {
            return Err(PassError::Restarted);
        }
        self.out.send(pass.terms.gateway, Message::Admit(Box::new(pass)));
        self.out.wake_at(now.local);
        Ok(())
    }

    /// The gateway has obeyed a command that we made at that time, in that epoch.
    pub fn handle_obeyed(&mut self, gateway: GatewayId, epoch: Epoch, made_at: LocalTime) {
        let term = self.role.term().filter(|term| term.epoch == epoch);
        if let Some(asked_at) = term.and_then(|term| term.asked_for_lease_held_at(made_at)) {
            self.reminders.leased_at.insert(gateway, asked_at);
        }
    }

    /// Only a voter may write a ceiling, so only a voter asks.
    pub(super) fn step_reminders(&mut self, now: LocalTime) {
        if self.role.voter().is_none() || !self.ceiling.is_marked() {
            return;
        }
        let Reminders { from, newest, next_ask, .. } = &mut self.reminders;
        let awaited = self.out.roster.gateway_ids().collect::<Gateways>().without(*from);
        if awaited.is_empty() {
            self.ceiling.unmark(*newest, &mut self.out);
        } else if self.out.fires(now, next_ask, self.out.timing.renew) {
            let asker = self.out.boot;
            awaited.iter().for_each(|gateway| self.out.send(gateway, Message::Recall { asker }));
        }
    }

    /// A survivor's ceiling covers its token. This is the least epoch above the last that opened a generation.
    pub(super) fn trace_of_generation(&self) -> Epoch {
        match self.ceiling.saved().unwrap_or_default().generation() {
            0 => Epoch::NONE,
            generation => Epoch::of_generation(generation).rounds_later(1),
        }
    }

    /// A voter's answer to a starting gateway.
    pub(super) fn memory_of_tokens(&self, now: LocalTime, asker: GatewayId) -> Memory {
        let trace = self.trace_of_generation();
        let mut newest = self.newest_epoch().max(self.reminders.newest);
        if trace.generation() > newest.generation() {
            newest = trace;
        }
        // An image that nobody finds old vouches too. So to hold one that was found against a gateway
        // with no sibling to turn to would not make its start certain, and would keep it dark.
        let is_doubted = self.ceiling.was_lost() || self.out.roster.gateways > 1;
        let may_have_forgotten =
            is_doubted && self.ceiling.is_marked() && !self.reminders.from.contains(asker);
        // To have taken a token since, it would have had to hold off first, and keep silent after.
        let timing = &self.out.timing;
        let too_short = timing.least_on_another_clock(token::hold_off(timing) + timing.lease);
        let is_recent = |&at: &LocalTime| now - at < too_short;
        if self.reminders.leased_at.get(&asker).is_some_and(is_recent) {
            Memory::JustDriven(newest)
        } else if may_have_forgotten {
            Memory::Incomplete(newest)
        } else if self.reminders.obeyed_at.get(&asker).is_some_and(is_recent) {
            Memory::JustSeenDriven(newest)
        } else if self.reminders.at_work.contains(asker) {
            Memory::Live(newest)
        } else {
            Memory::Restarted(newest)
        }
    }
}
