//! A majority returns to one gateway, while the survivor may still be driving another.
//!
//! This model has real time, on the worst clocks that G2 allows. The *near* gateway's is infinitely
//! fast, so it times nothing, not even its silence. The *far* one's is as slow as it may be, and
//! the new holder's as fast.

use crate::specification::require;
use crate::{Disks, Guarantee, Observer, Specification};

const TICK: u32 = 100;
const MARGIN: u32 = 10;
const LEASE: u32 = 15 * TICK;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Handback {
    /// What may befall the near gateway's disk, in any number of restarts.
    pub disks: Disks,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps the near gateway from obeying the majority too soon.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// It waits until two of the holder's requests are a lease apart.
    WaitOnCopysClock,
    /// The first of them quotes a stamp from after its last signature.
    FirstQuotesLaterStamp,
    /// A new holder goes on from the last one's count only if it quotes a stamp from after that was made.
    CountsFollowEachOther,
    /// Its disk keeps the token's epoch until the wait is over.
    DiskKeepsToken,
    /// It waits too if it learns of a generation that its disk does not know.
    WaitAfterForgottenToken,
    /// It does not know who that generation's survivor was, so only a later round shuts one out.
    FenceInLaterRound,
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
    /// The new holder asks for a lease.
    Ask,
    /// Another copy, or another life, takes over. It asked as early as the last one's first request.
    Succeed,
    /// A command under that lease reaches the near gateway.
    Command,
    /// That gateway restarts with this disk, and is told the majority's epoch.
    Restart(Disks),
}

/// The two gateways, and the holder's newest lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// What is left of the survivor's lease, on the far gateway's clock.
    survivors_lease: u32,
    is_far_fenced: bool,
    is_near_fenced: bool,
    saved: Saved,
    wait: Option<Wait>,
    lease: Option<Lease>,
    has_obeyed_majority: bool,
}

/// The newest epoch on the near gateway's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Saved {
    #[default]
    BeforeToken,
    Token,
    Majority,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Wait {
    knows_survivor: bool,
    /// The age of the first request that it saw of this holder, on its clock, and the count by then.
    first: Option<u32>,
    /// The longest time that it has counted.
    counted: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Lease {
    age: u32,
    quotes_later_stamp: bool,
    follows_count: bool,
    shows_far_fenced: bool,
}

const WAITED: &str = "the majority is obeyed after a wait";
const FENCED: &str = "the majority is obeyed once the far gateway is fenced";
const SURVIVOR: &str = "the survivor drives";

impl Handback {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Whether the wait is over. A lease that does not end it may begin it.
    fn is_over(&self, wait: &mut Wait, lease: Lease, seen: &mut Observer) -> bool {
        let is_misread = !wait.knows_survivor && !self.keeps(Rule::FenceInLaterRound);
        if lease.shows_far_fenced || is_misread {
            seen.reach(FENCED, true);
            return true;
        }
        if !lease.quotes_later_stamp && self.keeps(Rule::FirstQuotesLaterStamp) {
            return false;
        }
        let goes_on = lease.follows_count || !self.keeps(Rule::CountsFollowEachOther);
        let first = wait.first.max(Some(lease.age + if goes_on { wait.counted } else { 0 }));
        let passed = first.unwrap_or_default().saturating_sub(lease.age);
        (wait.first, wait.counted) = (first, wait.counted.max(passed));
        let has_waited = passed >= LEASE;
        seen.reach(WAITED, has_waited);
        has_waited || !self.keeps(Rule::WaitOnCopysClock)
    }

    fn command(&self, state: &mut State, seen: &mut Observer) -> Option<()> {
        let lease = state.lease?;
        state.is_near_fenced = true;
        state.wait.take_if(|wait| self.is_over(wait, lease, seen));
        state.lease = Some(Lease { follows_count: false, ..lease });
        state.has_obeyed_majority |= state.wait.is_none();
        let is_kept = state.wait.is_some() && self.keeps(Rule::DiskKeepsToken);
        state.saved = if is_kept { Saved::Token } else { Saved::Majority };
        Some(())
    }

    fn restart(&self, state: &mut State, disk: Disks) {
        if disk != Disks::Kept {
            state.saved = Saved::BeforeToken;
        }
        let waits = match state.saved {
            Saved::BeforeToken => self.keeps(Rule::WaitAfterForgottenToken),
            Saved::Token => true,
            Saved::Majority => false,
        };
        let knows_survivor = state.saved == Saved::Token;
        state.wait = waits.then_some(Wait { knows_survivor, first: None, counted: 0 });
        (state.is_near_fenced, state.lease) = (true, None);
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
        let restarts = self.disks.cases().map(Restart);
        let others = [Tick, Cosign, ObeySurvivor, FenceFar, Ask, Succeed, Command];
        others.into_iter().chain(restarts).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Tick => {
                state.survivors_lease = state.survivors_lease.saturating_sub(TICK - MARGIN);
                let first = state.wait.as_mut().and_then(|wait| wait.first.as_mut());
                let ages = first.into_iter().chain(state.lease.as_mut().map(|it| &mut it.age));
                ages.for_each(|age| *age = (*age + TICK + MARGIN).min(2 * LEASE));
            }
            Step::Cosign => {
                require(!state.is_near_fenced)?;
                state.survivors_lease = LEASE * (TICK - MARGIN) / (TICK + MARGIN);
                state.saved = Saved::Token;
                state.wait = Some(Wait { knows_survivor: true, first: None, counted: 0 });
                state.lease.iter_mut().for_each(|lease| lease.quotes_later_stamp = false);
            }
            Step::ObeySurvivor => {
                require(state.survivors_lease > 0 && !state.is_far_fenced)?;
                seen.check(Guarantee::NoOverlap, !state.has_obeyed_majority);
                seen.reach(SURVIVOR, true);
            }
            Step::FenceFar => state.is_far_fenced = true,
            Step::Ask => {
                let shows_far_fenced = state.is_far_fenced;
                let (quotes_later_stamp, follows_count) = (true, true);
                state.lease =
                    Some(Lease { age: 0, quotes_later_stamp, follows_count, shows_far_fenced });
            }
            Step::Succeed => {
                let age = state.wait.as_mut()?.first.take()?;
                state.lease = Some(Lease { age, follows_count: false, ..state.lease? });
            }
            Step::Command => self.command(state, seen)?,
            Step::Restart(disk) => self.restart(state, disk),
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![WAITED, FENCED, SURVIVOR]
    }
}
