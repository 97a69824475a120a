//! Eras: how a majority outranks a token of which it has never heard, at a gateway that has forgotten it.
//!
//! A token sits at the top of an era that a majority has won. Every gateway that starts takes a floor: the era after
//! all that a majority of voters has promised. There is no time here: an epoch that was elected may command a
//! gateway at any later moment, and a token needs no co-signature. Both only give the adversary more. The
//! [`token`](crate::token) model has the co-signatures, and so G2.
//!
//! A gateway obeys a token only if it has an epoch of its own. Any other still signs, so that a token can reseed.
//!
//! An election is one step at a majority. Tenures make it so, and the [`lease`](crate::lease) model has them. All of a
//! majority's rounds in one era are one epoch. Nobody reminds a starting gateway of anything.

use crate::set::{Set, order_by};
use crate::specification::require;
use crate::{Budget, Disks, Guarantee, Observer, Specification};

const VOTERS: usize = 3;
const MAJORITY: usize = 2;
const GATEWAYS: usize = 2;
const TOKENS: usize = 2;
/// The eras of a generation. No majority has the last: it stands for the round that opens the next generation.
const GENERATION: u8 = 5;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Eras {
    /// 1 or 2.
    pub gateways: usize,
    /// How many eras may follow the line's first, at most 3. One may follow the first of a later generation.
    pub eras: u8,
    /// How many tokens the arbiter may grant, at most 2.
    pub tokens: usize,
    /// What may befall each gateway's disk.
    pub disks: Disks,
    /// Restarts of gateways.
    pub restarts: Budget,
    /// Restarts of copies, which forget their promises.
    pub outages: Budget,
    /// Whether such a restart may take most copies' ceilings too, so that only a reseed helps.
    pub reseeds: bool,
    /// The limit to go beyond.
    pub beyond: Option<Limit>,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// Where epochs can fall, whatever the design.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Limit {
    /// A token's falls at a gateway whose disk lacks its last era and shows no sign of that, if nobody who takes part knows that era.
    ForgottenEra,
    /// If the arbiter has lost its records, a token can be below the last one at a gateway on an image.
    LostRecords,
    /// Any epoch falls if a running gateway's memory goes back.
    MemorySnapshot,
}

/// What keeps a token below the majority that follows it, and above the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A gateway that starts obeys a majority only in an era after those that the voters name.
    Floor,
    /// It hears a majority of them.
    MajorityOfVoters,
    /// Their answers name its present life.
    AnswerNamesLife,
    /// A floor raises no fence.
    FloorIsNoFence,
    /// A token names one life of each gateway.
    TokenNamesLife,
    /// It takes its era from fences, and not from what its survivor alone has promised.
    WonEra,
    /// It opens no generation.
    TokenStaysInEra,
    /// It is above the arbiter's last.
    ArbiterRemembers,
    /// It is above the fence of each of its gateways.
    HighestFence,
    /// A gateway with no epoch of its own obeys no token.
    BlankObeysNoToken,
    /// Nor does it save one, which its next life would take for its own.
    BlankSavesNoToken,
    /// It takes a majority's fence only at its floor or above.
    BlankAwaitsItsFloor,
    /// A gateway saves each new era. Its wait for that is bounded, so here no majority's command waits at all.
    EraIsSaved,
    /// It saves a token before it co-signs.
    SyncBeforeCosigning,
    /// A gateway's word to a starting copy bars the later eras that this copy may have backed.
    WordBarsFence,
    /// That word is enough only from a gateway that has obeyed a majority since its start. After a token, the ceiling counts too.
    WordOfTheDriven,
    /// A fence that opens an era expires, so none outlasts the silence of a copy that is reseeded. This rests on clocks.
    FenceExpires,
    /// Copies that are reseeded take the start of a new generation as promised.
    ReseedOpensGeneration,
    /// A claimant draws an epoch that the gateways which it hears will obey.
    ClaimMeetsFloor,
}

/// A majority's has place 0, and a token's has its number.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Epoch {
    era: u8,
    place: u8,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// One voter alone promises the next era.
    FailedClaim { voter: usize },
    /// The other two voters back this era, for a gateway's present life.
    Elect { absent: usize, era: u8, gateway: usize },
    /// A starting gateway hears what a voter has promised.
    Ask { gateway: usize, voter: usize },
    /// A gateway is shown that a majority backed that era.
    Fence { gateway: usize },
    /// It accepts a command in it.
    ObeyMajority { gateway: usize },
    /// Its fence reaches its disk.
    Sync { gateway: usize },
    /// The arbiter grants a token, which leaves the other gateways out, isolated or not.
    Grant { covered: Set },
    /// It loses its records.
    ArbiterForgets,
    /// A gateway accepts a survivor's command.
    ObeySurvivor { gateway: usize, token: usize },
    /// It restarts. An old disk is from the line's first era.
    Restart { gateway: usize, disk: Disks },
    /// It goes on running, from its memory as it was in that era.
    Resume { gateway: usize },
    /// Copies restart, and lose their ceilings or not.
    Outage { voters: Set, is_lost: bool },
    /// A restarted copy learns what to take as promised.
    Learn { voter: usize, from: Source },
    /// Changes nothing, but sees whether these voters could now drive it without the third.
    TryWithout { absent: usize, gateway: usize },
}

/// Who tells a restarted copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// Both of the others, which are running.
    Copies,
    /// Every gateway, as for a stand-in.
    Gateways,
    /// The ceilings on a majority's disks.
    Ceilings,
    /// A survivor that drives every gateway under the last token, which allows a reseed.
    Reseed,
}

/// The whole line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    gateways: [Gateway; GATEWAYS],
    /// The era that each voter has promised, unless it is starting.
    promised: [Option<u8>; VOTERS],
    /// The highest that any has, unless the ceilings are lost.
    ceiling: Option<u8>,
    tokens: [Option<Token>; TOKENS],
    /// The last token in the arbiter's records.
    recorded: Option<Token>,
    restarts: Budget,
    outages: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Token {
    epoch: Epoch,
    /// The generation that it opens, for itself or for reseeded copies.
    number: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Gateway {
    fence: Option<Epoch>,
    disk: Option<Epoch>,
    /// The voters that have answered, until it obeys a majority.
    heard: Option<Set>,
    floor: u8,
    /// The last era that was backed for this life, until it arrives or is barred.
    backed: Option<u8>,
    /// The tokens that name this life.
    honours: Set,
    /// The highest epoch accepted in any life.
    obeyed: Epoch,
    /// Whether its fence is from its disk, or from a majority in this life.
    has_own_epoch: bool,
    /// Whether its disk has an earlier era than its last, as an image or by a late sync, and it has obeyed no majority since.
    lacks_era: bool,
}

const ABOVE: &str = "a majority drives a gateway above a token that it has forgotten";
const LAST_TOKEN: &str = "the last token's survivor drives";
const BLANK: &str = "a gateway signs a token that it does not obey";
const LEFT_OUT: &str = "a token is above a new era at a gateway that it leaves out";
const FORGOTTEN: &str = "a token is above an epoch that its gateway has forgotten";
const STAND_IN: &str = "a copy learns from the gateways";
const RESEED: &str = "a copy is reseeded";

impl Epoch {
    fn of_majority(era: u8) -> Self {
        Self { era, place: 0 }
    }

    /// The first era in which a majority is no lower.
    fn for_majority(self) -> u8 {
        self.era + u8::from(self.place > 0)
    }

    /// Its era, or the first of the generation that it opens.
    fn home(self) -> u8 {
        self.era + u8::from(self.era % GENERATION == GENERATION - 1)
    }

    fn generation(self) -> u8 {
        self.home() / GENERATION
    }
}

impl Gateway {
    fn fence(&self) -> Epoch {
        self.fence.unwrap_or_default()
    }
}

impl Eras {
    /// One gateway on any disk, two tokens and two new eras.
    pub const BASE: Self = Self {
        gateways: 1,
        eras: 2,
        tokens: 2,
        disks: Disks::Old,
        restarts: Budget::Unlimited,
        outages: Budget::AtMost(0),
        reseeds: false,
        beyond: None,
        without: None,
    };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn has_era(&self, era: u8) -> bool {
        era <= self.eras || era >= GENERATION && era % GENERATION <= 1
    }

    fn stays_within(&self, limit: Limit) -> bool {
        self.beyond != Some(limit)
    }

    fn elect(state: &mut State, absent: usize, era: u8, gateway: usize) -> Option<()> {
        for voter in (0..VOTERS).filter(|&voter| voter != absent) {
            require(state.promised[voter].replace(era)? <= era)?;
        }
        state.gateways[gateway].backed = Some(era);
        Some(())
    }

    fn ask(&self, state: &mut State, gateway: usize, voter: usize) -> Option<()> {
        let (gateway, promised) = (&mut state.gateways[gateway], state.promised[voter]?);
        gateway.heard.as_mut()?.insert(voter);
        if self.keeps(Rule::Floor) {
            gateway.floor = gateway.floor.max(promised + 1);
        }
        if !self.keeps(Rule::FloorIsNoFence) {
            gateway.fence = gateway.fence.max(Some(Epoch::of_majority(gateway.floor)));
        }
        Some(())
    }

    fn fence(&self, gateway: &mut Gateway) -> Option<()> {
        let era = gateway.backed.take()?;
        require(Epoch::of_majority(era) >= gateway.fence())?;
        if !gateway.has_own_epoch && self.keeps(Rule::BlankAwaitsItsFloor) {
            require(self.is_answered(gateway) && era >= gateway.floor)?;
        }
        (gateway.fence, gateway.has_own_epoch) = (Some(Epoch::of_majority(era)), true);
        Some(())
    }

    fn is_answered(&self, gateway: &Gateway) -> bool {
        let needed = if self.keeps(Rule::MajorityOfVoters) { MAJORITY } else { 1 };
        gateway.heard.is_none_or(|heard| heard.len() >= needed)
    }

    fn obey_majority(&self, gateway: &mut Gateway, seen: &mut Observer) -> Option<()> {
        require(self.is_answered(gateway) && gateway.backed? >= gateway.floor)?;
        let has_forgotten = gateway.fence() < gateway.obeyed;
        self.fence(gateway)?;
        seen.check(Guarantee::EpochsNeverFall, gateway.fence() >= gateway.obeyed);
        seen.reach(ABOVE, gateway.obeyed.place > 0 && has_forgotten);
        gateway.obeyed = gateway.obeyed.max(gateway.fence());
        (gateway.heard, gateway.floor, gateway.lacks_era) = (None, 0, false);
        Some(())
    }

    /// A token needs no floor.
    fn obey_survivor(
        &self,
        gateway: &mut Gateway,
        epoch: Epoch,
        seen: &mut Observer,
    ) -> Option<()> {
        require(epoch >= gateway.fence())?;
        if !gateway.has_own_epoch && self.keeps(Rule::BlankObeysNoToken) {
            seen.reach(BLANK, true);
            gateway.fence = Some(epoch);
            if !self.keeps(Rule::BlankSavesNoToken) {
                gateway.disk = gateway.fence;
            }
            return Some(());
        }
        let is_the_price = gateway.lacks_era && epoch.home() < gateway.obeyed.home();
        let is_excused = is_the_price && self.stays_within(Limit::ForgottenEra);
        seen.check(Guarantee::EpochsNeverFall, epoch >= gateway.obeyed || is_excused);
        (gateway.fence, gateway.obeyed) = (Some(epoch), gateway.obeyed.max(epoch));
        if self.keeps(Rule::SyncBeforeCosigning) {
            gateway.disk = gateway.fence;
        }
        Some(())
    }

    /// The survivor is taken to know nothing.
    fn grant(&self, state: &mut State, covered: Set, seen: &mut Observer) -> Option<()> {
        let slot = state.tokens[..self.tokens].iter().position(Option::is_none)?;
        let promised = state.promised.into_iter().max()?.filter(|_| !self.keeps(Rule::WonEra));
        let fences = covered.iter().filter_map(|gateway| state.gateways[gateway].fence);
        let fences = fences.take(if self.keeps(Rule::HighestFence) { GATEWAYS } else { 1 });
        let known = fences.chain(promised.map(Epoch::of_majority)).max();
        let recorded = state.recorded.filter(|_| self.keeps(Rule::ArbiterRemembers));
        let counted = recorded.map_or(0, |token| token.number);
        let number = counted.max(known.unwrap_or_default().generation()) + 1;
        let epoch = if self.keeps(Rule::TokenStaysInEra) {
            let last = known.max(recorded.map(|token| token.epoch)).unwrap_or_default();
            Epoch { era: last.home(), place: last.place + 1 }
        } else {
            Epoch { era: number * GENERATION - 1, place: 1 }
        };
        self.check_token(state, covered, epoch, seen);
        state.tokens[slot] = Some(Token { epoch, number });
        state.recorded = state.tokens[slot];
        for gateway in covered.iter() {
            state.gateways[gateway].honours.insert(slot);
        }
        Some(())
    }

    /// A token is above all that any gateway has obeyed, even one that it leaves out or that has forgotten. The only
    /// excuse is an era that nobody who takes part knows. One that no gateway will obey may be anywhere.
    fn check_token(&self, state: &State, covered: Set, epoch: Epoch, seen: &mut Observer) {
        let named = || covered.iter().map(|it| state.gateways[it]);
        let shown = named().filter_map(|it| it.fence).max();
        if named().all(|it| !it.has_own_epoch) {
            return;
        }
        let recorded = state.recorded.map(|it| it.epoch);
        for (index, gateway) in state.gateways[..self.gateways].iter().enumerate() {
            let era = Some(gateway.obeyed.home());
            let is_hidden = shown.max(recorded).map(Epoch::home) < era;
            if !is_hidden || !self.stays_within(Limit::ForgottenEra) {
                seen.check(Guarantee::TokenIsAboveAll, epoch > gateway.obeyed);
                seen.reach(LEFT_OUT, !covered.contains(index) && era > Some(0));
                seen.reach(FORGOTTEN, covered.contains(index) && gateway.fence() < gateway.obeyed);
            }
        }
    }

    fn restart(&self, state: &mut State, gateway: usize, disk: Disks) -> Option<()> {
        state.restarts.spend()?;
        let last = state.gateways[gateway];
        let fence = match disk {
            Disks::Kept => last.disk,
            Disks::Lost => None,
            Disks::Old => Some(Epoch::default()),
        };
        // A gateway that never saves an era cannot plead that its sync was late.
        let was_saving = last.has_own_epoch && self.keeps(Rule::EraIsSaved);
        let had = match disk {
            Disks::Old => Some(last.obeyed),
            _ if was_saving => last.fence,
            _ => last.disk,
        };
        let mut next = Gateway {
            fence,
            disk: fence,
            heard: Some(Set::default()),
            obeyed: last.obeyed,
            has_own_epoch: fence.is_some(),
            lacks_era: fence.is_some()
                && (last.lacks_era || fence.map(Epoch::home) < had.map(Epoch::home)),
            ..Gateway::default()
        };
        if !self.keeps(Rule::AnswerNamesLife) && last.heard.is_some() {
            (next.heard, next.floor) = (last.heard, last.floor);
        }
        if !self.keeps(Rule::TokenNamesLife) {
            next.honours = last.honours;
        }
        state.gateways[gateway] = next;
        Some(())
    }

    fn outage(&self, state: &mut State, voters: Set, is_lost: bool) -> Option<()> {
        state.outages.spend()?;
        for voter in voters.iter() {
            state.promised[voter] = None;
        }
        if is_lost {
            require(self.reseeds && voters.len() >= MAJORITY)?;
            state.ceiling = None;
        }
        Some(())
    }

    fn learn(&self, state: &mut State, voter: usize, from: Source) -> Option<u8> {
        require(state.promised[voter].is_none())?;
        let gateways = &mut state.gateways[..self.gateways];
        match from {
            Source::Copies => {
                let others = (0..VOTERS).filter(|&other| other != voter);
                others.map(|other| state.promised[other]).try_fold(0, |a, b| Some(a.max(b?)))
            }
            Source::Gateways => {
                require(state.ceiling.is_some())?;
                gateways.iter_mut().try_fold(0, |era, it| Some(era.max(self.word_of(it)?)))
            }
            Source::Ceilings => state.ceiling,
            Source::Reseed => {
                let token = state.tokens.into_iter().flatten().last()?;
                require(state.ceiling.is_none())?;
                require(gateways.iter().all(|it| it.fence == Some(token.epoch)))?;
                let slot = state.tokens.iter().flatten().count() - 1;
                require(gateways.iter().all(|it| it.honours.contains(slot)))?;
                if self.keeps(Rule::FenceExpires) {
                    for it in gateways.iter_mut() {
                        it.backed = None;
                    }
                }
                let opens = self.keeps(Rule::ReseedOpensGeneration);
                Some(if opens { token.number * GENERATION } else { token.epoch.for_majority() })
            }
        }
    }

    fn word_of(&self, gateway: &mut Gateway) -> Option<u8> {
        let has_obeyed = gateway.fence().place > 0 && !self.keeps(Rule::WordOfTheDriven);
        require(gateway.heard.is_none() || has_obeyed)?;
        let era = gateway.fence().home();
        if self.keeps(Rule::WordBarsFence) {
            gateway.backed.take_if(|backed| *backed > era);
        }
        Some(era)
    }

    /// One round of questions and one election must be enough, whatever has gone before.
    fn drive_without(&self, mut state: State, absent: usize, gateway: usize) -> Option<()> {
        let voters = (0..VOTERS).filter(|&voter| voter != absent);
        if state.gateways[gateway].heard.is_some() {
            voters.clone().try_for_each(|voter| self.ask(&mut state, gateway, voter))?;
        }
        let heard = state.gateways[gateway];
        let floor = Some(heard.floor).filter(|_| self.keeps(Rule::ClaimMeetsFloor));
        let promised = voters.filter_map(|voter| state.promised[voter]).chain(floor);
        let era = promised.fold(heard.fence().for_majority(), u8::max);
        Self::elect(&mut state, absent, era, gateway)?;
        self.obey_majority(&mut state.gateways[gateway], &mut Observer::default())
    }
}

impl Specification for Eras {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        assert!(self.gateways <= GATEWAYS && self.tokens <= TOKENS && self.eras < GENERATION - 1);
        let first = Some(Epoch::default());
        State {
            gateways: [Gateway {
                fence: first,
                disk: first,
                has_own_epoch: true,
                ..Gateway::default()
            }; GATEWAYS],
            promised: [Some(0); VOTERS],
            ceiling: Some(0),
            tokens: [None; TOKENS],
            recorded: None,
            restarts: self.restarts,
            outages: self.outages,
        }
    }

    fn steps(&self) -> Vec<Step> {
        let eras = (0..GENERATION * (self.tokens as u8 + 1)).filter(|&era| self.has_era(era));
        let mut steps = Vec::new();
        steps.extend((!self.stays_within(Limit::LostRecords)).then_some(Step::ArbiterForgets));
        steps.extend(Set::all_below(self.gateways).map(|covered| Step::Grant { covered }));
        for voters in Set::all_below(VOTERS) {
            steps.extend([false, true].map(|is_lost| Step::Outage { voters, is_lost }));
        }
        for voter in 0..VOTERS {
            steps.push(Step::FailedClaim { voter });
            let sources = [Source::Copies, Source::Gateways, Source::Ceilings, Source::Reseed];
            steps.extend(sources.map(|from| Step::Learn { voter, from }));
        }
        for gateway in 0..self.gateways {
            steps.extend(self.keeps(Rule::EraIsSaved).then_some(Step::Sync { gateway }));
            steps.extend(
                (!self.stays_within(Limit::MemorySnapshot)).then_some(Step::Resume { gateway }),
            );
            steps.extend(self.disks.cases().map(|disk| Step::Restart { gateway, disk }));
            steps.extend((0..self.tokens).map(|token| Step::ObeySurvivor { gateway, token }));
            for voter in 0..VOTERS {
                steps.push(Step::Ask { gateway, voter });
                steps.extend(eras.clone().map(|era| Step::Elect { absent: voter, era, gateway }));
                steps.push(Step::TryWithout { absent: voter, gateway });
            }
            steps.extend([Step::Fence { gateway }, Step::ObeyMajority { gateway }]);
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::FailedClaim { voter } => *state.promised[voter].as_mut()? += 1,
            Step::Elect { absent, era, gateway } => {
                // Nobody draws an epoch in a generation that has not been opened.
                let opened = state.gateways.iter().map(|it| it.fence().generation());
                let promised = state.promised.iter().flatten().map(|era| era / GENERATION);
                require(era / GENERATION <= opened.chain(promised).max()?)?;
                Self::elect(state, absent, era, gateway)?;
            }
            Step::Ask { gateway, voter } => self.ask(state, gateway, voter)?,
            Step::Fence { gateway } => self.fence(&mut state.gateways[gateway])?,
            Step::ObeyMajority { gateway } => {
                self.obey_majority(&mut state.gateways[gateway], seen)?
            }
            Step::Sync { gateway } => {
                let gateway = &mut state.gateways[gateway];
                require(gateway.has_own_epoch)?;
                gateway.disk = gateway.fence;
            }
            Step::Grant { covered } => self.grant(state, covered, seen)?,
            Step::ArbiterForgets => state.recorded = None,
            Step::ObeySurvivor { gateway, token } => {
                require(state.gateways[gateway].honours.contains(token))?;
                self.obey_survivor(&mut state.gateways[gateway], state.tokens[token]?.epoch, seen)?;
                seen.reach(LAST_TOKEN, token + 1 == self.tokens);
            }
            Step::Restart { gateway, disk } => self.restart(state, gateway, disk)?,
            Step::Resume { gateway } => state.gateways[gateway].fence = Some(Epoch::default()),
            Step::Outage { voters, is_lost } => self.outage(state, voters, is_lost)?,
            Step::Learn { voter, from } => {
                state.promised[voter] = Some(self.learn(state, voter, from)?);
                seen.reach(STAND_IN, from == Source::Gateways);
                seen.reach(RESEED, from == Source::Reseed);
            }
            Step::TryWithout { absent, gateway } => {
                require((0..VOTERS).all(|it| it == absent || state.promised[it].is_some()))?;
                let is_driven = self.drive_without(*state, absent, gateway).is_some();
                seen.check(Guarantee::OutputReturns, is_driven);
            }
        }
        let highest = state.promised.into_iter().max().flatten();
        if state.ceiling.is_some() || state.promised.iter().all(Option::is_some) {
            state.ceiling = state.ceiling.max(highest).filter(|_| self.outages.allows_any());
        }
        require(state.promised.iter().flatten().all(|&era| self.has_era(era)))
    }

    fn canonical(&self, state: &State) -> State {
        let mut state = *state;
        let has_heard =
            |voter| state.gateways.map(|it| it.heard.is_some_and(|it| it.contains(voter)));
        let order: [usize; VOTERS] = order_by(|voter| (state.promised[voter], has_heard(voter)));
        state.promised = order.map(|voter| state.promised[voter]);
        for gateway in &mut state.gateways {
            gateway.heard = gateway.heard.map(|heard| heard.renamed(&order));
        }
        // A token that names no present life matters only through the arbiter's records.
        for (slot, token) in state.tokens.iter_mut().enumerate() {
            if state.gateways.iter().all(|gateway| !gateway.honours.contains(slot)) {
                *token = token.map(|_| Token { epoch: Epoch::default(), number: 0 });
            }
        }
        state
    }

    fn milestones(&self) -> Vec<&'static str> {
        let is_damaged = self.disks > Disks::Kept;
        let wanted = [
            (LAST_TOKEN, true),
            (ABOVE, is_damaged),
            (BLANK, is_damaged),
            (LEFT_OUT, self.gateways > 1),
            (FORGOTTEN, self.disks == Disks::Old && self.tokens > 1),
            (STAND_IN, self.outages.allows_any()),
            (RESEED, self.reseeds),
        ];
        wanted.into_iter().filter_map(|(milestone, is_due)| is_due.then_some(milestone)).collect()
    }
}
