//! The arbiter's pass, which lets a starting gateway do without the nodes that it waits for.

use baton_model::{CopyId, Epoch, GatewayId, Stamp};
use serde::{Deserialize, Serialize};

use crate::certificate::Statement;
use crate::{Notary, Petition, Signature, Signer, Tally};

/// What the arbiter signs to admit a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PassTerms {
    /// The line's name.
    pub line: String,
    /// The gateway.
    pub gateway: GatewayId,
    /// Names its life. Whatever its earlier lives obeyed was counted before this stamp was issued.
    pub stamp: Stamp,
    /// The lowest epoch of the last token's round. It shuts out every majority that missed a token,
    /// and does not end a token that is in use.
    pub fence: Epoch,
}

impl Statement for PassTerms {
    const PURPOSE: &str = "baton pass 2";
}

impl Petition {
    /// The terms of a pass. `None` if the copy does not hear that gateway.
    pub fn pass_terms(&self, gateway: GatewayId, tally: Tally) -> Option<PassTerms> {
        let &(_, stamp) = self.stamps.iter().find(|(heard, _)| *heard == gateway)?;
        let fence = tally.epoch.max(Epoch::of_generation(self.generation())).owned_by(CopyId(0));
        Some(PassTerms { line: self.line.clone(), gateway, stamp, fence })
    }
}

impl PassTerms {
    /// Makes the pass, given a function that signs with the arbiter's key.
    pub fn sign(self, sign: impl FnOnce(&[u8]) -> Signature) -> Pass {
        Pass { signature: sign(&self.text()), terms: self }
    }
}

/// The arbiter's signed word on the newest token that one life of one gateway may have forgotten.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    /// What it says.
    pub terms: PassTerms,
    /// The arbiter's signature.
    pub signature: Signature,
}

impl Pass {
    pub(crate) fn is_genuine(&self, line: &str, notary: &dyn Notary) -> bool {
        self.terms.line == line
            && notary.verify(Signer::Arbiter, &self.terms.text(), &self.signature)
    }
}

/// Why a copy did not take a pass to its gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum PassError {
    #[error("the pass was not signed by this plant's arbiter, for this line")]
    Forged,
    #[error(
        "the gateway has restarted since the pass was asked for, or this copy does not hear it"
    )]
    Restarted,
}
