//! Whether a bare majority notices that one of its disks is an old image.
//!
//! Three copies, and one write that the first two have saved. The first is gone for good, and the
//! third never heard of the write, nor of how far the second's log had come. So all rests on the
//! second, *the copy*, and on what the gateways know of its log position.

use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const GATEWAYS: usize = 4;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Rollback {
    /// 1 to 4.
    pub gateways: usize,
    /// How many of them may lose their disks.
    pub lost_disks: usize,
    /// How far the copy's log may get.
    pub positions: u8,
    /// Whether the write is owed at once. If not, it is owed once it is *witnessed*: more than
    /// half the gateways have synced a position past the image.
    pub is_owed_at_once: bool,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What finds an old image out, and only an old one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A gateway starts from the positions on its disk.
    GatewaysKeepPositions,
    /// A copy trusts its disk, and stands in, only once half the gateways have told it theirs.
    HalfTheGatewaysAnswer,
    /// One that has lost its disk does not count until it has heard the copy caught up.
    BlankGatewaysDoNotCount,
    /// The copy's position stands still until then.
    StandStill,
    /// It reports a position only once that is synced.
    ReportOnlySynced,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// The copy begins a save, which may carry the write.
    Begin { with_write: bool },
    /// The save is synced.
    Finish,
    /// Somebody takes the image of its disk.
    TakeImage,
    /// A gateway hears its position.
    Report { gateway: usize },
    /// A gateway syncs what it has heard.
    Sync { gateway: usize },
    /// A gateway loses power, and perhaps its disk. A blackout is this everywhere.
    RestartGateway { gateway: usize, is_lost: bool },
    /// The copy loses power, and may come back from the image.
    RestartCopy { from_image: bool },
    /// The starting copy hears what a gateway knows.
    Ask { gateway: usize },
    /// It trusts its disk.
    Settle,
}

/// The copy and the gateways.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    memory: Log,
    disk: Log,
    image: Option<Log>,
    is_rolled_back: bool,
    /// While the copy starts: the gateways that have answered, and whether one has accused it.
    start: Option<(Set, bool)>,
    is_saved: bool,
    is_owed: bool,
    gateways: [Gateway; GATEWAYS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    position: u8,
    has_write: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    heard: u8,
    synced: u8,
    has_lost_disk: bool,
    /// Whether it has yet to hear the copy caught up since then, and to sync that.
    is_blank: bool,
    is_blank_on_disk: bool,
}

const FOUND_OUT: &str = "an image that lacks a write that is owed is found out";
const UNAIDED: &str = "a sound disk is trusted, with the write";

impl Rollback {
    /// The bounds from which the others are derived.
    pub const BASE: Self =
        Self { gateways: 4, lost_disks: 1, positions: 2, is_owed_at_once: false, without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_witnessed(&self, state: &State) -> bool {
        let is_past = |g: &&Gateway| state.image.is_some_and(|image| g.synced > image.position);
        state.gateways.iter().filter(is_past).count() > self.gateways / 2
    }

    fn begin(&self, state: &mut State, with_write: bool) -> Option<()> {
        require(state.memory == state.disk && state.memory.position < self.positions)?;
        require(state.start.is_none() || !with_write && !self.keeps(Rule::StandStill))?;
        require(!with_write || !state.is_saved)?;
        state.memory.position += 1;
        state.memory.has_write |= with_write;
        Some(())
    }

    fn restart_gateway(&self, state: &mut State, index: usize, is_lost: bool) -> Option<()> {
        let gateway = &mut state.gateways[index];
        if is_lost {
            *gateway =
                Gateway { has_lost_disk: true, is_blank_on_disk: true, ..Gateway::default() };
        }
        gateway.is_blank = gateway.is_blank_on_disk;
        gateway.heard = if self.keeps(Rule::GatewaysKeepPositions) { gateway.synced } else { 0 };
        require(state.gateways.iter().filter(|g| g.has_lost_disk).count() <= self.lost_disks)
    }

    /// Nothing is promised of an image that is restored before the write is owed.
    fn restart_copy(&self, state: &mut State, from_image: bool) -> Option<()> {
        if from_image {
            require(state.is_owed)?;
            (state.disk, state.is_rolled_back) = (state.image?, true);
        }
        (state.memory, state.start) = (state.disk, Some(Default::default()));
        Some(())
    }

    fn ask(&self, state: &mut State, gateway: usize, seen: &mut Observer) -> Option<()> {
        let (answered, is_accused) = state.start.as_mut()?;
        if !state.gateways[gateway].is_blank || !self.keeps(Rule::BlankGatewaysDoNotCount) {
            answered.insert(gateway);
        }
        *is_accused |= state.gateways[gateway].heard > state.memory.position;
        seen.check(Guarantee::SoundDiskIsTrusted, state.is_rolled_back || !*is_accused);
        seen.reach(FOUND_OUT, *is_accused && state.is_owed && !state.disk.has_write);
        Some(())
    }

    fn settle(&self, state: &mut State, seen: &mut Observer) -> Option<()> {
        let (answered, is_accused) = state.start.take()?;
        let is_enough =
            2 * answered.len() >= self.gateways || !self.keeps(Rule::HalfTheGatewaysAnswer);
        require(is_enough && !is_accused)?;
        seen.check(Guarantee::SavedIsNeverLost, state.memory.has_write || !state.is_owed);
        seen.reach(UNAIDED, state.is_owed && !state.is_rolled_back);
        Some(())
    }
}

impl Specification for Rollback {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        assert!(self.gateways <= GATEWAYS);
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::Finish, Step::TakeImage, Step::Settle];
        for is_so in [false, true] {
            steps.extend([
                Step::Begin { with_write: is_so },
                Step::RestartCopy { from_image: is_so },
            ]);
        }
        for gateway in 0..self.gateways {
            steps.extend([Step::Report { gateway }, Step::Sync { gateway }, Step::Ask { gateway }]);
            steps.extend([false, true].map(|is_lost| Step::RestartGateway { gateway, is_lost }));
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Begin { with_write } => self.begin(state, with_write)?,
            Step::Finish => {
                state.disk = state.memory;
                state.is_saved |= state.disk.has_write;
            }
            Step::TakeImage => require(state.image.replace(state.disk).is_none())?,
            Step::Report { gateway } => {
                let log =
                    if self.keeps(Rule::ReportOnlySynced) { state.disk } else { state.memory };
                state.gateways[gateway].heard = state.gateways[gateway].heard.max(log.position);
                state.gateways[gateway].is_blank &= state.start.is_some();
            }
            Step::Sync { gateway } => {
                let gateway = &mut state.gateways[gateway];
                (gateway.synced, gateway.is_blank_on_disk) = (gateway.heard, gateway.is_blank);
            }
            Step::RestartGateway { gateway, is_lost } => {
                self.restart_gateway(state, gateway, is_lost)?;
            }
            Step::RestartCopy { from_image } => self.restart_copy(state, from_image)?,
            Step::Ask { gateway } => self.ask(state, gateway, seen)?,
            Step::Settle => self.settle(state, seen)?,
        }
        state.is_owed |= state.is_saved && (self.is_owed_at_once || self.is_witnessed(state));
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![FOUND_OUT, UNAIDED]
    }
}
