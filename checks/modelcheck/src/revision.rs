//! The choice of one number's revision, and what a gateway that has lost its disk then obeys.
//!
//! Two engineers each give a revision to a copy of their own, and any copy may finish what it has
//! heard of. A request that was ever sent can reach any copy at any time. The gateway keeps no log.

use crate::set::{Set, order_by, pairs};
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const MOST_COPIES: usize = 5;
/// The ballot of a vote that is known to be won.
const CHOSEN: u8 = 7;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Revisions {
    /// Three or five. Of five, only the engineers' copies propose, and none fetches, stores or crashes.
    pub copies: usize,
    /// How many ballots are begun.
    pub ballots: u8,
    /// Whether holders are elected, and drive the gateway.
    pub drives: bool,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps a line on one revision for each number, and a gateway from going back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A vote counts only from a copy that has promised no higher ballot.
    KeepPromises,
    /// A proposal that a majority's promises bring to light goes before the proposer's own.
    EarlierProposalFirst,
    /// A copy with an empty disk answers only once it has caught up.
    CatchUpFirst,
    /// It then has the votes of its witnesses.
    MergeVotes,
    /// Answers from before a restart stop counting once the proposer hears of it.
    Rounds,
    /// Nobody runs a revision until a majority's disks say that it is chosen.
    ChosenOnAMajority,
    /// A new holder starts a gateway from nothing only once it runs all that a majority knows to be chosen.
    RefreshWaits,
}

/// What can happen. Numbers are copies, except as stated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant's text names its fields")]
pub enum Step {
    /// A copy begins a ballot, or begins to spread the news that its vote is won.
    Begin(usize),
    /// The second copy answers what the first now asks.
    Answer(usize, usize),
    /// A copy gets an old request, by its ballot, for a vote if `proposes`. Its answer is lost.
    Straggle { to: usize, ballot: u8, proposes: bool },
    /// A copy finds that a majority has agreed.
    Advance(usize),
    /// A copy fetches the revision from a node that runs it.
    Fetch(usize),
    /// A copy restarts, before it has stored what it runs.
    Crash(usize),
    /// A copy stores what it runs, and drops its vote.
    Store(usize),
    /// A copy restarts with an empty disk.
    Wipe(usize),
    /// It merges all the others but the second, which leaves enough to meet every majority.
    CatchUp(usize, usize),
    /// A copy becomes the holder.
    Elect(usize),
    /// The holder merges this copy, which makes a majority.
    Refresh(usize),
    /// The gateway restarts with an empty disk, and the holder starts it from nothing.
    Start,
}

/// A ballot, and which engineer's revision it proposes. Zero is neither.
type Proposal = (u8, u8);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Vote {
    promised: u8,
    accepted: Proposal,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Copy {
    vote: Vote,
    /// What it asks, and who has agreed.
    attempt: Option<(Vote, Set)>,
    runs: u8,
    is_stored: bool,
    is_catching_up: bool,
    has_heard_of_wipe: bool,
}

/// The copies, the network and the past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    copies: [Copy; MOST_COPIES],
    ballots: u8,
    /// By ballot, the revision that it has proposed.
    proposed: [u8; 4],
    has_wiped: bool,
    /// With whether it is refreshed.
    holder: Option<(usize, bool)>,
    /// The revision that anybody has run, and the last that the gateway obeyed.
    ran: u8,
    obeyed: u8,
}

const FINISHED_BY_ANOTHER: &str = "a copy runs the other engineer's revision by its own ballot";
const AFTER_A_WIPE: &str = "a revision is chosen with a copy that has lost its disk";
const STARTS_AGAIN: &str = "a gateway that obeyed the new revision is started again";

impl Vote {
    fn join(self, other: Self) -> Self {
        Self {
            promised: self.promised.max(other.promised),
            accepted: self.accepted.max(other.accepted),
        }
    }

    fn proposing(proposal: Proposal) -> Self {
        Self { promised: proposal.0, accepted: proposal }
    }

    fn is_chosen(self) -> bool {
        self.accepted.0 == CHOSEN
    }
}

impl Revisions {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn grants(&self, vote: Vote, asked: Vote) -> bool {
        let is_proposal = asked.accepted != (0, 0);
        (vote.promised == asked.promised || is_proposal && !self.keeps(Rule::KeepPromises))
            && (!is_proposal || vote.accepted == asked.accepted)
    }

    fn may_answer(&self, copy: Copy) -> bool {
        !copy.is_catching_up || copy.vote.is_chosen() || !self.keeps(Rule::CatchUpFirst)
    }

    fn begin(&self, state: &mut State, at: usize) -> Option<()> {
        let copy = &mut state.copies[at];
        require(copy.runs == 0 && (at < 2 || copy.vote.accepted != (0, 0)))?;
        if !copy.vote.is_chosen() {
            require(state.ballots < self.ballots)?;
            state.ballots += 1;
            copy.vote.promised = state.ballots;
        }
        let asked =
            if copy.vote.is_chosen() { copy.vote } else { Vote { accepted: (0, 0), ..copy.vote } };
        copy.attempt = Some((asked, Set::default()));
        Some(())
    }

    fn answer(&self, state: &mut State, proposer: usize, acceptor: usize) -> Option<()> {
        let [ours, theirs] = state.copies.get_disjoint_mut([proposer, acceptor]).ok()?;
        let (asked, agreed) = ours.attempt.as_mut().filter(|_| theirs.runs == 0)?;
        theirs.vote = theirs.vote.join(*asked);
        if !self.may_answer(*theirs) {
            return Some(());
        }
        if theirs.has_heard_of_wipe && !ours.has_heard_of_wipe && self.keeps(Rule::Rounds) {
            (*agreed, ours.has_heard_of_wipe) = (Set::default(), true);
            return Some(());
        }
        ours.vote = ours.vote.join(theirs.vote);
        if self.grants(theirs.vote, *asked) {
            agreed.insert(acceptor);
        }
        Some(())
    }

    fn advance(&self, state: &mut State, at: usize, seen: &mut Observer) -> Option<()> {
        let copy = &mut state.copies[at];
        let (asked, agreed) = copy.attempt?;
        require(
            self.grants(copy.vote, asked)
                && agreed.len() + usize::from(self.may_answer(*copy)) > self.copies / 2,
        )?;
        let (earlier, ours) = (copy.vote.accepted.1, at as u8 + 1);
        let next = match asked.accepted {
            (0, 0) => {
                let goes_first =
                    earlier != 0 && (self.keeps(Rule::EarlierProposalFirst) || at == 2);
                let revision = if goes_first { earlier } else { ours };
                state.proposed[usize::from(asked.promised)] = revision;
                Vote::proposing((asked.promised, revision))
            }
            (ballot, revision) if ballot != CHOSEN && self.keeps(Rule::ChosenOnAMajority) => {
                copy.vote = copy.vote.join(Vote::proposing((CHOSEN, revision)));
                copy.vote
            }
            (_, revision) => {
                seen.reach(FINISHED_BY_ANOTHER, at < 2 && revision != ours);
                seen.reach(AFTER_A_WIPE, state.has_wiped);
                return self.run(state, at, revision, seen);
            }
        };
        copy.attempt = Some((next, Set::default()));
        Some(())
    }

    fn run(&self, state: &mut State, at: usize, revision: u8, seen: &mut Observer) -> Option<()> {
        seen.check(Guarantee::OneRevisionPerNumber, [0, revision].contains(&state.ran));
        let copy = &mut state.copies[at];
        (copy.runs, copy.attempt, state.ran) = (revision, None, revision);
        Some(())
    }

    /// A snapshot from a copy that runs a later revision is dropped.
    fn merge(&self, state: &mut State, at: usize, from: usize) -> Option<()> {
        let [ours, theirs] = state.copies.get_disjoint_mut([at, from]).ok()?;
        require(!theirs.is_catching_up && theirs.runs <= ours.runs)?;
        if ours.runs == 0 && self.keeps(Rule::MergeVotes) {
            ours.vote = ours.vote.join(theirs.vote);
        }
        if ours.is_catching_up && !theirs.has_heard_of_wipe && self.keeps(Rule::Rounds) {
            theirs.has_heard_of_wipe = true;
            theirs.attempt.iter_mut().for_each(|(_, agreed)| *agreed = Set::default());
        }
        Some(())
    }
}

impl Copy {
    fn is_behind(self) -> bool {
        self.runs == 0 && self.vote.is_chosen()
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
        let (copies, is_small) = (self.copies, self.copies < MOST_COPIES);
        let of_each = [Wipe, Fetch, Crash, Store, Elect, Refresh];
        let of_each = &of_each[..if self.drives {
            6
        } else if is_small {
            4
        } else {
            1
        }];
        let proposers = if is_small { copies } else { 2 };
        let stragglers = pairs(copies, self.ballots.into()).flat_map(|(to, ballot)| {
            [false, true].map(|proposes| Straggle { to, ballot: ballot as u8 + 1, proposes })
        });
        (0..copies)
            .flat_map(|copy| of_each.iter().map(move |step| step(copy)))
            .chain((0..proposers).flat_map(|copy| [Begin(copy), Advance(copy)]))
            .chain(pairs(proposers, copies).map(|(proposer, acceptor)| Answer(proposer, acceptor)))
            .chain(
                pairs(copies, copies)
                    .filter(|(at, but)| (at == but) == is_small)
                    .map(|(at, but)| CatchUp(at, but)),
            )
            .chain(stragglers)
            .chain([Start])
            .collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Begin(at) => return self.begin(state, at),
            Step::Answer(proposer, acceptor) => return self.answer(state, proposer, acceptor),
            Step::Advance(at) => return self.advance(state, at, seen),
            Step::Straggle { to, ballot, proposes } => {
                let (revision, copy) = (state.proposed[usize::from(ballot)], &mut state.copies[to]);
                require(ballot <= state.ballots && copy.runs == 0 && (revision != 0 || !proposes))?;
                let accepted = if proposes { (ballot, revision) } else { (0, 0) };
                copy.vote = copy.vote.join(Vote { promised: ballot, accepted });
            }
            Step::Fetch(at) => {
                require(state.ran != 0 && state.copies[at].runs == 0)?;
                return self.run(state, at, state.ran, seen);
            }
            Step::Store(at) => {
                let copy = &mut state.copies[at];
                require(copy.runs != 0)?;
                (copy.is_stored, copy.vote) = (true, Vote::default());
            }
            Step::Crash(at) => {
                let copy = &mut state.copies[at];
                require(copy.runs != 0 && !copy.is_stored)?;
                copy.runs = 0;
                state.holder.take_if(|(holder, _)| *holder == at);
            }
            Step::Wipe(at) => {
                require(!std::mem::replace(&mut state.has_wiped, true))?;
                state.copies[at] =
                    Copy { is_catching_up: true, has_heard_of_wipe: true, ..Copy::default() };
                state.holder.take_if(|(holder, _)| *holder == at);
            }
            Step::CatchUp(at, but) => {
                require(state.copies[at].is_catching_up)?;
                (0..self.copies)
                    .filter(|&from| from != at && from != but)
                    .try_for_each(|from| self.merge(state, at, from))?;
                // What it has merged is on its disk before it counts, the revision that it runs included.
                let copy = &mut state.copies[at];
                (copy.is_catching_up, copy.is_stored) = (false, copy.runs != 0);
            }
            Step::Elect(at) => {
                state.holder = (!state.copies[at].is_catching_up).then_some((at, false))
            }
            Step::Refresh(from) => {
                let (holder, _) = state.holder?;
                self.merge(state, holder, from)?;
                let must_wait = state.copies[holder].is_behind() && self.keeps(Rule::RefreshWaits);
                state.holder = Some((holder, !must_wait));
            }
            Step::Start => {
                let runs =
                    state.copies[state.holder.filter(|&(_, is_refreshed)| is_refreshed)?.0].runs;
                seen.check(Guarantee::RevisionsNeverFall, runs != 0 || state.obeyed == 0);
                seen.reach(STARTS_AGAIN, state.obeyed != 0);
                state.obeyed = runs;
            }
        }
        Some(())
    }

    /// Of five, the copies that propose nothing are alike.
    fn canonical(&self, state: &State) -> State {
        if self.copies < MOST_COPIES {
            return *state;
        }
        let is_in = |at: usize, of: usize| {
            state.copies[of].attempt.is_some_and(|(_, agreed)| agreed.contains(at))
        };
        let order: [_; MOST_COPIES] =
            order_by(|at| (at.min(2), state.copies[at], is_in(at, 0), is_in(at, 1)));
        let mut copies = order.map(|at| state.copies[at]);
        copies
            .iter_mut()
            .flat_map(|copy| &mut copy.attempt)
            .for_each(|(_, agreed)| *agreed = agreed.renamed(&order));
        State { copies, ..*state }
    }

    fn milestones(&self) -> Vec<&'static str> {
        let of_holders = self.drives.then_some(STARTS_AGAIN);
        let of_rivals = (self.ballots > 1).then_some(FINISHED_BY_ANOTHER);
        [Some(AFTER_A_WIPE), of_holders, of_rivals].into_iter().flatten().collect()
    }
}
