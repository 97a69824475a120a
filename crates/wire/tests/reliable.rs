//! Large messages between nodes, on virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_model::{CopyId, LocalTime, NodeId};
use baton_wire::{Outlook, Packet, ReliableTransport};

const A: NodeId = NodeId::Copy(CopyId(0));
const B: NodeId = NodeId::Copy(CopyId(1));
const C: NodeId = NodeId::Copy(CopyId(2));
const STEP: Duration = Duration::from_millis(1);

struct Network {
    now: LocalTime,
    transports: BTreeMap<NodeId, ReliableTransport<&'static str>>,
    rng: fastrand::Rng,
    loss: f64,
    duplication: f64,
    delay_ms: std::ops::Range<u64>,
    in_flight: Vec<(LocalTime, NodeId, NodeId, Packet)>,
    bytes_sent: usize,
    arrived: Vec<(NodeId, Vec<u8>)>,
}

impl Network {
    fn new(seed: u64) -> Self {
        Self {
            now: LocalTime::default(),
            transports: [A, B, C].map(|node| (node, ReliableTransport::default())).into(),
            rng: fastrand::Rng::with_seed(seed),
            loss: 0.0,
            duplication: 0.0,
            delay_ms: 1..2,
            in_flight: Vec::new(),
            bytes_sent: 0,
            arrived: Vec::new(),
        }
    }

    fn send(&mut self, to: NodeId, subject: &'static str, length: usize) -> Vec<u8> {
        let bytes: Vec<_> = (0..length).map(|_| self.rng.u8(..)).collect();
        self.transports.get_mut(&A).unwrap().send(self.now, to, subject, || bytes.clone());
        bytes
    }

    fn run_ms(&mut self, millis: u32) {
        for _ in 0..millis {
            self.step();
        }
    }

    fn step(&mut self) {
        self.now = self.now + STEP;
        for (_, from, to, packet) in self.in_flight.extract_if(.., |packet| packet.0 <= self.now) {
            let Some(transport) = self.transports.get_mut(&to) else { continue };
            self.arrived
                .extend(transport.handle_packet(self.now, from, packet, None).map(|m| (to, m)));
        }
        for (&from, transport) in &mut self.transports {
            transport.handle_timeout(self.now);
            while let Some((to, packet)) = transport.poll_packet(self.now, None) {
                self.bytes_sent += postcard::to_stdvec(&packet).unwrap().len();
                for _ in 0..1 + usize::from(self.rng.f64() < self.duplication) {
                    let arrival = self.now + STEP * self.rng.u64(self.delay_ms.clone()) as u32;
                    if self.rng.f64() >= self.loss {
                        self.in_flight.push((arrival, from, to, packet.clone()));
                    }
                }
            }
        }
    }
}

#[test]
fn a_message_of_any_size_arrives_whole_and_once_through_loss_repeats_and_reordering() {
    for (seed, length) in (0..).zip([0, 1, 1_023, 1_024, 1_025, 50_000, 300_000].repeat(5)) {
        let mut network = Network::new(seed);
        (network.loss, network.duplication, network.delay_ms) = (0.2, 0.2, 1..60);
        let sent = network.send(B, "recipe", length);
        network.run_ms(20_000);
        assert!(network.arrived == [(B, sent)], "seed {seed}, {length} bytes");
    }
}

#[test]
fn little_more_than_what_was_lost_is_sent_again() {
    let mut network = Network::new(1);
    network.loss = 0.1;
    network.send(B, "snapshot", 500_000);
    network.run_ms(10_000);
    assert_eq!(network.arrived.len(), 1);
    assert!(network.bytes_sent < 625_000, "{} bytes", network.bytes_sent);
}

#[test]
fn a_subject_that_is_repeated_on_its_way_or_just_after_is_sent_once() {
    let mut network = Network::new(1);
    for _ in 0..100 {
        network.send(B, "recipe", 50_000);
        network.run_ms(5);
    }
    assert_eq!(network.arrived.len(), 1);
    network.run_ms(1_000);
    network.send(B, "recipe", 50_000);
    network.run_ms(100);
    assert_eq!(network.arrived.len(), 2);
}

#[test]
fn however_much_waits_only_a_window_of_it_is_in_the_network() {
    let mut network = Network::new(1);
    network.delay_ms = 40..41;
    for subject in ["one", "two", "three"] {
        network.send(B, subject, 50_000);
        network.send(C, subject, 50_000);
    }
    for _ in 0..5_000 {
        network.step();
        let pieces = network.in_flight.iter().filter(|(.., packet)| packet.is_piece());
        assert!(pieces.count() <= 10);
        // Beside those pieces or their receipts, each peer has one poll or its answer.
        assert!(network.in_flight.len() <= 10 + 2, "{} packets", network.in_flight.len());
    }
    assert_eq!(network.arrived.len(), 6);
}

#[test]
fn a_short_message_does_not_wait_for_a_long_one() {
    let mut network = Network::new(1);
    network.send(B, "snapshot", 500_000);
    network.run_ms(5);
    let short = network.send(B, "recipe", 3_000);
    network.run_ms(1_000);
    assert!(network.arrived.len() == 2 && network.arrived[0] == (B, short));
}

#[test]
fn a_long_message_is_not_starved_by_short_ones_that_never_stop() {
    let mut network = Network::new(1);
    network.delay_ms = 30..50;
    let long = network.send(B, "snapshot", 100_000);
    for number in 0..200 {
        network.send(B, format!("recipe {number}").leak(), 24_000);
        network.run_ms(100);
    }
    assert!(network.arrived.contains(&(B, long)));
}

#[test]
fn a_dead_peer_does_not_keep_a_message_from_a_live_one_and_is_given_up() {
    let mut network = Network::new(1);
    network.transports.remove(&B);
    network.send(B, "recipe", 20_000);
    let sent = network.send(C, "snapshot", 500_000);
    network.run_ms(500);
    assert!(network.arrived == [(C, sent)]);
    network.run_ms(3_000);
    assert_eq!(network.transports[&A].deadline(), None);
}

#[test]
fn the_pieces_of_a_senders_two_lives_are_not_mixed() {
    let mut network = Network::new(1);
    network.send(B, "recipe", 50_000);
    network.run_ms(4);
    network.in_flight.clear();
    network.transports.insert(A, ReliableTransport::default());
    network.transports.get_mut(&B).unwrap().forget(A);
    let second = network.send(B, "recipe", 50_000);
    network.run_ms(1_000);
    assert!(network.arrived == [(B, second)]);
}

/// Nothing is lost. In each round trip of 10 ms, four short messages join the queue.
#[test]
fn a_long_message_arrives_however_many_short_ones_overtake_it() {
    const LONG: usize = 400_000;
    let (from, to) = (A, B);
    let [mut sender, mut receiver] = [(); 2].map(|()| ReliableTransport::<u32>::default());
    let mut now = LocalTime::default();
    sender.send(now, to, 0, || vec![0; LONG]);
    let has_arrived = (1..3_000).any(|trip| {
        for nth in 0..4 {
            sender.send(now, to, trip * 4 + nth, || vec![1; 1_100]);
        }
        let pieces: Vec<_> = std::iter::from_fn(|| sender.poll_packet(now, None)).collect();
        now = now + Duration::from_millis(10);
        let whole =
            pieces.into_iter().filter_map(|(_, it)| receiver.handle_packet(now, from, it, None));
        let longest = whole.map(|message| message.len()).max();
        while let Some((_, receipt)) = receiver.poll_packet(now, None) {
            sender.handle_packet(now, to, receipt, None);
        }
        sender.handle_timeout(now);
        receiver.handle_timeout(now);
        longest == Some(LONG)
    });
    assert!(has_arrived);
}

/// Sends four pieces over a round trip of 160 ms that loses everything for the first so many.
fn after_a_burst_of_loss(blind_bytes: usize, millis: u32) -> Network {
    let mut network = Network { loss: 1.0, delay_ms: 80..81, ..Network::new(0) };
    network.transports.get_mut(&A).unwrap().expect(Outlook {
        blind_after_loss: 0,
        timeout: STEP * 100,
        blind_bytes,
    });
    network.send(B, "state", 4_000);
    network.run_ms(millis);
    network.loss = 0.0;
    network
}

#[test]
fn with_blind_repeats_a_lost_burst_costs_one_wait_and_no_round_trip() {
    let mut network = after_a_burst_of_loss(4_000, 20);
    network.run_ms(120);
    assert_eq!(network.arrived.len(), 1);
}

#[test]
fn while_nothing_answers_only_polls_and_the_blind_bytes_are_sent() {
    for blind_bytes in [0, 4_000] {
        let mut network = after_a_burst_of_loss(blind_bytes, 2_000);
        assert!(network.bytes_sent < 4_200 + blind_bytes, "{} bytes", network.bytes_sent);
        network.run_ms(900);
        assert_eq!(network.arrived.len(), 1);
    }
}

#[test]
fn a_piece_that_waits_in_a_queue_is_not_sent_again_however_long_that_is() {
    let mut network = Network { delay_ms: 1_200..1_201, ..Network::new(0) };
    network.send(B, "state", 8_000);
    network.run_ms(5_000);
    assert_eq!(network.arrived.len(), 1);
    assert!(network.bytes_sent < 8_500, "{} bytes", network.bytes_sent);
}

#[test]
fn a_link_that_carries_polls_and_no_pieces_gets_few_and_is_given_up() {
    let mut network = Network::new(0);
    network.send(B, "state", 8_000);
    for _ in 0..3_100 {
        network.step();
        network.in_flight.retain(|(.., packet)| !packet.is_piece());
    }
    assert_eq!(network.transports[&A].deadline(), None);
    assert!(network.bytes_sent < 70_000, "{} bytes", network.bytes_sent);
}
