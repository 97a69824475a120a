//! From one revision's ids to another's, by name.

use std::collections::HashMap;
use std::ops::Range;

use crate::{ActuatorId, GatewayId, Line, Loops, PointId, Writes};

/// What each id of one revision is in another, which may be earlier or later. `None` is what that lacks.
#[derive(Clone, Debug)]
pub struct Renumbering {
    /// Runs of ids, in order, each with what its first becomes.
    points: Vec<(Range<u32>, u32)>,
    actuators: Places,
    gateways: Places,
    loops: Places,
    alarms: Places,
}

#[derive(Clone, Debug)]
struct Places(Vec<Option<usize>>);

impl Renumbering {
    /// This looks every name up, which takes milliseconds: keep it off a drive thread.
    pub fn between(from: &Line, to: &Line) -> Self {
        Self {
            points: from.catalog.runs_in(&to.catalog),
            actuators: Places::by_name(&from.actuators, &to.actuators, |it| &it.name),
            gateways: Places::of_gateways(from, to),
            loops: Places::by_name(&from.loops, &to.loops, |it| &it.name),
            alarms: Places::by_name(&from.alarms, &to.alarms, |it| &it.name),
        }
    }

    /// A point that was written and is now computed, say, is another point.
    pub fn point(&self, PointId(id): PointId) -> Option<PointId> {
        let (ids, first) =
            self.points.get(self.points.partition_point(|(ids, _)| ids.end <= id))?;
        Some(PointId(first + id.checked_sub(ids.start)?))
    }

    /// Whatever is kept by point, less what is of points that go.
    pub fn keys<T, C>(&self, all: impl IntoIterator<Item = (PointId, T)>) -> C
    where
        C: FromIterator<(PointId, T)>,
    {
        all.into_iter().filter_map(|(point, it)| Some((self.point(point)?, it))).collect()
    }

    /// Some entries of the log.
    pub fn writes(&self, writes: &Writes) -> Writes {
        Writes {
            through: writes.through,
            settings: self.keys(writes.settings.iter().copied()),
            marks: self.keys(writes.marks.clone()),
            has_all_marks: writes.has_all_marks,
            halts: self.keys(writes.halts.clone()),
            at_orders: self.keys(writes.at_orders.clone()),
        }
    }

    /// Some loops.
    pub fn loops(&self, loops: &Loops) -> Loops {
        let mut staying = Loops::default();
        for it in loops.iter().filter_map(|it| self.pid_loop(it)) {
            staying.insert(it);
        }
        staying
    }

    /// An actuator.
    pub fn actuator(&self, id: ActuatorId) -> Option<ActuatorId> {
        self.actuators.of(id.index()).map(|at| ActuatorId(at as u16))
    }

    /// A gateway.
    pub fn gateway(&self, id: GatewayId) -> Option<GatewayId> {
        self.gateways.of(id.index()).map(|at| GatewayId(at as u8))
    }

    /// A position in [`Line::loops`].
    pub fn pid_loop(&self, position: usize) -> Option<usize> {
        self.loops.of(position)
    }

    /// A position in [`Line::alarms`].
    pub fn alarm(&self, position: usize) -> Option<usize> {
        self.alarms.of(position)
    }
}

impl Places {
    fn of_gateways(from: &Line, to: &Line) -> Self {
        let place = |seat| {
            let mut all = to.roster().gateway_ids();
            Some(
                all.find(|&it| from.roster().has(seat) && to.name_of(it) == from.name_of(seat))?
                    .index(),
            )
        };
        Self(from.roster().gateway_seats().map(place).collect())
    }

    fn by_name<T>(from: &[T], to: &[T], name: impl Fn(&T) -> &String) -> Self {
        let places: HashMap<_, _> = to.iter().map(&name).zip(0..).collect();
        Self(from.iter().map(|it| places.get(name(it)).copied()).collect())
    }

    fn of(&self, position: usize) -> Option<usize> {
        *self.0.get(position)?
    }
}
