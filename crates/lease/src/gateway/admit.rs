//! The one place where a command is accepted or rejected.
//!
//! See `journal/decisions/lease-timing.md`.

use baton_model::{CopyId, Epoch, LocalTime, Now, Stamp};
use serde::{Deserialize, Serialize};

use super::{Gate, LastCommand, Window};
use crate::certificate::Signers;
use crate::{Certificate, Lease};

/// What a command carries to show that it may be obeyed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof {
    /// The holder's newest lease.
    pub certificate: Certificate<Lease>,
    /// The command's number, which rises within an epoch.
    pub cycle: u64,
    /// The stamp of the scan from which it was computed.
    pub scan: Stamp,
    /// The stamp of the first sending of that scan which it answers. A reminder answers none.
    pub sending: Option<Stamp>,
    /// A stamp of the gateway's that the holder heard at least a lease ago. It ends a wait for a survivor.
    pub aged: Option<Stamp>,
}

/// What to do with a command that was not rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// Obey it. Its inputs are this old.
    Obey(std::time::Duration),
    /// It was obeyed before. Only its lease may be news.
    Repeat,
    /// Its era is on its way to the disk. Offer it again once that is there, or at this time.
    Wait(LocalTime),
}

/// Why a command was rejected. The gateway's log has these names.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    strum::EnumCount,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Rejection {
    /// The gateway has no floor yet, or the epoch is below it. Or it is a token's, and the gateway has no epoch of its own.
    Starting,
    /// Its epoch is older than the fence.
    StaleEpoch,
    /// The epoch belongs to another copy, or to another life of this one.
    WrongHolder,
    /// Its lease quotes no stamp from this life of this gateway, or one that its word to a starting copy has barred.
    NotCovered,
    /// Its lease, or the token behind it, has run out on this gateway's clock.
    LeaseExpired,
    /// Too few voters signed its lease.
    BadCertificate,
    /// A survivor's lease, which this gateway co-signed, may still be in use elsewhere.
    TokenStands,
    /// A later command has been obeyed.
    StaleCycle,
    /// It was computed from a scan that is too old.
    StaleInputs,
    /// An older epoch's write may still be sent to a device.
    Unsettled,
    /// The gateway has a partner, and the command is of an earlier turn, or has no permit for this life.
    NotWriter,
    /// Too little is left of its permit, or its lease, for the writes.
    PermitEnded,
}

impl Gate {
    /// Decides on a command. Effects that it causes, such as the closing of the last window, come
    /// before the command.
    pub fn admit(&mut self, now: Now, from: CopyId, proof: &Proof) -> Result<Admission, Rejection> {
        self.expire(now.local);
        let until = self.admit_lease(now, from, proof)?;
        if let Some(until) = self.era_is_awaited_until(now.local) {
            // The wait is ours, as for a token.
            self.owes_news |= self.watch.relieve(now.local, false);
            self.schedule(now);
            return Ok(Admission::Wait(until));
        }
        // The lease is good even if the command that brought it is too late to obey.
        for window in self.window.iter_mut() {
            window.until = window.until.max(until);
        }
        let admission = self.check_cycle(now.local, proof)?;
        // The first command of a window has waited for an election, and says nothing of the network.
        if self.window.is_none() {
            self.watch.patience.forget_scans();
        } else if let Some(took) = proof.sending.and_then(|it| it.age(self.out.boot, now.local)) {
            self.watch.patience.note_answer(now.local, now.local - took);
        }
        if let Admission::Obey(_) = admission {
            self.window.get_or_insert(Window { until });
            self.obeyed(now.local, proof);
        } else if let Some(last) = &mut self.last_command {
            last.repeated_at = Some(now.local);
        }
        let is_answer = admission != Admission::Repeat || self.unanswered.is_none();
        if is_answer && !self.lease_is_failing(now.local) {
            self.owes_news |= self.watch.relieve(now.local, self.unanswered.is_some());
        }
        self.schedule(now);
        Ok(admission)
    }

    /// Takes up a lease, unless an earlier one may still be in use. Returns when it ends here.
    pub(super) fn admit_lease(
        &mut self,
        now: Now,
        from: CopyId,
        proof: &Proof,
    ) -> Result<LocalTime, Rejection> {
        let lease = &proof.certificate.body;
        let until = self.check_lease(now, from, &proof.certificate)?;

        // A certificate is as good as a fence, and the fence is what releases a co-signature.
        self.raise_fence(now.local, lease.epoch);
        if self.hides_fence() {
            return Err(Rejection::Unsettled);
        }
        if self.token_stands(now, proof) {
            // The wait is ours, and complaints would only bring a new holder, who must wait too.
            self.owes_news |= self.watch.relieve(now.local, false);
            self.schedule(now);
            return Err(Rejection::TokenStands);
        }
        Ok(until)
    }

    /// Whether `from` has the open window, in `epoch`: all that a one-shot action needs.
    pub fn is_open_to(&mut self, now: LocalTime, from: CopyId, epoch: Epoch) -> bool {
        self.expire(now);
        self.window.is_some() && epoch == self.fence && from == epoch.owner()
    }

    /// Returns when the lease ends here.
    fn check_lease(
        &mut self,
        now: Now,
        from: CopyId,
        certificate: &Certificate<Lease>,
    ) -> Result<LocalTime, Rejection> {
        let lease = &certificate.body;
        let is_above_its_past = match lease.epoch.is_token() {
            true => self.has_own_epoch,
            false => self.floor().is_some_and(|floor| lease.epoch >= floor),
        };
        if !is_above_its_past {
            return Err(Rejection::Starting);
        }
        if lease.epoch < self.fence {
            return Err(Rejection::StaleEpoch);
        }
        let other_life =
            |last: LastCommand| last.epoch == lease.epoch && last.boot != lease.asked.boot();
        if from != lease.epoch.owner() || self.last_command.is_some_and(other_life) {
            return Err(Rejection::WrongHolder);
        }
        let quote = lease.quote_of(self.me).filter(|it| !self.bars.bar(lease.epoch, it.stamp));
        let age = quote.and_then(|quote| quote.stamp.age(self.out.boot, now.local));
        let age = age.ok_or(Rejection::NotCovered)?;
        let mut until = now.local + self.out.timing.usable_lease().saturating_sub(age);
        let voters = if lease.epoch.is_token() {
            let held = self.token.as_ref().filter(|held| held.token.terms.epoch == lease.epoch);
            let held = held.ok_or(Rejection::BadCertificate)?;
            until = until.min(held.until);
            held.token.terms.voters()
        } else {
            Signers::MostOfEither(self.out.roster.voters)
        };
        if now.local >= until {
            return Err(Rejection::LeaseExpired);
        }

        if self.verified.as_ref() != Some(certificate) {
            if !certificate.is_signed_by(voters, &*self.out.notary) {
                return Err(Rejection::BadCertificate);
            }
            self.verified = Some(certificate.clone());
            if !lease.epoch.is_token() {
                self.note_renewal(now.local, lease.epoch);
            }
        }
        Ok(until)
    }

    fn check_cycle(&self, now: LocalTime, proof: &Proof) -> Result<Admission, Rejection> {
        let last = self.last_command.filter(|last| last.epoch == proof.certificate.body.epoch);
        match last {
            Some(last) if proof.cycle < last.cycle => Err(Rejection::StaleCycle),
            Some(last) if proof.cycle == last.cycle => Ok(Admission::Repeat),
            _ => (proof.scan.age(self.out.boot, now))
                .filter(|&age| age <= self.out.timing.max_input_age)
                .map(Admission::Obey)
                .ok_or(Rejection::StaleInputs),
        }
    }

    fn obeyed(&mut self, now: LocalTime, proof: &Proof) {
        let Lease { epoch, asked, .. } = proof.certificate.body;
        assert_eq!(epoch, self.fence, "obeyed an epoch other than the fence's");
        self.last_command = Some(LastCommand {
            epoch,
            boot: asked.boot(),
            cycle: proof.cycle,
            at: now,
            repeated_at: None,
        });
        self.unanswered = self.unanswered.filter(|&scan| scan != proof.scan);
        if !epoch.is_token() {
            (self.obeyed_majority_at, self.inquiry) = (Some(now), None);
        }
    }
}
