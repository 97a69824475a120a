//! Carries a section's state from one revision to the next.
//!
//! It is a pure function of the two lines and the state, so a holder and a gateway that each do it get
//! the same bits. A setting keeps its value even if nobody wrote it. The file's new one then comes as an
//! undated write, so a new gain moves no output, and a new `command = "run"` starts no motor.
//!
//! See `journal/decisions/carrying-state.md`.

mod naming;
mod orphans;
mod scope;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::marker::PhantomData;

use baton_model::modbus::{Place, Table};
use baton_model::{ActuatorId, GatewayId, Line, Renumbering, Transition};
use serde::Serialize;

use self::naming::Names;
pub(crate) use self::naming::Naming;
use self::orphans::Orphans;
pub(crate) use self::scope::Scope;
use crate::alarm_queue::AlarmQueue;
use crate::layout::{Author, Layout, Slot};
use crate::owners::driven;
use crate::program::Memory;
use crate::state::Cell;
use crate::{Section, State};

/// Each is an old place, and then the new one.
type Moves<T> = Vec<(T, T)>;

/// What becomes of each word of one gateway's state.
#[derive(Debug)]
pub struct Carry {
    /// The new state before anything is carried into it.
    start: State,
    words: Moves<Cell<u64>>,
    settings: Moves<Slot>,
    /// The settings that only the new revision has.
    added: Vec<Slot>,
    memories: Moves<Memory>,
    queues: (AlarmQueue, AlarmQueue),
    queued: Moves<usize>,
    orphans: Orphans,
    resets: Vec<Reset>,
}

/// Memory that both revisions have, and that the new one cannot use. Each has its owner's tag.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Reset {
    /// A loop's integral and derivative.
    Controller(String),
    /// A calculation's dead time and lag.
    Filter(String),
    /// A program's variable, whose type has changed.
    Variable(String),
    /// All of a block's, since another gateway's scans now run it.
    Block(String),
}

/// One revision's section, with what its layout knew.
struct Side<'a> {
    layout: Layout<'a>,
    section: Section,
    names: Names,
}

impl Carry {
    /// For the gateway that `old` has this id for, unless `new` lacks it. This lays both sections out,
    /// which takes milliseconds: keep it off a drive thread. It compares the sensors' channels too, so
    /// call it before [`Line::keep_only_the_inputs_of`].
    pub fn between(old: &Line, new: &Line, ids: &Renumbering, gateway: GatewayId) -> Option<Self> {
        Some(Self::of_sides(Side::of(old, gateway), Side::of(new, ids.gateway(gateway)?), ids))
    }

    fn of_sides(old: Side, new: Side, ids: &Renumbering) -> Self {
        let (start, mut words) = outputs(&old, &new, ids);
        for (name, places) in &new.names.words {
            let pairs = old.names.words.get(name).into_iter().flatten().zip(places);
            words.extend(pairs.map(|(&from, &to)| (word(from), word(to))));
        }
        let slot =
            |point| Some(new.section.settings[new.section.index_of(ids.point(point)?)? as usize].1);
        let settings =
            old.section.settings.iter().filter_map(|&(point, from)| Some((from, slot(point)?)));
        let settings = Vec::from_iter(settings);
        let carried = BTreeSet::from_iter(settings.iter().map(|it| it.1.index));
        let added = new.section.settings.iter().map(|it| it.1);
        Self {
            start,
            words,
            added: added.filter(|it| !carried.contains(&it.index)).collect(),
            settings,
            memories: programs(&old, &new)
                .map(|(_, from, to)| (from.clone(), to.clone()))
                .collect(),
            queued: queued(&old.section.other_alarms, &new.section.other_alarms, ids),
            orphans: Orphans::between(&old, &new, ids),
            resets: resets(&old, &new),
            queues: (old.section.other_alarms, new.section.other_alarms),
        }
    }

    /// The same, for a running node.
    pub fn of(transition: &Transition, gateway: GatewayId) -> Self {
        Self::of_sides(
            Side::of(&transition.old, gateway),
            Side::of(&transition.new, gateway),
            &transition.ids,
        )
    }

    /// The new revision's state before any step.
    pub fn blank(&self) -> State {
        self.start.blanked()
    }

    /// The state of the new revision that goes on from this one of the old.
    pub fn apply(&self, old: &State) -> State {
        let mut new = self.start.clone();
        for &(from, to) in self.words.iter() {
            new.set(to, old.get(from));
        }
        for &(from, to) in &self.settings {
            let held = from.get(old);
            to.set(&mut new, held);
            let is_a_files =
                from.is_outdated(old) || (held.author, held.value) == (Author::Log, from.initial());
            if is_a_files && held.value != to.initial() || from.is_unread(old) {
                to.mark_outdated(&mut new);
            }
        }
        for slot in &self.added {
            slot.mark_outdated(&mut new);
        }
        for (from, to) in &self.memories {
            to.store(&mut new, &to.code.carried(&from.code, &from.load(old)));
        }
        self.orphans.put_to_rest(&mut new);
        let waits = self.queues.0.waits(old);
        for &(from, to) in self.queued.iter() {
            self.queues.1.resume(&mut new, to, waits[from]);
        }
        new
    }
}

impl Slot {
    /// Whether a revision has added it, and no write has reached it since. It may have one from before the state's position.
    pub(crate) fn is_unread(self, state: &State) -> bool {
        self.is_outdated(state) && self.value(state) == self.initial()
    }
}

impl Reset {
    /// All that a revision resets, behind every gateway.
    pub fn all_between(old: &Line, new: &Line, ids: &Renumbering) -> Vec<Self> {
        let carries = old.sections().filter_map(|it| Carry::between(old, new, ids, it));
        let mut all = BTreeSet::from_iter(carries.flat_map(|carry| carry.resets));
        let keepers = BTreeMap::from_iter(new.keepers());
        let mut assigned =
            BTreeSet::from_iter(old.programs.iter().flat_map(|it| it.assigned_points()));
        assigned.extend(old.batch_units.iter().flat_map(|it| it.assigned_points()));
        for (point, keeper) in old.keepers().filter(|it| !assigned.contains(&it.0)) {
            let next = ids.point(point).and_then(|point| keepers.get(&point));
            if next.is_some_and(|&next| Some(next) != ids.gateway(keeper)) {
                let name = old.catalog.point(point).name;
                all.insert(Self::Block(name.split_once('.').map_or(name, |it| it.0).into()));
            }
        }
        all.into_iter().collect()
    }
}

impl<'a> Side<'a> {
    fn of(line: &'a Line, gateway: GatewayId) -> Self {
        let mut layout = Layout::new(line, gateway, Naming::noting());
        let section = Section::laid_out(&mut layout);
        Self { names: layout.naming.take(), layout, section }
    }
}

/// An actuator stays where it is, and a new one is at rest until its gateway says otherwise. One that
/// has lost its block goes to its safe state, since nothing would ever stop it.
fn outputs(old: &Side, new: &Side, ids: &Renumbering) -> (State, Moves<Cell<u64>>) {
    let (mut start, mut words) = (new.section.blank(), Vec::new());
    let (owners, old, new) = (&new.section.owners, &old.layout, &new.layout);
    let all = |it: &Layout| it.line.gateways[it.gateway.index()].actuators.clone().map(ActuatorId);
    for id in all(new) {
        start.set(new.output(id), new.line.actuators[id.index()].rest);
    }
    let (were_driven, are_driven) = (driven(old.line), driven(new.line));
    for (from, to) in all(old).filter_map(|from| Some((from, ids.actuator(from)?))) {
        let actuator = &new.line.actuators[to.index()];
        let is_abandoned = were_driven.contains(&from) && !are_driven.contains(&to);
        let safe = if is_abandoned { actuator.safe } else { None };
        match safe {
            _ if actuator.gateway != new.gateway => {}
            Some(safe) => _ = start.set(new.output(to), safe),
            None => words.push((word(old.output(from).0), word(new.output(to).0))),
        }
    }
    // Neither the end of a force nor a new name for its terminal may take it out of that.
    let by_tag = were_driven.iter().filter_map(|&it| ids.actuator(it));
    let by_terminal = terminals(new.line, new.gateway).filter(|(_, now)| {
        terminals(old.line, old.gateway).any(|(id, was)| were_driven.contains(&id) && was == *now)
    });
    let abandoned = by_tag.chain(by_terminal.map(|it| it.0)).filter(|it| !are_driven.contains(it));
    for it in abandoned.filter_map(|it| owners.abandonment(it)) {
        start.set(it, true);
    }
    (start, words)
}

/// Where each of a gateway's actuators is wired.
fn terminals(
    line: &Line,
    gateway: GatewayId,
) -> impl Iterator<Item = (ActuatorId, (&Place, u8, Table, u16))> {
    let config = &line.gateways[gateway.index()];
    config.devices.iter().flat_map(move |device| {
        device.outputs.iter().map(move |(at, it)| {
            (
                ActuatorId(config.actuators.start + *at as u16),
                (&device.address, device.unit_id, it.table, it.address),
            )
        })
    })
}

/// The tag, and the old and new memory, of each program and phase that both have.
fn programs<'a>(
    old: &'a Side,
    new: &'a Side,
) -> impl Iterator<Item = (&'a str, &'a Memory, &'a Memory)> {
    let both = |(tag, from): (&'a String, _)| Some((&**tag, from, new.layout.memories.get(tag)?));
    old.layout.memories.iter().filter_map(both)
}

fn queued(old: &AlarmQueue, new: &AlarmQueue, ids: &Renumbering) -> Moves<usize> {
    let places = BTreeMap::from_iter(new.blocks.iter().map(|it| usize::from(it.number)).zip(0..));
    let numbers = old.blocks.iter().map(|it| ids.alarm(it.number.into())).enumerate();
    numbers.filter_map(|(from, number)| Some((from, *places.get(&number?)?))).collect()
}

fn resets(old: &Side, new: &Side) -> Vec<Reset> {
    let has_changed =
        |(reset, now): &(&Reset, _)| old.names.premises.get(*reset).is_some_and(|was| was != *now);
    let mut all =
        Vec::from_iter(new.names.premises.iter().filter(has_changed).map(|it| it.0.clone()));
    for (tag, from, to) in programs(old, new) {
        let fresh = to.code.matched(&from.code).into_iter().filter(|(_, was)| was.is_none());
        let retyped = fresh.filter(|(it, _)| from.code.variable(&it.name).is_some());
        all.extend(retyped.map(|(it, _)| Reset::Variable(format!("{tag}.{}", it.name))));
    }
    all
}

fn word(at: u32) -> Cell<u64> {
    Cell(at, PhantomData)
}
