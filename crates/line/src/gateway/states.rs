//! Control's memory, which a gateway commits together with the outputs.
//!
//! See `journal/decisions/state-travels-with-the-command.md`.

use std::borrow::Cow;

use baton_control::{Carry, State};
use baton_model::{RevisionId, Stamp};

use crate::transfer::Snapshot;
use crate::{CachePatch, Computed, StateId};

/// A spare keeps so many states that its holder may yet patch.
const MOST_CACHED: usize = 8;

#[derive(Debug)]
pub(super) struct States {
    words: usize,
    revision: RevisionId,
    /// The current state's digest, if it has been carried from an earlier revision.
    pub carried: Option<u64>,
    /// The state of the last command that was obeyed in this life.
    current: Option<StateId>,
    /// That one last, and before it any other that a command may come as a patch to.
    kept: Vec<(StateId, State)>,
    most_kept: usize,
    /// The last snapshot from a holder. Until a command refers to it, it changes nothing.
    staged: Option<(StateId, State)>,
    /// Those that a pair's spare has been sent, oldest first.
    cached: Vec<(StateId, State)>,
    /// Whether the partner may have committed states since the current one.
    has_stood_down: bool,
}

impl States {
    /// A holder has at most `in_flight` steps that it has not heard of.
    pub fn new(words: usize, revision: RevisionId, in_flight: usize) -> Self {
        Self {
            words,
            revision,
            carried: None,
            current: None,
            kept: Vec::new(),
            most_kept: in_flight + 3,
            staged: None,
            cached: Vec::new(),
            has_stood_down: false,
        }
    }

    pub fn current(&self) -> Option<StateId> {
        self.current
    }

    /// Whether a command may bring a state that does not descend from any of ours.
    pub fn may_begin_anew(&self) -> bool {
        self.current.is_none() || self.has_stood_down
    }

    pub fn stand_down(&mut self) {
        self.has_stood_down = true;
    }

    pub fn newest_cached(&self) -> Option<StateId> {
        self.cached.last().map(|&(id, _)| id)
    }

    pub fn cache_snapshot(&mut self, snapshot: Snapshot) {
        self.cache(snapshot.id, self.unpack(&snapshot));
    }

    pub fn cache_patch(&mut self, CachePatch { id, base, patch }: CachePatch) {
        let state = self.get(base).and_then(|base| base.patched(&patch));
        self.cached.retain(|&(kept, _)| kept >= base || state.is_none());
        self.cache(id, state);
    }

    fn cache(&mut self, id: StateId, state: Option<State>) {
        let state = if Some(id) > self.newest_cached() { state } else { None };
        self.cached.extend(state.map(|state| (id, state)));
        self.cached.drain(..self.cached.len().saturating_sub(MOST_CACHED));
    }

    /// The steps before its own that a command would commit, if it descends from the current state.
    pub fn skipped<'a>(&self, id: StateId, computed: &'a Computed) -> Option<&'a [(u64, Stamp)]> {
        let is_current = |&(cycle, _): &(u64, Stamp)| self.current == Some(StateId { cycle, ..id });
        match computed.by_way_of.iter().position(is_current) {
            Some(at) => Some(&computed.by_way_of[at + 1..]),
            None if computed.origin.is_none() => {
                self.may_begin_anew().then_some(&computed.by_way_of)
            }
            None => (self.current == computed.origin).then_some(&computed.by_way_of),
        }
    }

    /// The state that a command brings, if that descends from the current one.
    pub fn next(&self, id: StateId, computed: &Computed) -> Option<State> {
        if self.skipped(id, computed).is_none() || computed.revision != self.revision {
            return None;
        }
        let base = match computed.base {
            Some(base) => Cow::Borrowed(self.get(base)?),
            None => Cow::Owned(self.blank()),
        };
        base.patched(&computed.patch)
    }

    /// No later command needs a state from before this one's base, unless that is a snapshot.
    pub fn commit(&mut self, id: StateId, state: State, base: Option<StateId>) {
        self.kept.splice(..0, self.staged.take_if(|&mut (staged, _)| Some(staged) == base));
        self.kept.splice(..0, self.cached.drain(..).filter(|&(cached, _)| Some(cached) == base));
        self.kept.retain(|&(kept, _)| Some(kept) >= base);
        self.kept.push((id, state));
        self.kept.drain(..self.kept.len().saturating_sub(self.most_kept));
        (self.current, self.has_stood_down, self.carried) = (Some(id), false, None);
    }

    pub fn stage(&mut self, snapshot: Snapshot) {
        self.staged = self.unpack(&snapshot).map(|state| (snapshot.id, state));
    }

    /// A state that we keep, for a holder that has none.
    pub fn snapshot(&self, id: StateId) -> Option<impl FnOnce() -> Snapshot> {
        let state = self.get(id)?;
        Some(move || Snapshot { id, revision: self.revision, patch: state.since(&self.blank()) })
    }

    /// Keeps only the current state, as the next revision has it.
    pub fn carry(&mut self, carry: &Carry, words: usize, revision: RevisionId) {
        let current = self.current.and_then(|id| Some((id, carry.apply(self.get(id)?))));
        self.carried = current.as_ref().map(|(_, state)| state.digest());
        (self.kept, self.staged, self.cached) = (Vec::from_iter(current), None, Vec::new());
        (self.words, self.revision) = (words, revision);
    }

    fn unpack(&self, snapshot: &Snapshot) -> Option<State> {
        if snapshot.revision == self.revision {
            self.blank().patched(&snapshot.patch)
        } else {
            None
        }
    }

    fn blank(&self) -> State {
        State::blank(self.words)
    }

    fn get(&self, id: StateId) -> Option<&State> {
        let mut all = self.kept.iter().chain(&self.staged).chain(&self.cached);
        Some(&all.find(|(kept, _)| *kept == id)?.1)
    }
}
