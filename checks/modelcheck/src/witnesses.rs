//! Whether a saved write came before or after a halt that went round the log.
//!
//! Two copies claim epochs, restart and make steps, and one gateway obeys those. A copy's time only counts its own
//! events, so every pause and drift is covered. Epochs are a majority's or a token's alike: each is only above its copy's last.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const COPIES: usize = 2;
const LAST_EPOCH: u8 = 4;
const MOST_STEPS: u8 = 3;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Witnesses {
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What places the write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Only an answer from after its request counts.
    AnswersAreFresh,
    /// It needs every copy's, unless one has proof.
    AllAnswer,
    /// The proof is a step that the copy has made since its answer,
    ProofIsFresh,
    /// and that the gateway has obeyed.
    ProofIsObeyed,
    /// Without proof, each answer speaks only for its own copy's steps.
    EachSpeaksForItself,
    /// A restarted copy speaks for all that its earlier lives can have done.
    RestartEndsEpochs,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Its copy claims this epoch.
    Claim(u8),
    /// A copy restarts.
    Restart(usize),
    /// A copy makes a step, which may take the halt.
    Make(usize, bool),
    /// The gateway gets that copy's last.
    Obey(usize),
    /// The write's request comes.
    Begin,
    /// A copy says where its future steps begin.
    Answer(usize),
    /// The write is saved, with that copy's proof or with none.
    Save(Option<usize>),
}

/// An epoch, and its copy's time.
type Time = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Driver {
    now: Time,
    has_claimed: bool,
    made: Option<Time>,
    obeyed: Option<Time>,
    answer: Option<Time>,
}

/// The copies, the gateway, and what is known of the true order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    copies: [Driver; COPIES],
    fence: u8,
    steps: u8,
    halt: Option<Time>,
    is_pinned: bool,
    has_begun: bool,
    saved: Option<[Time; COPIES]>,
    is_halt_first: bool,
    is_write_first: bool,
}

const UNDRIVEN: &str = "a write is saved though the gateway obeys nobody";
const UNHEARD: &str = "a write lifts the halt of a copy that has not answered";

fn owner(epoch: u8) -> usize {
    usize::from(epoch) % COPIES
}

impl Driver {
    fn tick(&mut self) -> Time {
        self.now.1 += 1;
        self.now
    }
}

impl Witnesses {
    /// With every rule.
    pub const BASE: Self = Self { without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn proven(&self, copy: Driver) -> Option<[Time; COPIES]> {
        let proof = if self.keeps(Rule::ProofIsObeyed) { copy.obeyed } else { copy.made }?;
        (proof > copy.answer? || !self.keeps(Rule::ProofIsFresh))
            .then_some([(proof.0, proof.1 + 1); COPIES])
    }

    fn agreed(&self, state: &State) -> Option<[Time; COPIES]> {
        let answers = state.copies.map(|it| it.answer);
        require(!(answers.contains(&None) && self.keeps(Rule::AllAnswer)))?;
        let latest = answers.into_iter().flatten().max()?;
        Some(
            answers
                .map(|it| it.filter(|_| self.keeps(Rule::EachSpeaksForItself)).unwrap_or(latest)),
        )
    }
}

impl Specification for Witnesses {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let of = |it| {
            [Restart(it), Make(it, false), Make(it, true), Obey(it), Answer(it), Save(Some(it))]
        };
        (1..=LAST_EPOCH)
            .map(Claim)
            .chain((0..COPIES).flat_map(of))
            .chain([Begin, Save(None)])
            .collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Claim(epoch) => {
                let copy = &mut state.copies[owner(epoch)];
                require(epoch > copy.now.0)?;
                (copy.now, copy.has_claimed) = ((epoch, 0), true);
            }
            Step::Restart(copy) => {
                let copy = &mut state.copies[copy];
                (copy.now.1, copy.has_claimed, copy.obeyed) = (0, false, None);
            }
            Step::Make(copy, halts) => {
                let copy = &mut state.copies[copy];
                require(
                    copy.has_claimed
                        && state.steps < MOST_STEPS
                        && !(halts && state.halt.is_some()),
                )?;
                (copy.made, state.steps) = (Some(copy.tick()), state.steps + 1);
                if halts {
                    (state.halt, state.is_write_first) = (copy.made, state.saved.is_some());
                }
            }
            Step::Obey(copy) => {
                let made = state.copies[copy].made.filter(|it| it.0 >= state.fence)?;
                (state.fence, state.copies[copy].obeyed) = (made.0, Some(made));
                state.is_pinned |= state.halt == Some(made);
            }
            Step::Begin => {
                require(!std::mem::replace(&mut state.has_begun, true))?;
                state.is_halt_first = state.is_pinned;
            }
            Step::Answer(copy) => {
                let copy = &mut state.copies[copy];
                require(
                    copy.answer.is_none()
                        && (state.has_begun || !self.keeps(Rule::AnswersAreFresh)),
                )?;
                let is_over = !copy.has_claimed && self.keeps(Rule::RestartEndsEpochs);
                copy.answer = Some(if is_over { (copy.now.0 + 1, 0) } else { copy.tick() });
            }
            Step::Save(prover) => {
                require(state.has_begun && state.saved.is_none())?;
                let times =
                    prover.map_or(self.agreed(state), |it| self.proven(state.copies[it]))?;
                state.saved = Some(times);
                seen.reach(UNDRIVEN, state.fence == 0);
            }
        }
        if let Some((halt, times)) = state.halt.zip(state.saved).filter(|_| state.is_pinned) {
            let lifts = halt < times[owner(halt.0)];
            seen.check(Guarantee::HaltStands, !(lifts && state.is_write_first));
            seen.check(Guarantee::LaterWriteWins, lifts || !state.is_halt_first);
            seen.reach(UNHEARD, lifts && state.copies[owner(halt.0)].answer.is_none());
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![UNDRIVEN, UNHEARD]
    }
}
