//! A reseed may give up ids of actions that gateways have run. Until a gateway's own list has been read back,
//! an id that the log lacks may have been used there all the same.

use std::collections::BTreeSet;

use baton_model::ActionId;
use serde::{Deserialize, Serialize};

use super::recent::Recent;
use super::{MOST_ACTIONS, State};

/// A part of one gateway's list of ids.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UsedIds {
    /// The [gap](State::gap) after which the reading of the list began.
    pub reseed: u32,
    /// The ids.
    pub ids: Vec<ActionId>,
    /// The gateway's name, if this is its last part and the others have been saved.
    pub completes: Option<String>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Gap {
    /// The last reseed and its time, while ids that it gave up would still be remembered.
    reseed: Option<(u32, u64)>,
    /// The gateways whose lists have been read since.
    refilled: BTreeSet<String>,
    used: Recent<String, ()>,
}

impl Gap {
    pub fn open(&mut self, reseed: u32, time: u64) {
        self.reseed = Some((reseed, time));
        self.refilled.clear();
    }

    pub fn expire(&mut self, before: u64) {
        self.reseed.take_if(|&mut (_, time)| time < before);
        self.used.expire(before, 0);
    }
}

impl State {
    /// The number of the last reseed, while ids that it gave up may still be owed.
    pub fn gap(&self) -> Option<u32> {
        self.gap.reseed.map(|(number, _)| number)
    }

    /// Whether an id that the log lacks may have been used at the gateway of this name.
    pub fn has_gap(&self, gateway: &str) -> bool {
        self.gap().is_some() && !self.gap.refilled.contains(gateway)
    }

    /// Whether a gateway has known this id, though the log has lost its action.
    pub fn is_used(&self, id: &ActionId) -> bool {
        self.gap.used.get(&id.0).is_some()
    }

    /// Every such id, in order.
    pub fn used_ids(&self) -> impl Iterator<Item = &str> {
        self.gap.used.iter().map(|(id, ())| id.as_str())
    }

    /// Returns false if there is no room for them, and then there is none for the list's last part either.
    pub(super) fn refill(&mut self, UsedIds { reseed, ids, completes }: &UsedIds) -> bool {
        if self.gap.used.len() >= MOST_ACTIONS / 2 {
            return false;
        }
        for id in ids.iter().filter(|id| self.actions.get(&id.0).is_none()) {
            self.gap.used.insert(self.time, id.0.clone(), ());
        }
        if self.gap() == Some(*reseed) {
            self.gap.refilled.extend(completes.clone());
        }
        true
    }
}
