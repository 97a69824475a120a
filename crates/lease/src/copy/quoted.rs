//! When each gateway of a paired line was last quoted in a lease. A successor that cannot hear one gateway of
//! a pair learns from this whether that can have been commanded after the other.

use std::collections::BTreeMap;

use baton_model::{CopyId, Epoch, GatewayId, LocalTime, NodeId, Stamp, Voters};

use super::detector::Detector;
use crate::message::LastQuote;
use crate::outbox::Outbox;
use crate::{Lease, LeaseId, Message};

#[derive(Debug, Default)]
pub(super) struct Quoted(BTreeMap<GatewayId, Newest>);

#[derive(Clone, Copy, Debug)]
pub(super) struct Newest {
    /// Every stamp that was quoted had been issued by then.
    pub issued_by: LocalTime,
    /// No later lease has quoted a new one.
    pub lease: LeaseId,
    /// The last of them, if we are sure which that is.
    stamp: Option<Stamp>,
}

impl Quoted {
    /// For a voter that has forgotten what it signed until then.
    pub fn of_all(then: LocalTime, out: &Outbox) -> Self {
        let gateways = out.roster.gateway_ids().filter(|_| out.has_pairs);
        let forgotten = Newest { issued_by: then, lease: LeaseId::UNKNOWN, stamp: None };
        Self(gateways.map(|it| (it, forgotten)).collect())
    }

    /// What we have forgotten came before the first lease that we are asked for since.
    fn bound_forgotten(&mut self, lease: &Lease) {
        let forgotten = self.0.values_mut().filter(|it| it.lease == LeaseId::UNKNOWN);
        forgotten.for_each(|it| it.lease = lease.id());
    }

    /// We have signed this lease.
    pub fn note(&mut self, now: LocalTime, lease: &Lease, detector: &Detector) {
        self.bound_forgotten(lease);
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
            let lease = last.map_or(lease.id(), |last| last.lease.max(lease.id()));
            self.0.insert(gateway, Newest { issued_by, lease, stamp: is_last.then_some(stamp) });
        }
    }

    /// Adds what we know to a promise, if that is anything.
    pub fn add_to(&self, now: LocalTime, promise: Message) -> Message {
        let told = |(&gateway, it): (_, &Newest)| LastQuote {
            gateway,
            stamp: it.stamp,
            lease: Some(it.lease).filter(|&it| it != LeaseId::UNKNOWN),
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
    /// A `bound` on every stamp that a lease from before this epoch quotes.
    pub fn of<T: Ord>(
        &self,
        epoch: Epoch,
        gateway: GatewayId,
        voters: Voters,
        bound: fn(&Newest) -> T,
    ) -> Option<T> {
        let of = |quoted: &Quoted| quoted.0.get(&gateway).map(bound);
        let current = self.by_voter.iter().filter(|it| it.1.0 >= epoch);
        let least = voters.lowest_of_a_majority(current.map(|(&copy, it)| (copy, of(&it.1))));
        // The voters may have changed since the election.
        let most = || self.by_voter.values().filter_map(|it| of(&it.1)).max();
        least.unwrap_or_else(most).max(of(&self.untracked))
    }

    /// Takes what a voter has added, and leaves the plain promise.
    pub fn take_from(
        &mut self,
        now: LocalTime,
        (from, message): (NodeId, Message),
        detector: &Detector,
        out: &Outbox,
    ) -> Message {
        if let Message::Renew { lease, .. } = &message {
            self.untracked.bound_forgotten(lease);
        }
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
        let is_newer = epoch > *newest;
        *newest = epoch.max(*newest);
        for LastQuote { gateway, stamp, lease, age } in quotes {
            // What we have heard ourselves needs no allowance for the voter's clock.
            let by_hearing = stamp.map_or(now, |stamp| detector.issued_by(now, gateway, stamp));
            let told = by_hearing.min(now - out.timing.least_on_another_clock(age));
            let (last, lease) = (known.0.get(&gateway), lease.unwrap_or(LeaseId::UNKNOWN));
            let issued_by = last.map_or(told, |last| last.issued_by.max(told));
            // A voter that had forgotten at an earlier election may know again.
            let lease = last.filter(|_| !is_newer).map_or(lease, |last| last.lease.max(lease));
            known.0.insert(gateway, Newest { issued_by, lease, stamp: None });
        }
        message
    }
}
