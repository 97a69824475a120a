//! From a restart to Provisional or Serving.

use super::state::{Replica, Standing, State, Version};
use super::{COLD_START, DROPPED, PROVISIONAL, Points, RECOVERED, Rule, WITHDRAWN_LATE, WITNESSES};
use crate::set::Set;
use crate::specification::require;
use crate::{Disks, Guarantee, Observer, Restart};

impl Points {
    pub(super) fn restart(&self, state: &mut State, copy: usize, disk: Disks) -> Option<()> {
        state.restarts.spend()?;
        self.forget(state, copy, disk);
        let bad_disks = state.copies.iter().filter(|copy| copy.has_bad_disk).count();
        require(bad_disks <= self.copies - self.majority())
    }

    pub(super) fn blackout(&self, state: &mut State) -> Option<()> {
        state.restarts.spend()?;
        (0..self.copies).for_each(|copy| self.forget(state, copy, Disks::Kept));
        Some(())
    }

    /// The disk is taken not to remember that anything on it was saved.
    fn forget(&self, state: &mut State, copy: usize, fate: Disks) {
        let last = state.copies[copy];
        let (disk, is_marked) = match fate {
            Disks::Kept => (last.disk, last.is_marked && self.keeps(Rule::LostMarkIsSynced)),
            Disks::Lost => (Version::default(), true),
            Disks::Old => (Version::default(), false),
        };
        let rounds = state.copies.iter_mut().map(|other| &mut other.round);
        for round in rounds.filter(|round| round.has_answers() && self.keeps(Rule::Rounds)) {
            round.restarted.insert(copy);
            round.have_news.insert(copy);
        }
        state.is_withdrawn |= last.is_writer && !self.keeps(Rule::NextLifeServesFirst);
        let is_bound_on_disk = last.is_bound_on_disk && fate == Disks::Kept;
        state.copies[copy] = Replica {
            standing: Standing::CatchingUp,
            set_aside: disk,
            disk,
            was_writer: last.is_writer || last.was_writer,
            is_bound_on_disk,
            is_set_aside_bound: is_bound_on_disk,
            is_marked,
            has_bad_disk: last.has_bad_disk || fate != Disks::Kept,
            read: last.read,
            owed: state.highest_saved(),
            ..Replica::default()
        };
    }

    pub(super) fn merge(
        &self,
        state: &mut State,
        copy: usize,
        from: usize,
        seen: &mut Observer,
    ) -> Option<()> {
        let Replica { standing, goal, round, .. } = state.copies[copy];
        require(standing < Standing::Serving && goal.is_none() && !round.merged.contains(from))?;
        if self.exchange(state, copy, from, seen) {
            let (source, copy) = (state.copies[from], &mut state.copies[copy]);
            (copy.held, copy.shown) = (copy.held.max(source.held), copy.shown.max(source.shown));
            copy.set_aside = copy.set_aside.max(source.set_aside);
            copy.is_set_aside_bound |= source.is_set_aside_bound;
            let is_witness =
                source.standing == Standing::Serving || !self.keeps(Rule::WitnessesAreServing);
            copy.round.merged.insert(from);
            copy.round.serving += u8::from(is_witness);
            copy.round.sound += u8::from(!source.is_marked);
        }
        Some(())
    }

    /// A provisional start waits for nobody's silence here, and no gateway notices an old disk.
    pub(super) fn conclude(&self, copy: &mut Replica, seen: &mut Observer) -> Option<()> {
        let witnesses = self.copies - self.majority() + 1;
        let itself = usize::from(!self.keeps(Rule::MergeWitnesses));
        let by_witnesses = usize::from(copy.round.serving) + itself >= witnesses;

        let merged = copy.round.merged.len() + 1;
        let sound = usize::from(copy.round.sound) + usize::from(!copy.is_marked);
        let is_cold_start = sound >= self.majority()
            && (merged == self.copies || !self.keeps(Rule::ColdStartMergesAll));
        let is_provisional = self.restart == Restart::Provisional
            && if self.keeps(Rule::ProvisionalNeedsDisks) {
                sound >= self.majority() && !copy.is_marked
            } else {
                merged >= self.majority()
            };

        let is_certain = by_witnesses || is_cold_start;
        let standing = if is_certain { Standing::Serving } else { Standing::Provisional };
        require((is_certain || is_provisional) && standing > copy.standing && copy.goal.is_none())?;
        seen.reach(WITNESSES, by_witnesses);
        seen.reach(COLD_START, is_cold_start && !by_witnesses);
        seen.reach(PROVISIONAL, !is_certain);
        if !by_witnesses && self.keeps(Rule::SetAsideNeedsWitnesses) {
            copy.held = copy.held.max(copy.set_aside);
        }
        copy.set_aside = if by_witnesses { copy.set_aside } else { Version::default() };
        copy.goal = Some((standing, copy.held));
        (copy.round.merged, copy.round.serving, copy.round.sound) = (Set::default(), 0, 0);
        copy.round.tidy();
        Some(())
    }

    /// A write-back ends when the write, or any later one, is known to be saved.
    pub(super) fn serve(&self, state: &mut State, copy: usize, seen: &mut Observer) -> Option<()> {
        let saved = state.saved.iter().filter_map(|write| state.writes[write]);
        let copy = &mut state.copies[copy];
        let (standing, pending) = copy.goal.take()?;
        if copy.shown < pending && self.keeps(Rule::WriteBack) {
            copy.shown = saved.filter(|&version| version >= pending).min()?;
            copy.held = copy.held.max(copy.shown);
        }
        seen.check(Guarantee::SavedIsNeverLost, copy.shown >= copy.owed);
        seen.reach(RECOVERED, copy.is_marked && copy.owed > Version::default());
        if self.keeps(Rule::SyncBeforeServing) {
            copy.disk = copy.held;
        }
        (copy.standing, copy.is_marked, copy.owed) = (standing, false, Version::default());
        copy.set_aside = Version::default();
        copy.is_bound = self.withdraws && copy.held > Version::default();
        (copy.is_bound_on_disk, copy.is_set_aside_bound) = (copy.is_bound, false);
        copy.has_bad_disk &= standing < Standing::Serving;
        if standing == Standing::Serving && std::mem::take(&mut copy.was_writer) {
            let is_unsaved = copy.shown == Version::default();
            seen.reach(WITHDRAWN_LATE, is_unsaved);
            state.is_withdrawn |= is_unsaved;
        }
        Some(())
    }
}

/// It has heard of the withdrawal, and no disk that it has merged counted toward a write-back.
pub(super) fn drop_set_aside(state: &mut State, copy: usize, seen: &mut Observer) -> Option<()> {
    let (copy, none) = (&mut state.copies[copy], Version::default());
    require(state.is_withdrawn && copy.set_aside > none && !copy.is_set_aside_bound)?;
    seen.reach(DROPPED, true);
    (copy.set_aside, copy.disk) = (none, copy.disk.min(copy.held));
    Some(())
}
