//! What gateways do about tokens.

use super::{FORGOTTEN, Gateway, LAST_TOKEN, RETURN, Rule, SURVIVOR, State, Tokens, VOID};
use crate::set::Set;
use crate::specification::require;
use crate::{Clocks, Guarantee, Observer};

impl Gateway {
    pub(super) fn request_sets(&mut self) -> [&mut Set; 3] {
        [&mut self.quoted_by, &mut self.promised, &mut self.forgotten]
    }
}

impl Tokens {
    pub(super) fn restart(&self, state: &mut State, index: usize) -> Option<()> {
        state.restarts.spend()?;
        let last = state.gateways[index];
        let granted = (2..=usize::from(state.newest_token)).step_by(2);
        state.gateways[index] = Gateway {
            floor: state.newest_token + 1,
            honours: granted.filter(|_| !self.keeps(Rule::TokenNamesBoots)).collect(),
            forgotten: last.forgotten.iter().chain(last.promised.iter()).collect(),
            obeyed: last.obeyed,
            ..Gateway::default()
        };
        Some(())
    }

    /// A token that names this boot needs no floor.
    pub(super) fn present(&self, gateway: &mut Gateway, token: u8) -> Option<()> {
        require(self.may_speak(gateway))?;
        require(gateway.honours.contains(token) && token >= gateway.fence)?;
        gateway.fence = token;
        Some(())
    }

    /// It need not wait for an earlier token's promises: each signature of the later one is a fence.
    pub(super) fn cosign(&self, state: &mut State, index: usize, request: usize) -> Option<()> {
        let token = state.requests[request]?;
        self.present(&mut state.gateways[index], token)?;
        state.gateways[index].promised.insert(request);
        Some(())
    }

    pub(super) fn obey_survivor(
        &self,
        state: &mut State,
        index: usize,
        request: usize,
        seen: &mut Observer,
    ) -> Option<()> {
        let token = state.requests[request]?;
        let has_signed =
            |g: &&Gateway| g.promised.contains(request) || g.forgotten.contains(request);
        let needed =
            if self.keeps(Rule::AllGatewaysCosign) { self.named() } else { self.named() / 2 + 1 };
        require(state.gateways.iter().filter(has_signed).count() >= needed)?;
        require(state.gateways[index].quoted_by.contains(request))?;
        self.present(&mut state.gateways[index], token)?;

        let is_first = state.first_outage.contains(token);
        seen.check(Guarantee::OneOutagePerToken, is_first || self.clocks == Clocks::Wild);
        seen.reach(SURVIVOR, true);
        seen.reach(LAST_TOKEN, token == 2 * self.tokens);
        self.obey(state, index, token, seen);
        Some(())
    }

    pub(super) fn fence(&self, state: &mut State, index: usize, epoch: u8) -> Option<()> {
        let gateway = &mut state.gateways[index];
        require(self.may_speak(gateway))?;
        require(gateway.fence <= epoch && epoch <= state.newest_token + 1)?;
        gateway.fence = epoch;
        Some(())
    }

    pub(super) fn obey_majority(
        &self,
        state: &mut State,
        index: usize,
        epoch: u8,
        seen: &mut Observer,
    ) -> Option<()> {
        let Gateway { fence, floor, obeyed, .. } = state.gateways[index];
        require(epoch >= state.newest_majority.max(floor))?;
        self.fence(state, index, epoch)?;
        require(self.is_free(state, index, epoch, seen) || !self.keeps(Rule::WaitAfterToken))?;
        if self.keeps(Rule::NoMajoritySinceStamp) {
            state.gateways[index].honours = Set::default();
        }

        seen.reach(FORGOTTEN, fence < obeyed && obeyed % 2 == 0);
        seen.reach(RETURN, state.newest > state.newest_majority);
        (state.newest_majority, state.gateways[index].floor) = (epoch, 0);
        if index < self.named() {
            state.first_outage = Set::default();
        }
        self.obey(state, index, epoch, seen);
        Some(())
    }

    fn obey(&self, state: &mut State, index: usize, epoch: u8, seen: &mut Observer) {
        let gateway = &mut state.gateways[index];
        seen.check(Guarantee::EpochsNeverFall, epoch >= gateway.obeyed);
        gateway.obeyed = gateway.obeyed.max(epoch);
        // Nothing but its isolation keeps a gateway that was left out apart from a survivor.
        if index < self.named() {
            seen.check(Guarantee::NoOverlap, epoch >= state.newest || self.clocks == Clocks::Wild);
            state.newest = state.newest.max(epoch);
        }
    }

    /// Whether each co-signature of this gateway for an older epoch has ended.
    fn is_free(&self, state: &State, index: usize, epoch: u8, seen: &mut Observer) -> bool {
        let mut standing = state.gateways[index].promised.iter().filter_map(|request| {
            state.requests[request].filter(|&token| token < epoch).map(|token| (request, token))
        });
        self.clocks == Clocks::Wild
            || standing.all(|(request, token)| {
                let mut quoted = state.gateways.iter().filter(|g| g.quoted_by.contains(request));
                let is_void = if self.keeps(Rule::FenceAtEveryGateway) {
                    quoted.all(|gateway| gateway.fence > token)
                } else {
                    quoted.any(|gateway| gateway.fence > token)
                };
                seen.reach(VOID, is_void);
                is_void
            })
    }

    /// Whether a gateway's silent start is over.
    pub(super) fn may_speak(&self, gateway: &Gateway) -> bool {
        gateway.forgotten.is_empty()
            || self.clocks == Clocks::Wild
            || !self.keeps(Rule::SilentStart)
    }
}
