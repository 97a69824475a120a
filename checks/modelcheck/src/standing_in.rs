//! Whether control may go on from a survivor's state, on the votes of copies that only stand in.
//!
//! A survivor's steps count as confirmed, though it may lack a saved write. A majority with stand-ins
//! confirms nothing, so it must not give those settings another `max_settings_age` unless it has that write.
//!
//! There is one write, which is saved before the token ends. Copy 0 is the survivor. Epochs are left out:
//! the [`token`](crate::token) model lets any majority return at any time.

use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const SURVIVOR: usize = 0;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct StandingIn {
    /// 3 to 5.
    pub copies: usize,
    /// When a stand-in counts as a copy that has caught up.
    pub receipts: Receipts,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// A receipt shows that a disk ends with the last save that its machine knows of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Receipts {
    /// Never, which is the rule. The others were tried.
    Ignored,
    /// If it has a receipt.
    OfAnyLife,
    /// If that is from a life which had caught up, or had such a receipt.
    OfAWholeLife,
    /// The same, where a receipt can be as old as its disk.
    MayBeStale,
}

/// What keeps a survivor's settings from outlasting its token, if they are superseded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The survivor and the backers that have caught up meet every majority.
    BackersMeetEveryMajority,
    /// The survivor counts once, though it is a backer too.
    SurvivorCountsOnce,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// These copies save the write.
    Save(Set),
    /// The survivor takes its last step.
    EndToken,
    /// This copy restarts on any disk, and can only stand in.
    Restart(usize),
    /// Only its process does, so it has its disk and its receipt.
    Respawn(usize),
    /// Both are from before the write: its machine has gone back, or it ran on another meanwhile.
    GoBack(usize),
    /// It catches up from these.
    CatchUp(usize, Set),
    /// These back a candidate among them, which gets the writes of those that have caught up.
    Elect(Set),
}

/// The copies, and the gateways' state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    is_saved: bool,
    have_it: Set,
    starting: Set,
    /// Those of them whose receipts count.
    vouched: Set,
    has_ended: bool,
    /// Whether the write is among the settings in the gateways' state.
    is_in_use: bool,
}

const RESUMED: &str = "stand-ins elect a holder that brings a write which the survivor lacked";

impl StandingIn {
    /// The smallest line.
    pub const BASE: Self = Self { copies: 3, receipts: Receipts::Ignored, without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn majority(&self) -> usize {
        self.copies / 2 + 1
    }

    fn witnesses(&self) -> usize {
        self.copies - self.majority() + 1
    }

    fn elect(&self, state: &State, backers: Set, seen: &mut Observer) -> Option<()> {
        let caught_up: Set = backers.iter().filter(|&it| !state.starting.contains(it)).collect();
        require(state.has_ended && backers.len() >= self.majority() && !caught_up.is_empty())?;
        let vouched = backers.iter().filter(|&it| state.vouched.contains(it));
        let caught_up: Set = caught_up.iter().chain(vouched).collect();
        let is_counted = caught_up.contains(SURVIVOR) && self.keeps(Rule::SurvivorCountsOnce);
        let sources = caught_up.len() + usize::from(!is_counted);
        require(sources >= self.witnesses() || !self.keeps(Rule::BackersMeetEveryMajority))?;
        let is_brought = caught_up.iter().any(|it| state.have_it.contains(it));
        seen.check(Guarantee::SavedIsNeverLost, !state.is_saved || state.is_in_use || is_brought);
        seen.reach(RESUMED, caught_up.len() < self.majority() && is_brought && !state.is_in_use);
        Some(())
    }
}

impl Specification for StandingIn {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::EndToken];
        for restart in [Step::Restart, Step::Respawn, Step::GoBack] {
            steps.extend((0..self.copies).map(restart));
        }
        for set in Set::all_below(self.copies) {
            steps.extend([Step::Save(set), Step::Elect(set)]);
            steps.extend((0..self.copies).map(|copy| Step::CatchUp(copy, set)));
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        let starting = state.starting;
        let have_caught_up = |copies: Set| copies.iter().all(|it| !starting.contains(it));
        match step {
            Step::Save(copies) => {
                require(!state.is_saved && !state.has_ended)?;
                require(copies.len() >= self.majority() && have_caught_up(copies))?;
                (state.is_saved, state.have_it) = (true, copies);
            }
            Step::EndToken => {
                require(!state.has_ended && !starting.contains(SURVIVOR))?;
                (state.has_ended, state.is_in_use) = (true, state.have_it.contains(SURVIVOR));
            }
            Step::Restart(copy) => {
                state.starting.insert(copy);
                state.have_it.remove(copy);
                state.vouched.remove(copy);
            }
            Step::Respawn(copy) => {
                require(self.receipts != Receipts::Ignored)?;
                require(!starting.contains(copy) || self.receipts == Receipts::OfAnyLife)?;
                state.starting.insert(copy);
                state.vouched.insert(copy);
            }
            Step::GoBack(copy) => {
                require(self.receipts == Receipts::MayBeStale)?;
                state.starting.insert(copy);
                state.have_it.remove(copy);
                state.vouched.insert(copy);
            }
            Step::CatchUp(copy, from) => {
                require(starting.contains(copy) && have_caught_up(from))?;
                require(from.len() >= self.witnesses())?;
                state.starting.remove(copy);
                state.vouched.remove(copy);
                if from.iter().any(|it| state.have_it.contains(it)) {
                    state.have_it.insert(copy);
                }
            }
            Step::Elect(backers) => self.elect(state, backers, seen)?,
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![RESUMED]
    }
}
