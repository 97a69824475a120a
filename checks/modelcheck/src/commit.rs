//! Control's memory, committed at a gateway together with the outputs.
//!
//! A state is modelled by its history: the steps that went into it. The lease is left out, apart
//! from the fence, so any holder that was ever elected may go on computing, and any command that
//! was ever sent may arrive at any time. A state that a scan names is fetched in no time, since a
//! slower fetch only delays the holder.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const MOST_STEPS: usize = 6;
const MOST_HOLDERS: usize = 3;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Commit {
    /// How many steps are computed in all.
    pub steps: u8,
    /// How many epochs there are. They all belong to one copy if `one_copy`, which keeps its memory.
    pub epochs: u8,
    /// Whether one copy is elected again and again, with a rival's epoch in between.
    pub one_copy: bool,
    /// How often the gateway restarts.
    pub restarts: u8,
    /// How often the safe state, or a device, moves an output.
    pub upsets: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps one line of states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The gateway obeys a command only if it descends from the state that it holds.
    DescendsFromCurrent,
    /// The gateway obeys a command only if it has seen every move that control did not make.
    SeesEveryUpset,
    /// A holder takes a state only from a scan that shows its own fence.
    FenceBeforeState,
    /// After a gateway's restart, only a state of the present epoch counts as exact.
    SameEpochIsExact,
    /// A holder gives up steps only when a scan shows that the first of them was not obeyed in time.
    GiveUpOnlyOnProof,
    /// The gateway commits no step whose scan is too old, whichever command brings it.
    EveryStepIsYoung,
}

/// What can happen. Holders are named by their epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The next epoch's fence reaches the gateway.
    Fence,
    /// The gateway sends a scan.
    Scan,
    /// A holder receives the last scan that was sent.
    Hear(u8),
    /// A holder computes from the last state that it sent.
    Compute(u8),
    /// A holder gives up the steps that no scan has confirmed.
    GiveUp(u8),
    /// The scan of the oldest step that was still young becomes too old.
    Age,
    /// The command of this step reaches the gateway.
    Deliver(u8),
    /// The safe state, or a device, moves an output.
    Upset,
    /// The gateway restarts, with its fence and without its state.
    Restart,
}

/// Steps, one bit each. A state is named by its history, and the empty one is blank.
type History = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Scan {
    fence: u8,
    life: u8,
    upsets: u8,
    state: Option<History>,
    /// The steps whose scans are too old by now.
    old: History,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    scan: Option<Scan>,
    /// The epoch in which `anchor` was learned.
    epoch: u8,
    /// The state that its commands start from, and whether the gateway is known to hold that.
    anchor: History,
    is_held: bool,
    /// The last state that it sent.
    tip: History,
    /// Whether it has started from nothing, and no scan has confirmed that since.
    is_approximate: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Command {
    epoch: u8,
    life: u8,
    upsets: u8,
    base: Option<History>,
    /// The steps since the anchor, this one included.
    since: History,
    history: History,
    is_approximate: bool,
}

/// The gateway, the holders and the network.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    gateway: Scan,
    last_scan: Option<Scan>,
    holders: [Holder; MOST_HOLDERS],
    commands: [Command; MOST_STEPS],
    computed: u8,
    all_upsets: u8,
    /// The state whose outputs the actuators were last given, in any life of the gateway.
    obeyed: History,
}

const TAKEOVER: &str = "a successor goes on from its predecessor's state";
const SKIP: &str = "a command is obeyed although the one before it was lost";
const RESTORED: &str = "a restarted gateway is given an exact state";
const APPROXIMATE: &str = "a restarted gateway is given an approximate state";

impl Commit {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn memory_of(&self, epoch: u8) -> usize {
        if self.one_copy { usize::from(epoch % 2) } else { usize::from(epoch - 1) }
    }

    fn hear(&self, holder: &mut Holder, epoch: u8, scan: Scan) -> Option<()> {
        require(scan.fence == epoch || !self.keeps(Rule::FenceBeforeState))?;
        let is_new = |last: Scan| last.life != scan.life || holder.epoch != epoch;
        match scan.state {
            // It names a state that we sent or had, or else one that we fetch.
            Some(state) if state != holder.anchor || holder.epoch != epoch => {
                let is_ours = holder.epoch == epoch && holder.is_ancestor(state);
                holder.tip = if is_ours { holder.tip } else { state };
                (holder.anchor, holder.is_held) = (state, true);
                holder.is_approximate = false;
            }
            None if holder.scan.is_none_or(is_new) => {
                let is_ours = holder.epoch == epoch || !self.keeps(Rule::SameEpochIsExact);
                if !is_ours || holder.is_approximate {
                    (holder.tip, holder.is_approximate) = (0, true);
                }
                (holder.anchor, holder.is_held) = (holder.tip, false);
            }
            _ => {}
        }
        (holder.scan, holder.epoch) = (Some(scan), epoch);
        Some(())
    }

    fn deliver(&self, state: &mut State, number: u8, seen: &mut Observer) -> Option<()> {
        let (command, gateway) = (state.commands[usize::from(number)], &mut state.gateway);
        require(number < state.computed)?;
        require((command.epoch, command.life) == (gateway.fence, gateway.life))?;
        require(gateway.state.is_none_or(|held| newest(held) < newest(command.history)))?;
        let descends = gateway.state == command.base
            || gateway.state.is_some_and(|held| newest(held) & command.since != 0);
        require(descends || !self.keeps(Rule::DescendsFromCurrent))?;
        require(command.upsets == gateway.upsets || !self.keeps(Rule::SeesEveryUpset))?;
        let committed = command.since & !gateway.state.unwrap_or_default();
        let judged = if self.keeps(Rule::EveryStepIsYoung) { committed } else { 1 << number };
        require(judged & gateway.old == 0)?;

        seen.check(Guarantee::NoOldInput, committed & gateway.old == 0);
        let forgets = state.obeyed & !command.history != 0;
        let is_announced = command.is_approximate && gateway.state.is_none();
        seen.check(Guarantee::TakeoverChangesNothing, !forgets || is_announced);
        seen.check(Guarantee::UpsetIsNeverUndone, command.upsets == gateway.upsets);
        let last = state.commands[newest(state.obeyed).trailing_zeros() as usize % MOST_STEPS];
        let goes_on = state.obeyed != 0 && !forgets;
        seen.reach(TAKEOVER, goes_on && last.epoch != command.epoch);
        seen.reach(SKIP, goes_on && (command.history & !state.obeyed).count_ones() > 1);
        seen.reach(RESTORED, goes_on && gateway.state.is_none());
        seen.reach(APPROXIMATE, forgets);
        (gateway.state, state.obeyed) = (Some(command.history), command.history);
        Some(())
    }
}

impl Holder {
    /// Whether the tip was computed from this state, since the anchor.
    fn is_ancestor(&self, state: History) -> bool {
        newest(state) & self.tip & !self.anchor != 0
    }
}

/// The last step of a history.
fn newest(history: History) -> History {
    history.checked_ilog2().map_or(0, |bit| 1 << bit)
}

impl Specification for Commit {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        let holders =
            (1..=self.epochs).flat_map(|e| [Step::Hear(e), Step::Compute(e), Step::GiveUp(e)]);
        let gateway = [Step::Fence, Step::Scan, Step::Age, Step::Upset, Step::Restart];
        gateway.into_iter().chain(holders).chain((0..self.steps).map(Step::Deliver)).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        let gateway = &mut state.gateway;
        match step {
            Step::Fence => {
                require(gateway.fence < self.epochs)?;
                gateway.fence += 1;
            }
            Step::Scan => state.last_scan = Some(*gateway),
            Step::Upset => {
                require(state.all_upsets < self.upsets)?;
                (gateway.upsets, state.all_upsets) = (gateway.upsets + 1, state.all_upsets + 1);
            }
            Step::Restart => {
                require(gateway.life < self.restarts)?;
                *gateway = Scan { life: gateway.life + 1, upsets: 0, state: None, ..*gateway };
            }
            Step::Hear(epoch) => {
                let holder = &mut state.holders[self.memory_of(epoch)];
                require(holder.epoch <= epoch)?;
                self.hear(holder, epoch, state.last_scan?)?;
            }
            Step::Compute(epoch) => {
                let holder = &mut state.holders[self.memory_of(epoch)];
                let Scan { life, upsets, .. } = holder.scan.filter(|_| holder.epoch == epoch)?;
                require(state.computed < self.steps)?;
                holder.tip |= 1 << state.computed;
                let Holder { anchor, is_held, tip: history, is_approximate, .. } = *holder;
                let (base, since) = (is_held.then_some(anchor), history & !anchor);
                state.commands[usize::from(state.computed)] =
                    Command { epoch, life, upsets, base, since, history, is_approximate };
                state.computed += 1;
            }
            Step::GiveUp(epoch) => {
                let holder = &mut state.holders[self.memory_of(epoch)];
                require(holder.epoch == epoch && holder.tip != holder.anchor)?;
                let in_flight = holder.tip & !holder.anchor;
                let is_proved = holder.scan?.old & 1 << in_flight.trailing_zeros() != 0;
                require(is_proved || !self.keeps(Rule::GiveUpOnlyOnProof))?;
                holder.tip = holder.anchor;
            }
            Step::Age => {
                require(gateway.old.count_ones() < state.computed.into())?;
                gateway.old = gateway.old << 1 | 1;
            }
            Step::Deliver(number) => self.deliver(state, number, seen)?,
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![TAKEOVER, SKIP, RESTORED, APPROXIMATE]
    }
}
