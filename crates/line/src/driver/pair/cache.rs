//! The state that a pair's spare keeps, so that its first command is no longer than any other.
//!
//! It is only a base for patches. Control never goes on from it.

use std::collections::VecDeque;
use std::sync::Arc;

use baton_control::State;
use baton_model::{GatewayId, LocalTime};
use baton_wire::{HEARTBEAT, Outlook};

use super::Context;
use crate::driver::staging::DATAGRAM_BYTES;
use crate::driver::task::Task;
use crate::transfer::Transfers;
use crate::{CachePatch, StateId};

/// So many states may be on their way, besides the one that the spare is known to have.
const MOST_UNACKNOWLEDGED: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Cache {
    /// Those that the spare has, or may come to have, oldest first.
    sent: VecDeque<(StateId, Arc<State>)>,
    /// The one that went whole, until it has arrived or has been given up.
    snapshot: Option<StateId>,
    next_at: Option<LocalTime>,
}

impl Cache {
    /// The state that the spare says it has, if we have it too.
    pub fn get(&self, cached: Option<StateId>) -> Option<(StateId, Arc<State>)> {
        self.sent.iter().find(|&&(id, _)| Some(id) == cached).cloned()
    }

    /// Brings the spare up to a committed state, if that is due: by the patch that is returned, or else by a snapshot.
    pub fn refresh(
        &mut self,
        cx: &Context<'_>,
        (spare, cached): (GatewayId, Option<StateId>),
        (id, state): (StateId, Arc<State>),
        (task, transfers, outlook): (&Task, &mut Transfers, Outlook),
    ) -> Option<CachePatch> {
        let (now, to) = (cx.now.local, (spare.into(), cx.epoch));
        // A takeover or a switch has just used the network, and other lines may still be at theirs.
        let is_quiet = cx.elector.network_is_quiet(now);
        let first = if is_quiet { now } else { now + cx.timing.lease };
        self.snapshot.take_if(|&mut id| transfers.has_arrived(to, id).is_some());
        if now < *self.next_at.get_or_insert(first)
            || self.snapshot.is_some()
            || id.epoch != cx.epoch
        {
            return None;
        }
        self.next_at = Some(now + HEARTBEAT - cx.timing.cycle.min(HEARTBEAT) / 2);
        let held = self.get(cached);
        self.sent.retain(|&(id, _)| Some(id) >= cached);
        let patch = held.map(|(base, held)| CachePatch { id, base, patch: state.since(&held) });
        // What changes in every cycle is in the first command anyway.
        let ordinary = task.section.ordinary_patch();
        if patch.as_ref().is_some_and(|it| it.patch.bytes() <= ordinary.min(DATAGRAM_BYTES / 2)) {
            return None;
        }
        if self.sent.len() > MOST_UNACKNOWLEDGED {
            self.sent.remove(1);
        }
        self.sent.push_back((id, state.clone()));
        let patch = patch.filter(|it| it.patch.bytes() <= ordinary + DATAGRAM_BYTES);
        if patch.is_none() {
            let snapshot = || task.snapshot(id, &state);
            transfers.send(now, to, id, outlook, snapshot);
            (self.snapshot, self.next_at) = (Some(id), Some(now + cx.timing.lease));
        }
        patch
    }
}
