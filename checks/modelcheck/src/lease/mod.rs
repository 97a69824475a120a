//! Majority leases: claims, certificates, fences and restarts.
//!
//! Time is only an order here, the one that [`drift`](crate::drift) shows: a promise, and the
//! silence of a voter that forgot it, last at least until the request's stamps have expired.
//! [`Step::Expire`] ends them all at once, which is the worst that clocks within bounds can do.
//! It also ends a claimant's wait for those promises, which a voter may hand over at any time.
//!
//! There are no messages. A request can reach any voter, and a certificate any gateway, at any
//! time and any number of times. That is every delay, loss, duplicate and pause of the holder.
//! Nor are there holders, only their epochs: whatever one may ask for, the adversary may.

mod departures;
mod gateway;
mod restart;
mod state;
mod voter;

use crate::set::{Set, pairs};
use crate::{Budget, Clocks, Disks, Observer, Specification, Takeover};

pub use departures::SlowWrites;
pub use state::State;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Leases {
    /// 3 to 5.
    pub copies: usize,
    /// 1 to 3.
    pub gateways: usize,
    /// Epochs run from 1, which drives at the start, to this, at most 4.
    pub epochs: u8,
    /// How many requests may be unexpired at once, at most 3. In all, there is no limit.
    pub requests: usize,
    /// Restarts of copies. A blackout of all of them counts as one.
    pub copy_restarts: Budget,
    /// Whether there are blackouts.
    pub blackouts: bool,
    /// Restarts of gateways, each of which loses the fence.
    pub gateway_restarts: Budget,
    /// Whether other steps can come between the answers that a starting copy collects.
    pub slow_answers: bool,
    /// Whether a starting copy may learn the newest epoch from the gateways, one by one.
    pub gateways_witness: bool,
    /// If present, a command's write takes time to reach its device.
    pub slow_writes: Option<SlowWrites>,
    /// What may befall a minority of the copies' disks.
    pub disks: Disks,
    /// How wrong clocks may be.
    pub clocks: Clocks,
    /// The line's setting.
    pub takeover: Takeover,
    /// Whether an old disk makes the log lose a ceiling, as it can only if most disks are bad.
    pub loses_ceilings: bool,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps holders apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A gateway refuses an epoch below its fence.
    EpochCheck,
    /// A gateway ties an epoch to the first life of its owner that it obeys.
    EpochTiedToBoot,
    /// A gateway refuses a command whose stamp has expired.
    GatewayDeadline,
    /// A gateway refuses a stamp from an earlier boot.
    StampOfThisBoot,
    /// A voter signs nothing below an epoch that it has promised.
    StopRenewing,
    /// A vote for a later epoch names the voter's earlier promises, and the claimant waits until
    /// they have run out, or until fences make them void.
    ClaimantWaits,
    /// Every certificate waits for its own votes, even if an earlier one of its epoch has done so.
    EachCertificateWaits,
    /// A voter that has handed a promise over still has it, and names it in its next vote too.
    KeepHandedPromises,
    /// A promise is void only when *every* gateway that it covers shows a fence.
    FenceAtEveryGateway,
    /// That fence must be *above* the promised epoch.
    FenceAboveEpoch,
    /// That fence must be shown in the boot that the promise covers.
    FenceInSameBoot,
    /// A promise for one boot of a gateway is not replaced by a promise for another.
    PromisePerBoot,
    /// A copy that starts is silent until any promise that it forgot has ended.
    SilentStart,
    /// It learns the newest epoch only after that silence.
    SilenceBeforeLearning,
    /// It learns from enough voters to meet every majority, itself not counted.
    LearnFromWitnesses,
    /// A voter promises only what the log's ceiling covers.
    Ceiling,
    /// A copy that learns the newest epoch from the gateways hears all of them.
    EveryGatewayWitnesses,
    /// A gateway is a witness only if it has obeyed in its present boot.
    WitnessHasObeyed,
    /// Its word counts only once the stamps that it issued before the copy's start have expired.
    WitnessOutlastsLeases,
    /// If it gives its word at once, it obeys no later epoch on a stamp that it has issued by then.
    WitnessBarsLeases,
    /// Until an epoch has been obeyed, a vote counts only from a life that is older than the request.
    VoterIsOlderThanRequest,
    /// And only if that life has not answered a starting copy since.
    AnswerVoidsVote,
    /// A hidden fence, or a later life's question, makes a promise void only for the copy to which it was made.
    OnlyOwnWrites,
    /// And only at a gateway that has no partner.
    OnlySingleGateways,
    /// A question is from a later life only if that has found the promised epoch.
    QuestionShowsTheEpoch,
    /// A gateway obeys only epochs above all that its lives have found.
    FloorAboveWhatWasFound,
}

/// What can happen. Copies, gateways and requests are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// A voter backs the claim to an epoch, and so promises it.
    Back { voter: usize, epoch: u8 },
    /// The owner of an epoch that has won restarts, and draws the same one again.
    Redraw { epoch: u8 },
    /// A gateway is shown that a majority backed an epoch.
    Fence { gateway: usize, epoch: u8 },
    /// The owner of an epoch that has won asks for a lease, quoting these gateways' newest stamps.
    Ask { epoch: u8, gateways: Set },
    /// The same, but the stamps are from before those gateways restarted.
    AskLate { epoch: u8, gateways: Set },
    /// A voter signs a request.
    Sign { voter: usize, request: usize },
    /// A gateway accepts a command under a request's certificate.
    Accept { gateway: usize, request: usize },
    /// A gateway's writes end, so that it shows its fence.
    Settle { gateway: usize },
    /// A request's stamps expire, and with them the promises that it got.
    Expire { request: usize },
    /// A copy restarts.
    RestartCopy { copy: usize, disk: Disks },
    /// All copies restart.
    Blackout,
    /// A starting copy is told another's promised epoch, or that it is starting too.
    Hear { copy: usize, from: usize },
    /// A starting copy hears the same from several others at once, and then has enough to vote.
    Rejoin { copy: usize, from: Set },
    /// A gateway shows its fence to a starting copy, a usable lease after it first answered it.
    Witness { copy: usize, gateway: usize },
    /// It shows its fence at once, and bars the later epochs' leases that are on their way.
    WitnessAtOnce { copy: usize, gateway: usize },
    /// A starting copy votes on the gateways' word.
    RejoinByGateways { copy: usize },
    /// A gateway restarts, with no fence.
    RestartGateway { gateway: usize },
}

const TAKEOVER: &str = "a successor drives";
const LAST_EPOCH: &str = "the last epoch drives";
const VOID: &str = "a voter signs because fences made its promise void";
const EARLY: &str = "a voter signs while an older promise stands";
const HANDED_VOID: &str = "a claimant drives because fences made a handed promise void";
const WITNESSES: &str = "a copy rejoins by witnesses";
const BY_CEILING: &str = "a copy rejoins on the log's ceiling";
const BY_GATEWAYS: &str = "a copy rejoins on the gateways' word";
const PAST_A_WRITE: &str = "a holder goes on beside its own write";
const PAST_A_LIFE: &str = "a holder goes on beside the write of a life that has ended";

impl Leases {
    /// The bounds from which the others are derived.
    /// One takeover, while copies and gateways restart and lose their disks without end.
    pub const BASE: Self = Self {
        copies: 3,
        gateways: 2,
        epochs: 2,
        requests: 2,
        copy_restarts: Budget::Unlimited,
        blackouts: true,
        gateway_restarts: Budget::Unlimited,
        slow_answers: false,
        gateways_witness: false,
        slow_writes: None,
        disks: Disks::Lost,
        clocks: Clocks::Bounded,
        takeover: Takeover::Fence,
        loses_ceilings: true,
        without: None,
    };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn majority(&self) -> usize {
        self.copies / 2 + 1
    }
}

impl Specification for Leases {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::new(self)
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::Blackout];
        for copy in 0..self.copies {
            steps.extend((2..=self.epochs).map(|epoch| Step::Back { voter: copy, epoch }));
            steps.extend((0..self.requests).map(|request| Step::Sign { voter: copy, request }));
            steps.extend(self.disks.cases().map(|disk| Step::RestartCopy { copy, disk }));
            let others = Set::all_below(self.copies).filter(|from| !from.contains(copy));
            steps.extend(others.map(|from| Step::Rejoin { copy, from }));
        }
        if self.slow_answers {
            let others = pairs(self.copies, self.copies).filter(|(copy, from)| copy != from);
            steps.extend(others.map(|(copy, from)| Step::Hear { copy, from }));
        }
        if self.gateways_witness {
            steps.extend(pairs(self.copies, self.gateways).flat_map(|(copy, gateway)| {
                [Step::Witness { copy, gateway }, Step::WitnessAtOnce { copy, gateway }]
            }));
            steps.extend((0..self.copies).map(|copy| Step::RejoinByGateways { copy }));
        }
        for epoch in 1..=self.epochs {
            for gateways in Set::all_below(self.gateways) {
                steps.extend([Step::Ask { epoch, gateways }, Step::AskLate { epoch, gateways }]);
            }
            steps.push(Step::Redraw { epoch });
        }
        for gateway in 0..self.gateways {
            steps.extend((2..=self.epochs).map(|epoch| Step::Fence { gateway, epoch }));
            steps.extend((0..self.requests).map(|request| Step::Accept { gateway, request }));
            steps.push(Step::RestartGateway { gateway });
            steps.extend(self.slow_writes.map(|_| Step::Settle { gateway }));
        }
        steps.extend((0..self.requests).map(|request| Step::Expire { request }));
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Back { voter, epoch } => self.back(state, voter, epoch),
            Step::Redraw { epoch } => self.redraw(state, epoch),
            Step::Fence { gateway, epoch } => self.fence(state, gateway, epoch),
            Step::Ask { epoch, gateways } => self.ask(state, epoch, gateways),
            Step::AskLate { epoch, gateways } => self.ask_late(state, epoch, gateways),
            Step::Sign { voter, request } => self.sign(state, voter, request, seen),
            Step::Accept { gateway, request } => self.accept(state, gateway, request, seen),
            Step::Settle { gateway } => self.settle(state, gateway),
            Step::Expire { request } => self.expire(state, request),
            Step::RestartCopy { copy, disk } => self.restart_copy(state, copy, disk),
            Step::Blackout => self.blackout(state),
            Step::Hear { copy, from } => self.hear(state, copy, from),
            Step::Rejoin { copy, from } => self.rejoin(state, copy, from, seen),
            Step::Witness { copy, gateway } => self.witness(state, copy, gateway),
            Step::WitnessAtOnce { copy, gateway } => self.witness_at_once(state, copy, gateway),
            Step::RejoinByGateways { copy } => self.rejoin_by_gateways(state, copy, seen),
            Step::RestartGateway { gateway } => self.restart_gateway(state, gateway),
        }
    }

    fn milestones(&self) -> Vec<&'static str> {
        let restarts = self.copy_restarts.allows_any();
        let fences_release = self.takeover == Takeover::Fence && self.clocks == Clocks::Bounded;
        let passes = self.slow_writes.is_some_and(|it| !it.are_paired);
        let milestones = [
            (TAKEOVER, true),
            (LAST_EPOCH, true),
            (VOID, fences_release),
            (HANDED_VOID, fences_release),
            (EARLY, self.clocks == Clocks::Bounded),
            (WITNESSES, restarts),
            (BY_CEILING, restarts),
            (BY_GATEWAYS, restarts && self.gateways_witness),
            (PAST_A_WRITE, passes),
            (PAST_A_LIFE, passes && self.gateway_restarts.allows_any()),
        ];
        milestones.into_iter().filter_map(|(name, expected)| expected.then_some(name)).collect()
    }

    fn canonical(&self, state: &State) -> State {
        state.canonical()
    }
}
