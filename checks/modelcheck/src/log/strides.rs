//! The same log in longer steps, so that a search reaches three elections. Nothing happens during one.

use super::{Log, State, Step};
use crate::set::Set;
use crate::specification::require;
use crate::{Observer, Specification};

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Strides(pub Log);

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Stride {
    /// A copy stands in this way, and wins with these voters.
    Elect { stand: Step, voters: Set, hears_of_ending: bool },
    /// These copies take all of a view's log, and its leader counts.
    Commit { view: usize, with: Set },
    /// An entry is appended, one of the first view reaches a copy uncounted, or a copy restarts.
    One(Step),
}

impl Specification for Strides {
    type State = State;
    type Step = Stride;

    fn start(&self) -> State {
        self.0.start()
    }

    fn steps(&self) -> Vec<Stride> {
        let others = Set::all_below(self.0.copies).filter(|it| it.len() + 1 == self.0.majority());
        let mut strides = Vec::new();
        for step in self.0.steps() {
            match step {
                Step::Stand { leap: ..=2, .. } | Step::Branch { .. } => {
                    strides.extend(others.clone().flat_map(|voters| {
                        [false, true].map(|it| Stride::Elect {
                            stand: step,
                            voters,
                            hears_of_ending: it,
                        })
                    }));
                }
                Step::Count { view } => {
                    strides.extend(others.clone().map(|with| Stride::Commit { view, with }));
                }
                Step::Write { .. } | Step::Change { .. } | Step::Restart { .. } => {
                    strides.push(Stride::One(step));
                }
                Step::Take { view: 0, .. } => strides.push(Stride::One(step)),
                _ => {}
            }
        }
        strides
    }

    fn take(&self, state: &mut State, stride: Stride, seen: &mut Observer) -> Option<()> {
        let Self(log) = self;
        match stride {
            Stride::Elect { stand, voters, hears_of_ending } => {
                log.take(state, stand, seen)?;
                let view = state.stood.into();
                voters
                    .iter()
                    .chain(voters.iter())
                    .try_for_each(|it| log.answer(state, view, it))?;
                log.win(state, view, voters, hears_of_ending, seen)
            }
            Stride::Commit { view, with } => {
                require(state.views[view].owner.is_some())?;
                let length = state.views[view].log.length;
                for copy in with.iter() {
                    log.take_log(state, copy, view, length);
                }
                log.count(state, view, seen)
            }
            Stride::One(step) => log.take(state, step, seen),
        }
    }

    fn canonical(&self, state: &State) -> State {
        self.0.canonical(state)
    }

    fn milestones(&self) -> Vec<&'static str> {
        self.0.milestones()
    }
}
