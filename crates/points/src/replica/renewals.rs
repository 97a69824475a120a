//! Has the log renew the points whose meaning our revision has changed. Any copy may, since a stopped line's revision
//! has no entry.

use baton_log::{Operation, Register};
use baton_model::{PointId, Renewal};

use super::context::Context;
use crate::MAX_BATCH;
use crate::registers::Purpose;

/// Asks for the next of those that the log lacks.
pub(super) fn ask(cx: &mut Context) {
    let owed = cx.line.renewals.keys().filter_map(|&it| owed(cx, it));
    let owed = Vec::from_iter(owed.take(MAX_BATCH).map(|it| (it.0, it.1.clone())));
    cx.chores.retain(|it| !matches!(it, Operation::Renew(asked) if *asked != owed));
    if !owed.is_empty() {
        cx.chores.add(Operation::Renew(owed));
    }
}

/// The renewal that a point has yet to get. Until then, its version is one that was read under the old meaning.
pub(super) fn owed(cx: &Context, point: PointId) -> Option<(Register, &Renewal)> {
    let (renewal, register) =
        (cx.line.renewals.get(&point)?, cx.registers.of(Purpose::Point(point))?);
    (!cx.log.state().has_renewed(register, renewal)).then_some((register, renewal))
}
