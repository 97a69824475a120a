//! Tells the audit of each change of unit, and holds a value with a new version to more than the audit can see.

use std::collections::{BTreeMap, BTreeSet};

use baton_audit::{FaultKind, Time};
use baton_model::{CopyId, Line, PointId, PointKind};
use baton_points::{Reading, Request};

use super::{Answer, CallId, Judge};
use crate::revising::renamed;

#[derive(Default)]
pub(super) struct Units {
    /// Each watched point's, with the last revision that had the point.
    latest: BTreeMap<PointId, (u64, String)>,
    /// Each revision, with each watched point whose unit it changes.
    changes: Vec<(u64, PointId)>,
    /// The revision by which each copy last answered a read.
    read_by: BTreeMap<CopyId, u64>,
    /// The bits of each value that a survivor has found in a gateway's state.
    inherited: BTreeSet<u64>,
}

impl Units {
    pub fn asked(&mut self, request: &Request) {
        if let Request::InUse(writes) = request {
            self.inherited.extend(writes.settings.iter().map(|it| it.1.value.to_bits()));
        }
    }
}

impl Judge {
    /// A written point is renewed once for the whole line.
    pub(super) fn note_units(&mut self, t: Time, line: &Line) {
        let number = line.revision.number;
        for point in self.watched.clone() {
            let Some(own) = renamed(point, &self.line, line) else { continue };
            let first = || (self.line.revision.number, self.line.catalog.unit(point).to_owned());
            let latest = self.units.latest.entry(point).or_insert_with(first);
            let unit = line.catalog.unit(own);
            if latest.0 < number && std::mem::replace(latest, (number, unit.to_owned())).1 != unit {
                self.units.changes.push((number, point));
                if self.is_written(point) {
                    self.record_unit(t, point);
                }
            }
        }
    }

    /// A copy is about to answer a read. Once it has changed over, a sensor shows nothing until its first reading in the new unit.
    pub fn reads_by(&mut self, t: Time, copy: CopyId, revision: u64) {
        let last = self.units.read_by.insert(copy, revision).unwrap_or(revision);
        for (number, point) in self.units.changes.clone() {
            if last < number && number <= revision && !self.is_written(point) {
                self.record_unit(t, point);
            }
        }
    }

    /// A saved value has a later version only if it was the log's last before a renewal, or a survivor had inherited it.
    pub(super) fn check_new_version(&mut self, t: Time, point: PointId, reading: &Reading) {
        let (Some(value), Some(version)) = (reading.value, reading.version) else { return };
        let call = Some(CallId::of_value(value)).filter(|it| it.0 > 0 && self.is_written(point));
        let saved = call.and_then(|it| self.answer(it)).and_then(Answer::saved);
        if saved.is_none_or(|saved| version <= saved) || self.misled_since <= t {
            return;
        }
        if self.was_chosen(point, value) {
            return;
        }
        let last =
            version.position().and_then(|it| self.control.prefix.last_write(point, it.into()));
        let is_renewed = self.units.changes.iter().any(|it| it.1 == point)
            && version.serial() == (0, 0)
            && last.is_some_and(|it| it.1 == value || self.may_be_gone(CallId::of_value(it.1), t));
        if !is_renewed && !self.units.inherited.contains(&value.to_bits()) {
            let point = &self.names[&point];
            self.accuse(t, format!("new version: {point} is {value} at {version}, after {last:?}"));
        }
    }

    fn is_written(&self, point: PointId) -> bool {
        self.line.catalog.kind(point) == PointKind::Written
    }

    fn record_unit(&mut self, t: Time, point: PointId) {
        self.record_fault(t, t, FaultKind::UnitChanged(self.names[&point].clone()));
    }
}
