//! What a change of unit does to readings, of which the audit knows nothing.

use std::collections::BTreeSet;

use baton_audit::{self as audit, Time, WriteAnswer};
use baton_model::{CopyId, Line, PointId, PointKind};
use baton_points::{Reading, Version};

use super::{CallId, Judge};
use crate::revising::renamed;

#[derive(Default)]
pub(super) struct Units {
    /// The points that have had another.
    changed: BTreeSet<PointId>,
    renewals: BTreeSet<(PointId, Version)>,
}

impl Units {
    pub fn note(&mut self, first: &Line, line: &Line) {
        let has_another = |&id: &PointId| {
            renamed(id, first, line)
                .is_some_and(|it| line.catalog.unit(it) != first.catalog.unit(id))
        };
        self.changed.extend(first.catalog.ids().filter(has_another));
    }
}

impl Judge {
    /// A sensor shows nothing until its first reading in a new unit.
    pub(super) fn awaits_its_unit(&self, point: PointId, reading: &Reading) -> bool {
        self.units.changed.contains(&point)
            && self.line.catalog.kind(point) != PointKind::Written
            && reading.version.is_none()
    }

    /// A renewal must show the last value before it. The audit then takes it for a write of that which got no answer.
    pub(super) fn check_renewal(
        &mut self,
        t: Time,
        copy: CopyId,
        point: PointId,
        reading: &Reading,
    ) {
        let (Some(value), Some(version)) = (reading.value, reading.version) else { return };
        let may_be_one = self.units.changed.contains(&point)
            && self.line.catalog.kind(point) == PointKind::Written
            && version.serial() == (0, 0);
        let Some(position) = version.position().filter(|_| may_be_one) else { return };
        let last = self.control.prefix.last_write(point, position.into());
        if last.is_some_and(|it| it.0 == position.into())
            || !self.units.renewals.insert((point, version))
        {
            return;
        }
        let point = self.names[&point].clone();
        if last.is_none_or(|it| it.1 != value && !self.may_be_gone(CallId::of_value(it.1), t)) {
            return self
                .accuse(t, format!("renewal: {point} is {value} at {version}, after {last:?}"));
        }
        self.records.push(audit::Record::Write(audit::Write {
            call: self.call(copy, t, t),
            points: [audit::Written { point, value, version: None }].into_iter().collect(),
            answer: WriteAnswer::InDoubt,
        }));
    }
}
