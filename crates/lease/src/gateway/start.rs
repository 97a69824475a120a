//! When a starting gateway knows enough to obey.
//!
//! A majority's epochs need no recalling, since a fresh certificate proves its own. A token's do.
//! It was saved by its survivor, by each gateway that it named, and by the arbiter, but a gateway
//! that has forgotten it cannot tell which nodes those were.

use baton_model::{Epoch, LocalTime, Now, Restart, Roster};

use super::Gate;
use super::handback::Handback;
use crate::message::Memory;
use crate::recall::Recall;
use crate::{Awaited, Event, Pass};

/// How many times the absent are asked before most gateways' word is taken for enough.
const ASKS_BEFORE_MOST_WILL_DO: u32 = 4;

impl Gate {
    pub(super) fn continue_recall(&mut self, now: Now) {
        let Some(recall) = &mut self.recall else { return };
        let others = self.out.roster.node_ids().filter(|&node| node != self.me.into());
        recall.ask(now, others, &mut self.out);
        if self.recall.as_ref().is_some_and(|recall| self.has_heard_enough(now, recall)) {
            self.end_recall(Epoch::NONE);
        }
    }

    pub(super) fn handle_pass(&mut self, pass: &Pass) {
        let is_ours = pass.terms.gateway == self.me && pass.terms.stamp.boot() == self.out.boot;
        if is_ours && pass.is_genuine(&self.out.line_name, &*self.out.notary) {
            self.end_recall(pass.terms.fence());
        }
    }

    /// Our answer to a node that asks what the newest epoch is.
    pub(super) fn memory(&self) -> Memory {
        // Our log may know more than our disk, though it cannot stand in for a lost one.
        let saved = self.saved_fence.map(|saved| saved.max(self.fence));
        match self.recall {
            Some(_) => Memory::Disk { saved, caught_up: false },
            None => Memory::Live(self.fence),
        }
    }

    pub(super) fn awaited(&self, recall: &Recall) -> Awaited {
        let siblings = self.out.roster.gateway_ids().filter(|&gateway| gateway != self.me);
        let copies = self.out.roster.copy_ids();
        let has_forgotten = self.saved_fence.is_none();
        // A sibling that has lost its disk cannot confirm ours.
        let is_awaited = |&gateway: &_| {
            recall
                .answer_of(gateway)
                .is_none_or(|memory| memory.epoch().is_none() && !has_forgotten)
        };
        Awaited {
            has_forgotten,
            copies: copies.filter(|&copy| recall.answer_of(copy).is_none()).collect(),
            gateways: siblings.filter(is_awaited).collect(),
        }
    }

    fn has_heard_enough(&self, now: Now, recall: &Recall) -> bool {
        let (roster, timing) = (self.out.roster, self.out.timing);
        let absent = self.awaited(recall);
        let all_have_answered = absent.copies.is_empty()
            && absent.gateways.iter().all(|gateway| recall.answer_of(gateway).is_some());
        let vouches = |copy| match recall.answer_of(copy) {
            Some(Memory::Restarted(_)) => !absent.has_forgotten,
            _ => recall.is_live(copy),
        };
        let copies_vouch = roster.copy_ids().all(vouches);
        let has_fence = |gateway| recall.answer_of(gateway).and_then(Memory::epoch).is_some();
        if all_have_answered && (copies_vouch || roster.gateway_ids().any(has_fence)) {
            return true;
        }
        if absent.has_forgotten {
            return false;
        }
        // Our disk may be old, but one dead node must not keep a sound one dark.
        let is_lone = roster.gateways == 1;
        let most_have_answered = 2 * absent.gateways.len() < roster.gateways.into();
        let waited = recall.asked_for(now);
        if most_have_answered && !is_lone || was_just_driven(recall, roster) {
            let have_all_confirmed = !is_lone && absent.gateways.is_empty();
            let asks = if have_all_confirmed { 1 } else { ASKS_BEFORE_MOST_WILL_DO };
            return waited >= timing.retry * asks;
        }
        // These are the weakest grounds, so we wait longer for better, but not into the safe state.
        let patience = timing.lease.min(timing.hold.saturating_sub(timing.lease)) / 2;
        let may_guess = is_lone && self.restart == Restart::Provisional;
        waited >= patience && (copies_vouch || may_guess)
    }

    fn end_recall(&mut self, least: Epoch) {
        let Some(recall) = self.recall.take() else { return };
        self.fence = recall.newest().max(self.fence).max(least);
        // Our last life may have co-signed for a token, and our silence was timed on our own clock.
        // Our disk would then hold its epoch, or have forgotten its whole generation.
        let saved = self.saved_fence.unwrap_or_default();
        let generation = self.fence.generation();
        let may_have_signed = saved.is_token() || saved.generation() < generation;
        let token = may_have_signed.then(|| Epoch::of_generation(generation).max(saved));
        let (all, began) =
            (self.out.roster.gateway_ids().collect(), self.out.stamp(LocalTime::default()));
        self.handback = token.map(|token| Handback::new(token, all, began));
        self.save_fence();
        self.out.tell(Event::Recalled(self.fence));
    }
}

/// Whether our holder says that no token can have come since it drove us. That rests on its clock, which
/// may have stood still, so the rest of a majority must say the same by theirs.
fn was_just_driven(recall: &Recall, roster: Roster) -> bool {
    let holders = recall.answers().filter(|it| matches!(it, Memory::JustDriven(_))).count();
    let others = recall.answers().filter(|it| matches!(it, Memory::JustSeenDriven(_))).count();
    holders > 0 && holders + others >= roster.majority()
}
