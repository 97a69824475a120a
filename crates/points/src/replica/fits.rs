//! Has the log keep each value as our revision reads it, so that a wider span brings back none that did not fit.
//!
//! A running line's revision settles its values itself. That leaves a stopped line's, and the writes of a survivor that
//! has missed one. A line's first file is left alone, since each copy has its own, and one may be wrong.

use baton_log::Operation;
use baton_model::PointId;

use super::context::Context;
use crate::MAX_BATCH;
use crate::registers::Purpose;

/// Asks for the next of those that do not fit.
pub(super) fn ask(cx: &mut Context) {
    let ours = cx.line.revision;
    let mut owed = None;
    if ours.is_applied() && ours.number >= cx.log.state().last_revision() {
        let misfit = |point| {
            let cell = Some(cx.cell(point)).filter(|it| it.version.is_written())?;
            let value = fitted(cx, point, cell.value)?;
            Some((cx.registers.of(Purpose::Point(point))?, cell.version, value))
        };
        let values = Vec::from_iter(cx.written_points().filter_map(misfit).take(MAX_BATCH));
        owed = (is_untold(cx) || !values.is_empty()).then_some(Operation::Fit(ours.number, values));
    }
    cx.chores.retain(|it| !matches!(it, Operation::Fit(..)) || Some(it) == owed.as_ref());
    if let Some(it) = owed {
        cx.chores.add(it);
    }
}

/// What a saved value reads as, if that is another.
pub(super) fn fitted(cx: &Context, point: PointId, value: f64) -> Option<f64> {
    Some(cx.line.catalog.as_used(point, value)).filter(|&it| it != value)
}

/// Whether the log has yet to hear of our revision. Until it has, a copy with an earlier one could narrow what we save.
pub(super) fn is_untold(cx: &Context) -> bool {
    cx.line.is_unlogged && cx.line.revision.number > cx.log.state().last_revision()
}
