//! Changes that are too large for a command: a recipe, hundreds of trips, or a whole state for a gateway
//! that has restarted.
//!
//! The state that they would give goes ahead as a snapshot, while commands go on without them. The
//! gateway keeps it and does not act on it. The step that does take them is then a small patch to it.

use std::sync::Arc;

use baton_control::{Section, State, Step};

use crate::StateId;

/// What is left of a datagram for a patch.
const DATAGRAM_BYTES: usize = 1_100;
/// So many new settings take about that.
const DATAGRAM_SETTINGS: usize = 64;
/// The most that a patch may exceed an ordinary cycle's, as when many motors trip. With 10% loss, so
/// many datagrams all arrive in half of the attempts.
const SURGE_BYTES: usize = 6 * DATAGRAM_BYTES;
/// What the transport carries as one message, less the rest of a command.
const LARGEST_BYTES: usize = 48 * 1024;

#[derive(Debug, Default)]
pub(super) enum Staging {
    #[default]
    Idle,
    Sending(StateId, Arc<State>),
    /// The gateway has it. It is the base of every patch until the first of those is known to have arrived.
    Ready {
        id: StateId,
        state: Arc<State>,
        first_use: Option<StateId>,
    },
}

impl Staging {
    /// Whether a patch should wait for a snapshot. A gateway with many loops needs a few datagrams in
    /// every cycle, and no snapshot would make those fewer.
    pub fn is_needed(
        &self,
        section: &Section,
        base: Option<&State>,
        step: &Step,
        next: &State,
    ) -> bool {
        let exceeds =
            |base: &State, most| next.largest_patch() > most && next.since(base).bytes() > most;
        let with_a_surge = (section.ordinary_patch() + SURGE_BYTES).min(LARGEST_BYTES);
        match (self, base) {
            // One surge can set off another, which this snapshot knows nothing of.
            (Self::Ready { state, .. }, _) => exceeds(state, LARGEST_BYTES),
            (_, None) => exceeds(&section.blank(), DATAGRAM_BYTES),
            (_, Some(base)) if step.offers.len() > DATAGRAM_SETTINGS => {
                exceeds(base, DATAGRAM_BYTES)
            }
            (_, Some(base)) => exceeds(base, with_a_surge),
        }
    }

    /// Whether a new snapshot may be sent: no other is on its way, or the base of a step in flight.
    pub fn is_free(&self) -> bool {
        matches!(self, Self::Idle | Self::Ready { first_use: None, .. })
    }

    /// Learns how the snapshot has fared. One that was given up is begun again if it is still needed.
    pub fn look(&mut self, has_arrived: impl FnOnce(StateId) -> Option<bool>) {
        let Self::Sending(id, state) = self else { return };
        match has_arrived(*id) {
            Some(true) => *self = Self::Ready { id: *id, state: state.clone(), first_use: None },
            Some(false) => *self = Self::Idle,
            None => {}
        }
    }

    /// The base for the patch of this step, if that is to be the snapshot.
    pub fn base_for(&mut self, step: StateId) -> Option<(StateId, Arc<State>)> {
        let Self::Ready { id, state, first_use } = self else { return None };
        first_use.get_or_insert(step);
        Some((*id, state.clone()))
    }

    /// Every step up to this one has been committed, or never will be.
    pub fn settle(&mut self, up_to: StateId) {
        if matches!(self, Self::Ready { first_use: Some(first), .. } if *first <= up_to) {
            *self = Self::Idle;
        }
    }
}
