//! When a gateway that may have co-signed for a survivor can obey a majority.
//!
//! The survivor may go on at another gateway for a lease after our last signature. Our own clock
//! cannot time that: a gateway's is allowed to be fast. A copy's is not. So we wait until the holder has
//! known a later stamp of ours for that long, unless every gateway that the token named shows that it has
//! shut the survivor out.

use baton_model::{Epoch, Gateways, Stamp};

use crate::{Proof, Quote};

#[derive(Debug)]
pub(super) struct Handback {
    pub token: Epoch,
    named: Gateways,
    /// We have co-signed nothing since.
    signed: Stamp,
}

impl Handback {
    pub fn new(token: Epoch, named: Gateways, signed: Stamp) -> Self {
        Self { token, named, signed }
    }

    /// Whether a majority's command shows that the survivor has stopped everywhere.
    pub fn is_over(&self, proof: &Proof) -> bool {
        // After a start we may know the token's round, and not its survivor.
        let is_fenced = |quote: &Quote| quote.fence >= self.token.rounds_later(1);
        let lease = &proof.certificate.body;
        self.named.iter().all(|gateway| lease.quote_of(gateway).is_some_and(is_fenced))
            || proof.aged.is_some_and(|aged| self.signed.precedes(aged))
    }
}
