//! The arbiter's token, which lets one survivor drive when there is no majority.
//!
//! See `journal/decisions/tokens-as-leases.md`.

use std::time::Duration;

use baton_model::{CopyId, Epoch, GatewayId, Gateways, Stamp, Timing};
use serde::{Deserialize, Serialize};

use crate::certificate::{Signers, Statement};
use crate::{Notary, Signature, Signer};

/// For how long a gateway co-signs nothing, after its start and after each new lease of a majority's.
/// So a holder can tell one that restarts within about this time that it has taken no token. Any
/// longer, and a prompt token would have to wait.
pub(crate) fn hold_off(timing: &Timing) -> Duration {
    timing.lease * 4 / 3
}

/// What an arbiter remembers of a line's tokens.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// The number of the last.
    pub number: u32,
    /// An epoch that is not below any of them.
    pub epoch: Epoch,
}

/// What a copy hands the arbiter when it asks for a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Petition {
    /// The line's name.
    pub line: String,
    /// The copy that asks.
    pub survivor: CopyId,
    /// When it asked, on its own clock.
    pub asked: Stamp,
    /// The newest epoch that it has heard of.
    pub newest: Epoch,
    /// A stamp from each gateway that it hears.
    pub stamps: Vec<(GatewayId, Stamp)>,
    /// The highest fence that it has heard. Unlike a promise, that is in an era which a majority has won.
    pub fence: Epoch,
    /// Whether any gateway that it hears has been driven since it started. If not, the fence rests on their disks.
    pub is_any_driven: bool,
    /// Those that it hears, and that have no [epoch of their own](crate::Report::has_own_epoch).
    pub blank: Gateways,
    /// Every gateway that it knows of, heard or not.
    pub gateways: Gateways,
    /// The lowest [number of voters](baton_model::Voters::number) that it or one of those gateways knows.
    #[serde(default)]
    pub voters: u32,
}

/// Why a petition gets no token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum NoToken {
    #[error(
        "no gateway would obey it, since none has an epoch of its own: each has an empty or copied disk, or has never \
         been driven. Bring a majority of the copies back. If their disks are lost, start them on empty ones and add \
         --reseed, which gives up the saved writes that the survivor lacks"
    )]
    AllAreBlank,
    #[error(
        "this outage has used up its tokens. Bring a majority of the copies back. If their disks are lost, start \
         them on empty ones and add --reseed, which gives up the saved writes that the survivor lacks"
    )]
    EraIsFull,
    #[error("the line has used its last generation: make it anew with init")]
    NumbersUsedUp,
}

impl Petition {
    /// The last tokens of each era. Only a reseed can end an outage in which a majority's disks are lost.
    pub const KEPT_FOR_RESEEDS: u64 = 6;

    /// Asks for a token without this gateway.
    pub fn leave_out(&mut self, gateway: GatewayId) {
        self.stamps.retain(|&(heard, _)| heard != gateway);
        self.blank.remove(gateway);
    }

    /// The terms of a token that answers this petition.
    ///
    /// The token leaves out every gateway that has no stamp here, which the arbiter must know to be
    /// physically isolated.
    pub fn terms(&self, tally: Tally, duration: Duration, reseed: bool) -> Result<Terms, NoToken> {
        let number = tally.number.max(self.generation()).saturating_add(1);
        if number > Epoch::LAST_GENERATION {
            return Err(NoToken::NumbersUsedUp);
        }
        if !reseed && self.stamps.iter().all(|&(gateway, _)| self.blank.contains(gateway)) {
            return Err(NoToken::AllAreBlank);
        }
        // The line has never been in a generation that a driven gateway has not reached, so no majority would be above it.
        let is_unreached = self.is_any_driven && tally.epoch.generation() > self.fence.generation();
        let last = if is_unreached { self.fence } else { self.fence.max(tally.epoch) };
        let epoch = last.next_token_for(self.survivor).ok_or(NoToken::EraIsFull)?;
        if !reseed && epoch.tokens_left() < Self::KEPT_FOR_RESEEDS {
            return Err(NoToken::EraIsFull);
        }
        Ok(Terms {
            line: self.line.clone(),
            number,
            epoch,
            asked: self.asked,
            stamps: self.stamps.clone(),
            blank: self.blank,
            duration,
            reseed,
        })
    }

    /// The newest generation that it names.
    pub fn generation(&self) -> u32 {
        self.newest.max(self.fence).generation()
    }
}

/// What the arbiter signs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The line's name.
    pub line: String,
    /// Its place among the line's tokens, from 1. The generation that its reseed opens has this number.
    pub number: u32,
    /// The epoch that the token opens, which names the survivor.
    pub epoch: Epoch,
    /// The survivor's stamp, which names its life.
    pub asked: Stamp,
    /// The gateways, every one of which must co-sign each lease.
    pub stamps: Vec<(GatewayId, Stamp)>,
    /// Those among them that will sign, but not obey.
    pub blank: Gateways,
    /// How long the token lasts, from each stamp and on its issuer's clock.
    pub duration: Duration,
    /// Whether copies with lost disks may start from the survivor's points.
    pub reseed: bool,
}

impl Statement for Terms {
    const PURPOSE: &str = "baton token 4";
}

impl Terms {
    /// What the arbiter is to remember once it has signed them.
    pub fn tally(&self) -> Tally {
        Tally { number: self.number, epoch: self.epoch }
    }

    /// Makes the token, given a function that signs with the arbiter's key.
    pub fn sign(self, sign: impl FnOnce(&[u8]) -> Signature) -> Token {
        Token { signature: sign(&self.text()), terms: self }
    }

    pub(crate) fn stamp_of(&self, gateway: GatewayId) -> Option<Stamp> {
        self.stamps.iter().find(|(named, _)| *named == gateway).map(|&(_, stamp)| stamp)
    }

    pub(crate) fn voters(&self) -> Signers {
        Signers::AllOf(self.stamps.iter().map(|&(gateway, _)| gateway).collect())
    }
}

/// The arbiter's signed permission for one survivor to drive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// What it permits.
    pub terms: Terms,
    /// The arbiter's signature.
    pub signature: Signature,
}

impl Token {
    /// The checks that the survivor and each gateway both make.
    pub(crate) fn authenticate(&self, line: &str, notary: &dyn Notary) -> Result<(), TokenError> {
        if !notary.verify(Signer::Arbiter, &self.terms.text(), &self.signature) {
            return Err(TokenError::Forged);
        }
        if self.terms.line != line {
            return Err(TokenError::WrongLine);
        }
        if !self.terms.epoch.is_token() || self.terms.stamps.is_empty() {
            return Err(TokenError::Malformed);
        }
        Ok(())
    }
}

/// Why a token was refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum TokenError {
    #[error("the token was not signed by this plant's arbiter")]
    Forged,
    #[error("the token is for another line")]
    WrongLine,
    #[error("the token names no gateway of this line, or an epoch that no token can have")]
    Malformed,
    #[error("the token is for another copy")]
    WrongSurvivor,
    #[error("the survivor or a gateway has restarted since the token was asked for")]
    Restarted,
    #[error("the token has expired")]
    Expired,
    #[error("the line has moved on to a later epoch than the token's")]
    Outranked,
    #[error("a majority has driven the line since the token was asked for")]
    MajorityDrives,
    #[error("this copy is joining or leaving the line, and has no vote; choose another survivor")]
    NoVoter,
}
