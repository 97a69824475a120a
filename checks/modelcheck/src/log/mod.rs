//! The ordered log: no committed entry is lost, though a minority of the disks come back empty or old.
//!
//! There are no clocks and no list of messages. A copy may take any part of any view's log at any later time, and an
//! acknowledgement counts for ever. That covers loss, delay, repeats, detours and pauses. Elections go answer by answer.
//! A copy answers from its memory, and its disk follows at any later time.

mod branches;
pub mod reads;
mod strides;
mod symmetry;

pub use self::branches::Trust;
pub use self::strides::Strides;
use crate::set::Set;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

pub(crate) const COPIES: usize = 5;
/// The first is open from the start, with every copy in it.
const VIEWS: usize = 4;
const ENTRIES: usize = 5;

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Log {
    /// 3 to 5.
    pub copies: usize,
    /// 1 to 3.
    pub elections: usize,
    /// How many entries clients may have appended.
    pub writes: u8,
    /// How many restarts there may be.
    pub restarts: u8,
    /// How many changes of the in-sync set may begin.
    pub changes: u8,
    /// The copies that vote at first, and those that one of the changes may put in their place. Otherwise all do.
    pub voters: Option<[&'static [u8]; 2]>,
    /// How many of the elections may be relaxed.
    pub branches: u8,
    /// What those take on trust.
    pub trust: Trust,
    /// Whether every copy syncs in the step that changes it, which makes room for the other bounds.
    pub syncs_at_once: bool,
    /// Whether a restarted copy vouches on a note in its machine's memory. Baton's do not.
    pub notes: Notes,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// A note of each save, made in memory-backed storage before it is acknowledged, and gone after a reboot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Notes {
    /// None counts.
    Ignored,
    /// A copy vouches if its note matches its disk, and no note ever goes back.
    Faithful,
    /// The same, but the note may be as old as the disk: the copy has run on another machine meanwhile, or its own
    /// has gone back to a snapshot with memory.
    AsOldAsTheDisk,
}

/// What keeps a committed entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Restarted voters vouch only beyond the number that may have old images. Raft trusts them all.
    DoubtRestartedDisks,
    /// A life joins its first view only if that view's election knew of it.
    JoinOnlyIfNamed,
    /// Voters count together only if each has answered since the others promised.
    OneMoment,

    /// A copy joins a view only with all that the view began with.
    JoinWithWholeLog,
    /// The latest joined view decides which log is best, and only then its length.
    LatestViewFirst,
    /// Only a view's leader counts its acknowledgements, and only until it ends that view.
    OnlyTheLeaderCounts,
    /// The in-sync set changes through a stage in which both sets count.
    JointStage,
    /// Only a voter that has not restarted can say that it never had an entry.
    OnlyTheRunningDeny,
    /// A reseed's is above every branch from before its token, even one that no voter remembers.
    ReseedOutranks,
    /// A reseed drops nothing on an old leader's word, since it may have lost all trace of a later commit.
    ReseedIgnoresEndings,
}

/// What a copy finds when it restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Found {
    /// What it had synced.
    Synced,
    /// Nothing, and it knows.
    Empty,
    /// An image from when it had so much of that view's log, with no sign of it.
    Old { view: usize, length: u8 },
}

/// What can happen. Copies and views are numbered from 0, views in the order in which they were stood for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// A copy stands for a number that is so far above its promise.
    Stand { copy: usize, leap: u8 },
    /// A copy stands in a relaxed election.
    Branch { copy: usize },
    /// A voter promises, or says that it still does.
    Answer { view: usize, voter: usize },
    /// A candidate goes on from the best log of these voters and itself, less what that log's leader has dropped if it hears of that.
    Win { view: usize, voters: Set, hears_of_ending: bool },
    /// A leader appends a write.
    Write { view: usize },
    /// A leader begins to change the in-sync set to this, or ends the change.
    Change { view: usize, to: Set },
    /// A leader begins to change to the next voters, with these in sync.
    Move { view: usize, to: Set },
    /// A copy takes so much of a view's log into its memory, and joins the view if it has not.
    Take { copy: usize, view: usize, length: u8 },
    /// A copy syncs, and acknowledges.
    Sync { copy: usize },
    /// A leader counts the acknowledgements.
    Count { view: usize },
    /// A copy restarts.
    Restart { copy: usize, found: Found },
}

/// An entry, named by the view that appended it, with the in-sync sets as of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entry {
    view: u8,
    sets: [Side; 2],
}

/// Some voters, and those of them that are in sync.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Side {
    voters: Set,
    in_sync: Set,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Entries {
    entries: [Entry; ENTRIES],
    length: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Label {
    promised: u8,
    joined: u8,
    length: u8,
    is_lost: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    memory: Label,
    disk: Label,
    /// Whether this life has joined a view.
    is_running: bool,
    /// Whether it started with a note that matches its disk.
    is_noted: bool,
    /// The views whose elections know of this life.
    named_by: Set,
    /// Whether its disk is empty or old. Only the checker knows.
    is_bad: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Ballot {
    label: Label,
    is_running: bool,
    is_noted: bool,
    is_synced: bool,
    /// The voters that had promised when it last answered.
    after: Set,
    is_alive: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct View {
    number: u8,
    trust: Trust,
    /// The last [break](branches) that its log comes from. Until it is won, the one that it must come from.
    descent: u8,
    /// Its candidate or leader, until that restarts or promises another.
    owner: Option<u8>,
    ballots: [Option<Ballot>; COPIES],
    /// The length that it began with, once it is won.
    start: Option<u8>,
    log: Entries,
    acknowledged: [Option<u8>; COPIES],
    committed: Option<u8>,
}

/// The whole line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    nodes: [Node; COPIES],
    views: [View; VIEWS],
    stood: u8,
    branches: u8,
    writes: u8,
    restarts: u8,
    changes: u8,
}

impl State {
    /// The most entries that any leader has committed.
    pub(crate) fn committed(&self) -> u8 {
        self.views.iter().filter_map(|it| it.committed).max().unwrap_or(0)
    }

    /// The most that any has had.
    pub(crate) fn appended(&self) -> u8 {
        self.views.iter().map(|it| it.log.length).max().unwrap_or(0)
    }

    /// How many the view began with that this life of a copy has joined, if that is open.
    pub(crate) fn opened_with(&self, copy: usize) -> Option<u8> {
        let node = Some(self.nodes[copy]).filter(|it| it.is_running)?;
        let view = &self.views[usize::from(node.memory.joined)];
        view.committed.and(view.start)
    }

    /// How many are on a copy's disk, unless that is empty or old.
    pub(crate) fn on_sound_disk(&self, copy: usize) -> Option<u8> {
        Some(self.nodes[copy]).filter(|it| !it.is_bad).map(|it| it.disk.length)
    }
}

impl Entries {
    fn until(mut self, length: u8) -> Self {
        self.entries[usize::from(length)..].fill(Entry::default());
        Self { length, ..self }
    }

    fn all(&self) -> &[Entry] {
        &self.entries[..self.length.into()]
    }
}

impl Log {
    /// Three copies, and nothing that is out of the way.
    pub const BASE: Self = Self {
        copies: 3,
        elections: 2,
        writes: 1,
        restarts: 1,
        changes: 0,
        branches: 0,
        trust: Trust::Strict,
        voters: None,
        syncs_at_once: true,
        notes: Notes::Ignored,
        without: None,
    };

    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// The first voters, and the next.
    pub(crate) fn voters(&self) -> [Set; 2] {
        self.voters.map_or([(0..self.copies).collect(); 2], |it| it.map(Set::of))
    }

    /// Whether the entry that leaves the next voters to themselves is committed.
    pub(crate) fn has_moved(&self, state: &State) -> bool {
        let committed = state.views.iter().filter_map(|it| Some(it.log.until(it.committed?)));
        committed.map(|log| self.sets(&log)[0].voters).any(|it| it == self.voters()[1])
    }

    pub(crate) fn majority(&self) -> usize {
        self.copies / 2 + 1
    }

    fn sets(&self, log: &Entries) -> [Side; 2] {
        let everyone = Side { voters: self.voters()[0], in_sync: self.voters()[0] };
        let [old, new] = log.all().last().map_or([everyone; 2], |it| it.sets);
        [if self.has(Rule::JointStage) { old } else { new }, new]
    }

    /// A leader that promises another view ends its own, and drops what it has not committed.
    fn promise(&self, state: &mut State, copy: usize, number: u8) {
        for view in state.views.iter_mut().filter(|it| it.owner == Some(copy as u8)) {
            (view.owner, view.ballots) = (None, [None; COPIES]);
            let length = &mut state.nodes[copy].memory.length;
            *length = self.ending(view).unwrap_or(*length);
        }
        state.nodes[copy].memory.promised = number;
    }

    /// Where its leader says that an open view ended. A change of the set is never dropped.
    fn ending(&self, view: &View) -> Option<u8> {
        let committed = view.committed.filter(|_| view.owner.is_none())?;
        let changes = |&length: &u8| {
            self.sets(&view.log.until(length)) != self.sets(&view.log.until(length - 1))
        };
        Some((committed + 1..=view.log.length).rfind(changes).unwrap_or(committed))
    }

    fn stand(&self, state: &mut State, copy: usize, number: u8, trust: Trust) -> Option<()> {
        require(usize::from(state.stood) < self.elections)?;
        state.stood += 1;
        let (view, descent) = (usize::from(state.stood), state.last_break());
        self.promise(state, copy, number);
        state.views[view] =
            View { number, trust, descent, owner: Some(copy as u8), ..View::default() };
        for it in state.nodes[..self.copies].iter_mut().filter(|it| !it.is_running) {
            it.named_by.insert(view);
        }
        self.sync_if_at_once(state, copy);
        Some(())
    }

    fn ballot_of(&self, node: &Node, after: Set) -> Ballot {
        let is_synced = node.disk.promised == node.memory.promised;
        let Node { memory: label, is_running, is_noted, .. } = *node;
        Ballot { label, is_running, is_noted, is_synced, after, is_alive: true }
    }

    fn answer(&self, state: &mut State, view: usize, voter: usize) -> Option<()> {
        let View { number, owner, start, ballots, .. } = state.views[view];
        require(owner? != voter as u8 && start.is_none())?;
        let known =
            ballots[voter].filter(|it| it.is_alive && state.nodes[voter].memory.promised == number);
        if known.is_none() {
            require(state.nodes[voter].memory.promised < number)?;
            self.promise(state, voter, number);
            self.sync_if_at_once(state, voter);
            for it in state.views[view].ballots.iter_mut().flatten() {
                it.after.remove(voter);
            }
        }
        let others = (0..self.copies).filter(|&it| it != voter && ballots[it].is_some()).collect();
        let fresh = self.ballot_of(&state.nodes[voter], others);
        state.views[view].ballots[voter] =
            Some(Ballot { label: known.unwrap_or(fresh).label, ..fresh });
        Some(())
    }

    fn win(
        &self,
        state: &mut State,
        view: usize,
        voters: Set,
        hears_of_ending: bool,
        seen: &mut Observer,
    ) -> Option<()> {
        let View { owner, start, trust, mut ballots, .. } = state.views[view];
        let me = usize::from(owner.filter(|_| start.is_none())?);
        require(voters.iter().all(|it| ballots[it].is_some()))?;
        let overlap = |a: usize| {
            voters.iter().all(|b| a == b || ballots[a].is_some_and(|it| it.after.contains(b)))
        };
        require(voters.iter().all(overlap) || !self.has(Rule::OneMoment))?;
        for it in (0..COPIES).filter(|&it| !voters.contains(it)) {
            ballots[it] = None;
        }
        ballots[me] = Some(self.ballot_of(&state.nodes[me], Set::default()));
        let rank = |it: &Label| {
            let number = state.views[usize::from(it.joined)].number;
            (
                if self.has(Rule::LatestViewFirst) { 0 } else { it.length },
                number,
                it.length,
                !it.is_lost,
            )
        };
        let best = ballots.iter().flatten().map(|it| it.label).max_by_key(rank)?;
        let source = state.views[usize::from(best.joined)];
        require(
            self.in_sync(state, best.joined.into(), best.length)
                .into_iter()
                .all(|set| self.can_elect(set, &ballots, trust)),
        )?;
        let length = if hears_of_ending {
            require(trust != Trust::Reseed || !self.has(Rule::ReseedIgnoresEndings))?;
            self.ending(&source).filter(|&it| it < best.length)?
        } else {
            self.undenied(state, view, me, best)
        };
        seen.reach("an uncommitted entry is dropped", hears_of_ending);
        seen.reach(
            "a bad disk's copy votes",
            voters.iter().chain([me]).any(|it| state.nodes[it].is_bad),
        );
        for voter in
            voters.iter().filter(|&it| ballots[it].is_some_and(|it| it.is_alive && !it.is_running))
        {
            state.nodes[voter].named_by.insert(view);
        }
        let log = source.log.until(length);
        state.views[view] =
            View { start: Some(length), log, ballots: [None; COPIES], ..state.views[view] };
        Self::trace_descent(state, view, best, seen);
        self.join(state, me, view, length);
        Some(())
    }

    /// How much of the best log is left, without what enough running voters lack.
    fn undenied(&self, state: &State, view: usize, me: usize, best: Label) -> u8 {
        let mut ballots = state.views[view].ballots;
        let sets_at = |length| self.in_sync(state, best.joined.into(), length);
        ballots[me] = Some(self.ballot_of(&state.nodes[me], Set::default()));
        let [old, new] = sets_at(best.length);
        let can_deny = |it: &Ballot| {
            (it.is_running || !self.has(Rule::OnlyTheRunningDeny))
                && it.label.joined == best.joined
                && sets_at(it.label.length) == [new, new]
        };
        let mut lengths = Vec::from_iter(
            new.in_sync
                .iter()
                .filter_map(|it| ballots[it])
                .filter(can_deny)
                .map(|it| it.label.length),
        );
        lengths.sort_unstable();
        lengths
            .get(new.in_sync.len() - new.voters.majority())
            .filter(|_| old == new)
            .map_or(best.length, |&it| it.min(best.length))
    }

    fn can_elect(&self, side: Side, ballots: &[Option<Ballot>; COPIES], trust: Trust) -> bool {
        let is_synced = |it: &Ballot| it.is_synced;
        let (set, quorum) = (side.in_sync, side.voters.majority());
        let lost =
            side.voters.iter().filter_map(|it| ballots[it]).filter(|it| it.label.is_lost).count();
        let images = if trust == Trust::Strict && self.has(Rule::DoubtRestartedDisks) {
            minority(side.voters).saturating_sub(lost)
        } else {
            0
        };
        let voters = set.iter().filter_map(|it| ballots[it]);
        let is_sure = |it: &Ballot| it.is_running || it.is_noted;
        let running = voters.clone().filter(is_sure).count();
        let restarted = voters.clone().filter(|it| !is_sure(it) && !it.label.is_lost).count();
        let vouching = running + restarted.saturating_sub(images);
        voters.filter(is_synced).count() >= quorum
            && (trust == Trust::Reseed || set.len() - vouching < quorum)
    }

    fn join(&self, state: &mut State, copy: usize, view: usize, length: u8) {
        let (node, promised) = (&mut state.nodes[copy], state.views[view].number);
        node.memory = Label { promised, joined: view as u8, length, is_lost: false };
        (node.is_running, node.named_by) = (true, Set::default());
        self.sync_if_at_once(state, copy);
    }

    fn append(&self, state: &mut State, view: usize, sets: [Side; 2]) -> Option<()> {
        let View { owner, committed, log, .. } = &mut state.views[view];
        let leader = usize::from(committed.and(*owner)?);
        *log.entries.get_mut(usize::from(log.length))? = Entry { view: view as u8, sets };
        log.length += 1;
        state.nodes[leader].memory.length = log.length;
        self.sync_if_at_once(state, leader);
        Some(())
    }

    /// Each of its two entries waits until the one before is committed.
    fn change(&self, state: &mut State, view: usize, to: Set, moves: bool) -> Option<()> {
        let View { log, committed, .. } = state.views[view];
        let [old, new] = self.in_sync(state, view, log.length);
        let to = Side { voters: if moves { self.voters()[1] } else { new.voters }, in_sync: to };
        require(
            to.in_sync.within(to.voters) == to.in_sync && to.in_sync.len() >= to.voters.majority(),
        )?;
        require(self.in_sync(state, view, committed?) == [old, new])?;
        if old != new {
            require(to == new)?;
            return self.append(state, view, [new, new]);
        }
        require(to != old && state.changes < self.changes)?;
        state.changes += 1;
        self.append(state, view, [old, to])
    }

    fn take_log(&self, state: &mut State, copy: usize, view: usize, length: u8) -> Option<()> {
        let (node, View { number, start, log, owner, .. }) = (state.nodes[copy], state.views[view]);
        let least = if self.has(Rule::JoinWithWholeLog) { start? } else { start.and(Some(0))? };
        require(
            number >= node.memory.promised
                && (least..=log.length).contains(&length)
                && owner != Some(copy as u8),
        )?;
        require(
            node.is_running || node.named_by.contains(view) || !self.has(Rule::JoinOnlyIfNamed),
        )?;
        require(
            !node.is_running
                || usize::from(node.memory.joined) != view
                || length > node.memory.length,
        )?;
        self.promise(state, copy, number);
        self.join(state, copy, view, length);
        Some(())
    }

    /// Has every copy that can take all of a view's log, and then counts.
    pub(crate) fn spread(&self, state: &mut State, view: usize, seen: &mut Observer) -> Option<()> {
        for copy in 0..self.copies {
            self.take_log(state, copy, view, state.views[view].log.length);
        }
        self.count(state, view, seen)
    }

    fn sync_if_at_once(&self, state: &mut State, copy: usize) {
        if self.syncs_at_once {
            Self::sync(state, copy);
        }
    }

    fn sync(state: &mut State, copy: usize) {
        let node = &mut state.nodes[copy];
        let view = &mut state.views[usize::from(node.memory.joined)];
        (node.disk, node.is_bad) = (node.memory, node.is_bad && !node.is_running);
        if node.is_running && node.memory.promised == view.number {
            view.acknowledged[copy] = view.acknowledged[copy].max(Some(node.memory.length));
        }
    }

    fn count(&self, state: &mut State, view: usize, seen: &mut Observer) -> Option<()> {
        let it = state.views[view];
        require(it.owner.is_some() || !self.has(Rule::OnlyTheLeaderCounts))?;
        let has_quorum = |length: u8, side: Side| {
            side.in_sync.iter().filter(|&copy| it.acknowledged[copy] >= Some(length)).count()
                >= side.voters.majority()
        };
        let sets = self.in_sync(state, view, it.log.length);
        let is_committed = |&length: &u8| sets.into_iter().all(|set| has_quorum(length, set));
        let least = if self.has(Rule::JoinWithWholeLog) { it.start? } else { 0 };
        let length = (least..=it.log.length).rfind(is_committed)?.max(it.start?);
        state.views[view].committed = it.committed.max(Some(length));
        let committed =
            |view: &View| Some((view.number, view.log.until(view.committed?), view.descent));
        for (earlier, later) in state
            .views
            .iter()
            .filter_map(committed)
            .flat_map(|a| state.views.iter().filter_map(committed).map(move |b| (a, b)))
        {
            seen.check(
                Guarantee::SavedIsNeverLost,
                earlier.0 > later.0
                    || earlier.2 != later.2
                    || later.1.all().starts_with(earlier.1.all()),
            );
        }
        seen.reach(branches::OPENS, it.trust != Trust::Strict && it.start < Some(length));
        seen.reach("the last view opens", view == self.elections);
        seen.reach(
            "a smaller set opens a view",
            view > 0 && self.sets(&it.log)[0].in_sync.len() < self.copies,
        );
        seen.reach(
            "the next voters open a view",
            view > 0 && self.sets(&it.log.until(it.start?))[0].voters != self.voters()[0],
        );
        Some(())
    }

    fn restart(&self, state: &mut State, copy: usize, found: Found) -> Option<()> {
        require(state.restarts < self.restarts)?;
        state.restarts += 1;
        let node = state.nodes[copy];
        let bad: Set =
            (0..self.copies).filter(|&it| it == copy || state.nodes[it].is_bad).collect();
        let is_bearable = |voters: Set| bad.within(voters).len() <= minority(voters);
        let is_lost = !self.voters().into_iter().all(is_bearable);
        require(found == Found::Synced || !is_lost || self.may_lose_most(state))?;
        let disk = match found {
            Found::Synced => node.disk,
            Found::Empty => Label { is_lost: true, ..Label::default() },
            Found::Old { view, length } => {
                let View { number, start, acknowledged, .. } = state.views[view];
                require((start?..=acknowledged[copy]?).contains(&length))?;
                Label { promised: number, joined: view as u8, length, is_lost }
            }
        };
        let is_bad = node.is_bad || found != Found::Synced;
        let is_noted = match self.notes {
            Notes::Ignored => false,
            Notes::Faithful => !is_bad,
            Notes::AsOldAsTheDisk => !disk.is_lost,
        };
        state.nodes[copy] = Node { memory: disk, disk, is_bad, is_noted, ..Node::default() };
        for view in &mut state.views {
            for it in view.ballots[copy].iter_mut() {
                it.is_alive = false;
            }
            if view.owner.take_if(|owner| usize::from(*owner) == copy).is_some() {
                view.ballots = [None; COPIES];
            }
        }
        Some(())
    }
}

fn minority(voters: Set) -> usize {
    voters.len() - voters.majority()
}

impl Specification for Log {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        let mut state = State::default();
        state.views[0] =
            View { owner: Some(0), start: Some(0), committed: Some(0), ..View::default() };
        for copy in 0..self.copies {
            state.nodes[copy].is_running = true;
            state.views[0].acknowledged[copy] = Some(0);
        }
        state
    }

    fn steps(&self) -> Vec<Step> {
        let (copies, views) = (0..self.copies, 0..=self.elections);
        let lengths = 0..=(self.writes + 2 * self.changes).min(ENTRIES as u8);
        let mut steps = Vec::new();
        for copy in copies.clone() {
            steps.extend((1..=self.elections as u8).map(|leap| Step::Stand { copy, leap }));
            steps.extend([Found::Synced, Found::Empty].map(|found| Step::Restart { copy, found }));
            steps.extend((self.branches > 0).then_some(Step::Branch { copy }));
            steps.push(Step::Sync { copy });
            for view in views.clone() {
                steps.push(Step::Answer { view, voter: copy });
                steps.extend(lengths.clone().map(|length| Step::Take { copy, view, length }));
                steps.extend(
                    lengths
                        .clone()
                        .map(|length| Step::Restart { copy, found: Found::Old { view, length } }),
                );
            }
        }
        for view in views {
            steps.extend([Step::Write { view }, Step::Count { view }]);
            for set in Set::all_below(self.copies)
                .filter(|it| self.voters().iter().any(|all| it.len() + 1 >= all.majority()))
            {
                steps.extend(self.voters.map(|_| Step::Move { view, to: set }));
                steps.extend((self.changes > 0).then_some(Step::Change { view, to: set }));
                let wins = [false, true].map(|hears_of_ending| Step::Win {
                    view,
                    voters: set,
                    hears_of_ending,
                });
                steps.extend(wins.into_iter().filter(|_| view > 0 && set.len() < self.copies));
            }
        }
        steps
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Stand { copy, leap } => {
                self.stand(state, copy, state.nodes[copy].memory.promised + leap, Trust::Strict)
            }
            Step::Branch { copy } => {
                let above = self.branch_off(state, copy)?;
                self.stand(state, copy, above + 1, self.trust)
            }
            Step::Answer { view, voter } => self.answer(state, view, voter),
            Step::Win { view, voters, hears_of_ending } => {
                self.win(state, view, voters, hears_of_ending, seen)
            }
            Step::Write { view } => {
                require(state.writes < self.writes)?;
                state.writes += 1;
                self.append(state, view, self.in_sync(state, view, state.views[view].log.length))
            }
            Step::Change { view, to } => self.change(state, view, to, false),
            Step::Move { view, to } => self.change(state, view, to, true),
            Step::Take { copy, view, length } => self.take_log(state, copy, view, length),
            Step::Sync { copy } => require(!self.syncs_at_once).map(|()| Self::sync(state, copy)),
            Step::Count { view } => self.count(state, view, seen),
            Step::Restart { copy, found } => self.restart(state, copy, found),
        }
    }

    fn canonical(&self, state: &State) -> State {
        if self.voters.is_some() { *state } else { state.with_copies_sorted(self.copies) }
    }

    fn milestones(&self) -> Vec<&'static str> {
        let all = [
            ("the last view opens", true),
            ("an uncommitted entry is dropped", self.writes > 0),
            ("a bad disk's copy votes", self.restarts > 0),
            ("a smaller set opens a view", self.changes > 0),
            ("the next voters open a view", self.voters.is_some()),
            (branches::OPENS, self.branches > 0 && self.writes > 0),
            (branches::GIVES_UP, self.branches > 0 && self.writes > 0),
        ];
        all.into_iter().filter(|it| it.1).map(|it| it.0).collect()
    }
}
