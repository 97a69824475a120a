//! The same log with a reader at one copy, whose values must never go back, whatever befalls that copy's disk.
//!
//! The copy may hear of any view's commits, from anybody, at any time. What a survivor shows apart from its values is
//! in [`overrides`](crate::overrides).

use super::{Entries, Log};
use crate::set::pairs;
use crate::specification::require;
use crate::{Guarantee, Observer, Specification};

const AGAIN: &str = "a copy whose disk went bad shows again what it had shown";

/// The bounds.
#[derive(Clone, Copy, Debug)]
pub struct Reads {
    /// The log's. A relaxed election may give up what was shown, so it must have none.
    pub log: Log,
    /// The copy that is read. Copy 0 leads at first.
    pub copy: usize,
    /// The rule to leave out.
    pub without: Option<Rule>,
}

/// What a copy may show.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Only committed entries.
    OnlyCommitted,
    /// Nothing until this life has joined a view that is open.
    ServingGate,
    /// And has applied all that this view began with.
    AppliesFirst,
}

/// What can happen.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the fields are named for what they are")]
pub enum Step {
    /// Anything that can in the log.
    Log(super::Step),
    /// The reader gets what so many of a view's entries add up to.
    Read { view: usize, length: u8 },
}

/// The whole line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    log: super::State,
    shown: Entries,
    /// Whether the copy's present life has shown that.
    is_in_memory: bool,
    /// Whether its disk has gone bad since.
    was_damaged: bool,
}

impl Reads {
    fn has(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn read(&self, state: &mut State, view: usize, length: u8, seen: &mut Observer) -> Option<()> {
        let (log, view) = (state.log, state.log.views[view]);
        let least = match log.opened_with(self.copy) {
            _ if state.is_in_memory => state.shown.length,
            Some(start) if self.has(Rule::AppliesFirst) => start,
            None if self.has(Rule::ServingGate) => return None,
            _ => 0,
        };
        let most = if self.has(Rule::OnlyCommitted) { view.committed? } else { view.log.length };
        require((least..=most).contains(&length))?;
        let shown = view.log.until(length);
        seen.check(Guarantee::ReadsNeverGoBack, shown.all().starts_with(state.shown.all()));
        seen.reach(AGAIN, state.was_damaged);
        *state = State { log, shown, is_in_memory: length > 0, was_damaged: false };
        Some(())
    }
}

impl Specification for Reads {
    type State = State;
    type Step = Step;

    fn start(&self) -> State {
        State { log: self.log.start(), ..State::default() }
    }

    fn steps(&self) -> Vec<Step> {
        let reads = pairs(super::VIEWS, super::ENTRIES + 1)
            .map(|(view, length)| Step::Read { view, length: length as u8 });
        self.log.steps().into_iter().map(Step::Log).chain(reads).collect()
    }

    fn take(&self, state: &mut State, step: Step, seen: &mut Observer) -> Option<()> {
        match step {
            Step::Read { view, length } => self.read(state, view, length, seen),
            Step::Log(step) => {
                self.log.take(&mut state.log, step, seen)?;
                let node = state.log.nodes[self.copy];
                state.is_in_memory &= node.is_running;
                state.was_damaged |= node.is_bad && state.shown.length > 0;
                Some(())
            }
        }
    }

    fn milestones(&self) -> Vec<&'static str> {
        [self.log.milestones(), vec![AGAIN]].concat()
    }
}
