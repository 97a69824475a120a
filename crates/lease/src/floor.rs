//! What a starting gateway asks of the copies, and what they answer.
//!
//! Its disk may have forgotten a token of which no majority has heard. But a token sits at the top of an era that a
//! majority has won, and any two majorities share a voter. So the era after all that a majority has promised is above
//! everything that an earlier life obeyed. Its start is the gateway's *floor*.
//!
//! See `journal/decisions/floors.md`.

use baton_model::{BootId, Copies, CopyId, Epoch, GatewayId, Gateways, Stamp};
use serde::{Deserialize, Serialize};

use crate::certificate::Statement;
use crate::{Notary, Signature, Signer};

/// A starting gateway's question. A copy that has answered passes it on to those that have not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FloorQuestion {
    pub gateway: GatewayId,
    /// Names its life, and starts the wait for any survivor that its last life signed for.
    pub stamp: Stamp,
    /// The copies whose answers it lacks.
    pub lacks: Copies,
    /// The fence that its disk or its log had at its start.
    pub found: Epoch,
}

/// What one voter knew at some time in one life of one gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recollection {
    pub gateway: GatewayId,
    pub life: BootId,
    pub copy: CopyId,
    /// The newest epoch that it had promised or backed.
    pub promised: Epoch,
    /// The newest token that it knew of.
    pub token: Epoch,
    pub past: Past,
    /// The newest epoch of its own after which it drove nothing for long enough for a token.
    pub lapsed: Epoch,
    /// The number of the newest voters that it knew.
    pub voters: u32,
    /// The gateways that it knew of. One that has forgotten any must not be driven, and so become a witness.
    pub gateways: Gateways,
}

impl Statement for Recollection {
    const PURPOSE: &str = "baton floor 1";
}

/// What a copy knows of a gateway's earlier lives. This bears on control's state, and never on the floor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Past {
    /// It has voted since before the line's first election, and has signed no lease for this gateway.
    NeverLeased,
    /// It is starting, or has not heard the gateway at work, so it may itself have driven it under a token, and forgotten.
    Unknown,
    /// It has.
    HeardAtWork,
    /// It heard it obey so lately that no token can have come since. Reports can be late, so this only seconds the next.
    JustSeenDriven,
    /// The gateway obeyed this very copy as lately.
    JustDriven,
}

/// A [`Recollection`], signed so that any copy can carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FloorAnswer {
    pub body: Recollection,
    pub signature: Signature,
}

impl FloorAnswer {
    pub(crate) fn is_genuine(&self, notary: &dyn Notary) -> bool {
        notary.verify(Signer::Node(self.body.copy.into()), &self.body.text(), &self.signature)
    }
}
