//! The arbiter's tokens, with the gateways as voters, against a majority that may be alive.
//!
//! The majority is what the [`lease`](crate::lease) model shows it to be: it may command any
//! gateway at any time, in an epoch no older than the last in which it was obeyed. It need never
//! hear of a token. Time is an order, as it is there.
//!
//! Majorities have the odd epochs and tokens the even ones. A gateway that restarts remembers nothing. Its floor is what the
//! [`eras`](crate::eras) model shows it to be: above every token from before that start.

mod gateway;

use crate::set::{Set, order_by, pairs};
use crate::specification::require;
use crate::{Budget, Clocks, Observer, Specification};

const GATEWAYS: usize = 4;
const REQUESTS: usize = 3;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Tokens {
    /// 1 to 4.
    pub gateways: usize,
    /// How many of them the arbiter leaves out, though they are not isolated.
    pub left_out: usize,
    /// How many tokens the arbiter may grant, at most 3. Each may name another survivor.
    pub tokens: u8,
    /// How many requests may be unexpired at once, at most 3.
    pub requests: usize,
    /// Restarts of gateways.
    pub restarts: Budget,
    /// How wrong clocks may be.
    pub clocks: Clocks,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps a survivor apart from a majority, and from another survivor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A survivor's lease needs every gateway's signature, not most.
    AllGatewaysCosign,
    /// A gateway obeys a majority only once its co-signatures have expired or are void.
    WaitAfterToken,
    /// A co-signature is void only when every gateway that it covers shows a higher fence.
    FenceAtEveryGateway,
    /// A gateway refuses a token if it has obeyed a majority since the token's stamp.
    NoMajoritySinceStamp,
    /// A token names one boot of each gateway.
    TokenNamesBoots,
    /// A gateway that starts is silent until any co-signature that it forgot has ended.
    SilentStart,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// The arbiter grants the next token, on stamps from all gateways.
    Grant,
    /// A gateway takes a token, and raises its fence to it.
    Present { gateway: usize, token: u8 },
    /// A survivor asks for a lease, quoting these gateways.
    Ask { token: u8, gateways: Set },
    /// A gateway co-signs a request.
    Cosign { gateway: usize, request: usize },
    /// A gateway accepts a survivor's command.
    ObeySurvivor { gateway: usize, request: usize },
    /// A request's stamps expire, and with them the co-signatures that it got.
    Expire { request: usize },
    /// A gateway is shown that a majority backed an epoch.
    Fence { gateway: usize, epoch: u8 },
    /// A gateway accepts a majority's command.
    ObeyMajority { gateway: usize, epoch: u8 },
    /// A gateway restarts.
    Restart { gateway: usize },
}

/// The whole line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    gateways: [Gateway; GATEWAYS],
    /// The token's epoch, for each request that is unexpired.
    requests: [Option<u8>; REQUESTS],
    newest_token: u8,
    /// The highest epoch obeyed anywhere, and the highest of a majority.
    newest: u8,
    newest_majority: u8,
    /// The tokens since whose grant no gateway has obeyed a majority.
    first_outage: Set,
    restarts: Budget,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Gateway {
    fence: u8,
    /// It obeys no majority below this.
    floor: u8,
    /// The tokens that name this boot, and since whose stamp it has obeyed no majority.
    honours: Set,
    /// The requests that quote this boot.
    quoted_by: Set,
    /// The requests that it has co-signed in this boot, and in earlier ones.
    promised: Set,
    forgotten: Set,
    /// The highest epoch accepted in any boot.
    obeyed: u8,
}

const SURVIVOR: &str = "a survivor drives";
const LAST_TOKEN: &str = "the last token's survivor drives";
const RETURN: &str = "a majority takes the line back from a survivor";
const VOID: &str = "fences make a co-signature void";
const FORGOTTEN: &str = "a majority drives a gateway that has forgotten a token";

impl Tokens {
    /// The bounds from which the others are derived.
    /// Two tokens and a live majority, while gateways restart and lose their disks without end.
    pub const BASE: Self = Self {
        gateways: 2,
        left_out: 0,
        tokens: 2,
        requests: 2,
        restarts: Budget::Unlimited,
        clocks: Clocks::Bounded,
        without: None,
    };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// How many gateways a token names. They are the first ones.
    fn named(&self) -> usize {
        self.gateways - self.left_out
    }

    fn grant(&self, state: &mut State) -> Option<()> {
        require(state.newest_token < 2 * self.tokens)?;
        state.newest_token += 2;
        state.first_outage.insert(state.newest_token);
        let named = state.gateways[..self.named()].iter_mut();
        for gateway in named {
            gateway.honours.insert(state.newest_token);
        }
        Some(())
    }

    fn ask(&self, state: &mut State, token: u8, gateways: Set) -> Option<()> {
        require(token <= state.newest_token)?;
        let request = state.requests[..self.requests].iter().position(Option::is_none)?;
        state.requests[request] = Some(token);
        for gateway in gateways.iter() {
            state.gateways[gateway].quoted_by.insert(request);
        }
        Some(())
    }
}

impl State {
    fn expire(&mut self, request: usize) -> Option<()> {
        self.requests[request].take()?;
        let sets = self.gateways.iter_mut().flat_map(Gateway::request_sets);
        for set in sets {
            set.remove(request);
        }
        Some(())
    }
}

impl Specification for Tokens {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        assert!(self.gateways <= GATEWAYS && self.requests <= REQUESTS && self.tokens <= 3);
        let mut gateways = [Gateway::default(); GATEWAYS];
        let driven = Gateway { fence: 1, obeyed: 1, ..Gateway::default() };
        gateways[..self.gateways].fill(driven);
        State {
            gateways,
            requests: [None; REQUESTS],
            newest_token: 0,
            newest: 1,
            newest_majority: 1,
            first_outage: Set::default(),
            restarts: self.restarts,
        }
    }

    fn steps(&self) -> Vec<Step> {
        let tokens = (1..=self.tokens).map(|number| 2 * number);
        let mut steps = vec![Step::Grant];
        for gateway in 0..self.gateways {
            steps.extend(tokens.clone().map(|token| Step::Present { gateway, token }));
            for epoch in (0..=self.tokens).map(|number| 2 * number + 1) {
                steps.push(Step::Fence { gateway, epoch });
                steps.push(Step::ObeyMajority { gateway, epoch });
            }
            steps.push(Step::Restart { gateway });
        }
        for token in tokens {
            steps
                .extend(Set::all_below(self.named()).map(|gateways| Step::Ask { token, gateways }));
        }
        for (gateway, request) in pairs(self.named(), self.requests) {
            steps.push(Step::Cosign { gateway, request });
            steps.push(Step::ObeySurvivor { gateway, request });
        }
        steps.extend((0..self.requests).map(|request| Step::Expire { request }));
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Grant => self.grant(state),
            Step::Present { gateway, token } => self.present(&mut state.gateways[gateway], token),
            Step::Ask { token, gateways } => self.ask(state, token, gateways),
            Step::Cosign { gateway, request } => self.cosign(state, gateway, request),
            Step::ObeySurvivor { gateway, request } => {
                self.obey_survivor(state, gateway, request, seen)
            }
            Step::Expire { request } => state.expire(request),
            Step::Fence { gateway, epoch } => self.fence(state, gateway, epoch),
            Step::ObeyMajority { gateway, epoch } => {
                self.obey_majority(state, gateway, epoch, seen)
            }
            Step::Restart { gateway } => self.restart(state, gateway),
        }
    }

    fn milestones(&self) -> Vec<&'static str> {
        let mut milestones = vec![SURVIVOR, LAST_TOKEN, RETURN];
        milestones.extend((self.clocks == Clocks::Bounded).then_some(VOID));
        milestones.extend(self.restarts.allows_any().then_some(FORGOTTEN));
        milestones
    }

    fn canonical(&self, state: &State) -> State {
        let mut state = *state;
        let order: [usize; REQUESTS] = order_by(|request| {
            let count = |set: fn(&Gateway) -> Set| {
                state.gateways.iter().filter(|gateway| set(gateway).contains(request)).count()
            };
            (state.requests[request], count(|g| g.quoted_by), count(|g| g.promised))
        });
        state.requests = order.map(|request| state.requests[request]);
        for set in state.gateways.iter_mut().flat_map(Gateway::request_sets) {
            *set = set.renamed(&order);
        }
        state.gateways[..self.named()].sort_unstable();
        state
    }
}
