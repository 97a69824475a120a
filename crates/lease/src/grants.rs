//! What a signature on a lease commits its signer to. This is the rule that keeps windows apart.
//!
//! See `journal/decisions/votes-ahead-of-the-fence.md`.

use std::time::Duration;

use baton_model::{Epoch, GatewayId, Gateways, PatientTime, Stamp};
use serde::{Deserialize, Serialize};

use crate::{Lease, Quote};

/// A signer's grants: on its word, no later epoch shall drive while an earlier one may.
#[derive(Debug, Default)]
pub(crate) struct Grants {
    open: Vec<Grant>,
}

/// One life of one gateway may be obeying the epoch until then.
#[derive(Debug)]
struct Grant {
    epoch: Epoch,
    gateway: GatewayId,
    /// The newest of its stamps that we have signed for.
    stamp: Stamp,
    until: PatientTime,
}

/// What is left of a grant to an older epoch. A voter that signs before it ends hands it to the
/// claimant, who must keep it instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remainder {
    /// The epoch to which it was made.
    pub epoch: Epoch,
    /// The gateway that may still be obeying.
    pub gateway: GatewayId,
    /// The stamp from which it counts that lease.
    pub stamp: Stamp,
    /// How much longer the voter would have waited.
    #[serde(deserialize_with = "baton_model::bounded::span")]
    pub left: Duration,
}

/// What, besides time, releases a grant. Either is safe, so a claimant may choose.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Release {
    /// A quote in which that gateway, in that life, shows a higher fence.
    Fence,
    /// The same, but only for grants to an epoch after this one: to rivals that never drove.
    FenceAfter(Epoch),
}

impl Grants {
    /// A voter's grants, as its claimant takes them over. `until` says when each ends.
    pub fn inherited(remainders: &[Remainder], until: impl Fn(&Remainder) -> PatientTime) -> Self {
        let grant = |remainder @ &Remainder { epoch, gateway, stamp, .. }: &Remainder| Grant {
            epoch,
            gateway,
            stamp,
            until: until(remainder),
        };
        Self { open: remainders.iter().map(grant).collect() }
    }

    /// The gateways for which a grant stands.
    pub fn bound(&self, now: PatientTime) -> Gateways {
        self.standing(now, &[], Release::Fence).map(|grant| grant.gateway).collect()
    }

    /// The grants that have neither run out, nor been made void by one of these quotes.
    pub fn standing(
        &self,
        now: PatientTime,
        quotes: &[Quote],
        release: Release,
    ) -> impl Iterator<Item = Remainder> {
        let standing = self.open.iter().filter(move |grant| grant.stands(now, quotes, release));
        standing.map(move |&Grant { epoch, gateway, stamp, until }| Remainder {
            epoch,
            gateway,
            stamp,
            left: until - now,
        })
    }

    /// The grants that stand in this lease's way. None is to a later epoch: a signer refuses a
    /// lease that is older than one it has signed before it comes to ask.
    pub fn remainders(&self, now: PatientTime, lease: &Lease, release: Release) -> Vec<Remainder> {
        self.standing(now, &lease.quotes, release).filter(|one| one.epoch < lease.epoch).collect()
    }

    /// Whether some gateway might still obey an epoch older than this lease's.
    pub fn forbid(&self, now: PatientTime, lease: &Lease) -> bool {
        !self.remainders(now, lease, Release::Fence).is_empty()
    }

    /// Records a signature on a lease. `until` says by when a quote's gateway will surely have
    /// stopped obeying it. Older grants that still stand are kept, for whoever claims next.
    pub fn make(
        &mut self,
        now: PatientTime,
        lease: &Lease,
        release: Release,
        until: impl Fn(&Quote) -> PatientTime,
    ) {
        let epoch = lease.epoch;
        assert!(self.open.iter().all(|open| open.epoch <= epoch), "granted an older epoch");
        // One that has run out is remembered while its life is quoted, lest it be made again.
        let is_quoted = |grant: &Grant| {
            grant.epoch == epoch && lease.quotes.iter().any(|quote| grant.is_about(quote))
        };
        self.open.retain(|grant| grant.stands(now, &lease.quotes, release) || is_quoted(grant));
        for quote in &lease.quotes {
            let grant =
                Grant { epoch, gateway: quote.gateway, stamp: quote.stamp, until: until(quote) };
            match self.open.iter_mut().find(|open| open.epoch == epoch && open.is_about(quote)) {
                Some(open) if open.stamp.precedes(quote.stamp) => *open = grant,
                // A lease counts from its stamp, so a dead gateway's last one binds us only once.
                Some(_) => {}
                None => self.open.push(grant),
            }
        }
    }
}

impl Grant {
    fn stands(&self, now: PatientTime, quotes: &[Quote], release: Release) -> bool {
        let may_be_void = match release {
            Release::Fence => true,
            Release::FenceAfter(waited_out) => self.epoch > waited_out,
        };
        let is_void = may_be_void
            && quotes.iter().any(|quote| self.is_about(quote) && quote.fence > self.epoch);
        now < self.until && !is_void
    }

    /// Whether the quote is from the same life of the same gateway.
    fn is_about(&self, quote: &Quote) -> bool {
        quote.gateway == self.gateway && quote.stamp.boot() == self.stamp.boot()
    }
}
