//! The keys of the last saved stops that a section has passed.
//!
//! A holder that is cut off from the log lacks their entries. It knows a repeat by these, and so undoes no later start.

use baton_model::KeyId;

use crate::State;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// All of them add about a datagram to the state that a successor must fetch.
const MOST_KEPT: usize = 64;

#[derive(Debug)]
pub struct StopKeys(Box<[Place]>);

#[derive(Clone, Copy, Debug)]
struct Place {
    key: Cell<u64>,
    /// The index of its entry. It is zero while the place is free.
    index: Cell<u64>,
    passed_at: Cell<Millis>,
}

impl StopKeys {
    pub fn new(layout: &mut Layout<'_>) -> Self {
        let mut places = Vec::new();
        for _ in 0..MOST_KEPT {
            places.push(Place {
                key: layout.cell(),
                index: layout.cell(),
                passed_at: layout.cell(),
            });
        }
        Self(places.into())
    }

    /// Takes those of the step's keys whose entries it has taken, which are those up to `through`. The oldest make room.
    pub fn take(&self, scan: &mut Scan<'_>, through: u64) {
        let keys = &scan.step.stop_keys;
        let passed = &keys[..keys.partition_point(|&(index, _)| index <= through)];
        for &(index, key) in &passed[passed.len().saturating_sub(MOST_KEPT)..] {
            let age = |place: &&Place| (scan.get(place.passed_at), scan.get(place.index));
            let Some(&oldest) = self.0.iter().min_by_key(age) else { return };
            scan.set(oldest.key, key.0);
            scan.set(oldest.index, index);
            scan.set(oldest.passed_at, scan.now);
        }
    }

    /// The index of the entry that has this key, unless the log would have forgotten it by `now`.
    pub fn index_of(&self, state: &State, key: KeyId, now: Millis) -> Option<u64> {
        let since = now.saturating_sub(KeyId::USUALLY_HONOURED.as_millis() as Millis);
        let has_it = |it: &&Place| state.get(it.key) == key.0 && state.get(it.passed_at) > since;
        self.0.iter().filter(has_it).map(|place| state.get(place.index)).max()
    }
}
