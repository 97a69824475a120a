//! Whether a holder may give a restarted gateway the state that an earlier holder has sent it.
//!
//! Any two majorities share a voter, so there is only one. A copy that has once driven keeps its state
//! whatever it sees, and may send it at any time. What was sent may reach anybody at any later time.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const COPIES: usize = 3;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Bequest {
    /// How many elections there may be.
    pub epochs: u8,
    /// How often the gateway may restart.
    pub restarts: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What shows that the gateway has obeyed no step since the state that was sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A voter's promise names the newest epoch whose lease it has signed.
    PromiseNamesLease,
    /// A voter that has restarted takes the epoch that it recalls for a leased one.
    RecalledIsLeased,
    /// The sender vouches for its later elections only if it has had no rival since.
    RivalEndsTheRun,
    /// A state is for one life of the gateway.
    ForOneLife,
    /// The heir uses none after a step of its own.
    NotAfterOwnStep,
    /// It remembers that the gateway was in doubt of a survivor, which that says only until it obeys.
    DoubtIsRemembered,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// This copy is elected.
    Claim(usize),
    /// The voter signs its lease.
    Lease(usize),
    /// The gateway obeys its order to hold, which brings no state.
    Hold(usize),
    /// The gateway obeys a step of its, from the state that it holds or from the blank one.
    Drive(usize),
    /// It sends its state for the gateway's present life.
    Send(usize),
    /// It goes on from what was sent.
    Inherit(usize),
    /// The gateway obeys a survivor, of which no copy hears.
    SurvivorDrives,
    /// It restarts, and has no state.
    GatewayRestarts,
    /// The voter restarts, and recalls the newest epoch.
    VoterRestarts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Kept {
    /// Nobody else has driven from when it was made up to this epoch.
    through: u8,
    life: u8,
    /// Whether the gateway has in truth obeyed a later step.
    is_stale: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Holder {
    elected: u8,
    is_leased: bool,
    /// What the voter said with its promise.
    rival: u8,
    last_driver: u8,
    /// Its last step.
    own: Option<Kept>,
}

/// The copies, their voter and the gateway.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    copies: [Holder; COPIES],
    sent: Option<Kept>,
    promised: u8,
    /// The voter has promised nothing later to any copy but the owner of that.
    rival: u8,
    leased: u8,
    fence: u8,
    life: u8,
    has_state: bool,
    has_obeyed: bool,
    /// Whether the last step that the gateway obeyed was a survivor's, and whether that was so at its start.
    was_survivors: bool,
    is_in_doubt: bool,
}

const INHERITED: &str = "a restarted gateway gets its state from another copy than its last holder";
const PAST_AN_ELECTION: &str = "so it does after an election that had no lease";

impl Bequest {
    /// Enough for a rival to come between two elections of the sender, and for an heir after that.
    pub const BASE: Self = Self { epochs: 4, restarts: 2, without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn claim(&self, state: &mut State, copy: usize) {
        if state.copies[copy].elected != state.promised {
            state.rival = state.promised;
        }
        state.promised += 1;
        let last_driver = if self.keeps(Rule::PromiseNamesLease) { state.leased } else { 0 };
        let (elected, rival, own) = (state.promised, state.rival, state.copies[copy].own);
        state.copies[copy] = Holder { elected, is_leased: false, rival, last_driver, own };
    }

    fn send(&self, state: &mut State, copy: usize) -> Option<()> {
        let Holder { elected, rival, own, .. } = state.copies[copy];
        let own = own.filter(|own| own.life != state.life)?;
        let is_unbroken = rival <= own.through || !self.keeps(Rule::RivalEndsTheRun);
        let through = if is_unbroken { elected } else { own.through };
        state.sent = Some(Kept { through, life: state.life, ..own });
        Some(())
    }

    fn inherit(&self, state: &mut State, copy: usize, seen: &mut Observer) -> Option<()> {
        let (sent, Holder { elected, last_driver, own, .. }) = (state.sent?, state.copies[copy]);
        let stepped_in =
            own.filter(|_| self.keeps(Rule::NotAfterOwnStep)).map_or(0, |it| it.through);
        let knows_of_doubt = self.keeps(Rule::DoubtIsRemembered) || !state.has_obeyed;
        require(
            !state.has_state && (last_driver.max(stepped_in)..elected).contains(&sent.through),
        )?;
        require(sent.life == state.life || !self.keeps(Rule::ForOneLife))?;
        require(!(state.is_in_doubt && knows_of_doubt))?;
        state.drive(copy)?;
        seen.check(Guarantee::TakeoverChangesNothing, !sent.is_stale);
        seen.reach(INHERITED, own.is_none());
        seen.reach(PAST_AN_ELECTION, sent.through + 1 < elected);
        Some(())
    }
}

impl State {
    fn obey(&mut self, copy: usize) -> Option<()> {
        let Holder { elected, is_leased, .. } = self.copies[copy];
        require(is_leased && elected >= self.fence)?;
        (self.fence, self.has_obeyed) = (elected, true);
        Some(())
    }

    fn drive(&mut self, copy: usize) -> Option<()> {
        self.obey(copy)?;
        self.take_step(false);
        self.copies[copy].own =
            Some(Kept { through: self.fence, life: self.life, is_stale: false });
        Some(())
    }

    fn take_step(&mut self, is_survivors: bool) {
        let all = self.copies.iter_mut().flat_map(|copy| &mut copy.own).chain(&mut self.sent);
        for kept in all {
            kept.is_stale = true;
        }
        (self.has_state, self.has_obeyed, self.was_survivors) = (true, true, is_survivors);
    }
}

impl Specification for Bequest {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let of_copy = |it| [Claim(it), Lease(it), Hold(it), Drive(it), Send(it), Inherit(it)];
        let of_copies = (0..COPIES).flat_map(of_copy);
        of_copies.chain([SurvivorDrives, GatewayRestarts, VoterRestarts]).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Claim(copy) => {
                // The copies are alike, so they are named in the order of their first elections.
                require(copy == 0 || state.copies[copy - 1].elected > 0)?;
                self.claim(state, copy);
            }
            Step::Lease(copy) => {
                require(state.promised > 0 && state.copies[copy].elected == state.promised)?;
                (state.copies[copy].is_leased, state.leased) = (true, state.promised);
            }
            Step::Hold(copy) => state.obey(copy)?,
            Step::Drive(copy) => state.drive(copy)?,
            Step::Send(copy) => self.send(state, copy)?,
            Step::Inherit(copy) => self.inherit(state, copy, seen)?,
            Step::SurvivorDrives => state.take_step(true),
            Step::GatewayRestarts => {
                (state.life, state.is_in_doubt) = (state.life + 1, state.was_survivors);
                (state.has_state, state.has_obeyed) = (false, false);
            }
            Step::VoterRestarts => {
                state.rival = state.promised;
                state.leased = if self.keeps(Rule::RecalledIsLeased) { state.promised } else { 0 };
            }
        }
        require(state.promised <= self.epochs && state.life <= self.restarts)
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![INHERITED, PAST_AN_ELECTION]
    }
}
