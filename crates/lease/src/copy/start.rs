//! When a starting copy knows enough to vote.

use std::time::Duration;

use baton_model::{BootId, CopyId, Epoch, LocalTime, Now, Restart, Roster};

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

    /// The copy's disk has turned out to be old, so the ceiling on it bounds nothing. The caller
    /// removes it, and it is saved again once the newest epoch is known for certain.
    pub fn handle_old_disk(&mut self, now: Now) {
        if self.role.recall().is_some() || !self.is_caught_up {
            self.start_again(now);
            self.ceiling_found = None;
        }
        self.ceiling.forget();
        if let Some(voter) = self.role.voter() {
            self.ceiling.covers(voter.promised(), &mut self.out);
        }
        self.out.wake_at(now.local);
    }

    fn start_again(&mut self, now: Now) {
        self.stand_in = StandIn::No;
        if let Some(voter) = self.role.voter() {
            self.signed_before = self.signed_before.max(voter.signed());
            self.ceiling_found = self.ceiling_found.and(self.ceiling.saved());
            self.end_term(Closure::Expired);
            // A line that we have voted in may well rest on our vote.
            self.role = Role::start(now, self.ceiling.saved(), true, &self.out);
        }
    }

    pub(super) fn step_start(&mut self, now: Now) {
        if self.is_about_to_vote(now) {
            for (from, pre_vote) in self.rivals.due(now.local, &mut self.out) {
                self.handle_peer(now, from, Message::PreVote(pre_vote));
            }
        }
        let asks_gateways = self.asks_gateways();
        let Some(recall) = self.role.recall_mut() else { return };
        let others = self.out.roster.copy_ids().filter(|&copy| copy != self.me);
        recall.ask(now, others, &mut self.out);
        let is_silent = recall.is_silent(now);
        if let Some(starting) = self.role.starting_mut().filter(|_| asks_gateways) {
            starting.witnesses.probe(now.local, &self.detector, &mut self.out);
        }
        // The gateways' word shows what the silence is to make sure of, and usually a little sooner.
        if is_silent && !(self.gateways_word(true).is_some() && self.is_line_dark(now.local)) {
            return;
        }
        let reseed = (!is_silent).then(|| self.reseed_for(self.me, self.out.boot)).flatten();
        let ours = reseed.unwrap_or(self.disk_memory());
        let Some((promised, is_certain)) = self.learned(now, ours) else { return };
        let early_request = self.role.starting_mut().and_then(|it| it.early_request.take());
        let voter = self.role.advance(is_certain);
        voter.recall(promised.max(self.signed_before));
        if voter.promised() != Epoch::NONE {
            voter.quoted = Quoted::of_all(now.local, &self.out);
        }
        self.ceiling.covers(voter.promised(), &mut self.out);
        self.floors.begin_voting(voter.promised(), self.out.roster.gateway_ids().collect());
        self.begin_standing_in(now.local);
        self.out.tell(Event::Recalled(promised));
        if let Some((from, request)) = early_request {
            self.handle_peer(now, from, request);
        }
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
            && self.asks_gateways()
            && (self.witnesses().is_some_and(Witnesses::have_all_answered)
                || self.restart == Restart::Provisional)
            && self.is_line_dark(now.local)
    }

    /// What we expect to take as promised, for such a candidate to claim above. Without the gateways' word
    /// that is our ceiling, which costs every voter a sync, so we wait until it is plain that we are needed.
    pub(super) fn expected_promise(&self, now: LocalTime) -> Option<Epoch> {
        if self.expects_to_guess() {
            self.ceiling_found.filter(|_| self.detector.is_output_overdue(now))
        } else {
            Some(self.detector.newest_fence())
        }
    }

    /// What a provisional line's copy tells a starting gateway before it can vote. Its ceiling bounds what it promised as
    /// well now as then, and the election during its silence can meet the floor.
    pub(super) fn ceiling_to_guess_by(&self, now: LocalTime) -> Option<Epoch> {
        let is_sound = self.is_caught_up || self.would_stand_in(now);
        self.ceiling_found.filter(|_| is_sound && self.expects_to_guess())
    }

    /// A gateway that has obeyed nobody since it started may answer us, but has no word to give.
    fn expects_to_guess(&self) -> bool {
        self.restart == Restart::Provisional && self.gateways_word(false).is_none()
    }

    fn witnesses(&self) -> Option<&Witnesses> {
        self.role.starting().map(|starting| &starting.witnesses)
    }

    fn gateways_word(&self, is_silent: bool) -> Option<Epoch> {
        self.witnesses()?.newest(is_silent)
    }

    pub(super) fn is_line_dark(&self, now: LocalTime) -> bool {
        self.detector.served(now, |_| true).is_empty()
    }

    /// A provisional voter may have led the gateways astray, so only the copies can confirm it.
    fn asks_gateways(&self) -> bool {
        self.role.voter().is_none() && self.ceiling_found.is_some()
    }

    /// The epoch to take as promised, if we may vote now, and whether that is certain.
    fn learned(&self, now: Now, ours: Memory) -> Option<(Epoch, bool)> {
        let recall =
            self.role.recall().filter(|_| self.is_caught_up || self.would_stand_in(now.local))?;
        let roster = self.out.roster;
        let is_short = recall.answers().count() + 1 < roster.copies.into();
        let has_waited = self.is_caught_up && recall.asked_for(now) >= self.patience(now, recall);
        let guess = by_bare_majority(recall, ours, roster).filter(|_| has_waited);
        // Unless somebody waits for our vote, the gateways' word is only a last resort.
        let is_stuck = guess.is_some() && is_short && self.restart == Restart::Strict;
        let is_vote_wanted = self.role.starting().is_some_and(|it| it.is_vote_wanted);
        let needs_gateways = self.asks_gateways() && (is_vote_wanted || is_stuck);
        let by_gateways = self.gateways_word(recall.is_silent(now)).filter(|_| needs_gateways);
        if let Some(epoch) = by_gateways.or_else(|| certain(recall, ours, roster)) {
            return Some((epoch, true));
        }
        let may_guess = self.role.voter().is_none() && self.restart == Restart::Provisional;
        guess.filter(|_| may_guess).map(|epoch| (epoch, false))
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

    /// Our answer to a starting copy.
    pub(super) fn memory_for(&mut self, now: Now, asker: CopyId, boot: BootId) -> Option<Memory> {
        self.reseed_for(asker, boot).or_else(|| match self.role.voter() {
            Some(voter) => Some(Memory::Live(voter.promised().max(self.floors.backed))),
            None => self.role.recall().filter(|it| !it.is_silent(now)).map(|_| self.disk_memory()),
        })
    }

    pub(super) fn disk_memory(&self) -> Memory {
        Memory::Disk { saved: self.ceiling_found, caught_up: self.is_caught_up }
    }
}

/// The epoch to take as promised, whatever a minority of disks hold.
fn certain(recall: &Recall, ours: Memory, roster: Roster) -> Option<Epoch> {
    let live = recall.answers().filter(|memory| matches!(memory, Memory::Live(_)));
    // One of these was in every majority that we were in, so no ceiling need be taken as promised.
    if live.clone().count() >= roster.witnesses() {
        return live.filter_map(Memory::epoch).max();
    }
    let all = recall.answers().chain([ours]);
    // Every gateway was co-signing for this token after our silence, so nothing later had driven.
    if all.clone().any(|memory| matches!(memory, Memory::Reseed(_))) {
        return all.filter_map(Memory::epoch).max();
    }
    let readable = all.clone().filter_map(Memory::epoch);
    let is_cold_start =
        all.count() == roster.copies.into() && readable.clone().count() >= roster.majority();
    readable.max().filter(|_| is_cold_start)
}

/// The epoch to take as promised, unless one of these disks is old and nobody has noticed.
fn by_bare_majority(recall: &Recall, ours: Memory, roster: Roster) -> Option<Epoch> {
    let all = recall.answers().chain([ours]);
    let sound = all.filter(|memory| !matches!(memory, Memory::Disk { caught_up: false, .. }));
    let sound = sound.filter_map(Memory::epoch);
    let is_enough = ours.epoch().is_some() && sound.clone().count() >= roster.majority();
    sound.max().filter(|_| is_enough).map(|newest| newest.max(recall.newest()))
}
