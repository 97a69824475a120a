//! When a starting copy knows enough to vote.

use std::time::Duration;

use baton_model::{Epoch, LocalTime, Now};

use super::Elector;
use super::quoted::Quoted;
use super::role::Role;
use super::stand_in::StandIn;
use super::witnesses::Witnesses;
use crate::message::Memory;
use crate::recall::Recall;
use crate::{Closure, Event, Message, figures};

impl Elector {
    /// Whether the copy's points have caught up, so that it may vote. If they no longer have, it
    /// starts again as if from a crash.
    pub fn handle_caught_up(&mut self, now: Now, is_caught_up: bool) {
        if !is_caught_up {
            self.start_again(now);
        }
        self.is_caught_up = is_caught_up;
        self.out.wake_at(now.local);
    }

    /// The copy's disk has turned out to be old, so a stand-in's vote, which rested on it, is void.
    pub fn handle_old_disk(&mut self, now: Now) {
        if self.role.recall().is_some() || !self.is_caught_up {
            self.start_again(now);
        }
        self.out.wake_at(now.local);
    }

    fn start_again(&mut self, now: Now) {
        self.stand_in = StandIn::No;
        if let Some(voter) = self.role.voter() {
            self.signed_before = self.signed_before.max(voter.signed());
            self.ceiling.start_again();
            self.end_term(Closure::Expired);
            // A line that we have voted in may well rest on our vote.
            self.role = Role::start(now, true, &self.out);
        }
    }

    pub(super) fn step_start(&mut self, now: Now) {
        if self.is_about_to_vote(now) {
            for (from, pre_vote) in self.rivals.due(now.local, &mut self.out) {
                self.handle_peer(now, from, Message::PreVote(pre_vote));
            }
        }
        if self.expects_too_few_answers(now) {
            self.ceiling.prepare_to_be_taken(&mut self.out);
        }
        let Some(recall) = self.role.recall_mut() else { return };
        let others = self.out.roster.copy_ids().filter(|&copy| copy != self.me);
        recall.ask(now, others, &mut self.out);
        let is_silent = recall.is_silent(now);
        if let Some(starting) = self.role.starting_mut() {
            let has_run = self.ceiling.saved() > Epoch::NONE;
            starting.witnesses.probe(now.local, has_run, &self.detector, &mut self.out);
        }
        // The gateways' word shows what the silence is to make sure of, and usually a little sooner.
        if is_silent && !(self.gateways_word(true).is_some() && self.is_line_dark(now.local)) {
            return;
        }
        let Some(promised) = self.learned(now) else { return };
        let early_request = self.role.starting_mut().and_then(|it| it.early_request.take());
        let voter = self.role.advance();
        voter.recall(promised.max(self.signed_before));
        if voter.promised() != Epoch::NONE {
            voter.quoted = Quoted::forgotten();
        }
        self.ceiling.covers(voter.promised(), &mut self.out);
        self.floors.begin_voting(voter.promised(), self.out.roster.gateway_ids().collect());
        self.begin_standing_in(now.local);
        self.out.tell(Event::Recalled(promised));
        if let Some((from, request)) = early_request {
            self.handle_peer(now, from, request);
        }
    }

    /// Whether we will probably take the ceiling as promised. By now we would have heard the others' heartbeats.
    fn expects_too_few_answers(&self, now: Now) -> bool {
        let (roster, third) = (self.out.roster, self.out.timing.lease / 3);
        let is_heard = |&copy: &_| self.out.links.link(copy).heard_at() > Some(now.local - third);
        self.role.starting().is_some_and(|it| it.recall.silence_left(now) < third * 2)
            && !roster.voters.are_witnesses(roster.copy_ids().filter(is_heard).collect())
            && self.gateways_word(false).is_none()
    }

    /// Whether to back a candidate, and its claim, though we cannot vote yet. That lets it fence, which
    /// is always safe, and not drive. Its request for a lease is then waiting for us, and a line that
    /// stands still gains two round trips.
    pub(super) fn is_about_to_vote(&self, now: Now) -> bool {
        let span = self.out.timing.cycle * figures::EARLY_BACKING_CYCLES;
        // After its own silence it may be waiting for that of a copy which started later.
        let is_near =
            |it: &Recall| it.silence_left(now) < span && it.asked_for(now) < self.out.timing.lease;
        self.role.recall().is_some_and(is_near)
            && (self.is_caught_up || self.would_stand_in(now.local))
            && (self.witnesses().is_some_and(Witnesses::have_all_answered)
                || self.ceiling_to_name().is_some())
            && self.is_line_dark(now.local)
    }

    /// What an early candidate is to claim above, if some gateway cannot give its word. We may then take it as promised.
    pub(super) fn ceiling_to_name(&self) -> Option<Epoch> {
        let may_be_taken =
            self.is_caught_up && self.log_has_leader && self.gateways_word(false).is_none();
        self.ceiling.bound().filter(|&bound| may_be_taken && bound > Epoch::NONE)
    }

    fn witnesses(&self) -> Option<&Witnesses> {
        self.role.starting().map(|starting| &starting.witnesses)
    }

    fn gateways_word(&self, is_silent: bool) -> Option<Epoch> {
        self.witnesses()?.newest(is_silent, self.ceiling.bound_or_estimate())
    }

    pub(super) fn is_line_dark(&self, now: LocalTime) -> bool {
        self.detector.served(now, |_| true).is_empty()
    }

    /// The epoch to take as promised, if we may vote now.
    fn learned(&self, now: Now) -> Option<Epoch> {
        let recall = self.role.recall()?;
        if !self.is_caught_up && !self.would_stand_in(now.local) {
            return None;
        }
        let is_vote_wanted = self.role.starting().is_some_and(|it| it.is_vote_wanted);
        let by_gateways =
            if is_vote_wanted { self.gateways_word(recall.is_silent(now)) } else { None };
        // One of these was in every majority that we were in.
        let live = recall.sources(|it| it != Memory::Starting);
        let by_voters = self.out.roster.voters.are_witnesses(live).then(|| recall.newest());
        by_gateways.or(by_voters).or_else(|| self.by_ceiling(now, recall))
    }

    /// The ceiling is the last resort, since nobody can then have our vote until the log has raised it.
    fn by_ceiling(&self, now: Now, recall: &Recall) -> Option<Epoch> {
        let roster = self.out.roster;
        let us = [self.me].into_iter().collect();
        let starting = recall.sources(|it| it == Memory::Starting).with(us);
        let may_hear_enough = roster.voters.are_witnesses(roster.copies.without(starting))
            && recall.asked_for(now) < self.patience(now, recall);
        let hears_a_majority = roster.voters.is_majority(recall.sources(|_| true).with(us));
        // With no leader to raise it, it would cost us the vote that a candidate can have on the gateways' word.
        let is_a_dead_end = !self.log_has_leader
            && self.ceiling.bound() >= Some(self.ceiling.saved())
            && self.gateways_word(false).is_some_and(|word| Some(word) < self.ceiling.bound());
        let is_due = self.is_caught_up && hears_a_majority && !may_hear_enough && !is_a_dead_end;
        if !is_due {
            return None;
        }
        Some(self.ceiling.bound()?.max(recall.newest()))
    }

    /// After a blackout the missing copies are likely to be starting too. But a line that has a
    /// live voter, and stands still for want of us, has only 2 s. Gateways that need our answer in
    /// order to start cannot complain yet.
    fn patience(&self, now: Now, recall: &Recall) -> Duration {
        let is_wanted = self.role.starting().is_some_and(|it| it.early_request.is_some())
            || self.detector.suspicion(now.local).is_some()
            || self.detector.are_all_starting(now.local);
        let has_stopped =
            is_wanted && recall.answers().any(|memory| matches!(memory, Memory::Live(_)));
        if has_stopped { self.out.timing.cycle / 2 } else { self.out.timing.lease / 3 }
    }

    /// Our answer to a starting copy. To say that we are starting too binds us to nothing, so it need not wait for our
    /// silence. The asker can then take the ceiling, and be elected by the time that we vote.
    pub(super) fn memory(&self) -> Memory {
        match self.role.voter() {
            Some(voter) => Memory::Live(voter.promised().max(self.floors.backed)),
            None => Memory::Starting,
        }
    }
}
