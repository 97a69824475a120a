//! Saving and reading, and the rounds within which answers count.

use super::state::{Replica, Round, Standing, State, Version};
use super::{ALL_SAVED, DISCARDED, LET_GO, Points, Rule};
use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer};

impl Points {
    pub(super) fn write(
        &self,
        state: &mut State,
        write: usize,
        asked: Set,
        seen: &mut Observer,
    ) -> Option<()> {
        let asked = asked.iter().map(|copy| state.copies[copy]);
        let needed = if self.keeps(Rule::AskMajorityForCounter) { self.majority() } else { 1 };
        let are_caught_up = asked.clone().all(|copy| copy.standing > Standing::CatchingUp);
        require(state.writes[write].is_none() && asked.clone().count() == needed)?;
        require(are_caught_up || !self.keeps(Rule::CounterOnlyWhenCaughtUp))?;
        let counter = asked.map(|copy| copy.held.counter).max()? + 1;
        let version = Version { counter, write: write as u8 };
        seen.check(Guarantee::LaterWriteWins, version > state.highest_saved());
        state.writes[write] = Some(version);
        Some(())
    }

    /// Any copy may have been sent the write, and may write it back. Copies that are catching up
    /// acknowledge too, as they must for a write-back.
    pub(super) fn acknowledge(
        &self,
        state: &mut State,
        (copy, proposer): (usize, usize),
        write: usize,
        seen: &mut Observer,
    ) -> Option<()> {
        let version = state.writes[write].filter(|_| !state.saved.contains(write))?;
        if !std::mem::replace(&mut state.has_had_writer, true) {
            state.copies[proposer].is_writer = true;
        }
        let is_write_back = copy != proposer && !state.copies[proposer].is_writer;
        state.copies[copy].is_bound |=
            self.withdraws && is_write_back && self.keeps(Rule::WriteBackBinds);
        state.copies[copy].is_bound_on_disk |= self.withdraws
            && !state.copies[proposer].is_writer
            && self.keeps(Rule::BindingIsSynced);
        let counts = self.exchange(state, proposer, copy, seen);
        for holder in [proposer, copy] {
            state.copies[holder].held = state.copies[holder].held.max(version);
        }
        if self.keeps(Rule::SyncBeforeAcknowledging) {
            state.copies[copy].disk = state.copies[copy].disk.max(version);
        }
        let Replica { round, shown, .. } = &mut state.copies[proposer];
        if counts {
            require(usize::from(*round.proposal.get_or_insert(write as u8)) == write)?;
            round.acknowledged.insert(copy);
        }
        if round.acknowledged.len() >= self.majority() {
            *shown = version.max(*shown);
            state.saved.insert(write);
            seen.reach(ALL_SAVED, state.saved.len() == self.writes);
            let rounds = state.copies.iter_mut().map(|copy| &mut copy.round);
            rounds.filter(|r| r.proposal == Some(write as u8)).for_each(Round::drop_proposal);
        }
        let proposing = state.copies.iter().filter(|copy| copy.round.proposal.is_some());
        require(proposing.count() <= self.proposals)
    }

    /// The writer goes first. Its word may reach the others at any time after, and more than once.
    pub(super) fn let_go(&self, state: &mut State, copy: usize, seen: &mut Observer) -> Option<()> {
        let (copy, none) = (&mut state.copies[copy], Version::default());
        require(copy.standing > Standing::CatchingUp && copy.shown == none && !copy.is_bound)?;
        require(copy.is_writer || state.is_withdrawn || !self.keeps(Rule::WriterLetsGoFirst))?;
        seen.reach(LET_GO, !copy.is_writer && copy.disk > none);
        state.is_withdrawn |= copy.is_writer;
        (copy.held, copy.disk, copy.is_writer) = (none, none, false);
        copy.is_bound_on_disk = false;
        copy.round.drop_proposal();
        Some(())
    }

    /// A reader looks at every copy that would answer, after every step.
    pub(super) fn read_everywhere(&self, state: &mut State, seen: &mut Observer) {
        for copy in &mut state.copies[..self.copies] {
            if copy.standing > Standing::CatchingUp || !self.keeps(Rule::ServingGate) {
                let read = if self.keeps(Rule::ShowOnlySaved) { copy.shown } else { copy.held };
                seen.check(Guarantee::ReadsNeverGoBack, read >= copy.read);
                copy.read = read;
            }
        }
    }

    /// A question and its answer. Returns whether the answer is still of the question's round.
    pub(super) fn exchange(
        &self,
        state: &mut State,
        asker: usize,
        peer: usize,
        seen: &mut Observer,
    ) -> bool {
        asker == peer || {
            self.hear(state, peer, asker, seen);
            !self.hear(state, asker, peer, seen)
        }
    }

    /// Every message names its sender's life, and says how many new lives the sender has met.
    /// Returns whether either is news that ends the hearer's round.
    fn hear(&self, state: &mut State, copy: usize, from: usize, seen: &mut Observer) -> bool {
        if self.keeps(Rule::RoundsSpread) {
            let rounds = state.copies.iter_mut().map(|other| &mut other.round);
            rounds.filter(|r| r.restarted.contains(from)).for_each(|r| r.have_news.insert(copy));
        }
        let round = &mut state.copies[copy].round;
        let ends_round = round.have_news.contains(from);
        if ends_round {
            seen.reach(DISCARDED, !round.acknowledged.is_empty());
            *round = Round::default();
        }
        ends_round
    }
}
