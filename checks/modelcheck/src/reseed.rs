//! A reseed: what it gives up stays gone, and it costs no write that a majority has saved and kept.
//!
//! There is one reseeding token, granted at any time, whether or not it was needed. One write is on
//! some disks from the start, and may be given up. Another is saved at any time, and no disk that has
//! it is lost. Copies take each other's values whenever they speak, caught up or not.

use crate::set::{Set, pairs};
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const COPIES: usize = 5;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Reseed {
    /// 3 to 5.
    pub copies: usize,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What makes a reseed final, and safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A copy that hears that a reseed is done, and had not heard of it before, drops its values.
    AbsenteeDrops,
    /// Until then, nothing that it says is taken.
    AbsenteeIsIgnored,
    /// A reseed is done only when a majority's disks say that they have heard of it.
    MajorityHearsFirst,
}

/// What can happen. Copies are numbered from 0, and the first is the seed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// The seed gets its token.
    Token,
    /// A copy takes a message from another, with all its values.
    Hear { copy: usize, from: usize },
    /// A majority syncs the new write, in a round in which none of them hears any news of the reseed.
    Save { at: Set },
    /// A copy has merged these, itself included, and says that the reseed is done.
    Conclude { copy: usize, merged: Set },
    /// A copy syncs.
    Sync { copy: usize },
    /// A copy restarts from its disk.
    Restart { copy: usize },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Knows {
    #[default]
    Nothing,
    Heard,
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Data {
    knows: Knows,
    has_old: bool,
    has_new: bool,
}

/// The whole line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    memory: [Data; COPIES],
    disks: [Data; COPIES],
    is_saved: bool,
    /// Whether all who have heard of the reseed have once known it done, and lacked the old write.
    is_given_up: bool,
}

const GIVEN_UP: &str = "a copy drops a write that was given up";

impl Data {
    fn merge(&mut self, theirs: Self) {
        self.has_old |= theirs.has_old;
        self.has_new |= theirs.has_new;
    }
}

impl Reseed {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_majority(&self, copies: Set) -> bool {
        copies.len() > self.copies / 2
    }

    fn hear(&self, ours: &mut Data, theirs: Data) {
        let is_absentee = |a: Data, b: Data| (a.knows, b.knows) == (Knows::Nothing, Knows::Done);
        if is_absentee(*ours, theirs) && self.keeps(Rule::AbsenteeDrops) {
            *ours = Data::default();
        }
        if !is_absentee(theirs, *ours) || !self.keeps(Rule::AbsenteeIsIgnored) {
            ours.merge(theirs);
        }
        ours.knows = ours.knows.max(theirs.knows);
    }

    fn conclude(&self, state: &mut State, copy: usize, merged: Set) -> Option<()> {
        let have_heard = merged.iter().all(|copy| state.disks[copy].knows > Knows::Nothing);
        require(self.is_majority(merged) && merged.contains(copy))?;
        require(state.memory[copy].knows == Knows::Heard)?;
        require(have_heard || !self.keeps(Rule::MajorityHearsFirst))?;
        for source in merged.iter() {
            let theirs = state.memory[source];
            state.memory[copy].merge(theirs);
        }
        state.memory[copy].knows = Knows::Done;
        Some(())
    }

    fn check(&self, state: &mut State, seen: &mut Observer) {
        let is_kept = state.disks.iter().any(|disk| disk.has_new);
        seen.check(Guarantee::SavedIsNeverLost, is_kept || !state.is_saved);
        let involved =
            state.memory.iter().chain(&state.disks).filter(|it| it.knows > Knows::Nothing);
        let is_gone = involved.clone().all(|data| !data.has_old);
        seen.check(Guarantee::GivenUpStaysGone, is_gone || !state.is_given_up);
        let done = (0..self.copies).filter(|&copy| state.disks[copy].knows == Knows::Done);
        state.is_given_up |= is_gone
            && self.is_majority(done.collect())
            && involved.clone().all(|data| data.knows == Knows::Done);
        seen.reach(GIVEN_UP, state.memory.iter().all(|data| !data.has_old));
    }
}

impl Specification for Reseed {
    type State = State;
    type Step = Step;

    /// Only the last copy has the old write.
    fn start(&self) -> State {
        let mut disks = [Data::default(); COPIES];
        disks[self.copies - 1].has_old = true;
        State { memory: disks, disks, ..State::default() }
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::Token];
        steps.extend(Set::all_below(self.copies).map(|at| Step::Save { at }));
        steps.extend(pairs(self.copies, self.copies).map(|(copy, from)| Step::Hear { copy, from }));
        for copy in 0..self.copies {
            steps.extend(Set::all_below(self.copies).map(|merged| Step::Conclude { copy, merged }));
            steps.extend([Step::Sync { copy }, Step::Restart { copy }]);
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Token => {
                require(state.memory.iter().all(|data| data.knows == Knows::Nothing))?;
                state.memory[0].knows = Knows::Heard;
            }
            Step::Hear { copy, from } => {
                let theirs = state.memory[from];
                self.hear(&mut state.memory[copy], theirs);
            }
            Step::Save { at } => {
                let have_heard =
                    at.iter().filter(|&copy| state.memory[copy].knows > Knows::Nothing);
                let agree = [0, at.len()].contains(&have_heard.count());
                require(!state.is_saved && self.is_majority(at) && agree)?;
                for copy in at.iter() {
                    state.memory[copy].has_new = true;
                    state.disks[copy] = state.memory[copy];
                }
                state.is_saved = true;
            }
            Step::Conclude { copy, merged } => self.conclude(state, copy, merged)?,
            Step::Sync { copy } => state.disks[copy] = state.memory[copy],
            Step::Restart { copy } => state.memory[copy] = state.disks[copy],
        }
        self.check(state, seen);
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![GIVEN_UP]
    }
}
