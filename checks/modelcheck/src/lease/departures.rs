//! Writes that take time, and a holder that succeeds itself without waiting for its own.
//!
//! A write may be on its way to a device until its request expires, even after its gateway's life has ended.
//! A starting gateway's question may reach a claimant at any time, even in a later life of that gateway.

use super::state::{Request, State};
use super::{Leases, PAST_A_LIFE, PAST_A_WRITE, Rule};
use crate::specification::require;
use crate::{Guarantee, Observer};

/// Who writes, and through what.
#[derive(Clone, Copy, Debug)]
pub struct SlowWrites {
    /// The copy that owns each epoch, from the first.
    pub owners: [u8; 4],
    /// Whether each gateway has a partner, which a new epoch may make the writer.
    pub are_paired: bool,
}

impl SlowWrites {
    fn have_one_owner(self, one: u8, other: u8) -> bool {
        self.owners[usize::from(one - 1)] == self.owners[usize::from(other - 1)]
    }
}

impl Leases {
    /// A gateway obeys a request, unless a write of an older one makes it hide its fence.
    pub(super) fn begin_write(
        &self,
        state: &mut State,
        gateway: usize,
        slot: usize,
        seen: &mut Observer,
    ) -> Option<()> {
        let Some(writes) = self.slow_writes else { return Some(()) };
        let epoch = state.requests[slot]?.holder.epoch;
        for older in state.requests.iter().flatten().filter(|it| it.holder.epoch < epoch) {
            require(!older.writing.contains(gateway))?;
            seen.reach(PAST_A_WRITE, !older.writing.is_empty());
            seen.reach(PAST_A_LIFE, !older.orphaned.is_empty());
            if !older.writing.is_empty() || !older.orphaned.is_empty() {
                seen.check(Guarantee::NoOverlap, writes.have_one_owner(older.holder.epoch, epoch));
                seen.check(Guarantee::OneWriter, !writes.are_paired);
            }
        }
        state.requests[slot].as_mut()?.writing.insert(gateway);
        Some(())
    }

    pub(super) fn settle(&self, state: &mut State, gateway: usize) -> Option<()> {
        require(state.requests.iter().flatten().any(|it| it.writing.contains(gateway)))?;
        for it in state.requests.iter_mut().flatten() {
            it.writing.remove(gateway);
        }
        Some(())
    }

    /// The next life finds this one's fence, or an empty disk. The [`eras`](crate::eras) model has the floor itself.
    pub(super) fn end_life(&self, state: &mut State, index: usize) {
        let gateway = &mut state.gateways[index];
        if self.slow_writes.is_some() {
            gateway.found_earlier = Some(gateway.found);
            gateway.found = gateway.found.max(gateway.fence);
        }
        for request in state.requests.iter_mut().flatten().filter(|it| it.writing.contains(index)) {
            request.writing.remove(index);
            request.orphaned.insert(index);
        }
    }

    pub(super) fn meets_floor(&self, state: &State, gateway: usize, epoch: u8) -> bool {
        epoch > state.gateways[gateway].found || !self.keeps(Rule::FloorAboveWhatWasFound)
    }

    /// Whether the claimant of `epoch` need not wait for the writes of this request.
    pub(super) fn may_pass(&self, epoch: u8, promised: Request) -> bool {
        self.slow_writes.is_some_and(|it| {
            (it.have_one_owner(promised.holder.epoch, epoch) || !self.keeps(Rule::OnlyOwnWrites))
                && (!it.are_paired || !self.keeps(Rule::OnlySingleGateways))
        })
    }

    /// Whether a question from an earlier life makes a claimant take the present one for over.
    pub(super) fn seems_replaced(&self, state: &State, gateway: usize, promised: Request) -> bool {
        state.gateways[gateway].found_earlier.is_some_and(|found| {
            found >= promised.holder.epoch || !self.keeps(Rule::QuestionShowsTheEpoch)
        })
    }
}
