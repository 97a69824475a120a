//! The ledger's side of a [refill](crate::refill).

use baton_model::{Action, ActionId, GatewayId, Stamp};

use super::actions::Actions;
use super::context::Context;
use crate::ledger::{Entry, Ledger, MAX_IDS};
use crate::{Notice, Refill, RefillReader, Standing};

/// Each copy reads the gateways' lists for itself.
#[derive(Clone, Debug, Default)]
pub(super) struct Refills {
    /// The reseed whose gap they are to fill.
    generation: Option<u64>,
    /// By gateway.
    readers: Vec<RefillReader>,
}

impl Refills {
    pub fn tick(&mut self, cx: &mut Context, ledger: &Ledger) {
        self.follow_gap(cx, ledger);
        // Until its token ends, a survivor may reseed other copies under the same generation.
        if self.generation.is_none() || cx.is_surviving() {
            return;
        }
        for (gateway, reader) in cx.roster().gateway_ids().zip(&mut self.readers) {
            if ledger.has_gap(cx.line.name_of(gateway))
                && let Some(want) = reader.poll(cx.now.local, cx.boot)
            {
                cx.effects.notify(Notice::Refill(gateway, want));
            }
        }
    }

    pub fn take(&mut self, cx: &mut Context, actions: &mut Actions, from: GatewayId, it: Refill) {
        if let Refill::Want { asked, after } = &it {
            let page = page(cx, actions.ledger(), from, *asked, after);
            return page.into_iter().for_each(|page| cx.effects.notify(Notice::Refill(from, page)));
        }
        self.follow_gap(cx, actions.ledger());
        // New doses must not be refused for want of room.
        let has_room = actions.ledger().len() < MAX_IDS / 2;
        let Some(generation) = self.generation.filter(|_| has_room) else { return };
        let reader = &mut self.readers[from.index()];
        let Some(ids) = reader.take(it) else { return };
        ids.iter().for_each(|id| actions.learn_entry(cx, id, &Entry::used()));
        if reader.is_done() {
            let (id, entry) = Ledger::refilled(cx.line.name_of(from), generation);
            actions.learn_entry(cx, &id, &entry);
        }
    }

    /// A copy that was away may bring back an action that the reseed gave up, and have it run. So the
    /// lists are read only when all of those are past their deadlines.
    fn follow_gap(&mut self, cx: &Context, ledger: &Ledger) {
        let generation = ledger.gap_generation().filter(|_| cx.standing == Standing::Serving);
        if std::mem::replace(&mut self.generation, generation) != generation {
            let timing = &cx.line.timing;
            let begin_at = cx.now.local + timing.on_another_clock(timing.action_deadline);
            self.readers = vec![RefillReader::new(begin_at); cx.line.gateways.len()];
        }
    }
}

/// The ids that a gateway's earlier lives may have decided, as far as we have voted for them or heard.
///
/// An action for its present life may have yet to run, so those are left out. A proposal may have run, or may
/// never be saved and leave its id free, so we do not answer while we have one.
fn page(
    cx: &Context,
    ledger: &Ledger,
    gateway: GatewayId,
    asked: Stamp,
    after: &ActionId,
) -> Option<Refill> {
    if cx.standing < Standing::Serving || ledger.has_gap(cx.line.name_of(gateway)) {
        return None;
    }
    let is_earlier = |action: &Action| {
        action.stamp.boot() != asked.boot()
            && cx
                .line
                .actuators
                .get(action.actuator.index())
                .is_some_and(|it| it.gateway == gateway)
    };
    let theirs = (ledger.entries_after(after))
        .filter(|(_, entry)| entry.is_used() || entry.action().is_some_and(is_earlier));
    let is_sure = theirs.clone().all(|(_, entry)| entry.is_saved() || entry.is_used());
    is_sure.then(|| Refill::page(asked, theirs.map(|(id, _)| id)))
}
