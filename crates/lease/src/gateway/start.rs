//! When a starting gateway knows enough to obey.
//!
//! A majority's epochs need no recalling, since a fresh certificate proves its own. A token's do.
//! Most tokens sit at the top of an era in which a majority has elected. So a gateway that neither most
//! gateways nor every copy can remind hears a majority of voters, and obeys only an era after all that they name.
//!
//! That does not pass a token which has opened a generation. It was saved by its survivor, by each
//! gateway that it named, and by the arbiter, and a gateway waits for them unless it knows that its disk is no image.

use baton_model::{BootId, CopyId, Epoch, LocalTime, Now, Restart, Roster};

use super::Gate;
use super::handback::Handback;
use crate::message::Memory;
use crate::recall::Recall;
use crate::{Awaited, Event, Pass, Start};

/// How many times the absent are asked before the word of most is taken for enough.
const ASKS_BEFORE_MOST_WILL_DO: u32 = 4;

impl Gate {
    pub(super) fn continue_recall(&mut self, now: Now) {
        let Some(recall) = &mut self.recall else { return };
        let others = self.out.roster.node_ids().filter(|&node| node != self.me.into());
        recall.ask(now, others, &mut self.out);
        if let Some(start) = self.recall.as_ref().and_then(|recall| self.settled_start(now, recall))
        {
            // Copies that have all restarted have no holder, and can elect none until they hear that we are ready.
            let has_no_holder = self
                .recall
                .as_ref()
                .is_some_and(|recall| !self.out.roster.copy_ids().any(|copy| recall.is_live(copy)));
            self.start = start;
            self.end_recall(Epoch::NONE);
            if has_no_holder && matches!(start, Start::NeedsEra { .. }) {
                self.pulse.doubt(now.local);
            }
        }
    }

    pub(super) fn handle_pass(&mut self, pass: &Pass) {
        let is_ours = pass.terms.gateway == self.me && pass.terms.stamp.boot() == self.out.boot;
        if is_ours && pass.is_genuine(&self.out.line_name, &*self.out.notary) {
            self.end_recall(pass.terms.fence);
        }
    }

    /// After a blackout a copy may take long to catch up, but its disk shows at once whether it was a survivor.
    pub(super) fn hear_starting_copy(&mut self, copy: CopyId, asker: BootId, trace: Epoch) {
        let is_wanted = self.doubts_disk && asker == self.out.boot;
        if let Some(recall) = self.recall.as_mut().filter(|_| is_wanted) {
            recall.starting.insert(copy);
            if trace.generation() > self.fence.generation() {
                self.fence = trace;
            }
        }
    }

    /// Our answer to a node that asks what the newest epoch is.
    pub(super) fn memory(&self) -> Memory {
        // Our log may know more than our disk, though it cannot stand in for a lost one.
        let saved = self.saved_fence.map(|saved| saved.max(self.fence));
        match (&self.recall, saved) {
            (None, _) if self.start.floor() == Epoch::NONE => Memory::Live(self.fence),
            (Some(_), Some(saved)) if self.doubts_disk => Memory::Doubted(saved),
            _ => Memory::Disk { saved, caught_up: false },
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
            doubts_disk: self.doubts_disk && !has_forgotten,
            copies: copies.filter(|&copy| recall.answer_of(copy).is_none()).collect(),
            gateways: siblings.filter(is_awaited).collect(),
        }
    }

    /// When a link comes back, the last copies' answers are just behind the majority's, and spare us a lease.
    fn settled_start(&self, now: Now, recall: &Recall) -> Option<Start> {
        let may_hear_more = now.local - recall.grew_at < self.out.timing.retry / 2;
        self.start_on(now, recall)
            .filter(|&start| !may_hear_more || self.token_out_of_hearing(start, recall).is_none())
    }

    /// How we start, if these answers are enough.
    fn start_on(&self, now: Now, recall: &Recall) -> Option<Start> {
        let (roster, absent) = (self.out.roster, self.awaited(recall));
        let has_asked = |times| recall.asked_for(now) >= self.out.timing.retry * times;
        let has_heard_all = self.has_heard_all(recall, absent);
        let most_confirm =
            roster.gateways > 1 && 2 * absent.gateways.len() < roster.gateways.into();
        let all_confirm = most_confirm && absent.gateways.is_empty() && has_asked(1);
        let has_waited = has_heard_all || all_confirm || has_asked(ASKS_BEFORE_MOST_WILL_DO);
        let has_sources = match absent {
            Awaited { has_forgotten: true, .. } => has_heard_all,
            Awaited { doubts_disk: true, .. } => {
                most_confirm && self.is_more_than_images(recall) || self.do_copies_vouch(recall)
            }
            _ if most_confirm => return has_waited.then_some(Start::Undriven),
            _ => true,
        };
        let has_majority = usize::from(roster.copies) - absent.copies.len() >= roster.majority();
        if !has_majority && has_asked(ASKS_BEFORE_MOST_WILL_DO) {
            return (has_sources && self.are_most_at_work(recall)).then_some(Start::Undriven);
        }
        (has_sources && has_majority && has_waited).then(|| self.start_on_voters_word(recall))
    }

    /// Siblings that doubt their disks may have forgotten the same token as we. So one must be sure, unless
    /// no copy is away that can have been its survivor, or a majority has seen no time pass for it.
    fn is_more_than_images(&self, recall: &Recall) -> bool {
        let roster = self.out.roster;
        let is_sure = |it| matches!(it, Memory::Live(_) | Memory::Disk { saved: Some(_), .. });
        let is_recent = |it: &_| matches!(it, Memory::JustDriven(_) | Memory::JustSeenDriven(_));
        roster.gateway_ids().filter_map(|sibling| recall.answer_of(sibling)).any(is_sure)
            || self.awaited(recall).copies.without(recall.starting).is_empty()
            || recall.answers().filter(is_recent).count() >= roster.majority()
            || self.restart == Restart::Provisional
    }

    /// Whether we and the siblings that are at work make most of the gateways. Those have forgotten no token, in an era or not.
    fn are_most_at_work(&self, recall: &Recall) -> bool {
        let roster = self.out.roster;
        let at_work = roster.gateway_ids().filter(|&sibling| recall.is_live(sibling)).count();
        at_work > 0 && 2 * (at_work + 1) > roster.gateways.into()
    }

    /// Whether every node has answered, and some of them would remember any token.
    fn has_heard_all(&self, recall: &Recall, absent: Awaited) -> bool {
        absent.copies.is_empty()
            && absent.gateways.iter().all(|gateway| recall.answer_of(gateway).is_some())
            && (self.do_copies_vouch(recall) || self.has_heard_a_fence(recall))
    }

    fn has_heard_a_fence(&self, recall: &Recall) -> bool {
        let has_fence = |gateway| recall.answer_of(gateway).and_then(Memory::epoch).is_some();
        self.out.roster.gateway_ids().any(has_fence)
    }

    fn do_copies_vouch(&self, recall: &Recall) -> bool {
        self.out.roster.copy_ids().all(|copy| match recall.answer_of(copy) {
            Some(Memory::Restarted(_)) => self.saved_fence.is_some(),
            _ => recall.is_live(copy),
        })
    }

    /// One of a majority has promised each era in which we can have taken a token. We need no new one
    /// if they have promised nothing, or if every copy has heard us at work and would name the token.
    fn start_on_voters_word(&self, recall: &Recall) -> Start {
        let roster = self.out.roster;
        let promised = roster.copy_ids().filter_map(|copy| recall.answer_of(copy)?.epoch());
        let promised = promised.max().unwrap_or_default();
        // Only a line's first holder knows that a gateway is new, so its last gateways must not end that epoch.
        let is_new_line = promised < Epoch::NONE.rounds_later(2)
            && self.awaited(recall).copies.is_empty()
            && roster.gateway_ids().any(|sibling| recall.is_live(sibling));
        let all_recall = roster.copy_ids().all(|copy| recall.is_live(copy));
        if promised == Epoch::NONE || all_recall || is_new_line {
            return Start::Undriven;
        }
        // No machine is rebooted or restored that quickly, so their clocks must have stood still.
        let was_quick = !self.doubts_disk && was_just_driven(recall, roster);
        let is_witnessed = self.has_heard_a_fence(recall) || was_quick;
        Start::NeedsEra { floor: promised.next_era(), is_witnessed }
    }

    fn end_recall(&mut self, least: Epoch) {
        let Some(recall) = self.recall.take() else { return };
        self.fence = recall.newest().max(self.fence).max(least);
        // Our last life may have co-signed for a token, and our silence was timed on our own clock.
        // Our disk would then hold its epoch, or be from before it.
        let saved = self.saved_fence.unwrap_or_default();
        let generation = Epoch::of_generation(self.fence.generation());
        let known = [saved, self.fence, least, generation, recall.newest_token].into_iter();
        let known = known.chain(self.token_out_of_hearing(self.start, &recall));
        let token = known.filter(|epoch| epoch.is_token() && *epoch >= saved).max();
        if let Some(hidden) = token.filter(|&token| token < self.fence && !self.fence.is_token()) {
            self.start = self.start.after(hidden);
        }
        let (all, began) =
            (self.out.roster.gateway_ids().collect(), self.out.stamp(LocalTime::default()));
        self.handback = token.map(|token| Handback::new(token, all, began));
        self.save_fence();
        self.out.tell(Event::Recalled(self.fence));
    }

    /// The last that we can have forgotten, if an absent copy may be driving an absent sibling under it.
    fn token_out_of_hearing(&self, start: Start, recall: &Recall) -> Option<Epoch> {
        let Start::NeedsEra { floor, is_witnessed: false } = start else { return None };
        let Awaited { copies, gateways, .. } = self.awaited(recall);
        (!copies.is_empty() && !gateways.is_empty()).then(|| floor.round_before())
    }
}

/// Whether our holder says that no token can have come since it drove us. That rests on its clock, which
/// may have stood still, so the rest of a majority must say the same by theirs.
fn was_just_driven(recall: &Recall, roster: Roster) -> bool {
    let holders = recall.answers().filter(|it| matches!(it, Memory::JustDriven(_))).count();
    let others = recall.answers().filter(|it| matches!(it, Memory::JustSeenDriven(_))).count();
    holders > 0 && holders + others >= roster.majority()
}
