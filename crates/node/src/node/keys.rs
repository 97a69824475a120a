//! A node's keys, from its files to the lease plane.

use std::path::Path;

use anyhow::{Context, Result};
use baton_files::disk::{read_secret, read_text};
use baton_lease::{Notary, Signature, Signer};
use baton_model::{Line, NodeId};
use baton_wire::{Keyring, NodeKey, PublicKeys};

use super::Live;

pub fn load(line: &Line, us: NodeId, secret: &Path, public: &Path) -> Result<Keyring> {
    // A rotation writes a secret before its public half, so in this order none is missing.
    let public_keys = read_text(public, PublicKeys::from_text)?;
    let secrets = read_secret(secret, NodeKey::from_text)?;
    let nodes = line.roster().node_ids().map(|node| (node, line.name_of(node)));
    Keyring::new(us, secrets, nodes, &public_keys).with_context(|| {
        format!("take {} and {} from the same `baton init`", secret.display(), public.display())
    })
}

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
