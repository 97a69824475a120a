//! Which written points machinery goes by, however indirectly.

use std::collections::{BTreeMap, BTreeSet};

use crate::{ActuatorId, BlockId, Command, Line, Mode, PointId, PointKind, Remote, Usage};

impl Line {
    /// Each written point that an actuator follows, or is switched, limited or controlled by, with one such actuator. A loop's setpoint is none.
    pub fn points_that_move(&self) -> BTreeMap<PointId, ActuatorId> {
        let mut read = Vec::new();
        for block in self.every_block() {
            let actuator = match block.id {
                BlockId::Station(it) => it,
                BlockId::Motor(at) => self.motors[at].actuator,
                _ => continue,
            };
            read.extend(block.readings.iter().map(|it| (it.point, actuator)));
        }
        let (mut inputs, mut setpoints) = (Vec::new(), BTreeSet::new());
        for block in &self.loops {
            let remote = if let Some(Remote::Point(it)) = block.remote { Some(it) } else { None };
            let others = block.inputs().filter(|&it| Some(it) != remote);
            inputs.extend(others.map(|it| (it, block.actuator)));
            setpoints.insert(block.points.setpoint);
            let conditions = block.tracking.iter().flat_map(|it| &it.when);
            read.extend(conditions.flat_map(|it| it.points()).map(|&it| (it, block.actuator)));
        }
        let mut moving = self.written_sources(inputs);
        moving.retain(|it, _| !setpoints.contains(it));
        moving.extend(self.written_sources(read));
        moving
    }

    /// The writes that take out of automatic each loop and motor that goes by any of these written points.
    pub fn orders_to_ignore(&self, points: &BTreeSet<PointId>) -> Vec<(PointId, f64)> {
        let loops = self.loops.iter().map(|it| {
            let tracked = it.tracking.iter().flat_map(|it| &it.when).flat_map(|it| it.points());
            (
                Vec::from_iter(it.inputs().chain(tracked.copied())),
                it.points.mode,
                Mode::Manual.value(),
            )
        });
        let motors = self
            .motors
            .iter()
            .filter_map(|it| Some((vec![it.auto?.pv], it.command, Command::Stop.value())));
        let goes_by_one = |read: &[PointId]| {
            let sources = self.written_sources(read.iter().map(|&it| (it, ())).collect());
            sources.keys().any(|it| points.contains(it))
        };
        loops.chain(motors).filter(|it| goes_by_one(&it.0)).map(|it| (it.1, it.2)).collect()
    }

    /// The settings that programs and phases go by or assign to, other than the parameters with which batches start.
    pub fn points_that_steer_programs(&self) -> BTreeSet<PointId> {
        let parameters = BTreeSet::from_iter(self.recipe_parameters());
        let mut read = Vec::new();
        for block in self.every_block() {
            let points = block.readings.iter().map(|it| (it.point, ()));
            match block.id {
                BlockId::Program(_) => read.extend(points),
                BlockId::Batch(_) => read.extend(points.filter(|it| !parameters.contains(&it.0))),
                _ => {}
            }
        }
        let sources = (self.written_sources(read).into_keys())
            .chain(self.programs.iter().flat_map(|it| it.assigned_points()))
            .chain(self.batch_units.iter().flat_map(|it| it.assigned_points()));
        sources.filter(|&it| self.catalog.usage(it) == Usage::Setting).collect()
    }

    /// They move nothing, since a batch keeps the values with which it started.
    pub fn recipe_parameters(&self) -> impl Iterator<Item = PointId> {
        let recipes = self.batch_units.iter().flat_map(|it| &it.recipes);
        recipes.flat_map(|it| &it.parameters).map(|it| it.1)
    }

    /// Follows points back through calculations, alarms and working setpoints. Each that is written has the mark of one that led to it.
    fn written_sources<T: Copy>(&self, mut left: Vec<(PointId, T)>) -> BTreeMap<PointId, T> {
        let calculations =
            self.calculations.iter().map(|it| (it.point, Vec::from_iter(it.inputs())));
        let mut inputs = BTreeMap::from_iter(calculations);
        for alarm in &self.alarms {
            let watched = alarm.unless.iter().chain([&alarm.when]).flat_map(|it| it.points());
            inputs.insert(
                alarm.active,
                watched.copied().chain(alarm.limit).chain(alarm.tuning()).collect(),
            );
        }
        let loops = self.loops.iter().map(|it| it.points);
        inputs.extend(loops.map(|it| (it.working_setpoint, vec![it.setpoint])));
        let mut found = BTreeMap::new();
        while let Some((point, mark)) = left.pop() {
            if found.insert(point, mark).is_none() {
                left.extend(inputs.get(&point).into_iter().flatten().map(|&it| (it, mark)));
            }
        }
        found.retain(|it, _| {
            self.catalog.kind(*it) == PointKind::Written && !inputs.contains_key(it)
        });
        found
    }
}
