//! A majority returns to one gateway, while the survivor may still be driving another.
//!
//! This model has real time, on the worst clocks that G2 allows. The *near* gateway's is infinitely
//! fast, so it times nothing, not even its silence. The *far* one's is as slow as it may be, and
//! the new holder's as fast.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const TICK: u32 = 100;
const MARGIN: u32 = 10;
const LEASE: u32 = 15 * TICK;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Handback {
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps the near gateway from obeying the majority too soon.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// It waits until the holder has known one of its stamps for a lease.
    WaitOnCopysClock,
    /// That stamp is from after its last signature.
    StampFollowsSignature,
    /// It waits after every start, since its disk may have forgotten the token.
    WaitAfterStart,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Real time passes.
    Tick,
    /// The near gateway co-signs a lease that quotes the far one's newest stamp.
    Cosign,
    /// The far gateway obeys the survivor.
    ObeySurvivor,
    /// It is shown the majority's epoch.
    FenceFar,
    /// A copy hears a stamp of the near gateway's, and will go by that one.
    Hear,
    /// It asks for a lease.
    Ask,
    /// Another copy, or another life, takes over. It has heard nothing yet.
    Succeed,
    /// A command under that lease reaches the near gateway.
    Command,
    /// That gateway restarts, and remembers nothing.
    Restart,
}

/// The two gateways, and what the holder has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// What is left of the survivor's lease, on the far gateway's clock.
    survivors_lease: u32,
    is_far_fenced: bool,
    is_near_fenced: bool,
    waits: bool,
    heard: Option<Heard>,
    lease: Option<Lease>,
    has_obeyed_majority: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Heard {
    /// How long ago, on the holder's clock.
    age: u32,
    /// Whether the stamp is of this life of the gateway, and from after its last signature.
    follows_signature: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lease {
    shows_far_fenced: bool,
}

const WAITED: &str = "the majority is obeyed after a wait";
const FENCED: &str = "the majority is obeyed once the far gateway is fenced";
const SURVIVOR: &str = "the survivor drives";

impl Handback {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_over(&self, lease: Lease, heard: Option<Heard>, seen: &mut Observer) -> bool {
        if lease.shows_far_fenced {
            seen.reach(FENCED, true);
            return true;
        }
        let counts = |it: &Heard| it.follows_signature || !self.keeps(Rule::StampFollowsSignature);
        let has_waited = heard.filter(counts).is_some_and(|heard| heard.age >= LEASE);
        seen.reach(WAITED, has_waited);
        has_waited || !self.keeps(Rule::WaitOnCopysClock)
    }

    fn command(&self, state: &mut State, seen: &mut Observer) -> Option<()> {
        let lease = state.lease?;
        state.is_near_fenced = true;
        state.waits = state.waits && !self.is_over(lease, state.heard, seen);
        state.has_obeyed_majority |= !state.waits;
        Some(())
    }

    fn restart(&self, state: &mut State) {
        state.waits = self.keeps(Rule::WaitAfterStart);
        (state.is_near_fenced, state.lease) = (true, None);
        for heard in state.heard.iter_mut() {
            heard.follows_signature = false;
        }
    }
}

impl Specification for Handback {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        vec![Tick, Cosign, ObeySurvivor, FenceFar, Hear, Ask, Succeed, Command, Restart]
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Tick => {
                state.survivors_lease = state.survivors_lease.saturating_sub(TICK - MARGIN);
                for it in state.heard.iter_mut() {
                    it.age = (it.age + TICK + MARGIN).min(LEASE);
                }
            }
            Step::Cosign => {
                require(!state.is_near_fenced)?;
                state.survivors_lease = LEASE * (TICK - MARGIN) / (TICK + MARGIN);
                state.waits = true;
                for heard in state.heard.iter_mut() {
                    heard.follows_signature = false;
                }
            }
            Step::ObeySurvivor => {
                require(state.survivors_lease > 0 && !state.is_far_fenced)?;
                seen.check(Guarantee::NoOverlap, !state.has_obeyed_majority);
                seen.reach(SURVIVOR, true);
            }
            Step::FenceFar => state.is_far_fenced = true,
            Step::Hear => state.heard = Some(Heard { age: 0, follows_signature: true }),
            Step::Ask => state.lease = Some(Lease { shows_far_fenced: state.is_far_fenced }),
            Step::Succeed => (state.heard, state.lease) = (None, None),
            Step::Command => self.command(state, seen)?,
            Step::Restart => self.restart(state),
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![WAITED, FENCED, SURVIVOR]
    }
}
