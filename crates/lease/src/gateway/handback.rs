//! When a gateway that may have co-signed for a survivor can obey a majority.
//!
//! The survivor may go on at another gateway for a lease after our last signature. Our own clock
//! cannot time that: a gateway's is allowed to be fast. A copy's is not, and each lease says when
//! it was asked for. So we wait until the copies' leases span that time, one after another, unless every gateway that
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
    /// So much time had surely passed since then, by this stamp of ours.
    counted: (Duration, Stamp),
    /// For each copy, when it asked for some lease, and how much had surely passed by then.
    counts: BTreeMap<CopyId, (Stamp, Duration)>,
}

impl Handback {
    pub fn new(token: Epoch, named: Gateways, signed: Stamp) -> Self {
        Self { token, named, signed, counted: (Duration::ZERO, signed), counts: BTreeMap::new() }
    }

    /// Whether a majority's lease shows that the survivor has stopped everywhere.
    pub fn is_over(&mut self, now: Stamp, lease: &Lease, span: Duration) -> bool {
        // After a start we may know the token's round, and not its survivor.
        let is_fenced = |quote: &Quote| quote.fence >= self.token.rounds_later(1);
        if self.named.iter().all(|gateway| lease.quote_of(gateway).is_some_and(is_fenced)) {
            return true;
        }
        let Some(passed) = self.passed_before(lease) else { return false };
        self.counts.insert(lease.epoch.owner(), (lease.asked, passed));
        if passed > self.counted.0 {
            self.counted = (passed, now);
        }
        passed >= span
    }

    /// The least time between our signature and this request, if that came later. A new holder goes on
    /// from the last one's count, provided that it asked after we had made that.
    fn passed_before(&self, lease: &Lease) -> Option<Duration> {
        let follows = |ours: Stamp| lease.quotes.iter().any(|quote| ours.precedes(quote.stamp));
        let own = self.counts.get(&lease.epoch.owner());
        if !follows(self.signed) || own.is_some_and(|&(last, _)| lease.asked.precedes(last)) {
            return None;
        }
        let own = own.and_then(|&(last, passed)| Some(passed + lease.asked.since(last)?));
        let (counted, at) = self.counted;
        Some(own.max(follows(at).then_some(counted)).unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use baton_model::{BootId, GatewayId, LocalTime};

    use super::*;

    fn stamp(boot: u64, millis: u64) -> Stamp {
        Stamp::new(BootId(boot), LocalTime::default() + Duration::from_millis(millis))
    }

    /// Whether the wait is over after these leases: each one's copy, when it asked, and our stamp in it.
    fn is_over_after(leases: &[(u8, u64, u64)]) -> bool {
        let named = [GatewayId(1)].into_iter().collect();
        let mut handback = Handback::new(Epoch::of_token(1, CopyId(0)), named, stamp(9, 0));
        leases.iter().any(|&(copy, asked, quoted)| {
            let epoch = handback.token.next_for(CopyId(copy));
            let quotes =
                vec![Quote { gateway: GatewayId(0), stamp: stamp(9, quoted), fence: epoch }];
            let lease = Lease { epoch, asked: stamp(copy.into(), asked), quotes };
            handback.is_over(stamp(9, asked + 10), &lease, Duration::from_millis(1_500))
        })
    }

    #[test]
    fn a_new_holder_goes_on_from_the_last_ones_count_unless_their_times_may_overlap() {
        let first = [(0, 100, 50), (0, 1_100, 1_050)];
        assert!(is_over_after(&[&first[..], &[(1, 1_300, 1_250), (1, 1_800, 1_750)]].concat()));
        assert!(!is_over_after(&[&first[..], &[(1, 1_300, 1_250), (1, 1_700, 1_650)]].concat()));
        assert!(!is_over_after(&[&first[..], &[(1, 500, 450), (1, 1_100, 1_050)]].concat()));
    }
}
