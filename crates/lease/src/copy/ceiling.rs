//! A voter's promises outlive a blackout without a takeover ever waiting for a disk. It signs only below a
//! ceiling that the log has saved ahead of need, and a restarted copy can take all of that as promised.
//!
//! A copy that needs a higher one also asks the others, since its own log may be cut off or still starting.
//!
//! See `journal/decisions/a-machine-may-stay-dead.md`.

use baton_model::{CopyId, Epoch, LocalTime, LoggedCeiling};

use crate::Message;
use crate::outbox::Outbox;

/// How many rounds ahead the ceiling is set. It is raised when half of them are used, so the log may
/// stall through at least 24,576 takeovers, or 32 new eras. Each blackout uses them all, and a generation has room for 131,072 of those.
const HEADROOM_ROUNDS: u64 = 65_536;

#[derive(Debug, Default)]
pub(super) struct Ceiling {
    logged: LoggedCeiling,
    /// The highest that another copy knows to be saved. It never spares a raise, so a lie does no lasting harm.
    heard: Epoch,
    /// The highest that was known on an earlier branch of the log, which may have given it up.
    given_up: Epoch,
    bound: Option<Epoch>,
    wanted: Epoch,
    /// The latest epoch that we have been asked to sign.
    needed: Epoch,
    next_ask: LocalTime,
}

impl Ceiling {
    pub fn saved(&self) -> Epoch {
        self.logged.epoch.max(self.heard)
    }

    /// Nothing that we have forgotten promising is higher. Our own disk cannot say that, so it is
    /// unknown until the log has opened a view with this life in it.
    pub fn bound(&self) -> Option<Epoch> {
        self.bound
    }

    /// A stand-in has no bound, and could not have one raised. But epochs reach the last quarter of the headroom only
    /// if the log has stalled through 16 eras.
    pub fn bound_or_estimate(&self) -> Epoch {
        let quarter = Epoch::NONE.rounds_later(HEADROOM_ROUNDS / 4);
        self.bound.unwrap_or(Epoch(self.saved().0.saturating_sub(quarter.0)).past_tokens())
    }

    /// Has room made above the bound while we are still silent.
    pub fn prepare_to_be_taken(&mut self, out: &mut Outbox) {
        if let Some(bound) = self.bound.filter(|&bound| bound > Epoch::NONE) {
            self.make_room_for(bound, out);
        }
    }

    pub fn handle_logged(&mut self, logged: LoggedCeiling) {
        if logged.branch != self.logged.branch {
            self.given_up = self.given_up.max(self.saved());
            (self.heard, self.bound, self.wanted) = Default::default();
        }
        self.logged = logged;
        if logged.is_current {
            // A later one would only make the line use up more epochs.
            self.bound.get_or_insert(logged.epoch.max(self.given_up));
        }
    }

    /// We are about to forget this life's promises too.
    pub fn start_again(&mut self) {
        self.bound = self.bound.map(|bound| bound.max(self.saved()));
    }

    /// Whether `epoch` may be signed now. If it is near the ceiling or above, has the ceiling raised.
    pub fn covers(&mut self, epoch: Epoch, out: &mut Outbox) -> bool {
        self.make_room_for(epoch, out);
        self.needed = self.needed.max(epoch);
        epoch < self.saved()
    }

    fn make_room_for(&mut self, epoch: Epoch, out: &mut Outbox) {
        if is_near(epoch, self.wanted.max(self.logged.epoch)) {
            self.wanted = epoch.rounds_later(HEADROOM_ROUNDS).past_tokens();
            out.save(self.wanted);
        }
    }

    /// Whether a vote of ours is waiting for the log.
    pub fn is_unsaved(&self) -> bool {
        self.needed >= self.saved()
    }

    /// Takes another copy's ceiling, and answers if ours is higher.
    pub fn hear(&mut self, from: CopyId, branch: u64, epoch: Epoch, out: &mut Outbox) {
        if epoch < self.saved() {
            out.send(from, self.message());
        } else if branch >= self.logged.branch {
            self.heard = epoch;
        }
    }

    /// Asks the others for theirs, for as long as ours has little room.
    pub fn ask(&mut self, now: LocalTime, me: CopyId, out: &mut Outbox) {
        let again = if self.is_unsaved() { out.timing.cycle } else { out.timing.renew };
        if is_near(self.needed, self.saved()) && out.fires(now, &mut self.next_ask, again) {
            let others = out.roster.copy_ids().filter(|&copy| copy != me);
            for copy in others {
                out.send(copy, self.message());
            }
        }
    }

    fn message(&self) -> Message {
        Message::Ceiling { branch: self.logged.branch, epoch: self.saved() }
    }
}

fn is_near(epoch: Epoch, ceiling: Epoch) -> bool {
    epoch.rounds_later(HEADROOM_ROUNDS / 2) > ceiling
}
