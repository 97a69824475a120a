//! The keys of nodes and of the arbiter, and the text of the files that hold them.

use std::collections::BTreeMap;
use std::fmt;

use baton_model::{Founding, Identity};
use ring::hmac;
use ring::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};
use x25519_dalek::StaticSecret;

/// An Ed25519 signature.
pub type Signature = [u8; 64];

/// What is wrong with a key file. It never quotes a secret.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum KeyError {
    /// A secret's file is damaged, or is of another kind.
    #[error("it does not hold {0} key")]
    NotASecret(&'static str),
    /// The file of public keys is damaged.
    #[error("{0}")]
    NotPublicKeys(#[from] toml::de::Error),
    /// The configuration has a node that the public keys lack.
    #[error("there is no public key for node {0}")]
    NoPublicKey(String),
    /// A node's secret is not the one that the others expect of it.
    #[error("the secret key is not that of node {0} on this line")]
    SomeoneElses(String),
    /// The file of public keys trusts two editions that no rotation would.
    #[error("its two editions are not consecutive")]
    Editions,
}

/// A node's secret. It signs leases and opens sessions with the other nodes of its line.
pub struct NodeKey {
    seed: Seed,
    signing: Ed25519KeyPair,
    exchange: StaticSecret,
}

impl NodeKey {
    const LABEL: &str = "baton-node-secret";

    /// The key that 32 random bytes determine.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let seed = Seed(seed);
        Self { signing: seed.signing_key(), exchange: seed.derive("exchange").into(), seed }
    }

    /// Reads the text of a key file, which during a rotation holds two keys.
    pub fn from_text(text: &str) -> Result<Vec<Self>, KeyError> {
        let keys =
            text.trim().lines().map(|line| parse_seed(Self::LABEL, line).map(Self::from_seed));
        keys.collect::<Option<_>>().ok_or(KeyError::NotASecret("a node's"))
    }

    /// One line of a key file, which only its owner may read.
    pub fn to_text(&self) -> String {
        self.seed.to_text(Self::LABEL)
    }

    /// The half that the other nodes hold.
    pub fn public(&self) -> NodePublic {
        let exchange = x25519_dalek::PublicKey::from(&self.exchange).to_bytes();
        NodePublic { signing: PublicKey::of(&self.signing), exchange }
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Signature {
        sign(&self.signing, message)
    }

    /// The secret that this node shares with `peer` and with nobody else.
    pub(crate) fn shared_with(&self, peer: &NodePublic) -> hmac::Key {
        let shared = self.exchange.diffie_hellman(&peer.exchange.into());
        hmac::Key::new(hmac::HMAC_SHA256, shared.as_bytes())
    }
}

impl fmt::Debug for NodeKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("NodeKey").field("public", &self.public()).finish_non_exhaustive()
    }
}

/// A secret that no node holds: the arbiter's, which signs its tokens, or the plant's, which signs revisions and lists of API tokens.
pub struct ArbiterKey {
    seed: Seed,
    signing: Ed25519KeyPair,
}

impl ArbiterKey {
    const LABEL: &str = "baton-arbiter-secret";

    /// The key that 32 random bytes determine.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let seed = Seed(seed);
        Self { signing: seed.signing_key(), seed }
    }

    /// Reads the text of a key file.
    pub fn from_text(text: &str) -> Result<Self, KeyError> {
        let seed = parse_seed(Self::LABEL, text);
        seed.map(Self::from_seed).ok_or(KeyError::NotASecret("an arbiter's"))
    }

    /// The text of a key file, which only its owner may read.
    pub fn to_text(&self) -> String {
        self.seed.to_text(Self::LABEL)
    }

    /// The half that the nodes hold.
    pub fn public(&self) -> PublicKey {
        PublicKey::of(&self.signing)
    }

    /// Signs `message`.
    pub fn sign(&self, message: &[u8]) -> Signature {
        sign(&self.signing, message)
    }
}

impl fmt::Debug for ArbiterKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("ArbiterKey").field("public", &self.public()).finish_non_exhaustive()
    }
}

/// Checks the signatures of a node or of the arbiter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "hex")] [u8; 32]);

impl PublicKey {
    fn of(pair: &Ed25519KeyPair) -> Self {
        Self(pair.public_key().as_ref().try_into().expect("an Ed25519 key has 32 bytes"))
    }

    /// Whether this key's owner signed `message`.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        UnparsedPublicKey::new(&ED25519, &self.0).verify(message, signature).is_ok()
    }
}

/// The public half of a [`NodeKey`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodePublic {
    pub(crate) signing: PublicKey,
    #[serde(with = "hex")]
    exchange: [u8; 32],
}

/// As a revision carries it.
impl From<NodePublic> for [[u8; 32]; 2] {
    fn from(key: NodePublic) -> Self {
        [key.signing.0, key.exchange]
    }
}

impl From<[[u8; 32]; 2]> for NodePublic {
    fn from([signing, exchange]: [[u8; 32]; 2]) -> Self {
        Self { signing: PublicKey(signing), exchange }
    }
}

impl NodePublic {
    /// A number that stands for this key, and that nobody could know before it was made.
    pub fn realm(&self) -> u64 {
        u64::from_be_bytes(*self.signing.0.first_chunk().expect("a key has 32 bytes"))
    }
}

/// Whom the nodes of one line trust.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PublicKeys {
    /// How many rotations came before these keys.
    #[serde(default)]
    pub edition: u32,
    /// The plant's arbiter.
    pub arbiter: PublicKey,
    /// The plant's own key. One that an earlier release made has none until its next rotation.
    pub plant: Option<PublicKey>,
    /// Those that rotations have replaced. They sign nothing new, but a line may still run a revision of theirs.
    #[serde(default, alias = "former_arbiters", skip_serializing_if = "Vec::is_empty")]
    pub former_plant_keys: Vec<PublicKey>,
    /// The identity of a line that has no `founding`, once a rotation has replaced the keys that gave it.
    pub identity: Option<Identity>,
    /// The line's nodes, by name.
    pub nodes: BTreeMap<String, NodePublic>,
    /// The line that they belong to, in every edition. Earlier releases did not record it.
    pub founding: Option<Founding>,
    /// For each node that came later, the revision in which it joined. Its key is not that of any other of its name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub joined: BTreeMap<String, u64>,
    /// During a rotation, the next edition or the last. Nodes trust it, and sign nothing with it.
    pub also: Option<Box<PublicKeys>>,
}

/// Which keys a node has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Editions {
    /// The one that it signs with.
    pub used: u32,
    /// Another that it trusts.
    pub also: Option<u32>,
}

impl Editions {
    /// How many steps of rotations have led to these. Each has three: to trust, to switch and to retire.
    pub fn steps(self) -> u64 {
        let settled = 3 * u64::from(self.used);
        match self.also {
            None => settled,
            Some(next) if next > self.used => settled + 1,
            Some(_) => settled.saturating_sub(1),
        }
    }
}

impl PublicKeys {
    /// The keys of a new line.
    pub fn first(arbiter: PublicKey, nodes: BTreeMap<String, NodePublic>) -> Self {
        Self {
            edition: 0,
            arbiter,
            plant: None,
            former_plant_keys: Vec::new(),
            identity: None,
            nodes,
            founding: None,
            joined: BTreeMap::new(),
            also: None,
        }
    }

    /// What tells the line from every other. If it was founded without one, its oldest keys give it one.
    pub fn line_identity(&self) -> Identity {
        let oldest =
            self.also.as_deref().filter(|also| also.edition < self.edition).unwrap_or(self);
        let of_keys = Identity(oldest.nodes.values().fold(0, |all, key| all ^ key.realm()));
        self.founding.as_ref().map(|it| it.identity).or(self.identity).unwrap_or(of_keys)
    }

    /// The key that signs revisions and lists of API tokens.
    pub fn plants_key(&self) -> PublicKey {
        self.plant.unwrap_or(self.arbiter)
    }

    /// Whether the plant signed `message`, with any key that it has had.
    pub fn verify_any_plant_key(&self, message: &[u8], signature: &Signature) -> bool {
        self.former_plant_keys
            .iter()
            .chain([&self.plants_key()])
            .any(|it| it.verify(message, signature))
            || self.also.as_ref().is_some_and(|it| it.verify_any_plant_key(message, signature))
    }

    /// The editions that these are.
    pub fn editions(&self) -> Editions {
        Editions { used: self.edition, also: self.also.as_ref().map(|also| also.edition) }
    }

    /// Reads the text of a file of public keys.
    pub fn from_text(text: &str) -> Result<Self, KeyError> {
        let keys: Self = toml::from_str(text)?;
        let is_next_to =
            |also: &Self| also.edition.abs_diff(keys.edition) == 1 && also.also.is_none();
        if keys.also.as_deref().is_none_or(is_next_to) { Ok(keys) } else { Err(KeyError::Editions) }
    }

    /// The text of a file of public keys.
    pub fn to_text(&self) -> String {
        let keys = toml::to_string(self).expect("names and hex are valid TOML");
        format!("# Whom the nodes of this line trust. Nothing here is secret.\n{keys}")
    }
}

/// HKDF's expansion step, for one block: a key that only the holders of `secret` can compute.
pub(crate) fn derive(secret: &hmac::Key, purpose: &impl Serialize) -> [u8; 32] {
    let mut info = postcard::to_stdvec(purpose).expect("a purpose is plain data");
    info.push(1);
    hmac::sign(secret, &info).as_ref().try_into().expect("SHA-256 gives 32 bytes")
}

struct Seed([u8; 32]);

impl Seed {
    fn derive(&self, purpose: &str) -> [u8; 32] {
        derive(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), &purpose)
    }

    fn signing_key(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.derive("signing")).expect("any 32 bytes will do")
    }

    fn to_text(&self, label: &str) -> String {
        format!("{label} {}\n", hex::encode(self.0))
    }
}

/// Secrets are not kept in TOML, because a TOML parser's errors quote the line at fault.
fn parse_seed(label: &str, text: &str) -> Option<[u8; 32]> {
    hex::FromHex::from_hex(text.strip_prefix(label)?.trim()).ok()
}

fn sign(key: &Ed25519KeyPair, message: &[u8]) -> Signature {
    key.sign(message).as_ref().try_into().expect("an Ed25519 signature has 64 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_survive_their_files() {
        let (node, arbiter) = (NodeKey::from_seed([1; 32]), ArbiterKey::from_seed([2; 32]));
        assert_eq!(NodeKey::from_text(&node.to_text()).unwrap()[0].public(), node.public());
        assert_eq!(ArbiterKey::from_text(&arbiter.to_text()).unwrap().public(), arbiter.public());
        let nodes = [("a".to_owned(), node.public())].into();
        let public = PublicKeys::first(arbiter.public(), nodes);
        assert_eq!(PublicKeys::from_text(&public.to_text()), Ok(public));
    }

    #[test]
    fn a_nodes_key_does_not_pass_for_the_arbiters() {
        let text = NodeKey::from_seed([1; 32]).to_text();
        assert_eq!(ArbiterKey::from_text(&text).unwrap_err(), KeyError::NotASecret("an arbiter's"));
    }

    #[test]
    fn neither_errors_nor_debug_output_show_a_secret() {
        let key = NodeKey::from_seed([0xab; 32]);
        let damaged = key.to_text().replace('\n', "x");
        let shown = format!("{key:?} {:?}", NodeKey::from_text(&damaged).unwrap_err());
        assert!(!shown.contains("abab") && !shown.contains("171, 171"), "{shown}");
    }
}
