//! A survey finds every saved write while the voters change, though it asks no leader.
//!
//! The log is given: a write, the entry from which both sets count, a write, the entry that leaves the new set to
//! itself, and a write. Each copy knows some of it to be committed, and counts by the voters as of there.

use crate::log::COPIES;
use crate::set::Set;
use crate::specification::{Guarantee, Observer, Specification, require};

const BOTH: u8 = 2;
const NEW: u8 = 4;
const LAST: u8 = 5;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Surveys {
    /// The old voters, and the new.
    pub voters: [&'static [u8]; 2],
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What makes every survey meet every saved write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The second entry waits until the first is saved, and not just committed.
    FirstIsSaved,
    /// Between the two, a majority is one of both sets.
    BothSets,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// The next entry is committed.
    Commit,
    /// A copy hears of one more commit.
    Learn { copy: usize },
    /// It finds that these know as much, and says "saved".
    Save { copy: usize, with: Set },
    /// It finds that these know no more, and takes itself for level.
    Survey { copy: usize, of: Set },
}

/// How far the entries are committed, known and saved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    committed: u8,
    known: [u8; COPIES],
    saved: u8,
}

impl Surveys {
    fn is_majority(&self, known: u8, copies: Set) -> bool {
        let [old, new] = self.voters.map(|it| copies.has_most_of(Set::of(it)));
        match known {
            ..BOTH => old,
            BOTH..NEW => old && (new || self.without == Some(Rule::BothSets)),
            NEW.. => new,
        }
    }
}

impl Specification for Surveys {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        let of = |copy| {
            let asked = Set::all_below(COPIES)
                .flat_map(move |it| [Step::Save { copy, with: it }, Step::Survey { copy, of: it }]);
            asked.chain([Step::Learn { copy }])
        };
        (0..COPIES).flat_map(of).chain([Step::Commit]).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        let State { committed, known, saved } = *state;
        match step {
            Step::Commit => {
                let must_wait = committed + 1 == NEW
                    && saved < BOTH
                    && self.without != Some(Rule::FirstIsSaved);
                require(committed < LAST && !must_wait)?;
                state.committed += 1;
            }
            Step::Learn { copy } => state.known[copy] = committed.min(known[copy] + 1),
            Step::Save { copy, with } => {
                require(self.is_majority(known[copy], with))?;
                state.saved = saved.max(with.iter().map(|it| known[it]).fold(known[copy], u8::min));
            }
            Step::Survey { copy, of } => {
                require(
                    self.is_majority(known[copy], of)
                        && of.iter().all(|it| known[it] <= known[copy]),
                )?;
                seen.check(Guarantee::SavedIsNeverLost, known[copy] >= saved);
                seen.reach("the last write is found", saved == LAST);
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec!["the last write is found"]
    }
}
