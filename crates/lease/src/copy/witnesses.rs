//! How a starting copy learns the newest epoch from the gateways, when too few copies can tell it.
//!
//! It probes each gateway. Whatever it signed before its start quotes stamps from before the echo, so
//! a usable lease later, on that gateway's own clock, none of it can be obeyed there. Once that is so
//! at *every* gateway, each epoch that the copy helped to drive is at or below some fence. Those in
//! reach are not enough: one that is unheard may have obeyed a later epoch than all of them.

use baton_model::{Epoch, GatewayId, Gateways, LocalTime, Stamp};

use crate::outbox::Outbox;
use crate::{Message, Report};

#[derive(Debug)]
pub(super) struct Witnesses {
    /// An echo of an earlier probe may be older than our last vote.
    began: Stamp,
    next_probe: LocalTime,
    /// By gateway.
    words: Vec<Word>,
}

#[derive(Clone, Copy, Debug)]
enum Word {
    Unheard,
    /// It answered us at this time on its clock.
    Echoed(Stamp),
    /// It showed this fence a usable lease later.
    Given(Epoch),
}

impl Witnesses {
    pub fn new(now: LocalTime, out: &Outbox) -> Self {
        let words = vec![Word::Unheard; out.roster.gateways.into()];
        Self { began: out.stamp(now), next_probe: now, words }
    }

    pub fn probe(&mut self, now: LocalTime, out: &mut Outbox) {
        let is_unheard = |gateway: &GatewayId| matches!(self.words[gateway.index()], Word::Unheard);
        let unheard: Gateways = out.roster.gateway_ids().filter(is_unheard).collect();
        if !unheard.is_empty() && out.fires(now, &mut self.next_probe, out.timing.retry) {
            unheard.iter().for_each(|gateway| out.send(gateway, Message::Probe(out.stamp(now))));
        }
    }

    pub fn hear_echo(&mut self, from: GatewayId, asked: Stamp, answered: Stamp) {
        let is_ours = asked.boot() == self.began.boot() && !asked.precedes(self.began);
        if is_ours && let word @ Word::Unheard = &mut self.words[from.index()] {
            *word = Word::Echoed(answered);
        }
    }

    pub fn hear_report(&mut self, report: &Report, out: &Outbox) {
        let (word, stamp) = (&mut self.words[report.quote.gateway.index()], report.quote.stamp);
        let Word::Echoed(echoed) = *word else { return };
        if stamp.boot() != echoed.boot() {
            *word = Word::Unheard;
        } else if report.has_obeyed && stamp.since(echoed) >= Some(out.timing.usable_lease()) {
            *word = Word::Given(report.quote.fence);
        }
    }

    /// The highest fence, once every gateway has given its word.
    pub fn newest(&self) -> Option<Epoch> {
        self.words.iter().try_fold(Epoch::NONE, |newest, word| match word {
            Word::Given(fence) => Some(newest.max(*fence)),
            _ => None,
        })
    }
}
