//! One stamp and one promise, on clocks that drift.
//!
//! This model has real time, and shows the one fact about it that the others need: **a promise,
//! or the silence of a voter that forgot it, outlasts every stamp issued before it**. The other
//! models then replace time by that order.
//!
//! In each tick of real time, each clock is as slow as it may be, true, or as fast as it may be.
//! The holder has no clock here, since it may freeze.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const TICK: u32 = 100;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Drift {
    /// The length of a promise, in ticks of a true clock.
    pub lease_ticks: u32,
    /// The error that the line is configured for, in percent.
    pub margin: u32,
    /// The error that clocks do have, in percent.
    pub error: u32,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps a gateway's deadline ahead of a voter's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The gateway shortens the lease, because its own clock may be slow.
    MarginForSlowGateway,
    /// The gateway shortens it again, because the voter's clock may be fast.
    MarginForFastVoter,
    /// The gateway counts from its stamp, not from when the certificate arrives.
    CountFromStamp,
    /// A voter that starts is silent for a whole lease, not just for the part that is usable.
    SilenceOfWholeLease,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Real time passes, and the gateway's and the voter's clocks advance by this much.
    Tick(u32, u32),
    /// The request that quotes the stamp reaches the voter, perhaps not for the first time.
    Sign,
    /// The voter restarts, and forgets its promise.
    Restart,
    /// A command under the signed lease reaches the gateway.
    Command,
}

/// The two clocks' timers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// What is left of the lease on the gateway's clock, once it has begun to count.
    usable: Option<u32>,
    /// What is left of the promise or the silence on the voter's clock, once it has signed.
    bound: Option<u32>,
}

const ACCEPTED: &str = "a command is accepted";
const FREE: &str = "the voter becomes free";

impl Drift {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn lease(&self) -> u32 {
        self.lease_ticks * TICK
    }

    fn usable_lease(&self) -> u32 {
        let margin = |rule| if self.keeps(rule) { self.margin } else { 0 };
        self.lease() * (100 - margin(Rule::MarginForSlowGateway))
            / (100 + margin(Rule::MarginForFastVoter))
    }
}

impl Specification for Drift {
    type State = State;
    type Step = Step;

    /// The gateway has just issued the stamp.
    fn start(&self) -> State {
        State { usable: self.keeps(Rule::CountFromStamp).then(|| self.usable_lease()), bound: None }
    }

    fn steps(&self) -> Vec<Step> {
        let rates = [TICK - self.error, TICK, TICK + self.error];
        let ticks = rates.into_iter().flat_map(|a| rates.map(|b| Step::Tick(a, b)));
        [Step::Sign, Step::Restart, Step::Command].into_iter().chain(ticks).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Tick(gateway, voter) => {
                state.usable = state.usable.map(|left| left.saturating_sub(gateway));
                state.bound = state.bound.map(|left| left.saturating_sub(voter));
                seen.reach(FREE, state.bound == Some(0));
            }
            Step::Sign => state.bound = Some(self.lease()),
            Step::Restart => {
                let is_whole = self.keeps(Rule::SilenceOfWholeLease);
                *state.bound.as_mut()? = if is_whole { self.lease() } else { self.usable_lease() };
            }
            Step::Command => {
                let bound = state.bound?;
                require(*state.usable.get_or_insert(self.usable_lease()) > 0)?;
                seen.check(Guarantee::NothingAfterLease, bound > 0);
                seen.reach(ACCEPTED, true);
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![ACCEPTED, FREE]
    }
}
