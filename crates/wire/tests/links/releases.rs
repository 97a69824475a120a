//! Nodes of different releases.

use baton_model::Release;
use baton_wire::Likeness;

use super::*;

/// The release whose own protocol is `newest`.
fn release(newest: u8) -> Release {
    Release { version: [0, newest.into(), 0], oldest: newest - 1, newest }
}

impl Pair {
    fn install(&mut self, node: NodeId, newest: u8, protocol: u8) {
        self.boots += 1;
        let likeness = Likeness { release: release(newest), protocol, ..7.into() };
        *self.end(node) =
            Endpoint::new(&keyring(0, node), Plane::Lease, likeness, BootId(self.boots));
        self.settle();
    }

    fn half_upgraded() -> Self {
        let mut pair = Self::connected();
        pair.install(A, 21, 20);
        pair.install(G, 20, 20);
        pair
    }
}

#[test]
fn a_release_talks_to_its_predecessor_and_each_knows_the_other() {
    let mut pair = Pair::half_upgraded();
    assert!(pair.carries(A) && pair.carries(G));
    assert_eq!(pair.end(A).release_of(G), Some(release(20)));
    assert_eq!(pair.end(G).release_of(A), Some(release(21)));
}

#[test]
fn a_finish_ends_the_session_with_an_old_release_and_both_ends_know_why() {
    let mut pair = Pair::half_upgraded();
    pair.end(A).handle_revised(21);
    assert!(!pair.carries(G) && !pair.carries(A));
    pair.settle();
    assert_eq!(pair.states(), [LinkState::OtherRelease; 2]);
    pair.install(G, 20, 20);
    assert_eq!(pair.states(), [LinkState::OtherRelease; 2]);
}

#[test]
fn a_node_that_has_forgotten_a_finish_talks_even_to_the_release_after_its_own() {
    let mut pair = Pair::half_upgraded();
    pair.install(G, 20, 19);
    assert!(pair.carries(A) && pair.carries(G));
}

#[test]
fn a_release_does_not_talk_to_the_one_before_its_predecessor() {
    let mut pair = Pair::half_upgraded();
    pair.install(A, 22, 21);
    assert_eq!(pair.states(), [LinkState::OtherRelease; 2]);
}

#[test]
fn old_greetings_do_not_hide_that_a_node_has_been_put_back() {
    let mut pair = Pair::half_upgraded();
    let old = pair.wiretap.clone();
    pair.install(A, 20, 20);
    for datagram in old.iter() {
        _ = pair.deliver(datagram);
    }
    assert_eq!(pair.end(G).release_of(A), Some(release(20)));
}
