//! Survivors' writes: what their readers see, and where they stand in the order once they are merged.
//!
//! The log is given, and loses nothing. There is one point, and two copies that take tokens in turn. A majority may
//! save a write at any time, unknown to both, and a merge may arrive at any time, however often. A reader takes the newest
//! of `unsaved`, `value` and `last_known` after every step.
//!
//! No survivor has uncommitted entries or a gateway's state, none drops a write for want of a leader, and no two writes
//! have the same value.

use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const COPIES: usize = 2;
const WRITES: usize = 5;

const OVER_ANOTHER: &str = "a survivor's write replaces another survivor's";
const GIVES_WAY: &str = "one gives way to a saved write";
const AFTER_A_LOSER: &str = "one lands after a later one has given way";

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Merges {
    /// How many writes clients make, saved or not. At most 5.
    pub writes: u8,
    /// Whether a survivor's write must also stay above what its copy showed before it lost its disk. No design can do that.
    pub counts_lost_disks: bool,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What orders a survivor's write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A copy shows an entry only once its own disk has it.
    ShowOnlySynced,
    /// A survivor's write is on its disk before it counts.
    KeepOnDisk,
    /// It replaces every entry that the survivor had.
    FollowsItsLog,
    /// It gives way to a majority's later entry.
    YieldsToSaved,
    /// A merge ends every write that survivors took before it.
    LaterSerialWins,
    /// One that has given way is over for good.
    RefusalIsKept,
    /// So is an earlier one that would have given way then.
    RefusalEndsLosers,
    /// An earlier one that had seen the saved write is not.
    RefusalSparesWinners,
}

/// What can happen. Writes are numbered from 1 as they begin, and 0 is the file's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// A majority saves a write.
    Save,
    /// A copy takes one under a new token.
    WriteAlone { copy: usize },
    /// The log judges it.
    Merge { write: u8 },
    /// A copy applies the next entry.
    Learn { copy: usize },
    /// It restarts, with its disk or an empty one.
    Restart { copy: usize, loses_disk: bool },
}

/// The whole line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The point after so many entries.
    log: [Cell; WRITES + 1],
    length: u8,
    begun: u8,
    /// For each survivor's write, how many entries it replaces.
    replaces: [Option<u8>; WRITES + 1],
    nodes: [Node; COPIES],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Cell {
    write: u8,
    /// The entry that saved it.
    entry: u8,
    judged: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    applied: u8,
    unsaved: Set,
    /// What its reader got last. Only the checker knows this, and the next two.
    latest: u8,
    /// What it must not get again.
    passed: Set,
    /// What it got from disks that have since been lost.
    forgotten: Set,
}

impl Merges {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn begin(&self, state: &mut State) -> Option<u8> {
        state.begun += 1;
        Some(state.begun).filter(|&it| it <= self.writes)
    }

    fn merge(&self, state: &mut State, write: u8, seen: &mut Observer) -> Option<()> {
        let (mut cell, replaces) = (state.last(), state.replaces);
        require(replaces[usize::from(write)].is_some() && !cell.judged.contains(write))?;
        let is_merged = replaces[usize::from(cell.write)].is_some();
        let is_beaten = move |it: usize| !is_merged && replaces[it] < Some(cell.entry);
        let earlier = (0..write.into()).filter(|&it| replaces[it].is_some());
        if is_beaten(write.into()) && self.has(Rule::YieldsToSaved) {
            let ends = |&it: &usize| match is_beaten(it) {
                true => self.has(Rule::RefusalEndsLosers),
                false => !self.has(Rule::RefusalSparesWinners),
            };
            earlier.filter(ends).for_each(|it| cell.judged.insert(it));
            seen.reach(GIVES_WAY, true);
        } else {
            seen.reach(OVER_ANOTHER, is_merged);
            seen.reach(AFTER_A_LOSER, cell.judged.iter().any(|it| it > write.into()));
            let kept = cell.judged.iter().filter(|_| self.has(Rule::RefusalIsKept));
            let earlier = earlier.filter(|_| self.has(Rule::LaterSerialWins));
            cell = Cell { write, entry: state.length + 1, judged: kept.chain(earlier).collect() };
        }
        cell.judged.insert(write);
        state.append(cell, seen)
    }

    fn restart(&self, node: &mut Node, loses_disk: bool) {
        if loses_disk {
            let shown = node.forgotten.iter().chain(node.passed.iter()).chain([node.latest.into()]);
            let forgotten = shown.filter(|_| self.counts_lost_disks).collect();
            *node = Node { forgotten, ..Node::default() };
        }
        if !self.has(Rule::ShowOnlySynced) {
            node.applied = node.applied.saturating_sub(1);
        }
        if !self.has(Rule::KeepOnDisk) {
            node.unsaved = Set::default();
        }
    }
}

impl State {
    fn last(&self) -> Cell {
        self.log[usize::from(self.length)]
    }

    /// No write replaces one that began after it, and none is over while one that it had seen stands.
    fn append(&mut self, cell: Cell, seen: &mut Observer) -> Option<()> {
        let has_had_its_due =
            |it: usize| it <= cell.write.into() || self.replaces[it] < Some(cell.entry);
        seen.check(Guarantee::LaterWriteWins, cell.write >= self.last().write);
        seen.check(Guarantee::LaterWriteWins, cell.judged.iter().all(has_had_its_due));
        self.length += 1;
        *self.log.get_mut(usize::from(self.length))? = cell;
        Some(())
    }

    fn read(&mut self, seen: &mut Observer) {
        for node in &mut self.nodes {
            let cell = self.log[usize::from(node.applied)];
            node.unsaved = node.unsaved.iter().filter(|&it| !cell.judged.contains(it)).collect();
            let latest = node.unsaved.iter().last().map_or(cell.write, |it| it as u8);
            if latest != node.latest {
                seen.check(Guarantee::ReadsNeverGoBack, !node.passed.contains(latest));
                node.passed.insert(std::mem::replace(&mut node.latest, latest));
            }
        }
    }
}

impl Specification for Merges {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        assert!(usize::from(self.writes) <= WRITES);
        State::default()
    }

    fn steps(&self) -> Vec<Step> {
        let mut steps = vec![Step::Save];
        steps.extend((1..=self.writes).map(|write| Step::Merge { write }));
        for copy in 0..COPIES {
            steps.extend([Step::WriteAlone { copy }, Step::Learn { copy }]);
            steps.extend([false, true].map(|loses_disk| Step::Restart { copy, loses_disk }));
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Save => {
                let write = self.begin(state)?;
                state.append(Cell { write, entry: state.length + 1, ..state.last() }, seen)?;
            }
            Step::WriteAlone { copy } => {
                let (write, node) = (self.begin(state)?, &mut state.nodes[copy]);
                let replaces = if self.has(Rule::FollowsItsLog) { node.applied } else { 0 };
                state.replaces[usize::from(write)] = Some(replaces);
                node.unsaved.insert(write);
                node.forgotten.iter().for_each(|it| node.passed.insert(it));
            }
            Step::Merge { write } => self.merge(state, write, seen)?,
            Step::Learn { copy } => {
                state.nodes[copy].applied = state.length.min(state.nodes[copy].applied + 1);
            }
            Step::Restart { copy, loses_disk } => self.restart(&mut state.nodes[copy], loses_disk),
        }
        state.read(seen);
        Some(())
    }

    fn canonical(&self, state: &State) -> State {
        let mut state = *state;
        state.nodes.sort_unstable();
        state
    }

    fn milestones(&self) -> Vec<&'static str> {
        vec![OVER_ANOTHER, GIVES_WAY, AFTER_A_LOSER]
    }
}
