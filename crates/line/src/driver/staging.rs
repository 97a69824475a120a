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
        let is_unusual = step.offers.len() > DATAGRAM_SETTINGS || base.is_none();
        let with_a_surge = (section.ordinary_patch() + SURGE_BYTES).min(LARGEST_BYTES);
        let most = if is_unusual { DATAGRAM_BYTES } else { with_a_surge };
        let bytes =
            || base.map_or_else(|| next.since(&section.blank()), |it| next.since(it)).bytes();
        !matches!(self, Self::Ready { .. }) && next.largest_patch() > most && bytes() > most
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
