//! A holder's word that a gateway which has just restarted can have taken no token, so that the
//! holder's last state is still the gateway's. Its epoch does not rest on this, but on [`eras`](crate::eras).
//!
//! This model has real time. The gateway always comes back from an image, and the survivor is away.
//! Each clock keeps one rate, since a slower gateway only waits longer and a faster copy only
//! withdraws its word sooner. One voter stands for those that make up the holder's majority.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

/// A true clock's advance in a tenth of a second.
const TICK: u32 = 100;
const LEASE: u32 = 15 * TICK;
const HOLD_OFF: u32 = 20 * TICK;
const MARGIN: u32 = 10;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Vouching {
    /// How far the gateway's clock goes in a tick of 100.
    pub gateway_rate: u32,
    /// The same for the holder's.
    pub holder_rate: u32,
    /// And for the voter's.
    pub voter_rate: u32,
    /// Whether a report can take any time to reach the voter.
    pub reports_are_late: bool,
    /// How many ticks it takes, at least, to restore the gateway from its image.
    pub restoring_ticks: u32,
    /// Whether its machine's clock dates its log rightly, which it does not if that went back with the image.
    pub has_a_true_log: bool,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps the holder's word true.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A gateway co-signs nothing for a while after a majority's new lease.
    HoldOffAfterLease,
    /// Nor after its start.
    HoldOffAfterStart,
    /// The holder counts from when it asked for the lease, and not from when it heard it obeyed.
    CountFromAsking,
    /// The copies allow for a fast gateway and for their own slowness.
    Margin,
    /// The holder must give its word. The voter's rests on reports, which may be late.
    HoldersWord,
    /// The voter must too, since the holder's clock may have stood still.
    VotersWord,
    /// So must the gateway, by the age of its log's last command, since both their clocks may have.
    GatewaysWord,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Real time passes.
    Tick,
    /// The holder asks for a lease.
    Ask,
    /// The gateway obeys a command under that lease.
    Obey,
    /// The holder hears so.
    HolderHears,
    /// The voter does, late.
    VoterHears,
    /// The gateway co-signs for a survivor, and obeys it.
    TakeToken,
    /// It restarts from its image.
    Restore,
    /// It asks, and the holder vouches for it.
    HolderVouches,
    /// So does the voter.
    VoterVouches,
    /// It ends its start, and will be given the holder's state.
    Start,
}

/// The three clocks' timers, as what is left of each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    hold_off: u32,
    /// In true ticks, and then on the gateway's clock.
    restoring: u32,
    silence: u32,
    lease: Lease,
    /// How long the gateway may go on obeying that lease.
    usable: u32,
    holders_word: u32,
    voters_word: u32,
    /// Its machine's clock runs on while it is restored, and its image is from the last command.
    gateways_word: u32,
    /// While the gateway is starting, whether the holder and the voter have vouched for it.
    vouched: Option<(bool, bool)>,
    has_taken_token: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Lease {
    #[default]
    None,
    Asked,
    Obeyed,
    KnownObeyed,
}

const TOKEN: &str = "the gateway takes a token";
const STARTED: &str = "it starts on the copies' word";

impl Vouching {
    /// The worst clocks that are within the margin.
    pub const BASE: Self = Self {
        gateway_rate: TICK + MARGIN,
        holder_rate: TICK - MARGIN,
        voter_rate: TICK - MARGIN,
        reports_are_late: true,
        restoring_ticks: 0,
        has_a_true_log: false,
        without: None,
    };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn length_of_word(&self) -> u32 {
        let margin = if self.keeps(Rule::Margin) { MARGIN } else { 0 };
        HOLD_OFF * (TICK - margin) / (TICK + margin)
    }

    fn tick(&self, state: &mut State) {
        let gateway_rate = if state.restoring > 0 { 0 } else { self.gateway_rate };
        let timers = [
            (&mut state.restoring, 1),
            (&mut state.hold_off, gateway_rate),
            (&mut state.silence, gateway_rate),
            (&mut state.usable, gateway_rate),
            (&mut state.holders_word, self.holder_rate),
            (&mut state.voters_word, self.voter_rate),
            (&mut state.gateways_word, self.gateway_rate),
        ];
        for (left, rate) in timers {
            *left = left.saturating_sub(rate);
        }
    }

    fn obey(&self, state: &mut State) -> Option<()> {
        require(state.usable > 0 && !state.has_taken_token)?;
        if state.lease == Lease::Asked {
            state.lease = Lease::Obeyed;
            state.hold_off = if self.keeps(Rule::HoldOffAfterLease) { HOLD_OFF } else { 0 };
        }
        [state.voters_word, state.gateways_word] = [self.length_of_word(); 2];
        Some(())
    }

    /// No lease of its last life's is of any use to it.
    fn restore(&self, state: &mut State) {
        let hold_off = if self.keeps(Rule::HoldOffAfterStart) { HOLD_OFF } else { 0 };
        (state.restoring, state.silence, state.hold_off) = (self.restoring_ticks, LEASE, hold_off);
        (state.usable, state.vouched) = (0, Some((false, false)));
    }
}

impl Specification for Vouching {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        use Step::*;
        let driving = [Tick, Ask, Obey, HolderHears, VoterHears, TakeToken];
        driving.into_iter().chain([Restore, HolderVouches, VoterVouches, Start]).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Tick => self.tick(state),
            Step::Ask => {
                require(state.vouched.is_none())?;
                (state.lease, state.holders_word) = (Lease::Asked, self.length_of_word());
                state.usable = LEASE * (TICK - MARGIN) / (TICK + MARGIN);
            }
            Step::Obey => self.obey(state)?,
            Step::HolderHears => {
                require(state.lease == Lease::Obeyed)?;
                state.lease = Lease::KnownObeyed;
                if !self.keeps(Rule::CountFromAsking) {
                    state.holders_word = self.length_of_word();
                }
            }
            Step::VoterHears => {
                require(self.reports_are_late)?;
                state.voters_word = self.length_of_word();
            }
            Step::TakeToken => {
                require(state.hold_off == 0 && state.silence == 0 && state.usable == 0)?;
                (state.has_taken_token, state.vouched) = (true, None);
                seen.reach(TOKEN, true);
            }
            Step::Restore => self.restore(state),
            Step::HolderVouches => {
                let has_word = state.lease == Lease::KnownObeyed && state.holders_word > 0;
                require(state.restoring == 0 && (has_word || !self.keeps(Rule::HoldersWord)))?;
                let is_asked = self.has_a_true_log && self.keeps(Rule::GatewaysWord);
                require(state.gateways_word > 0 || !is_asked)?;
                state.vouched.as_mut()?.0 = true;
            }
            Step::VoterVouches => {
                let has_word = state.voters_word > 0;
                require(state.restoring == 0 && (has_word || !self.keeps(Rule::VotersWord)))?;
                state.vouched.as_mut()?.1 = true;
            }
            Step::Start => {
                require(state.vouched.take()? == (true, true))?;
                seen.check(Guarantee::TakeoverChangesNothing, !state.has_taken_token);
                seen.reach(STARTED, true);
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![TOKEN, STARTED]
    }
}
