//! What a gateway writes of its own accord, while it crashes, is cut off and is replaced.
//!
//! The device has one output and no watchdog. A replacement is taken to outlast a confirmation and a look at the device,
//! since a person has switched the gateway off, or cut it from its devices, and started another.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Silence {
    /// Whether the device has a heartbeat, by which a driver shows.
    pub has_heartbeat: bool,
    /// How many writes beside a successor pass, if they are to an output that the gateway may have left on.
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
    /// It then writes only what it has not seen at rest since it last moved it.
    OwesOnlyItsOwn,
    /// But it does write that.
    PaysItsDebts,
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
    /// On its disk.
    may_be_on: bool,
    has_seen_nobody: bool,
    /// With whether it may have left the output on.
    replaced: Option<bool>,
    does_successor_drive: bool,
    writes_beside: u8,
}

const PAID: &str = "an unconfirmed gateway shuts what it left on";
const SILENT: &str = "a gateway leaves its successor's output on";

impl Silence {
    /// A device as the guides advise it.
    pub const BASE: Self = Self { has_heartbeat: true, excused: 0, without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn retreat(&self, state: &mut State, seen: &mut Observer) {
        let owes = state.may_be_on || !self.keeps(Rule::OwesOnlyItsOwn);
        let has_looked = state.has_seen_nobody || !self.keeps(Rule::LooksFirst);
        let pays = state.is_on && owes && has_looked && self.keeps(Rule::PaysItsDebts);
        if state.is_confirmed || pays {
            seen.reach(PAID, !state.is_confirmed);
            state.writes_beside += u8::from(state.does_successor_drive);
            (state.is_on, state.may_be_on) = (false, false);
            let is_excused = state.writes_beside <= self.excused && state.replaced != Some(false);
            seen.check(Guarantee::OneWriter, is_excused);
        }
        seen.reach(SILENT, state.is_on && state.does_successor_drive);
        let is_its_job = state.has_seen_nobody && state.replaced.is_none();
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
        moves.chain([Confirm, Lapse, Restart, Look, Retreat, Replace, SuccessorDies]).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Obey(on) => {
                require(state.replaced.is_none())?;
                (state.is_on, state.is_confirmed) = (on, true);
                state.may_be_on |= on;
            }
            Step::Confirm => state.is_confirmed |= state.replaced.is_none(),
            Step::Lapse => state.is_confirmed &= !self.keeps(Rule::ConfirmationLapses),
            Step::Restart => {
                state.is_confirmed = !self.keeps(Rule::StartsUnconfirmed);
                state.has_seen_nobody = false;
            }
            Step::Look => {
                state.has_seen_nobody = !(self.has_heartbeat && state.does_successor_drive);
                state.may_be_on &= state.is_on;
            }
            Step::Retreat => self.retreat(state, seen),
            Step::Replace => {
                require(state.replaced.is_none())?;
                self.take(state, Step::Lapse, seen)?;
                (state.replaced, state.has_seen_nobody) = (Some(state.may_be_on), false);
            }
            Step::SuccessorSets(on) => {
                state.replaced?;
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
