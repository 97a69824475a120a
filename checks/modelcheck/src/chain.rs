//! Whether a start is acted on only with all that was saved before it, and with what follows from that.
//!
//! There is one write, which forbids the start by way of a chain of blocks, and one start. The holder has them in the
//! order of the log. A start that follows the write there must not be carried out.

use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

/// Block 0 takes the write, and each of the others reads the one before. The last is the start's motor.
const MOTOR: usize = 3;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Chain {
    /// Which of two gateways has each block.
    pub gateways: [usize; MOTOR + 1],
    /// What the links between them are like.
    pub links: Links,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What the links of the chain are like.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Links {
    /// Each block runs before the one that it reads, as the first of a circle does.
    Lagging,
    /// Each runs after the one that it reads, so only a link between gateways lags.
    InOrder,
    /// The same, but noise keeps the two ends of such a link from ever showing the same.
    Noisy,
}

/// What keeps a start behind the write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The gateway that takes the write has committed a step with it, and another if that put it off.
    SecondStepIfPutOff,
    /// No link within a gateway has changed in its last step.
    NearLinksAreAtRest,
    /// Both ends of a link between gateways show the same.
    FarLinksAgree,
    /// Or else each gateway has committed a new step, once for each such link.
    RoundForEachLag,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The holder is given the write.
    Write,
    /// It is given the start.
    Start,
    /// The holder makes a step for this gateway, in place of any in flight. Block 0 may put the write off.
    Compute(usize, bool),
    /// The gateway commits that.
    Commit(usize),
    /// The holder ends a round of the start's wait, if one is over, and begins the next.
    Round,
}

/// One gateway's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Blocks {
    /// Its blocks that have gone by the write.
    forbidding: Set,
    /// How many of its steps had the write, up to two.
    steps: u8,
}

/// The holder and the gateways.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    is_given: bool,
    has_start: bool,
    /// Whether the write came before the start.
    follows: bool,
    /// By gateway: the last two committed states, the older first, and a step in flight.
    committed: [[Blocks; 2]; 2],
    in_flight: [Option<Blocks>; 2],
    /// How many rounds have begun, and the gateways that have made a step in the last, and committed one.
    rounds: usize,
    made: Set,
    stepped: Set,
}

const STARTED: &str = "a start that follows no write is carried out";
const REFUSED: &str = "a start is judged after the write has gone along the whole chain";

impl Chain {
    /// The smallest line, with links of both kinds.
    pub const BASE: Self = Self { gateways: [0, 0, 1, 1], links: Links::Lagging, without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn lags(&self, reader: usize) -> bool {
        self.links == Links::Lagging || self.gateways[reader] != self.gateways[reader - 1]
    }

    /// Whether the write, if the holder has it, is as far as a start needs it to be before its chain is looked at.
    fn is_taken(&self, state: &State) -> bool {
        let first = state.committed[self.gateways[0]][1];
        let is_put_off =
            !first.forbidding.contains(0_usize) && self.keeps(Rule::SecondStepIfPutOff);
        let is_distant = (1..=MOTOR).any(|it| self.lags(it));
        !state.follows || !is_distant || first.steps > u8::from(is_put_off)
    }

    fn may_pass(&self, state: &State) -> bool {
        let forbids = |block: usize, at: usize| {
            state.committed[self.gateways[block]][at].forbidding.contains(block)
        };
        let lagging = || (1..=MOTOR).filter(|&it| self.lags(it));
        let has_taken = |reader: usize| match self.links {
            Links::Noisy => state.rounds > lagging().count() || !self.keeps(Rule::RoundForEachLag),
            _ if self.gateways[reader] == self.gateways[reader - 1] => {
                forbids(reader - 1, 0) == forbids(reader - 1, 1)
                    || !self.keeps(Rule::NearLinksAreAtRest)
            }
            _ => forbids(reader, 1) == forbids(reader - 1, 1) || !self.keeps(Rule::FarLinksAgree),
        };
        self.is_taken(state) && lagging().all(has_taken)
    }

    fn next_round(&self, state: &mut State) -> Option<()> {
        let is_over =
            state.rounds == 0 || self.gateways.iter().all(|&it| state.stepped.contains(it));
        let counts = self.links == Links::Noisy && state.has_start;
        require(counts && is_over && self.is_taken(state) && state.rounds <= MOTOR)?;
        (state.rounds, state.made, state.stepped) =
            (state.rounds + 1, Set::default(), Set::default());
        Some(())
    }

    /// Over a link that lags, a block reads the committed state. Only a block that follows a circle puts a write off.
    fn compute(&self, state: &mut State, gateway: usize, puts_off: bool, seen: &mut Observer) {
        let (before, mut forbidding) = (state.committed[gateway][1], Set::default());
        for block in (0..=MOTOR).filter(|&it| self.gateways[it] == gateway) {
            let forbids = match block.checked_sub(1) {
                None => {
                    state.is_given
                        && (before.steps > 0 || !puts_off || self.links != Links::Lagging)
                }
                Some(read) if self.lags(block) => {
                    state.committed[self.gateways[read]][1].forbidding.contains(read)
                }
                Some(read) => forbidding.contains(read),
            };
            if forbids {
                forbidding.insert(block);
            }
        }
        if state.rounds > 0 {
            state.made.insert(gateway);
        }
        if state.has_start && self.may_pass(state) && self.gateways[MOTOR] == gateway {
            let runs = !forbidding.contains(MOTOR);
            seen.check(Guarantee::StartOvertakesNothing, !(runs && state.follows));
            seen.reach(STARTED, runs);
            seen.reach(REFUSED, !runs && state.follows);
        }
        let steps = (before.steps + u8::from(state.is_given)).min(2);
        state.in_flight[gateway] = Some(Blocks { forbidding, steps });
    }
}

impl Specification for Chain {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let of_gateways = (0..2).flat_map(|it| [Compute(it, false), Compute(it, true), Commit(it)]);
        of_gateways.chain([Write, Start, Round]).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Write => state.is_given = true,
            Step::Start => {
                require(!state.has_start)?;
                (state.has_start, state.follows) = (true, state.is_given);
            }
            Step::Compute(gateway, puts_off) => self.compute(state, gateway, puts_off, seen),
            Step::Commit(gateway) => {
                let next = state.in_flight[gateway].take()?;
                state.committed[gateway] = [state.committed[gateway][1], next];
                if state.made.contains(gateway) {
                    state.stepped.insert(gateway);
                }
            }
            Step::Round => self.next_round(state)?,
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![STARTED, REFUSED]
    }
}
