//! A revision is committed, and at first only one copy knows it. No section may later go back to the one before.
//!
//! [`revision`](crate::revision) takes a saved revision as known to every new holder. Here a holder may die before
//! that is so. The first revision makes the voters joint, and the second leaves the line to the new ones.

use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const COPIES: usize = 4;
const OLD: Set = Set::of(&[0, 1, 2]);
const NEW: Set = Set::of(&[1, 2, 3]);
const JOINT: u8 = 1;
const FINAL: u8 = 2;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Backing {
    /// How many revisions may follow the line's file.
    pub revisions: u8,
    /// How often a copy may restart.
    pub restarts: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps a section from going back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A holder computes under a revision only once a majority has heard of it.
    MajorityHasHeard,
    /// While the voters are joint, that is a majority of each set.
    CountBothSets,
    /// Before an approximate start it asks a majority, and takes up the newest that any has heard of.
    AskTheVoters,
    /// Only answers from after it got its lease count.
    AskAfterTheLease,
    /// A copy that has restarted answers only once it has caught up.
    CatchUpFirst,
}

/// What can happen. Those with a number are a copy's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It leads the log, commits the next revision and takes that up.
    Commit(usize),
    /// A majority learns from the log what is committed, so that a survey finds it.
    Spread,
    /// It takes up the newest revision that any copy runs.
    TakeUp(usize),
    /// It hears of the holder's revision, and the holder has its answer.
    Answer(usize),
    /// It gets the lease, and surveys the log.
    TakeOver(usize),
    /// It restarts on the last revision that it took up, and forgets what it has only heard of.
    Restart(usize),
    /// It joins a view that was elected in this life.
    CatchUp(usize),
    /// The holder goes on from the section's state, under its own revision.
    GoOn,
    /// It starts approximately.
    Start,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Member {
    runs: u8,
    heard_of: u8,
    is_catching_up: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Holder {
    copy: usize,
    /// What its survey found.
    surveyed: u8,
    /// Those that have answered since its lease, and those that have heard of the revision that it runs.
    answered: Set,
    told: Set,
}

/// Four copies, the log, and one section.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    copies: [Member; COPIES],
    committed: u8,
    spread: u8,
    holder: Option<Holder>,
    obeyed: u8,
    restarts: u8,
}

const UNSPREAD: &str = "an approximate start is made on a revision that no survey would find";
const CHANGED: &str = "the new voters alone back a revision";

fn is_majority(revision: u8, copies: Set) -> bool {
    match revision {
        0 => copies.has_most_of(OLD),
        JOINT => copies.has_most_of(OLD) && copies.has_most_of(NEW),
        _ => copies.has_most_of(NEW),
    }
}

impl Backing {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn commit(&self, state: &mut State, copy: usize) -> Option<()> {
        require(state.committed < self.revisions && state.copies[copy].runs == state.committed)?;
        // The line is left to the new voters only once both sets run the joint revision.
        let mut running = Set::default();
        for other in (0..COPIES).filter(|&it| state.copies[it].runs >= JOINT) {
            running.insert(other);
        }
        require(state.committed + 1 != FINAL || is_majority(JOINT, running))?;
        state.committed += 1;
        take_up(state, copy, state.committed);
        Some(())
    }

    fn answer(&self, state: &mut State, copy: usize) -> Option<()> {
        let holder = state.holder.as_mut()?;
        let runs = state.copies[holder.copy].runs;
        let Member { heard_of, is_catching_up, .. } = &mut state.copies[copy];
        *heard_of = runs.max(*heard_of);
        holder.told.insert(copy);
        if !*is_catching_up || !self.keeps(Rule::CatchUpFirst) {
            holder.answered.insert(copy);
        }
        let answer = *heard_of;
        let ours = &mut state.copies[holder.copy].heard_of;
        *ours = answer.max(*ours);
        Some(())
    }

    fn take_over(&self, state: &mut State, copy: usize) -> Option<()> {
        require(!state.copies[copy].is_catching_up)?;
        let mut holder =
            Holder { copy, surveyed: state.spread, answered: Set::default(), told: Set::default() };
        if !self.keeps(Rule::AskAfterTheLease) {
            // Every copy has at some time said that it had heard of nothing.
            holder.answered = Set::of(&[0, 1, 2, 3]);
        }
        state.holder = Some(holder);
        Some(())
    }

    fn command(&self, state: &mut State, is_a_start: bool, seen: &mut Observer) -> Option<()> {
        let holder = state.holder?;
        let Member { runs, heard_of, .. } = state.copies[holder.copy];
        let is_backed = match runs {
            0 => true,
            JOINT if !self.keeps(Rule::CountBothSets) => holder.told.has_most_of(NEW),
            _ => is_majority(runs, holder.told),
        };
        require(is_backed || !self.keeps(Rule::MajorityHasHeard))?;
        if is_a_start {
            let has_asked = is_majority(runs, holder.answered) && runs >= heard_of;
            require(runs >= holder.surveyed && (has_asked || !self.keeps(Rule::AskTheVoters)))?;
            seen.reach(UNSPREAD, runs > state.spread);
        } else {
            // A state names its revision.
            require(runs >= state.obeyed)?;
        }
        seen.check(Guarantee::RevisionsNeverFall, runs >= state.obeyed);
        seen.reach(CHANGED, runs >= FINAL && !holder.told.has_most_of(OLD));
        state.obeyed = runs;
        Some(())
    }
}

fn take_up(state: &mut State, copy: usize, revision: u8) {
    let Member { runs, heard_of, .. } = &mut state.copies[copy];
    (*runs, *heard_of) = (revision, revision.max(*heard_of));
    if let Some(holder) = &mut state.holder
        && holder.copy == copy
    {
        holder.told = Set::default();
    }
}

impl Specification for Backing {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let each =
            |it| [Commit(it), TakeUp(it), Answer(it), TakeOver(it), Restart(it), CatchUp(it)];
        (0..COPIES).flat_map(each).chain([Spread, GoOn, Start]).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Commit(copy) => self.commit(state, copy)?,
            Step::Spread => state.spread = state.committed,
            Step::TakeUp(copy) => {
                let newest = state.copies.iter().map(|it| it.runs).max()?;
                require(state.copies[copy].runs < newest)?;
                take_up(state, copy, newest);
            }
            Step::Answer(copy) => self.answer(state, copy)?,
            Step::TakeOver(copy) => self.take_over(state, copy)?,
            Step::Restart(copy) => {
                require(state.restarts < self.restarts)?;
                state.restarts += 1;
                let runs = state.copies[copy].runs;
                state.copies[copy] = Member { runs, heard_of: runs, is_catching_up: true };
                state.holder.take_if(|it| it.copy == copy);
            }
            Step::CatchUp(copy) => {
                require(std::mem::take(&mut state.copies[copy].is_catching_up))?;
                state.spread = state.committed;
                state.copies[copy].heard_of = state.committed;
            }
            Step::GoOn => self.command(state, false, seen)?,
            Step::Start => self.command(state, true, seen)?,
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![UNSPREAD, CHANGED]
    }
}
