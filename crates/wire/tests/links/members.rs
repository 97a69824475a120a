//! Nodes that come and go while the process lives.

use super::*;

fn alone() -> Keyring {
    Keyring::new(A, vec![secret(0, A)], [(A, "a")], &public_keys(0)).unwrap()
}

#[test]
fn a_removed_node_is_neither_heard_nor_sent_to_until_it_is_added_again() {
    let mut pair = Pair::connected();
    pair.end(A).handle_keys(&alone());
    pair.settle();
    assert!(!pair.carries(A) && !pair.carries(G));
    pair.end(A).handle_keys(&keyring(0, A));
    pair.settle();
    assert!(pair.carries(A) && pair.carries(G));
}

#[test]
fn a_replay_does_not_bring_back_the_session_of_a_node_that_is_added_again() {
    let mut pair = Pair::connected();
    assert!(pair.carries(G));
    pair.end(A).handle_keys(&alone());
    pair.end(A).handle_keys(&keyring(0, A));
    for datagram in pair.wiretap.clone().iter().filter(|datagram| datagram.to == A) {
        assert!(!matches!(pair.deliver(datagram), Ok(Some(_))));
    }
}

#[test]
fn a_node_whose_id_has_passed_to_another_loses_its_session() {
    let (mut pair, mut public) = (Pair::connected(), public_keys(0));
    public.nodes.insert("g".into(), secret(1, G).public());
    pair.end(A).handle_keys(&Keyring::new(A, vec![secret(0, A)], NAMES, &public).unwrap());
    assert!(!pair.carries(G));
}
