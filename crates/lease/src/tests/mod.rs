//! Each machine alone, with every message made by hand. Whole lines are in the simulator's stories.

mod elector;
mod gate;
mod grants;

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use baton_model::{BootId, CopyId, Epoch, GatewayId, Line, NodeId, Now, Stamp};

use crate::certificate::Statement;
use crate::message::Memory;
use crate::*;

pub(crate) const A: CopyId = CopyId(0);
pub(crate) const B: CopyId = CopyId(1);
const C: CopyId = CopyId(2);
pub(crate) const G1: GatewayId = GatewayId(0);
const G2: GatewayId = GatewayId(1);
/// The life of the machine under test, and of every other.
pub(crate) const OURS: BootId = BootId(1);
pub(crate) const THEIRS: BootId = BootId(2);

/// Three copies and two gateways, with a lease of 1.5 s.
pub(crate) fn line() -> Line {
    let line = baton_model::example(3);
    assert_eq!((line.gateways.len(), line.timing.lease), (2, ms(1_500)));
    line
}

pub(crate) fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

pub(crate) fn at(millis: u64) -> Now {
    Now::default() + ms(millis)
}

pub(crate) fn epoch(round: u64, owner: CopyId) -> Epoch {
    Epoch::NONE.rounds_later(round - 1).next_for(owner)
}

pub(crate) fn quote(boot: BootId, millis: u64, fence: Epoch) -> Quote {
    Quote { gateway: G1, stamp: Stamp::new(boot, at(millis).local), fence }
}

fn lease(epoch: Epoch, quote: Quote) -> Lease {
    Lease { epoch, asked: Stamp::new(THEIRS, at(0).local), quotes: vec![quote] }
}

/// Signs with a hash of the signer's name.
pub(crate) struct Seal(Signer);

impl Notary for Seal {
    fn sign(&self, text: &[u8]) -> Signature {
        let mut hasher = DefaultHasher::new();
        (self.0, text).hash(&mut hasher);
        std::array::from_fn::<u8, 64, _>(|at| hasher.finish().to_le_bytes()[at % 8]).into()
    }

    fn verify(&self, signer: Signer, text: &[u8], signature: &Signature) -> bool {
        Self(signer).sign(text) == *signature
    }
}

pub(crate) fn seal_of(node: impl Into<NodeId>) -> Box<Seal> {
    Box::new(Seal(Signer::Node(node.into())))
}

fn signed<T: Statement>(body: T, voters: &[CopyId]) -> Certificate<T> {
    let (text, mut certificate) = (body.text(), Certificate::unsigned(body));
    for &voter in voters.iter() {
        certificate.add(voter.into(), seal_of(voter).sign(&text));
    }
    certificate
}

fn answer(memory: Memory) -> Message {
    Message::Memory { asker: OURS, memory, voters: 0 }
}
