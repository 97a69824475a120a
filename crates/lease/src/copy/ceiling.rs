//! A voter's promises outlive a blackout without a takeover ever waiting for a disk: it signs only
//! below a ceiling that it synced ahead of need, and after a blackout takes all of that as promised.

use baton_model::Epoch;

use crate::outbox::Outbox;

/// How many rounds ahead the ceiling is set. It is raised when half of them are used, so a disk may
/// hang through at least 24,576 takeovers, or 32 new eras. Each blackout uses them all, and a generation has room for 131,072 of those.
const HEADROOM_ROUNDS: u64 = 65_536;

#[derive(Debug)]
pub(super) struct Ceiling {
    saved: Option<Epoch>,
    wanted: Epoch,
    /// The latest epoch that we have been asked to sign.
    needed: Epoch,
    /// Whether its file is being removed. A missing file misleads nobody, so we may go on signing
    /// below `saved` until it is written again.
    is_forgotten: bool,
    /// From then until that write is synced. A restart meanwhile would find a lost disk.
    is_missing: bool,
}

impl Ceiling {
    pub fn new(saved: Option<Epoch>) -> Self {
        Self {
            saved,
            wanted: saved.unwrap_or_default(),
            needed: Epoch::NONE,
            is_forgotten: false,
            is_missing: false,
        }
    }

    pub fn saved(&self) -> Option<Epoch> {
        self.saved
    }

    pub fn handle_saved(&mut self, ceiling: Epoch) {
        self.saved = self.saved.max(Some(ceiling));
        self.is_missing &= self.is_forgotten;
    }

    pub fn forget(&mut self) {
        (self.is_forgotten, self.is_missing) = (true, true);
    }

    /// Whether `epoch` may be signed now. If it is near the ceiling or above, raises the ceiling.
    pub fn covers(&mut self, epoch: Epoch, out: &mut Outbox) -> bool {
        let is_near = epoch.rounds_later(HEADROOM_ROUNDS / 2) > self.wanted;
        if std::mem::take(&mut self.is_forgotten) || is_near {
            self.wanted = self.wanted.max(epoch.rounds_later(HEADROOM_ROUNDS).past_tokens());
            out.save(self.wanted);
        }
        self.needed = self.needed.max(epoch);
        self.is_above(epoch)
    }

    /// Whether a vote of ours is waiting for the disk, or the disk has no ceiling at all.
    pub fn is_unsaved(&self) -> bool {
        self.is_missing || !self.is_above(self.needed)
    }

    fn is_above(&self, epoch: Epoch) -> bool {
        self.saved.is_some_and(|ceiling| epoch < ceiling)
    }
}
