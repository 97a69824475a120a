//! A stop that has an entry, or may get one, and goes round the log as well. Its key tells the holder that the two are one.

use super::register::{Author, Id, Override, Value};
use super::{MOST_WRITES, Overrides, Rule, State};
use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer};

/// All of it is by the number of a write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct TwoRoads {
    /// The stops that have come to a majority, and have yet to go round.
    asked: Set,
    /// The entry of each that has one, or zero.
    entries: [u8; MOST_WRITES],
    /// The count in the id of each that has gone round, or zero.
    counts: [u8; MOST_WRITES],
    /// The last override that the holder has ended at an entry.
    ended: Id,
}

impl Overrides {
    pub(super) fn note_asked(&self, state: &mut State, value: Value) {
        if self.has_two_roads && value.is_stop {
            state.two_roads.asked.insert(value.write);
        }
    }

    pub(super) fn note_entry(&self, state: &mut State, write: usize) {
        if self.has_two_roads {
            state.two_roads.entries[write] = state.tip;
        }
    }

    /// Ids rise as overrides are made. With one road that is as their writes begin.
    pub(super) fn next_id(&self, state: &mut State, value: Value) -> Id {
        if !self.has_two_roads {
            return Id { epoch: state.epoch, count: value.write };
        }
        let counts = &mut state.two_roads.counts;
        let count = counts.iter().max().map_or(1, |last| last + 1);
        counts[usize::from(value.write)] = count;
        Id { epoch: state.epoch, count }
    }

    pub(super) fn go_round_too(
        &self,
        state: &mut State,
        write: usize,
        seen: &mut Observer,
    ) -> Option<()> {
        let (mut section, TwoRoads { asked, entries, counts, .. }) =
            (state.section?, state.two_roads);
        let value = Value { write: write as u8, is_stop: true };
        require(asked.contains(value.write) && counts[write] == 0)?;
        // The holder passes over a stop whose entry it has.
        require(entries[write] == 0 || entries[write] > section.position)?;
        let (id, base) = (self.next_id(state, value), section.position);
        section.held =
            Some(Override { id, value, base, author: Author::Client, is_survivors: false });
        self.commit(state, section, false, seen);
        Some(())
    }

    /// The last override that is over for a holder which has the log up to `through`, whatever that says.
    pub(super) fn end_at_own_entries(&self, state: &mut State, through: u8) -> Id {
        let TwoRoads { entries, counts, ended, .. } = &mut state.two_roads;
        let over = state.log[usize::from(through)].ended.max(*ended);
        let id = |write: usize| Id { epoch: state.epoch, count: counts[write] };
        let mut standing =
            Vec::from_iter((1..MOST_WRITES).filter(|&it| counts[it] > 0 && id(it) > over));
        standing.sort_by_key(|&it| std::cmp::Reverse(counts[it]));
        if !self.keeps(Rule::ReplacedStopsEndFirst) {
            standing.truncate(1);
        }
        if let Some(&last) = standing.first()
            && standing.iter().all(|&it| (1..=through).contains(&entries[it]))
            && self.keeps(Rule::OwnEntryEndsAStop)
        {
            *ended = id(last);
            for write in standing {
                state.judge.note_saved(write as u8);
            }
        }
        *ended
    }

    fn is_end_owed(&self, state: &State) -> bool {
        state.two_roads.ended > state.newest().ended && self.keeps(Rule::HolderTellsOfTheEnd)
    }

    pub(super) fn land_end(&self, state: &mut State) -> Option<()> {
        require(self.is_end_owed(state))?;
        let mut log = state.newest();
        log.ended = state.two_roads.ended;
        log.listed = log.listed.filter(|it| it.id > log.ended);
        state.append(log);
        Some(())
    }

    /// At rest, if every stop has an entry, none stands over a write that began after it was saved.
    pub(super) fn check_saved_stops(&self, state: &State, seen: &mut Observer) -> Option<()> {
        require(!self.is_end_owed(state))?;
        let TwoRoads { entries, counts, .. } = state.two_roads;
        if self.has_two_roads && (1..MOST_WRITES).all(|it| counts[it] == 0 || entries[it] > 0) {
            let (used, saved) = (state.section?.value(), state.newest().value);
            seen.check(Guarantee::LaterWriteWins, !state.judge.precedes(used.write, saved.write));
        }
        Some(())
    }
}
