//! One section's change to later revisions, among takeovers, restarts and lost messages.
//!
//! The log is taken as sound, and the lease as letting one copy drive at a time. A control state is reduced to the
//! revisions through which it has been carried, since a carry past one can differ from a carry by way of it.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Revisions {
    /// How many may follow the line's file.
    pub revisions: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What a change-over rests on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A gateway obeys the commands of its own revision only.
    CommandNamesRevision,
    /// A holder drops its state if the gateway has carried it otherwise.
    ScanHasDigest,
    /// A new holder takes up the log's revision before it drives.
    HolderCatchesUp,
    /// A gateway with no state is driven by the holder's newest revision only.
    StatelessGetsNewest,
}

/// What can happen. Those with a number are a copy's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The next revision is saved in the log.
    Apply,
    /// A copy takes up the log's newest.
    TakeUp(usize),
    /// It gets the lease.
    TakeOver(usize),
    /// It restarts on the line's file.
    Restart(usize),
    /// It is sent the gateway's state.
    Fetch(usize),
    /// The gateway changes to the newest revision that a copy has.
    ChangeOver(usize),
    /// It restarts on the line's file, with no state.
    GatewayRestarts,
    /// It sends a scan, and the one before is lost.
    Scan,
    /// The holder answers the scan, and its command before is lost.
    Answer,
    /// The command arrives.
    Obey,
}

/// A bit for each revision that a state has been in.
type Route = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Section {
    revision: u8,
    state: Option<Route>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Driver {
    newest: u8,
    section: Section,
}

/// Two copies, a gateway, and a message each way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    logged: u8,
    copies: [Driver; 2],
    /// With the log's revision when it was elected.
    holder: Option<(usize, u8)>,
    gateway: Section,
    scan: Option<Section>,
    command: Option<Section>,
    /// The newest that the gateway has obeyed in any life.
    obeyed: u8,
}

const CARRIED: &str = "a state that has been in every revision is obeyed";
const SKIPPED: &str = "a state that was carried past a revision is obeyed";

impl Section {
    fn carry_to(&mut self, revision: u8) {
        *self = Self { revision, state: self.state.map(|route| route | 1 << revision) };
    }
}

impl Revisions {
    /// Enough for a node to miss two.
    pub const BASE: Self = Self { revisions: 3, without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn answer(&self, state: &mut State) -> Option<()> {
        let ((holder, elected_under), scan) = (state.holder?, state.scan.take()?);
        let Driver { newest, section } = &mut state.copies[holder];
        require(*newest >= elected_under || !self.keeps(Rule::HolderCatchesUp))?;
        if scan.revision == *newest {
            section.carry_to(*newest);
        }
        require(scan.revision == section.revision)?;
        if scan.state.is_none() {
            require(scan.revision == *newest || !self.keeps(Rule::StatelessGetsNewest))?;
            section.state.get_or_insert(1 << scan.revision);
        } else if self.keeps(Rule::ScanHasDigest) && section.state != scan.state {
            section.state = None;
        }
        state.command = section.state.map(|_| *section);
        Some(())
    }

    fn obey(&self, state: &mut State, seen: &mut Observer) -> Option<()> {
        let (command, gateway) = (state.command.take()?, state.gateway);
        require(command.revision == gateway.revision || !self.keeps(Rule::CommandNamesRevision))?;
        seen.check(
            Guarantee::TakeoverChangesNothing,
            gateway.state.is_none() || command == gateway,
        );
        seen.check(Guarantee::RevisionsNeverFall, command.revision >= state.obeyed);
        seen.reach(CARRIED, command.state == Some((2 << self.revisions) - 1));
        seen.reach(SKIPPED, command.state == Some(0b101));
        // A scan that named no state can no longer be answered.
        state.scan.take_if(|it| it.state.is_none());
        (state.gateway.state, state.obeyed) = (command.state, command.revision);
        Some(())
    }
}

impl Specification for Revisions {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let each = |it| [TakeUp(it), TakeOver(it), Restart(it), Fetch(it), ChangeOver(it)];
        [[Apply, GatewayRestarts, Scan, Answer, Obey], each(0), each(1)].concat()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Apply => state.logged += 1,
            Step::TakeUp(copy) => {
                let Driver { newest, section } = &mut state.copies[copy];
                require(*newest < state.logged)?;
                section.carry_to(std::mem::replace(newest, state.logged));
            }
            Step::TakeOver(copy) => state.holder = Some((copy, state.logged)),
            Step::Restart(copy) => {
                state.copies[copy] = Driver::default();
                state.holder.take_if(|it| it.0 == copy);
            }
            Step::Fetch(copy) => {
                require(state.copies[copy].section.revision == state.gateway.revision)?;
                state.copies[copy].section = state.gateway;
            }
            Step::ChangeOver(copy) => {
                require(state.gateway.revision < state.copies[copy].newest)?;
                state.gateway.carry_to(state.copies[copy].newest);
            }
            // A command is bound to the life whose scan it answers.
            Step::GatewayRestarts => {
                (state.gateway, state.scan, state.command) = Default::default()
            }
            Step::Scan => state.scan = Some(state.gateway),
            Step::Answer => self.answer(state)?,
            Step::Obey => self.obey(state, seen)?,
        }
        require(state.logged <= self.revisions)
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![CARRIED, SKIPPED]
    }
}
