//! How a gateway restarts, and learns of the tokens that it may have forgotten.

use super::{ADMITTED, BLANK, Gateway, REMINDED, Rule, State, Tokens};
use crate::set::Set;
use crate::specification::require;
use crate::{Disks, Observer};

impl Tokens {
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
            is_restored: match disk {
                Disks::Kept => last.is_restored,
                Disks::Lost => false,
                Disks::Old => self.notices_images,
            },
            owes_reminder: last.owes_reminder,
            is_unheard: last.is_unheard,
            honours: granted.filter(|_| !self.keeps(Rule::TokenNamesBoots)).collect(),
            quoted_by: Set::default(),
            promised: Set::default(),
            forgotten: last.forgotten.iter().chain(last.promised.iter()).collect(),
            obeyed: last.obeyed,
        };
        let bad_disks = state.gateways.iter().filter(|gateway| gateway.has_bad_disk).count();
        require(bad_disks <= self.bad_disks)
    }

    /// It may go on as soon as the rule allows, so these are all the answers that it gets.
    pub(super) fn recall(
        &self,
        state: &mut State,
        index: usize,
        siblings: Set,
        every_copy: bool,
        seen: &mut Observer,
    ) -> Option<()> {
        let gateway = state.gateways[index];
        let answer_of = |sibling: usize| match state.gateways[sibling] {
            Gateway { is_starting: true, saved_fence, .. } => saved_fence,
            Gateway { fence, .. } => Some(fence),
        };
        let fences = siblings.iter().filter_map(answer_of).count() + 1;
        let of_siblings = siblings.iter().filter_map(answer_of).max();
        let copies_vouch = every_copy && !gateway.owes_reminder;
        let heard = siblings.len() + 1;
        let of_most = gateway.saved_fence.is_some()
            && (2 * fences > self.gateways && (fences > 1 || !self.keeps(Rule::NotOnItsOwnDisk))
                || heard > 1 && !self.keeps(Rule::MostGateways));
        let others = || siblings.iter().map(|sibling| state.gateways[sibling]);
        let is_no_image =
            |it: Gateway| !it.is_starting || it.saved_fence.is_some() && !it.is_restored;
        let is_confirmed = of_most
            && (every_copy
                || siblings.is_empty()
                || others().any(is_no_image)
                || !self.keeps(Rule::NotOnOtherImages));
        require(match gateway.saved_fence {
            Some(_) => copies_vouch || is_confirmed || !gateway.is_restored,
            None => {
                (every_copy || !self.keeps(Rule::BlankDiskWaitsForCopies))
                    && (heard == self.gateways || !self.keeps(Rule::BlankDiskWaitsForSiblings))
                    && (copies_vouch && !gateway.is_unheard || of_siblings.is_some())
            }
        })?;
        let of_copies = every_copy.then_some(state.newest_majority.max(state.survivor_knows));
        let at_work = others().filter(|it| !it.is_starting).count() + 1;
        let trusts_most = !gateway.is_restored || at_work > 1 && 2 * at_work > self.gateways;
        let is_sure = of_most && trusts_most || copies_vouch && !gateway.is_unheard;
        let has_era = !is_sure && !self.opens_generations && self.keeps(Rule::NewEra);
        let of_era = has_era.then(|| state.newest_token_before(index));
        let answer = of_siblings.max(of_copies).max(of_era).unwrap_or(0);
        self.end_start(&mut state.gateways[index], answer)?;
        seen.reach(BLANK, gateway.saved_fence.is_none() && answer == 2);
        Some(())
    }

    /// The pass is as old as it can be: signed just after this boot began.
    pub(super) fn admit(&self, state: &mut State, index: usize, seen: &mut Observer) -> Option<()> {
        let counted = state.newest_token_before(index);
        let told = if self.keeps(Rule::PassNamesBoot) { counted } else { 0 };
        self.end_start(&mut state.gateways[index], told)?;
        seen.reach(ADMITTED, counted > 0);
        Some(())
    }

    pub(super) fn survivor_forgets(&self, state: &mut State, disk: Disks) -> Option<()> {
        (state.survivor_knows, state.orphaned) = (0, state.newest_token);
        for gateway in &mut state.gateways[..self.gateways] {
            gateway.owes_reminder = disk == Disks::Lost && self.keeps(Rule::ForgetfulCopySaysSo);
            gateway.is_unheard = self.keeps(Rule::RestartedCopySaysSo);
        }
        Some(())
    }

    fn end_start(&self, gateway: &mut Gateway, learned: u8) -> Option<()> {
        require(gateway.is_starting)?;
        require(self.may_speak(gateway) || !self.keeps(Rule::SilenceBeforeLearning))?;
        (gateway.fence, gateway.is_starting) = (gateway.fence.max(learned), false);
        Some(())
    }
}

impl State {
    /// The newest that was granted before this boot of the gateway.
    fn newest_token_before(&self, index: usize) -> u8 {
        let tokens = (2..=self.newest_token).step_by(2);
        tokens.filter(|&token| !self.gateways[index].honours.contains(token)).max().unwrap_or(0)
    }

    pub(super) fn remind(&mut self, index: usize, seen: &mut Observer) -> Option<()> {
        let gateway = &mut self.gateways[index];
        require((gateway.owes_reminder || gateway.is_unheard) && !gateway.is_starting)?;
        seen.reach(REMINDED, gateway.fence == 2);
        (gateway.owes_reminder, gateway.is_unheard) = (false, false);
        self.survivor_knows = self.survivor_knows.max(gateway.fence);
        Some(())
    }
}
