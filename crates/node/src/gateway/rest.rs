//! Which outputs a gateway knows not to have left on. An unconfirmed life writes none of those.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_devices::{DrivenDevice, Seen};
use baton_model::{Actuator, LocalTime, stands_safe};

use super::uncommanded::LastCycle;

/// Under one revision, by position.
#[derive(Default)]
pub struct Rest {
    seen: Vec<Seen>,
    /// When each was last ordered on.
    ordered_on: BTreeMap<usize, LocalTime>,
}

impl Rest {
    /// What an `earlier` list says of the addresses that are now `driven`.
    pub fn listed(
        actuators: &[Actuator],
        driven: &[DrivenDevice],
        earlier: &[DrivenDevice],
    ) -> Self {
        let listed = BTreeMap::from_iter(driven.iter().flat_map(|it| it.seen_in(earlier)));
        let seen = actuators.iter().map(|it| listed.get(&*it.name).copied().unwrap_or_default());
        Self { seen: seen.collect(), ..Self::default() }
    }

    /// The log is written before a move, and the list only beside it.
    pub fn correct_by(&mut self, cycle: &LastCycle, revision: u64, actuators: &[Actuator]) {
        for (at, actuator) in actuators.iter().enumerate() {
            let was_off = cycle.revision == revision
                && cycle.values.get(at).is_some_and(|&value| is_off(actuator, value))
                && !cycle.dosed_since.contains(&actuator.name);
            if !was_off {
                self.leave(at);
            }
        }
    }

    pub fn at_rest(&self) -> BTreeSet<usize> {
        (0..self.seen.len()).filter(|&at| self.seen[at] == Seen::AtRest).collect()
    }

    pub fn by_name(&self, actuators: &[Actuator]) -> BTreeMap<String, Seen> {
        actuators.iter().map(|it| it.name.clone()).zip(self.seen.iter().copied()).collect()
    }

    /// The actuators are about to be given these outputs. Says whether that is news for the disk.
    pub fn order(&mut self, now: LocalTime, actuators: &[Actuator], outputs: &[f32]) -> bool {
        let mut is_news = false;
        for position in (0..outputs.len()).filter(|&at| !is_off(&actuators[at], outputs[at])) {
            is_news |= self.leave(position);
            self.ordered_on.insert(position, now);
        }
        is_news
    }

    /// The same for where their devices have them. One is at rest only after it has been left off for `calm`, so that no
    /// write is on its way, and one that is often switched does not wear the disk.
    pub fn see(
        &mut self,
        (now, calm): (LocalTime, Option<Duration>),
        actuators: &[Actuator],
        found: impl Fn(usize) -> Option<f32>,
    ) -> bool {
        let mut is_news = false;
        for (at, seen) in self.seen.iter_mut().enumerate().filter(|it| *it.1 != Seen::AtRest) {
            let Some(found) = found(at) else { continue };
            let rests = is_off(&actuators[at], found)
                && calm.is_some_and(|calm| {
                    self.ordered_on.get(&at).is_none_or(|&then| now - then >= calm)
                });
            let new = if rests { Seen::AtRest } else { Seen::InUse };
            is_news |= std::mem::replace(seen, new) != new;
        }
        is_news
    }

    fn leave(&mut self, position: usize) -> bool {
        let was_at_rest = self.seen[position] == Seen::AtRest;
        if was_at_rest {
            self.seen[position] = Seen::InUse;
        }
        was_at_rest
    }
}

fn is_off(actuator: &Actuator, value: f32) -> bool {
    actuator.fallback().is_some_and(|safe| stands_safe(value, safe))
}
