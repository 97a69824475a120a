//! A pair's last writer gives the safe state with no permit, while its partner may take over at any moment.
//!
//! A write that leaves after a read is taken to land within the partner's wait, as a permit's is within that permit.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct LastWriter {
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps the two apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Each safe value leaves only just after a read has shown the writer's own heartbeat.
    ReadsItsHeartbeat,
    /// After its first heartbeat the partner waits for such a write, unless it knows that none can be due.
    PartnerWaits,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The last writer has had no command for its hold.
    HoldEnds,
    /// The device answers its read.
    Read,
    /// A safe value lands.
    Land,
    /// The partner's first heartbeat does.
    Beat,
    /// The partner looks at the outputs, and writes them.
    Command,
}

/// Two gateways and a device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    is_due: bool,
    is_on_its_way: bool,
    /// With whether the partner then waits.
    beaten: Option<bool>,
    is_commanded: bool,
}

const SAFE: &str = "the last writer gives the safe state";

impl Specification for LastWriter {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        vec![Step::HoldEnds, Step::Read, Step::Land, Step::Beat, Step::Command]
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        let keeps = |rule| self.without != Some(rule);
        match step {
            Step::HoldEnds => state.is_due = true,
            Step::Read => {
                state.is_on_its_way |=
                    state.is_due && (state.beaten.is_none() || !keeps(Rule::ReadsItsHeartbeat));
            }
            Step::Land => {
                require(std::mem::take(&mut state.is_on_its_way))?;
                seen.reach(SAFE, true);
                seen.check(Guarantee::OneWriter, !state.is_commanded);
            }
            Step::Beat => _ = state.beaten.get_or_insert(state.is_due && keeps(Rule::PartnerWaits)),
            Step::Command => {
                require(!(state.beaten? && state.is_on_its_way))?;
                state.is_commanded = true;
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![SAFE]
    }
}
