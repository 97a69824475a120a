//! A voter's promises outlive a blackout without a takeover ever waiting for a disk: it signs only
//! below a ceiling that it synced ahead of need, and after a blackout takes all of that as promised.

use baton_model::Epoch;

use crate::outbox::Outbox;

/// How many takeovers ahead the ceiling is set. It is raised when half of them are used.
const HEADROOM_ROUNDS: u64 = 1024;

#[derive(Debug)]
pub(super) struct Ceiling {
    saved: Option<Epoch>,
    wanted: Epoch,
}

impl Ceiling {
    pub fn new(saved: Option<Epoch>) -> Self {
        Self { saved, wanted: saved.unwrap_or_default() }
    }

    pub fn saved(&self) -> Option<Epoch> {
        self.saved
    }

    pub fn handle_saved(&mut self, ceiling: Epoch) {
        self.saved = self.saved.max(Some(ceiling));
    }

    /// Whether `epoch` may be signed now. If it is near the ceiling or above, raises the ceiling.
    pub fn covers(&mut self, epoch: Epoch, out: &mut Outbox) -> bool {
        if epoch.rounds_later(HEADROOM_ROUNDS / 2) > self.wanted {
            self.wanted = epoch.rounds_later(HEADROOM_ROUNDS);
            out.save(self.wanted);
        }
        self.is_above(epoch)
    }

    pub fn is_above(&self, epoch: Epoch) -> bool {
        self.saved.is_some_and(|ceiling| epoch < ceiling)
    }
}
