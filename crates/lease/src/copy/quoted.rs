//! When each gateway of a paired line was last quoted in a lease. A successor that cannot hear one gateway of
//! a pair learns from this whether that can have been commanded after the other.

use std::collections::BTreeMap;

use baton_model::{CopyId, Epoch, GatewayId, LocalTime, NodeId, Stamp, Voters};

use super::detector::Detector;
use crate::message::LastQuote;
use crate::outbox::Outbox;
use crate::{Lease, Message};

#[derive(Debug, Default)]
pub(super) struct Quoted(BTreeMap<GatewayId, Newest>);

#[derive(Clone, Copy, Debug)]
struct Newest {
    /// Every stamp that was quoted had been issued by then.
    issued_by: LocalTime,
    /// The last of them, if we are sure which that is.
    stamp: Option<Stamp>,
}

impl Quoted {
    /// For a voter that has forgotten what it signed until then.
    pub fn of_all(then: LocalTime, out: &Outbox) -> Self {
        let gateways = out.roster.gateway_ids().filter(|_| out.has_pairs);
        Self(gateways.map(|it| (it, Newest { issued_by: then, stamp: None })).collect())
    }

    pub fn of(&self, gateway: GatewayId) -> Option<LocalTime> {
        Some(self.0.get(&gateway)?.issued_by)
    }

    /// We have signed this lease.
    pub fn note(&mut self, now: LocalTime, lease: &Lease, detector: &Detector) {
        for &crate::Quote { gateway, stamp, .. } in &lease.quotes {
            let last = self.0.get(&gateway).copied();
            let same_life = last.and_then(|it| it.stamp).filter(|it| it.boot() == stamp.boot());
            if same_life.is_some_and(|last| !last.precedes(stamp)) {
                continue;
            }
            let issued_by = detector.issued_by(now, gateway, stamp);
            // Lives have no order, but one that we hear now is the last.
            let mut heard = detector.audible(now).map(|it| it.report.quote.stamp.boot());
            let is_last = same_life.is_some() || heard.any(|life| life == stamp.boot());
            let issued_by = last.map_or(issued_by, |last| last.issued_by.max(issued_by));
            self.0.insert(gateway, Newest { issued_by, stamp: is_last.then_some(stamp) });
        }
    }

    /// Adds what we know to a promise, if that is anything.
    pub fn add_to(&self, now: LocalTime, promise: Message) -> Message {
        let told = |(&gateway, it): (_, &Newest)| LastQuote {
            gateway,
            stamp: it.stamp,
            age: now - it.issued_by,
        };
        match promise {
            Message::Promise { epoch, signature, rival, leased, tenure } if !self.0.is_empty() => {
                let quotes = self.0.iter().map(told).collect();
                Message::PairedPromise { epoch, signature, rival, leased, tenure, quotes }
            }
            plain => plain,
        }
    }
}

/// What the promises that a claimant has been given say. Every lease has a signer among any majority's, so the
/// earliest will do, and a voter that has forgotten matters only if it is needed.
#[derive(Debug, Default)]
pub(super) struct Told {
    /// With the newest epoch that each has promised.
    by_voter: BTreeMap<CopyId, (Epoch, Quoted)>,
    /// For the leases that no voter has kept track of.
    pub untracked: Quoted,
}

impl Told {
    /// By when every stamp had been issued that a lease from before this epoch quotes.
    pub fn of(&self, epoch: Epoch, gateway: GatewayId, voters: Voters) -> Option<LocalTime> {
        let current = self.by_voter.iter().filter(|it| it.1.0 >= epoch);
        let least =
            voters.lowest_of_a_majority(current.map(|(&copy, it)| (copy, it.1.of(gateway))));
        // The voters may have changed since the election.
        let most = || self.by_voter.values().filter_map(|it| it.1.of(gateway)).max();
        least.unwrap_or_else(most).max(self.untracked.of(gateway))
    }

    /// Takes what a voter has added, and leaves the plain promise.
    pub fn take_from(
        &mut self,
        now: LocalTime,
        (from, message): (NodeId, Message),
        detector: &Detector,
        out: &Outbox,
    ) -> Message {
        let (message, quotes) = match message {
            Message::PairedPromise { epoch, signature, rival, leased, tenure, quotes } => {
                (Message::Promise { epoch, signature, rival, leased, tenure }, quotes)
            }
            other => (other, Vec::new()),
        };
        let (NodeId::Copy(voter), &Message::Promise { epoch, .. }) = (from, &message) else {
            return message;
        };
        let (newest, known) = self.by_voter.entry(voter).or_default();
        *newest = epoch.max(*newest);
        for LastQuote { gateway, stamp, age } in quotes {
            // What we have heard ourselves needs no allowance for the voter's clock.
            let by_hearing = stamp.map_or(now, |stamp| detector.issued_by(now, gateway, stamp));
            let told = by_hearing.min(now - out.timing.least_on_another_clock(age));
            let issued_by = known.of(gateway).map_or(told, |known| known.max(told));
            known.0.insert(gateway, Newest { issued_by, stamp: None });
        }
        message
    }
}
