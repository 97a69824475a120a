//! Keeps a saved value from readers until this copy's own disk has it.
//!
//! A copy that returns alone from a blackout drives on what its disk holds, and that must not be older than
//! what it has shown. Control and the other copies do not wait. Values appear in the order in which they
//! came, and all that wait for one save together, so no reader sees a part of a batch.

use std::collections::{BTreeMap, VecDeque};

use baton_model::LocalTime;

use crate::Version;
use crate::log::{Log, SaveNumber};
use crate::registers::Register;

/// One for the save in flight, and one for the next. A third means that the first one's has failed.
const MOST_GROUPS: usize = 2;

#[derive(Clone, Debug, Default)]
pub(super) struct Unsynced {
    groups: VecDeque<Group>,
    /// The registers have every write that was saved before this.
    current_at: LocalTime,
}

/// The points whose new values wait for one save.
#[derive(Clone, Debug)]
struct Group {
    save: SaveNumber,
    before: BTreeMap<Register, Before>,
    /// The earliest of their times.
    current_at: LocalTime,
}

/// What readers are still given of a point.
#[derive(Clone, Copy, Debug)]
pub(super) struct Before {
    pub version: Version,
    pub value: f64,
    pub unsaved: Option<f64>,
    /// When it was last known to be current.
    pub current_at: LocalTime,
}

impl Unsynced {
    pub fn note_current_at(&mut self, at: LocalTime) {
        self.current_at = at;
    }

    /// A point is about to leave this value, for one that `save` puts on our disk.
    pub fn hold_back(
        &mut self,
        log: &Log,
        save: SaveNumber,
        at: Register,
        (version, value): (Version, f64),
        unsaved: Option<f64>,
    ) {
        if !log.has_synced(save) && self.last_save() < Some(save) {
            self.begin_group(save);
        }
        let before = Before { version, value, unsaved, current_at: self.current_at };
        if let Some(group) = self.groups.back_mut() {
            group.before.entry(at).or_insert(before);
            group.current_at = group.current_at.min(self.current_at);
        }
    }

    fn begin_group(&mut self, save: SaveNumber) {
        if self.groups.len() == MOST_GROUPS
            && let Some(mut failed) = self.groups.pop_front()
        {
            // Its points now wait for the next save, and keep their oldest values until then.
            let next = &mut self.groups[0].before;
            next.iter().for_each(|(&at, &before)| _ = failed.before.entry(at).or_insert(before));
            *next = failed.before;
            self.groups[0].current_at = self.groups[0].current_at.min(failed.current_at);
        }
        self.groups.push_back(Group { save, before: BTreeMap::new(), current_at: self.current_at });
    }

    pub fn release_synced(&mut self, log: &Log) {
        while self.groups.pop_front_if(|group| log.has_synced(group.save)).is_some() {}
    }

    pub fn before(&self, at: Register) -> Option<Before> {
        self.groups.iter().find_map(|group| group.before.get(&at).copied())
    }

    /// When the oldest value that readers are still given was last known to be current.
    pub fn oldest(&self) -> Option<LocalTime> {
        self.groups.iter().map(|group| group.current_at).min()
    }

    /// The save after which readers have all that is here now, if they lack anything.
    pub fn last_save(&self) -> Option<SaveNumber> {
        self.groups.back().map(|group| group.save)
    }
}
