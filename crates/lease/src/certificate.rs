//! What voters sign, and how a gateway checks that enough of them did.

use baton_model::{Epoch, GatewayId, NodeId, Roster, Stamp};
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

impl Lease {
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

    pub(crate) fn signature_count(&self) -> usize {
        self.signatures.len()
    }

    /// Whether enough of the voters really signed it.
    pub(crate) fn is_signed_by(&self, voters: &Voters, notary: &dyn Notary) -> bool {
        let text = self.body.text();
        let signed = |voter: &&NodeId| {
            let signature = self.signatures.iter().find(|(node, _)| node == *voter);
            signature.is_some_and(|(node, mark)| notary.verify(Signer::Node(*node), &text, mark))
        };
        voters.nodes.iter().filter(signed).take(voters.needed).count() == voters.needed
    }
}

/// Who may sign a certificate, and how many of them must.
#[derive(Clone, Debug)]
pub(crate) struct Voters {
    pub nodes: Vec<NodeId>,
    pub needed: usize,
}

impl Voters {
    pub fn majority_of(roster: Roster) -> Self {
        Self { nodes: roster.copy_ids().map(NodeId::Copy).collect(), needed: roster.majority() }
    }

    pub fn all_of(gateways: impl Iterator<Item = GatewayId>) -> Self {
        let nodes: Vec<_> = gateways.map(NodeId::Gateway).collect();
        Self { needed: nodes.len().max(1), nodes }
    }
}
