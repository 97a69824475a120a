//! A gateway puts a new era on its disk before it obeys in it, or a power cut would let a token be below that.
//!
//! The wait is bounded, so that a failed disk stops no output. The reasons are in
//! `journal/decisions/a-new-era-is-saved-first.md`.

use std::time::Duration;

use baton_model::{Epoch, LocalTime};

use super::Gate;
use crate::figures;

/// An era that the fence has entered, and the disk has not.
#[derive(Clone, Copy, Debug)]
pub(super) struct UnsavedEra {
    epoch: Epoch,
    awaited_until: LocalTime,
}

impl Gate {
    /// The fence is about to rise to this epoch of a majority's.
    pub(super) fn note_era(&mut self, now: LocalTime, epoch: Epoch) {
        // A disk with no epoch takes no token, so it can let none fall.
        if !self.has_own_epoch || epoch < self.fence.next_era() {
            return;
        }
        // A disk that has yet to take the last era gets no more time.
        let awaited_until = now + self.wait_for_the_disk(now);
        self.unsaved_era.get_or_insert(UnsavedEra { epoch, awaited_until }).epoch = epoch;
    }

    fn wait_for_the_disk(&self, now: LocalTime) -> Duration {
        let timing = &self.out.timing;
        let driven_at = self.last_command.map(|last| last.at).max(self.tended.map(|last| last.at));
        if driven_at.is_some_and(|at| now - at < timing.lease * figures::OUTAGE_LEASES) {
            figures::era_sync_while_driven(timing.cycle)
        } else {
            figures::ERA_SYNC_WITH_NO_OUTPUT
        }
    }

    /// Until when commands must wait for the disk, unless it takes their era sooner.
    pub fn era_is_awaited_until(&self, now: LocalTime) -> Option<LocalTime> {
        self.unsaved_era.map(|era| era.awaited_until).filter(|&until| now < until)
    }

    pub(super) fn note_saved_era(&mut self, fence: Epoch) {
        self.unsaved_era.take_if(|era| fence >= era.epoch);
    }
}
