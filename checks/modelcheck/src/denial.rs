//! A helper lets go of a write whose writer is silent, once enough copies deny having acknowledged it.
//! The writer may only have been paused, and must then not count that helper.
//!
//! A denial and its question are one step, since a denial is void if its asker has acknowledged since
//! it asked. A copy catches up in one step, and a write-back binds whoever takes it. The `points` model
//! justifies both.

use crate::set::{Set, order_by, pairs};
use crate::specification::require;
use crate::{Budget, Guarantee, Observer, Specification};

const COPIES: usize = 5;
const WRITER: usize = 0;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Denial {
    /// 3 to 5.
    pub copies: usize,
    /// Restarts of helpers, whose disks are lost.
    pub restarts: Budget,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps a saved write on all the disks that were counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The deniers are enough to meet every majority.
    DeniersMeetEveryMajority,
    /// Only a Serving copy denies.
    DeniersAreServing,
    /// A denier that acknowledges the write after all ends the round of whoever next hears it.
    DenialEndsRounds,
    /// Denials count only until their asker acknowledges the write again.
    AcknowledgingVoidsDenials,
}

/// What can happen. Copies are numbered from 0, which is the writer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// A copy syncs a proposal, of the present round or of an earlier one, and acknowledges it.
    Acknowledge { copy: usize, is_current: bool },
    /// A denier acknowledges some lower write, and ends the rounds for that.
    AcknowledgeAnother { copy: usize },
    /// The writer hears an acknowledgement.
    Count { copy: usize },
    /// The writer begins a new round.
    EndRound,
    /// A copy tells a helper that it has not acknowledged the write.
    Deny { copy: usize, to: usize },
    /// The helper has heard enough of that, and lets go.
    Dismiss { copy: usize },
    /// A helper restarts.
    Restart { copy: usize },
    /// It catches up from these witnesses.
    CatchUp { copy: usize, from: Set },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Holding {
    #[default]
    Nothing,
    Starting,
    Acknowledged,
    /// For good, as the writer does, and a copy that has caught up with it.
    Bound,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Acknowledgement {
    #[default]
    None,
    OnItsWay,
    Counted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Replica {
    holding: Holding,
    /// Of the writer's present round.
    acknowledgement: Acknowledgement,
    /// Whether its next message will end that round.
    has_news: bool,
    has_denied: bool,
    deniers: Set,
}

/// The whole line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    copies: [Replica; COPIES],
    restarts: Budget,
    has_been_dismissed: bool,
}

const SAVED_AFTER_ALL: &str = "a write that a helper had let go is saved";

impl Denial {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn witnesses(&self) -> usize {
        self.copies - self.copies / 2
    }

    fn is_saved(&self, state: &State) -> bool {
        state.counted().count() > self.copies / 2
    }

    /// A copy that has news sends it with its acknowledgement, which [ends the round](Step::EndRound).
    fn acknowledge(&self, copy: &mut Replica, is_current: bool) -> Option<()> {
        require(copy.holding != Holding::Starting)?;
        copy.holding = copy.holding.max(Holding::Acknowledged);
        copy.has_news |= std::mem::take(&mut copy.has_denied);
        if is_current && !copy.has_news {
            copy.acknowledgement = copy.acknowledgement.max(Acknowledgement::OnItsWay);
        }
        if self.keeps(Rule::AcknowledgingVoidsDenials) {
            copy.deniers = Set::default();
        }
        Some(())
    }

    fn deny(&self, state: &mut State, copy: usize, to: usize) -> Option<()> {
        let holding = state.copies[copy].holding;
        let is_too_soon = holding == Holding::Starting && !self.keeps(Rule::DeniersAreServing);
        require(holding == Holding::Nothing || is_too_soon)?;
        require(state.copies[to].holding == Holding::Acknowledged)?;
        state.copies[copy].has_denied |= self.keeps(Rule::DenialEndsRounds);
        state.copies[to].deniers.insert(copy);
        Some(())
    }

    /// Each witness has met the new life.
    fn catch_up(&self, state: &mut State, copy: usize, from: Set) -> Option<()> {
        require(state.copies[copy].holding == Holding::Starting && from.len() == self.witnesses())?;
        require(from.iter().all(|it| state.copies[it].holding != Holding::Starting))?;
        let is_held = from.iter().any(|it| state.copies[it].holding != Holding::Nothing);
        from.iter().for_each(|witness| state.copies[witness].has_news = true);
        state.copies[copy].holding = if is_held { Holding::Bound } else { Holding::Nothing };
        Some(())
    }
}

impl State {
    fn counted(&self) -> impl Iterator<Item = &Replica> {
        self.copies.iter().filter(|copy| copy.acknowledgement == Acknowledgement::Counted)
    }
}

impl Specification for Denial {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        assert!(self.copies <= COPIES);
        let mut copies = [Replica::default(); COPIES];
        copies[WRITER].holding = Holding::Bound;
        State { copies, restarts: self.restarts, has_been_dismissed: false }
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::EndRound];
        steps.extend(pairs(self.copies, self.copies).map(|(copy, to)| Step::Deny { copy, to }));
        for copy in 0..self.copies {
            steps.extend([true, false].map(|is_current| Step::Acknowledge { copy, is_current }));
            steps.push(Step::AcknowledgeAnother { copy });
            steps.extend([Step::Count { copy }, Step::Dismiss { copy }]);
            steps.extend((copy != WRITER).then_some(Step::Restart { copy }));
            steps.extend(Set::all_below(self.copies).map(|from| Step::CatchUp { copy, from }));
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Acknowledge { copy, is_current } => {
                self.acknowledge(&mut state.copies[copy], is_current)?;
            }
            Step::AcknowledgeAnother { copy } => {
                let copy = &mut state.copies[copy];
                copy.has_news |= std::mem::take(&mut copy.has_denied);
            }
            Step::Count { copy } => {
                require(!self.is_saved(state))?;
                require(state.copies[copy].acknowledgement == Acknowledgement::OnItsWay)?;
                state.copies[copy].acknowledgement = Acknowledgement::Counted;
            }
            Step::EndRound => {
                require(!self.is_saved(state))?;
                for copy in &mut state.copies {
                    (copy.acknowledgement, copy.has_news) = (Acknowledgement::None, false);
                }
            }
            Step::Deny { copy, to } => self.deny(state, copy, to)?,
            Step::Dismiss { copy } => {
                let spared = usize::from(!self.keeps(Rule::DeniersMeetEveryMajority));
                let copy = &mut state.copies[copy];
                require(copy.deniers.len() + spared >= self.witnesses())?;
                (copy.holding, copy.deniers) = Default::default();
                state.has_been_dismissed = true;
            }
            Step::Restart { copy } => {
                state.restarts.spend()?;
                let copy = &mut state.copies[copy];
                (copy.holding, copy.has_news) = (Holding::Starting, true);
                (copy.has_denied, copy.deniers) = Default::default();
            }
            Step::CatchUp { copy, from } => self.catch_up(state, copy, from)?,
        }
        if self.is_saved(state) {
            let is_kept = state.counted().all(|copy| copy.holding != Holding::Nothing);
            seen.check(Guarantee::SavedIsNeverLost, is_kept);
            seen.reach(SAVED_AFTER_ALL, state.has_been_dismissed);
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![SAVED_AFTER_ALL]
    }

    fn canonical(&self, state: &State) -> State {
        let order: [usize; COPIES] = order_by(|copy| {
            let ours = state.copies[copy];
            let denied = state.copies.iter().filter(|it| it.deniers.contains(copy)).count();
            let unnamed = Replica { deniers: Set::default(), ..ours };
            (copy != WRITER, copy >= self.copies, unnamed, ours.deniers.len(), denied)
        });
        let renamed = |it: Replica| Replica { deniers: it.deniers.renamed(&order), ..it };
        State { copies: order.map(|copy| renamed(state.copies[copy])), ..*state }
    }
}
