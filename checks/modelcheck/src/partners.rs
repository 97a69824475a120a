//! A new holder takes a pair's state from the gateways that it hears.
//!
//! This model has real time, on true clocks: the product widens each span by the drift. Writers do not overlap,
//! which `pair` shows, and a gateway that restarts remembers nothing. The voter knows only a time after which it signed
//! nothing for a gateway, as one that has restarted does. `inheritance` has voters that know the order of their leases.

use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const LEASE: u8 = 3;
/// A gateway takes over only on a lease that quotes a younger stamp of its own.
const YOUNG: u8 = 2;
/// Ages stop here, and nothing is concluded of a state that is so old.
const LONG_AGO: u8 = 6;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Partners {
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps an old state from passing for the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// The later of the two states is taken.
    TakeTheLater,
    /// A partner that is unheard may have been commanded, unless no lease allowed it.
    DoubtTheUnheard,
    /// So may the last life of one that has restarted since.
    DoubtTheRestarted,
    /// A gateway takes over only early in a lease.
    SwitchOnAYoungQuote,
    /// The voters' word counts for nothing under a token, or after one.
    DoubtTokens,
}

/// What can happen. A number names a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's comment covers its fields")]
pub enum Step {
    /// Real time passes.
    Tick,
    /// The holder gets a lease that quotes the gateway's present stamp.
    Quote(usize),
    /// The gateway obeys a command, as the writer or to become it.
    Obey(usize),
    /// It restarts.
    Restart(usize),
    /// Another copy takes the line, and hears these gateways.
    Succeed { heard: [bool; 2], is_token: bool },
}

/// The two gateways, and what the holder makes of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    gateways: [Gateway; 2],
    /// The one that obeyed last, whether or not it remembers.
    last: usize,
    is_token: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Gateway {
    age: u8,
    /// The ages of the stamp in the holder's lease, and of the newest that voters have signed for.
    leased: u8,
    quoted: u8,
    /// How long ago this life last obeyed.
    obeyed: Option<u8>,
    /// Whether that was under a token, or one has been used since.
    has_seen_token: bool,
}

const ALONE: &str = "a state is exact though the partner is unheard";
const APPROXIMATE: &str = "a start is approximate";

impl Partners {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_exact(&self, ours: Gateway, other: Gateway, is_other_heard: bool) -> bool {
        let Some(ago) = ours.obeyed.filter(|&ago| ago < LONG_AGO) else { return false };
        let has_told_all = match is_other_heard {
            true => other.age > ago || !self.keeps(Rule::DoubtTheRestarted),
            false => !self.keeps(Rule::DoubtTheUnheard),
        };
        let voters_know = !ours.has_seen_token || !self.keeps(Rule::DoubtTokens);
        has_told_all || voters_know && other.quoted >= ago + YOUNG
    }

    fn succeed(&self, state: &mut State, heard: [bool; 2], is_token: bool, seen: &mut Observer) {
        for gateway in &mut state.gateways {
            (gateway.leased, gateway.has_seen_token) =
                (LONG_AGO, gateway.has_seen_token || is_token);
        }
        state.is_token = is_token;
        let order =
            if self.keeps(Rule::TakeTheLater) { [state.last, 1 - state.last] } else { [0, 1] };
        let chosen = order.into_iter().find(|&at| heard[at] && state.gateways[at].obeyed.is_some());
        let [ours, other] = [chosen.unwrap_or(0), 1 - chosen.unwrap_or(0)];
        let is_exact = chosen.is_some()
            && self.is_exact(state.gateways[ours], state.gateways[other], heard[other]);
        seen.check(Guarantee::TakeoverChangesNothing, !is_exact || ours == state.last);
        seen.reach(ALONE, is_exact && !heard[other]);
        seen.reach(APPROXIMATE, !is_exact);
    }
}

impl Specification for Partners {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        let (leased, quoted) = (LONG_AGO, LONG_AGO);
        let gateway = Gateway { age: 0, leased, quoted, obeyed: None, has_seen_token: false };
        State { gateways: [gateway; 2], last: 0, is_token: false }
    }

    fn steps(&self) -> Vec<Step> {
        let of_each = (0..2).flat_map(|at| [Step::Quote(at), Step::Obey(at), Step::Restart(at)]);
        let successions = [[true, true], [true, false], [false, true]]
            .into_iter()
            .flat_map(|heard| [false, true].map(|is_token| Step::Succeed { heard, is_token }));
        of_each.chain(successions).chain([Step::Tick]).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Tick => {
                for Gateway { age, leased, quoted, obeyed, .. } in &mut state.gateways {
                    let ages = [age, leased, quoted].into_iter().chain(obeyed);
                    for age in ages {
                        *age = (*age + 1).min(LONG_AGO);
                    }
                }
            }
            Step::Quote(at) => {
                state.gateways[at].leased = 0;
                state.gateways[at].quoted *= u8::from(state.is_token);
            }
            Step::Obey(at) => {
                let gateway = &mut state.gateways[at];
                let is_switch = at != state.last && self.keeps(Rule::SwitchOnAYoungQuote);
                require(gateway.leased < if is_switch { YOUNG } else { LEASE })?;
                (gateway.obeyed, gateway.has_seen_token, state.last) =
                    (Some(0), state.is_token, at);
            }
            Step::Restart(at) => {
                let gateway = &mut state.gateways[at];
                (gateway.age, gateway.leased, gateway.obeyed) = (0, LONG_AGO, None);
            }
            Step::Succeed { heard, is_token } => self.succeed(state, heard, is_token, seen),
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![ALONE, APPROXIMATE]
    }
}
