//! Whether a write came after a halt that went round the log, if its copy does not hear the gateway.
//!
//! The gateway and two copies have clocks, and any of them may be paused. Drift makes each count vague by a margin.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const TICKS: i8 = 6;
const MARGIN: i8 = 1;

const GATEWAY: u8 = 1;
const WRITER: u8 = 2;
const PEER: u8 = 4;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Dating {
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What dates the write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// It is counted back by its age.
    CountsBack,
    /// That is the oldest that any copy gives.
    OldestAgeCounts,
    /// To count on from its copy's last stamp may show that it is earlier,
    EarlierOverrules,
    /// but never that it is later.
    CountingOnLiftsNothing,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Time passes for all but these nodes.
    Tick(u8),
    /// The write is saved.
    Write,
    /// The section takes the halt.
    Halt,
    /// It meets the write. Whether that has a stamp, and whether a copy lives that knows its age.
    Judge(bool, bool),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Clocks {
    real: i8,
    gateway: i8,
    writer: i8,
    peer: i8,
}

/// The clocks now, at the write and at the halt. All were zero at the writer's last stamp.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    now: Clocks,
    write: Option<Clocks>,
    halt: Option<Clocks>,
    paused: u8,
}

const LIFTED: &str = "a write lifts the halt in spite of a pause";

impl Dating {
    /// With every rule.
    pub const BASE: Self = Self { without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn lifts(&self, [now, write, halt]: [Clocks; 3], has_stamp: bool, has_age: bool) -> bool {
        let peers = if self.keeps(Rule::OldestAgeCounts) { now.peer - write.peer } else { 0 };
        let on = has_stamp.then_some(write.writer);
        let back = has_age.then_some(now.gateway - peers.max(now.writer - write.writer));
        let is_later = |count: Option<i8>| count.is_some_and(|it| it - MARGIN >= halt.gateway);
        let is_earlier = on.is_some_and(|it| it + MARGIN < halt.gateway);
        (is_later(on) && !self.keeps(Rule::CountingOnLiftsNothing)
            || is_later(back) && self.keeps(Rule::CountsBack))
            && !(is_earlier && self.keeps(Rule::EarlierOverrules))
    }
}

impl Specification for Dating {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let others = [Write, Halt, Judge(true, true), Judge(true, false), Judge(false, true)];
        (0..=GATEWAY | WRITER | PEER).map(Tick).chain(others).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Tick(paused) => {
                require(state.now.real < TICKS)?;
                let (now, runs) = (&mut state.now, |node: u8| i8::from(paused & node == 0));
                now.real += 1;
                now.gateway += runs(GATEWAY);
                now.writer += runs(WRITER);
                now.peer += runs(PEER);
                state.paused |= paused;
            }
            Step::Write => require(state.write.replace(state.now).is_none())?,
            Step::Halt => require(state.halt.replace(state.now).is_none())?,
            Step::Judge(has_stamp, has_age) => {
                let (write, halt) = state.write.zip(state.halt)?;
                let lifts = self.lifts([state.now, write, halt], has_stamp, has_age);
                // A pause of both copies shows only by the stamp, and if drift cannot explain it.
                let shows =
                    has_stamp && state.paused & GATEWAY == 0 && write.real + MARGIN < halt.real;
                let must_stand =
                    shows || write.real < halt.real && !state.paused & (WRITER | PEER) != 0;
                let must_lift = state.paused == 0 && has_age && write.real - MARGIN >= halt.real;
                seen.check(Guarantee::HaltStands, !(lifts && must_stand));
                seen.check(Guarantee::LaterWriteWins, lifts || !must_lift);
                seen.reach(LIFTED, lifts && state.paused != 0);
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![LIFTED]
    }
}
