//! Whether one set of copies can be exchanged for another while the line runs.
//!
//! The line goes through *stages*. An even one has one set of copies, and an odd one is joint: it needs
//! a majority of the set before and of the set after. A copy hears of a stage only when a rule needs it
//! to, since to hear sooner would only make it refuse more. One that loses its disk falls back to the first.
//! An asker is only a stage, so any copy, even one that was removed long ago, may be behind it.

pub mod leases;
pub mod writes;

use crate::set::Set;
use crate::specification::require;

const COPIES: usize = 5;

/// The sets that the line goes through, each as the letters of its copies.
#[derive(Clone, Copy, Debug)]
pub struct Sets(pub &'static [&'static str]);

/// How the copies of the new set inherit. To let each go at its own pace would take too many states.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heirs {
    /// One after another.
    InTurn,
    /// A majority of them at once, who all hear the same answers.
    Together,
}

/// What keeps a change safe.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A joint stage needs a majority of the old set.
    JointNeedsOld,
    /// And one of the new set.
    JointNeedsNew,
    /// A copy's word does not count for an asker that has not heard of the latest change.
    NoWordForThePast,
    /// A joint stage ends only when most of the new set have inherited.
    MostInherit,
    /// An heir hears a majority of the old set.
    HeirHearsMost,
    /// And hears them at its own stage.
    HeirHearsItsStage,
    /// It starts again if one of them has seen a restart.
    HeirKeepsToOneRound,
    /// It then waits for a lease.
    HeirWaits,
    /// It takes what they promised as its own promise.
    HeirTakesPromises,
    /// It asks for promises only once its points have inherited.
    PointsComeFirst,
    /// A starting copy's witnesses are at its own stage.
    WitnessesShareTheStage,
    /// An asker that reaches a new stage asks again.
    AskAgain,
}

/// How far the line and each copy have come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Progress {
    decided: u8,
    stages: [u8; COPIES],
    /// The copies that have lost their disks, and not yet caught up.
    starting: Set,
    lost_disks: u8,
    /// Those that have said, in any life, that they have inherited in the decided stage.
    heirs: Set,
}

/// The rules that both planes share.
#[derive(Clone, Copy)]
struct Change {
    sets: Sets,
    heirs: Heirs,
    without: Option<Rule>,
}

impl Change {
    fn keeps(self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn last_stage(self) -> u8 {
        2 * (self.sets.0.len() as u8 - 1)
    }

    fn copies(self) -> usize {
        let last = self.sets.0.iter().flat_map(|set| set.bytes()).max().unwrap_or(b'a');
        usize::from(last - b'a') + 1
    }

    fn old(self, stage: u8) -> Set {
        self.sets.0[usize::from(stage / 2)].bytes().map(|name| usize::from(name - b'a')).collect()
    }

    fn new_set(self, stage: u8) -> Set {
        self.old(stage + 1)
    }

    fn is_voter(self, stage: u8, copy: usize) -> bool {
        self.old(stage).contains(copy) || self.new_set(stage).contains(copy)
    }

    fn is_majority(self, stage: u8, copies: Set) -> bool {
        let is_waived = |rule| is_joint(stage) && !self.keeps(rule);
        (is_waived(Rule::JointNeedsOld) || are_most(copies, self.old(stage)))
            && (is_waived(Rule::JointNeedsNew) || are_most(copies, self.new_set(stage)))
    }

    /// Whether an asker at `stage` may count this copy's word.
    fn answers(self, progress: &Progress, copy: usize, stage: u8) -> bool {
        let is_past = stage.div_ceil(2) < progress.stages[copy].div_ceil(2);
        self.is_voter(stage, copy)
            && !progress.starting.contains(copy)
            && !(is_past && self.keeps(Rule::NoWordForThePast))
    }

    fn decide(self, progress: &mut Progress) -> Option<()> {
        let stage = progress.decided;
        let may_end = match self.keeps(Rule::MostInherit) {
            true => are_most(progress.heirs, self.new_set(stage)),
            false => !progress.heirs.is_empty(),
        };
        require(stage < self.last_stage() && (!is_joint(stage) || may_end))?;
        (progress.decided, progress.heirs) = (stage + 1, Set::default());
        Some(())
    }

    /// Each group that may take a turn at inheriting, with each copy that it may hear.
    fn hearings(self) -> impl Iterator<Item = (Set, usize)> {
        let groups = Set::all_below(self.copies());
        groups.flat_map(move |heirs| (0..self.copies()).map(move |from| (heirs, from)))
    }

    fn may_inherit(self, progress: &Progress, heirs: Set) -> bool {
        let new = || self.new_set(progress.decided);
        let may = |it| {
            new().contains(it) && !progress.starting.contains(it) && !progress.heirs.contains(it)
        };
        is_joint(progress.decided)
            && heirs.len() == if self.heirs == Heirs::InTurn { 1 } else { new().len() / 2 + 1 }
            && heirs.iter().all(may)
    }

    fn let_heir_hear(self, progress: &mut Progress, heirs: Set, from: usize) -> Option<()> {
        let stage = progress.decided;
        require(self.may_inherit(progress, heirs))?;
        require(self.old(stage).contains(from) && !progress.starting.contains(from))?;
        heirs.iter().for_each(|heir| progress.stages[heir] = stage);
        if self.keeps(Rule::HeirHearsItsStage) {
            progress.stages[from] = stage;
        }
        Some(())
    }

    fn heir_has_heard_enough(self, progress: &Progress, heard: Set) -> bool {
        are_most(heard, self.old(progress.decided)) || !self.keeps(Rule::HeirHearsMost)
    }

    /// A starting copy catches up from these, at this stage.
    fn start(self, progress: &mut Progress, copy: usize, stage: u8, witnesses: Set) -> Option<()> {
        require(progress.starting.contains(copy) && stage <= progress.decided)?;
        let rest: Set = (0..COPIES).filter(|&other| !witnesses.contains(other)).collect();
        require(!are_most(rest, self.old(stage)) && !are_most(rest, self.new_set(stage)))?;
        for witness in witnesses.iter() {
            require(self.is_voter(stage, witness) && !progress.starting.contains(witness))?;
            if self.keeps(Rule::WitnessesShareTheStage) {
                require(std::mem::replace(&mut progress.stages[witness], stage) <= stage)?;
            }
        }
        progress.stages[copy] = stage;
        progress.starting.remove(copy);
        Some(())
    }
}

impl Progress {
    fn lose_disk(&mut self, copy: usize, most: u8) -> Option<()> {
        require(self.lost_disks < most && !self.starting.contains(copy))?;
        (self.stages[copy], self.lost_disks) = (0, self.lost_disks + 1);
        self.starting.insert(copy);
        Some(())
    }
}

fn is_joint(stage: u8) -> bool {
    stage % 2 == 1
}

fn are_most(copies: Set, of: Set) -> bool {
    2 * of.iter().filter(|&copy| copies.contains(copy)).count() > of.len()
}
