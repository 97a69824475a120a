//! The log's side of a [refill](crate::refill).

use baton_log::{Operation, UsedIds};
use baton_model::{ActionId, GatewayId, Stamp};

use super::actions::record;
use super::context::Context;
use crate::{Notice, Refill, RefillReader, Standing};

/// After a reseed, each copy reads the gateways' lists, and saves the ids that the log lacks.
#[derive(Clone, Debug, Default)]
pub(super) struct Refills {
    /// The reseed whose gap they are to fill.
    reseed: Option<u32>,
    /// By gateway.
    readers: Vec<RefillReader>,
}

impl Refills {
    pub fn tick(&mut self, cx: &mut Context) {
        self.follow_gap(cx);
        // A list's last page must not be saved before an earlier one.
        if self.reseed.is_none()
            || cx.chores.operations().any(|it| matches!(it, Operation::Refill(_)))
        {
            return;
        }
        for (gateway, reader) in cx.roster().gateway_seats().zip(&mut self.readers) {
            if cx.roster().has(gateway)
                && has_gap(cx, gateway)
                && let Some(want) = reader.poll(cx.now.local, cx.boot)
            {
                cx.effects.notify(Notice::Refill(gateway, want));
            }
        }
    }

    pub fn take(&mut self, cx: &mut Context, from: GatewayId, refill: Refill) {
        if let Refill::Want { asked, after } = refill {
            return answer(cx, from, asked, &after);
        }
        self.follow_gap(cx);
        let Some(reseed) = self.reseed else { return };
        let (reader, state) = (&mut self.readers[from.index()], cx.log.state());
        let Some(mut ids) = reader.take(refill) else { return };
        ids.retain(|id| !state.is_used(id) && state.action(id).is_none());
        // An id is new only if both gateways of a pair say so.
        let mut both = cx.line.partner(from).into_iter().chain([from]);
        let is_done = both.all(|gateway| self.readers[gateway.index()].is_done());
        let completes = is_done.then(|| cx.line.name_of(cx.line.section_of(from)).to_owned());
        if completes.is_some() || !ids.is_empty() {
            cx.chores.add(Operation::Refill(UsedIds { reseed, ids, completes }));
        }
    }

    /// A copy that was away may still pursue an action that the reseed gave up. So the lists are read only when
    /// all of those are past their deadlines.
    fn follow_gap(&mut self, cx: &Context) {
        let reseed = if cx.standing == Standing::Serving { cx.log.state().gap() } else { None };
        if std::mem::replace(&mut self.reseed, reseed) != reseed
            || self.readers.len() < cx.line.gateways.len()
        {
            let timing = &cx.line.timing;
            let begin_at = cx.now.local + timing.on_another_clock(timing.action_deadline);
            self.readers = vec![RefillReader::new(begin_at); cx.line.gateways.len()];
        }
    }
}

/// Whether an id of which the log has no action may have been used at that gateway all the same.
pub(super) fn may_be_used(cx: &Context, gateway: GatewayId, id: &ActionId) -> bool {
    has_gap(cx, gateway) || cx.log.state().is_used(id)
}

fn has_gap(cx: &Context, gateway: GatewayId) -> bool {
    let state = cx.log.state();
    state.has_gap(cx.line.name_of(cx.line.section_of(gateway)))
        || cx.log.status().joined.reseed() > state.mark().position.view.reseed()
}

/// Tells a gateway the ids that its earlier lives may have decided. An action for its present life may have yet to run.
fn answer(cx: &mut Context, to: GatewayId, asked: Stamp, after: &ActionId) {
    if cx.standing < Standing::Serving || has_gap(cx, to) {
        return;
    }
    let is_earlier = |id: &ActionId| {
        record(cx, id).is_some_and(|(action, _)| {
            action.stamp.boot() != asked.boot()
                && cx.line.actuators[action.actuator.index()].gateway == cx.line.section_of(to)
        })
    };
    let later = |id: &str| (id > after.0.as_str()).then(|| ActionId(id.into()));
    let (state, enough) = (cx.log.state(), Refill::MOST_IDS + 1);
    let known = state.actions().filter_map(|it| later(it.0)).filter(is_earlier).take(enough);
    let mut ids = Vec::from_iter(known.chain(state.used_ids().filter_map(later).take(enough)));
    ids.sort();
    cx.effects.notify(Notice::Refill(to, Refill::page(asked, &ids)));
}
