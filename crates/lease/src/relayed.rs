//! What travels between a gateway and the holder by way of a standby, which can neither alter nor invent it.

use baton_model::{GatewayId, NodeId};
use serde::{Deserialize, Serialize};

use crate::certificate::Statement;
use crate::{Notary, Signature, Signer};

/// A message to or from a gateway, signed by its sender.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Relayed<T> {
    /// The gateway.
    pub gateway: GatewayId,
    /// The message.
    pub body: T,
    signature: Signature,
}

#[derive(Serialize)]
struct Text<'a, T>(GatewayId, &'a T);

impl<T: Serialize> Statement for Text<'_, T> {
    const PURPOSE: &'static str = "baton relay 1";
}

impl<T: Serialize> Relayed<T> {
    /// Signs a message as the notary's node.
    pub fn new(gateway: GatewayId, body: T, notary: &dyn Notary) -> Self {
        Self { gateway, signature: notary.sign(&Text(gateway, &body).text()), body }
    }

    /// Whether that node signed it.
    pub fn is_from(&self, sender: impl Into<NodeId>, notary: &dyn Notary) -> bool {
        let text = Text(self.gateway, &self.body).text();
        notary.verify(Signer::Node(sender.into()), &text, &self.signature)
    }
}
