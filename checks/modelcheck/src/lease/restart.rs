//! How a copy restarts, and learns the newest epoch again.

use super::state::{Learning, State, Vote, Voter};
use super::{BY_CEILING, BY_GATEWAYS, Leases, Rule, WITNESSES};
use crate::set::Set;
use crate::specification::require;
use crate::{Clocks, Disks, Observer};

impl Leases {
    pub(super) fn restart_copy(&self, state: &mut State, copy: usize, disk: Disks) -> Option<()> {
        state.copy_restarts.spend()?;
        self.forget(state, copy);
        if disk == Disks::Old && self.loses_ceilings {
            state.voters[copy].ceiling = 0;
            state.voters[copy].has_bad_disk = true;
        }
        let bad_disks = state.voters.iter().filter(|voter| voter.has_bad_disk).count();
        require(bad_disks <= self.copies - self.majority())
    }

    pub(super) fn blackout(&self, state: &mut State) -> Option<()> {
        require(self.blackouts)?;
        state.copy_restarts.spend()?;
        for copy in 0..self.copies {
            self.forget(state, copy);
        }
        Some(())
    }

    fn forget(&self, state: &mut State, copy: usize) {
        let voter = &mut state.voters[copy];
        (voter.promised, voter.learning) = (0, Some(Learning::default()));
        voter.barred = Set::default();
        for vote in voter.votes.iter_mut().filter(|vote| **vote == Vote::Promised) {
            *vote = Vote::Forgotten;
        }
        for slot in 0..self.requests {
            self.bar(state, copy, slot, Rule::VoterIsOlderThanRequest);
        }
    }

    fn bar(&self, state: &mut State, copy: usize, slot: usize, by: Rule) {
        let is_open = state.requests[slot].is_some_and(|it| it.holder.epoch > state.newest.epoch)
            && state.signatures(slot) < self.majority()
            && state.voters[copy].votes[slot] == Vote::None;
        if is_open && self.clocks == Clocks::Wild && self.keeps(by) {
            state.voters[copy].barred.insert(slot);
        }
    }

    /// Whether a voter's silent start is over.
    pub(super) fn may_speak(&self, voter: &Voter) -> bool {
        !voter.votes.contains(&Vote::Forgotten)
            || self.clocks == Clocks::Wild
            || !self.keeps(Rule::SilentStart)
    }

    pub(super) fn hear(&self, state: &mut State, copy: usize, from: usize) -> Option<()> {
        let source = state.voters[from];
        let voter = &mut state.voters[copy];
        require(self.may_speak(voter) || !self.keeps(Rule::SilenceBeforeLearning))?;
        let learning = voter.learning.as_mut()?;
        require(!learning.heard.contains(from))?;
        let is_voting = source.learning.is_none();
        learning.heard.insert(from);
        learning.voting += u8::from(is_voting);
        voter.promised = voter.promised.max(if is_voting { source.promised } else { 0 });
        // Only a life that began after the request is sure to be new to the source.
        let votes = voter.votes;
        for slot in (0..self.requests).filter(|&slot| votes[slot] == Vote::Forgotten) {
            self.bar(state, from, slot, Rule::AnswerVoidsVote);
        }
        Some(())
    }

    pub(super) fn rejoin(
        &self,
        state: &mut State,
        copy: usize,
        from: Set,
        seen: &mut Observer,
    ) -> Option<()> {
        from.iter().try_for_each(|other| self.hear(state, copy, other))?;
        let voter = &mut state.voters[copy];
        let learning = voter.learning.take()?;
        let witnesses = self.copies - self.majority() + 1;
        let itself = usize::from(!self.keeps(Rule::LearnFromWitnesses));
        if usize::from(learning.voting) + itself >= witnesses {
            seen.reach(WITNESSES, true);
            return Some(());
        }
        seen.reach(BY_CEILING, true);
        voter.promised = voter.promised.max(voter.ceiling);
        Some(())
    }

    /// The gateway times its wait on its own clock, so whatever the copy signed in an earlier life
    /// has expired there, though perhaps nowhere else.
    pub(super) fn witness(&self, state: &mut State, copy: usize, index: usize) -> Option<()> {
        self.take_word(state, copy, index)?;
        for slot in 0..self.requests {
            let is_forgotten = state.voters[copy].votes[slot] == Vote::Forgotten;
            if is_forgotten && self.keeps(Rule::WitnessOutlastsLeases) {
                state.unquote(slot, index);
            }
        }
        Some(())
    }

    /// Leases of the fence's epoch stand, so the copy still keeps its silence. The gateway bars those that
    /// the copy never signed too, which only makes fewer runs.
    pub(super) fn witness_at_once(
        &self,
        state: &mut State,
        copy: usize,
        index: usize,
    ) -> Option<()> {
        self.take_word(state, copy, index)?;
        let fence = state.gateways[index].fence;
        for slot in 0..self.requests {
            let is_forgotten = state.voters[copy].votes[slot] == Vote::Forgotten;
            let is_later = state.requests[slot].is_some_and(|it| it.holder.epoch > fence);
            if is_forgotten && is_later && self.keeps(Rule::WitnessBarsLeases) {
                state.unquote(slot, index);
            }
        }
        Some(())
    }

    fn take_word(&self, state: &mut State, copy: usize, index: usize) -> Option<()> {
        let gateway = state.gateways[index];
        require(gateway.has_obeyed || !self.keeps(Rule::WitnessHasObeyed))?;
        let learning = state.voters[copy].learning.as_mut()?;
        require(!learning.witnesses.contains(index))?;
        learning.witnesses.insert(index);
        learning.fence = learning.fence.max(gateway.fence);
        Some(())
    }

    /// The copy takes the highest fence as promised, and neither its ceiling nor any copy's word.
    pub(super) fn rejoin_by_gateways(
        &self,
        state: &mut State,
        copy: usize,
        seen: &mut Observer,
    ) -> Option<()> {
        let voter = &mut state.voters[copy];
        let learning = voter.learning.take()?;
        let needed = if self.keeps(Rule::EveryGatewayWitnesses) { self.gateways } else { 1 };
        require(learning.witnesses.len() >= needed)?;
        seen.reach(BY_GATEWAYS, true);
        voter.promised = learning.fence;
        Some(())
    }
}
