//! Ports that are idle are tried, and a dense stream goes on the two networks in turn.

use std::time::Duration;

use baton_model::Network::{self, First, Second};
use baton_wire::{Datagram, MAX_DATAGRAM, Obstacle, PROBE_EVERY, Plane, Port};

use crate::{A, G, Pair};

const TICK_MS: u64 = 100;

/// Whether a network carries a datagram.
type Passes<'a> = &'a mut dyn FnMut(Network, &Datagram) -> bool;

impl Pair {
    /// The copy tries both ports of the gateway.
    fn probing(phase_ms: u64) -> Self {
        let mut pair = Self::new(0, Plane::Points).settled();
        pair.idle(10_000 + phase_ms, &mut |_, _| true);
        pair.wiretap.clear();
        pair
    }

    /// Returns how many messages have come.
    fn tick(&mut self, passes: Passes<'_>) -> usize {
        self.wait(Duration::from_millis(TICK_MS));
        let (now, mut came) = (self.now, 0);
        for end in self.ends.iter_mut() {
            end.probe(now, |_| true);
        }
        while let sent @ [_, ..] = &self.sent()[..] {
            for datagram in sent {
                for network in Network::BOTH {
                    if datagram.only_on != Some(network.other()) && passes(network, datagram) {
                        came += usize::from(self.deliver_on(network, datagram).unwrap().is_some());
                    }
                }
            }
        }
        came
    }

    fn idle(&mut self, ms: u64, passes: Passes<'_>) {
        for _ in 0..ms / TICK_MS {
            self.tick(passes);
        }
    }

    /// The gateway posts at every tick, and the copy at every other. Says whether each of the gateway's came.
    fn stream(&mut self, ticks: usize, passes: Passes<'_>) -> Vec<bool> {
        let mut came = Vec::new();
        for tick in 0..ticks {
            let (now, is_answered) = (self.now, tick % 2 == 0);
            self.end(G).post(now, A, true, &b"page".to_vec()).unwrap();
            came.push(self.tick(passes) == 1);
            if is_answered {
                self.end(A)
                    .post(now + Duration::from_millis(TICK_MS), G, true, &vec![0_u8])
                    .unwrap();
                for receipt in self.sent() {
                    for network in Network::BOTH {
                        if receipt.only_on != Some(network.other()) && passes(network, &receipt) {
                            self.deliver_on(network, &receipt).unwrap();
                        }
                    }
                }
            }
        }
        came
    }

    fn obstacle(&mut self) -> Option<Obstacle> {
        let mut kinds = [Obstacle::Blocked, Obstacle::Narrow].into_iter();
        kinds.find(|&kind| self.end(A).obstructed(kind).eq([G]))
    }

    fn silent(&mut self, at: baton_model::NodeId) -> Option<Network> {
        let now = self.now;
        self.end(at).silences(now).next().map(|(_, network)| network)
    }
}

/// Each port and direction, at several moments between two probes.
fn cases() -> impl Iterator<Item = (Port, baton_model::NodeId, u64)> {
    let ways = [Port::Main, Port::Quiet].into_iter().flat_map(|port| [(port, A), (port, G)]);
    ways.flat_map(|(port, to)| (0..4_000).step_by(500).map(move |phase| (port, to, phase)))
}

fn is_full(datagram: &Datagram) -> bool {
    datagram.bytes.len() == MAX_DATAGRAM
}

#[test]
fn a_sound_port_costs_one_probe_and_its_answer_in_a_round() {
    let mut pair = Pair::probing(0);
    pair.idle(10 * PROBE_EVERY.as_millis() as u64, &mut |_, _| true);
    assert_eq!(pair.wiretap.len(), 10 * 2 * 2);
    assert!(pair.wiretap.iter().all(is_full));
}

#[test]
fn a_port_that_is_blocked_one_way_is_named_within_six_seconds_and_cleared_within_one() {
    for (port, to, phase) in cases() {
        let mut pair = Pair::probing(phase);
        let passes = &mut |_, it: &Datagram| (it.port, it.to) != (port, to);
        pair.idle(6_000, passes);
        assert_eq!(pair.obstacle(), Some(Obstacle::Blocked), "{port:?} of {to:?}, at {phase}");
        pair.idle(20_000, passes);
        let lost = pair.wiretap.iter().filter(|it| (it.port, it.to) == (port, to));
        assert_eq!(lost.filter(|it| is_full(it)).count(), 1, "a dead peer gets only short ones");
        pair.idle(1_000, &mut |_, _| true);
        assert_eq!(pair.obstacle(), None);
    }
}

#[test]
fn a_port_that_loses_long_datagrams_is_named_within_six_seconds_and_never_called_blocked() {
    for (port, to, phase) in cases() {
        let mut pair = Pair::probing(phase);
        let passes = &mut |_, it: &Datagram| (it.port, it.to) != (port, to) || !is_full(it);
        pair.idle(6_000, passes);
        for _ in 0..100 {
            assert_eq!(pair.obstacle(), Some(Obstacle::Narrow), "{port:?} of {to:?}, at {phase}");
            pair.tick(passes);
        }
        pair.idle(1_000, &mut |_, _| true);
        assert_eq!(pair.obstacle(), None);
    }
}

#[test]
fn a_network_that_fails_one_idle_port_is_silent_within_eight_seconds_and_cleared_within_one() {
    for (port, to, phase) in cases() {
        for only_full in [false, true] {
            let mut pair = Pair::probing(phase);
            let passes = &mut |on, it: &Datagram| {
                (on, it.port, it.to) != (Second, port, to) || only_full && !is_full(it)
            };
            pair.idle(8_000, passes);
            for _ in 0..100 {
                assert_eq!(pair.silent(to), Some(Second), "{port:?} of {to:?}, at {phase}");
                assert_eq!(pair.obstacle(), None);
                pair.tick(passes);
            }
            pair.idle(1_000, &mut |_, _| true);
            assert_eq!([A, G].map(|node| pair.silent(node)), [None; 2]);
        }
    }
}

#[test]
fn one_network_that_loses_a_tenth_has_no_obstacle() {
    let (mut pair, mut random) = (Pair::probing(0), fastrand::Rng::with_seed(0));
    for _ in 0..36_000 {
        pair.tick(&mut |on, _| on == First && random.u8(..10) > 0);
        assert_eq!(pair.obstacle(), None);
        pair.wiretap.clear();
    }
}

#[test]
fn the_loss_of_a_network_never_takes_two_of_a_stream_in_a_row_and_none_after_a_second() {
    for (lost, phase) in Network::BOTH.into_iter().flat_map(|it| (0..4).map(move |at| (it, at))) {
        for deaf in [&[A][..], &[G], &[A, G]] {
            let mut pair = Pair::probing(0);
            assert!(pair.stream(20 + phase, &mut |_, _| true).iter().all(|&came| came));
            assert!(pair.wiretap.iter().rev().take(3).any(|it| it.only_on.is_some()));

            let passes = &mut |on, it: &Datagram| on != lost || !deaf.contains(&it.to);
            let came = pair.stream(15, passes);
            assert!(came.windows(2).all(|two| two[0] || two[1]), "{came:?}");
            assert!(came[10..].iter().chain(&pair.stream(200, passes)).all(|&came| came));
            assert!(deaf.iter().all(|&node| pair.silent(node) == Some(lost)));

            pair.stream(100, &mut |_, _| true);
            assert!(pair.wiretap.iter().rev().take(3).any(|it| it.only_on.is_some()));
            assert_eq!([A, G].map(|node| pair.silent(node)), [None; 2]);
        }
    }
}

#[test]
fn what_is_posted_seldom_or_in_pieces_goes_on_both_networks() {
    let mut pair = Pair::probing(0);
    pair.stream(20, &mut |_, _| true);
    let now = pair.now;
    pair.end(G).post(now, A, true, &vec![0_u8; 3_000]).unwrap();
    pair.end(G).post(now + Duration::from_secs(1), A, true, &vec![0_u8]).unwrap();
    assert_eq!(Vec::from_iter(pair.sent().iter().map(|it| it.only_on)), [None; 4]);
}
