//! Two gateways in front of one valve, and the holders that choose between them.
//!
//! This model has real time. A clock that *permits* counts one for each tick, and a clock that *waits* counts two.
//! The last command, heartbeat and report on each link can arrive at any time and any number of times, and a
//! gateway that restarts has lost its disk. Turns are numbered on through the epochs.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const DRIFT: u8 = 2;
/// A write may land in the tick after it has left.
const TIMEOUT: u8 = 1;
const PERMITS: [u8; 2] = [2, 3];
/// For how long after its last command a gateway may close its dose.
const CLOSING: u8 = 3;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Pair {
    /// How many turns there are, in all epochs together.
    pub turns: u8,
    /// How many doses are asked for, up to two.
    pub doses: usize,
    /// Whether permits differ in length.
    pub has_long_permits: bool,
    /// Whether the line changes hands, by an election or a token.
    pub has_takeovers: bool,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps two writers apart, and doses true.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A write leaves only if its whole timeout fits the permit.
    TimeoutFitsPermit,
    /// The holder waits out the last turn's permits.
    WaitForPermits,
    /// It allows for a fast clock of its own and a slow one at the gateway.
    AllowForDrift,
    /// A short permit does not replace a longer one in its memory.
    KeepLongestPermit,
    /// A gateway shows a turn only with no write in flight.
    ShowTurnOnceSettled,
    /// It refuses the commands of an earlier turn.
    RefuseEarlierTurns,
    /// A later turn voids its permit.
    TurnVoidsPermit,
    /// So does a later epoch.
    EpochVoidsPermit,
    /// A token leaves out only a gateway that is isolated.
    TokenNeedsBoth,
    /// A dose runs only at the gateway whose stamp it bears.
    DoseBoundToPartner,
    /// And only in that life.
    DoseBoundToLife,
    /// And only in that turn.
    DoseBoundToTurn,
    /// It is done only if a permit has covered its end.
    PermitCoversEnd,
    /// A new writer begins none while its partner may still close one.
    WaitForClosing,
    /// A gateway closes its dose only for a while after its last command.
    CloseInTime,
}

/// What can happen. A number names a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Step {
    /// Real time passes.
    Tick,
    /// The holder begins a turn, for the other gateway.
    Switch,
    /// It sends the writer a command with a permit of this length.
    Command { permit: u8 },
    /// It reads a gateway's report.
    Hear(usize),
    /// A gateway is shown the next epoch, or its lease runs out.
    Fence(usize),
    /// That epoch begins, with this writer. It may be a token's, which leaves the other out.
    TakeOver { writer: usize, is_alone: bool },
    /// A gateway is taken off the devices, until it restarts.
    Isolate(usize),
    /// The last heartbeat reaches it.
    Heartbeat(usize),
    /// It reports.
    Report(usize),
    /// The last command reaches it.
    Obey(usize),
    /// The same, and it begins a dose.
    Dose { gateway: usize, dose: usize },
    /// The same, and it says that a dose of another's will not run now.
    Disown { gateway: usize, dose: usize },
    /// Its command's write leaves.
    Write(usize),
    /// Its dose has had its time.
    End(usize),
    /// The write leaves that closes it.
    Close(usize),
    /// It says that the dose is done.
    Done(usize),
    /// Its write reaches the valve.
    Land(usize),
    /// It restarts, and remembers nothing.
    Restart(usize),
    /// A client's dose is saved with its stamp.
    Ask { gateway: usize, dose: usize },
}

/// The holder, the gateways, and what is on its way between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    turn: u8,
    writer: usize,
    /// What the holder has left to wait, for which gateway's permits of which turn.
    standing: Option<(u8, usize, u8)>,
    /// Whether it has heard that the spare has stood down, and has no dose.
    is_clear: bool,
    gateways: [Gateway; 2],
    doses: [Dose; 2],
    /// The dose for which the valve is open.
    valve: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    turn: u8,
    is_writer: bool,
    is_fenced: bool,
    is_isolated: bool,
    permit: u8,
    may_close: u8,
    barred: u8,
    dose: Option<(usize, Phase)>,
    /// The ticks that it has left, whether it is a command's, and the dose that it holds open.
    write: Option<(u8, bool, Option<usize>)>,
    /// Its turn, what is left of its permit, and whether the partner is clear.
    command: Option<(u8, u8, bool)>,
    heartbeat: u8,
    /// The turn that it shows, and whether it has a dose.
    report: Option<(u8, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Running,
    Ended { is_covered: bool },
    Cut,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Dose {
    /// Whose stamp it bears, and whether that gateway would still begin it.
    stamp: Option<(usize, bool)>,
    has_begun: bool,
    is_disowned: bool,
    was_short: bool,
}

const WAITED: &str = "a permit is waited out";
const STOOD_DOWN: &str = "a permit ends early";
const ALONE: &str = "a token leaves a gateway out";
const DONE: &str = "a dose is done after a switch";

impl Pair {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn tick(state: &mut State, seen: &mut Observer) -> Option<()> {
        for gateway in &mut state.gateways {
            if let Some((left, ..)) = &mut gateway.write {
                *left = left.checked_sub(1)?;
            }
            gateway.command.take_if(|(_, left, _)| {
                *left -= 1;
                *left == 0
            });
            gateway.permit = gateway.permit.saturating_sub(1);
            gateway.may_close = gateway.may_close.saturating_sub(1);
            gateway.barred = gateway.barred.saturating_sub(DRIFT);
        }
        let ended = state.standing.take_if(|(left, ..)| {
            *left = left.saturating_sub(DRIFT);
            *left == 0
        });
        seen.reach(WAITED, ended.is_some_and(|(_, _, turn)| turn < state.turn));
        Some(())
    }

    fn command(&self, state: &mut State, permit: u8) -> Option<()> {
        let (earlier, _, turn) = state.standing.unwrap_or((0, 0, state.turn));
        require(turn == state.turn || !self.keeps(Rule::WaitForPermits))?;
        let wait = if self.keeps(Rule::AllowForDrift) { permit * DRIFT } else { permit };
        let wait = if self.keeps(Rule::KeepLongestPermit) { wait.max(earlier) } else { wait };
        state.standing = Some((wait, state.writer, state.turn));
        state.gateways[state.writer].command = Some((state.turn, permit, state.is_clear));
        Some(())
    }

    fn begin_turn(&self, state: &mut State, writer: usize) -> Option<()> {
        require(state.turn + 1 < self.turns)?;
        (state.turn, state.writer, state.is_clear) = (state.turn + 1, writer, false);
        state.gateways[1 - writer].heartbeat = state.turn;
        Some(())
    }

    fn take_over(&self, state: &mut State, writer: usize, is_alone: bool) -> Option<()> {
        let shows_fence =
            |it: Gateway| it.is_fenced && it.write.is_none_or(|(_, is_command, _)| !is_command);
        let (ours, other) = (state.gateways[writer], state.gateways[1 - writer]);
        let is_out = other.is_isolated || !self.keeps(Rule::TokenNeedsBoth);
        require(shows_fence(ours) && if is_alone { is_out } else { shows_fence(other) })?;
        // One that may have been replaced must first stand down, which `partners` justifies.
        require(writer == state.writer || !ours.is_writer)?;
        for at in [writer, 1 - writer].into_iter().take(if is_alone { 1 } else { 2 }) {
            (state.gateways[at].is_fenced, state.gateways[at].command) = (false, None);
        }
        state.standing = None;
        self.begin_turn(state, writer)
    }

    fn heartbeat(&self, state: &mut State, at: usize) -> Option<()> {
        let gateway = &mut state.gateways[at];
        require(gateway.heartbeat > gateway.turn)?;
        (gateway.turn, gateway.is_writer, gateway.barred) = (gateway.heartbeat, false, 0);
        if self.keeps(Rule::TurnVoidsPermit) {
            gateway.permit = 0;
        }
        if let Some((_, phase)) = &mut gateway.dose {
            let stands = *phase != Phase::Running && !self.keeps(Rule::PermitCoversEnd);
            *phase = if stands { *phase } else { Phase::Cut };
        }
        if self.keeps(Rule::DoseBoundToTurn) {
            Self::set_stamps(state, at, false);
        }
        Some(())
    }

    fn set_stamps(state: &mut State, at: usize, are_good: bool) {
        let stamps = state.doses.iter_mut().flat_map(|dose| &mut dose.stamp);
        for (_, is_good) in stamps.filter(|(of, _)| *of == at) {
            *is_good = are_good;
        }
    }

    fn obey(&self, gateway: &mut Gateway) -> Option<()> {
        let (turn, left, is_clear) = gateway.command?;
        require(!gateway.is_fenced && !gateway.is_isolated)?;
        require(turn >= gateway.turn || !self.keeps(Rule::RefuseEarlierTurns))?;
        if !gateway.is_writer && self.keeps(Rule::WaitForClosing) && self.doses > 1 {
            gateway.barred = CLOSING * DRIFT;
        }
        (gateway.turn, gateway.is_writer, gateway.permit) = (turn.max(gateway.turn), true, left);
        gateway.barred *= u8::from(!is_clear);
        gateway.may_close = CLOSING * u8::from(gateway.dose.is_some());
        if let Some((_, Phase::Ended { is_covered })) = &mut gateway.dose {
            *is_covered = true;
        }
        Some(())
    }

    fn dose(&self, state: &mut State, at: usize, number: usize, seen: &mut Observer) -> Option<()> {
        let (gateway, dose) = (&mut state.gateways[at], &mut state.doses[number]);
        self.obey(gateway)?;
        let (of, is_good) = dose.stamp?;
        require(gateway.dose.is_none() && gateway.barred == 0)?;
        require(if of == at { is_good } else { !self.keeps(Rule::DoseBoundToPartner) })?;
        seen.check(Guarantee::ActionRunsOnce, !dose.has_begun);
        seen.check(Guarantee::OutcomeIsTrue, !dose.is_disowned);
        (dose.has_begun, dose.stamp) = (true, Some((of, false)));
        (gateway.dose, gateway.may_close) = (Some((number, Phase::Running)), CLOSING);
        Some(())
    }

    fn write(&self, state: &mut State, at: usize, seen: &mut Observer) -> Option<()> {
        let is_partner_writing = matches!(state.gateways[1 - at].write, Some((_, true, _)));
        let gateway = &mut state.gateways[at];
        let room = if self.keeps(Rule::TimeoutFitsPermit) { TIMEOUT } else { 0 };
        require(gateway.permit > room && gateway.write.is_none() && !gateway.is_isolated)?;
        seen.check(Guarantee::OneWriter, !is_partner_writing);
        let open = gateway.dose.filter(|&(_, phase)| phase == Phase::Running);
        gateway.write = Some((TIMEOUT, true, open.map(|(dose, _)| dose)));
        Some(())
    }

    fn close(&self, gateway: &mut Gateway) -> Option<()> {
        require(
            gateway.dose?.1 != Phase::Running && gateway.write.is_none() && !gateway.is_isolated,
        )?;
        require(gateway.may_close > TIMEOUT || !self.keeps(Rule::CloseInTime))?;
        gateway.write = Some((TIMEOUT, false, None));
        Some(())
    }

    fn land(state: &mut State, at: usize) -> Option<()> {
        let (_, is_command, open) = state.gateways[at].write.take()?;
        if let Some(closed) =
            std::mem::replace(&mut state.valve, open).filter(|&it| Some(it) != open)
        {
            let mut doses = state.gateways.iter().map(|gateway| gateway.dose);
            state.doses[closed].was_short |= doses.any(|it| it == Some((closed, Phase::Running)));
        }
        let gateway = &mut state.gateways[at];
        if gateway.dose.take_if(|&mut (_, phase)| phase == Phase::Cut && !is_command).is_some() {
            gateway.may_close = 0;
        }
        Some(())
    }

    fn done(&self, state: &mut State, at: usize, seen: &mut Observer) -> Option<()> {
        let gateway = &mut state.gateways[at];
        let (dose, Phase::Ended { is_covered }) = gateway.dose.take()? else { return None };
        require(gateway.write.is_none() && state.valve != Some(dose))?;
        require(is_covered || !self.keeps(Rule::PermitCoversEnd))?;
        gateway.may_close = 0;
        seen.check(Guarantee::OutcomeIsTrue, !state.doses[dose].was_short);
        seen.reach(DONE, at == 1);
        Some(())
    }

    /// Its silence outlasts any write of its last life, and no command for that one is of use to it.
    fn restart(&self, state: &mut State, at: usize) -> Option<()> {
        let Gateway { write, heartbeat, report, is_fenced, .. } = state.gateways[at];
        require(write.is_none())?;
        state.gateways[at] = Gateway { heartbeat, report, is_fenced, ..Gateway::default() };
        Self::set_stamps(state, at, !self.keeps(Rule::DoseBoundToLife));
        Some(())
    }
}

impl Specification for Pair {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let permits = PERMITS.into_iter().take(1 + usize::from(self.has_long_permits));
        let mut steps =
            Vec::from_iter(permits.map(|permit| Command { permit }).chain([Tick, Switch]));
        for gateway in 0..2 {
            let kinds = [Hear, Heartbeat, Report, Obey, Write, End, Close, Done, Land, Restart];
            steps.extend(kinds.map(|kind| kind(gateway)));
            for dose in 0..self.doses {
                steps.extend([
                    Ask { gateway, dose },
                    Dose { gateway, dose },
                    Disown { gateway, dose },
                ]);
            }
            if self.has_takeovers {
                steps.extend([false, true].map(|is_alone| TakeOver { writer: gateway, is_alone }));
                steps.extend([Fence(gateway), Isolate(gateway)]);
            }
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Tick => Self::tick(state, seen)?,
            Step::Switch => {
                // It has answered a call, and so has stood down.
                require(!state.gateways[1 - state.writer].is_writer)?;
                self.begin_turn(state, 1 - state.writer)?
            }
            Step::Command { permit } => self.command(state, permit)?,
            Step::Hear(at) => {
                let (shown, is_dosing) = state.gateways[at].report?;
                let ended = state.standing.take_if(|&mut (_, of, turn)| of == at && turn < shown);
                seen.reach(STOOD_DOWN, ended.is_some());
                state.is_clear |=
                    at != state.writer && shown == state.turn && !is_dosing && self.doses > 1;
            }
            Step::Fence(at) => {
                state.gateways[at].is_fenced = true;
                state.gateways[at].permit *= u8::from(!self.keeps(Rule::EpochVoidsPermit));
            }
            Step::TakeOver { writer, is_alone } => {
                self.take_over(state, writer, is_alone)?;
                seen.reach(ALONE, is_alone);
            }
            Step::Isolate(at) => {
                (state.gateways[at].is_isolated, state.gateways[at].write) = (true, None)
            }
            Step::Heartbeat(at) => self.heartbeat(state, at)?,
            Step::Report(at) => {
                let gateway = &mut state.gateways[at];
                let is_settled = !matches!(gateway.write, Some((_, true, _)));
                require(is_settled || !self.keeps(Rule::ShowTurnOnceSettled))?;
                require(!gateway.is_writer)?;
                gateway.report = Some((gateway.turn, gateway.dose.is_some()));
            }
            Step::Obey(at) => self.obey(&mut state.gateways[at])?,
            Step::Dose { gateway, dose } => self.dose(state, gateway, dose, seen)?,
            Step::Disown { gateway, dose } => {
                self.obey(&mut state.gateways[gateway])?;
                require(state.doses[dose].stamp?.0 != gateway && !state.doses[dose].has_begun)?;
                state.doses[dose].is_disowned = true;
            }
            Step::Write(at) => self.write(state, at, seen)?,
            Step::End(at) => {
                let gateway = &mut state.gateways[at];
                let (_, phase @ Phase::Running) = gateway.dose.as_mut()? else { return None };
                *phase = Phase::Ended { is_covered: gateway.permit > 0 && !gateway.is_isolated };
            }
            Step::Close(at) => self.close(&mut state.gateways[at])?,
            Step::Done(at) => self.done(state, at, seen)?,
            Step::Land(at) => Self::land(state, at)?,
            Step::Restart(at) => self.restart(state, at)?,
            Step::Ask { gateway, dose } => {
                let is_next = state.doses.iter().position(|it| it.stamp.is_none()) == Some(dose);
                require(is_next && state.gateways[gateway].is_writer)?;
                state.doses[dose].stamp = Some((gateway, true));
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        let more = [(ALONE, self.has_takeovers), (DONE, self.doses > 0)];
        let more = more.into_iter().filter_map(|(milestone, applies)| applies.then_some(milestone));
        more.chain([WAITED, STOOD_DOWN]).collect()
    }
}
