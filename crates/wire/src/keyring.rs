//! All the keys of one node.

use std::collections::BTreeMap;

use baton_model::NodeId;
use ring::hmac;

use crate::{Editions, KeyError, NodeKey, NodePublic, PublicKey, PublicKeys, Signature};

/// One node's secret, and the public keys of its line and of the arbiter.
#[derive(Debug)]
pub struct Keyring {
    us: NodeId,
    used: Edition,
    also: Option<Edition>,
    former_arbiters: Vec<PublicKey>,
}

#[derive(Debug)]
struct Edition {
    number: u32,
    secret: NodeKey,
    nodes: BTreeMap<NodeId, NodePublic>,
    arbiter: PublicKey,
}

/// What two nodes share, in each edition that one of them has. The first is the one that it uses.
pub(crate) type SharedSecrets = Vec<(u32, hmac::Key)>;

impl Keyring {
    /// Finds a public key for each of the line's named `nodes`, and ours among `secrets`.
    pub fn new<'a>(
        us: NodeId,
        mut secrets: Vec<NodeKey>,
        nodes: impl IntoIterator<Item = (NodeId, &'a str)>,
        public: &PublicKeys,
    ) -> Result<Self, KeyError> {
        let names = BTreeMap::from_iter(nodes);
        let mut edition = |public: &PublicKeys| {
            let find = |(&node, &name): (&NodeId, &&str)| match public.nodes.get(name) {
                Some(key) => Ok((node, *key)),
                None => Err(KeyError::NoPublicKey(name.to_owned())),
            };
            let nodes: BTreeMap<_, _> = names.iter().map(find).collect::<Result<_, _>>()?;
            let ours = secrets.iter().position(|secret| secret.public() == nodes[&us]);
            let secret = secrets.remove(ours.ok_or(KeyError::SomeoneElses(names[&us].to_owned()))?);
            Ok::<_, KeyError>(Edition {
                number: public.edition,
                secret,
                nodes,
                arbiter: public.arbiter,
            })
        };
        Ok(Self {
            us,
            former_arbiters: public.former_arbiters.clone(),
            used: edition(public)?,
            also: public.also.as_deref().map(edition).transpose()?,
        })
    }

    /// Whose keys these are.
    pub fn owner(&self) -> NodeId {
        self.us
    }

    /// Which keys these are.
    pub fn editions(&self) -> Editions {
        Editions { used: self.used.number, also: self.also.as_ref().map(|also| also.number) }
    }

    /// The [realm](NodePublic::realm) of each key of our own that is trusted, after its edition.
    pub fn realms(&self) -> impl Iterator<Item = (u32, u64)> {
        self.trusted().map(|edition| (edition.number, edition.nodes[&self.us].realm()))
    }

    /// Signs `message` as this node.
    pub fn sign(&self, message: &[u8]) -> Signature {
        self.used.secret.sign(message)
    }

    /// Whether `signer` is on this line and signed `message`.
    pub fn verify(&self, signer: NodeId, message: &[u8], signature: &Signature) -> bool {
        let mut keys = self.trusted().filter_map(|edition| edition.nodes.get(&signer));
        keys.any(|key| key.signing.verify(message, signature))
    }

    /// Whether the arbiter signed `message`, be it with a key that a rotation has since replaced.
    pub fn verify_any_arbiter(&self, message: &[u8], signature: &Signature) -> bool {
        self.verify_arbiter(message, signature)
            || self.former_arbiters.iter().any(|key| key.verify(message, signature))
    }

    /// Whether the arbiter signed `message`.
    pub fn verify_arbiter(&self, message: &[u8], signature: &Signature) -> bool {
        self.trusted().any(|edition| edition.arbiter.verify(message, signature))
    }

    pub(crate) fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.used.nodes.keys().copied().filter(|&node| node != self.us)
    }

    pub(crate) fn shared_with(&self, peer: NodeId) -> SharedSecrets {
        self.trusted().map(|e| (e.number, e.secret.shared_with(&e.nodes[&peer]))).collect()
    }

    fn trusted(&self) -> impl Iterator<Item = &Edition> {
        [&self.used].into_iter().chain(&self.also)
    }
}
