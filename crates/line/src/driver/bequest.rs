//! A restarted gateway's state lives on only in its last holder. If another copy claims the line, the
//! last holder sends it that state. The heir uses it in place of the blank one, if its voters have signed
//! no later lease.

use std::time::Duration;

use baton_lease::Message;
use baton_model::{BootId, CopyId, Epoch, GatewayId, LocalTime};
use serde::{Deserialize, Serialize};

use super::claim::Claim;
use crate::StateId;
use crate::transfer::Snapshot;

/// From its claim, an heir waits at most this long for a last holder that is alive and hears it.
/// Output is owed within 2 s however slowly a line scans, so this is not counted in cycles.
const PATIENCE: Duration = Duration::from_millis(500);
/// On a quiet network, for this long. The silence of a restarted gateway leaves no more to spare.
const QUIET_PATIENCE: Duration = Duration::from_millis(150);

/// Output waits for a bequest, so its pieces are repeated about as soon as a scan is on a quiet network.
pub(super) const TRIES_PER_RETRY: u32 = 3;

/// The state that one life of a gateway has lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Bequest {
    pub gateway: GatewayId,
    /// It is of use only while this life holds no state.
    pub life: BootId,
    /// And only if no later epoch than this has had a lease.
    pub through: Epoch,
    pub snapshot: Snapshot,
    /// How long ago it was computed, if that is known.
    #[serde(deserialize_with = "baton_model::bounded::optional_span")]
    pub age: Option<Duration>,
}

/// A last holder's side.
#[derive(Debug, Default)]
pub(super) struct Giving {
    /// Our last election, and the newest rival before it.
    pub elected: (Epoch, Epoch),
    /// What was last sent: for whose epoch, and for which lives.
    sent: (Epoch, Vec<BootId>),
    count: u64,
}

impl Giving {
    /// The newest epoch up to which no other copy has driven since this one of ours.
    pub fn unbroken_until(&self, ours: Epoch) -> Epoch {
        let (elected, rival) = self.elected;
        if rival <= ours { elected.max(ours) } else { ours }
    }

    /// A name for the message, unless the heir has been sent the states of all these lives.
    pub fn begin(&mut self, heir: Epoch, lives: Vec<BootId>) -> Option<StateId> {
        if heir == self.sent.0 && lives.iter().all(|life| self.sent.1.contains(life)) {
            return None;
        }
        (self.sent, self.count) = ((heir, lives), self.count + 1);
        Some(StateId { epoch: heir, cycle: self.count })
    }
}

/// An heir's side. A holder that is dead, deaf or restarted sends nothing, and must not be waited for.
#[derive(Debug, Default)]
pub(super) struct Awaiting {
    /// The life that last asked us for a lease, and when it last stood for gateways that it hears.
    holder: Option<(CopyId, BootId, Option<LocalTime>)>,
    /// The last copy to show that it will send its states, and when it did.
    giver: Option<(CopyId, LocalTime)>,
    /// The last claim of ours for which they have come.
    received_for: Epoch,
}

impl Awaiting {
    pub fn hear(&mut self, now: LocalTime, from: CopyId, message: &Message) {
        match (message, self.holder.as_mut().filter(|(holder, ..)| *holder == from)) {
            (Message::Renew { lease, .. }, same) => {
                let life = lease.asked.boot();
                let stood_at = same.filter(|it| it.1 == life).and_then(|it| it.2);
                self.holder = Some((from, life, stood_at));
            }
            (Message::Recall { asker }, Some((_, life, _))) if asker != life => self.holder = None,
            (Message::PreVote(pre_vote), Some((_, life, stood_at))) => {
                *stood_at = (pre_vote.attempt.boot() == *life).then_some(now);
            }
            (
                Message::PreVoteReply { .. } | Message::Promise { .. } | Message::Vote { .. },
                Some((.., Some(stood_at))),
            ) if now - *stood_at < PATIENCE => self.hear_giver(now, from),
            _ => {}
        }
    }

    /// Whether this copy is the last to have asked us for a lease, and has shown no sign of sending its states.
    pub fn is_unaware(&self, now: LocalTime, copy: CopyId) -> bool {
        self.holder.is_some_and(|(holder, ..)| holder == copy)
            && self.giver.is_none_or(|(giver, at)| giver != copy || now - at >= PATIENCE)
    }

    pub fn hear_giver(&mut self, now: LocalTime, from: CopyId) {
        self.giver = Some((from, now));
    }

    pub fn note_received(&mut self, claim: Epoch) {
        self.received_for = claim;
    }

    /// Whether a start from the blank state is to be put off.
    pub fn waits(&self, now: LocalTime, claim: Claim, last_driver: Epoch, is_quiet: bool) -> bool {
        let is_coming = |(giver, at): (CopyId, LocalTime)| {
            giver == last_driver.owner() && claim.announced_at - at < PATIENCE
        };
        self.giver.is_some_and(is_coming)
            && self.received_for != claim.epoch
            && now - claim.announced_at < if is_quiet { QUIET_PATIENCE } else { PATIENCE }
    }
}
