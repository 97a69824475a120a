//! What a batch and its phases own at each moment, and how equipment passes from one owner to the next.

use std::collections::BTreeMap;

use baton_model::BatchState::{self, *};
use baton_model::{
    ActuatorId, Actuators, BatchUnit, Binding, Command, Line, Mode, PointId, PointKind,
};

use super::phase::PhaseBlock;
use super::{BatchBlock, vessels};
use crate::carry::Scope;
use crate::last_stage::{Claim, Work, cascade_of};
use crate::layout::{Layout, Slot};
use crate::owners::{Output, value_at_rest};
use crate::program::Kind;
use crate::scan::{Millis, Scan};
use crate::state::Cell;
use crate::watch::GRACE_S;

/// One actuator that the unit, a unit that it uses, or any of their phases owns.
#[derive(Debug)]
pub struct Item {
    pub id: ActuatorId,
    pub name: String,
    /// The positions of the vessels that the batch must have for it: that which declares it, and that which owns it.
    vessels: [usize; 2],
    /// Whether the file gives it to the whole batch, while that has the vessel.
    is_the_units: bool,
    /// Whether another unit's phases own it too.
    pub is_shared: bool,
    /// Whether a complete step has left it to the batch.
    is_left_to_batch: Cell<bool>,
    /// Whether a step that could move it has been cut short. It stays safe until another that can is at work.
    is_withheld: Cell<bool>,
    /// Until when it goes on between a complete step and the next.
    handed_on_until: Cell<Millis>,
}

/// A written point by which phases ask something of owned equipment.
#[derive(Debug)]
pub struct RequestedPoint {
    point: PointId,
    slot: Slot,
    rest: f64,
    /// The position of the loop whose mode it is.
    of_loop: Option<usize>,
    /// Whether any phase assigns to it. A loop's mode decides what its other requests do, even if none does.
    is_assigned: bool,
    moves: Actuators,
}

impl Item {
    pub fn all(layout: &mut Layout<'_>, config: &BatchUnit, shared: &Actuators) -> Box<[Self]> {
        let line = layout.line;
        let mut all: Vec<Self> = Vec::new();
        let names = vessels::names(line, config);
        let position =
            |unit: &str| names.iter().position(|&it| it == unit).unwrap_or(vessels::HOME);
        let steps = config.phases.iter().filter(|phase| phase.on.is_empty());
        let steps = Vec::from_iter(steps.map(|phase| (phase, line.moved_by(config, phase))));
        // A step may move an actuator of a tank with no phases, and not take that tank.
        let comes_with = |id: ActuatorId, tank: &str| {
            let mut movers = steps.iter().filter(|(_, moved)| moved.contains(&id));
            movers.all(|(it, _)| it.unit == tank || it.needs.iter().any(|needed| needed == tank))
        };
        for unit in line.train(config) {
            for id in unit.equipment() {
                if all.iter().any(|item| item.id == id) {
                    continue;
                }
                let name = line.actuators[id.index()].name.clone();
                let _named = layout.name(Scope::Item(&name));
                let is_shared = shared.contains(&id);
                all.push(Self {
                    id,
                    vessels: if is_shared {
                        [vessels::HOME; 2]
                    } else {
                        let declarer = line.vessel_of(&name).filter(|it| comes_with(id, it));
                        [declarer.unwrap_or(&unit.name), &unit.name].map(position)
                    },
                    is_the_units: unit.owns.contains(&id),
                    is_shared,
                    is_left_to_batch: layout.cell(),
                    is_withheld: layout.cell(),
                    handed_on_until: layout.cell(),
                    name,
                });
            }
        }
        all.sort_by_key(|item| item.id);
        all.into()
    }

    fn is_handed_on(&self, scan: &Scan<'_>) -> bool {
        scan.now < scan.get(self.handed_on_until)
    }
}

impl RequestedPoint {
    /// Those of any unit that can move this equipment, and the modes of its loops.
    pub fn all(layout: &mut Layout<'_>, equipment: &Actuators) -> Box<[Self]> {
        let line = layout.line;
        let mut points = BTreeMap::new();
        for at in equipment.iter().flat_map(|&id| cascade_of(line, id)) {
            points.insert(line.loops[at].points.mode, (line.actuators_below(at), false));
        }
        for request in line.batch_units.iter().flat_map(|unit| &unit.requests) {
            let is_written = line.catalog.kind(request.point) == PointKind::Written;
            if is_written && !request.moves.is_disjoint(equipment) {
                points.insert(request.point, (request.moves.clone(), true));
            }
        }
        let mut all = Vec::new();
        for (point, (moves, is_assigned)) in points {
            // Nothing would keep such an actuator still while the point was put back.
            let any_holds = moves.iter().any(|id| line.actuators[id.index()].safe.is_none());
            if !any_holds && let Some(rest) = request_at_rest(line, point) {
                let of_loop = line.loops.iter().position(|it| it.points.mode == point);
                all.push(Self {
                    point,
                    slot: layout.slot(point),
                    rest,
                    of_loop,
                    is_assigned,
                    moves,
                });
            }
        }
        all.into()
    }

    /// Ends whatever has been asked by it, even earlier in this step.
    fn put_back(&self, scan: &mut Scan<'_>) {
        scan.asked.remove(&self.slot.index);
        let Some(number) = self.of_loop else { return scan.reply(self.slot, self.rest) };
        let (mode, rest) = (Mode::of(scan.setting(self.slot)), Mode::of(self.rest));
        // A loop that only a person can take out of manual would otherwise never control.
        let stays = mode == rest || rest == Mode::Manual && !self.is_assigned;
        if mode != Mode::Manual && stays {
            return;
        }
        scan.rested_loops.push(number);
        if !scan.section.is_latched(scan, self.point) {
            scan.reply(self.slot, self.rest);
        }
    }
}

/// The value to which a request goes back. A loop's output has none: it goes to the safe state with its mode.
pub fn request_at_rest(line: &Line, point: PointId) -> Option<f64> {
    match Output::of(line, Binding::Point(point)) {
        Some(Output::Motor(_)) => Some(Command::Stop.value()),
        Some(Output::Loop(at)) if point == line.loops[at].points.manual => None,
        _ => Some(value_at_rest(line, point)),
    }
}

impl BatchBlock {
    /// Each actuator that it can own or move, with the position of its item if it can own that.
    pub fn reach(&self) -> BTreeMap<ActuatorId, Option<usize>> {
        let left = self.phases.iter().flat_map(|phase| &phase.equipment.leaves);
        let owned = self.equipment.iter().enumerate().map(|(at, item)| (item.id, Some(at)));
        left.map(|&id| (id, None)).chain(owned).collect()
    }

    /// What this unit says of the item at this position, as far as the step has gone.
    pub fn claim(&self, scan: &Scan<'_>, position: usize) -> Claim {
        let item @ &Item { id, .. } = &self.equipment[position];
        let owns = |phase: &PhaseBlock| phase.equipment.owns.contains(&id);
        let is_at_work = |phase: &PhaseBlock| owns(phase) && scan.get(phase.work) != Work::None;
        // A hold, a stop or an abort cannot wait for a tank.
        if !self.has_vessels_for(scan, item) && !self.called_phases().any(is_at_work) {
            return Claim::default();
        }
        let state = scan.get(self.state);
        let is_to_run = matches!(state, Running | Restarting);
        let has_taken_an_order = scan.get(self.ordered_at) != scan.before.get(self.ordered_at);
        let has_begun = |phase: &PhaseBlock| owns(phase) && phase.has_begun(&scan.next.state);
        let by_hand =
            self.phase_by_hand(scan).filter(|&at| self.interfaces[at].moves.contains(&id));
        Claim {
            work: self.work_on(scan, item),
            // What the batch is about to have anyway need not stop meanwhile.
            is_ordered: has_taken_an_order && !(is_to_run && self.is_a_batchs(scan, item)),
            will_go_on: state.is_active()
                && self.is_a_batchs(scan, item)
                && !self.is_withheld(scan, item)
                || self.steps().any(has_begun),
            is_lent: self.called_phases().any(is_at_work)
                || by_hand.is_some_and(|at| scan.get(self.phases[at].work) != Work::None)
                    && self.is_a_batchs(scan, item),
        }
    }

    fn item(&self, id: ActuatorId) -> Option<&Item> {
        Some(&self.equipment[self.equipment.binary_search_by_key(&id, |item| item.id).ok()?])
    }

    fn has_vessels_for(&self, scan: &Scan<'_>, item: &Item) -> bool {
        item.vessels.iter().all(|&vessel| self.has_vessel(scan, vessel))
    }

    fn is_a_batchs(&self, scan: &Scan<'_>, item: &Item) -> bool {
        item.is_the_units && self.has_vessels_for(scan, item) || scan.get(item.is_left_to_batch)
    }

    /// A phase by hand has the use of it only for as long as it runs.
    fn is_withheld(&self, scan: &Scan<'_>, item: &Item) -> bool {
        let borrows_it = |at: usize| {
            self.phases[at].has_begun(&scan.next.state)
                && self.interfaces[at].moves.contains(&item.id)
        };
        scan.get(item.is_withheld) && !self.phase_by_hand(scan).is_some_and(borrows_it)
    }

    /// Whether the batch has the vessel of each of these that it can own.
    pub(super) fn has_vessels_of(&self, scan: &Scan<'_>, actuators: &Actuators) -> bool {
        let mut items = actuators.iter().filter_map(|&id| self.item(id));
        items.all(|item| self.has_vessels_for(scan, item))
    }

    /// Whether the batch or one of its steps has an actuator.
    pub(super) fn is_in_use(&self, scan: &Scan<'_>, id: ActuatorId) -> bool {
        self.item(id)
            .is_some_and(|item| self.is_a_batchs(scan, item) && !self.is_withheld(scan, item))
            || self.is_a_steps(scan, id)
    }

    pub(super) fn is_a_steps(&self, scan: &Scan<'_>, id: ActuatorId) -> bool {
        self.steps().any(|it| scan.get(it.state).is_active() && it.equipment.owns.contains(&id))
    }

    fn work_on(&self, scan: &Scan<'_>, item: &Item) -> Work {
        let is_running = matches!(scan.get(self.state), Running | Restarting)
            && self.outbox.saved(&scan.next.state) >= scan.get(self.runs_from);
        let is_kept = is_running
            && (self.is_a_batchs(scan, item) || item.is_handed_on(scan))
            && !self.is_withheld(scan, item)
            && !self.is_moved_by_a_paused_step(scan, item.id);
        let mut work = if is_kept { Work::Full } else { Work::None };
        for phase in &self.phases {
            let is_to_work = is_running && scan.get(phase.state).is_active()
                || scan.get(phase.work) != Work::None;
            if is_to_work && phase.clock.is_repeating(scan, item.id) {
                return Work::None;
            }
            if phase.equipment.owns.contains(&item.id) && !phase.has_shut(scan, item.id) {
                work = work.max(scan.get(phase.work));
            }
        }
        work
    }

    /// A batch begins with nothing left over from the last one's requests.
    pub(super) fn acquire_for_batch(&self, scan: &mut Scan<'_>) {
        if self.has_vessel(scan, vessels::HOME) {
            self.acquire_vessel(scan, vessels::HOME);
        }
    }

    fn acquire_vessel(&self, scan: &mut Scan<'_>, vessel: usize) {
        for request in &self.requests {
            let is_ours = |&id: &ActuatorId| {
                self.item(id).is_some_and(|item| {
                    !item.is_shared
                        && item.vessels.contains(&vessel)
                        && self.has_vessels_for(scan, item)
                })
            };
            if request.moves.iter().all(is_ours) {
                request.put_back(scan);
            }
        }
        // One that has just begun has its inputs.
        for phase in self.phases.iter().filter(|phase| phase.vessels[0] == vessel) {
            if !scan.get(phase.state).is_active() {
                phase.reset_requesting_outputs(scan);
            }
        }
    }

    /// So does a phase, while its equipment is still safe. What is in use passes to it as it is.
    pub(super) fn acquire(&self, scan: &mut Scan<'_>, phase: &PhaseBlock) {
        for &vessel in &phase.vessels {
            if self.has_just_taken(scan, vessel) {
                self.acquire_vessel(scan, vessel);
            }
        }
        for request in &self.requests {
            let is_idle = |&id: &ActuatorId| {
                self.item(id).is_some_and(|item| {
                    let is_the_batchs = phase.on.is_empty() && self.is_a_batchs(scan, item);
                    !is_the_batchs && self.work_on(scan, item) == Work::None
                })
            };
            if request.moves.is_disjoint(&phase.equipment.owns)
                || !request.moves.iter().all(is_idle)
                || !request.is_assigned && !phase.on.is_empty()
            {
                continue;
            }
            request.put_back(scan);
            // So a resume stops what a person has started in the hold.
            for (_, order) in phase.routine.orders() {
                let starts = matches!(order.kind, Kind::Command | Kind::Mode);
                if starts && order.slot.index == request.slot.index {
                    scan.set(order.standing, Some(request.rest as f32));
                }
            }
        }
    }

    /// The names of those that the batch itself owns.
    pub(super) fn batchs_equipment_among(&self, scan: &Scan<'_>, some: &Actuators) -> Vec<String> {
        let items =
            self.equipment.iter().filter(|it| some.contains(&it.id) && self.is_a_batchs(scan, it));
        items.map(|item| item.name.clone()).collect()
    }

    /// What a step that is cut short could move stays safe, even a loop that would control to its setpoint at rest.
    pub(super) fn withhold(&self, scan: &mut Scan<'_>, names: &[String]) {
        for item in self.equipment.iter().filter(|item| names.contains(&item.name)) {
            scan.set(item.is_withheld, true);
        }
    }

    /// So the next step that moves it finds nothing of that, as with any idle equipment.
    pub(super) fn acquire_withheld(&self, scan: &mut Scan<'_>, moves: &Actuators) {
        let is_taken = |scan: &Scan<'_>, id: &ActuatorId| {
            moves.contains(id) && self.item(*id).is_some_and(|item| scan.get(item.is_withheld))
        };
        for request in &self.requests {
            // It may also move what goes on, for this batch or another.
            let is_free = |&id: &ActuatorId| match self.item(id) {
                Some(item) if self.is_a_batchs(scan, item) => scan.get(item.is_withheld),
                _ => request.is_assigned,
            };
            if request.moves.iter().any(|id| is_taken(scan, id))
                && request.moves.iter().all(is_free)
            {
                request.put_back(scan);
            }
        }
        for (phase, interface) in self.phases.iter().zip(&self.interfaces) {
            if scan.get(phase.state) == Stopped
                && interface.moves.iter().any(|id| is_taken(scan, id))
            {
                phase.reset_requesting_outputs(scan);
            }
        }
    }

    /// Such a step has begun its work.
    pub(super) fn end_withholding(&self, scan: &mut Scan<'_>, moves: &Actuators) {
        for item in self.equipment.iter().filter(|item| moves.contains(&item.id)) {
            scan.set(item.is_withheld, false);
        }
    }

    /// A step is complete. Call this for each such line, whether it is new or recalled.
    pub(super) fn leave_to_batch(&self, scan: &mut Scan<'_>, phase: &PhaseBlock) {
        for item in self.equipment.iter().filter(|item| phase.equipment.owns.contains(&item.id)) {
            scan.set(item.is_left_to_batch, phase.equipment.leaves_to_batch.contains(&item.id));
        }
    }

    /// A step has just been completed. Its motors and loops go on for the steps that can now begin, if those own them.
    pub(super) fn hand_on(&self, scan: &mut Scan<'_>, phase: &PhaseBlock) {
        // The next step waits for its record, which a survivor cannot save.
        let until = scan.now.saturating_add((GRACE_S * 1000.0) as Millis);
        let mut heirs = Actuators::new();
        for heir in self.next_phases(scan) {
            heirs.extend(&heir.equipment.owns);
        }
        for item in &self.equipment {
            let is_handed_on = phase.equipment.hands_on.contains(&item.id);
            if is_handed_on && heirs.contains(&item.id) && !item.is_shared {
                scan.set(item.handed_on_until, until);
            }
        }
    }

    /// A phase is at work, so nothing need go on for its sake.
    pub(super) fn take_over(&self, scan: &mut Scan<'_>, phase: &PhaseBlock) {
        for item in self.equipment.iter().filter(|item| phase.equipment.owns.contains(&item.id)) {
            scan.set(item.handed_on_until, 0);
        }
    }

    /// A batch has ceased to run, and is in this state since this line.
    pub(super) fn release(&self, scan: &mut Scan<'_>, line: u64, state: BatchState) {
        if !state.is_active() {
            self.release_all(scan, line, state);
        }
        for phase in &self.phases {
            scan.set(phase.awaited_unit, 0);
        }
        for item in &self.equipment {
            scan.set(item.handed_on_until, 0);
            if !state.is_active() {
                scan.set(item.is_left_to_batch, false);
                scan.set(item.is_withheld, false);
            }
        }
    }

    /// The batch has given this vessel back.
    pub(super) fn release_equipment_of(&self, scan: &mut Scan<'_>, vessel: usize) {
        for item in self.equipment.iter().filter(|item| item.vessels.contains(&vessel)) {
            scan.set(item.handed_on_until, 0);
            scan.set(item.is_left_to_batch, false);
            scan.set(item.is_withheld, false);
        }
    }

    /// The name of a vessel or an actuator that keeps a phase from beginning, and that of the unit whose batch has it.
    pub(super) fn obstacle<'a>(
        &'a self,
        scan: &Scan<'a>,
        phase: &PhaseBlock,
    ) -> Option<(&'a str, &'a str)> {
        if let Some(awaited) = self.awaited_vessel(scan, phase) {
            return Some(awaited);
        }
        for item in &self.equipment {
            if !item.is_shared || !phase.equipment.owns.contains(&item.id) {
                continue;
            }
            let mut others = scan.section.batches().filter(|other| other.unit != self.unit);
            if let Some(other) = others.find(|other| other.has(scan, item.id)) {
                return Some((&item.name, &other.unit));
            }
            let is_using = |step: &PhaseBlock| {
                scan.get(step.state).is_active() && step.equipment.owns.contains(&item.id)
            };
            if self.steps().any(|step| step.vessels[0] != phase.vessels[0] && is_using(step)) {
                return Some((&item.name, &self.unit));
            }
        }
        None
    }

    /// A step keeps its equipment through a hold, and until its end is saved. So no blackout recalls two owners.
    fn has(&self, scan: &Scan<'_>, id: ActuatorId) -> bool {
        let saved = self.outbox.saved(&scan.next.state);
        self.phases.iter().any(|phase| {
            let is_in_use = scan.get(phase.state).is_active() || scan.get(phase.entered_at) > saved;
            is_in_use && phase.equipment.owns.contains(&id)
        })
    }
}

impl PhaseBlock {
    /// Whether it is done, and waits only to hear that this feed is shut.
    fn has_shut(&self, scan: &Scan<'_>, id: ActuatorId) -> bool {
        scan.get(self.is_finishing)
            && self.clock.has_feed(id)
            && !self.equipment.hands_on.contains(&id)
    }
}
