//! All the keys of one node.

use std::collections::BTreeMap;

use baton_model::NodeId;
use ring::hmac;

use crate::{KeyError, NodeKey, NodePublic, PublicKey, PublicKeys, Signature};

/// One node's secret, and the public keys of its line and of the arbiter.
#[derive(Debug)]
pub struct Keyring {
    us: NodeId,
    secret: NodeKey,
    nodes: BTreeMap<NodeId, NodePublic>,
    arbiter: PublicKey,
}

impl Keyring {
    /// Finds a public key for each of the line's named `nodes`, and checks that `secret` is ours.
    pub fn new<'a>(
        us: NodeId,
        secret: NodeKey,
        nodes: impl IntoIterator<Item = (NodeId, &'a str)>,
        public: &PublicKeys,
    ) -> Result<Self, KeyError> {
        let find = |(node, name): (NodeId, &str)| match public.nodes.get(name) {
            None => Err(KeyError::NoPublicKey(name.to_owned())),
            Some(key) if node == us && *key != secret.public() => {
                Err(KeyError::SomeoneElses(name.to_owned()))
            }
            Some(key) => Ok((node, *key)),
        };
        let nodes: BTreeMap<_, _> = nodes.into_iter().map(find).collect::<Result<_, _>>()?;
        assert!(nodes.contains_key(&us), "a node is a member of its own line");
        Ok(Self { us, secret, nodes, arbiter: public.arbiter })
    }

    /// Whose keys these are.
    pub fn owner(&self) -> NodeId {
        self.us
    }

    /// Signs `message` as this node.
    pub fn sign(&self, message: &[u8]) -> Signature {
        self.secret.sign(message)
    }

    /// Whether `signer` is on this line and signed `message`.
    pub fn verify(&self, signer: NodeId, message: &[u8], signature: &Signature) -> bool {
        self.nodes.get(&signer).is_some_and(|key| key.signing.verify(message, signature))
    }

    /// Whether the arbiter signed `message`.
    pub fn verify_arbiter(&self, message: &[u8], signature: &Signature) -> bool {
        self.arbiter.verify(message, signature)
    }

    /// Every other node, with the secret that we share with it.
    pub(crate) fn shared_secrets(&self) -> impl Iterator<Item = (NodeId, hmac::Key)> {
        let peers = self.nodes.iter().filter(|(node, _)| **node != self.us);
        peers.map(|(node, key)| (*node, self.secret.shared_with(key)))
    }
}
