//! Which writes can only stop something, and which orders from before them they make void.

use std::collections::{BTreeMap, BTreeSet};

use fixedbitset::FixedBitSet;

use crate::{
    BlockId, Command, Described, GatewayId, Line, Mode, PointId, PointKind, Purpose, Reading,
    Schedule, StopPoint, Test,
};

/// What a write of each of a line's points means to the blocks that use it.
#[derive(Clone, Debug)]
pub struct Halts {
    roles: BTreeMap<PointId, Role>,
    uses: BTreeMap<PointId, Vec<Use>>,
    /// The same, by the gateway of each block.
    uses_at: BTreeMap<(PointId, GatewayId), Vec<Use>>,
    /// Each mode, and each setting that can halt, with every gateway whose blocks use it.
    readers: BTreeSet<(PointId, GatewayId)>,
    /// [`Line::stops`].
    stops: BTreeMap<PointId, StopPoint>,
    /// By each batch's start, and each unit's prompt.
    operands: BTreeMap<PointId, Vec<PointId>>,
    /// A bit for each point that is among any of those, or takes orders.
    special: FixedBitSet,
}

/// What a point is to its own block.
#[derive(Clone, Copy, Debug)]
enum Role {
    Command,
    Trip {
        command: PointId,
    },
    Fault,
    Mark {
        of: PointId,
    },
    Mode {
        manual: PointId,
    },
    Acknowledged,
    Shelve,
    /// It holds, stops or aborts a batch.
    Batch {
        restart: PointId,
    },
}

/// What another block makes of a written point.
#[derive(Clone, Copy, Debug)]
enum Use {
    Condition(Test),
    /// An actuator follows it, and is in its safe state at this value.
    SafeAt(f32),
    /// An expression or a program may make anything of it.
    Opaque,
}

impl Halts {
    /// Those of a line.
    pub fn new(line: &Line) -> Self {
        Self::with_schedule(line, &line.schedule())
    }

    /// The same, for one who has its schedule.
    pub fn with_schedule(line: &Line, schedule: &Schedule) -> Self {
        let motors = line.motors.iter().flat_map(|it| {
            let marks = [(it.held, it.command), (it.locked, it.trip)]
                .map(|(mark, of)| (mark, Role::Mark { of }));
            let trip = Role::Trip { command: it.command };
            [(it.command, Role::Command), (it.trip, trip)].into_iter().chain(marks)
        });
        let loops =
            line.loops.iter().map(|it| (it.points.mode, Role::Mode { manual: it.points.manual }));
        let programs = line
            .programs
            .iter()
            .flat_map(|it| [(it.fault, Role::Fault), (it.locked, Role::Mark { of: it.fault })]);
        let alarms = (line.alarms.iter())
            .flat_map(|it| [(it.acknowledged, Role::Acknowledged), (it.shelve, Role::Shelve)]);
        let batches = line.batch_units.iter().map(|it| it.points).flat_map(|it| {
            [it.hold, it.stop, it.abort].map(|point| (point, Role::Batch { restart: it.restart }))
        });
        let roles = motors.chain(loops).chain(programs).chain(batches).chain(alarms).collect();
        let special = FixedBitSet::new();
        let mut halts = Self {
            roles,
            uses: BTreeMap::new(),
            uses_at: BTreeMap::new(),
            readers: BTreeSet::new(),
            stops: line.stops.clone(),
            operands: operands(line),
            special,
        };
        note_uses(line, &schedule.blocks, &mut halts);
        let orders = line.orders().into_iter().chain(halts.readers.iter().copied()).map(|it| it.0);
        for point in halts.roles.keys().chain(halts.uses.keys()).copied().chain(orders) {
            halts.special.grow_and_insert(point.index());
        }
        halts
    }

    /// Whether no write of this point is a halt or an order, or needs a date or a mark. It is far quicker to ask.
    pub fn is_plain(&self, point: PointId) -> bool {
        !self.special.contains(point.index())
    }

    /// Whether this point is one of the [marks](Line::marks) that a stop leaves.
    pub fn is_mark(&self, point: PointId) -> bool {
        matches!(self.roles.get(&point), Some(Role::Mark { .. }))
    }

    /// The point whose stop leaves this mark, or else this point itself.
    pub fn without_mark(&self, point: PointId) -> PointId {
        if let Some(&Role::Mark { of }) = self.roles.get(&point) { of } else { point }
    }

    /// The points whose values an order to this one goes by, as they stand when it is saved. It is among them itself.
    pub fn operands_of(&self, point: PointId) -> &[PointId] {
        self.operands.get(&point).map_or(&[], Vec::as_slice)
    }

    /// Forgets the other points.
    pub fn retain(&mut self, is_wanted: impl Fn(PointId) -> bool) {
        self.roles.retain(|&point, _| is_wanted(point));
        self.uses.retain(|&point, _| is_wanted(point));
        self.stops.retain(|&point, _| is_wanted(point));
        self.operands.retain(|&point, _| is_wanted(point));
        self.uses_at.retain(|it, _| is_wanted(it.0));
        self.readers.retain(|it| is_wanted(it.0));
    }

    /// Whether this write may be a halt that the next could hide from control, since it leaves no [mark](Line::marks).
    pub fn is_fleeting(&self, point: PointId, value: f64) -> bool {
        if self.is_plain(point) {
            return false;
        }
        let stops = |it: &Use| {
            matches!(it, Use::Condition(test) if test.purpose != Purpose::Permissive)
                && it.bars(value)[0]
        };
        match self.roles.get(&point) {
            Some(role) => matches!(role, Role::Batch { .. }) && self.stops(point, value),
            // A value that only raises an alarm must not take the place of one that stops.
            None if self.stops.contains_key(&point) => self.stops(point, value),
            None => self.uses.get(&point).is_some_and(|uses| uses.iter().any(stops)),
        }
    }

    /// Whether this write could lift some halt of its point, however late it comes.
    pub fn may_lift(&self, point: PointId, value: f64) -> bool {
        if self.is_plain(point) || self.readers_of(point).next().is_none() {
            return false;
        }
        let frees = |it: &Use| !matches!(it, Use::Opaque) && !it.bars(value)[0];
        match self.roles.contains_key(&point) {
            true => !self.stops(point, value),
            false => self.uses[&point].iter().any(frees),
        }
    }

    /// If some write of this point could, the gateways whose blocks use it.
    pub fn readers_of(&self, point: PointId) -> impl Iterator<Item = GatewayId> {
        let readers = self.readers.range((point, GatewayId(0))..);
        readers.take_while(move |it| it.0 == point).map(|it| it.1)
    }

    /// This point, if some value of it is a client's halt, and those whose orders that makes void.
    pub fn ever_halted_by(&self, point: PointId) -> impl Iterator<Item = PointId> + use<> {
        let halted = match self.roles.get(&point) {
            Some(
                &(Role::Trip { command: other }
                | Role::Mode { manual: other }
                | Role::Batch { restart: other }),
            ) => [Some(point), Some(other)],
            Some(Role::Command | Role::Fault) => [Some(point), None],
            Some(Role::Mark { .. } | Role::Acknowledged | Role::Shelve) | None => {
                [self.readers_of(point).next().and(Some(point)), None]
            }
        };
        halted.into_iter().flatten()
    }

    /// Whether this stops or locks out a motor or a program, holds or ends a batch, puts a loop in manual, or sets
    /// the interlocks of a [`StopPoint`].
    pub fn stops(&self, point: PointId, value: f64) -> bool {
        match self.roles.get(&point) {
            Some(Role::Command) => Command::of(value) == Command::Stop,
            Some(Role::Trip { .. } | Role::Fault | Role::Mark { .. }) => value != 0.0,
            Some(Role::Mode { .. }) => Mode::of(value) == Mode::Manual,
            Some(Role::Batch { .. }) => value != 0.0,
            Some(Role::Acknowledged | Role::Shelve) => false,
            None => self.stops.get(&point).is_some_and(|stop| stop.holds(value)),
        }
    }

    /// Whether this is a stop that opens nothing, and so may be carried out without the rest of its write.
    pub fn goes_alone(&self, point: PointId, value: f64) -> bool {
        self.stops(point, value) && !self.stops.get(&point).is_some_and(|stop| stop.may_also_open)
    }

    /// Whether this change is such a stop, sets an interlock or withdraws a permissive, or sends an actuator to its
    /// safe state.
    pub fn halts(&self, point: PointId, from: f64, to: f64) -> bool {
        let Some(uses) = self.uses.get(&point).filter(|_| !self.roles.contains_key(&point)) else {
            return self.stops(point, to);
        };
        let is_interlock =
            |it: &&Use| matches!(it, Use::Condition(it) if it.purpose == Purpose::Interlock);
        let mut interlocks = uses.iter().filter(is_interlock).peekable();
        let sets_all = interlocks.peek().is_some() && interlocks.all(|it| it.bars(to)[0]);
        let lifts = |it: &Use| match it {
            Use::Condition(_) => it.bars(from)[1] && !it.bars(to)[1],
            Use::SafeAt(_) | Use::Opaque => !it.bars(to)[0],
        };
        sets_all || uses.iter().any(|it| it.bars(to)[0]) && !uses.iter().any(lifts)
    }

    /// Whether this gateway's blocks read the point, and this value is known to stand in the way of none of them.
    pub fn spares(&self, gateway: GatewayId, point: PointId, value: f64) -> bool {
        let spares = |it: &Use| match it {
            Use::Condition(test) if test.is_movable() => false,
            Use::Condition(_) | Use::SafeAt(_) => !it.bars(value)[0],
            Use::Opaque => false,
        };
        !self.roles.contains_key(&point)
            && self.uses_at.get(&(point, gateway)).is_some_and(|uses| uses.iter().all(spares))
    }

    /// Whether a write of one of [`Line::orders`] counts however late it is.
    pub fn is_never_late(&self, point: PointId, value: f64) -> bool {
        self.voids(point, value).any(|voided| voided == point)
    }

    /// The points whose orders from before this write must not count after it.
    pub fn voids(&self, point: PointId, value: f64) -> impl Iterator<Item = PointId> + use<> {
        let own = self.stops(point, value).then_some(point);
        let voided = match self.roles.get(&point) {
            // After a reset, too, a motor needs a new command.
            Some(&Role::Trip { command }) => [own, Some(command)],
            Some(&Role::Mode { manual }) => [own, own.and(Some(manual))],
            Some(&Role::Batch { restart }) => [own, own.and(Some(restart))],
            Some(Role::Command | Role::Fault) => [own, None],
            Some(Role::Acknowledged) => [(value < 0.5).then_some(point), None],
            Some(Role::Shelve) => [(value == 0.0).then_some(point), None],
            Some(Role::Mark { .. }) | None => [None; 2],
        };
        voided.into_iter().flatten()
    }
}

impl Use {
    /// Whether a value stands in the block's way: as it is, and eased by the deadband.
    fn bars(&self, value: f64) -> [bool; 2] {
        match *self {
            Self::Condition(test) => test
                .verdict(value, |_| None)
                .map(|holds| holds != (test.purpose == Purpose::Permissive)),
            Self::SafeAt(safe) => [value as f32 == safe; 2],
            Self::Opaque => [false; 2],
        }
    }
}

fn operands(line: &Line) -> BTreeMap<PointId, Vec<PointId>> {
    let mut operands = BTreeMap::new();
    for unit in &line.batch_units {
        operands.insert(unit.points.prompt, vec![unit.points.prompt, unit.points.answer]);
        for recipe in &unit.recipes {
            let amounts = recipe.parameters.iter().map(|&(_, point)| point);
            operands.insert(recipe.start, amounts.chain([recipe.start]).collect());
        }
    }
    operands
}

/// An alarm that a block reads is taken to stand in that block's way while it is raised.
fn note_uses(line: &Line, blocks: &[Described], Halts { uses, uses_at, readers, .. }: &mut Halts) {
    let of_blocks = BTreeSet::from_iter(blocks.iter().flat_map(|block| &block.points));
    let is_setting = |point| !line.stops.contains_key(&point) && !of_blocks.contains(&point);
    for block in blocks {
        let is_written = |it: &&Reading| line.catalog.kind(it.point) == PointKind::Written;
        for &Reading { point, test } in block.readings.iter().filter(is_written) {
            let station = if let BlockId::Station(id) = block.id { Some(id) } else { None };
            let follower =
                station.map(|id| &line.actuators[id.index()]).filter(|it| it.follows.is_some());
            let (min, max) = line.catalog.span(point);
            let value_at = |percent: f32| min + (max - min) * f64::from(percent) / 100.0;
            let used = match (test, follower.and_then(|it| it.safe)) {
                (Some(Test { purpose: Purpose::Feedback, .. }), _) => continue,
                (Some(Test { purpose: Purpose::Interlock, .. }), _) if is_setting(point) => {
                    Use::Opaque
                }
                (Some(test), _) => Use::Condition(test),
                (None, Some(safe)) => Use::SafeAt(value_at(safe) as f32),
                (None, None) => Use::Opaque,
            };
            uses.entry(point).or_default().push(used);
            uses_at.entry((point, block.gateway)).or_default().push(used);
            readers.insert((point, block.gateway));
        }
    }
    // Other sections read a block's own points from its state, and not from the log.
    let keepers = BTreeMap::from_iter(line.keepers());
    readers.retain(|(point, reader)| {
        keepers.get(point).is_none_or(|it| it == reader)
            && uses[point].iter().any(|it| !matches!(it, Use::Opaque))
    });
    readers.extend(line.loops.iter().map(|it| (it.points.mode, it.gateway)));
}
