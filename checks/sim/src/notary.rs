//! A stand-in for Ed25519: a hash of the signer and the text. The code under test can get one only
//! by asking its own notary, so it can no more forge these than real ones.

use std::hash::{DefaultHasher, Hash, Hasher};

use baton_lease::{Notary, Signature, Signer};

pub(crate) struct HashNotary(pub Signer);

impl Notary for HashNotary {
    fn sign(&self, text: &[u8]) -> Signature {
        let mut hasher = DefaultHasher::new();
        (self.0, text).hash(&mut hasher);
        let mut bytes = [0; 64];
        bytes[..8].copy_from_slice(&hasher.finish().to_le_bytes());
        bytes.into()
    }

    fn verify(&self, signer: Signer, text: &[u8], signature: &Signature) -> bool {
        Self(signer).sign(text) == *signature
    }
}
