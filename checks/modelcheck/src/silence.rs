//! What a gateway writes of its own accord, while it crashes, is cut off and is replaced.
//!
//! The device has one output. A replacement is taken to outlast a confirmation and a look at the device,
//! since a person has switched the gateway off, or cut it from its devices, and started another. A device or a hand may put the
//! output on at any time. A stated watchdog is taken to keep it off while nobody makes a request.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Silence {
    /// Whether the device has a heartbeat, by which a driver shows.
    pub has_heartbeat: bool,
    /// Whether its file states a watchdog.
    pub has_watchdog: bool,
    /// Whether writes beside a successor pass in the first minute of a gateway's doubt.
    pub excuses_a_minute: bool,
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
    /// With no heartbeat, it leaves a device that has a watchdog to that.
    TrustsTheWatchdog,
    /// With neither, it writes for a minute at most.
    GivesUp,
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
    /// A minute passes while it is unconfirmed.
    Wait,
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
    is_minute_over: bool,
    is_replaced: bool,
    does_successor_drive: bool,
}

const PAID: &str = "an unconfirmed gateway shuts what it left on";
const SILENT: &str = "a gateway leaves its successor's output on";

impl Silence {
    /// A device as the guides advise it.
    pub const BASE: Self =
        Self { has_heartbeat: true, has_watchdog: false, excuses_a_minute: false, without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn retreat(&self, state: &mut State, seen: &mut Observer) {
        let is_blind = !self.has_heartbeat;
        let stays_away = is_blind && self.has_watchdog && self.keeps(Rule::TrustsTheWatchdog);
        let has_given_up = is_blind && state.is_minute_over && self.keeps(Rule::GivesUp);
        let has_looked = state.has_seen_nobody || !self.keeps(Rule::LooksFirst);
        let may_pay = has_looked && !stays_away && !has_given_up;
        if state.is_confirmed || state.is_on && may_pay && self.keeps(Rule::PaysItsDebts) {
            seen.reach(PAID, !state.is_confirmed);
            state.is_on = false;
            let is_excused = self.excuses_a_minute && !state.is_minute_over;
            seen.check(Guarantee::OneWriter, !state.does_successor_drive || is_excused);
        } else if stays_away && !state.does_successor_drive {
            seen.reach(PAID, state.is_on);
            state.is_on = false;
        }
        seen.reach(SILENT, state.is_on && state.does_successor_drive);
        let is_its_job = state.has_seen_nobody && !state.is_replaced && !has_given_up;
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
            .chain([Confirm, Lapse, Restart, Look, Retreat, Upset, Wait, Replace, SuccessorDies])
            .collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Obey(on) => {
                require(!state.is_replaced)?;
                (state.is_on, state.is_confirmed) = (on, true);
                state.is_minute_over = false;
            }
            Step::Confirm => state.is_confirmed |= !state.is_replaced,
            Step::Lapse => state.is_confirmed &= !self.keeps(Rule::ConfirmationLapses),
            Step::Restart => {
                state.is_confirmed = !self.keeps(Rule::StartsUnconfirmed);
                (state.has_seen_nobody, state.is_minute_over) = (false, false);
            }
            Step::Look => {
                state.has_seen_nobody = !(self.has_heartbeat && state.does_successor_drive);
            }
            Step::Retreat => self.retreat(state, seen),
            Step::Upset => state.is_on = true,
            Step::Wait => state.is_minute_over = !state.is_confirmed,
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
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![PAID, SILENT]
    }
}
