//! What a signature on a lease commits its signer to. This is the rule that keeps windows apart.

use std::time::Duration;

use baton_model::{BootId, Epoch, GatewayId, PatientTime};
use serde::{Deserialize, Serialize};

use crate::{Gateways, Lease};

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
    boot: BootId,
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
                && quote.is_some_and(|q| q.stamp.boot() == promise.boot && q.fence > self.epoch)
        };
        lease.epoch != self.epoch
            && self.open.iter().any(|promise| now < promise.until && !is_void(promise))
    }

    /// Records a signature on a lease that they do not forbid.
    pub fn make(&mut self, now: PatientTime, lease: &Lease, span: Duration) {
        assert!(lease.epoch >= self.epoch, "granted an epoch older than the last");
        let renews = lease.epoch == self.epoch;
        let is_replaced = |promise: &Promise| {
            lease.quote_of(promise.gateway).is_some_and(|q| q.stamp.boot() == promise.boot)
        };
        self.open.retain(|promise| renews && now < promise.until && !is_replaced(promise));
        self.open.extend(lease.quotes.iter().map(|quote| Promise {
            gateway: quote.gateway,
            boot: quote.stamp.boot(),
            until: now + span,
        }));
        self.epoch = lease.epoch;
    }
}
