//! A write that was given up never replaces one that began after that, however long it is held up on its way.
//!
//! This is the leader's sequencer, for one point. While a client waits, its copy may have forwarded the write with any
//! number that the leader has drawn, and each such message may arrive at any later time. A copy sees at once that its
//! client has gone, and no write has a deadline. A copy's next life is like another copy.

use crate::set::{Set, pairs};
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const WRITES: usize = 3;

const LATE: &str = "a write lands after it was given up";
const IN_TURN: &str = "one lands after waiting for another's turn";
const BURST: &str = "one needs no number, since its own copy had taken the last";

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct HeldUp {
    /// How many copies take the three writes.
    pub copies: usize,
    /// How many numbers each leader may draw.
    pub numbers: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What sends a late write back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A write must show a number as high as its point's.
    ShowsThePointsNumber,
    /// And as high as that of any turn which it would wait for.
    ShowsItsRivalsNumber,
    /// A copy notes the number first, and then sees that its client waits.
    NumberBeforeLook,
    /// A forwarded write names its view, since each leader counts afresh.
    NamesItsView,
    /// It needs no number for another write of its own copy only if that had been taken before it was forwarded.
    ExcusedOnlyIfKnown,
}

/// What can happen. Writes are numbered from 0 as they reach their copies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// A copy takes the next write.
    Begin { copy: usize },
    /// Its client gives it up, or is told that it has failed.
    GiveUp { write: usize },
    /// It reaches the leader, from when its copy had seen this number, and so many writes had begun.
    Arrive { write: usize, number: u8, begun: u8 },
    /// It has waited, and no earlier turn is left.
    TakeTurn { write: usize },
    /// Its turn runs out.
    Expire { write: usize },
    /// Another view opens.
    Elect,
}

/// The whole line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    writes: [Write; WRITES],
    begun: u8,
    leader: Leader,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Write {
    copy: u8,
    /// Those that were given up before it began.
    follows: Set,
    is_given_up: bool,
    /// Once it is, the most that any message of its can show: a number, and how many writes had begun.
    on_its_way: Option<(u8, u8)>,
    has_landed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Leader {
    drawn: u8,
    /// The point's number.
    highest: u8,
    /// The newest of the last writes that all came from one copy, and the point's number before those.
    run: Option<(u8, u8)>,
    turns: [Option<Turn>; WRITES],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Turn {
    number: u8,
    /// Whether its write is at the leader, and waits only for earlier turns.
    is_held: bool,
}

impl Leader {
    /// The writes that have turns below this number, with their own.
    fn rivals(&self, number: u8) -> impl Iterator<Item = (u8, u8)> + use<> {
        let turns = (0..).zip(self.turns).filter_map(|(write, turn)| Some((write, turn?.number)));
        turns.filter(move |it| it.1 < number)
    }
}

impl HeldUp {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn can_arrive(&self, state: &State, write: usize, (number, begun): (u8, u8)) -> Option<()> {
        let Write { is_given_up, on_its_way, has_landed, .. } = state.writes[write];
        let is_fixed = is_given_up && self.has(Rule::NumberBeforeLook);
        let most = if is_fixed { on_its_way? } else { (state.leader.drawn, state.begun) };
        require(!has_landed && number <= most.0 && begun <= most.1)
    }

    fn admit(
        &self,
        state: &mut State,
        write: usize,
        (shows, begun): (u8, u8),
        seen: &mut Observer,
    ) {
        let State { writes, leader, .. } = *state;
        let knows_of = |other: u8| {
            writes[usize::from(other)].copy == writes[write].copy
                && (other < begun || !self.has(Rule::ExcusedOnlyIfKnown))
        };
        let turn = leader.turns[write].unwrap_or(Turn { number: leader.drawn + 1, is_held: false });
        let points = leader.run.filter(|it| knows_of(it.0)).map_or(leader.highest, |it| it.1);
        let is_overtaken = points > shows && self.has(Rule::ShowsThePointsNumber)
            || leader.rivals(turn.number).any(|it| !knows_of(it.0) && it.1 > shows)
                && self.has(Rule::ShowsItsRivalsNumber);
        let waits = leader.rivals(turn.number).next().is_some();
        state.leader.drawn = leader.drawn.max(turn.number);
        if is_overtaken || waits {
            state.leader.turns[write] =
                Some(Turn { is_held: turn.is_held || !is_overtaken, ..turn });
        } else {
            seen.reach(BURST, leader.highest > shows);
            state.land(write, turn.number, seen);
        }
    }
}

impl State {
    fn land(&mut self, write: usize, number: u8, seen: &mut Observer) {
        let Self { writes, leader, .. } = self;
        let is_late = writes.iter().any(|it| it.has_landed && it.follows.contains(write));
        seen.check(Guarantee::LaterWriteWins, !is_late);
        seen.reach(LATE, writes[write].is_given_up);
        let run = leader.run.filter(|it| writes[usize::from(it.0)].copy == writes[write].copy);
        let (newest, before) = run.unwrap_or((0, leader.highest));
        leader.run = Some((newest.max(write as u8), before));
        leader.highest = leader.highest.max(number);
        (leader.turns[write], writes[write].has_landed) = (None, true);
    }
}

impl Specification for HeldUp {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::Elect];
        steps.extend((0..self.copies).map(|copy| Step::Begin { copy }));
        for write in 0..WRITES {
            steps.extend([
                Step::GiveUp { write },
                Step::TakeTurn { write },
                Step::Expire { write },
            ]);
            for (number, later) in pairs(usize::from(self.numbers) + 1, WRITES - write) {
                let (number, begun) = (number as u8, (write + 1 + later) as u8);
                steps.push(Step::Arrive { write, number, begun });
            }
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Begin { copy } => {
                // The copies are alike, so each write needs at most one that is new.
                require(copy <= state.begun.into())?;
                let follows = (0..WRITES).filter(|&it| state.writes[it].is_given_up).collect();
                *state.writes.get_mut(usize::from(state.begun))? =
                    Write { copy: copy as u8, follows, ..Write::default() };
                state.begun += 1;
            }
            Step::GiveUp { write } => {
                let it = state.writes[..state.begun.into()].get_mut(write)?;
                require(!it.is_given_up && !it.has_landed)?;
                (it.is_given_up, it.on_its_way) = (true, Some((state.leader.drawn, state.begun)));
            }
            Step::Arrive { write, number, begun } => {
                self.can_arrive(state, write, (number, begun))?;
                self.admit(state, write, (number, begun), seen);
            }
            Step::TakeTurn { write } => {
                let turn = state.leader.turns[write].filter(|it| it.is_held)?;
                require(state.leader.rivals(turn.number).next().is_none())?;
                seen.reach(IN_TURN, true);
                state.land(write, turn.number, seen);
            }
            Step::Expire { write } => state.leader.turns[write] = None,
            Step::Elect => {
                state.leader = Leader::default();
                if self.has(Rule::NamesItsView) {
                    for it in state.writes.iter_mut() {
                        it.on_its_way = None;
                    }
                }
            }
        }
        require(state.leader.drawn <= self.numbers)
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![LATE, IN_TURN, BURST]
    }
}
