//! Every datagram goes on two networks.

use std::time::Duration;

use baton_model::Network::{self, First, Second};
use baton_wire::{Dropped, Plane};

use crate::{A, G, Pair};

const CYCLE: Duration = Duration::from_millis(100);

impl Pair {
    /// Sends a command in each cycle, which these networks bring, and returns which G finds silent.
    fn run(&mut self, cycles: usize, networks: &[Network]) -> Option<Network> {
        for _ in 0..cycles {
            self.wait(CYCLE);
            let command = self.seal(A, b"open").remove(0);
            let delivered =
                networks.iter().filter_map(|&on| self.deliver_on(on, &command).unwrap());
            assert_eq!(delivered.count(), networks.len().min(1));
        }
        let now = self.now;
        self.end(G).silences(now).next().map(|(_, network)| network)
    }
}

#[test]
fn the_first_to_arrive_counts_and_only_a_repeat_on_one_network_is_a_replay() {
    let mut pair = Pair::connected();
    let command = pair.seal(A, b"open").remove(0);
    assert!(matches!(pair.deliver_on(Second, &command), Ok(Some(_))));
    assert_eq!(pair.deliver_on(First, &command), Ok(None));
    assert_eq!(
        Network::BOTH.map(|on| pair.deliver_on(on, &command)),
        [const { Err(Dropped::Replayed) }; 2]
    );
}

#[test]
fn a_message_is_put_together_from_what_either_network_brings() {
    let mut pair = Pair::connected();
    let halves = pair.seal(A, &[7; 2000]);
    assert_eq!(Network::BOTH.map(|on| pair.deliver_on(on, &halves[0])), [const { Ok(None) }; 2]);
    assert_eq!(pair.deliver_on(Second, &halves[1]), Ok(Some((A, vec![7; 2000]))));
    assert_eq!(pair.deliver_on(First, &halves[1]), Ok(None));
}

#[test]
fn a_network_that_is_far_behind_delivers_nothing_again() {
    let mut pair = Pair::connected();
    let commands: Vec<_> = (0..5000).map(|_| pair.seal(A, b"open").remove(0)).collect();
    assert!(commands.iter().all(|it| matches!(pair.deliver_on(First, it), Ok(Some(_)))));
    assert!(commands.iter().all(|it| pair.deliver_on(Second, it) == Ok(None)));
}

#[test]
fn greetings_that_come_twice_agree_one_session_and_then_end() {
    let mut pair = Pair::new(0, Plane::Lease);
    pair.wait(CYCLE);
    while let sent @ [_, ..] = &pair.sent()[..] {
        for network in Network::BOTH {
            for greeting in sent.iter() {
                _ = pair.deliver_on(network, greeting);
            }
        }
        assert!(pair.wiretap.len() < 30);
    }
    assert!(pair.carries(A) && pair.carries(G));
}

#[test]
fn a_network_is_silent_after_a_second_and_until_it_brings_anything() {
    for (failing, other) in [(First, Second), (Second, First)] {
        let mut pair = Pair::connected();
        assert_eq!(pair.run(50, &[failing, other]), None);
        assert_eq!(pair.run(5, &[other]), None);
        assert_eq!(pair.run(10, &[other]), Some(failing));
        assert_eq!(pair.run(1, &[other, failing]), None);
    }
}

#[test]
fn no_network_is_blamed_for_a_peer_that_is_idle_or_gone() {
    let mut pair = Pair::connected();
    pair.run(1, &[First]);
    pair.run(100, &[]);
    assert_eq!(pair.run(1, &[First]), None);
    assert_eq!(pair.run(20, &[First]), Some(Second));
    assert_eq!(pair.run(40, &[]), None);
}

#[test]
fn a_network_that_loses_only_full_datagrams_is_silent_until_it_brings_one() {
    let mut pair = Pair::connected();
    let mut probe = |networks: &[Network]| {
        let full = pair.seal(A, &[0; baton_wire::MAX_DATAGRAM]).remove(0);
        for &on in networks.iter() {
            _ = pair.deliver_on(on, &full);
        }
        pair.run(20, &Network::BOTH)
    };
    let found = Vec::from_iter((0..6).map(|_| probe(&[First])));
    assert_eq!((found[1], found[5]), (None, Some(Second)));
    assert_eq!(probe(&Network::BOTH), None);
}

#[test]
fn a_padded_heartbeat_counts_as_a_full_datagram() {
    let mut pair = Pair::connected();
    let padding = Vec::from(baton_wire::Padding);
    let found = (0..6).map(|_| {
        let heartbeat = pair.seal(A, &padding).remove(0);
        _ = pair.deliver_on(First, &heartbeat);
        pair.run(20, &Network::BOTH)
    });
    assert_eq!(Vec::from_iter(found)[5], Some(Second));
}
