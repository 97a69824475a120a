//! Which lease last quoted each gateway of a paired line. A successor that cannot hear one gateway of a pair
//! learns from this whether that can have been commanded after the other.
//!
//! See `journal/decisions/a-silent-spare-is-left-out.md`.

use std::collections::BTreeMap;

use baton_model::{BootId, CopyId, Epoch, GatewayId, Gateways, NodeId, Voters};

use crate::message::{LastQuote, LastQuotes};
use crate::{Lease, LeaseId, Message};

/// Stands for the lives that forgotten leases may have quoted. Boot ids are drawn at random, so none has it.
const ANY_LIFE: BootId = BootId(0);

/// Whether a gateway has been quoted from some lease on, from the least doubt to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum QuotedSince {
    /// It has not. This rests on no clock.
    Never,
    /// A voter cannot say.
    Forgotten,
    /// A voter has signed this lease, for this life of it.
    In(LeaseId, BootId),
}

/// What one voter has signed.
#[derive(Debug, Default)]
pub(super) struct Quoted {
    last: BTreeMap<GatewayId, (LeaseId, BootId)>,
    /// Whether it knows nothing of the leases so far. No clock ends that, but only the next that it signs.
    has_forgotten: bool,
    /// The newest that it has heard of.
    pub token: Epoch,
}

impl Quoted {
    pub fn forgotten() -> Self {
        Self { has_forgotten: true, ..Self::default() }
    }

    /// What we have forgotten is older than this lease, and may have quoted any of these.
    pub fn bound_by(&mut self, lease: &Lease, gateways: Gateways) {
        if std::mem::take(&mut self.has_forgotten) {
            for it in gateways.iter() {
                self.raise(it, (lease.id(), ANY_LIFE));
            }
        }
    }

    /// We have signed this lease.
    pub fn note(&mut self, lease: &Lease, gateways: Gateways) {
        self.bound_by(lease, gateways);
        for it in lease.quotes.iter() {
            self.raise(it.gateway, (lease.id(), it.stamp.boot()));
        }
    }

    fn raise(&mut self, gateway: GatewayId, quote: (LeaseId, BootId)) {
        let last = self.last.entry(gateway).or_insert(quote);
        *last = quote.max(*last);
    }

    fn since(&self, gateway: GatewayId, first: Option<LeaseId>) -> QuotedSince {
        match self.last.get(&gateway) {
            Some(&(lease, ANY_LIFE)) if Some(lease) >= first => QuotedSince::Forgotten,
            Some(&(lease, life)) if Some(lease) >= first => QuotedSince::In(lease, life),
            _ if self.has_forgotten => QuotedSince::Forgotten,
            _ => QuotedSince::Never,
        }
    }

    /// Adds what we know to a promise, on a line that `has_pairs`.
    pub fn add_to(&self, promise: Message, has_pairs: bool) -> Message {
        let told = |(&gateway, &(lease, life))| LastQuote { gateway, lease, life };
        match promise {
            Message::Promise { epoch, signature, rival, leased, tenure } if has_pairs => {
                let quotes = LastQuotes {
                    known: self.last.iter().map(told).collect(),
                    has_forgotten: self.has_forgotten,
                    token: self.token,
                };
                Message::PairedPromise { epoch, signature, rival, leased, tenure, quotes }
            }
            plain => plain,
        }
    }
}

/// What the promises that a claimant has been given say. Every lease has a signer among any majority's, so the
/// least doubtful will do, and a voter that has forgotten matters only if it is needed.
#[derive(Debug, Default)]
pub(super) struct Told {
    /// With the newest epoch that each has promised.
    by_voter: BTreeMap<CopyId, (Epoch, Quoted)>,
    /// For the leases that no voter has kept track of.
    pub untracked: Quoted,
}

impl Told {
    /// Whether a lease from the `first` on, and from before this epoch, quotes a gateway.
    pub fn since(
        &self,
        epoch: Epoch,
        gateway: GatewayId,
        first: Option<LeaseId>,
        voters: Voters,
    ) -> QuotedSince {
        let of = |quoted: &Quoted| quoted.since(gateway, first);
        let current = self.by_voter.iter().filter(|it| it.1.0 >= epoch);
        let least = voters.lowest_of_a_majority(current.map(|(&copy, it)| (copy, of(&it.1))));
        // The voters may have changed since the election.
        let most = || self.by_voter.values().map(|it| of(&it.1)).fold(QuotedSince::Never, Ord::max);
        least.unwrap_or_else(most).max(of(&self.untracked))
    }

    pub fn newest_token(&self) -> Epoch {
        self.by_voter.values().map(|it| it.1.token).max().unwrap_or_default()
    }

    /// Takes what a voter has added, and leaves the plain promise.
    pub fn take_from(&mut self, from: NodeId, message: Message) -> Message {
        let (message, quotes) = match message {
            Message::PairedPromise { epoch, signature, rival, leased, tenure, quotes } => {
                (Message::Promise { epoch, signature, rival, leased, tenure }, quotes)
            }
            other => (other, LastQuotes::default()),
        };
        let (NodeId::Copy(voter), &Message::Promise { epoch, .. }) = (from, &message) else {
            return message;
        };
        let (newest, quoted) = self.by_voter.entry(voter).or_default();
        // A later promise bounds what its voter had forgotten at an earlier one.
        if epoch > std::mem::replace(newest, epoch.max(*newest)) {
            quoted.has_forgotten = false;
        }
        quoted.has_forgotten |= quotes.has_forgotten;
        for it in quotes.known.iter() {
            quoted.raise(it.gateway, (it.lease, it.life));
        }
        quoted.token = quoted.token.max(quotes.token);
        message
    }
}
