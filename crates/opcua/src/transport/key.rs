//! All that is done with the server's secret key.
//!
//! The library's RSA takes a time that depends on its secrets, from which whoever times enough
//! handshakes can decrypt (RUSTSEC-2023-0071). So it gets only public keys, and this uses a later
//! version of the same crate, which is blinded and works in constant time.

use opcua::crypto::{PrivateKey, SecurityPolicy};
use opcua::types::StatusCode;
use rsa::pkcs8::DecodePrivateKey;
use rsa::sha2::Sha256;
use rsa::traits::PublicKeyParts;
use sha1::Sha1;

use super::Result;

const FAILED: StatusCode = StatusCode::BadSecurityChecksFailed;

/// The secret half of the server's certificate.
pub struct ServerKey(rsa::PrivateKey);

impl ServerKey {
    /// Takes over a key that the library has made or read.
    pub fn new(key: &PrivateKey) -> Result<Self> {
        let der = key.to_der().or(Err(FAILED))?;
        rsa::PrivateKey::from_pkcs8_der(der.as_bytes()).map(Self).or(Err(FAILED))
    }

    /// In bytes, which is that of a block and of a signature.
    pub fn size(&self) -> usize {
        self.0.size()
    }

    /// Signs as one of [`POLICIES`](super::POLICIES) has it.
    pub fn sign(&self, policy: SecurityPolicy, text: &[u8]) -> Result<Vec<u8>> {
        let signature = match policy {
            SecurityPolicy::Aes256Sha256RsaPss => self.0.pss_sign::<Sha256>(text),
            _ => self.0.pkcs1v15_sign::<Sha256>(text),
        };
        signature.or(Err(FAILED))
    }

    /// Decrypts whole blocks, likewise.
    pub fn decrypt(&self, policy: SecurityPolicy, sealed: &[u8]) -> Result<Vec<u8>> {
        let blocks = sealed.chunks(self.size()).map(|block| match policy {
            SecurityPolicy::Aes256Sha256RsaPss => self.0.oaep_decrypt::<Sha256>(block),
            _ => self.0.oaep_decrypt::<Sha1>(block),
        });
        Ok(blocks.collect::<rsa::Result<Vec<_>>>().or(Err(FAILED))?.concat())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::POLICIES;

    #[test]
    fn it_agrees_with_the_librarys_public_half_under_every_policy() {
        let theirs = PrivateKey::new(2048).unwrap();
        let (ours, public, text) =
            (ServerKey::new(&theirs).unwrap(), theirs.to_public_key(), [7; 300]);
        for policy in POLICIES {
            let signature = ours.sign(policy, &text).unwrap();
            policy.asymmetric_verify_signature(&public, &text, &signature).unwrap();
            let mut sealed = vec![0; 2 * ours.size()];
            policy.asymmetric_encrypt(&public, &text, &mut sealed).unwrap();
            assert_eq!(ours.decrypt(policy, &sealed).unwrap(), text);
            sealed[300] ^= 1;
            assert_eq!(ours.decrypt(policy, &sealed), Err(FAILED));
        }
    }
}
