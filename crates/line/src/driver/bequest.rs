//! A restarted gateway's state lives on only in its last holder. If another copy claims the line, the
//! last holder sends it that state. The heir uses it in place of the blank one, if its voters have signed
//! no later lease.

use std::collections::BTreeMap;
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

/// Output waits for a bequest, so its pieces and the question are repeated about as soon as a scan is on a quiet network.
pub(super) const TRIES_PER_RETRY: u32 = 3;

/// The state that one life of a gateway has lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Bequest {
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
    /// The life that last asked us for a lease.
    holder: Option<(CopyId, BootId)>,
    /// The last copy to show that it can send its states, and when it did.
    giver: Option<(CopyId, LocalTime)>,
    /// The last claim of ours for which they have come.
    received_for: Epoch,
    question: Question,
}

/// A last holder may not hear the gateways, so its heir names their lives, until it has an answer.
#[derive(Debug, Default)]
struct Question {
    claim: Epoch,
    /// One that has obeyed our order to hold no longer says that it is undriven, so they are kept.
    lives: BTreeMap<GatewayId, BootId>,
    due: Option<LocalTime>,
}

impl Awaiting {
    pub fn hear(&mut self, now: LocalTime, from: CopyId, message: &Message) {
        match (message, self.holder.filter(|(holder, _)| *holder == from)) {
            (Message::Renew { lease, .. }, _) => self.holder = Some((from, lease.asked.boot())),
            (Message::Recall { asker }, Some((_, life))) if *asker != life => self.holder = None,
            (
                Message::PreVoteReply { .. }
                | Message::Promise { .. }
                | Message::PairedPromise { .. }
                | Message::Vote { .. },
                Some(_),
            ) => self.hear_giver(now, from),
            _ => {}
        }
    }

    pub fn hear_giver(&mut self, now: LocalTime, from: CopyId) {
        self.giver = Some((from, now));
    }

    pub fn note_received(&mut self, claim: Epoch) {
        (self.received_for, self.question.due) = (claim, None);
    }

    /// Whom to ask now, and for which lives' states.
    pub fn poll_question(
        &mut self,
        now: LocalTime,
        claim: Claim,
        undriven: impl FnOnce() -> Vec<(GatewayId, BootId)>,
        retry: Duration,
    ) -> Option<(CopyId, Vec<(GatewayId, BootId)>)> {
        let is_open = claim.epoch != Epoch::NONE && now - claim.announced_at < PATIENCE;
        let giver = if is_open { self.giver_for(claim) } else { None };
        if giver.is_none() || self.question.claim != claim.epoch {
            self.question = Question { claim: claim.epoch, ..Question::default() };
        }
        let (giver, Question { lives, due, .. }) = (giver?, &mut self.question);
        for (gateway, life) in undriven() {
            if lives.insert(gateway, life) != Some(life) {
                *due = Some(now);
            }
        }
        due.filter(|&due| now >= due)?;
        *due = Some(now + retry);
        Some((giver, lives.clone().into_iter().collect()))
    }

    /// When to ask again.
    pub fn deadline(&self) -> Option<LocalTime> {
        self.question.due
    }

    fn giver_for(&self, claim: Claim) -> Option<CopyId> {
        self.giver.filter(|&(_, at)| claim.announced_at - at < PATIENCE).map(|(giver, _)| giver)
    }

    /// Whether a start from the blank state is to be put off.
    pub fn waits(&self, now: LocalTime, claim: Claim, last_driver: Epoch, is_quiet: bool) -> bool {
        self.giver_for(claim) == Some(last_driver.owner())
            && self.received_for != claim.epoch
            && now - claim.announced_at < if is_quiet { QUIET_PATIENCE } else { PATIENCE }
    }
}
