//! One written point: saving, reading and catching up, while disks are lost or rolled back.
//!
//! A question and its answer are one step. An answer counts only in the round of its question,
//! so one that is late tells the asker the same as one that is prompt, only later.
//!
//! Nothing spreads but by these questions. Heartbeats and anti-entropy only end rounds sooner and
//! show saved writes sooner, and a copy that starts is held to all that was saved, shown or not.

mod catch_up;
mod state;
mod writes;

use self::catch_up::drop_set_aside;
use crate::set::{Set, pairs};
use crate::{Budget, Disks, Observer, Restart, Specification};

pub use state::State;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Points {
    /// 3 to 5.
    pub copies: usize,
    /// How many writes clients make, at most 3.
    pub writes: usize,
    /// How many copies may be gathering acknowledgements at once.
    pub proposals: usize,
    /// Restarts of copies. A blackout of all of them counts as one.
    pub restarts: Budget,
    /// Whether there are blackouts.
    pub blackouts: bool,
    /// What may befall a minority of the disks.
    pub disks: Disks,
    /// The line's setting.
    pub restart: Restart,
    /// Whether the one write may fail and be withdrawn.
    pub withdraws: bool,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What keeps saved writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A write is stamped above a majority's counters.
    AskMajorityForCounter,
    /// Only a copy that has caught up tells its counter.
    CounterOnlyWhenCaughtUp,
    /// A copy syncs a write before it acknowledges it.
    SyncBeforeAcknowledging,
    /// Answers count only within one round, which ends when a restart becomes known.
    Rounds,
    /// A round ends also when a peer has met a new life that we have not: the crash vector.
    RoundsSpread,
    /// Readers are shown only what is known to be saved.
    ShowOnlySaved,
    /// A copy that is catching up answers no reader.
    ServingGate,
    /// It merges enough copies to meet every majority, itself not counted.
    MergeWitnesses,
    /// Only Serving copies count as such witnesses.
    WitnessesAreServing,
    /// A cold start merges all copies.
    ColdStartMergesAll,
    /// A copy whose disk is lost does not count toward a provisional start.
    ProvisionalNeedsDisks,
    /// The mark of a lost disk outlasts a restart.
    LostMarkIsSynced,
    /// What may have been saved is written back and shown before the copy has caught up.
    WriteBack,
    /// What was merged is synced before the mark is cleared.
    SyncBeforeServing,
    /// What was pending on a starting copy's disk is given up only on the word of witnesses.
    SetAsideNeedsWitnesses,
    /// No copy lets go of a write before its writer has.
    WriterLetsGoFirst,
    /// A copy that has acknowledged a write-back never lets go of the write.
    WriteBackBinds,
    /// A disk that counts toward a write-back says so, and nobody who merges it lets go of the write.
    BindingIsSynced,
    /// A writer's next life withdraws the write only once it is Serving, and does not show it.
    NextLifeServesFirst,
}

/// What can happen. Copies and writes are numbered from 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// A client's write is stamped above these copies' counters.
    Write { write: usize, asked: Set },
    /// A copy, which may be the proposer, syncs and acknowledges a write or a write-back.
    Acknowledge { copy: usize, to: usize, write: usize },
    /// A proposer hears no more acknowledgements.
    Abandon { copy: usize },
    /// A copy lets go of a write that has failed.
    LetGo { copy: usize },
    /// A starting copy lets go of such a write, which it had set aside, as it concludes.
    DropSetAside { copy: usize },
    /// A copy restarts.
    Restart { copy: usize, disk: Disks },
    /// All copies restart.
    Blackout,
    /// A copy that is not Serving merges another's snapshot.
    Merge { copy: usize, from: usize },
    /// It has merged enough, and begins to write back.
    Conclude { copy: usize },
    /// It has written back and synced, and becomes Provisional or Serving.
    Serve { copy: usize },
}

const ALL_SAVED: &str = "every write is saved";
const DISCARDED: &str = "a round's end discards an acknowledgement";
const LET_GO: &str = "a helper lets go of a write that it had synced";
const DROPPED: &str = "a starting copy lets go of a write that it had set aside";
const WITHDRAWN_LATE: &str = "a writer's next life withdraws its write";
const WITNESSES: &str = "a copy catches up from witnesses";
const COLD_START: &str = "a copy catches up by a cold start";
const PROVISIONAL: &str = "a copy becomes provisional";
const RECOVERED: &str = "a copy that lost its disk shows a saved write again";

impl Points {
    /// The bounds from which the others are derived.
    /// One write, while copies restart, lose their disks and black out without end.
    pub const BASE: Self = Self {
        copies: 3,
        writes: 1,
        proposals: 1,
        restarts: Budget::Unlimited,
        blackouts: true,
        disks: Disks::Lost,
        restart: Restart::Provisional,
        withdraws: false,
        without: None,
    };

    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn majority(&self) -> usize {
        self.copies / 2 + 1
    }
}

impl Specification for Points {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State::new(self)
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = Vec::from_iter(self.blackouts.then_some(Step::Blackout));
        for write in 0..self.writes {
            steps.extend(Set::all_below(self.copies).map(|asked| Step::Write { write, asked }));
        }
        for (copy, other) in pairs(self.copies, self.copies) {
            steps.extend((0..self.writes).map(|write| Step::Acknowledge {
                copy,
                to: other,
                write,
            }));
            steps.extend((copy != other).then_some(Step::Merge { copy, from: other }));
        }
        for copy in 0..self.copies {
            steps.extend(self.disks.cases().map(|disk| Step::Restart { copy, disk }));
            steps.extend(self.withdraws.then_some(Step::LetGo { copy }));
            steps.extend(self.withdraws.then_some(Step::DropSetAside { copy }));
            steps.extend([Step::Abandon { copy }, Step::Conclude { copy }, Step::Serve { copy }]);
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Write { write, asked } => self.write(state, write, asked, seen)?,
            Step::Acknowledge { copy, to, write } => {
                self.acknowledge(state, (copy, to), write, seen)?;
            }
            Step::Abandon { copy } => state.copies[copy].round.drop_proposal(),
            Step::LetGo { copy } => self.let_go(state, copy, seen)?,
            Step::DropSetAside { copy } => {
                drop_set_aside(state, copy, seen)?;
                self.conclude(&mut state.copies[copy], seen)?;
            }
            Step::Restart { copy, disk } => self.restart(state, copy, disk)?,
            Step::Blackout => self.blackout(state)?,
            Step::Merge { copy, from } => self.merge(state, copy, from, seen)?,
            Step::Conclude { copy } => self.conclude(&mut state.copies[copy], seen)?,
            Step::Serve { copy } => self.serve(state, copy, seen)?,
        }
        self.read_everywhere(state, seen);
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        let mut milestones = vec![ALL_SAVED, DISCARDED, WITNESSES];
        milestones.extend(self.blackouts.then_some(COLD_START));
        // Of four copies, a majority's other members are as many as the witnesses.
        let can_settle =
            self.restart == Restart::Provisional && (self.copies != 4 || self.blackouts);
        milestones.extend(can_settle.then_some(PROVISIONAL));
        milestones.extend((self.disks >= Disks::Lost).then_some(RECOVERED));
        milestones.extend(self.withdraws.then_some(LET_GO));
        milestones.extend(self.withdraws.then_some(DROPPED));
        milestones.extend(self.withdraws.then_some(WITHDRAWN_LATE));
        milestones
    }

    fn canonical(&self, state: &State) -> State {
        state.canonical()
    }
}
