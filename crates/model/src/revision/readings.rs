//! No tag changes between a written point and a reading, which is a measured or computed one.
//!
//! A reading's versions are above every written one's, so they would fall if it became written, and a client that
//! drops lower versions would freeze. The other way is refused too, since it could not be rolled back.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::Refusal;
use crate::catalog::{position_in, spell};
use crate::{Line, PointKind};

/// So many runs are remembered, which keeps a deed within its size.
const MOST_RUNS: usize = 5_000;

/// The readings that have left a line, as runs of numbered tags: the first of each, and their count. The oldest come first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct FormerReadings(Vec<(String, u32)>);

impl FormerReadings {
    /// The same after one more edit.
    pub fn after(&self, old: &Line, new: &Line) -> Self {
        let mut runs = self.0.clone();
        for id in old.catalog.ids().filter(|&id| old.catalog.kind(id) != PointKind::Written) {
            let tag = old.catalog.name(id);
            if new.catalog.find(&tag).is_some() {
                continue;
            }
            match runs.last_mut() {
                Some((first, count)) if position_in(first, &tag) == Some(*count) => *count += 1,
                _ => runs.push((tag, 1)),
            }
        }
        // A run that has left before keeps only its latest place.
        let mut seen = BTreeSet::new();
        let latest = runs.into_iter().rev().filter(|run| seen.insert(run.clone()));
        let mut runs = Vec::from_iter(latest.take(MOST_RUNS));
        runs.reverse();
        Self(runs)
    }

    /// Refuses a line that brings one of them back as a written point.
    pub fn check_returning(&self, new: &Line) -> Result<(), Refusal> {
        for (first, count) in &self.0 {
            let others = (1..*count).map(|at| spell(first, at..at + 1));
            for tag in [first.clone()].into_iter().chain(others) {
                if is_written(new, &tag) == Some(true) {
                    return Err(Refusal::Kind(tag));
                }
            }
        }
        Ok(())
    }
}

/// Refuses a tag that is written in only one of two lines that both have it.
pub fn check_kinds(old: &Line, new: &Line) -> Result<(), Refusal> {
    for (one, other) in [(old, new), (new, old)] {
        for id in one.catalog.range_of(PointKind::Written).map(crate::PointId) {
            let tag = one.catalog.name(id);
            if is_written(other, &tag) == Some(false) {
                return Err(Refusal::Kind(tag));
            }
        }
    }
    Ok(())
}

fn is_written(line: &Line, tag: &str) -> Option<bool> {
    Some(line.catalog.kind(line.catalog.find(tag)?) == PointKind::Written)
}
