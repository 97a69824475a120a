//! Who owns each actuator, and what follows from that. `journal/decisions/equipment-has-declared-owners.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use crate::{
    ActuatorId, BatchState, BatchUnit, Binding, BlockId, Described, GatewayId, Line, Phase,
    PointId, PointKind, Purpose, Target,
};

/// Some actuators.
pub type Actuators = BTreeSet<ActuatorId>;

/// What one phase has to do with the plant.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Equipment {
    /// Each is in its safe state unless one of its owners is at work.
    pub owns: Actuators,
    /// It can move these too, but they go on without it.
    pub leaves: Actuators,
    /// The motors and loops that go straight on to a following step which owns them too.
    pub hands_on: Actuators,
    /// The motors and loops that the batch owns once the step is complete.
    pub leaves_to_batch: Actuators,
    /// Its feeds. Its time stands while it asks for one that is not on.
    pub clock: Actuators,
    /// By how much the time for which they were on may be in doubt, or too long.
    pub tolerance_ms: u64,
}

/// A point by which a phase asks something of owned equipment.
#[derive(Clone, Debug, Serialize)]
pub struct Request {
    /// A written point that the phase assigns to, or one of its outputs.
    pub point: PointId,
    /// The actuators that it can move.
    pub moves: Actuators,
}

/// What becomes of an actuator that a phase owns or can move.
#[derive(Clone, Debug, Serialize)]
pub struct Conduct {
    /// Its tag.
    pub actuator: String,
    /// The tags of its phases and units.
    pub owners: Vec<String>,
    /// In words.
    pub in_a_hold: String,
    /// The same.
    pub in_an_abort: String,
    /// The same.
    pub at_a_steps_end: String,
}

/// Where a value can flow among a line's blocks. It may find too much, so it serves only to refuse a file and to warn.
#[derive(Debug)]
pub struct Flow<'a> {
    line: &'a Line,
    blocks: Vec<Described>,
    /// By point: the positions of the blocks that it can set going.
    readers: BTreeMap<PointId, Vec<usize>>,
}

impl<'a> Flow<'a> {
    /// It ends at a batch, whose phases answer for themselves.
    pub fn of(line: &'a Line) -> Self {
        let blocks = line.every_block().filter(|block| !matches!(block.id, BlockId::Batch(_)));
        let blocks = Vec::from_iter(blocks);
        let mut readers: BTreeMap<PointId, Vec<usize>> = BTreeMap::new();
        for (position, block) in blocks.iter().enumerate() {
            let is_on_or_off = matches!(block.id, BlockId::Motor(_) | BlockId::Station(_));
            for reading in &block.readings {
                let purpose = reading.test.map(|test| test.purpose);
                let only_stops = matches!(purpose, Some(Purpose::Interlock | Purpose::Feedback));
                if !(is_on_or_off && only_stops) {
                    readers.entry(reading.point).or_default().push(position);
                }
            }
            for &point in &block.points {
                readers.entry(point).or_default().push(position);
            }
        }
        Self { line, blocks, readers }
    }

    /// Every actuator that an assignment to this can move.
    pub fn reach(&self, from: Binding) -> Actuators {
        let mut found = Actuators::from_iter(from.actuator());
        let mut points = Vec::from_iter(from.point());
        let mut passed = BTreeSet::new();
        while let Some(point) = points.pop() {
            for &position in self.readers.get(&point).into_iter().flatten() {
                if !passed.insert(position) {
                    continue;
                }
                let block = &self.blocks[position];
                match block.id {
                    BlockId::Station(id) => found.extend([id]),
                    BlockId::Motor(at) => found.extend([self.line.motors[at].actuator]),
                    BlockId::Master(at) | BlockId::Cascade(at) => {
                        found.extend(self.line.actuators_below(at));
                    }
                    BlockId::Program(at) => {
                        let program = &self.line.programs[at];
                        found.extend(program.targets().filter_map(Binding::actuator));
                        points.extend(program.assigned_points());
                        points.extend(&block.points);
                    }
                    BlockId::Calculation(_) | BlockId::Alarm(_) | BlockId::Batch(_) => {
                        points.extend(&block.points);
                    }
                }
            }
        }
        found
    }

    /// Every actuator that this point can move, or stop by an interlock.
    pub fn governed_by(&self, point: PointId) -> Actuators {
        let mut found = self.reach(Binding::Point(point));
        for block in &self.blocks {
            match block.id {
                _ if block.readings.iter().all(|reading| reading.point != point) => {}
                BlockId::Station(id) => found.extend([id]),
                BlockId::Motor(at) => found.extend([self.line.motors[at].actuator]),
                _ => {}
            }
        }
        found
    }

    /// Whether an interlock reads this point.
    pub fn is_interlocked_on(&self, point: PointId) -> bool {
        let mut readings = self.blocks.iter().flat_map(|block| &block.readings);
        readings.any(|reading| {
            reading.point == point
                && reading.test.is_some_and(|test| test.purpose == Purpose::Interlock)
        })
    }
}

impl BatchUnit {
    /// All that it and its own phases own.
    pub fn equipment(&self) -> Actuators {
        let of_phases = self.own_phases().flat_map(|phase| &phase.equipment.owns);
        of_phases.chain(&self.owns).copied().collect()
    }
}

impl Line {
    /// The actuators of the loop at this position, and of those that it feeds.
    pub fn actuators_below(&self, position: usize) -> Actuators {
        match &self.loops[position].target {
            Target::Legs(legs) => legs.iter().map(|leg| leg.actuator).collect(),
            target => target.loops().iter().flat_map(|&at| self.actuators_below(at)).collect(),
        }
    }

    /// The actuators that follow any of these points, perhaps through calculations.
    pub fn followers_of(&self, points: impl IntoIterator<Item = PointId>) -> Actuators {
        let mut reached = BTreeSet::from_iter(points);
        let mut rest = Vec::from_iter(self.calculations.iter().map(|it| (it.input_points(), it)));
        let reads = |inputs: &[PointId], reached: &BTreeSet<_>| {
            inputs.iter().any(|point| reached.contains(point))
        };
        while let Some(position) = rest.iter().position(|(inputs, _)| reads(inputs, &reached)) {
            let (_, calculation) = rest.swap_remove(position);
            reached.insert(calculation.point);
        }
        let mut followers = Actuators::new();
        for (id, actuator) in (0..).map(ActuatorId).zip(&self.actuators) {
            if actuator.follows.is_some_and(|point| reached.contains(&point)) {
                followers.insert(id);
            }
        }
        followers
    }

    /// A unit, and then those that it uses.
    pub fn train<'a>(&'a self, unit: &'a BatchUnit) -> impl Iterator<Item = &'a BatchUnit> {
        let used = self.batch_units.iter().filter(|other| unit.uses.contains(&other.name));
        [unit].into_iter().chain(used)
    }

    /// The name of the unit that declares the actuator or alarm which has this tag, if a batch can have that unit.
    pub fn vessel_of(&self, tag: &str) -> Option<&str> {
        let units = self.batch_units.iter().flat_map(|unit| unit.uses.iter().chain([&unit.name]));
        let declares = |unit: &&str| tag.strip_prefix(unit).is_some_and(|it| it.starts_with('-'));
        units.map(String::as_str).filter(declares).max_by_key(|unit| unit.len())
    }

    /// The owned actuators that a phase of this unit can move or times, be they its own or its batch's.
    pub fn moved_by(&self, unit: &BatchUnit, phase: &Phase) -> Actuators {
        let mut moved = &phase.equipment.owns | &phase.equipment.clock;
        moved.extend(phase.targets().filter_map(Binding::actuator));
        for request in &unit.requests {
            let is_its_own = phase.points.iter().any(|&(_, point)| point == request.point);
            if is_its_own || phase.targets().any(|it| it == Binding::Point(request.point)) {
                moved.extend(&request.moves);
            }
        }
        moved
    }

    /// The names of the units behind a gateway that another unit's batch can have.
    pub fn shared_units(&self, gateway: GatewayId) -> BTreeSet<&str> {
        let mut shared = BTreeSet::new();
        for unit in self.batch_units.iter().filter(|unit| unit.gateway == gateway) {
            let needed = unit.own_phases().flat_map(|phase| &phase.needs);
            shared.extend(unit.uses.iter().chain(needed).map(String::as_str));
        }
        shared
    }

    /// All that any batch or phase owns.
    pub fn batch_equipment(&self) -> Actuators {
        self.batch_units.iter().flat_map(BatchUnit::equipment).collect()
    }

    /// What the phases of more than one unit own.
    pub fn shared_equipment(&self) -> Actuators {
        let (mut seen, mut shared) = (Actuators::new(), Actuators::new());
        for id in self.batch_units.iter().flat_map(BatchUnit::equipment) {
            if !seen.insert(id) {
                shared.insert(id);
            }
        }
        shared
    }

    /// What each actuator does that a phase owns or can move.
    pub fn conduct(&self) -> Vec<Conduct> {
        let mut all = self.batch_equipment();
        for unit in &self.batch_units {
            all.extend(unit.phases.iter().flat_map(|phase| &phase.equipment.leaves));
        }
        all.into_iter().map(|id| self.conduct_of(id)).collect()
    }

    fn conduct_of(&self, id: ActuatorId) -> Conduct {
        let actuator = &self.actuators[id.index()];
        let (mut owners, mut phases) = (Vec::new(), Vec::new());
        for unit in &self.batch_units {
            if unit.owns.contains(&id) {
                owners.push(unit.name.clone());
            }
            for phase in unit.own_phases().filter(|phase| phase.equipment.owns.contains(&id)) {
                let tag = format!("{}-{}", unit.name, phase.name);
                owners.push(tag.clone());
                phases.push(Owner { tag, unit, phase });
            }
        }
        let [in_a_hold, in_an_abort, mut at_a_steps_end] = match actuator.safe {
            Some(safe) if !owners.is_empty() => [
                after(BatchState::Holding, &phases, safe),
                after(BatchState::Aborting, &phases, safe),
                if owners.len() > phases.len() {
                    GOES_ON_WITH_THE_BATCH.into()
                } else {
                    after_a_step(id, &phases, safe)
                },
            ],
            _ if self.is_interlocked_on_a_batch(id) => {
                ["as its interlocks say"; 3].map(String::from)
            }
            _ => ["goes on"; 3].map(String::from),
        };
        let is_lent = |unit: &BatchUnit| {
            unit.equipment().contains(&id) && {
                let shared = self.shared_units(unit.gateway);
                shared.contains(&*unit.name)
                    || self.vessel_of(&actuator.name).is_some_and(|it| shared.contains(it))
            }
        };
        if at_a_steps_end == GOES_ON_WITH_THE_BATCH && self.batch_units.iter().any(is_lent) {
            at_a_steps_end = "goes on while the batch has its unit".into();
        }
        Conduct { actuator: actuator.name.clone(), owners, in_a_hold, in_an_abort, at_a_steps_end }
    }

    fn is_interlocked_on_a_batch(&self, id: ActuatorId) -> bool {
        let mut states = BTreeSet::new();
        for unit in &self.batch_units {
            states.extend(unit.phases.iter().map(|phase| phase.state).chain([unit.points.state]));
        }
        let motors = self.motors.iter().filter(|motor| motor.actuator == id);
        let mut read = motors.flat_map(|motor| &motor.interlocks).flat_map(|it| it.points());
        read.any(|point| states.contains(point))
    }

    /// An owned actuator is safe while its owners rest, even if a high temperature would open it.
    pub fn ownership_warnings(&self) -> Vec<String> {
        let of_batches = self.batch_equipment();
        let mut owned = of_batches.clone();
        owned.extend(self.programs.iter().flat_map(|program| &program.owns));
        if owned.is_empty() {
            return Vec::new();
        }
        let inputs = self.calculations.iter().flat_map(|it| it.input_points());
        let sensors = inputs.filter(|&it| matches!(self.catalog.kind(it), PointKind::Measured(_)));
        let by_sensors = self.followers_of(sensors);
        let mut by_programs = Actuators::new();
        if !of_batches.is_empty() {
            let flow = Flow::of(self);
            for program in &self.programs {
                let outputs = program.points.iter().map(|&(_, point)| Binding::Point(point));
                by_programs.extend(program.targets().chain(outputs).flat_map(|it| flow.reach(it)));
            }
        }
        let tracking = (0..self.loops.len()).filter(|&at| self.loops[at].tracking.is_some());
        let by_tracking = Actuators::from_iter(tracking.flat_map(|at| self.actuators_below(at)));

        let mut warnings = Vec::new();
        for id in owned {
            let actuator = &self.actuators[id.index()];
            let Some(safe) = actuator.safe else { continue };
            let mover = if by_sensors.contains(&id) {
                "a sensor's calculation"
            } else if of_batches.contains(&id) && by_programs.contains(&id) {
                "a program"
            } else if by_tracking.contains(&id) {
                "a loop's `track`"
            } else {
                continue;
            };
            warnings.push(format!(
                "{}: {} stays at {safe}% while no owner is at work, even if {mover} would move it; \
                 if it must act then, as a quench must, put it in `leaves`",
                self.name, actuator.name
            ));
        }
        warnings
    }
}

/// A phase that owns an actuator.
struct Owner<'a> {
    tag: String,
    unit: &'a BatchUnit,
    phase: &'a Phase,
}

const GOES_ON_WITH_THE_BATCH: &str = "goes on until the batch ends";

/// What an actuator does after a hold or an abort.
fn after(order: BatchState, owners: &[Owner<'_>], safe: f32) -> String {
    let mut working = Vec::new();
    for Owner { tag, unit, phase } in owners {
        // An abort ends a step at once, unless it calls a phase.
        let lasts =
            order == BatchState::Holding || unit.phases.iter().any(|it| it.on.contains(&order));
        if phase.on.contains(&order) || phase.on.is_empty() && phase.through_hold && lasts {
            working.push(tag.as_str());
        }
    }
    let ends = owners.iter().all(|owner| !owner.phase.through_hold) || order != BatchState::Holding;
    match (working.join(", "), ends) {
        (none, _) if none.is_empty() => format!("{safe}%"),
        (working, false) => format!("as {working} says"),
        (working, true) => format!("as {working} says, then {safe}%"),
    }
}

fn after_a_step(id: ActuatorId, owners: &[Owner<'_>], safe: f32) -> String {
    let steps = owners.iter().filter(|owner| owner.phase.on.is_empty());
    let (leaving, others): (Vec<_>, Vec<_>) =
        steps.partition(|owner| owner.phase.equipment.leaves_to_batch.contains(&id));
    let leaving = Vec::from_iter(leaving.iter().map(|owner| owner.tag.as_str())).join(", ");
    match (leaving.is_empty(), others.is_empty()) {
        (true, _) => format!("{safe}%"),
        (false, true) => GOES_ON_WITH_THE_BATCH.into(),
        (false, false) => format!("goes on after {leaving}, and otherwise {safe}%"),
    }
}

/// The value of a written point at which its follower is safe. A calculation cannot be undone, so behind one it is the initial value.
pub fn value_at_rest(line: &Line, point: PointId) -> f64 {
    let (min, max) = line.catalog.span(point);
    let safe = line.actuators.iter().filter(|it| it.follows == Some(point)).find_map(|it| it.safe);
    safe.map_or(line.catalog.initial(point), |safe| min + (max - min) * f64::from(safe) / 100.0)
}

/// The output at which all of a loop's actuators are in their safe states, if there is one.
pub fn safe_output(line: &Line, target: &Target) -> Option<f64> {
    let Target::Legs(legs) = target else { return None };
    let safe = || {
        legs.iter()
            .filter_map(|it| Some((it, f64::from(line.actuators[it.actuator.index()].safe?))))
    };
    let mut outputs =
        safe().map(|(leg, at)| leg.closed_at + (leg.open_at - leg.closed_at) * at / 100.0);
    outputs.find(|&output| safe().all(|(leg, at)| leg.position(output) == at))
}
