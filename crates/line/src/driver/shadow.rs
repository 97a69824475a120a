//! Each copy's own state of one gateway's blocks. It takes every step that the gateway has committed.

use std::collections::BTreeMap;

use baton_control::Section;

use super::lineage::Named;
use crate::transfer::Snapshot;
use crate::{Message, StateId, Taken};

/// As many as a gateway keeps.
const MOST_WAITING: usize = 50;

#[derive(Debug)]
pub(super) struct Shadow {
    pub named: Named,
    /// Steps that have come before their parents.
    waiting: BTreeMap<StateId, Taken>,
}

impl Shadow {
    pub fn new(section: &Section) -> Self {
        let named = Named { id: None, state: section.blank().into(), made_at: None };
        Self { named, waiting: BTreeMap::new() }
    }

    pub fn handle_steps(&mut self, section: &Section, steps: Vec<Taken>) {
        self.waiting.extend(steps.into_iter().map(|taken| (taken.id, taken)));
        while self.waiting.len() > MOST_WAITING {
            self.waiting.pop_first();
        }
        self.run(section);
    }

    pub fn handle_snapshot(&mut self, section: &Section, Snapshot { id, patch, .. }: Snapshot) {
        if let Some(state) = section.blank().patched(&patch) {
            self.adopt(Named { id: Some(id), state: state.into(), made_at: None });
            self.run(section);
        }
    }

    /// Takes a committed state, if it is later than ours.
    pub fn adopt(&mut self, named: Named) {
        if named.id > self.named.id {
            self.named = Named { made_at: None, ..named };
        }
    }

    /// What to ask of a gateway that has committed this state, if we are behind it.
    pub fn want(&self, current: StateId) -> Option<Message> {
        let first_gap = self.waiting.values().next().and_then(|taken| taken.parent);
        let last_gap = Some(current).filter(|id| !self.waiting.contains_key(id));
        let up_to = last_gap.or(first_gap).filter(|_| Some(current) > self.named.id)?;
        Some(Message::Want(self.named.id, up_to))
    }

    /// A state that differs from the holder's is given up, and another copy's is fetched.
    fn run(&mut self, section: &Section) {
        while let Some(entry) = self.waiting.first_entry() {
            let Taken { id, parent, .. } = *entry.get();
            if Some(id) <= self.named.id {
                entry.remove();
                continue;
            }
            let state = match parent {
                None => section.step(&section.blank(), &entry.get().step).state,
                _ if parent == self.named.id => {
                    section.step(&self.named.state, &entry.get().step).state
                }
                _ => return,
            };
            if state.hash() != entry.remove().hash {
                return *self = Self::new(section);
            }
            self.named = Named { id: Some(id), state: state.into(), made_at: None };
        }
    }
}
