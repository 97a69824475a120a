//! What a gateway writes of its own accord, while it crashes, is cut off and is replaced.
//!
//! The device has one output and no watchdog. A replacement is taken to outlast a confirmation and a look at the device,
//! since a person has switched the gateway off, or cut it from its devices, and started another. A device or a hand may put the
//! output on, but not twice before it has had a lasting rest. A successor that drives gives it none.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Silence {
    /// Whether the device has a heartbeat, by which a driver shows.
    pub has_heartbeat: bool,
    /// How many writes beside a successor pass in one life, while that keeps driving.
    pub excused: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What a gateway's silence rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// It starts unconfirmed.
    StartsUnconfirmed,
    /// A confirmation runs out.
    ConfirmationLapses,
    /// Unconfirmed, it writes only once the heartbeat has stood still.
    LooksFirst,
    /// It then writes the output if that is on.
    PaysItsDebts,
    /// It gives way once its writes are undone.
    GivesWay,
    /// But not at the first.
    OneMoveIsNoSign,
}

/// What can happen. Where nobody is named, it is to the first gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// It obeys a command to put the output on or off.
    Obey(bool),
    /// A majority confirms its revision.
    Confirm,
    /// Time passes, while it is cut off or paused.
    Lapse,
    /// It starts again, on its own disk.
    Restart,
    /// It reads the device for a while.
    Look,
    /// Its safe state is due.
    Retreat,
    /// A reset or a hand puts the output on.
    Upset,
    /// The output stays off for a hold.
    Settle,
    /// A revision of which it hears nothing gives the device to another.
    Replace,
    /// That one puts the output on or off, and goes on driving.
    SuccessorSets(bool),
    /// It stops.
    SuccessorDies,
}

/// Two gateways and a device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    is_on: bool,
    is_confirmed: bool,
    has_seen_nobody: bool,
    /// Its writes since the output last had a lasting rest.
    tries: u8,
    is_upset: bool,
    is_replaced: bool,
    does_successor_drive: bool,
    writes_beside: u8,
}

/// Any number above what a device can undo would do.
const UNDONE_BY_A_WRITER: u8 = 4;

const PAID: &str = "an unconfirmed gateway shuts what it left on";
const SILENT: &str = "a gateway leaves its successor's output on";

impl Silence {
    /// A device as the guides advise it.
    pub const BASE: Self = Self { has_heartbeat: true, excused: 0, without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn retreat(&self, state: &mut State, seen: &mut Observer) {
        let most = if self.keeps(Rule::OneMoveIsNoSign) { UNDONE_BY_A_WRITER } else { 1 };
        let owes = state.tries < most || !self.keeps(Rule::GivesWay);
        let has_looked = state.has_seen_nobody || !self.keeps(Rule::LooksFirst);
        let pays = state.is_on && owes && has_looked && self.keeps(Rule::PaysItsDebts);
        if state.is_confirmed || pays {
            seen.reach(PAID, !state.is_confirmed);
            state.writes_beside += u8::from(state.does_successor_drive);
            (state.is_on, state.tries) =
                (false, most.min(state.tries + u8::from(!state.is_confirmed)));
            seen.check(Guarantee::OneWriter, state.writes_beside <= self.excused);
        }
        seen.reach(SILENT, state.is_on && state.does_successor_drive);
        let is_its_job = state.has_seen_nobody && !state.is_replaced;
        seen.check(Guarantee::NothingIsLeftOn, !(is_its_job && state.is_on));
    }
}

impl Specification for Silence {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let moves = [false, true].into_iter().flat_map(|it| [Obey(it), SuccessorSets(it)]);
        moves
            .chain([Confirm, Lapse, Restart, Look, Retreat, Upset, Settle, Replace, SuccessorDies])
            .collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Obey(on) => {
                require(!state.is_replaced)?;
                (state.is_on, state.is_confirmed) = (on, true);
                state.tries = 0;
            }
            Step::Confirm => state.is_confirmed |= !state.is_replaced,
            Step::Lapse => state.is_confirmed &= !self.keeps(Rule::ConfirmationLapses),
            Step::Restart => {
                state.is_confirmed = !self.keeps(Rule::StartsUnconfirmed);
                (state.has_seen_nobody, state.tries, state.writes_beside) = (false, 0, 0);
            }
            Step::Look => {
                state.has_seen_nobody = !(self.has_heartbeat && state.does_successor_drive);
            }
            Step::Retreat => self.retreat(state, seen),
            Step::Upset => {
                require(!state.is_upset)?;
                (state.is_on, state.is_upset) = (true, true);
            }
            Step::Settle => {
                require(!state.is_on && !state.does_successor_drive)?;
                (state.tries, state.writes_beside, state.is_upset) = (0, 0, false);
            }
            Step::Replace => {
                require(!state.is_replaced)?;
                self.take(state, Step::Lapse, seen)?;
                (state.is_replaced, state.has_seen_nobody) = (true, false);
            }
            Step::SuccessorSets(on) => {
                require(state.is_replaced)?;
                (state.is_on, state.does_successor_drive) = (on, true);
                state.has_seen_nobody &= !self.has_heartbeat;
            }
            Step::SuccessorDies => state.does_successor_drive = false,
        }
        require(state.writes_beside <= self.excused + 1)
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![PAID, SILENT]
    }
}
