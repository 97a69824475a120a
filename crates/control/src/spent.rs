//! The keys of the halts that a section has lately taken, by any route.
//!
//! A holder whose log lacks such a key still knows a repeat by this. And the log learns from here of each halt that
//! went round it, and that a later write replaced before it could be saved.

use std::time::Duration;

use baton_model::KeyId;

use crate::State;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// All of them add about a datagram to the state that a successor must fetch.
pub const MOST_SPENT: usize = 64;

#[derive(Debug)]
pub struct SpentKeys {
    /// The state's index in the log.
    position: Cell<u64>,
    places: Vec<Place>,
}

#[derive(Clone, Copy, Debug)]
struct Place {
    /// Zero while the place is free.
    key: Cell<u64>,
    /// Stands for the point, if the log may have yet to hear of its halt. Otherwise it is zero.
    tag: Cell<u64>,
    at: Cell<Millis>,
    index: Cell<u64>,
}

impl SpentKeys {
    pub fn new(layout: &mut Layout<'_>, position: Cell<u64>, places: usize) -> Self {
        let place = |_| Place {
            key: layout.cell(),
            tag: layout.cell(),
            at: layout.cell(),
            index: layout.cell(),
        };
        Self { position, places: (0..places).map(place).collect() }
    }

    /// Each key, with its tag.
    pub fn all(&self, state: &State) -> impl Iterator<Item = (KeyId, u64)> {
        let used = self.places.iter().filter(|it| state.get(it.key) != 0);
        used.map(|it| (KeyId(state.get(it.key)), state.get(it.tag)))
    }

    /// The time and the index from which the age of a key counts that this step is the first to take.
    pub fn now(&self, scan: &Scan<'_>) -> [u64; 2] {
        [scan.now, scan.before.get(self.position)]
    }

    /// The oldest key makes room.
    pub fn add(&self, scan: &mut Scan<'_>, key: KeyId, tag: u64, [at, index]: [u64; 2]) {
        let is_known =
            self.all(&scan.next.state).any(|it| it.0 == key && (tag == 0 || it.1 == tag));
        let oldest = self.places.iter().min_by_key(|it| scan.get(it.at));
        if let Some(place) = oldest.filter(|_| !is_known) {
            place.fill(scan, [key.0, tag, at, index]);
        }
    }

    /// Once the log may have forgotten a key, a halt that bears it may be a new one, and must get through.
    pub fn expire(&self, scan: &mut Scan<'_>) {
        for place in &self.places {
            if scan.get(place.key) == 0 {
                continue;
            }
            let age = Duration::from_millis(scan.now.saturating_sub(scan.get(place.at)));
            let entries = scan.get(self.position).saturating_sub(scan.get(place.index));
            let is_crowded_out = entries >= KeyId::MOST_KEPT as u64;
            if age >= if is_crowded_out { KeyId::LEAST_HONOURED } else { KeyId::USUALLY_HONOURED } {
                place.fill(scan, [0; 4]);
            }
        }
    }
}

impl Place {
    fn fill(self, scan: &mut Scan<'_>, words: [u64; 4]) {
        let cells = [self.key, self.tag, self.at, self.index];
        cells.into_iter().zip(words).for_each(|(cell, word)| scan.set(cell, word));
    }
}
