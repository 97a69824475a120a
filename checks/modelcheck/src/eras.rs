//! Eras: how a majority outranks a token of which it has never heard.
//!
//! A token sits at the top of its gateways' era, and a gateway that starts obeys only a later era than
//! any that a majority of voters has promised. There is no time here: any epoch that was ever elected
//! may command any gateway at any moment, and a token needs no co-signature. Both only give the
//! adversary more. The [`token`](crate::token) model has the co-signatures, and so G2.
//!
//! There are three voters, whose promises last. The [`lease`](crate::lease) model shows that only of an
//! epoch that has driven. A starting copy backs a claim without promising it, and so names it to gateways
//! all the same. No voter restarts here: one that does before the claim's fence arrives can forget it.
//!
//! All of a majority's rounds in one era are one epoch. No survivor remembers anything. Every start needs a
//! new era here: one that rests on most gateways' word instead is in the `token` model.

use crate::set::{Set, pairs};
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const VOTERS: usize = 3;
const MAJORITY: usize = 2;
const GATEWAYS: usize = 2;
const TOKENS: usize = 2;
const MOST_ERAS: u8 = 4;

/// The bounds. Every gateway may come back from an image, any number of times.
#[derive(Clone, Copy, Debug)]
pub struct Eras {
    /// 1 or 2.
    pub gateways: usize,
    /// How many eras may follow the first of a generation, at most 3.
    pub eras: u8,
    /// How many tokens the arbiter may grant, at most 2.
    pub tokens: usize,
    /// What becomes of a token for a gateway that has obeyed nobody since its start, or that leaves one out.
    pub undriven: Undriven,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// Nobody can say what era such a gateway has reached, so the token opens a generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Undriven {
    /// There is none.
    NoToken,
    /// No gateway goes back to an image until a majority has heard of that generation.
    NoImageUntilHeard,
    /// It may.
    AnyImage,
}

/// What keeps a token below the majority that follows it, and above the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A gateway that starts obeys only an era after those that the voters name.
    NewEra,
    /// It hears a majority of them.
    MajorityOfVoters,
    /// A token stays in an era only if its gateways have obeyed since they started.
    DrivenGatewaysOnly,
    /// And only if it leaves none out.
    EveryGateway,
    /// It takes their era, and not one that its survivor alone has promised.
    GatewaysEra,
    /// A copy that has backed a claim while it started names that epoch too.
    BackerNamesClaim,
    /// A claimant draws an epoch that the gateways which it hears will obey.
    ClaimMeetsFloor,
}

/// A majority's has place 0, and a token's has its number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub struct Epoch {
    pub generation: u8,
    pub era: u8,
    pub place: u8,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// The first voter alone promises the next era.
    FailedClaim,
    /// The other two voters elect a claimant that hears this gateway.
    Elect { absent: usize, gateway: usize },
    /// A starting gateway hears what a voter has promised.
    Ask { gateway: usize, voter: usize },
    /// It has heard enough.
    Start { gateway: usize },
    /// A gateway is shown that a majority backed an epoch.
    Fence { gateway: usize, epoch: Epoch },
    /// It accepts a majority's command.
    ObeyMajority { gateway: usize, epoch: Epoch },
    /// The arbiter grants a token, which leaves the other gateways out, isolated or not.
    Grant { covered: Set },
    /// A gateway accepts a survivor's command.
    ObeySurvivor { gateway: usize, token: usize },
    /// It restarts, from its own disk or from the line's first.
    Restart { gateway: usize, from_image: bool },
    /// Changes nothing, but sees whether these voters could now drive it without the third.
    TryWithout { absent: usize, gateway: usize },
}

/// The whole line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    gateways: [Gateway; GATEWAYS],
    promised: [Epoch; VOTERS],
    /// By generation, the eras in which a majority has elected.
    elected: [Set; TOKENS + 1],
    tokens: [Option<Epoch>; TOKENS],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    fence: Epoch,
    /// While it starts, the voters that have answered.
    heard: Option<Set>,
    /// It obeys nothing lower.
    floor: Epoch,
    is_driven: bool,
    /// The tokens that name this life.
    honours: Set,
    /// The highest epoch accepted in any life.
    obeyed: Epoch,
}

const ABOVE: &str = "a majority drives a gateway above a token that it has forgotten";
const LAST_TOKEN: &str = "the last token's survivor drives";
const GENERATION: &str = "a token opens a generation";

impl Epoch {
    fn next_era(self) -> Self {
        Self { era: self.era + 1, place: 0, ..self }
    }

    /// The first of a majority's that is no lower.
    fn for_majority(self) -> Self {
        if self.place > 0 { self.next_era() } else { self }
    }
}

impl Eras {
    /// One gateway, two tokens and three new eras.
    pub const BASE: Self =
        Self { gateways: 1, eras: 3, tokens: 2, undriven: Undriven::NoToken, without: None };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn elect(&self, state: &mut State, absent: usize, gateway: usize) -> Epoch {
        let Gateway { fence, floor, heard, .. } = state.gateways[gateway];
        let floor = Some(floor).filter(|_| heard.is_none() && self.keeps(Rule::ClaimMeetsFloor));
        let voters = (0..VOTERS).filter(|&voter| voter != absent);
        let promised = voters.clone().map(|voter| state.promised[voter]);
        let epoch = promised.chain(floor).fold(fence, Epoch::max).for_majority();
        let remember = if self.keeps(Rule::BackerNamesClaim) { MAJORITY } else { 1 };
        voters.take(remember).for_each(|voter| state.promised[voter] = epoch);
        state.elected[usize::from(epoch.generation)].insert(epoch.era);
        epoch
    }

    fn ask(&self, state: &mut State, gateway: usize, voter: usize) -> Option<()> {
        let (gateway, promised) = (&mut state.gateways[gateway], state.promised[voter]);
        gateway.heard.as_mut()?.insert(voter);
        gateway.fence = gateway.fence.max(promised);
        if self.keeps(Rule::NewEra) {
            gateway.floor = gateway.floor.max(promised.next_era());
        }
        Some(())
    }

    fn end_start(&self, gateway: &mut Gateway) -> Option<()> {
        let needed = if self.keeps(Rule::MajorityOfVoters) { MAJORITY } else { 1 };
        require(gateway.heard.take()?.len() >= needed)
    }

    fn fence(state: &mut State, gateway: usize, epoch: Epoch) -> Option<()> {
        let gateway = &mut state.gateways[gateway];
        require(state.elected[usize::from(epoch.generation)].contains(epoch.era))?;
        require(gateway.heard.is_none() && epoch >= gateway.fence)?;
        gateway.fence = epoch;
        Some(())
    }

    fn obey(gateway: &mut Gateway, epoch: Epoch, seen: &mut Observer) -> Option<()> {
        require(epoch >= gateway.fence.max(gateway.floor))?;
        seen.check(Guarantee::EpochsNeverFall, epoch >= gateway.obeyed);
        let obeyed = gateway.obeyed.max(epoch);
        let honours = gateway.honours;
        *gateway = Gateway { fence: epoch, is_driven: true, honours, obeyed, ..Gateway::default() };
        Some(())
    }

    fn grant(&self, state: &mut State, covered: Set, seen: &mut Observer) -> Option<()> {
        let token = state.tokens[..self.tokens].iter().position(Option::is_none)?;
        let named = || covered.iter().map(|gateway| state.gateways[gateway]);
        let promised = Some(state.promised[0]).filter(|_| !self.keeps(Rule::GatewaysEra));
        let known = named().map(|gateway| gateway.fence).chain(promised);
        let newest = known.chain(state.tokens.into_iter().flatten()).max()?;
        let place = token as u8 + 1;
        let stays = (named().all(|it| it.is_driven) || !self.keeps(Rule::DrivenGatewaysOnly))
            && (covered.len() == self.gateways || !self.keeps(Rule::EveryGateway));
        require(stays || self.undriven != Undriven::NoToken)?;
        seen.reach(GENERATION, !stays);
        let epoch = match stays {
            true => Epoch { place, ..newest },
            false => Epoch { generation: place, era: 0, place },
        };
        // The line's order binds a gateway that is left out too.
        seen.check(Guarantee::EpochsNeverFall, state.gateways.iter().all(|it| it.obeyed < epoch));
        state.tokens[token] = Some(epoch);
        covered.iter().for_each(|gateway| state.gateways[gateway].honours.insert(token));
        Some(())
    }

    fn restart(&self, state: &mut State, gateway: usize, from_image: bool) -> Option<()> {
        let Gateway { fence, obeyed, .. } = state.gateways[gateway];
        let has_heard = |promised: &&Epoch| promised.generation >= obeyed.generation;
        let is_heard = state.promised.iter().filter(has_heard).count() >= MAJORITY;
        require(!from_image || is_heard || self.undriven == Undriven::AnyImage)?;
        let fence = if from_image { Epoch::default() } else { fence };
        let heard = Some(Set::default());
        state.gateways[gateway] = Gateway { fence, heard, obeyed, ..Gateway::default() };
        Some(())
    }

    /// One round of questions and one election must be enough, whatever has gone before.
    fn drive_without(&self, mut state: State, absent: usize, gateway: usize) -> Option<()> {
        if state.gateways[gateway].heard.is_some() {
            let mut voters = (0..VOTERS).filter(|&voter| voter != absent);
            voters.try_for_each(|voter| self.ask(&mut state, gateway, voter))?;
            self.end_start(&mut state.gateways[gateway])?;
        }
        let epoch = self.elect(&mut state, absent, gateway);
        Self::fence(&mut state, gateway, epoch)?;
        Self::obey(&mut state.gateways[gateway], epoch, &mut Observer::default())
    }
}

impl Specification for Eras {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        assert!(self.gateways <= GATEWAYS && self.tokens <= TOKENS && self.eras < MOST_ERAS);
        State {
            gateways: [Gateway { is_driven: true, ..Gateway::default() }; GATEWAYS],
            promised: [Epoch::default(); VOTERS],
            elected: std::array::from_fn(|generation| (0..1).filter(|_| generation == 0).collect()),
            tokens: [None; TOKENS],
        }
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::FailedClaim];
        steps.extend(Set::all_below(self.gateways).map(|covered| Step::Grant { covered }));
        for gateway in 0..self.gateways {
            steps.push(Step::Start { gateway });
            steps.extend([false, true].map(|from_image| Step::Restart { gateway, from_image }));
            steps.extend((0..self.tokens).map(|token| Step::ObeySurvivor { gateway, token }));
            for voter in 0..VOTERS {
                steps.push(Step::Ask { gateway, voter });
                steps.push(Step::Elect { absent: voter, gateway });
                steps.push(Step::TryWithout { absent: voter, gateway });
            }
            for (generation, era) in pairs(self.tokens + 1, usize::from(self.eras) + 1) {
                let epoch = Epoch { generation: generation as u8, era: era as u8, place: 0 };
                steps.extend([
                    Step::Fence { gateway, epoch },
                    Step::ObeyMajority { gateway, epoch },
                ]);
            }
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::FailedClaim => state.promised[0] = state.promised[0].next_era(),
            Step::Elect { absent, gateway } => _ = self.elect(state, absent, gateway),
            Step::Ask { gateway, voter } => self.ask(state, gateway, voter)?,
            Step::Start { gateway } => self.end_start(&mut state.gateways[gateway])?,
            Step::Fence { gateway, epoch } => Self::fence(state, gateway, epoch)?,
            Step::ObeyMajority { gateway, epoch } => {
                let Gateway { fence, obeyed, .. } = state.gateways[gateway];
                Self::fence(state, gateway, epoch)?;
                Self::obey(&mut state.gateways[gateway], epoch, seen)?;
                seen.reach(ABOVE, obeyed.place > 0 && fence < obeyed);
            }
            Step::Grant { covered } => self.grant(state, covered, seen)?,
            Step::ObeySurvivor { gateway, token } => {
                require(state.gateways[gateway].honours.contains(token))?;
                Self::obey(&mut state.gateways[gateway], state.tokens[token]?, seen)?;
                seen.reach(LAST_TOKEN, token + 1 == self.tokens);
            }
            Step::Restart { gateway, from_image } => self.restart(state, gateway, from_image)?,
            Step::TryWithout { absent, gateway } => {
                let is_driven = self.drive_without(*state, absent, gateway).is_some();
                seen.check(Guarantee::OutputReturns, is_driven);
            }
        }
        require(state.promised.iter().all(|promised| promised.era <= self.eras))
    }

    fn milestones(&self) -> Vec<&'static str> {
        let opens = (self.undriven != Undriven::NoToken).then_some(GENERATION);
        [ABOVE, LAST_TOKEN].into_iter().chain(opens).collect()
    }
}
