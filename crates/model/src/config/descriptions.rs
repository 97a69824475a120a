//! What people call their tags. Control never reads it.

use std::ops::Range;
use std::sync::Arc;

use super::file::{Description, Name};
use super::names::Pattern;
use super::scope::Unit;
use crate::{Line, PointId};

/// Runs of ids, in order. Each entry of the file has one text, however many tags it stands for.
#[derive(Clone, Debug, Default)]
pub struct Descriptions(Vec<(Range<u32>, Arc<str>)>);

impl Descriptions {
    pub(super) fn new(units: &[Unit<'_>], line: &Line) -> Self {
        let mut all = Self::default();
        for unit in units {
            let table = unit.table;
            let points = (table.points.iter().map(|it| (&it.name, &it.description)))
                .chain(table.sensors.iter().map(|it| (&it.name, &it.description)))
                .chain(table.calculations.iter().map(|it| (&it.name, &it.description)));
            for entry in points {
                all.add(unit, entry, |tag| line.catalog.find(tag));
            }
            for it in &table.actuators {
                let find = |tag: &str| Some(line.id_to_read(line.actuator_named(tag)?));
                all.add(unit, (&it.name, &it.description), find);
            }
            for it in &table.loops {
                all.add(unit, (&it.name, &it.description), |tag| line.setpoint_of(tag));
            }
        }
        all.0.sort_by_key(|it| it.0.start);
        all.0.shrink_to_fit();
        all
    }

    fn add(
        &mut self,
        unit: &Unit<'_>,
        (name, text): (&Name, &Option<Description>),
        find: impl Fn(&str) -> Option<PointId>,
    ) {
        let (Some(Description(text)), Ok(pattern)) = (text, Pattern::parse(name)) else { return };
        let first = find(&unit.tag(pattern.first()));
        self.0.extend(first.map(|PointId(first)| (first..first + pattern.count(), text.clone())));
    }

    fn of(&self, PointId(id): PointId) -> Option<&str> {
        let (ids, text) = self.0.get(self.0.partition_point(|it| it.0.end <= id))?;
        ids.contains(&id).then_some(text)
    }
}

impl Line {
    /// That of something [readable](Self::readable), or an empty text. A block's points, such as `M1.CMD`, have the block's.
    pub fn description(&self, id: PointId) -> &str {
        if self.descriptions.0.is_empty() {
            return "";
        }
        let block = match self.name_of_readable(id).split_once('.') {
            Some((block, _)) => self.setpoint_of(block).or_else(|| self.readable(block)),
            None => Some(id),
        };
        block.and_then(|id| self.descriptions.of(id)).unwrap_or_default()
    }

    /// A loop has no id of its own, so its description is kept under this one.
    fn setpoint_of(&self, pid_loop: &str) -> Option<PointId> {
        self.catalog.find(&format!("{pid_loop}.SP"))
    }
}
