//! A pair's spare has no window. The holder's heartbeats stand in for commands, so that to the copies it is a
//! gateway like any other: it counts as driven while they come, and complains when they stop.

use std::time::Duration;

use baton_model::{CopyId, Epoch, LocalTime, Now, Stamp};

use super::{Gate, Proof};

/// The last heartbeat that was admitted.
#[derive(Clone, Copy, Debug)]
pub(super) struct Tended {
    pub epoch: Epoch,
    pub at: LocalTime,
    sent: Stamp,
    answers: Stamp,
}

impl Gate {
    /// Whether a heartbeat that `answers` a stamp of ours is from a holder that we would obey. It moves
    /// nothing, so only the first of an epoch needs a `proof`. Our first question has `waited` so much longer.
    pub fn admit_heartbeat(
        &mut self,
        now: Now,
        (from, epoch): (CopyId, Epoch),
        (sent, answers): (Stamp, Stamp),
        waited: Duration,
        proof: Option<&Proof>,
    ) -> bool {
        self.expire(now.local);
        let is_known = self.tended.is_some_and(|it| it.epoch == epoch)
            || self.last_command.is_some_and(|it| it.epoch == epoch);
        let proof = proof.filter(|proof| proof.certificate.body.epoch == epoch);
        let is_proven = is_known || proof.is_some_and(|it| self.admit_lease(now, from, it).is_ok());
        let took = answers.age(self.out.boot, now.local);
        let Some(took) = took.filter(|&took| took < self.out.timing.usable_lease()) else {
            return false;
        };
        if !(is_proven && epoch == self.fence && from == epoch.owner()) {
            return false;
        }
        // A holder that has gone deaf goes on repeating itself, and that must not keep it in office. Nor must the
        // heartbeats of one whose clock stands still, since it renews no lease.
        let is_no_later = |it: Tended| !it.answers.precedes(answers) || !it.sent.precedes(sent);
        if self.tended.is_some_and(|it| it.epoch == epoch && is_no_later(it)) {
            return true;
        }
        if is_known {
            self.watch.patience.note_answer(now.local, now.local - (took + waited));
        } else {
            self.watch.patience.forget_scans();
        }
        self.tended = Some(Tended { epoch, at: now.local, sent, answers });
        self.rest.unasked_for = Duration::ZERO;
        if !epoch.is_token() {
            self.note_renewal(now.local, epoch);
            (self.obeyed_majority_at, self.inquiry) = (Some(now.local), None);
        }
        self.unanswered.take_if(|&mut scan| !answers.precedes(scan));
        self.owes_news |= self.watch.relieve(now.local, self.unanswered.is_some());
        self.schedule(now);
        true
    }

    /// The time since the last heartbeat of the fence's epoch, if a lease from then would still stand.
    pub(super) fn since_heartbeat(&self, now: LocalTime) -> Option<Duration> {
        let since = self.tended.filter(|it| it.epoch == self.fence).map(|it| now - it.at);
        since.filter(|&since| since < self.out.timing.usable_lease())
    }

    pub(super) fn has_been_driven(&self) -> bool {
        self.last_command.is_some() || self.tended.is_some()
    }
}
