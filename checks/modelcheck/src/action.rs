//! One one-shot action's id, which clients give to several copies, at once or in turn.
//!
//! Three copies agree on one record for the id by Paxos, and only that record goes to the gateway.
//! Each ballot brings its own record, with a stamp of its own. There is no holder here: any saved
//! record can reach the gateway at any time, any number of times, as if from any holder.

use crate::set::{Set, pairs};
use crate::specification::require;
use crate::{Budget, Guarantee, Observer, Specification};

const COPIES: usize = 3;
const MAJORITY: usize = 2;
const BALLOTS: usize = 3;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Actions {
    /// How many ballots are begun, at most 3.
    pub ballots: usize,
    /// How often a copy loses its disk and recovers from the other two.
    pub lost_disks: Budget,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps an action from running twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A record goes to the gateway only once a majority has voted for it.
    SaveBeforeSending,
    /// A proposer takes over the latest proposal that it hears of, in place of its own.
    AdoptEarlierRecord,
    /// A copy does not vote below its promise.
    KeepPromises,
    /// A copy that catches up fetches undecided entries too.
    RecoverOpenEntries,
    /// The gateway decides each id once, and remembers what it decided.
    ActionIds,
    /// It remembers a refusal as it does a run.
    RememberRefusals,
    /// A record counts only in the boot of its stamp.
    BoundToBoot,
    /// It counts only until its deadline.
    Deadline,
    /// A record as old as a verdict that was forgotten is unknown.
    ForgottenIsUnknown,
}

/// What can happen. A record is numbered by the ballot that brought it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// A client gives the id to a copy, which takes the gateway's stamp and begins a ballot.
    Begin { ballot: usize, proposer: usize },
    /// A copy, which may be the proposer, considers a ballot's present phase and answers.
    Consider { copy: usize, ballot: usize },
    /// A copy joins another's entry into its own, without voting.
    Merge { copy: usize, from: usize },
    /// A copy loses its disk and catches up.
    Recover { copy: usize },
    /// A record reaches the gateway, whose actuator is free or not.
    Pursue { record: usize, is_free: bool },
    /// A record's deadline passes.
    Expire { record: usize },
    /// The gateway drops its verdict, to bound its memory.
    Forget,
    /// The gateway restarts.
    RestartGateway,
}

/// The copies, the gateway and the past.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct State {
    entries: [Entry; COPIES],
    attempts: [Option<Attempt>; BALLOTS],
    lost_disks: Budget,
    /// The records that have been stamped, and that may be sent.
    stamped: Set,
    saved: Set,

    /// The records stamped in this boot of the gateway, and those whose deadline has passed.
    of_this_boot: Set,
    expired: Set,
    /// While the gateway remembers a verdict: the records stamped before it.
    verdict: Option<Set>,
    /// The records stamped before a verdict that it has forgotten.
    doubtful: Set,

    has_run: bool,
    /// Whether the gateway has answered "refused" or "expired".
    is_denied: bool,
}

/// One copy's entry for the id.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    promised: Option<u8>,
    /// A ballot, and the record that it proposes.
    proposal: Option<(u8, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Attempt {
    proposer: u8,
    /// The record that it asks votes for, once a majority has promised.
    record: Option<u8>,
    agreed: Set,
}

const RUNS: &str = "the action runs";
const ADOPTED: &str = "a ballot saves another's record";
const REPEATED: &str = "an action that has run reaches the gateway again";
const UNKNOWN: &str = "the gateway answers that it does not know";
const EXPIRED: &str = "the action expires";

impl Entry {
    fn join(&mut self, other: Self) {
        self.promised = self.promised.max(other.promised);
        self.proposal = self.proposal.max(other.proposal);
    }
}

impl Actions {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn begin(&self, state: &mut State, ballot: usize, proposer: usize) -> Option<()> {
        let entry = &mut state.entries[proposer];
        require(!state.stamped.contains(ballot) && Some(ballot as u8) > entry.promised)?;
        entry.promised = Some(ballot as u8);
        let attempt = Attempt { proposer: proposer as u8, record: None, agreed: Set::default() };
        state.attempts[ballot] = Some(attempt);
        state.stamped.insert(ballot);
        state.of_this_boot.insert(ballot);
        Some(())
    }

    fn consider(
        &self,
        state: &mut State,
        copy: usize,
        index: usize,
        seen: &mut Observer,
    ) -> Option<()> {
        let (mut attempt, ballot) = (state.attempts[index]?, index as u8);
        let proposer = usize::from(attempt.proposer);
        let proposal = attempt.record.map(|record| (ballot, record));
        state.entries[copy].join(Entry { promised: Some(ballot), proposal });
        let answer = state.entries[copy];
        state.entries[proposer].join(answer);
        if answer.promised == Some(ballot) || !self.keeps(Rule::KeepPromises) {
            attempt.agreed.insert(copy);
        }
        state.attempts[index] = Some(attempt);
        if attempt.agreed.len() < MAJORITY {
            return Some(());
        }

        if let Some(record) = attempt.record {
            seen.reach(ADOPTED, record != ballot);
            state.saved.insert(record);
            seen.check(Guarantee::OneRecordPerAction, state.saved.len() == 1);
            state.attempts[index] = None;
        } else {
            let entry = &mut state.entries[proposer];
            let earlier = entry.proposal.filter(|_| self.keeps(Rule::AdoptEarlierRecord));
            let record = earlier.map_or(ballot, |(_, record)| record);
            entry.join(Entry { promised: Some(ballot), proposal: Some((ballot, record)) });
            let record = Some(record);
            state.attempts[index] = Some(Attempt { record, agreed: Set::default(), ..attempt });
        }
        Some(())
    }

    /// With three copies no round need end: the proposer is always one of the two witnesses.
    fn recover(&self, state: &mut State, copy: usize) -> Option<()> {
        state.lost_disks.spend()?;
        for attempt in &mut state.attempts {
            attempt.take_if(|attempt| usize::from(attempt.proposer) == copy);
        }
        let mut entry = Entry::default();
        if self.keeps(Rule::RecoverOpenEntries) {
            let others = (0..COPIES).filter(|&other| other != copy);
            for other in others {
                entry.join(state.entries[other]);
            }
        }
        state.entries[copy] = entry;
        Some(())
    }

    fn pursue(
        &self,
        state: &mut State,
        record: usize,
        is_free: bool,
        seen: &mut Observer,
    ) -> Option<()> {
        let sendable =
            if self.keeps(Rule::SaveBeforeSending) { state.saved } else { state.stamped };
        require(sendable.contains(record))?;
        seen.reach(REPEATED, state.has_run);
        require(state.verdict.is_none() || !self.keeps(Rule::ActionIds))?;
        if !state.of_this_boot.contains(record) && self.keeps(Rule::BoundToBoot)
            || state.doubtful.contains(record) && self.keeps(Rule::ForgottenIsUnknown)
        {
            seen.reach(UNKNOWN, true);
            return Some(());
        }

        let is_late = state.expired.contains(record);
        let runs = is_free && !(is_late && self.keeps(Rule::Deadline));
        if runs {
            seen.check(Guarantee::ActionRunsOnce, !state.has_run);
            seen.check(Guarantee::ActionMeetsDeadline, !is_late);
        }
        if runs || self.keeps(Rule::RememberRefusals) {
            state.verdict = Some(state.of_this_boot);
        }
        (state.has_run, state.is_denied) = (state.has_run || runs, state.is_denied || !runs);
        seen.check(Guarantee::OutcomeIsTrue, !(state.has_run && state.is_denied));
        seen.reach(RUNS, runs);
        seen.reach(EXPIRED, is_late);
        Some(())
    }
}

impl Specification for Actions {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        assert!(self.ballots <= BALLOTS);
        let none = Set::default();
        State {
            entries: [Entry::default(); COPIES],
            attempts: [None; BALLOTS],
            lost_disks: self.lost_disks,
            stamped: none,
            saved: none,
            of_this_boot: none,
            expired: none,
            verdict: None,
            doubtful: none,
            has_run: false,
            is_denied: false,
        }
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::Forget, Step::RestartGateway];
        for (copy, ballot) in pairs(COPIES, self.ballots) {
            steps.extend([Step::Begin { ballot, proposer: copy }, Step::Consider { copy, ballot }]);
        }
        steps.extend(pairs(COPIES, COPIES).map(|(copy, from)| Step::Merge { copy, from }));
        steps.extend((0..COPIES).map(|copy| Step::Recover { copy }));
        for record in 0..self.ballots {
            steps.extend([true, false].map(|is_free| Step::Pursue { record, is_free }));
            steps.push(Step::Expire { record });
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Begin { ballot, proposer } => self.begin(state, ballot, proposer)?,
            Step::Consider { copy, ballot } => self.consider(state, copy, ballot, seen)?,
            Step::Merge { copy, from } => {
                let theirs = state.entries[from];
                state.entries[copy].join(theirs);
            }
            Step::Recover { copy } => self.recover(state, copy)?,
            Step::Pursue { record, is_free } => self.pursue(state, record, is_free, seen)?,
            // Until a record is saved, nothing can tell whether its deadline has passed.
            Step::Expire { record } => {
                require(state.saved.contains(record))?;
                state.expired.insert(record);
            }
            Step::Forget => state.doubtful = state.verdict.take()?,
            Step::RestartGateway => {
                (state.of_this_boot, state.doubtful) = Default::default();
                state.verdict = None;
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![RUNS, ADOPTED, REPEATED, UNKNOWN, EXPIRED]
    }
}
