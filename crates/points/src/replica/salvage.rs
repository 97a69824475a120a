//! Saved values that a provisional election gave up, because it rested on a disk that nobody knew to be old.
//!
//! The copy that returns with them takes the line's history, and then writes each again unless the point has been
//! written since. It counts as joined only then, so no restarted copy serves without them. They are plain writes,
//! and so no orders. What a reseed gave up stays given up.

use std::collections::BTreeMap;

use baton_log::{Cell, Operation, Version};
use baton_model::{PointId, Renumbering, Restart, Setting};

use super::context::Context;
use crate::MAX_BATCH;
use crate::registers::Purpose;

#[derive(Clone, Debug, Default)]
pub(super) struct Salvage {
    /// Our values before the snapshot that has just come.
    before: Option<BTreeMap<PointId, Cell>>,
    owed: Vec<(PointId, Cell)>,
}

impl Salvage {
    /// A snapshot may be about to replace our values.
    pub fn note_values(&mut self, cx: &Context) {
        if cx.line.restart == Restart::Provisional {
            self.before.get_or_insert_with(|| values_at_tip(cx));
        }
    }

    /// It was of another history.
    pub fn note_fork(&mut self) {
        self.owed.extend(self.before.take().unwrap_or_default());
    }

    /// Call this after the log's events.
    pub fn advance(&mut self, cx: &mut Context) {
        let is_ours = |it: &Operation| matches!(it, Operation::Write { .. });
        self.before = None;
        self.owed.retain(|&(point, ours)| ours.version > cx.cell(point).version);
        if self.is_done() || !cx.log.status().is_serving || cx.chores.operations().any(is_ours) {
            return;
        }
        let reseed = cx.log.status().joined.reseed();
        self.owed.retain(|it| it.1.version.position().is_some_and(|at| at.view.reseed() == reseed));
        let due = self.owed.iter().take(MAX_BATCH).filter_map(|&(point, Cell { value, .. })| {
            let register = cx.registers.of(Purpose::Point(point))?;
            Some(((register, value), (register, cx.cell(point).version)))
        });
        let (values, conditions): (Vec<_>, _) = due.unzip();
        if !values.is_empty() {
            cx.chores.add(Operation::Write { values, conditions });
            cx.chores.submit(cx.now, &mut cx.log);
        }
    }

    pub fn renumber(&mut self, ids: &Renumbering) {
        self.before = self.before.take().map(|it| ids.keys(it));
        self.owed = ids.keys(std::mem::take(&mut self.owed));
    }

    pub fn is_done(&self) -> bool {
        self.owed.is_empty()
    }
}

/// A disk learns of a commit only with its next save, so our last entries may have been saved too.
fn values_at_tip(cx: &Context) -> BTreeMap<PointId, Cell> {
    let cell = |it: Setting| Cell { version: Version::of(it.position.into()), value: it.value };
    let later = cx.uncommitted().into_iter().map(|(point, it)| (point, cell(it)));
    cx.written_points().map(|point| (point, cx.cell(point))).chain(later).collect()
}
