//! What gateways do, and the guarantees that their logs are held to.

use super::state::{Holder, State, Vote};
use super::{HANDED_VOID, LAST_EPOCH, Leases, Rule, TAKEOVER};
use crate::specification::require;
use crate::{Clocks, Guarantee, Observer};

impl Leases {
    pub(super) fn fence(&self, state: &mut State, gateway: usize, epoch: u8) -> Option<()> {
        let gateway = &mut state.gateways[gateway];
        require(state.won.contains(epoch) && epoch > gateway.fence)?;
        gateway.fence = epoch;
        Some(())
    }

    pub(super) fn accept(
        &self,
        state: &mut State,
        index: usize,
        request: usize,
        seen: &mut Observer,
    ) -> Option<()> {
        require(state.signatures(request) >= self.majority())?;
        let lease = state.requests[request]?;
        let mut handed = lease.waits_for.iter().filter_map(|older| state.requests[older]);
        let is_clear = handed.all(|older| self.is_void(state, older, lease.holder.epoch));
        require(is_clear || state.cleared.contains(lease.holder.epoch))?;
        let (gateway, epoch) = (&mut state.gateways[index], lease.holder.epoch);
        let is_stale = lease.quoted_earlier.contains(index);
        require(lease.quoted.contains(index) || is_stale && !self.keeps(Rule::StampOfThisBoot))?;
        require(!lease.is_expired || !self.keeps(Rule::GatewayDeadline))?;
        require(epoch >= gateway.fence || !self.keeps(Rule::EpochCheck))?;
        let is_twin = |other: Holder| other.epoch == epoch && other != lease.holder;
        let is_tied = gateway.remembers_holder && is_twin(gateway.obeyed);
        require(!is_tied || !self.keeps(Rule::EpochTiedToBoot))?;
        gateway.fence = gateway.fence.max(epoch);
        gateway.has_obeyed = self.gateways_witness;

        seen.reach(TAKEOVER, epoch > state.newest.epoch);
        seen.reach(HANDED_VOID, !lease.waits_for.is_empty());
        seen.reach(LAST_EPOCH, epoch == self.epochs);
        if self.clocks == Clocks::Bounded {
            seen.check(Guarantee::NoOverlap, epoch >= state.newest.epoch);
            seen.check(Guarantee::OneHolderPerEpoch, !is_twin(state.newest));
        } else {
            seen.check(Guarantee::EpochsNeverFall, epoch >= gateway.obeyed.epoch);
            seen.check(Guarantee::OneHolderPerEpoch, !is_twin(gateway.obeyed));
            (gateway.obeyed, gateway.remembers_holder) = (lease.holder, true);
        }
        state.newest = state.newest.max(lease.holder);
        self.begin_write(state, index, request, seen)
    }

    /// An expired request is kept only where a missing rule would let it be used.
    pub(super) fn expire(&self, state: &mut State, index: usize) -> Option<()> {
        let request = state.requests[index].as_mut()?;
        let is_useless =
            self.keeps(Rule::GatewayDeadline) && self.keeps(Rule::EachCertificateWaits);
        if is_useless || request.is_expired {
            state.drop_request(index);
        } else {
            request.is_expired = true;
            state.end_waits_for(index);
            for voter in state.voters.iter_mut().filter(|voter| voter.votes[index] != Vote::None) {
                voter.votes[index] = Vote::Dropped;
            }
        }
        Some(())
    }

    /// Majority epochs need nothing of a gateway's disk or of its silent start.
    pub(super) fn restart_gateway(&self, state: &mut State, index: usize) -> Option<()> {
        state.gateway_restarts.spend()?;
        self.end_life(state, index);
        let gateway = &mut state.gateways[index];
        if !self.keeps(Rule::FenceInSameBoot) || !self.keeps(Rule::PromisePerBoot) {
            gateway.earlier_fence = gateway.earlier_fence.max(gateway.fence);
        }
        (gateway.fence, gateway.remembers_holder, gateway.has_obeyed) = (0, false, false);
        for slot in 0..self.requests {
            let Some(request) = &mut state.requests[slot] else { continue };
            if request.quoted.contains(index) && !self.keeps(Rule::StampOfThisBoot) {
                request.quoted_earlier.insert(index);
            }
            state.unquote(slot, index);
        }
        Some(())
    }
}
