//! One device passes between lines, by commands that run at once and may be killed at any step.
//!
//! Each line's log is taken as sound, so a command reads and saves a line's deed in one step. A line has one gateway.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const LINES: usize = 3;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Claims {
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What a device's one writer rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A command saves its claim before it asks the other lines.
    ClaimsFirst,
    /// A line that has given the device up counts as free only on its gateway's word, or a person's.
    AwaitsTheGateway,
    /// A person's word is saved in that line's deed, where its gateway finds it.
    Cedes,
}

/// What can happen, to the line with that number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A command begins to take the device. Any earlier one has been killed.
    Claim(usize),
    /// It asks another line.
    Ask(usize, usize),
    /// It saves the text that has the device.
    Take(usize),
    /// A text without the device is saved, with no claim.
    GiveUp(usize),
    /// The gateway is switched off.
    Stop(usize),
    /// It runs, on the newest revision.
    CatchUp(usize),
    /// It writes a command, or the safe value that it owes.
    Write(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Line {
    has: bool,
    claims: bool,
    has_ceded: bool,
    /// While a command runs: the lines that it has found free.
    asked: Option<[bool; LINES]>,
    is_off: bool,
    /// Whether the gateway has the device in its map, or owes it a safe value.
    writes: bool,
    /// Whether it has said, under the last text, that it does neither.
    has_let_go: bool,
}

/// The lines.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State([Line; LINES]);

const PASSED: &str = "the device is written while its last gateway is off";

impl Claims {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }
}

impl Specification for Claims {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State([Line { has_let_go: true, ..Line::default() }; LINES])
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let asks =
            |it| (0..LINES).filter(move |&other| other != it).map(move |other| Ask(it, other));
        let each = |it| [Claim(it), Take(it), GiveUp(it), Stop(it), CatchUp(it), Write(it)];
        (0..LINES).flat_map(|it| asks(it).chain(each(it))).collect()
    }

    fn take(&self, State(lines): &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Claim(at) => {
                require(!lines[at].has)?;
                lines[at].claims = self.keeps(Rule::ClaimsFirst);
                lines[at].asked = Some(std::array::from_fn(|it| it == at));
            }
            Step::Ask(at, other) => {
                lines[at].asked.as_mut()?[other] = true;
                let line = &mut lines[other];
                require(!line.has && !line.claims)?;
                require(line.has_let_go || line.is_off || !self.keeps(Rule::AwaitsTheGateway))?;
                line.has_ceded |= line.is_off && self.keeps(Rule::Cedes);
            }
            Step::Take(at) => {
                let line = &mut lines[at];
                require(line.asked.take()? == [true; LINES])?;
                (line.has, line.claims, line.has_ceded, line.has_let_go) =
                    (true, false, false, false);
            }
            Step::GiveUp(at) => {
                (lines[at].has, lines[at].claims, lines[at].asked) = (false, false, None)
            }
            Step::Stop(at) => lines[at].is_off = true,
            Step::CatchUp(at) => {
                let line = &mut lines[at];
                line.writes = line.has || line.writes && !line.has_ceded;
                (line.is_off, line.has_let_go) = (false, !line.writes);
            }
            Step::Write(at) => {
                require(lines[at].writes && !lines[at].is_off)?;
                lines[at].writes = lines[at].has;
                let mut others = (0..LINES).filter(|&it| it != at).map(|it| lines[it]);
                seen.reach(PASSED, others.clone().any(|it| it.writes && it.is_off));
                seen.check(Guarantee::OneWriter, others.all(|it| !it.has));
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![PASSED]
    }
}
