//! Gives a halt that has gone round the log its place in the log's order.
//!
//! Such a halt is a survivor's, or could not be saved. The log may still bring writes from before it, and cannot refuse
//! them. So the halt *pins* its point: until the log shows the halt's own entry, only a later write counts, as its
//! [`Witnesses`] or an order's date show. From that entry on, positions decide again.
//!
//! A key that leaves its pin is [spent](crate::spent).

use std::collections::BTreeMap;

use baton_model::{DriveTime, Epoch, Halts, KeyId, PointId, Witnesses, fingerprint_of_bytes};

use crate::carry::Scope;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
use crate::spent::{MOST_SPENT, SpentKeys};
use crate::state::Cell;
use crate::{Route, State};

/// Stands for the key of a pin that no single key accounts for.
const NO_KEY: u64 = u64::MAX;

/// The pins of one section.
#[derive(Debug)]
pub struct Pins {
    halts: Halts,
    pins: BTreeMap<PointId, Pin>,
    /// Those points, by their tags.
    tagged: BTreeMap<u64, PointId>,
    pub spent: SpentKeys,
}

#[derive(Clone, Copy, Debug)]
struct Pin {
    /// When the section took the last such halt of this point, or one that makes its orders void.
    at: Cell<Millis>,
    /// Whether a survivor took that halt. Its own writes come in their turn, and need no date.
    is_survivors: Cell<bool>,
    /// That halt's key, for as long as it holds the point's value.
    key: Cell<u64>,
    /// [When](SpentKeys::now) that key came.
    keyed_at: [Cell<u64>; 2],
    /// The two halves of the [`DriveTime`] of the step that set `at`.
    made_at: [Cell<u64>; 2],
    /// Stands for its point's name, which no revision changes. It is never zero.
    tag: u64,
}

impl Pin {
    fn made_at(&self, state: &State) -> DriveTime {
        let [micros, epoch] = self.made_at.map(|it| state.get(it));
        DriveTime { epoch: Epoch(epoch), micros }
    }
}

impl Pins {
    /// Call this once every block has its slots. `position` has the state's index in the log.
    pub fn new(layout: &mut Layout<'_>, position: Cell<u64>) -> Self {
        let mut halts = Halts::new(layout.line);
        let points = layout.settings.iter().flat_map(|it| halts.ever_halted_by(it.0));
        let mut pins = BTreeMap::new();
        for point in Vec::from_iter(points) {
            let _named = layout.name(Scope::Point(point));
            pins.entry(point).or_insert_with(|| Pin {
                at: layout.cell(),
                is_survivors: layout.cell(),
                key: layout.cell(),
                made_at: [layout.cell(), layout.cell()],
                keyed_at: [layout.cell(), layout.cell()],
                tag: fingerprint_of_bytes(layout.line.catalog.point(point).name.as_bytes()) | 1,
            });
        }
        halts.retain(|point| pins.contains_key(&point));
        let spent = SpentKeys::new(layout, position, if pins.is_empty() { 0 } else { MOST_SPENT });
        Self { halts, tagged: pins.iter().map(|it| (it.1.tag, *it.0)).collect(), pins, spent }
    }

    /// The points that are pinned in `state`, each with its halt's key if it has one.
    pub fn held(&self, state: &State) -> impl Iterator<Item = (PointId, Option<KeyId>)> {
        let keys = self.pins.iter().map(|(&point, pin)| (point, state.get(pin.key)));
        keys.filter(|it| it.1 != 0)
            .map(|(point, key)| (point, (key != NO_KEY).then_some(KeyId(key))))
    }

    /// The unsaved halts that the log may be told of, beside a reply for some points. A halt that still pins its point
    /// must be saved with its key, or a repeat would be passed over though the halt was lost with the state.
    pub fn keys(&self, state: &State, replied: &[PointId]) -> Vec<(PointId, KeyId)> {
        let key_of = |point| self.pins.get(&point).map_or(0, |pin| state.get(pin.key));
        let spent = self.spent.all(state).filter_map(|it| Some((*self.tagged.get(&it.1)?, it.0)));
        let spent = spent.filter(|it| key_of(it.0) == 0 || replied.contains(&it.0));
        let held = replied.iter().map(|&point| (point, KeyId(key_of(point))));
        held.filter(|it| ![0, NO_KEY].contains(&it.1.0)).chain(spent).collect()
    }

    /// Whether a client's write of this value may be a halt.
    pub fn may_halt(&self, point: PointId, value: f64) -> bool {
        self.halts.halts(point, value, value)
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

    /// Whether a write that has these witnesses is later than the point's last such halt. The point has last had a
    /// survivor's write under the `token` of this number.
    pub fn precedes(
        &self,
        state: &State,
        point: PointId,
        token: u32,
        witnesses: &Witnesses,
    ) -> bool {
        self.pins.get(&point).is_none_or(|pin| {
            witnesses.follow(pin.made_at(state))
                || state.get(pin.is_survivors) && (1..=witnesses.last_token).contains(&token)
        })
    }

    /// Whether the point's last such halt is known to be from before this epoch.
    pub fn predates(&self, state: &State, point: PointId, epoch: Epoch) -> bool {
        self.pins.get(&point).is_some_and(|it| (Epoch(1)..epoch).contains(&it.made_at(state).epoch))
    }

    /// Whether this value halts all that any other of the point's does.
    pub fn lifts_nothing(&self, point: PointId, value: f64) -> bool {
        self.halts.readers_of(point).next().is_some() && !self.halts.may_lift(point, value)
    }

    /// The section takes this change of a point.
    pub fn note(&self, scan: &mut Scan<'_>, point: PointId, [from, to]: [f64; 2], route: Route) {
        let Some(pin) = self.pins.get(&point) else { return };
        let key = match route {
            Route::Unsaved(key) => key.0,
            Route::Survivor if self.halts.halts(point, from, to) => NO_KEY,
            Route::Survivor | Route::Log | Route::Ahead => {
                return self.replace_key(scan, pin, 0, pin.tag);
            }
        };
        match scan.get(pin.key) {
            0 => self.replace_key(scan, pin, key, 0),
            last if last == key && key != NO_KEY => return,
            // The entry of one halt says nothing of another's place.
            _ => [key, NO_KEY].into_iter().for_each(|it| self.replace_key(scan, pin, it, pin.tag)),
        }
        for pin in self.halted_by(point, to) {
            scan.set(pin.at, scan.now);
            let ([micros, epoch], made_at) = (pin.made_at, scan.step.made_at);

            scan.set(micros, made_at.micros);
            scan.set(epoch, made_at.epoch.0);

            scan.set(pin.is_survivors, route == Route::Survivor);
        }
    }

    /// The log has the client's own entry, perhaps from long ago, and has judged every order by that.
    pub fn forget(&self, scan: &mut Scan<'_>, point: PointId, value: f64) {
        let halted_at = self.bar(&scan.next.state, point, Route::Log);
        for pin in self.halted_by(point, value) {
            if scan.get(pin.at) == halted_at {
                scan.set(pin.at, 0);
            }
        }
        self.pins.get(&point).into_iter().for_each(|pin| self.replace_key(scan, pin, 0, 0));
    }

    /// The date stays, since an order from before it may still be on its way to the log.
    pub fn release(&self, scan: &mut Scan<'_>, point: PointId) {
        self.pins.get(&point).into_iter().for_each(|pin| self.replace_key(scan, pin, 0, pin.tag));
    }

    fn replace_key(&self, scan: &mut Scan<'_>, pin: &Pin, next: u64, tag: u64) {
        let key = scan.get(pin.key);
        if key != 0 && key != NO_KEY {
            self.spent.add(scan, KeyId(key), tag, pin.keyed_at.map(|it| scan.get(it)));
        }
        let at = if next == 0 { [0; 2] } else { self.spent.now(scan) };
        pin.keyed_at.into_iter().zip(at).for_each(|(cell, word)| scan.set(cell, word));
        scan.set(pin.key, next);
    }

    fn halted_by(&self, point: PointId, value: f64) -> impl Iterator<Item = &Pin> {
        self.halts.voids(point, value).chain([point]).filter_map(|it| self.pins.get(&it))
    }
}
