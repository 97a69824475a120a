//! Two gateways that reach one device, a holder that chooses between them, and its successor.
//!
//! [`lease`](crate::lease) and [`token`](crate::token) show that a successor drives only once each
//! gateway that an older lease quoted has shown its fence, or has let that lease expire. That is one
//! step here. [`commit`](crate::commit) shows that an epoch's states form one line.
//!
//! Permits have real time, on clocks that may be a factor of two apart. A holder gives one the moment
//! that its gateway issued the stamp, since any delay would only lengthen the holder's wait. Longer
//! spans are only ordered. A command may arrive at any time, any number of times, or never.

mod gateway;
mod holder;

use self::gateway::Gateway;
use self::holder::Holder;
use crate::specification::require;
use crate::{Observer, Specification};

const COMMANDS: usize = 4;
/// How long a permit lasts at the most, on its gateway's clock.
const PERMIT: u8 = 2;
/// How far a slow clock and a fast one advance in one tick.
const RATES: [u8; 2] = [1, 2];

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Pair {
    /// How many commands are sent in all.
    pub commands: usize,
    /// How many turns the first holder gives, and how many its successor, with a majority or a token.
    pub turns: [u8; 2],
    /// How many doses are ordered, up to two.
    pub doses: u8,
    /// How often a gateway restarts. It loses its disk each time.
    pub restarts: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps the two gateways apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A write leaves only while its command's permit lasts.
    WriteOnlyWithinPermit,
    /// The holder waits for the last permit that it gave, unless its gateway stands down.
    OutwaitThePermit,
    /// It waits for the permit that ends last, which need not be the last that it gave.
    OutwaitTheLongestPermit,
    /// That wait is lengthened by the margin between clocks.
    MarginOnTheWait,
    /// A gateway that has stood down obeys no more commands of that turn.
    StandingDownBarsTheTurn,
    /// It says that it has stood down only once its writes have ended.
    StandDownOnceSettled,
    /// A permit is for one life of a gateway, so one that has forgotten standing down cannot use it.
    PermitForOneLife,
    /// A gateway is commanded only under a lease that quotes it, so that a successor must fence it.
    LeaseQuotesTheWriter,
    /// A token names both partners, unless one is isolated.
    TokenNamesBoth,
    /// A successor that has not heard both partners goes on only from a state younger than a lease.
    OnlyAYoungStateAlone,
    /// The word of a partner that has restarted since a state was made says nothing of that state.
    PartnerRemembers,
    /// A new writer is quoted with a stamp from after the last command to the old one.
    FreshStampForEachTurn,
    /// Voters forget a gateway that has stood down only once its partner has committed a later state.
    ReleaseOnlyOnceReplaced,
    /// They forget no lease that quotes it for a later turn.
    ReleaseOnlyEarlierQuotes,
    /// A command that replaces a gateway's state cuts its doses.
    SwitchCutsDoses,
    /// A new writer starts no dose while its partner may still end one.
    OutwaitThePartnersDose,
    /// A dose is done only once a permit shows that no other gateway can have closed it.
    DoneOnlyIfConfirmed,
}

/// What can happen. A holder is named by its epoch, 0 or 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Step {
    /// Real time passes, and the gateways' and the holders' clocks advance by this much.
    Tick { gateways: u8, holders: u8 },
    /// A holder stops addressing its writer, if it has one, and chooses this gateway.
    Choose { holder: usize, gateway: usize },
    /// The first holder gets a lease that quotes its choice.
    Quote,
    /// A holder sends its choice a command, with a permit of this length.
    Command { holder: usize, permit: u8 },
    /// A command reaches its gateway, which may start a dose with it.
    Obey { command: usize, doses: bool },
    /// A gateway's write reaches the device.
    Write { gateway: usize },
    /// A holder's order to stand down from this turn reaches a gateway.
    StandDown { gateway: usize, turn: Turn },
    /// A holder hears that the gateway that it has not chosen has stood down.
    HearStoodDown { holder: usize },
    /// The voters hear that a gateway has stood down and been replaced, and drop their grants for it.
    Release { gateway: usize },
    /// A gateway's dose has had its time, and it closes the valve without a permit.
    EndDose { gateway: usize },
    /// A gateway has had no command for so long that it gives its dose up, and writes nothing.
    GiveUpDose { gateway: usize },
    /// A gateway has been the writer for longer than that.
    OutwaitDose { gateway: usize },
    /// A majority elects the successor. The first holder gets no more leases.
    Elect,
    /// The successor gets a token that names only this gateway. The other is isolated.
    TokenForOne { gateway: usize },
    /// The successor's fence reaches a gateway.
    Fence { gateway: usize },
    /// The successor hears its fence from a gateway, and which state that has.
    HearFence { gateway: usize },
    /// The first holder's lease ends at a gateway.
    Expire { gateway: usize },
    /// A gateway restarts with nothing.
    Restart { gateway: usize },
}

/// One gateway's time as the writer: an epoch, and a number within it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Turn(usize, u8);

/// The nodes, the network, the device and the past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    gateways: [Gateway; 2],
    holders: [Holder; 2],
    is_elected: bool,
    /// The gateway that a token has left out.
    left_out: Option<usize>,
    /// In the order of their sending, which also names their states.
    commands: [Option<Command>; COMMANDS],
    /// The latest state of the first epoch that any gateway has committed.
    committed: Option<usize>,
    device: Device,
    doses: u8,
    restarts: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Command {
    to: usize,
    turn: Turn,
    /// What is left of its permit, on its gateway's clock.
    permit: u8,
    /// Whether it replaces the gateway's state, rather than going on from it.
    is_switch: bool,
    /// Whether the partner has stood down.
    is_alone: bool,
    /// Whether a lease's time has passed since its scan.
    is_old: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Device {
    last_turn: Turn,
    open_for: Option<u8>,
    /// By dose.
    was_closed: [bool; 2],
    was_cut_short: [bool; 2],
}

const SWITCHED: &str = "both gateways write in one epoch";
const TAKEN_OVER: &str = "a successor goes on exactly without the idle partner";
const DOSE_DONE: &str = "a dose is done";

impl Pair {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn has_successor(&self) -> bool {
        self.turns[1] > 0
    }
}

impl State {
    fn tick(&mut self, gateways: u8, holders: u8) {
        for command in self.commands.iter_mut().flatten() {
            command.permit = command.permit.saturating_sub(gateways);
        }
        self.holders.iter_mut().for_each(|holder| holder.tick(holders));
    }
}

impl Specification for Pair {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        assert!(self.commands <= COMMANDS && self.doses <= 2);
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        let holders = 0..1 + usize::from(self.has_successor());
        let mut steps = vec![Step::Quote];
        steps.extend(self.has_successor().then_some(Step::Elect));
        if self.has_successor() {
            // Nothing that a successor does rests on a permit's length, so one tick ends them all.
            steps.push(Step::Tick { gateways: PERMIT, holders: PERMIT * RATES[1] });
            steps.extend((0..2).map(|gateway| Step::Expire { gateway }));
            steps.extend((0..2).map(|gateway| Step::Release { gateway }));
        } else {
            let ticks = |gateways| RATES.map(|holders| Step::Tick { gateways, holders });
            steps.extend(RATES.into_iter().flat_map(ticks));
        }
        for holder in holders {
            let shortest = if self.has_successor() || self.doses > 0 { PERMIT } else { 1 };
            steps.extend((shortest..=PERMIT).map(|permit| Step::Command { holder, permit }));
            steps.push(Step::HearStoodDown { holder });
            for gateway in 0..2 {
                steps.push(Step::Choose { holder, gateway });
                let turns = (0..self.turns[holder]).map(|number| Turn(holder, number));
                steps.extend(turns.map(|turn| Step::StandDown { gateway, turn }));
            }
        }
        for command in 0..self.commands {
            steps.extend([false, true].map(|doses| Step::Obey { command, doses }));
        }
        for gateway in 0..2 {
            steps.extend([
                Step::Write { gateway },
                Step::EndDose { gateway },
                Step::GiveUpDose { gateway },
                Step::OutwaitDose { gateway },
                Step::TokenForOne { gateway },
                Step::Fence { gateway },
                Step::HearFence { gateway },
                Step::Restart { gateway },
            ]);
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Tick { gateways, holders } => state.tick(gateways, holders),
            Step::Choose { holder, gateway } => self.choose(state, holder, gateway)?,
            Step::Quote => self.quote(state)?,
            Step::Command { holder, permit } => self.command(state, holder, permit, seen)?,
            Step::Obey { command, doses } => self.obey(state, command, doses, seen)?,
            Step::Write { gateway } => self.write(state, gateway, seen)?,
            Step::StandDown { gateway, turn } => self.stand_down(state, gateway, turn, seen)?,
            Step::HearStoodDown { holder } => self.hear_stood_down(state, holder)?,
            Step::Release { gateway } => self.release(state, gateway)?,
            Step::EndDose { gateway } => self.end_dose(state, gateway, seen)?,
            Step::GiveUpDose { gateway } => state.gateways[gateway].dose = None,
            Step::OutwaitDose { gateway } => state.outwait_dose(gateway)?,
            Step::Elect => state.is_elected = true,
            Step::TokenForOne { gateway } => {
                require(self.has_successor() && !state.is_elected)?;
                (state.is_elected, state.left_out) = (true, Some(1 - gateway));
            }
            Step::Fence { gateway } => {
                require(state.is_elected && state.left_out != Some(gateway))?;
                state.gateways[gateway].fence = 1;
            }
            Step::HearFence { gateway } => self.hear_fence(state, gateway)?,
            Step::Expire { gateway } => state.expire(gateway)?,
            Step::Restart { gateway } => self.restart(state, gateway)?,
        }
        self.drop_lapsed_writes(state);
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        let all =
            [(SWITCHED, true), (TAKEN_OVER, self.has_successor()), (DOSE_DONE, self.doses > 0)];
        all.into_iter().filter_map(|(milestone, can)| can.then_some(milestone)).collect()
    }

    /// A command whose permit has ended is never obeyed, so what it would have said is forgotten.
    fn canonical(&self, state: &State) -> State {
        let mut state = *state;
        for command in state.commands.iter_mut().flatten().filter(|it| it.permit == 0) {
            (command.is_switch, command.is_alone) = (false, false);
        }
        state
    }
}
