//! Whether a start is acted on only with all that was saved before it, and with what follows from that.
//!
//! There is one write, which forbids the start by way of a chain of blocks, and one start. Copy 0 is the
//! holder, and copy 1 takes the write. A start that was begun after the write was saved must not be carried out.

use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const WRITER: usize = 1;
/// Block 0 takes the write, and each of the others reads the one before. The last is the start's motor.
const MOTOR: usize = 3;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Release {
    /// 3 to 5.
    pub copies: usize,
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
    /// A look serves only what came before it began.
    LookBeginsAfterIt,
    /// It takes the answers of a majority.
    LookHearsAMajority,
    /// An answer that has a write only as pending counts once the writer has answered.
    WriterSettlesDoubt,
    /// A release passes no earlier one that is for a block which it reads.
    PassesNoneThatItReads,
    /// The gateway that takes the write has committed a step with it, and another if that put it off.
    SecondStepIfPutOff,
    /// No link within a gateway has changed in its last step.
    NearLinksAreAtRest,
    /// Both ends of a link between gateways show the same.
    FarLinksAgree,
    /// Or else each gateway has committed a new step, once for each such link.
    RoundForEachLag,
    /// A start that can wait no longer, for its deadline or a step from the blank state, loses its date.
    GivesUpItsDate,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// This copy has the write as pending.
    Store(usize),
    /// Its writer says that it is saved.
    Save,
    /// This copy hears that.
    Learn(usize),
    /// The write, which may be a release itself, goes on to control.
    PassWrite,
    /// A client begins the start.
    Begin,
    /// It reaches the holder.
    Come,
    /// A look begins, in place of any other.
    Look,
    /// This copy answers it.
    Answer(usize),
    /// It ends.
    EndLook,
    /// The start goes on to control.
    PassStart,
    /// It can wait no longer.
    GiveUp,
    /// The holder makes a step for this gateway, in place of any in flight. Block 0 may put the write off.
    Compute(usize, bool),
    /// The gateway commits that.
    Commit(usize),
    /// The holder ends a round of the start's wait, if one is over, and begins the next.
    Round,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Start {
    #[default]
    Unasked,
    Begun,
    Came,
    InLook,
    Cleared,
    Given,
    Over,
}

/// One gateway's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Blocks {
    /// Its blocks that have gone by the write.
    forbidding: Set,
    /// How many of its steps had the write, up to two.
    steps: u8,
}

/// The copies, the holder's queue and the gateways.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    stored: Set,
    know_it_saved: Set,
    is_given: bool,
    start: Start,
    /// Whether the write was saved before the start was begun.
    follows: bool,
    /// Who has answered, and who of those had the write as pending.
    look: Option<(Set, Set)>,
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

impl Release {
    /// The smallest line, with links of both kinds.
    pub const BASE: Self =
        Self { copies: 3, gateways: [0, 0, 1, 1], links: Links::Lagging, without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn majority(&self) -> usize {
        self.copies / 2 + 1
    }

    fn answer(state: &mut State, copy: usize) -> Option<()> {
        let (answered, doubts) = state.look.as_mut().filter(|it| !it.0.contains(copy))?;
        answered.insert(copy);
        if state.know_it_saved.contains(copy) {
            state.know_it_saved.insert(0_usize);
        } else if state.stored.contains(copy) {
            doubts.insert(copy);
        }
        Some(())
    }

    fn end_look(&self, state: &mut State) -> Option<()> {
        let (answered, doubts) = state.look.take()?;
        let is_settled = answered.contains(WRITER) || !self.keeps(Rule::WriterSettlesDoubt);
        let count = answered.iter().filter(|&it| is_settled || !doubts.contains(it)).count();
        require(count + usize::from(!self.keeps(Rule::LookHearsAMajority)) >= self.majority())?;
        let is_served = state.start == Start::Came && !self.keeps(Rule::LookBeginsAfterIt);
        if state.start == Start::InLook || is_served {
            state.start = Start::Cleared;
        }
        Some(())
    }

    fn lags(&self, reader: usize) -> bool {
        self.links == Links::Lagging || self.gateways[reader] != self.gateways[reader - 1]
    }

    /// Whether the write, if the holder has it, is as far as a start needs it to be before its chain is looked at.
    fn is_taken(&self, state: &State) -> bool {
        let first = state.committed[self.gateways[0]][1];
        let is_held = state.know_it_saved.contains(0_usize) && !state.is_given;
        let is_put_off =
            !first.forbidding.contains(0_usize) && self.keeps(Rule::SecondStepIfPutOff);
        let is_distant = (1..=MOTOR).any(|it| self.lags(it));
        (!is_held || !self.keeps(Rule::PassesNoneThatItReads))
            && (!state.is_given || !is_distant || first.steps > u8::from(is_put_off))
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
        let counts = self.links == Links::Noisy && state.start == Start::Cleared;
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
        if state.start == Start::Given && self.gateways[MOTOR] == gateway {
            let runs = !forbidding.contains(MOTOR);
            seen.check(Guarantee::ReleaseOvertakesNothing, !(runs && state.follows));
            seen.reach(STARTED, runs);
            seen.reach(REFUSED, !runs && state.follows);
        }
        let steps = (before.steps + u8::from(state.is_given)).min(2);
        state.in_flight[gateway] = Some(Blocks { forbidding, steps });
    }
}

impl Specification for Release {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let of_copies = (0..self.copies).flat_map(|it| [Store(it), Learn(it), Answer(it)]);
        let of_gateways = (0..2).flat_map(|it| [Compute(it, false), Compute(it, true), Commit(it)]);
        let others = [Save, PassWrite, Begin, Come, Look, EndLook, PassStart, GiveUp, Round];
        of_copies.chain(of_gateways).chain(others).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        let (start, is_saved) = (state.start, state.know_it_saved.contains(WRITER));
        let waits = matches!(start, Start::Came | Start::InLook | Start::Cleared);
        match step {
            Step::Store(copy) => state.stored.insert(copy),
            Step::Save => {
                require(state.stored.len() >= self.majority())?;
                state.know_it_saved.insert(WRITER);
            }
            Step::Learn(copy) => require(is_saved).map(|()| state.know_it_saved.insert(copy))?,
            Step::PassWrite => state.is_given = state.know_it_saved.contains(0_usize),
            Step::Begin => {
                require(start == Start::Unasked)?;
                (state.start, state.follows) = (Start::Begun, is_saved);
            }
            Step::Come => state.start = (start == Start::Begun).then_some(Start::Came)?,
            Step::Look => {
                state.look = Some(Default::default());
                state.start = if start == Start::Came { Start::InLook } else { start };
            }
            Step::Answer(copy) => Self::answer(state, copy)?,
            Step::EndLook => self.end_look(state)?,
            Step::PassStart => {
                require(start == Start::Cleared && self.may_pass(state))?;
                state.start = Start::Given;
            }
            Step::GiveUp => {
                require(waits)?;
                state.start =
                    if self.keeps(Rule::GivesUpItsDate) { Start::Over } else { Start::Given };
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

    /// What the other copies have no longer matters once the holder has the write, nor does a look
    /// once the start has had one.
    fn canonical(&self, state: &State) -> State {
        let mut state = *state;
        if state.know_it_saved.contains(0_usize) {
            state.stored = (0..self.copies).collect();
            state.know_it_saved = state.stored;
            state.look = state.look.map(|(answered, _)| (answered, Set::default()));
        }
        state.look.take_if(|_| matches!(state.start, Start::Cleared | Start::Given | Start::Over));
        state
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![STARTED, REFUSED]
    }
}
