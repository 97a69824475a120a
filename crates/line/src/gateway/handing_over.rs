//! Gives a successor the state from which it must go on.
//!
//! On a slow network that loses, that takes longer than any other step of a takeover. But a dead holder changes
//! nothing, so the state can travel during the election. It is used only if a scan under the new fence names it.

use baton_model::{CopyId, Epoch, LocalTime};

use super::Gateway;
use crate::{StateId, transfer};

/// A state that was sent to a candidate, under the fence of the holder that it would replace.
#[derive(Clone, Copy, Debug)]
pub(super) struct Advance {
    to: CopyId,
    fence: Epoch,
    id: StateId,
    at: LocalTime,
}

impl Gateway {
    /// Sends a state to the owner of the fence, or lets it go on if it is on its way.
    pub(super) fn hand_over(&mut self, now: LocalTime, id: StateId) {
        let fence = self.fence(now);
        let begun = self.recent_advance(now).filter(|it| (it.to, it.id) == (fence.owner(), id));
        self.send_state(now, fence.owner(), begun.map_or(fence, |it| it.fence), id);
    }

    /// False alarms must not feed a queue, so it does this once in a lease at most, and not where repeats are held back.
    pub(super) fn hand_over_in_advance(&mut self, now: LocalTime, to: CopyId) {
        let is_worth_it = self.is_writer()
            && !self.gate.link_is_quick_and_lossy()
            && self.gate.awaits_command()
            && self.gate.report(now).complaint.is_some()
            && self.round_trip.in_flight_for().is_zero()
            && self.recent_advance(now).is_none();
        if let Some(id) = self.states.current()
            && is_worth_it
        {
            let fence = self.fence(now);
            self.advance = Some(Advance { to, fence, id, at: now });
            self.send_state(now, to, fence, id);
        }
    }

    fn recent_advance(&self, now: LocalTime) -> Option<Advance> {
        self.advance.filter(|it| now - it.at < self.line.timing.lease)
    }

    fn send_state(&mut self, now: LocalTime, to: CopyId, fence: Epoch, id: StateId) {
        let is_lossy = self.round_trip.in_flight_for().is_zero();
        let is_far = self.round_trip.last_two().0 >= self.line.timing.cycle;
        let outlook = transfer::outlook(self.gate.report(now).response_timeout, is_lossy, is_far);
        if let Some(snapshot) = self.states.snapshot(id) {
            self.transfers.send(now, (to.into(), fence), id, outlook, snapshot);
        }
        self.send_packets(now);
    }
}
