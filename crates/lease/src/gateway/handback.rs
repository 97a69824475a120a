//! When a gateway that may have co-signed for a survivor can obey a majority. Any that starts may have, and forgotten.
//!
//! The survivor may go on at another gateway for a lease after our last signature. Our own clock
//! cannot time that: a gateway's is allowed to be fast. A copy's is not. So we wait until the holder has
//! known a later stamp of ours for that long, unless every gateway that the token may have named shows that it has
//! shut the survivor out.

use baton_model::{Gateways, Stamp};

use crate::{Proof, Quote};

#[derive(Debug)]
pub(super) struct Handback {
    named: Gateways,
    /// We have co-signed nothing at or after this.
    since: Stamp,
}

impl Handback {
    pub fn new(named: Gateways, since: Stamp) -> Self {
        Self { named, since }
    }

    /// Whether a majority's command, which is above our fence and our floor, shows that the survivor has stopped everywhere.
    pub fn is_over(&self, proof: &Proof) -> bool {
        let lease = &proof.certificate.body;
        let is_fenced = |quote: &Quote| quote.fence == lease.epoch;
        self.named.iter().all(|gateway| lease.quote_of(gateway).is_some_and(is_fenced))
            || proof.aged.is_some_and(|aged| aged == self.since || self.since.precedes(aged))
    }
}
