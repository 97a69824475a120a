//! The written points as readers get them: committed, and on this copy's own disk.
//!
//! A copy that returns alone from a blackout drives on what its disk holds, and that must not be older than
//! what it has shown. Control and the other copies do not wait. Values appear in the log's order, and all that
//! wait for one save together, so no reader sees a part of a batch.

use std::collections::{BTreeMap, VecDeque};

use baton_log::{Cell, Version, Versions};
use baton_model::{LocalTime, PointId, Transition};

use super::context::Context;
use super::disk::{OwnDisk, SaveNumber};

/// One for the save in flight, and one for the next. A third means that the first one's has failed.
const MOST_GROUPS: usize = 2;

#[derive(Clone, Debug)]
pub(super) struct Shown {
    /// By point.
    values: Vec<f64>,
    versions: Versions,
    groups: VecDeque<Group>,
    /// Readers get every write that was saved before this.
    level_at: Option<LocalTime>,
}

/// The values that wait for one save.
#[derive(Clone, Debug)]
struct Group {
    save: SaveNumber,
    cells: BTreeMap<PointId, Cell>,
    /// When what is shown in their place was last known to be current.
    current_at: LocalTime,
    /// What the level will be once they are shown.
    level_at: Option<LocalTime>,
}

impl Shown {
    pub fn new(cx: &Context) -> Self {
        Self {
            values: cx.written_points().map(|it| cx.cell(it).value).collect(),
            versions: cx.written_points().map(|it| cx.as_read(it).version).collect(),
            groups: VecDeque::new(),
            level_at: None,
        }
    }

    /// A point that nobody has written shows the new file's value.
    pub fn revise(&mut self, cx: &Context, transition: &Transition) {
        let cell = |point| {
            let shown = transition.back.point(point).and_then(|it| self.get(it));
            cx.or_initial(point, shown.unwrap_or_else(|| cx.as_read(point)))
        };
        let cells = Vec::from_iter(cx.written_points().map(cell));
        self.values = cells.iter().map(|it| it.value).collect();
        self.versions = cells.iter().map(|it| it.version).collect();
        for group in &mut self.groups {
            group.cells = transition.ids.keys(std::mem::take(&mut group.cells));
            group.cells.retain(|point, it| {
                *it = cx.or_initial(*point, *it);
                it.version.max(self.versions.get(point.index())) > Version::INITIAL
            });
        }
    }

    pub fn get(&self, point: PointId) -> Option<Cell> {
        Some(Cell {
            value: *self.values.get(point.index())?,
            version: self.versions.get(point.index()),
        })
    }

    fn set(&mut self, point: PointId, Cell { version, value }: Cell) {
        self.values[point.index()] = value;
        self.versions.set(point.index(), version);
    }

    /// Shows a value once the disk has synced `save`.
    pub fn show(
        &mut self,
        disk: &OwnDisk,
        (save, current_at): (SaveNumber, LocalTime),
        point: PointId,
        cell: Cell,
    ) {
        if self.groups.is_empty() && disk.has_synced(save) {
            self.set(point, cell);
            return;
        }
        if self.get(point) == Some(cell) && self.withheld_since(point).is_none() {
            return;
        }
        if self.last_save() < Some(save) {
            self.merge_failed();
            self.groups.push_back(Group {
                save,
                cells: BTreeMap::new(),
                current_at,
                level_at: None,
            });
        }
        self.groups.back_mut().expect("one has been pushed").cells.insert(point, cell);
    }

    /// We have been given every write that was saved before this time.
    pub fn note_level(&mut self, at: LocalTime) {
        *self.groups.back_mut().map_or(&mut self.level_at, |last| &mut last.level_at) = Some(at);
    }

    pub fn is_level_since(&self, time: LocalTime) -> bool {
        self.level_at >= Some(time)
    }

    fn merge_failed(&mut self) {
        if let Some(next) = self.groups.remove(MOST_GROUPS - 1) {
            self.groups[0].save = next.save;
            self.groups[0].level_at = self.groups[0].level_at.max(next.level_at);
            self.groups[0].cells.extend(next.cells);
        }
    }

    pub fn release_synced(&mut self, disk: &OwnDisk) {
        while let Some(group) = self.groups.pop_front_if(|it| disk.has_synced(it.save)) {
            self.level_at = self.level_at.max(group.level_at);
            for (point, cell) in group.cells {
                self.set(point, cell);
            }
        }
    }

    /// If a later value waits, when the one that is shown was last known to be current.
    pub fn withheld_since(&self, point: PointId) -> Option<LocalTime> {
        self.groups.iter().find(|it| it.cells.contains_key(&point)).map(|it| it.current_at)
    }

    /// The earliest such time of any point.
    pub fn oldest(&self) -> Option<LocalTime> {
        self.groups.front().map(|it| it.current_at)
    }

    /// The save after which readers have all that is committed now, if they lack anything.
    pub fn last_save(&self) -> Option<SaveNumber> {
        self.groups.back().map(|it| it.save)
    }
}
