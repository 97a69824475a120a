//! Changes that are too large for a command: a recipe, hundreds of trips, or a whole state for a gateway
//! that has restarted.
//!
//! The state that they would give goes ahead as a snapshot, while commands go on without them. The
//! gateway keeps it and does not act on it. The step that does take them is then a small patch to it.
//!
//! Halts do not wait long for that. Nor do commands go on for ever if the link will not carry it.

use std::sync::Arc;
use std::time::Duration;

use baton_control::{Route, Section, State, Step};
use baton_model::{Halts, Line, OverrideKind, Setting, Writer};

use crate::StateId;

/// What is left of a datagram for a patch.
pub(super) const DATAGRAM_BYTES: usize = 1_100;
/// So many new settings take about that.
const DATAGRAM_SETTINGS: usize = 64;
/// The most that a patch may exceed an ordinary cycle's, as when many motors trip. With 10% loss, so
/// many datagrams all arrive in half of the attempts.
const SURGE_BYTES: usize = 6 * DATAGRAM_BYTES;
/// What the transport carries as one message, less the rest of a command: above all, two bytes for each
/// of 4,000 actuators that is interlocked, and two more if it is forced.
const LARGEST_BYTES: usize = baton_wire::MAX_MESSAGE - 20_000;
const _: () = assert!(Line::MOST_CYCLE_BYTES + SURGE_BYTES <= LARGEST_BYTES);

/// So many halts and marks fit in a short command.
const MOST_HALTS: usize = 16;
/// Until a section has been behind for so long, even a halt waits its turn, so that batches stay whole.
const HALTS_GO_AHEAD_AFTER: Duration = Duration::from_millis(500);
/// Commands that have gone on for so long without some settings show that the gateway is in reach.
const LONG_BEHIND: Duration = Duration::from_secs(2);

/// How the steps stand that have left settings to a snapshot, since any more of that last arrived.
#[derive(Debug, Default)]
pub(super) struct Arrears {
    /// The cycles that those steps have covered.
    pub span: Duration,
    /// Whether the link has carried those, and nothing more of the snapshot, until that was given up.
    pub is_stuck: bool,
}

impl Arrears {
    pub fn is_long(&self) -> bool {
        self.span >= LONG_BEHIND
    }
}

/// Leaves a step's entries for later, but for a few halts that `state` has yet to take, once it is well behind.
pub(super) fn keep_halts(step: &mut Step, halts: &Halts, section: &Section, state: &State) {
    step.through = None;
    let is_survivors = step.epoch.is_token();
    let mut room = if section.behind(state) >= HALTS_GO_AHEAD_AFTER { MOST_HALTS } else { 0 };
    step.offers.retain_mut(|offer| {
        let (point, Setting { value, writer, .. }) = (section.point_of(offer), offer.setting);
        let used =
            section.read(state, point).filter(|&used| used != value && writer != Writer::Control);
        let goes = room > 0 && used.is_some_and(|used| halts.halts(point, used, value));
        room -= usize::from(goes);
        if offer.route == Route::Log {
            offer.route = Route::Ahead;
        }
        // A stop that could not be saved has left the rest of its write behind anyway.
        goes || matches!(offer.route, Route::Override(it) if it.kind == OverrideKind::Stop && !is_survivors)
    });
}

#[derive(Debug, Default)]
pub(super) enum Staging {
    #[default]
    Idle,
    /// With how many of its first pieces are known to have arrived.
    Sending(StateId, Arc<State>, u32),
    /// The gateway has it. It is the base of every patch until the first of those is known to have arrived.
    Ready { id: StateId, state: Arc<State>, first_use: Option<StateId> },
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
        let with_a_surge = section.ordinary_patch() + SURGE_BYTES;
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

    /// Learns how the snapshot has fared, and says whether it was given up. It is then begun again if it is
    /// still needed.
    pub fn look(&mut self, has_arrived: impl FnOnce(StateId) -> Option<bool>) -> bool {
        let Self::Sending(id, state, _) = self else { return false };
        match has_arrived(*id) {
            Some(true) => *self = Self::Ready { id: *id, state: state.clone(), first_use: None },
            Some(false) => *self = Self::Idle,
            None => {}
        }
        matches!(self, Self::Idle)
    }

    /// Whether the link has carried the snapshot, or more of it than when we last asked.
    pub fn has_advanced(&mut self, headway: impl FnOnce(StateId) -> Option<u32>) -> bool {
        let Self::Sending(id, _, known) = self else { return matches!(self, Self::Ready { .. }) };
        headway(*id).is_some_and(|pieces| pieces > std::mem::replace(known, pieces))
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
