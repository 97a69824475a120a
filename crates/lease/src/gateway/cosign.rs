//! Under a token the gateways are the voters, all of them, so two survivors cannot both drive, nor
//! a survivor and a majority.
//!
//! One that has no epoch of its own signs, so that the others can be driven, but does not obey. The reasons are in
//! `journal/decisions/a-token-needs-an-own-epoch.md`.

use baton_model::{BootId, CopyId, LocalTime, Now};

use super::Gate;
use super::handback::Handback;
use crate::grants::Release;
use crate::{Lease, Message, Proof, Token, TokenError};

/// A token that this gateway has accepted.
#[derive(Debug)]
pub(super) struct HeldToken {
    pub token: Token,
    pub until: LocalTime,
}

impl Gate {
    /// Changes nothing: a sibling may refuse, and our fence would then have ended a token that works.
    pub(super) fn handle_offer(&mut self, now: LocalTime, from: CopyId, token: &Token) {
        let epoch = token.terms.epoch;
        let answer = match self.check_token(now, token.terms.asked.boot(), token) {
            Ok(_) => Message::WouldCosign(epoch),
            Err(why) => Message::TokenRefused { epoch, why },
        };
        self.out.send(from, answer);
    }

    pub(super) fn cosign(&mut self, now: Now, from: CopyId, lease: &Lease, token: Token) {
        let epoch = token.terms.epoch;
        if lease.epoch != epoch || from != epoch.owner() {
            return;
        }
        let until = match self.check_token(now.local, lease.asked.boot(), &token) {
            Ok(until) => until,
            Err(why) => return self.out.send(from, Message::TokenRefused { epoch, why }),
        };
        if !self.lacks_a_majority(now.local) {
            return;
        }
        let named = token.terms.stamps.iter().map(|&(gateway, _)| gateway).collect();
        self.handback = Some(Handback::new(named, self.out.stamp(now.local).next()));
        self.token = Some(HeldToken { token, until });
        self.newest_token = self.newest_token.max(epoch);
        self.raise_fence(now.local, epoch);
        // A majority may never hear of this epoch, so our disk must remember it if we are to obey it.
        let is_saved = !self.has_own_epoch || self.saved_fence >= Some(epoch);
        if is_saved && !self.hides_fence() && !self.cosigned.forbid(now.patient, lease) {
            let until = now.patient + self.out.timing.lease;
            self.cosigned.make(now.patient, lease, Release::Fence, |_| until);
            let (asked, signature) = (lease.asked, self.out.sign(lease));
            let (remainders, tenure) = (Vec::new(), None);
            self.out.send(
                from,
                Message::Vote { epoch, asked, signature, remainders, tenure, sent: None },
            );
        }
    }

    /// Whether a survivor may still be driving on our signature, so that this lease must wait.
    pub(super) fn token_stands(&mut self, now: Now, proof: &Proof) -> bool {
        let lease = &proof.certificate.body;
        let is_majority = !lease.epoch.is_token();
        self.handback.take_if(|it| is_majority && it.is_over(proof));
        is_majority && self.handback.is_some() || self.cosigned.forbid(now.patient, lease)
    }

    /// Returns when the token ends here.
    fn check_token(
        &self,
        now: LocalTime,
        survivor: BootId,
        token: &Token,
    ) -> Result<LocalTime, TokenError> {
        if self.token.as_ref().is_none_or(|held| held.token != *token) {
            token.authenticate(&self.out.line_name, &*self.out.notary)?;
        }
        let terms = &token.terms;
        let age = terms.stamp_of(self.me).and_then(|stamp| stamp.age(self.out.boot, now));
        let age = if survivor == terms.asked.boot() { age } else { None };
        let age = age.ok_or(TokenError::Restarted)?;
        if age >= terms.duration {
            return Err(TokenError::Expired);
        }
        if terms.epoch < self.fence {
            return Err(TokenError::Outranked);
        }
        let obeyed_since = self.obeyed_majority_at.is_some_and(|at| now - at <= age);
        if obeyed_since || (self.window.is_some() && !self.fence.is_token()) {
            return Err(TokenError::MajorityDrives);
        }
        Ok(now + (terms.duration - age))
    }
}
