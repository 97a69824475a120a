//! Nodes of different releases.

use baton_model::{BootId, Formats, Network, NodeId};
use baton_wire::{Decode, Encode, Endpoint, LinkState, Plane, Release};

use crate::{A, G, Pair, keyring, other};

/// A message that says in which formats it was encoded.
struct Probe(Formats);

impl Encode for Probe {
    fn encode(&self, formats: Formats, _: Vec<u8>) -> Vec<u8> {
        vec![formats.0]
    }
}

impl Decode for Probe {
    fn decode(formats: Formats, bytes: &[u8]) -> Option<Self> {
        (bytes == [formats.0]).then_some(Self(formats))
    }
}

/// The release whose own formats are `newest`.
fn release(newest: u8) -> Release {
    Release { version: [newest.into(), 0, 0], oldest: Formats(newest - 1), newest: Formats(newest) }
}

impl Pair {
    /// Restarts a node on a release, with the formats that its disk says are switched on.
    fn install(&mut self, node: NodeId, newest: u8, formats: u8) {
        self.boots += 1;
        let (keys, boot) = (keyring(0, node), BootId(self.boots));
        *self.end(node) = Endpoint::of_release(release(newest), &keys, Plane::Lease, 7, boot);
        self.end(node).handle_formats(Formats(formats));
        self.settle();
    }

    /// The formats in which A's messages arrive, and G's.
    fn formats(&mut self) -> [Option<u8>; 2] {
        [A, G].map(|from| {
            let now = self.now;
            self.end(from).send(now, other(from), &Probe(Formats(0))).unwrap();
            let mut datagram = self.sent().pop()?;
            let received = self.end(other(from)).receive(now, Network::First, &mut datagram.bytes);
            received.ok()?.map(|(_, Probe(formats))| formats.0)
        })
    }
}

#[test]
fn the_old_formats_stay_in_use_until_the_new_are_switched_on_so_a_node_can_go_back() {
    let mut pair = Pair::connected();
    pair.install(A, 20, 20);
    for (node, newest) in [(G, 20), (A, 21), (G, 21), (A, 20), (A, 21)] {
        pair.install(node, newest, 20);
        assert_eq!(pair.formats(), [Some(20); 2]);
        assert_eq!(pair.end(other(node)).release_of(node), Some(release(newest)));
    }
    pair.end(A).handle_formats(Formats(21));
    assert_eq!(pair.formats(), [Some(21), Some(20)], "G takes what it does not send yet");
    pair.end(G).handle_formats(Formats(21));
    assert_eq!(pair.formats(), [Some(21); 2]);
}

#[test]
fn a_node_that_has_lost_its_disk_is_told_the_formats_even_by_the_next_release() {
    let mut pair = Pair::connected();
    pair.install(A, 21, 20);
    pair.install(G, 20, 19);
    assert_eq!(pair.formats(), [Some(20); 2]);
}

#[test]
fn a_release_that_lacks_the_lines_formats_is_kept_out_and_both_ends_know_why() {
    for (newest, formats) in [(21, 21), (22, 21)] {
        let mut pair = Pair::connected();
        pair.install(A, newest, formats);
        pair.install(G, 20, 20);
        assert_eq!(pair.states(), [LinkState::OtherRelease; 2]);
        assert_eq!(pair.end(A).release_of(G), Some(release(20)));
        assert_eq!(pair.formats(), [None; 2]);
        pair.install(G, 21, 20);
        assert_eq!(pair.formats(), [Some(21); 2]);
    }
}

#[test]
fn switching_new_formats_on_ends_a_session_with_the_old_release() {
    let mut pair = Pair::connected();
    pair.install(A, 21, 20);
    pair.install(G, 20, 20);
    pair.end(A).handle_formats(Formats(21));
    pair.settle();
    assert_eq!(pair.states(), [LinkState::OtherRelease; 2]);
}

#[test]
fn a_replayed_greeting_does_not_bring_back_the_release_of_an_earlier_life() {
    let mut pair = Pair::connected();
    pair.install(A, 21, 20);
    pair.install(G, 20, 20);
    pair.install(G, 21, 20);
    pair.end(A).handle_formats(Formats(21));
    for recorded in pair.wiretap.clone() {
        drop(pair.deliver(&recorded));
        pair.settle();
    }
    assert_eq!(pair.end(A).release_of(G), Some(release(21)));
    assert_eq!(pair.formats()[0], Some(21));
}
