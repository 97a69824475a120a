//! Gives a halt that has gone round the log its place in the log's order.
//!
//! Such a halt is a survivor's, or could not be saved. The log may still bring writes from before it, and cannot refuse
//! them. So the halt *pins* its point: until the log shows the halt's own entry, only a write that is dated later counts.
//! From that entry on, positions decide again.
//!
//! A point also keeps the key of its last halt by either route, for a holder whose log lacks that key and who meets a repeat.

use std::collections::BTreeMap;

use baton_model::{Halts, KeyId, PointId};

use crate::carry::Scope;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
use crate::state::Cell;
use crate::{Route, State};

/// Stands for the key of a pin that no single key accounts for.
const NO_KEY: u64 = u64::MAX;

/// The pins of one section.
#[derive(Debug)]
pub struct Pins {
    halts: Halts,
    pins: BTreeMap<PointId, Pin>,
}

#[derive(Clone, Copy, Debug)]
struct Pin {
    /// When the section took the last such halt of this point, or one that makes its orders void.
    at: Cell<Millis>,
    /// Whether a survivor took that halt. Its own writes come in their turn, and need no date.
    is_survivors: Cell<bool>,
    /// That halt's key, for as long as it holds the point's value.
    key: Cell<u64>,
    /// The key of the last halt that came in its turn or has been released, and when the section took it.
    last_key: Cell<u64>,
    last_at: Cell<Millis>,
}

impl Pins {
    /// Call this once every block has its slots.
    pub fn new(layout: &mut Layout<'_>) -> Self {
        let mut halts = Halts::new(layout.line);
        let points = layout.settings.iter().flat_map(|it| halts.ever_halted_by(it.0));
        let mut pins = BTreeMap::new();
        for point in Vec::from_iter(points) {
            let _named = layout.name(Scope::Point(point));
            pins.entry(point).or_insert_with(|| Pin {
                at: layout.cell(),
                is_survivors: layout.cell(),
                key: layout.cell(),
                last_key: layout.cell(),
                last_at: layout.cell(),
            });
        }
        halts.retain(|point| pins.contains_key(&point));
        Self { halts, pins }
    }

    /// The points that are pinned in `state`, each with its halt's key if it has one.
    pub fn held(&self, state: &State) -> impl Iterator<Item = (PointId, Option<KeyId>)> {
        let keys = self.pins.iter().map(|(&point, pin)| (point, state.get(pin.key)));
        keys.filter(|it| it.1 != 0)
            .map(|(point, key)| (point, (key != NO_KEY).then_some(KeyId(key))))
    }

    /// The key of the halt that pins this point, if just one does.
    pub fn key(&self, state: &State, point: PointId) -> Option<KeyId> {
        let key = state.get(self.pins.get(&point)?.key);
        (key != 0 && key != NO_KEY).then_some(KeyId(key))
    }

    /// The time that a write which comes by this route must be known to follow, or zero.
    pub fn bar(&self, state: &State, point: PointId, route: Route) -> Millis {
        let counts = |pin: &&Pin| route != Route::Survivor || !state.get(pin.is_survivors);
        self.pins.get(&point).filter(counts).map_or(0, |pin| state.get(pin.at))
    }

    /// When the section last took such a halt of any point, or zero.
    pub fn latest(&self, state: &State) -> Millis {
        self.pins.values().map(|pin| state.get(pin.at)).max().unwrap_or_default()
    }

    /// Whether the point keeps this value against a write that is not known to be later. A program may have changed it.
    pub fn holds(&self, scan: &Scan<'_>, point: PointId, value: f64) -> bool {
        self.pins.get(&point).is_some_and(|pin| scan.get(pin.key) != 0)
            && self.halts.halts(point, value, value)
    }

    /// The section takes this change of a point.
    pub fn note(&self, scan: &mut Scan<'_>, point: PointId, [from, to]: [f64; 2], route: Route) {
        let Some(pin) = self.pins.get(&point) else { return };
        let key = match route {
            Route::Unsaved(key) => key.0,
            Route::Survivor if self.halts.halts(point, from, to) => NO_KEY,
            Route::Survivor | Route::Log | Route::Ahead => return self.release(scan, point),
        };
        match scan.get(pin.key) {
            0 => scan.set(pin.key, key),
            last if last == key && key != NO_KEY => return,
            // The entry of one halt says nothing of another's place.
            _ => scan.set(pin.key, NO_KEY),
        }
        for pin in self.halted_by(point, to) {
            scan.set(pin.at, scan.now);
            scan.set(pin.is_survivors, route == Route::Survivor);
        }
    }

    /// The section takes this change of a point from the log's entry with this key.
    pub fn note_key(&self, scan: &mut Scan<'_>, point: PointId, [from, to]: [f64; 2], key: KeyId) {
        if let Some(pin) = self.pins.get(&point).filter(|_| self.halts.halts(point, from, to)) {
            scan.set(pin.last_key, key.0);
            scan.set(pin.last_at, scan.now);
        }
    }

    /// When the section took the halt with this key, if that is the last of some point whose `value` has left it since.
    pub fn lifted(
        &self,
        state: &State,
        key: KeyId,
        value: impl Fn(PointId) -> Option<f64>,
    ) -> Option<Millis> {
        let is_lifted = |point| value(point).is_some_and(|it| !self.halts.halts(point, it, it));
        let mut pins = self.pins.iter().filter(|it| state.get(it.1.last_key) == key.0);
        Some(state.get(pins.find(|it| is_lifted(*it.0))?.1.last_at)).filter(|&at| at != 0)
    }

    /// The log has the client's own entry, perhaps from long ago, and has judged every order by that.
    pub fn forget(&self, scan: &mut Scan<'_>, point: PointId, value: f64) {
        let halted_at = self.bar(&scan.next.state, point, Route::Log);
        for pin in self.halted_by(point, value) {
            if scan.get(pin.at) == halted_at {
                scan.set(pin.at, 0);
            }
        }
        self.release(scan, point);
    }

    /// The date stays, since an order from before it may still be on its way to the log.
    pub fn release(&self, scan: &mut Scan<'_>, point: PointId) {
        let Some(pin) = self.pins.get(&point) else { return };
        if let Some(key) = self.key(&scan.next.state, point) {
            scan.set(pin.last_key, key.0);
            scan.set(pin.last_at, scan.get(pin.at));
        }
        scan.set(pin.key, 0);
    }

    fn halted_by(&self, point: PointId, value: f64) -> impl Iterator<Item = &Pin> {
        self.halts.voids(point, value).chain([point]).filter_map(|it| self.pins.get(&it))
    }
}
