//! Gathers what is posted to each node in one turn, so that it shares a datagram.

use std::collections::BTreeMap;
use std::mem;

use baton_model::NodeId;
use baton_wire::MAX_FRAGMENT;

use super::Payload;

/// What a datagram has room for, after the count of its payloads.
const ROOM: usize = MAX_FRAGMENT - 2;

#[derive(Default)]
pub struct Bundles(BTreeMap<NodeId, Bundle>);

#[derive(Default)]
struct Bundle {
    payloads: Vec<Payload>,
    bytes: usize,
}

impl Bundles {
    /// Returns those that must go now, to make room for this one.
    pub fn add(&mut self, to: NodeId, payload: Payload) -> Option<Vec<Payload>> {
        let bytes = postcard::experimental::serialized_size(&payload).expect("it is plain data");
        let bundle = self.0.entry(to).or_default();
        let is_full = bundle.bytes > 0 && bundle.bytes + bytes > ROOM;
        let earlier = is_full.then(|| mem::take(bundle).payloads);
        bundle.payloads.push(payload);
        bundle.bytes += bytes;
        earlier
    }

    /// All that waits for this node.
    pub fn take(&mut self, to: NodeId) -> Option<Vec<Payload>> {
        self.0.remove(&to).map(|bundle| bundle.payloads)
    }

    /// All that waits for some node.
    pub fn take_any(&mut self) -> Option<(NodeId, Vec<Payload>)> {
        self.0.pop_first().map(|(to, bundle)| (to, bundle.payloads))
    }
}

#[cfg(test)]
mod tests {
    use baton_model::CopyId;

    use super::super::records::RecordParcel::News;
    use super::*;

    #[test]
    fn payloads_keep_their_order_and_only_one_that_is_alone_takes_several_datagrams() {
        let (mut bundles, mut random) = (Bundles::default(), fastrand::Rng::with_seed(0));
        let lengths = Vec::from_iter((0..2_000).map(|_| random.usize(..40).pow(2)));
        let mut sent = Vec::new();
        for &length in &lengths {
            sent.extend(bundles.add(CopyId(0).into(), Payload::Records(News(vec![1; length]))));
        }
        sent.extend(bundles.take(CopyId(0).into()));
        assert!(sent.len() < lengths.len() * 3 / 4);
        for bundle in &sent {
            assert!(bundle.len() == 1 || postcard::to_stdvec(bundle).unwrap().len() < MAX_FRAGMENT);
        }
        let length = |payload: &Payload| match payload {
            Payload::Records(News(bytes)) => bytes.len(),
            _ => unreachable!("none other was added"),
        };
        assert!(sent.iter().flatten().map(length).eq(lengths));
    }
}
