//! When a starting copy knows enough to vote.

use baton_model::{BootId, Epoch, NodeId, Now, Restart, Roster};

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
            && self.detector.suspicion(now.local).is_some();
        let wait = if has_stopped { self.out.timing.cycle / 2 } else { self.out.timing.lease / 3 };
        let may_settle =
            is_starting && self.restart == Restart::Provisional && recall.asked_for(now) >= wait;
        let certain = certain(recall, ours, roster);
        let likely = || by_bare_majority(recall, ours, roster).filter(|_| may_settle);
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
