//! All the keys of one node.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_model::{Line, NodeId};
use ring::hmac;

use crate::{Editions, KeyError, NodeKey, NodePublic, PublicKey, PublicKeys, Signature};

/// One node's secret, and the public keys of its line and of the arbiter.
#[derive(Debug)]
pub struct Keyring {
    us: NodeId,
    used: Edition,
    also: Option<Edition>,
    former_plant_keys: Vec<PublicKey>,
}

#[derive(Clone, Debug)]
struct Edition {
    number: u32,
    secret: Arc<NodeKey>,
    nodes: BTreeMap<NodeId, NodePublic>,
    arbiter: PublicKey,
    /// What the file has, which may be for earlier nodes than the line's, or later ones.
    listed: PublicKeys,
    realm: u64,
}

impl Edition {
    fn new(us: &str, secrets: &mut Vec<NodeKey>, listed: &PublicKeys) -> Result<Self, KeyError> {
        let public = listed.nodes.get(us).ok_or(KeyError::NoPublicKey(us.into()))?;
        let ours = secrets.iter().position(|secret| secret.public() == *public);
        let secret = secrets.remove(ours.ok_or(KeyError::SomeoneElses(us.into()))?).into();
        Ok(Self {
            number: listed.edition,
            secret,
            nodes: BTreeMap::new(),
            arbiter: listed.arbiter,
            listed: listed.clone(),
            realm: public.realm(),
        })
    }

    fn for_nodes_of(&self, line: &Line) -> Self {
        let key_of = |node| {
            let (name, admission) = (line.name_of(node), line.membership.admissions.get(&node));
            let is_listed = self.listed.joined.get(name) == admission.map(|it| &it.revision);
            let admitted = admission.filter(|it| it.edition == self.number).map(|it| it.key.into());
            let listed = if is_listed { self.listed.nodes.get(name).copied() } else { None };
            Some((node, listed.or(admitted)?))
        };
        Self { nodes: line.roster().node_ids().filter_map(key_of).collect(), ..self.clone() }
    }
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
            Ok::<_, KeyError>(Edition { nodes, ..Edition::new(names[&us], &mut secrets, public)? })
        };
        Ok(Self {
            us,
            former_plant_keys: public.former_plant_keys.clone(),
            used: edition(public)?,
            also: public.also.as_deref().map(edition).transpose()?,
        })
    }

    /// The same for the nodes of this revision, which has the keys of any that have joined since the file was written.
    #[must_use]
    pub fn for_nodes_of(&self, line: &Line) -> Self {
        Self {
            us: self.us,
            used: self.used.for_nodes_of(line),
            also: self.also.as_ref().map(|it| it.for_nodes_of(line)),
            former_plant_keys: self.former_plant_keys.clone(),
        }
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
        self.trusted().map(|edition| (edition.number, edition.realm))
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

    /// Whether the plant signed `message`, be it with a key that a rotation has since replaced.
    pub fn verify_any_plant_key(&self, message: &[u8], signature: &Signature) -> bool {
        self.verify_plant(message, signature)
            || self.former_plant_keys.iter().any(|key| key.verify(message, signature))
    }

    /// Whether the plant's present key signed `message`.
    pub fn verify_plant(&self, message: &[u8], signature: &Signature) -> bool {
        self.trusted().any(|edition| edition.listed.plants_key().verify(message, signature))
    }

    /// Whether the arbiter signed `message`.
    pub fn verify_arbiter(&self, message: &[u8], signature: &Signature) -> bool {
        self.trusted().any(|edition| edition.arbiter.verify(message, signature))
    }

    pub(crate) fn peers(&self) -> impl Iterator<Item = NodeId> {
        self.used.nodes.keys().copied().filter(|&node| node != self.us)
    }

    pub(crate) fn shared_with(&self, peer: NodeId) -> SharedSecrets {
        self.trusted()
            .filter_map(|e| Some((e.number, e.secret.shared_with(e.nodes.get(&peer)?))))
            .collect()
    }

    /// A peer's key in each edition.
    pub(crate) fn keys_of(&self, peer: NodeId) -> Vec<(u32, NodePublic)> {
        self.trusted().filter_map(|it| Some((it.number, *it.nodes.get(&peer)?))).collect()
    }

    fn trusted(&self) -> impl Iterator<Item = &Edition> {
        [&self.used].into_iter().chain(&self.also)
    }
}
