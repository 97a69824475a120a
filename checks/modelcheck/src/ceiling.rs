//! The lease's ceiling as an entry of the log: no majority elects an epoch twice, or below an earlier one, though
//! copies restart on bad disks while others are out of the in-sync set.
//!
//! The log is the whole of the [`log`](crate::log) model, and each of its entries raises the ceiling by one epoch. Every
//! voter knows at once of any ceiling that is saved, which covers all that messages could tell it. An election for the
//! lease is one step at a majority. Tenures make it so, and the [`lease`](crate::lease) model has them.

use crate::log::{self, Log};
use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const BY_CEILING: &str = "a copy that took the ceiling helps to elect";
const BY_WITNESSES: &str = "a copy learns from running ones";

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Ceilings {
    /// Those of the log.
    pub log: Log,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What makes a promise outlast a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A voter signs only below a ceiling that is committed. One that is merely appended may be dropped.
    SavedFirst,
    /// A restarted copy reads the ceiling from an open view that this life has joined, and not from its own disk.
    FromAnOpenView,
    /// Without the ceiling, it needs running copies that meet every majority.
    EnoughWitnesses,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// A copy of the log stands, answers or wins.
    Election(log::Step),
    /// A leader appends.
    Entry(log::Step),
    /// An entry travels, is synced or is counted.
    Replication(log::Step),
    /// A copy restarts, and forgets its promise.
    Restart { copy: usize, found: log::Found },
    /// A majority promises an epoch.
    Elect { epoch: u8, voters: Set },
    /// A restarted copy takes the highest promise of these.
    Recall { copy: usize, from: Set },
    /// A restarted copy takes the ceiling as promised.
    TakeCeiling { copy: usize },
}

/// The whole line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    log: log::State,
    /// By copy, the lowest epoch that it may still promise. One that is starting has none.
    next: [Option<u8>; log::COPIES],
    /// The epoch after the last that was elected.
    unused: u8,
}

impl Ceilings {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn elect(&self, state: &mut State, epoch: u8, voters: Set, seen: &mut Observer) -> Option<()> {
        let log = &state.log;
        require(
            epoch <= if self.has(Rule::SavedFirst) { log.committed() } else { log.appended() },
        )?;
        require(voters.iter().all(|it| state.next[it].is_some_and(|next| next <= epoch)))?;
        seen.check(Guarantee::EpochsNeverFall, epoch >= state.unused);
        seen.reach(BY_CEILING, voters.iter().any(|it| state.next[it] > Some(state.unused)));
        for it in voters.iter() {
            state.next[it] = Some(epoch + 1);
        }
        state.unused = epoch + 1;
        Some(())
    }
}

impl Specification for Ceilings {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State { log: self.log.start(), next: [Some(0); log::COPIES], unused: 0 }
    }

    fn steps(&self) -> Vec<Step> {
        let (copies, majority) = (self.log.copies, self.log.majority());
        let mut steps = Vec::from_iter(self.log.steps().into_iter().map(|step| match step {
            log::Step::Restart { copy, found } => Step::Restart { copy, found },
            log::Step::Write { .. } | log::Step::Change { .. } => Step::Entry(step),
            log::Step::Stand { .. }
            | log::Step::Branch { .. }
            | log::Step::Answer { .. }
            | log::Step::Win { .. } => Step::Election(step),
            _ => Step::Replication(step),
        }));
        let sets_of = |size| Set::all_below(copies).filter(move |it| it.len() == size);
        for epoch in 0..=self.log.writes + 2 * self.log.changes {
            steps.extend(sets_of(majority).map(|voters| Step::Elect { epoch, voters }));
        }
        let witnesses = copies - majority + usize::from(self.has(Rule::EnoughWitnesses));
        for copy in 0..copies {
            steps.push(Step::TakeCeiling { copy });
            steps.extend(sets_of(witnesses).map(|from| Step::Recall { copy, from }));
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Election(step) | Step::Entry(step) | Step::Replication(step) => {
                self.log.take(&mut state.log, step, seen)?;
            }
            Step::Restart { copy, found } => {
                self.log.take(&mut state.log, log::Step::Restart { copy, found }, seen)?;
                state.next[copy] = None;
            }
            Step::Elect { epoch, voters } => self.elect(state, epoch, voters, seen)?,
            Step::Recall { copy, from } => {
                require(state.next[copy].is_none())?;
                let highest =
                    from.iter().try_fold(0, |most, it| Some(state.next[it]?.max(most)))?;
                state.next[copy] = Some(highest);
                seen.reach(BY_WITNESSES, true);
            }
            Step::TakeCeiling { copy } => {
                require(state.next[copy].is_none())?;
                let ceiling = match self.has(Rule::FromAnOpenView) {
                    true => state.log.opened_with(copy)?,
                    false => state.log.on_sound_disk(copy)?,
                };
                state.next[copy] = Some(ceiling + 1);
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        [self.log.milestones(), vec![BY_CEILING, BY_WITNESSES]].concat()
    }
}
