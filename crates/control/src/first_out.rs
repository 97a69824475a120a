//! Keeps a motor's first-out true. `.TRIP` names an interlock by its place in the list, which a revision may change.

use baton_model::{ForceKey, Motor};

use crate::layout::{Layout, Slot};
use crate::scan::Scan;
use crate::state::Cell;
use crate::{State, Trip};

#[derive(Debug)]
pub struct FirstOut {
    /// What each interlock is known by, wherever it stands.
    interlocks: Box<[ForceKey]>,
    /// The value of `.TRIP` after the last step, if that named an interlock, and the key of that one.
    code: Cell<u64>,
    key: Cell<u64>,
    /// How often it has tripped. One step may reset a motor and trip it again.
    count: Cell<u64>,
}

impl FirstOut {
    pub fn new(layout: &mut Layout<'_>, motor: &Motor) -> Self {
        let key_of = |interlock| ForceKey::of_interlock(&motor.name, interlock);
        Self {
            interlocks: motor.interlocks.iter().map(key_of).collect(),
            code: layout.cell(),
            key: layout.cell(),
            count: layout.cell(),
        }
    }

    /// Gives a standing trip the number that its interlock has now. Call it before anything reads `.TRIP`.
    pub fn renumber(&self, scan: &mut Scan<'_>, trip: Slot) {
        let code = scan.setting(trip);
        if code == 0.0 || code as u64 != scan.get(self.code) {
            return;
        }
        let key = ForceKey(scan.get(self.key));
        let Some(standing) = Trip::of(code) else { return };
        if standing.interlock().and_then(|at| self.interlocks.get(at)) == Some(&key) {
            return;
        }
        let renumbered = match (self.interlocks.iter().position(|&it| it == key), standing) {
            (None, _) => Trip::FormerInterlock,
            (Some(at), Trip::BadReading(_)) => Trip::BadReading(at),
            (Some(at), _) => Trip::Interlock(at),
        };
        scan.reply(trip, renumbered.value());
    }

    pub fn count(&self, state: &State) -> u64 {
        state.get(self.count)
    }

    /// Notes which interlock `.TRIP` names, once this step has had its say.
    pub fn remember(&self, scan: &mut Scan<'_>, trip: Slot, has_just_tripped: bool) {
        scan.set(self.count, scan.get(self.count).wrapping_add(has_just_tripped.into()));
        let code = scan.setting(trip);
        let named = Trip::of(code).and_then(Trip::interlock).and_then(|at| self.interlocks.get(at));
        let (code, key) = named.map_or((0, 0), |key| (code as u64, key.0));
        scan.set(self.code, code);
        scan.set(self.key, key);
    }
}
