//! A device that has seen another pair's turns takes its new pair's, and still refuses a replaced writer.
//!
//! Turns alternate between two gateways. Any write may be held up for any time.

use crate::specification::{Guarantee, Observer, Specification, require};

const TURNS: u8 = 4;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Laps {
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps a replaced writer below its successor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A gateway goes above a number only if its turn has outlasted its reading of that.
    StillCommanded,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The other gateway gets a turn.
    Switch,
    /// This gateway reads the device's number, and goes to that lap.
    Read(usize),
    /// It goes above what it has read.
    BeginLap(usize),
    /// It sends a write.
    Send(usize),
    /// That arrives.
    Land(usize),
}

/// A lap and a turn.
type Number = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    number: Number,
    read: Number,
    sent: Option<Number>,
    has_begun_a_lap: bool,
}

/// The pair and its device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    turn: u8,
    gateways: [Gateway; 2],
    highest: Number,
    obeyed: u8,
}

impl Specification for Laps {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State { highest: (0, TURNS + 1), ..State::default() }
    }

    fn steps(&self) -> Vec<Step> {
        let of = |it| [Step::Read(it), Step::BeginLap(it), Step::Send(it), Step::Land(it)];
        (0..2).flat_map(of).chain([Step::Switch]).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Switch => {
                require(state.turn < TURNS)?;
                state.turn += 1;
                state.gateways[usize::from(state.turn % 2)].number.1 = state.turn;
            }
            Step::Read(at) => {
                let it = &mut state.gateways[at];
                (it.read, it.number.0) = (state.highest, it.number.0.max(state.highest.0));
            }
            Step::BeginLap(at) => {
                let it = &mut state.gateways[at];
                let is_commanded = it.number.1 == state.turn || self.without.is_some();
                require(
                    is_commanded && it.number.1 > 0 && it.read > it.number && !it.has_begun_a_lap,
                )?;
                (it.number.0, it.has_begun_a_lap) = (it.number.0 + 1, true);
            }
            Step::Send(at) => {
                let it = &mut state.gateways[at];
                it.sent = Some(it.number).filter(|it| it.1 > 0);
            }
            Step::Land(at) => {
                state.highest = state.gateways[at].sent.take().filter(|&it| it >= state.highest)?;
                seen.check(Guarantee::OneWriter, state.highest.1 >= state.obeyed);
                state.obeyed = state.highest.1;
                seen.reach("the last turn is obeyed", state.obeyed == TURNS);
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec!["the last turn is obeyed"]
    }
}
