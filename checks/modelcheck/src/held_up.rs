//! A write that was held up on its way, and a newer one that its client has since begun at another copy.
//!
//! The old write gets its version only now, so that can be the higher. It must then never be proposed
//! if the newer one is answered as saved, however the steps of the two are interleaved.

use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const MOST_COPIES: usize = 5;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct HeldUp {
    /// Up to five.
    pub copies: usize,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What the old write does between its reservation and its proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A copy lets it pass only once that copy's own writes with lower versions have ended.
    LowerWritesEnd,
    /// The copy first raises its counter to the write's.
    EnquiryRaisesCounter,
    /// It needs a majority to let it pass.
    MajorityAnswers,
    /// And every copy that has queried one of those.
    WritersAnswer,
    /// Then it reads a majority, and is refused if one of them has the newer write.
    QuorumRead,
}

/// Each is taken by the copy of its own number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    /// The one that was held up.
    Old,
    /// The one that was sent after that had been given up.
    New,
}

/// What can happen. A number is a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// The write reaches its copy, which guesses a version.
    Begin(Write),
    /// A copy says what its counter is. The version rises above that, until a majority has.
    Query(Write, usize),
    /// A copy raises its counter to the final version.
    Reserve(Write, usize),
    /// A copy syncs the new write.
    Sync(usize),
    /// The new write is answered as saved.
    Answer,
    /// The new write fails, or its copy restarts. It may still be synced.
    Fail,
    /// A copy answers the old write's enquiry.
    Enquire(usize),
    /// A copy answers the old write's quorum read.
    Read(usize),
    /// The old write is proposed.
    Propose,
}

/// The copies, and how far each write has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    counters: [u8; MOST_COPIES],
    writes: [Progress; 2],
    synced: Set,
    /// Whether the new write was saved, once it has been answered.
    answer: Option<bool>,
    let_pass: Set,
    /// Whether one of those has named the new write's copy.
    knows_of_writer: bool,
    read: Set,
    is_proposed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Progress {
    /// Its counter. Of two that are equal, the old write's is taken to win.
    version: Option<u8>,
    queried: Set,
    reserved: Set,
}

const OLD: usize = Write::Old as usize;
const NEW: usize = Write::New as usize;

const BOTH: &str = "both writes are made";
const AFTER_A_FAILURE: &str = "the old write outranks a new one that has failed";

impl HeldUp {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_majority(&self, copies: Set) -> bool {
        copies.len() > self.copies / 2
    }

    fn may_read(&self, state: &State) -> bool {
        let awaits_writer = state.knows_of_writer && !state.let_pass.contains(NEW);
        state.let_pass.contains(OLD)
            && (self.is_majority(state.let_pass) || !self.keeps(Rule::MajorityAnswers))
            && !(awaits_writer && self.keeps(Rule::WritersAnswer))
    }

    fn enquire(&self, state: &mut State, copy: usize) -> Option<()> {
        let [old, new] = state.writes;
        require(self.is_majority(old.reserved) && state.read.is_empty())?;
        if self.keeps(Rule::EnquiryRaisesCounter) {
            state.counters[copy] = state.counters[copy].max(old.version?);
        }
        let has_lower_write = copy == NEW && state.is_new_outranked() && state.answer.is_none();
        if !(has_lower_write && self.keeps(Rule::LowerWritesEnd)) {
            state.let_pass.insert(copy);
            state.knows_of_writer |= new.queried.contains(copy);
        }
        Some(())
    }
}

impl State {
    fn is_new_outranked(&self) -> bool {
        let [old, new] = self.writes.map(|write| write.version);
        new.is_some() && new <= old
    }
}

impl Specification for HeldUp {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        let writes = [Write::Old, Write::New];
        let mut steps = vec![Step::Answer, Step::Fail, Step::Propose];
        steps.extend(writes.map(Step::Begin));
        for copy in 0..self.copies {
            steps.extend(writes.map(|write| Step::Query(write, copy)));
            steps.extend(writes.map(|write| Step::Reserve(write, copy)));
            steps.extend([Step::Sync(copy), Step::Enquire(copy), Step::Read(copy)]);
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Begin(write) => {
                let (counter, write) =
                    (state.counters[write as usize], &mut state.writes[write as usize]);
                require(write.version.replace(counter + 1).is_none())?;
            }
            Step::Query(write, copy) => {
                let write = &mut state.writes[write as usize];
                require(!self.is_majority(write.queried) && !write.queried.contains(copy))?;
                write.version = Some(write.version?.max(state.counters[copy] + 1));
                write.queried.insert(copy);
            }
            Step::Reserve(write, copy) => {
                let write = &mut state.writes[write as usize];
                require(self.is_majority(write.queried))?;
                state.counters[copy] = state.counters[copy].max(write.version?);
                write.reserved.insert(copy);
            }
            Step::Sync(copy) => {
                require(self.is_majority(state.writes[NEW].reserved))?;
                state.synced.insert(copy);
            }
            Step::Answer => {
                require(self.is_majority(state.synced) && state.answer.replace(true).is_none())?;
            }
            Step::Fail => require(state.answer.replace(false).is_none())?,
            Step::Enquire(copy) => self.enquire(state, copy)?,
            Step::Read(copy) => {
                require(self.may_read(state))?;
                require(!(state.synced.contains(copy) && self.keeps(Rule::QuorumRead)))?;
                state.read.insert(copy);
            }
            Step::Propose => {
                require(self.is_majority(state.read))?;
                state.is_proposed = true;
            }
        }
        let (is_saved, wins) = (state.answer == Some(true), state.is_new_outranked());
        if state.is_proposed {
            seen.check(Guarantee::LaterWriteWins, !(is_saved && wins));
            seen.reach(BOTH, is_saved);
            seen.reach(AFTER_A_FAILURE, wins);
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![BOTH, AFTER_A_FAILURE]
    }
}
