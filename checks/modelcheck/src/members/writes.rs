//! The point plane's side: one write, at any stage, which every later majority must find.
//!
//! A promise or a vote for an action's id, or for a revision, is such a write too.

use super::{COPIES, Change, Heirs, Progress, Rule, Sets};
use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Writes {
    /// The sets that the line goes through.
    pub sets: Sets,
    /// How the new set inherits.
    pub heirs: Heirs,
    /// How many times a disk may be lost.
    pub lost_disks: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// The next stage is chosen.
    Decide,
    /// The writer hears of the next stage.
    WriterLearns,
    /// A copy syncs the write, and says so.
    Acknowledge { copy: usize },
    /// The writer says "saved".
    Save,
    /// An heir merges a snapshot.
    Merge { heirs: Set, from: usize },
    /// It has merged enough, and has synced.
    Inherit,
    /// A copy loses its disk.
    LoseDisk { copy: usize },
    /// It catches up.
    CatchUp { copy: usize, stage: u8, witnesses: Set },
    /// A reader at this stage asks all the copies that lack the write.
    Read { stage: u8 },
}

/// The copies, the writer, and the heirs whose turn it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    progress: Progress,
    /// The copies that have the write on their disks.
    holders: Set,
    /// For each copy, which losses of a disk it has seen.
    restarts_seen: [Set; COPIES],
    writer_stage: u8,
    acknowledged: Round,
    is_saved: bool,
    /// Those that have lacked the write since it was saved, if old answers count.
    have_lacked: Set,
    heirs: Set,
    merged: Round,
    /// The last joint stage in which a copy has inherited.
    inherited: u8,
}

/// Answers, which are all dropped when one tells of a restart.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Round {
    from: Set,
    restarts_seen: Set,
}

impl Round {
    fn hear(&mut self, from: usize, restarts_seen: Set) {
        let all: Set = self.restarts_seen.iter().chain(restarts_seen.iter()).collect();
        if all != self.restarts_seen {
            *self = Self { from: Set::default(), restarts_seen: all };
        }
        self.from.insert(from);
    }
}

const LATE: &str = "a write of the first stage is saved after the last is chosen";
const JOINT: &str = "a write is saved in a joint stage";
const MENDED: &str = "a copy that lost its disk catches up in a joint stage";

impl Writes {
    fn change(&self) -> Change {
        Change { sets: self.sets, heirs: self.heirs, without: self.without }
    }

    fn save(&self, state: &mut State, seen: &mut Observer) -> Option<()> {
        let (change, stage) = (self.change(), state.writer_stage);
        require(!state.is_saved && change.is_majority(stage, state.acknowledged.from))?;
        seen.reach(LATE, stage == 0 && state.progress.decided == change.last_stage());
        seen.reach(JOINT, stage == 1);
        (state.is_saved, state.writer_stage, state.acknowledged) = (true, 0, Round::default());
        if !change.keeps(Rule::AskAgain) {
            state.have_lacked = lacking(state).collect();
        }
        Some(())
    }

    fn merge(&self, state: &mut State, heirs: Set, from: usize) -> Option<()> {
        self.change().let_heir_hear(&mut state.progress, heirs, from)?;
        require(
            std::mem::replace(&mut state.heirs, heirs) == heirs || state.merged.from.is_empty(),
        )?;
        let keeps_rounds = self.change().keeps(Rule::HeirKeepsToOneRound);
        let restarts_seen = if keeps_rounds { state.restarts_seen[from] } else { Set::default() };
        state.merged.hear(from, restarts_seen);
        if state.holders.contains(from) {
            heirs.iter().for_each(|heir| state.holders.insert(heir));
        }
        Some(())
    }

    fn inherit(&self, state: &mut State) -> Option<()> {
        require(self.change().may_inherit(&state.progress, state.heirs))?;
        require(self.change().heir_has_heard_enough(&state.progress, state.merged.from))?;
        state.heirs.iter().for_each(|heir| state.progress.heirs.insert(heir));
        (state.heirs, state.merged) = Default::default();
        state.inherited = state.progress.decided;
        Some(())
    }

    fn lose_disk(&self, state: &mut State, copy: usize) -> Option<()> {
        state.restarts_seen[copy].insert(state.progress.lost_disks);
        state.progress.lose_disk(copy, self.lost_disks)?;
        state.holders.remove(copy);
        if state.heirs.contains(copy) {
            (state.heirs, state.merged) = Default::default();
        }
        Some(())
    }

    fn catch_up(&self, state: &mut State, copy: usize, stage: u8, witnesses: Set) -> Option<()> {
        self.change().start(&mut state.progress, copy, stage, witnesses)?;
        for witness in witnesses.iter() {
            state.restarts_seen[copy].iter().for_each(|it| state.restarts_seen[witness].insert(it));
            if state.holders.contains(witness) {
                state.holders.insert(copy);
            }
        }
        Some(())
    }

    fn misses_the_write(&self, state: &State, stage: u8) -> bool {
        let asked = lacking(state).filter(|&it| self.change().answers(&state.progress, it, stage));
        self.change().is_majority(stage, asked.chain(state.have_lacked.iter()).collect())
    }
}

fn lacking(state: &State) -> impl Iterator<Item = usize> {
    (0..COPIES).filter(|&copy| !state.holders.contains(copy))
}

impl Specification for Writes {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        let (copies, stages) = (self.change().copies(), 0..=self.change().last_stage());
        let mut steps = vec![Step::Decide, Step::WriterLearns, Step::Save, Step::Inherit];
        steps.extend(stages.clone().map(|stage| Step::Read { stage }));
        steps.extend(self.change().hearings().map(|(heirs, from)| Step::Merge { heirs, from }));
        for copy in 0..copies {
            steps.extend([Step::Acknowledge { copy }, Step::LoseDisk { copy }]);
            for witnesses in Set::all_below(copies) {
                steps.extend(stages.clone().map(|stage| Step::CatchUp { copy, stage, witnesses }));
            }
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Decide => {
                self.change().decide(&mut state.progress)?;
                (state.heirs, state.merged) = Default::default();
            }
            Step::WriterLearns => {
                require(!state.is_saved && state.writer_stage < state.progress.decided)?;
                state.writer_stage += 1;
                state.acknowledged = Round::default();
            }
            Step::Acknowledge { copy } => {
                let answers = self.change().answers(&state.progress, copy, state.writer_stage);
                require(answers && !state.is_saved)?;
                state.holders.insert(copy);
                state.acknowledged.hear(copy, state.restarts_seen[copy]);
            }
            Step::Save => self.save(state, seen)?,
            Step::Merge { heirs, from } => self.merge(state, heirs, from)?,
            Step::Inherit => self.inherit(state)?,
            Step::LoseDisk { copy } => self.lose_disk(state, copy)?,
            Step::CatchUp { copy, stage, witnesses } => {
                self.catch_up(state, copy, stage, witnesses)?;
                seen.reach(MENDED, stage == 1);
                seen.check(Guarantee::NoStartInThePast, stage >= state.inherited);
                let has_all = state.holders.contains(copy) || !state.is_saved;
                seen.check(Guarantee::SavedIsNeverLost, has_all);
            }
            Step::Read { stage } => {
                require(state.is_saved && stage <= state.progress.decided)?;
                seen.check(Guarantee::SavedIsNeverLost, !self.misses_the_write(state, stage));
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        [LATE, JOINT].into_iter().chain((self.lost_disks > 0).then_some(MENDED)).collect()
    }
}
