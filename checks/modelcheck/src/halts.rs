//! One motor's orders, beside a saved stop, a stop that cannot be saved, a trip, control's replies and takeovers.
//!
//! The log is one list, as the `log` model shows. A holder has any prefix of it, and only each point's newest write.
//! The section's state passes from holder to holder, as the `lineage` model shows.

use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const ORDERS: usize = 2;
const ENTRIES: usize = 5;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Halts {
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps an order from undoing a later halt, and a halt from undoing a later order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The log refuses an order that was given before its last stop.
    LogRefuses,
    /// Control refuses one that is dated before its own last trip.
    ControlRefuses,
    /// A stop also writes a mark, which no later order hides.
    StopLeavesAMark,
    /// A holder that lacks a stop which has gone ahead gives its section nothing.
    AheadWaitsForItsEntry,
    /// A reply replaces no write that its state had yet to take.
    ReplyIsConditional,
    /// A section does not take its own replies from the log.
    EchoIsIgnored,
    /// An unsaved stop acts only with a stamp that was echoed while its client waited.
    StampIsEchoed,
    /// That stamp lapses when the holder has another write of the point.
    StampLapses,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// A client gives this order to start.
    Give(usize),
    /// The log judges it.
    Judge(usize),
    /// A stop is saved.
    Stop,
    /// The holder applies the next entry.
    Apply,
    /// A copy that has applied so many takes over.
    TakeOver(u8),
    /// A step takes all that the holder has, within the deadline of any order there or not.
    Take(bool),
    /// A step takes only the stop.
    TakeAhead,
    /// Control trips the motor.
    Trip,
    /// The holder sends what its state has that the log lacks.
    Reply,
    /// That reaches the log, perhaps not for the first time.
    LandReply,
    /// The holder stamps the stop that cannot be saved.
    Stamp,
    /// Its copy echoes that.
    Echo,
    /// Its client is answered.
    Answer,
    /// The echo reaches the holder, at any later time.
    LandEcho,
}

/// A point's newest write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Cell {
    value: bool,
    index: u8,
    is_reply: bool,
    order: Option<u8>,
}

/// The log, the holder and the motor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// After each entry: the command, and the mark.
    log: [[Cell; 2]; ENTRIES + 1],
    length: u8,
    stop: Option<u8>,
    applied: u8,

    position: u8,
    ahead: u8,
    /// The order on which the motor runs.
    runs_on: Option<u8>,
    reply: Option<(u8, [bool; 2])>,

    given: Set,
    judged: Set,
    before_the_stop: Set,
    before_a_trip: Set,

    /// Whether the holder has a stamp, and whether that has been echoed.
    stamp: Option<bool>,
    /// Once the unsaved stop's client has been answered: the orders from before that.
    answered: Option<Set>,
}

const RESTARTED: &str = "an order that follows a stop and a trip is carried out";
const WENT_AHEAD: &str = "a stop goes ahead of a start that follows it";
const STOPPED_UNSAVED: &str = "a stop that is never saved stops the motor";

impl Halts {
    /// With every rule.
    pub const BASE: Self = Self { without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn take_entries(&self, state: &mut State, in_time: bool, seen: &mut Observer) -> Option<()> {
        require(state.applied >= state.ahead || !self.keeps(Rule::AheadWaitsForItsEntry))?;
        let is_new = |it: Cell| {
            it.index > state.position && !(it.is_reply && self.keeps(Rule::EchoIsIgnored))
        };
        let ([command, mark], ran_on) = (state.log[usize::from(state.applied)], state.runs_on);
        if is_new(mark) && mark.value || is_new(command) && !command.value {
            state.runs_on = None;
        }
        let is_timely = |&order: &u8| {
            !(state.before_a_trip.contains(order) && self.keeps(Rule::ControlRefuses))
        };
        state.runs_on = command
            .order
            .filter(is_timely)
            .filter(|_| in_time && is_new(command))
            .or(state.runs_on);
        let meets_the_stop =
            state.stop.is_some_and(|it| it > state.position && it <= state.applied);
        seen.check(
            Guarantee::LaterWriteWins,
            ran_on.is_none() || state.runs_on.is_some() || meets_the_stop,
        );
        state.position = state.position.max(state.applied);
        Some(())
    }

    fn land_reply(&self, state: &mut State, seen: &mut Observer) -> Option<()> {
        let ((position, values), last) = (state.reply?, state.log[usize::from(state.length)]);
        let (index, cells) = append(state)?;
        for (cell, value) in cells.iter_mut().zip(values).filter(|it| it.0.value != it.1) {
            let was_taken = cell.index <= position || cell.is_reply;
            if was_taken || !self.keeps(Rule::ReplyIsConditional) {
                seen.check(Guarantee::LaterWriteWins, was_taken);
                *cell = Cell { value, index, is_reply: true, order: None };
            }
        }
        require(*cells != last)
    }
}

fn append(state: &mut State) -> Option<(u8, &mut [Cell; 2])> {
    let last = state.log[usize::from(state.length)];
    state.length += 1;
    let cells = state.log.get_mut(usize::from(state.length))?;
    *cells = last;
    Some((state.length, cells))
}

fn trip(state: &mut State) {
    (state.runs_on, state.before_a_trip) = (None, state.given);
}

impl Specification for Halts {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let of_orders = (0..ORDERS).flat_map(|it| [Give(it), Judge(it)]);
        let others = [
            Stop,
            Apply,
            Take(true),
            Take(false),
            TakeAhead,
            Trip,
            Reply,
            LandReply,
            Stamp,
            Echo,
            Answer,
            LandEcho,
        ];
        of_orders.chain((0..=ENTRIES as u8).map(TakeOver)).chain(others).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Give(order) => state.given.insert(order),
            Step::Judge(order) => {
                require(state.given.contains(order) && !state.judged.contains(order))?;
                state.judged.insert(order);
                if !(state.before_the_stop.contains(order) && self.keeps(Rule::LogRefuses)) {
                    let (index, [command, _]) = append(state)?;
                    *command =
                        Cell { value: true, index, is_reply: false, order: Some(order as u8) };
                }
            }
            Step::Stop => {
                require(state.stop.is_none())?;
                let (index, [command, mark]) = append(state)?;
                *command = Cell { index, ..Cell::default() };
                if self.keeps(Rule::StopLeavesAMark) {
                    *mark = Cell { value: true, ..*command };
                }
                (state.stop, state.before_the_stop) = (Some(index), state.given);
            }
            Step::Apply => {
                require(state.applied < state.length)?;
                state.applied += 1;
                let [command, _] = state.log[usize::from(state.applied)];
                let is_written = command.index == state.applied && !command.is_reply;
                state.stamp.take_if(|_| is_written && self.keeps(Rule::StampLapses));
            }
            Step::TakeOver(applied) => {
                require(applied <= state.length)?;
                (state.applied, state.stamp) = (applied, None);
            }
            Step::Take(in_time) => self.take_entries(state, in_time, seen)?,
            Step::TakeAhead => {
                let [command, mark] = state.log[usize::from(state.applied)];
                require(mark.value && !mark.is_reply && mark.index > state.position)?;
                seen.reach(WENT_AHEAD, command.value && state.runs_on.is_some());
                (state.runs_on, state.ahead) = (None, mark.index);
            }
            Step::Trip => trip(state),
            Step::Reply => {
                state.reply =
                    Some((state.position, [state.runs_on.is_some(), state.runs_on.is_none()]));
            }
            Step::LandReply => self.land_reply(state, seen)?,
            Step::Stamp => _ = state.stamp.get_or_insert(false),
            Step::Echo => {
                require(state.answered.is_none())?;
                *state.stamp.as_mut()? = true;
            }
            Step::Answer => _ = state.answered.get_or_insert(state.given),
            Step::LandEcho => {
                require(state.stamp == Some(true) || !self.keeps(Rule::StampIsEchoed))?;
                let is_later =
                    state.answered.zip(state.runs_on).is_some_and(|(old, it)| !old.contains(it));
                seen.check(Guarantee::LaterWriteWins, !is_later);
                seen.reach(STOPPED_UNSAVED, state.runs_on.is_some());
                trip(state);
            }
        }
        if let Some(order) = state.runs_on {
            let has_met_the_stop =
                state.stop.is_some_and(|it| it <= state.position.max(state.ahead));
            let is_void = state.before_a_trip.contains(order)
                || has_met_the_stop && state.before_the_stop.contains(order);
            seen.check(Guarantee::HaltStands, !is_void);
            seen.reach(RESTARTED, has_met_the_stop && state.before_a_trip != Set::default());
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![RESTARTED, WENT_AHEAD, STOPPED_UNSAVED]
    }
}
