//! What a signature on a lease commits its signer to. This is the rule that keeps windows apart.

use baton_model::{Epoch, GatewayId, Gateways, PatientTime, Stamp};
use serde::{Deserialize, Serialize};

use crate::{Lease, Quote};

/// A signer's promises to grant no epoch later than the last one it granted.
#[derive(Debug, Default)]
pub(crate) struct Promises {
    epoch: Epoch,
    open: Vec<Promise>,
}

/// One life of one gateway may be obeying the epoch until then.
#[derive(Debug)]
struct Promise {
    gateway: GatewayId,
    /// The newest of its stamps that we have signed for.
    stamp: Stamp,
    until: PatientTime,
}

/// What, besides time, releases a promise. Either is safe, so a claimant may choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Release {
    /// Nothing.
    ExpiryOnly,
    /// A quote in which that gateway, in that life, shows a higher fence.
    Fence,
}

impl Promises {
    /// The gateways for which a promise stands.
    pub fn bound(&self, now: PatientTime) -> Gateways {
        self.open.iter().filter(|promise| now < promise.until).map(|p| p.gateway).collect()
    }

    /// Whether some gateway might still obey an epoch older than this lease's.
    pub fn forbid(&self, now: PatientTime, lease: &Lease, release: Release) -> bool {
        let is_void = |promise: &Promise| {
            let quote = lease.quote_of(promise.gateway);
            release == Release::Fence
                && quote.is_some_and(|q| promise.is_about(q) && q.fence > self.epoch)
        };
        lease.epoch != self.epoch
            && self.open.iter().any(|promise| now < promise.until && !is_void(promise))
    }

    /// Records a signature on a lease that they do not forbid. `until` says by when a quote's
    /// gateway will surely have stopped obeying it.
    pub fn make(&mut self, now: PatientTime, lease: &Lease, until: impl Fn(&Quote) -> PatientTime) {
        assert!(lease.epoch >= self.epoch, "granted an epoch older than the last");
        self.open.retain(|promise| lease.epoch == self.epoch && now < promise.until);
        for quote in &lease.quotes {
            let promise =
                Promise { gateway: quote.gateway, stamp: quote.stamp, until: until(quote) };
            match self.open.iter_mut().find(|open| open.is_about(quote)) {
                Some(open) if open.stamp.precedes(quote.stamp) => *open = promise,
                // A lease counts from its stamp, so a dead gateway's last one binds us only once.
                Some(_) => {}
                None => self.open.push(promise),
            }
        }
        self.epoch = lease.epoch;
    }
}

impl Promise {
    /// Whether the quote is from the same life of the same gateway.
    fn is_about(&self, quote: &Quote) -> bool {
        quote.gateway == self.gateway && quote.stamp.boot() == self.stamp.boot()
    }
}
