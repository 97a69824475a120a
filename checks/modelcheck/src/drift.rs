//! One stamp and one promise, on clocks that drift.
//!
//! This model has real time, and shows the one fact about it that the others need: **a promise,
//! or the silence of a voter that forgot it, outlasts every stamp issued before it**. The other
//! models then replace time by that order.
//!
//! In each tick of real time, each clock is as slow as it may be, true, or as fast as it may be.
//! The holder has no clock here, since it may freeze. A voter may hand what is left of its promise
//! to a claimant, who counts on from when it gets it. That needs no step of its own: the rate is
//! drawn afresh in each tick, so from any tick on the voter's clock can stand for the claimant's.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const TICK: u32 = 100;
/// How long before the gateway issues the stamp its earlier ones may be heard.
const AHEAD: u32 = 2 * TICK;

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
    /// What a heard stamp says is left on the gateway's clock is lengthened by the whole margin.
    MarginOnHearing,
    /// A stamp heard before the promised one was issued adds the time between the two.
    HearingCoversLaterStamp,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Real time passes, and the gateway's and the voter's clocks advance by this much.
    Tick(u32, u32),
    /// The voter hears the gateway's clock, with no delay. Any delay would lengthen its promise.
    Hear,
    /// The request that quotes the stamp reaches the voter, which promises a lease or what it has heard.
    Sign,
    /// The voter restarts, and forgets its promise.
    Restart,
    /// A command under the signed lease reaches the gateway.
    Command,
}

/// The two clocks' timers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// What is left of the lease on the gateway's clock, once it has begun to count. Until the
    /// stamp is issued, that includes the time until then.
    usable: Option<u32>,
    /// What is left of the promise or the silence on the voter's clock, or would be if it signed.
    bound: Option<u32>,
    is_signed: bool,
}

const ACCEPTED: &str = "a command is accepted";
const FREE: &str = "the voter becomes free";
const SHORTENED: &str = "hearing the gateway shortens a promise";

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

    /// How long the voter must count, having heard that the gateway has this much `left`.
    fn by_hearing(&self, left: u32) -> u32 {
        let is_covered = self.keeps(Rule::HearingCoversLaterStamp);
        let left = if is_covered { left } else { left.min(self.usable_lease()) };
        let margin = if self.keeps(Rule::MarginOnHearing) { self.margin } else { 0 };
        left * (100 + margin) / (100 - margin)
    }
}

impl Specification for Drift {
    type State = State;
    type Step = Step;

    /// The gateway is about to issue the stamp.
    fn start(&self) -> State {
        let usable = self.keeps(Rule::CountFromStamp).then(|| AHEAD + self.usable_lease());
        State { usable, bound: None, is_signed: false }
    }

    fn steps(&self) -> Vec<Step> {
        let rates = [TICK - self.error, TICK, TICK + self.error];
        let ticks = rates.into_iter().flat_map(|a| rates.map(|b| Step::Tick(a, b)));
        [Step::Hear, Step::Sign, Step::Restart, Step::Command].into_iter().chain(ticks).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Tick(gateway, voter) => {
                state.usable = state.usable.map(|left| left.saturating_sub(gateway));
                state.bound = state.bound.map(|left| left.saturating_sub(voter));
                seen.reach(FREE, state.is_signed && state.bound == Some(0));
            }
            Step::Hear => {
                let bound = self.by_hearing(state.usable?);
                seen.reach(SHORTENED, state.is_signed && Some(bound) < state.bound);
                state.bound = Some(bound);
            }
            Step::Sign => {
                require(state.usable.is_none_or(|left| left <= self.usable_lease()))?;
                state.bound = Some(state.bound.map_or(self.lease(), |left| left.min(self.lease())));
                state.is_signed = true;
            }
            Step::Restart => {
                require(state.is_signed)?;
                let is_whole = self.keeps(Rule::SilenceOfWholeLease);
                state.bound = Some(if is_whole { self.lease() } else { self.usable_lease() });
            }
            Step::Command => {
                let bound = state.bound.filter(|_| state.is_signed)?;
                require(*state.usable.get_or_insert(self.usable_lease()) > 0)?;
                seen.check(Guarantee::NothingAfterLease, bound > 0);
                seen.reach(ACCEPTED, true);
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![ACCEPTED, FREE, SHORTENED]
    }
}
