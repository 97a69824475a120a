//! A node's keys, as the lease plane uses them.

use baton_lease::{Notary, Signature, Signer};
use baton_wire::Keyring;

use super::Live;

/// Signs and verifies with whichever keys were last loaded.
pub struct KeyringNotary(pub Live<Keyring>);

impl Notary for KeyringNotary {
    fn sign(&self, text: &[u8]) -> Signature {
        self.0.load().sign(text).into()
    }

    fn verify(&self, signer: Signer, text: &[u8], signature: &Signature) -> bool {
        match signer {
            Signer::Node(node) => self.0.load().verify(node, text, &(*signature).into()),
            Signer::Arbiter => self.0.load().verify_arbiter(text, &(*signature).into()),
        }
    }
}
