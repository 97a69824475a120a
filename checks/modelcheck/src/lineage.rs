//! Whether a holder may give a restarted gateway the state that it last sent, across a change of epoch.
//!
//! We are the holder, and any rival's majority shares a voter with ours. A claim may leap, as one that
//! opens an era does. The gateway may come back from an image, so its fence is no evidence and is left
//! out. So are tokens: a holder cannot know of one that the gateway has forgotten.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Lineage {
    /// How many epochs may follow our first.
    pub epochs: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What shows that nobody else has driven the gateway since we did.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A voter names our newest rival with its promise. Its answer to the pre-vote comes too early.
    PromiseNamesRival,
    /// A voter that has restarted takes the epoch that it recalls for a rival's.
    RecalledIsRival,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Our pre-vote learns the newest epoch.
    PreVote,
    /// We are elected in the round after that.
    Claim,
    /// Or in a new era.
    Leap,
    /// The rival is elected.
    RivalClaims,
    /// The gateway obeys the rival.
    RivalDrives,
    /// It obeys us.
    Drive,
    /// It restarts, and has no state.
    GatewayRestarts,
    /// The voter restarts, and recalls the newest epoch.
    VoterRestarts,
}

/// The holder, the rival, their voter and the gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    promised: u8,
    /// The voter has promised nothing later to any copy but us.
    voters_rival: u8,
    /// The newest epoch in which each of us was elected.
    ours: u8,
    rivals: Option<u8>,
    /// What our pre-vote has learned.
    pre_voted: Option<u8>,
    /// The newest rival of which we know.
    known_rival: u8,
    /// The epoch of the last state that we sent.
    lineage: u8,
    has_state: bool,
    /// Whether the last state that the gateway obeyed, in any life, was the rival's.
    was_rivals: bool,
}

const INHERITED: &str = "a restarted gateway gets its state back in a later epoch";
const APPROXIMATE: &str = "it is given an approximate one after the rival's";

impl Lineage {
    /// Enough for each side to claim several times.
    pub const BASE: Self = Self { epochs: 10, without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn claim(&self, state: &mut State, rounds: u8) -> Option<()> {
        let epoch = state.pre_voted.take()? + rounds;
        require(epoch > state.promised)?;
        (state.promised, state.ours) = (epoch, epoch);
        if self.keeps(Rule::PromiseNamesRival) {
            state.known_rival = state.known_rival.max(state.voters_rival);
        }
        Some(())
    }

    fn drive(state: &mut State, seen: &mut Observer) -> Option<()> {
        require(state.ours == state.promised)?;
        if !state.has_state {
            let inherits = state.lineage == state.ours || state.known_rival <= state.lineage;
            seen.check(Guarantee::TakeoverChangesNothing, !(inherits && state.was_rivals));
            seen.reach(INHERITED, inherits && state.lineage < state.ours);
            seen.reach(APPROXIMATE, state.was_rivals);
        }
        (state.lineage, state.has_state, state.was_rivals) = (state.ours, true, false);
        Some(())
    }
}

impl Specification for Lineage {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State { has_state: true, ..State::default() }
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        vec![PreVote, Claim, Leap, RivalClaims, RivalDrives, Drive, GatewayRestarts, VoterRestarts]
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::PreVote => {
                state.pre_voted = Some(state.promised);
                if !self.keeps(Rule::PromiseNamesRival) {
                    state.known_rival = state.known_rival.max(state.voters_rival);
                }
            }
            Step::Claim => self.claim(state, 1)?,
            Step::Leap => self.claim(state, 3)?,
            Step::RivalClaims => {
                state.promised += 1;
                (state.rivals, state.voters_rival) = (Some(state.promised), state.promised);
            }
            Step::RivalDrives => {
                require(state.rivals == Some(state.promised))?;
                (state.has_state, state.was_rivals) = (true, true);
            }
            Step::Drive => Self::drive(state, seen)?,
            Step::GatewayRestarts => state.has_state = false,
            Step::VoterRestarts if self.keeps(Rule::RecalledIsRival) => {
                state.voters_rival = state.promised;
            }
            Step::VoterRestarts => state.voters_rival = 0,
        }
        require(state.promised <= self.epochs)
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![INHERITED, APPROXIMATE]
    }
}
