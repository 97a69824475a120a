//! The log's side of a [refill](crate::refill).

use baton_model::{ActionId, GatewayId};

use super::actions::record;
use super::context::Context;
use crate::{Notice, Refill, Standing};

/// Whether a reseed may have given up ids that were used.
pub(super) fn has_gap(cx: &Context) -> bool {
    cx.log.status().joined.reseed() > 0
}

/// Tells a gateway the ids that its earlier lives may have decided. An action for its present life may have yet to run.
pub(super) fn take(cx: &mut Context, from: GatewayId, refill: Refill) {
    let Refill::Want { asked, after } = refill else { return };
    if cx.standing < Standing::Serving || has_gap(cx) {
        return;
    }
    let is_earlier = |id: &ActionId| {
        record(cx, id).is_some_and(|(action, _)| {
            action.stamp.boot() != asked.boot()
                && cx.line.actuators[action.actuator.index()].gateway == from
        })
    };
    let later = cx.log.state().actions().filter(|it| it.0 > after.0.as_str());
    let ids = later.map(|it| ActionId(it.0.into())).filter(is_earlier).take(Refill::MOST_IDS + 1);
    let page = Refill::page(asked, &Vec::from_iter(ids));
    cx.effects.notify(Notice::Refill(from, page));
}
