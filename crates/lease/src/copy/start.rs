//! When a starting copy knows enough to vote.

use baton_model::{BootId, Copies, CopyId, Epoch, Gateways, Members, NodeId, Now, Restart};

use super::Elector;
use super::role::Role;
use crate::message::Memory;
use crate::recall::Recall;
use crate::{Closure, Event};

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
        if self.role.recall().is_some() {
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
        if self.role.voter().is_some() {
            self.role = Role::Starting(Recall::new(now, self.out.timing.lease));
            self.ceiling_found = self.ceiling_found.and(self.ceiling.saved());
            self.campaign = None;
            self.end_term(Closure::Expired);
        }
    }

    pub(super) fn step_start(&mut self, now: Now) {
        let is_starting = self.role.voter().is_none();
        let is_asking = self.role.recall().is_some_and(|recall| !recall.is_silent(now));
        let reseed = is_asking.then(|| self.reseed_for(self.me, self.out.boot)).flatten();
        let ours = reseed.unwrap_or(self.disk_memory());
        let Some(recall) = self.role.recall_mut() else { return };
        let roster = self.out.roster;
        let others = roster.copy_ids().filter(|&copy| copy != self.me);
        recall.ask(now, others.map(NodeId::Copy), &mut self.out);
        if !self.is_caught_up {
            return;
        }
        // After a blackout the missing copies are likely to be starting too. But a line that has a
        // live voter, and stands still for want of us, has only 2 s.
        let has_stopped = recall.answers().any(|memory| matches!(memory, Memory::Live(_)))
            && self.detector.suspicion(now.local, Gateways::default()).is_some();
        let wait = if has_stopped { self.out.timing.cycle / 2 } else { self.out.timing.lease / 3 };
        let may_settle =
            is_starting && self.restart == Restart::Provisional && recall.asked_for(now) >= wait;
        let answers = Answers { recall, me: self.me, ours, members: roster.members };
        let certain = answers.certain();
        let likely = || answers.by_bare_majority().filter(|_| may_settle);
        let Some(promised) = certain.or_else(likely) else { return };
        let voter = self.role.advance(now.local, certain.is_some());
        voter.take_as_promised(now.local, promised);
        self.ceiling.covers(voter.promised(), &mut self.out);
        self.out.tell(Event::Recalled(promised));
    }

    /// Our answer to a starting node.
    pub(super) fn memory_for(&mut self, now: Now, asker: NodeId, boot: BootId) -> Option<Memory> {
        if let NodeId::Copy(copy) = asker
            && let Some(reseed) = self.reseed_for(copy, boot)
        {
            return Some(reseed);
        }
        match (self.role.voter(), asker) {
            (Some(voter), NodeId::Copy(_)) => Some(Memory::Live(voter.promised())),
            (None, NodeId::Copy(_)) => {
                self.role.recall().filter(|r| !r.is_silent(now)).map(|_| self.disk_memory())
            }
            (Some(_), NodeId::Gateway(gateway)) => Some(self.memory_of_tokens(gateway)),
            (None, NodeId::Gateway(_)) => None,
        }
    }

    pub(super) fn disk_memory(&self) -> Memory {
        Memory::Disk { saved: self.ceiling_found, caught_up: self.is_caught_up }
    }
}

/// What each copy has said, ourselves included.
#[derive(Clone, Copy)]
struct Answers<'a> {
    recall: &'a Recall,
    me: CopyId,
    ours: Memory,
    members: Members,
}

impl Answers<'_> {
    /// The epoch to take as promised, whatever a minority of disks hold.
    fn certain(self) -> Option<Epoch> {
        let is_live = |memory| matches!(memory, Memory::Live(_));
        // One of these was in every majority that we were in, so no ceiling need be taken as promised.
        if self.members.are_witnesses(self.from(is_live)) {
            return self.newest(is_live);
        }
        // Every gateway was co-signing for this token after our silence, so nothing later had driven.
        let is_reseeded = !self.from(|memory| matches!(memory, Memory::Reseed(_))).is_empty();
        let all_have_answered = self.members.voters().without(self.from(|_| true)).is_empty();
        let readable = self.from(|memory| memory.epoch().is_some());
        let is_cold_start = all_have_answered && self.members.are_enough_disks(readable);
        self.newest(|_| true).filter(|_| is_reseeded || is_cold_start)
    }

    /// The epoch to take as promised, unless one of these disks is old and nobody has noticed.
    fn by_bare_majority(self) -> Option<Epoch> {
        let is_sound = |memory: Memory| {
            memory.epoch().is_some() && !matches!(memory, Memory::Disk { caught_up: false, .. })
        };
        let is_enough =
            self.ours.epoch().is_some() && self.members.is_majority(self.from(is_sound));
        self.newest(|_| true).filter(|_| is_enough)
    }

    fn all(self) -> impl Iterator<Item = (CopyId, Memory)> {
        let copies = (0..CopyId::SLOTS as u8).map(CopyId);
        let theirs = copies.filter_map(move |copy| Some((copy, self.recall.answer_of(copy)?)));
        theirs.chain([(self.me, self.ours)])
    }

    fn from(self, test: impl Fn(Memory) -> bool) -> Copies {
        self.all().filter_map(|(copy, memory)| test(memory).then_some(copy)).collect()
    }

    fn newest(self, test: impl Fn(Memory) -> bool) -> Option<Epoch> {
        self.all().filter_map(|(_, memory)| memory.epoch().filter(|_| test(memory))).max()
    }
}
