//! Binding a token to one copy, so that whoever has that copy's host learns nothing of use elsewhere.
//!
//! A token is also the seed of a signing key. In its place a client can show `DIGEST.REALM.SIGNATURE`:
//! the token's SHA-256, and its signature on the copy's name and *realm*. That is a number which comes
//! from the copy's own key, so what was shown before a rotation is worth nothing after it.
//!
//! `console/model/binding.js` does the same in a browser.

use ring::digest::{SHA256, digest};
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};

/// The header in which every answer gives the copy's newest realm.
pub const REALM_HEADER: &str = "baton-realm";

/// The length of a token that can be bound. Those of earlier releases are shorter, and no copy has
/// their public keys.
pub const BINDABLE_LENGTH: usize = 64;

/// The copy at which alone a bound token is good.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Audience {
    /// Its line.
    pub line: String,
    /// Its name.
    pub copy: String,
    /// Its realm.
    pub realm: u64,
}

/// What a client has shown in place of its token.
#[derive(Debug)]
pub struct BoundToken {
    /// The SHA-256 of the token, which is no secret.
    pub digest: [u8; 32],
    /// The realm for which it claims to be signed.
    pub realm: u64,
    signature: [u8; 64],
}

impl Audience {
    /// What to show this copy for `token`, unless that cannot be bound.
    pub fn bind(&self, token: &str) -> Option<String> {
        let signature = hex::encode(signing_key(token)?.sign(self.text().as_bytes()));
        let digest = hex::encode(digest(&SHA256, token.as_bytes()));
        Some(format!("{digest}.{}.{signature}", self.realm))
    }

    fn text(&self) -> String {
        format!("baton audience 1\n{}\n{}\n{}", self.line, self.copy, self.realm)
    }
}

impl BoundToken {
    /// Reads what [`Audience::bind`] gives.
    pub fn parse(shown: &str) -> Option<Self> {
        let (digest, rest) = shown.split_once('.')?;
        let (realm, signature) = rest.split_once('.')?;
        Some(Self {
            digest: hex::FromHex::from_hex(digest).ok()?,
            realm: realm.parse().ok()?,
            signature: hex::FromHex::from_hex(signature).ok()?,
        })
    }

    /// Whether the token with this [`public_key`] has signed it for `audience`.
    pub fn is_for(&self, audience: &Audience, public_key: &str) -> bool {
        let verify = |key| {
            UnparsedPublicKey::new(&ED25519, key)
                .verify(audience.text().as_bytes(), &self.signature)
        };
        hex::decode(public_key).is_ok_and(|key| verify(key).is_ok())
    }
}

/// What a copy needs to check the bindings of `token`, in hex.
pub fn public_key(token: &str) -> Option<String> {
    Some(hex::encode(signing_key(token)?.public_key()))
}

fn signing_key(token: &str) -> Option<Ed25519KeyPair> {
    // Not the token's plain digest, which every host has.
    let seed = digest(&SHA256, format!("baton token key 1\n{token}").as_bytes());
    let key = || Ed25519KeyPair::from_seed_unchecked(seed.as_ref()).expect("any 32 bytes will do");
    (token.len() == BINDABLE_LENGTH).then(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bound_token_is_good_for_its_own_line_copy_realm_and_key_alone() {
        let [token, other] = ["1", "2"].map(|digit| digit.repeat(BINDABLE_LENGTH));
        let audience = |line: &str, copy: &str, realm| Audience {
            line: line.into(),
            copy: copy.into(),
            realm,
        };
        let (ours, key) = (audience("one", "a", 7), public_key(&token).unwrap());
        let bound = BoundToken::parse(&ours.bind(&token).unwrap()).unwrap();
        assert!(bound.is_for(&ours, &key) && !bound.is_for(&ours, &public_key(&other).unwrap()));
        for elsewhere in [audience("two", "a", 7), audience("one", "b", 7), audience("one", "a", 8)]
        {
            assert!(!bound.is_for(&elsewhere, &key), "{elsewhere:?}");
        }
        assert_eq!(ours.bind(&token[..48]), None);
    }
}
