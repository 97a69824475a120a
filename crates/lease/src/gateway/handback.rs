//! When a gateway that may have co-signed for a survivor can obey a majority.
//!
//! The survivor may go on at another gateway for a lease after our last signature. Our own clock
//! cannot time that: a gateway's is allowed to be fast. A copy's is not, and each lease says when
//! it was asked for. So we wait until one copy's leases span that time, unless every gateway that
//! the token named shows that it has shut the survivor out.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{CopyId, Epoch, Gateways, Stamp};

use crate::{Lease, Quote};

#[derive(Debug)]
pub(super) struct Handback {
    pub token: Epoch,
    named: Gateways,
    /// We have co-signed nothing since.
    signed: Stamp,
    /// For each copy, when it first asked for a lease that quotes a later stamp of ours.
    first_asked: BTreeMap<CopyId, Stamp>,
}

impl Handback {
    pub fn new(token: Epoch, named: Gateways, signed: Stamp) -> Self {
        Self { token, named, signed, first_asked: BTreeMap::new() }
    }

    /// Whether a majority's lease shows that the survivor has stopped everywhere.
    pub fn is_over(&mut self, lease: &Lease, span: Duration) -> bool {
        // After a start we may know the token's round, and not its survivor.
        let is_fenced = |quote: &Quote| quote.fence >= self.token.rounds_later(1);
        if self.named.iter().all(|gateway| lease.quote_of(gateway).is_some_and(is_fenced)) {
            return true;
        }
        if !lease.quotes.iter().any(|quote| self.signed.precedes(quote.stamp)) {
            return false;
        }
        let first = self.first_asked.entry(lease.epoch.owner()).or_insert(lease.asked);
        if first.boot() != lease.asked.boot() {
            *first = lease.asked;
        }
        lease.asked.since(*first) >= Some(span)
    }
}
