//! What gateways do about tokens.

use super::{BLANK, Gateway, LAST_TOKEN, RETURN, Rule, SURVIVOR, Source, State, Tokens, VOID};
use crate::set::Set;
use crate::specification::require;
use crate::{Clocks, Disks, Guarantee, Observer};

impl Gateway {
    pub(super) fn request_sets(&mut self) -> [&mut Set; 3] {
        [&mut self.quoted_by, &mut self.promised, &mut self.forgotten]
    }

    pub(super) fn sync(&mut self) -> Option<()> {
        require(!self.is_starting)?;
        (self.saved_fence, self.has_bad_disk) = (Some(self.fence), false);
        Some(())
    }
}

impl Tokens {
    /// A token that names this boot outranks all that earlier boots obeyed, so it ends the start.
    pub(super) fn present(&self, gateway: &mut Gateway, token: u8) -> Option<()> {
        require(self.may_speak(gateway))?;
        require(gateway.honours.contains(token) && token >= gateway.fence)?;
        (gateway.fence, gateway.is_starting) = (token, false);
        Some(())
    }

    /// It need not wait for an earlier token's promises: each signature of the later one is a fence.
    pub(super) fn cosign(&self, state: &mut State, index: usize, request: usize) -> Option<()> {
        let token = state.requests[request]?;
        self.present(&mut state.gateways[index], token)?;
        let is_saved = state.gateways[index].saved_fence >= Some(token);
        require(is_saved || !self.keeps(Rule::SyncBeforeCosigning))?;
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
        require(!gateway.is_starting && self.may_speak(gateway))?;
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
        require(epoch >= state.newest_majority)?;
        self.fence(state, index, epoch)?;
        require(self.is_free(state, index, epoch, seen) || !self.keeps(Rule::WaitAfterToken))?;
        if self.keeps(Rule::NoMajoritySinceStamp) {
            state.gateways[index].honours = Set::default();
        }

        seen.reach(RETURN, state.newest > state.newest_majority);
        (state.newest_majority, state.first_outage) = (epoch, Set::default());
        self.obey(state, index, epoch, seen);
        Some(())
    }

    fn obey(&self, state: &mut State, index: usize, epoch: u8, seen: &mut Observer) {
        let gateway = &mut state.gateways[index];
        seen.check(Guarantee::EpochsNeverFall, epoch >= gateway.obeyed);
        seen.check(Guarantee::NoOverlap, epoch >= state.newest || self.clocks == Clocks::Wild);
        gateway.obeyed = gateway.obeyed.max(epoch);
        state.newest = state.newest.max(epoch);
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

    pub(super) fn restart(&self, state: &mut State, index: usize, disk: Disks) -> Option<()> {
        state.restarts.spend()?;
        let last = state.gateways[index];
        let granted = (2..=usize::from(state.newest_token)).step_by(2);
        let saved_fence = match disk {
            Disks::Kept => last.saved_fence,
            Disks::Lost => None,
            Disks::Old => Some(1),
        };
        state.gateways[index] = Gateway {
            fence: saved_fence.unwrap_or(0),
            is_starting: true,
            saved_fence,
            has_bad_disk: last.has_bad_disk || disk != Disks::Kept,
            honours: granted.filter(|_| !self.keeps(Rule::TokenNamesBoots)).collect(),
            quoted_by: Set::default(),
            promised: Set::default(),
            forgotten: last.forgotten.iter().chain(last.promised.iter()).collect(),
            obeyed: last.obeyed,
        };
        require(state.gateways.iter().filter(|gateway| gateway.has_bad_disk).count() <= 1)
    }

    pub(super) fn recall(
        &self,
        state: &mut State,
        index: usize,
        source: Source,
        seen: &mut Observer,
    ) -> Option<()> {
        let gateway = state.gateways[index];
        require(gateway.is_starting)?;
        require(self.may_speak(&gateway) || !self.keeps(Rule::SilenceBeforeLearning))?;
        let copies_remember = self.keeps(Rule::SurvivorCeiling) && !self.survivors_forget;
        let needs_all = gateway.saved_fence.is_none() && self.keeps(Rule::BlankDiskAsksAll);
        let memory = |sibling: &Gateway| match *sibling {
            Gateway { is_starting: true, saved_fence, .. } => saved_fence,
            Gateway { fence, .. } => Some(fence),
        };
        let answer = match source {
            Source::OwnDisk if self.gateways > 2 && self.keeps(Rule::OwnDiskIsNotEnough) => {
                let has_lost_disk = |sibling: &Gateway| sibling.saved_fence.is_none();
                require(state.gateways[..self.gateways].iter().any(has_lost_disk))?;
                gateway.saved_fence?
            }
            Source::OwnDisk if self.keeps(Rule::BlankDiskWaits) => gateway.saved_fence?,
            Source::OwnDisk => 0,
            Source::Sibling(_) if needs_all => {
                state.gateways[..self.gateways].iter().filter_map(memory).max()?
            }
            Source::Sibling(sibling) => memory(&state.gateways[sibling])?,
            Source::AllCopies if copies_remember => state.newest_majority.max(state.newest_token),
            Source::AllCopies => state.newest_majority,
        };
        seen.reach(BLANK, gateway.saved_fence.is_none() && answer == 2);
        state.gateways[index].fence = gateway.fence.max(answer);
        state.gateways[index].is_starting = false;
        Some(())
    }

    /// Whether a gateway's silent start is over.
    fn may_speak(&self, gateway: &Gateway) -> bool {
        gateway.forgotten.is_empty()
            || self.clocks == Clocks::Wild
            || !self.keeps(Rule::SilentStart)
    }
}
