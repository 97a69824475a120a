//! The lease plane's side: one lease of a later epoch, and one at a time of an earlier, each at any stage.
//!
//! Time is only the order in which leases run out. There are no fences, which `lease` has, and no
//! gateways: any complete certificate is obeyed until its lease ends, as by one that has heard of nothing.

use super::{COPIES, Change, Heirs, Progress, Rule, Sets};
use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const EARLIER: usize = 0;
const LATER: usize = 1;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Leases {
    /// The sets that the line goes through.
    pub sets: Sets,
    /// How the new set inherits.
    pub heirs: Heirs,
    /// How many times a disk may be lost.
    pub lost_disks: u8,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// The next stage is chosen.
    Decide,
    /// An epoch's owner asks for a lease, and will count by this stage.
    Ask { epoch: usize, stage: u8 },
    /// A copy signs it, and hands over what it has granted to the earlier epoch.
    Sign { epoch: usize, copy: usize },
    /// A gateway obeys it.
    Drive { epoch: usize },
    /// It runs out.
    Expire { epoch: usize },
    /// An heir hears what a copy has promised.
    Recall { heirs: Set, from: usize },
    /// It has heard enough, and begins to wait.
    Wait,
    /// Its wait is over.
    Inherit,
    /// A copy loses its disk, and begins its silence.
    LoseDisk { copy: usize },
    /// After that, it recalls what was promised.
    Restart { copy: usize, stage: u8, witnesses: Set },
}

/// The copies, the leases, and the heirs whose turn it is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    progress: Progress,
    /// The copies that have promised the later epoch.
    promised: Set,
    /// Those that remember signing the earlier epoch's present lease.
    granted: Set,
    leases: [Option<Lease>; 2],
    /// Whether the later epoch's lease must wait for the earlier one's.
    is_held_back: bool,
    has_later_asked: bool,
    has_later_driven: bool,
    turn: Turn,
    /// No copy starts at a stage before this one, which is what `writes` shows.
    inherited: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Lease {
    stage: u8,
    votes: Set,
    /// The starting copies whose silence it will not outlast.
    silences: Set,
    is_awaited_by_heir: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Turn {
    heirs: Set,
    heard: Set,
    has_heard_of_later: bool,
    is_waiting: bool,
}

const THROUGH: &str = "the earlier epoch drives at the last stage";
const JOINT: &str = "the later epoch drives in a joint stage";
const MENDED: &str = "a copy that lost its disk votes again in a joint stage";

impl State {
    fn end_turn(&mut self) {
        self.turn = Turn::default();
        self.leases.iter_mut().flatten().for_each(|lease| lease.is_awaited_by_heir = false);
    }
}

impl Leases {
    fn change(&self) -> Change {
        Change { sets: self.sets, heirs: self.heirs, without: self.without }
    }

    fn sign(&self, state: &mut State, epoch: usize, copy: usize) -> Option<()> {
        let lease = state.leases[epoch].as_mut()?;
        require(self.change().answers(&state.progress, copy, lease.stage))?;
        require(!lease.votes.contains(copy) && (epoch == LATER || !state.promised.contains(copy)))?;
        require(!self.change().is_majority(lease.stage, lease.votes))?;
        lease.votes.insert(copy);
        if epoch == EARLIER {
            state.granted.insert(copy);
        } else {
            state.promised.insert(copy);
            state.is_held_back |= state.granted.contains(copy);
        }
        Some(())
    }

    fn drive(&self, state: &mut State, epoch: usize, seen: &mut Observer) -> Option<()> {
        let Lease { stage, votes, .. } = state.leases[epoch]?;
        require(self.change().is_majority(stage, votes))?;
        if epoch == EARLIER {
            seen.check(Guarantee::NoOverlap, !state.has_later_driven);
            seen.reach(THROUGH, stage == self.change().last_stage());
        } else {
            require(!state.is_held_back)?;
            (state.has_later_driven, state.leases[LATER]) = (true, None);
            seen.reach(JOINT, stage == 1);
        }
        Some(())
    }

    fn recall(&self, state: &mut State, heirs: Set, from: usize) -> Option<()> {
        self.change().let_heir_hear(&mut state.progress, heirs, from)?;
        let is_its_turn = state.turn.heirs == heirs || state.turn.heard.is_empty();
        require(is_its_turn && !state.turn.is_waiting)?;
        state.turn.heirs = heirs;
        state.turn.heard.insert(from);
        state.turn.has_heard_of_later |= state.promised.contains(from);
        if self.change().keeps(Rule::PointsComeFirst) {
            state.inherited = state.progress.decided;
        }
        Some(())
    }

    fn wait(&self, state: &mut State) -> Option<()> {
        let (change, Turn { heirs, heard, is_waiting, .. }) = (self.change(), state.turn);
        require(!is_waiting && change.may_inherit(&state.progress, heirs))?;
        require(change.heir_has_heard_enough(&state.progress, heard))?;
        (state.turn.is_waiting, state.turn.heard) = (true, Set::default());
        let leases = state.leases.iter_mut().flatten();
        leases.for_each(|lease| lease.is_awaited_by_heir = change.keeps(Rule::HeirWaits));
        Some(())
    }

    fn inherit(&self, state: &mut State) -> Option<()> {
        let Turn { heirs, has_heard_of_later, is_waiting, .. } = state.turn;
        require(is_waiting && state.leases.iter().flatten().all(|it| !it.is_awaited_by_heir))?;
        if has_heard_of_later && self.change().keeps(Rule::HeirTakesPromises) {
            heirs.iter().for_each(|heir| state.promised.insert(heir));
        }
        heirs.iter().for_each(|heir| state.progress.heirs.insert(heir));
        state.end_turn();
        Some(())
    }

    fn lose_disk(&self, state: &mut State, copy: usize) -> Option<()> {
        state.progress.lose_disk(copy, self.lost_disks)?;
        state.promised.remove(copy);
        state.granted.remove(copy);
        state.leases.iter_mut().flatten().for_each(|lease| lease.silences.insert(copy));
        if state.turn.heirs.contains(copy) {
            state.end_turn();
        }
        Some(())
    }

    fn restart(&self, state: &mut State, copy: usize, stage: u8, witnesses: Set) -> Option<()> {
        require(state.leases.iter().flatten().all(|lease| !lease.silences.contains(copy)))?;
        require(stage >= state.inherited)?;
        self.change().start(&mut state.progress, copy, stage, witnesses)?;
        if witnesses.iter().any(|witness| state.promised.contains(witness)) {
            state.promised.insert(copy);
        }
        Some(())
    }
}

impl Specification for Leases {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        assert!(self.change().copies() <= COPIES);
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        let (copies, stages) = (self.change().copies(), 0..=self.change().last_stage());
        let mut steps = vec![Step::Decide, Step::Wait, Step::Inherit];
        for epoch in [EARLIER, LATER] {
            steps.extend([Step::Drive { epoch }, Step::Expire { epoch }]);
            steps.extend(stages.clone().map(|stage| Step::Ask { epoch, stage }));
            steps.extend((0..copies).map(|copy| Step::Sign { epoch, copy }));
        }
        steps.extend(self.change().hearings().map(|(heirs, from)| Step::Recall { heirs, from }));
        for copy in 0..copies {
            steps.push(Step::LoseDisk { copy });
            for witnesses in Set::all_below(copies) {
                steps.extend(stages.clone().map(|stage| Step::Restart { copy, stage, witnesses }));
            }
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Decide => {
                self.change().decide(&mut state.progress)?;
                state.end_turn();
            }
            Step::Ask { epoch, stage } => {
                require(state.leases[epoch].is_none() && stage <= state.progress.decided)?;
                require(epoch == EARLIER || !std::mem::replace(&mut state.has_later_asked, true))?;
                state.leases[epoch] = Some(Lease { stage, ..Lease::default() });
            }
            Step::Sign { epoch, copy } => self.sign(state, epoch, copy)?,
            Step::Drive { epoch } => self.drive(state, epoch, seen)?,
            Step::Expire { epoch } => {
                state.leases[epoch].take()?;
                state.is_held_back = false;
                state.granted = if epoch == EARLIER { Set::default() } else { state.granted };
            }
            Step::Recall { heirs, from } => self.recall(state, heirs, from)?,
            Step::Wait => self.wait(state)?,
            Step::Inherit => self.inherit(state)?,
            Step::LoseDisk { copy } => self.lose_disk(state, copy)?,
            Step::Restart { copy, stage, witnesses } => {
                self.restart(state, copy, stage, witnesses)?;
                seen.reach(MENDED, stage == 1);
            }
        }
        Some(())
    }

    fn milestones(&self) -> Vec<&'static str> {
        [THROUGH, JOINT].into_iter().chain((self.lost_disks > 0).then_some(MENDED)).collect()
    }
}
