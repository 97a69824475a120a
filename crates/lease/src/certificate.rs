//! What voters sign, and how a gateway checks that enough of them did.

use baton_model::{Copies, Epoch, GatewayId, Gateways, NodeId, Stamp, Voters};
use serde::{Deserialize, Serialize};

/// A 64-byte signature, in two halves.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature([[u8; 32]; 2]);

/// Enough to tell two apart in a trace.
impl std::fmt::Debug for Signature {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0[0][..3].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl From<[u8; 64]> for Signature {
    fn from(bytes: [u8; 64]) -> Self {
        Self([0, 32].map(|start| std::array::from_fn(|i| bytes[start + i])))
    }
}

impl From<Signature> for [u8; 64] {
    fn from(signature: Signature) -> Self {
        std::array::from_fn(|i| signature.0[i / 32][i % 32])
    }
}

/// Whoever can sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Signer {
    /// A node of this line.
    Node(NodeId),
    /// The plant's arbiter.
    Arbiter,
}

/// A node's own signing key, and everyone else's public ones.
pub trait Notary: Send {
    /// Signs as this node.
    fn sign(&self, text: &[u8]) -> Signature;

    /// Whether `signer` signed `text`. An unknown signer signed nothing.
    fn verify(&self, signer: Signer, text: &[u8], signature: &Signature) -> bool;
}

/// Something that gets signed. Its purpose is signed with it, so one kind cannot pass for another.
pub trait Statement: Serialize {
    const PURPOSE: &str;

    fn text(&self) -> Vec<u8> {
        postcard::to_stdvec(&(Self::PURPOSE, self)).expect("a statement is plain data")
    }
}

/// Signing a bare epoch promises to sign no lease of an older one.
impl Statement for Epoch {
    const PURPOSE: &str = "baton claim 1";
}

/// What a gateway said of itself at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quote {
    /// The gateway.
    pub gateway: GatewayId,
    /// The moment, on its clock.
    pub stamp: Stamp,
    /// From that moment on, this life of the gateway accepts nothing older.
    pub fence: Epoch,
}

/// A request to drive the quoted gateways, each for one usable lease from its stamp.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The epoch, which names the holder.
    pub epoch: Epoch,
    /// When the holder asked, on its own clock. It names the holder's life, and this request.
    pub asked: Stamp,
    /// The gateways that it covers.
    pub quotes: Vec<Quote>,
}

impl Statement for Lease {
    const PURPOSE: &str = "baton lease 1";
}

/// Orders the leases of a line, whatever any clock's rate. A later lease has a higher name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeaseId {
    epoch: Epoch,
    asked: u64,
}

impl LeaseId {
    /// The lowest name that a later lease could have.
    pub fn next(self) -> Self {
        Self { asked: self.asked.saturating_add(1), ..self }
    }
}

impl Lease {
    /// Its name.
    pub fn id(&self) -> LeaseId {
        let start = Stamp::new(self.asked.boot(), Default::default());
        let asked = self.asked.since(start).expect("they are of one life");
        LeaseId { epoch: self.epoch, asked: asked.as_micros() as u64 }
    }

    /// What it quotes of a gateway.
    pub fn quote_of(&self, gateway: GatewayId) -> Option<&Quote> {
        self.quotes.iter().find(|quote| quote.gateway == gateway)
    }

    /// Its quote from the same life of the same gateway as `other`.
    pub(crate) fn quote_of_life(&self, other: &Quote) -> Option<&Quote> {
        self.quote_of(other.gateway).filter(|ours| ours.stamp.boot() == other.stamp.boot())
    }
}

/// A statement with its signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate<T> {
    /// What was signed.
    pub body: T,
    signatures: Vec<(NodeId, Signature)>,
}

impl<T: Statement> Certificate<T> {
    pub(crate) fn unsigned(body: T) -> Self {
        Self { body, signatures: Vec::new() }
    }

    pub(crate) fn add(&mut self, signer: NodeId, signature: Signature) {
        if !self.has(signer) {
            self.signatures.push((signer, signature));
        }
    }

    /// Whether a signature in that node's name is here, checked or not.
    pub(crate) fn has(&self, signer: NodeId) -> bool {
        self.signatures.iter().any(|&(node, _)| node == signer)
    }

    /// Whether it has enough signatures, checked or not.
    pub(crate) fn has_enough(&self, signers: Signers) -> bool {
        signers.are_enough(self.signatures.iter().map(|it| it.0))
    }

    /// Whether enough of the voters really signed it.
    pub(crate) fn is_signed_by(&self, signers: Signers, notary: &dyn Notary) -> bool {
        let (text, mut genuine) = (self.body.text(), Vec::new());
        let named =
            signers.nodes().filter_map(|it| self.signatures.iter().find(|(node, _)| *node == it));
        named.filter(|(node, mark)| notary.verify(Signer::Node(*node), &text, mark)).any(|it| {
            genuine.push(it.0);
            signers.are_enough(genuine.iter().copied())
        })
    }
}

/// Who must sign a certificate.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Signers {
    /// A majority, as its holder counts.
    MostOf(Voters),
    /// As a gateway does, which can then follow a holder that is a revision ahead or behind. That only guards against a
    /// stolen key: it is the voters that shut an earlier set out.
    MostOfEither(Voters),
    /// The gateways of a token.
    AllOf(Gateways),
}

impl Signers {
    pub fn nodes(self) -> impl Iterator<Item = NodeId> {
        let (copies, gateways) = match self {
            Self::MostOf(voters) | Self::MostOfEither(voters) => {
                (voters.all(), Gateways::default())
            }
            Self::AllOf(gateways) => (Copies::default(), gateways),
        };
        copies.iter().map(NodeId::Copy).chain(gateways.iter().map(NodeId::Gateway))
    }

    pub fn are_enough(self, nodes: impl Iterator<Item = NodeId>) -> bool {
        let (mut copies, mut gateways) = (Copies::default(), Gateways::default());
        for node in nodes {
            match node {
                NodeId::Copy(copy) => copies.insert(copy),
                NodeId::Gateway(gateway) => gateways.insert(gateway),
            }
        }
        match self {
            Self::MostOf(voters) => voters.is_majority(copies),
            Self::MostOfEither(Voters { old, new, .. }) => {
                [old, new].iter().any(|&set| copies.within(set).len() >= set.majority())
            }
            Self::AllOf(all) => !all.is_empty() && all.without(gateways).is_empty(),
        }
    }
}
