//! What candidates and voters do.

use super::state::{Holder, Request, State, Vote, Voter};
use super::{EARLY, Leases, Rule, VOID};
use crate::set::Set;
use crate::specification::require;
use crate::{Clocks, Observer, Takeover};

impl Leases {
    /// Any epoch may be claimed at any time: failure detection can be wrong in every way.
    pub(super) fn back(&self, state: &mut State, voter: usize, epoch: u8) -> Option<()> {
        require(!state.won.contains(epoch))?;
        // A copy that is asking the gateways backs any claim, and is not bound by that.
        if state.voters[voter].learning.is_none() || !self.gateways_witness {
            require(epoch >= state.voters[voter].promised)?;
            self.promise(&mut state.voters[voter], epoch)?;
        }
        state.voters[voter].backed.insert(epoch);
        let backers = state.voters.iter().filter(|voter| voter.backed.contains(epoch));
        if backers.count() >= self.majority() {
            state.won.insert(epoch);
            for voter in state.voters.iter_mut() {
                voter.backed.remove(epoch);
            }
        }
        Some(())
    }

    /// A candidate draws above all that a majority says it has promised. The last life's
    /// certificates are still in flight, but nobody completes its other requests.
    pub(super) fn redraw(&self, state: &mut State, epoch: u8) -> Option<()> {
        let voters = state.voters[..self.copies].iter();
        let unaware = voters.filter(|v| self.is_voting(v) && v.promised < epoch);
        require(state.won.contains(epoch) && unaware.count() >= self.majority())?;
        require(!state.redrawn.contains(epoch))?;
        state.won.remove(epoch);
        state.cleared.remove(epoch);
        state.redrawn.insert(epoch);
        for request in 0..self.requests {
            let is_orphan = state.requests[request].is_some_and(|r| r.holder.epoch == epoch);
            if is_orphan && state.signatures(request) < self.majority() {
                state.drop_request(request);
            }
        }
        Some(())
    }

    pub(super) fn ask(&self, state: &mut State, epoch: u8, quoted: Set) -> Option<()> {
        require(quoted.iter().all(|gateway| self.meets_floor(state, gateway, epoch)))?;
        self.add_request(state, epoch, quoted, Set::default())
    }

    /// No gateway would obey such a request. It matters only if it can displace a promise.
    pub(super) fn ask_late(&self, state: &mut State, epoch: u8, quoted: Set) -> Option<()> {
        require(!self.keeps(Rule::PromisePerBoot))?;
        require(quoted.iter().all(|gateway| state.gateways[gateway].earlier_fence > 0))?;
        self.add_request(state, epoch, Set::default(), quoted)
    }

    fn add_request(&self, state: &mut State, epoch: u8, quoted: Set, earlier: Set) -> Option<()> {
        require(state.won.contains(epoch))?;
        let holder = Holder { epoch, is_redrawn: state.redrawn.contains(epoch) };
        let free = state.requests[..self.requests].iter_mut().find(|slot| slot.is_none())?;
        *free = Some(Request { holder, quoted, quoted_earlier: earlier, ..Request::default() });
        Some(())
    }

    pub(super) fn sign(
        &self,
        state: &mut State,
        voter: usize,
        index: usize,
        seen: &mut Observer,
    ) -> Option<()> {
        let mut request = state.requests[index]?;
        let epoch = request.holder.epoch;
        // A signature that no certificate needs would only bind the voter.
        require(state.signatures(index) < self.majority())?;
        require(!state.voters[voter].barred.contains(index) || epoch <= state.newest.epoch)?;
        require(!request.is_expired || !self.keeps(Rule::EachCertificateWaits))?;
        require(epoch >= state.voters[voter].promised || !self.keeps(Rule::StopRenewing))?;
        for (slot, earlier) in state.requests.into_iter().enumerate() {
            let is_open = state.voters[voter].votes[slot] == Vote::Promised;
            let Some(earlier) = earlier.filter(|r| is_open && !r.is_expired) else { continue };
            let is_older = earlier.holder.epoch < epoch && self.clocks == Clocks::Bounded;
            let stands = is_older && !self.is_void(state, earlier, epoch);
            seen.reach(if stands { EARLY } else { VOID }, is_older);
            if stands && self.keeps(Rule::ClaimantWaits) {
                request.waits_for.insert(slot);
            }
            if stands && !self.keeps(Rule::KeepHandedPromises)
                || request.quoted_earlier == earlier.quoted && !self.keeps(Rule::PromisePerBoot)
            {
                state.voters[voter].votes[slot] = Vote::Dropped;
            }
        }
        self.promise(&mut state.voters[voter], epoch)?;
        state.voters[voter].votes[index] = Vote::Promised;
        state.requests[index] = Some(request);
        let is_clear = state.signatures(index) >= self.majority() && request.waits_for.is_empty();
        if is_clear && !self.keeps(Rule::EachCertificateWaits) {
            state.cleared.insert(epoch);
        }
        Some(())
    }

    /// Voters and claimants know of each fence as soon as it is raised, which is the earliest that
    /// they could.
    pub(super) fn is_void(&self, state: &State, promised: Request, claimed: u8) -> bool {
        let may_pass = self.may_pass(claimed, promised);
        let is_fenced = |gateway: usize| {
            let gateway = state.gateways[gateway];
            let earlier = if self.keeps(Rule::FenceInSameBoot) { 0 } else { gateway.earlier_fence };
            let fence = gateway.fence.max(earlier);
            fence > promised.holder.epoch
                || fence == promised.holder.epoch && !self.keeps(Rule::FenceAboveEpoch)
        };
        let has_left = |gateway| {
            is_fenced(gateway) || may_pass && self.seems_replaced(state, gateway, promised)
        };
        let is_settled = promised.writing.is_empty() && promised.orphaned.is_empty();
        let mut gateways = promised.quoted.iter();
        match self.takeover {
            _ if !is_settled && !may_pass => false,
            Takeover::Wait => false,
            Takeover::Fence if self.keeps(Rule::FenceAtEveryGateway) => gateways.all(has_left),
            Takeover::Fence => gateways.any(has_left),
        }
    }

    fn is_voting(&self, voter: &Voter) -> bool {
        voter.learning.is_none() && self.may_speak(voter)
    }

    fn promise(&self, voter: &mut Voter, epoch: u8) -> Option<()> {
        require(self.is_voting(voter))?;
        voter.promised = voter.promised.max(epoch);
        if self.keeps(Rule::Ceiling) {
            voter.ceiling = voter.ceiling.max(voter.promised);
            voter.has_bad_disk = false;
        }
        Some(())
    }
}
