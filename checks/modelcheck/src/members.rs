//! A line's copies change while it runs: no two epochs drive at once, none falls, and no committed entry is lost.
//!
//! Two revisions lead from the old voters, through a stage in which both sets count, to the new. Each node takes them
//! up when it likes, and any restart may forget them. A lease is signed and obeyed in one step, and ends at any later
//! time. Its holder may be at any stage that the line has reached. Each epoch stands for an era, with a token at its top.
//!
//! Underneath is the whole of the [`log`](crate::log) model, or else a log that simply works, which makes room for
//! a search of every state.

use crate::log::{self, COPIES, Log};
use crate::set::{Set, pairs};
use crate::specification::{Guarantee, Observer, Specification, require};

const GATEWAYS: usize = 2;
const OLD: usize = 0;
const JOINT: usize = 1;
const NEW: usize = 2;

const ALONE: &str = "the new voters elect without most of the old";
const RECALLED: &str = "a copy that restarts during the change votes again";
const FLOORED: &str = "a gateway that restarts during the change takes a floor";
const SURVIVED: &str = "a token drives during the change";

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Members {
    /// Those of the log. It names the voters, and says how often copies restart.
    pub log: Log,
    /// Whether the log takes its own steps.
    pub has_whole_log: bool,
    /// 1 or 2.
    pub gateways: usize,
    /// How often those may restart, each time with an empty disk.
    pub gateway_restarts: u8,
    /// The last epoch. The first drives at the start.
    pub epochs: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps the old voters and the new from each going their own way.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// In the joint stage a lease needs most of the old voters...
    MostOfTheOld,
    /// ...and most of the new.
    MostOfTheNew,
    /// A copy that knows of the new voters signs nothing for one that does not.
    NoWordForThePast,
    /// The joint stage ends only after a lease whose signers all knew of it...
    SignersKnow,
    /// ...which was obeyed by a gateway that knew of it too...
    AGatewayKnows,
    /// ...and when the leases of the old voters alone have run out.
    OldLeasesEnd,
    /// A starting copy takes no answer from a copy that knows of later voters.
    RecallByTheLatest,
    /// Nor from such a gateway.
    WordByTheLatest,
    /// It takes the ceiling only when it knows the voters that its log does.
    CeilingByTheLatest,
    /// A starting gateway takes no answer from a copy that knows of later voters.
    FloorByTheLatest,
    /// The arbiter signs no token for gateways that do not know the latest voters.
    TokenByTheLatest,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// A copy of the log stands, answers or wins.
    Election(log::Step),
    /// A leader appends.
    Entry(log::Step),
    /// An entry travels, is synced or is counted.
    Replication(log::Step),
    /// Every copy that can takes all of a view's log, and its leader counts. Random paths seldom get far without this.
    Spread { view: usize },
    /// The next revision is committed.
    Revise,
    /// A copy takes up its next revision.
    CopyLearns { copy: usize },
    /// A gateway does.
    GatewayLearns { gateway: usize },
    /// These copies sign a lease for a holder at that stage, and a gateway obeys it.
    Drive { epoch: u8, stage: usize, signers: Set, gateway: usize },
    /// The leases of that stage run out, or are fenced.
    Expire { stage: usize },
    /// A survivor drives every gateway under a token, and stops.
    Survive,
    /// A copy restarts, and forgets its promise and its revisions.
    Restart { copy: usize, found: log::Found },
    /// A restarted copy takes the highest promise of these.
    Recall { copy: usize, from: Set },
    /// It takes every gateway's word.
    TakeWord { copy: usize },
    /// It takes the ceiling.
    TakeCeiling { copy: usize },
    /// A gateway restarts, and forgets everything.
    RestartGateway { gateway: usize },
    /// It takes its floor from these.
    TakeFloor { gateway: usize, from: Set },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    stage: u8,
    /// A copy's promise, or a gateway's floor. One that is starting has none.
    least: Option<u8>,
    /// The last epoch that this life of a gateway has obeyed, or in whose era it has obeyed a token.
    obeyed: Option<u8>,
}

/// The whole line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    log: Option<log::State>,
    stage: u8,
    copies: [Node; COPIES],
    gateways: [Node; GATEWAYS],
    /// By its holder's stage: the epoch and the signers of the last lease, until it ends.
    leases: [Option<(u8, Set)>; 3],
    has_joint_lease: bool,
    /// The last epoch that has driven, and whether a token has followed in its era.
    newest: (u8, bool),
    restarts: u8,
    gateway_restarts: u8,
}

impl Node {
    /// Whether it has heard of voters that a node at this stage has not.
    fn is_ahead_of(self, stage: impl Into<usize>) -> bool {
        stage.into() == OLD && usize::from(self.stage) > OLD
    }
}

impl Members {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn keep(&self, rule: Rule, condition: bool) -> Option<()> {
        require(condition || !self.has(rule))
    }

    fn sets(&self, stage: impl Into<usize>) -> [Set; 2] {
        let [old, new] = self.log.voters();
        [[old, old], [old, new], [new, new]][stage.into()]
    }

    fn is_quorum(&self, stage: usize, signers: Set) -> bool {
        let sets = self.sets(stage).into_iter().zip([Rule::MostOfTheOld, Rule::MostOfTheNew]);
        sets.filter(|it| stage != JOINT || self.has(it.1)).all(|it| signers.has_most_of(it.0))
    }

    fn revise(&self, state: &mut State) -> Option<()> {
        require(usize::from(state.stage) < NEW)?;
        if usize::from(state.stage) == JOINT {
            require(state.has_joint_lease && state.log.is_none_or(|it| self.log.has_moved(&it)))?;
            self.keep(Rule::OldLeasesEnd, state.leases[OLD].is_none())?;
        }
        state.stage += 1;
        Some(())
    }

    /// Random paths keep one for the end, or they would use them all up at once.
    fn last_epoch(&self, state: &State) -> u8 {
        self.epochs - u8::from(self.has_whole_log && usize::from(state.stage) < NEW)
    }

    fn sign(&self, state: &mut State, epoch: u8, stage: usize, signers: Set) -> Option<()> {
        require(
            stage <= state.stage.into()
                && epoch <= (state.newest.0 + 1).min(self.last_epoch(state)),
        )?;
        for copy in signers.iter() {
            let voter = &mut state.copies[copy];
            require(voter.least.replace(epoch)? <= epoch)?;
            self.keep(Rule::NoWordForThePast, !voter.is_ahead_of(stage))?;
        }
        let binds = |it: &(u8, Set)| it.0 < epoch && !it.1.within(signers).is_empty();
        require(!state.leases.iter().flatten().any(binds))
    }

    fn drive(
        &self,
        state: &mut State,
        (epoch, signers): (u8, Set),
        stage: usize,
        gateway: usize,
        seen: &mut Observer,
    ) -> Option<()> {
        self.sign(state, epoch, stage, signers)?;
        let gateway = &mut state.gateways[gateway];
        require(gateway.least? <= epoch && gateway.obeyed <= Some(epoch))?;
        require(self.sets(gateway.stage).into_iter().any(|it| signers.has_most_of(it)))?;
        (gateway.least, gateway.obeyed) = (Some(epoch), Some(epoch));

        seen.check(Guarantee::NoOverlap, state.leases.iter().flatten().all(|it| it.0 == epoch));
        seen.check(Guarantee::EpochsNeverFall, (epoch, false) >= state.newest);
        seen.reach(ALONE, epoch > state.newest.0 && !self.is_quorum(OLD, signers));
        (state.leases[stage], state.newest) = (Some((epoch, signers)), (epoch, false));

        let do_all_know = signers.iter().all(|it| state.copies[it].is_ahead_of(OLD));
        state.has_joint_lease |= stage == JOINT
            && self.keep(Rule::SignersKnow, do_all_know).is_some()
            && self.keep(Rule::AGatewayKnows, gateway.is_ahead_of(OLD)).is_some();
        Some(())
    }

    /// A token's own epoch may fall if every gateway has forgotten. That is so whoever the voters are.
    fn survive(&self, state: &mut State, seen: &mut Observer) -> Option<()> {
        require(state.leases == [None; 3])?;
        require(!self.has_whole_log || state.newest.0 < self.last_epoch(state))?;
        let (line, gateways) =
            (Node { stage: state.stage, ..Node::default() }, &mut state.gateways[..self.gateways]);
        self.keep(Rule::TokenByTheLatest, !gateways.iter().any(|it| line.is_ahead_of(it.stage)))?;
        let era = gateways.iter().filter_map(|it| it.obeyed).max().unwrap_or(0);
        for gateway in gateways {
            (gateway.least, gateway.obeyed) = (gateway.least.map(|it| it.max(era + 1)), Some(era));
        }
        state.newest = state.newest.max((era, true));
        seen.reach(SURVIVED, usize::from(state.stage) == JOINT);
        Some(())
    }

    /// A copy votes again, once its silence has outlasted what it signed.
    fn begin_voting(
        state: &mut State,
        copy: usize,
        promised: u8,
        seen: &mut Observer,
    ) -> Option<()> {
        require(state.leases.iter().flatten().all(|it| !it.1.contains(copy)))?;
        seen.reach(RECALLED, usize::from(state.stage) == JOINT);
        require(state.copies[copy].least.replace(promised).is_none())
    }

    /// The highest promise of these copies, if the `asker` takes the answer of each.
    fn ask(&self, state: &State, asker: Node, from: Set, rule: Rule) -> Option<u8> {
        from.iter().map(|it| state.copies[it]).try_fold(0, |most, it| {
            self.keep(rule, !it.is_ahead_of(asker.stage))?;
            Some(it.least?.max(most))
        })
    }

    fn recall(&self, state: &State, copy: usize, from: Set) -> Option<u8> {
        let meets_every_majority = |set: Set| from.within(set).len() > set.len() - set.majority();
        require(self.sets(state.copies[copy].stage).into_iter().all(meets_every_majority))?;
        self.ask(state, state.copies[copy], from, Rule::RecallByTheLatest)
    }

    /// For a gateway that only a token has driven, the ceiling stands in.
    fn word(&self, state: &State, copy: usize) -> Option<u8> {
        state.gateways[..self.gateways].iter().try_fold(0, |most, it| {
            self.keep(Rule::WordByTheLatest, !it.is_ahead_of(state.copies[copy].stage))?;
            let fence = it.obeyed?;
            Some(most.max(if it.least == Some(fence) { fence } else { state.newest.0 + 1 }))
        })
    }

    fn ceiling(&self, state: &State, copy: usize) -> Option<u8> {
        require(state.log.is_none_or(|it| it.opened_with(copy).is_some()))?;
        let line = Node { stage: state.stage, ..Node::default() };
        self.keep(Rule::CeilingByTheLatest, !line.is_ahead_of(state.copies[copy].stage))?;
        Some(state.newest.0 + 1)
    }

    fn take_floor(
        &self,
        state: &mut State,
        gateway: usize,
        from: Set,
        seen: &mut Observer,
    ) -> Option<()> {
        let asker = Some(state.gateways[gateway]).filter(|it| it.least.is_none())?;
        require(self.sets(asker.stage).into_iter().all(|it| from.has_most_of(it)))?;
        let promised = self.ask(state, asker, from, Rule::FloorByTheLatest)?;
        state.gateways[gateway].least = Some(promised.max(asker.obeyed.unwrap_or(0)) + 1);
        seen.reach(FLOORED, usize::from(state.stage) == JOINT);
        Some(())
    }

    fn step_log(&self, state: &mut State, step: log::Step, seen: &mut Observer) -> Option<()> {
        require(usize::from(state.stage) > OLD || !matches!(step, log::Step::Move { .. }))?;
        state.log.as_mut().map_or(Some(()), |log| self.log.take(log, step, seen))
    }

    fn log_steps(&self) -> impl Iterator<Item = Step> {
        self.log.steps().into_iter().filter_map(|step| match step {
            log::Step::Restart { copy, found: found @ log::Found::Empty } => {
                Some(Step::Restart { copy, found })
            }
            _ if !self.has_whole_log => None,
            log::Step::Restart { copy, found } => Some(Step::Restart { copy, found }),
            log::Step::Write { .. } | log::Step::Change { .. } | log::Step::Move { .. } => {
                Some(Step::Entry(step))
            }
            log::Step::Stand { .. } | log::Step::Answer { .. } | log::Step::Win { .. } => {
                Some(Step::Election(step))
            }
            _ => Some(Step::Replication(step)),
        })
    }
}

impl Specification for Members {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        // A newcomer has recalled some earlier epoch, and may have missed all since.
        let copy = |it: usize| Node {
            least: Some(self.log.voters()[0].contains(it).into()),
            ..Node::default()
        };
        State {
            log: self.has_whole_log.then(|| self.log.start()),
            stage: 0,
            copies: std::array::from_fn(copy),
            gateways: [Node { stage: 0, least: Some(1), obeyed: Some(1) }; GATEWAYS],
            leases: [None; 3],
            has_joint_lease: false,
            newest: (1, false),
            restarts: 0,
            gateway_restarts: 0,
        }
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = Vec::from_iter(self.log_steps().chain([Step::Revise, Step::Survive]));
        steps.extend((0..=self.log.elections).map(|view| Step::Spread { view }));
        let sets = Set::all_below(self.log.copies);
        for copy in 0..self.log.copies {
            steps.extend([
                Step::CopyLearns { copy },
                Step::TakeWord { copy },
                Step::TakeCeiling { copy },
            ]);
            steps.extend(
                sets.clone()
                    .filter(|it| !it.contains(copy))
                    .map(|from| Step::Recall { copy, from }),
            );
        }
        for gateway in 0..self.gateways {
            steps.extend([Step::GatewayLearns { gateway }, Step::RestartGateway { gateway }]);
            steps.extend(sets.clone().map(|from| Step::TakeFloor { gateway, from }));
        }
        for (stage, gateway) in pairs(NEW + 1, self.gateways) {
            steps.push(Step::Expire { stage });
            for signers in sets.clone().filter(|&it| self.is_quorum(stage, it)) {
                steps.extend((1..=self.epochs).map(|epoch| Step::Drive {
                    epoch,
                    stage,
                    signers,
                    gateway,
                }));
            }
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        let learn =
            |node: &mut Node, newest| require(node.stage < newest).map(|()| node.stage += 1);
        match step {
            Step::Election(step) | Step::Entry(step) | Step::Replication(step) => {
                self.step_log(state, step, seen)
            }
            Step::Spread { view } => self.log.spread(state.log.as_mut()?, view, seen),
            Step::Revise => self.revise(state),
            Step::CopyLearns { copy } => learn(&mut state.copies[copy], state.stage),
            Step::GatewayLearns { gateway } => learn(&mut state.gateways[gateway], state.stage),
            Step::Drive { epoch, stage, signers, gateway } => {
                self.drive(state, (epoch, signers), stage, gateway, seen)
            }
            Step::Expire { stage } => state.leases[stage].take().map(drop),
            Step::Survive => self.survive(state, seen),
            Step::Restart { copy, found } => {
                require(state.restarts < self.log.restarts)?;
                (state.copies[copy], state.restarts) = (Node::default(), state.restarts + 1);
                self.step_log(state, log::Step::Restart { copy, found }, seen)
            }
            Step::Recall { copy, from } => {
                Self::begin_voting(state, copy, self.recall(state, copy, from)?, seen)
            }
            Step::TakeWord { copy } => {
                Self::begin_voting(state, copy, self.word(state, copy)?, seen)
            }
            Step::TakeCeiling { copy } => {
                Self::begin_voting(state, copy, self.ceiling(state, copy)?, seen)
            }
            Step::RestartGateway { gateway } => {
                (state.gateways[gateway], state.gateway_restarts) =
                    (Node::default(), state.gateway_restarts + 1);
                require(state.gateway_restarts <= self.gateway_restarts)
            }
            Step::TakeFloor { gateway, from } => self.take_floor(state, gateway, from, seen),
        }
    }

    fn milestones(&self) -> Vec<&'static str> {
        let all = [
            (ALONE, true),
            (SURVIVED, true),
            (RECALLED, self.log.restarts > 0),
            (FLOORED, self.gateway_restarts > 0),
        ];
        all.into_iter().filter(|it| it.1).map(|it| it.0).collect()
    }
}
