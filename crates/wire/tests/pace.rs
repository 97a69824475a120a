//! A paced transport leaves the network to others, and no peer can keep it from the rest.

use std::time::Duration;

use baton_model::{BootId, CopyId, LocalTime, NodeId};
use baton_wire::{LinkTable, Outlook, Pacer, Packet, ReliableTransport};

const A: NodeId = NodeId::Copy(CopyId(0));
const B: NodeId = NodeId::Copy(CopyId(1));
const C: NodeId = NodeId::Copy(CopyId(2));

fn at(millis: u64) -> LocalTime {
    LocalTime::default() + Duration::from_millis(millis)
}

#[derive(Default)]
struct Paced {
    transport: ReliableTransport<u8>,
    pacer: Pacer,
}

impl Paced {
    fn send(&mut self, now: LocalTime, to: NodeId, bytes: usize) {
        self.transport.expect(Outlook::of(&self.pacer, now));
        self.transport.send(now, to, 0, || vec![0; bytes]);
    }

    fn handle_timeout(&mut self, now: LocalTime) {
        self.pacer.handle_timeout(now);
        self.transport.handle_timeout(now);
    }

    fn handle_packet(&mut self, now: LocalTime, from: NodeId, packet: Packet) {
        self.transport.handle_packet(now, from, packet, Some(&mut self.pacer));
    }

    fn poll_packet(&mut self, now: LocalTime) -> Option<(NodeId, Packet)> {
        self.transport.poll_packet(now, Some(&self.pacer))
    }
}

fn sent_at(sender: &mut Paced, millis: u64) -> Vec<(NodeId, Packet)> {
    sender.handle_timeout(at(millis));
    std::iter::from_fn(|| sender.poll_packet(at(millis))).filter(|it| it.1.is_piece()).collect()
}

/// How many pieces go in each round, if their receipts take so long.
fn rounds(round_trips: &[u64]) -> Vec<usize> {
    let (mut sender, mut receiver) = (Paced::default(), Paced::default());
    sender.send(at(0), B, 200_000);
    let mut now = 0;
    let round = |round_trip| {
        let pieces = sent_at(&mut sender, now);
        now += round_trip;
        for (_, piece) in pieces.clone() {
            receiver.handle_packet(at(now), A, piece);
            let (_, receipt) = receiver.poll_packet(at(now)).unwrap();
            sender.handle_packet(at(now), B, receipt);
        }
        pieces.len()
    };
    round_trips.iter().map(round).collect()
}

#[test]
fn the_window_opens_while_receipts_are_quick_and_the_sender_rests_at_a_queue() {
    assert_eq!(rounds(&[0, 0, 0, 300, 300, 300, 0, 0]), [2, 4, 8, 9, 0, 0, 1, 2]);
}

#[test]
fn a_peer_that_woke_from_a_pause_and_then_died_does_not_keep_the_window() {
    let mut sender = Paced::default();
    sender.pacer.note_round_trip(at(0), B, Duration::from_secs(4));
    sender.send(at(0), B, 9_000);
    assert_eq!(sent_at(&mut sender, 400).len(), 1);
    sender.send(at(400), C, 9_000);
    assert!(sent_at(&mut sender, 800).iter().any(|&(to, _)| to == C));
}

#[test]
fn pieces_that_a_poll_has_overtaken_are_in_no_queue() {
    for is_answered in [false, true] {
        let (mut sender, mut receiver) = (Paced::default(), Paced::default());
        sender.send(at(0), B, 9_000);
        assert_eq!(sent_at(&mut sender, 0).len(), 2);
        sender.handle_timeout(at(50));
        let (_, poll) = sender.poll_packet(at(50)).unwrap();
        if is_answered {
            receiver.handle_packet(at(55), A, poll);
            sender.handle_packet(at(60), B, receiver.poll_packet(at(55)).unwrap().1);
        }
        assert_eq!(!sent_at(&mut sender, 100).is_empty(), is_answered);
    }
}

#[test]
fn the_answer_to_another_message_does_not_show_that_pieces_have_left_the_queue() {
    for round_trip in [60, 300] {
        let mut sender = Paced::default();
        sender.send(at(0), B, 9_000);
        assert_eq!(sent_at(&mut sender, 0).len(), 2);
        sender.pacer.note_round_trip(at(10 + round_trip), B, Duration::from_millis(round_trip));
        assert_eq!(sent_at(&mut sender, 100).len(), 0);
    }
}

/// Whether a table finds the network narrow after each of so many seconds. A heartbeat's answer takes `delay` for
/// the second and whether it is full, and with `is_queue` it also waits for those before it.
fn widths(seconds: u64, is_queue: bool, mut delay: impl FnMut(u64, bool) -> u64) -> Vec<bool> {
    let (mut table, mut flight) = (LinkTable::with_heartbeats(at(0), [B, C]), Vec::new());
    let (mut verdicts, mut free) = (Vec::new(), 0);
    for now in 1..=seconds * 1_000 {
        table.link_mut(B).note_message(at(now));
        for (peer, heartbeat) in table.poll_heartbeats(at(now), BootId(1)) {
            let leaves = if is_queue { now.max(free) } else { now };
            free = leaves + delay(now / 1_000, heartbeat.padding.is_some());
            flight.push((free, peer, heartbeat));
        }
        for (_, peer, heartbeat) in flight.extract_if(.., |it| it.0 <= now) {
            table.note_heartbeat(at(now), BootId(1), peer, heartbeat);
        }
        verdicts.extend(now.is_multiple_of(1_000).then(|| table.is_narrow()));
    }
    verdicts
}

#[test]
fn a_link_that_narrows_is_found_out_within_a_second_and_is_trusted_again_once_it_is_wide() {
    let delay =
        |second, is_full| u64::from((5..10).contains(&second)) * if is_full { 30 } else { 3 };
    let verdicts = widths(16, true, delay);
    assert_eq!(
        (&verdicts[..4], &verdicts[5..10], verdicts[15]),
        (&[false; 4][..], &[true; 5][..], false)
    );
}

#[test]
fn neither_distance_nor_jitter_passes_for_a_narrow_link() {
    let mut rng = fastrand::Rng::with_seed(0);
    assert!(!widths(60, false, |_, _| 150).contains(&true));
    assert!(!widths(60, false, |_, _| rng.u64(..120)).contains(&true));
}

#[test]
fn a_narrow_link_takes_few_pieces_at_once_unless_it_is_long() {
    let room = |(is_narrow, round_trip)| {
        let mut pacer = Pacer::default();
        pacer.room.is_narrow = is_narrow;
        for _ in 0..20 {
            pacer.note_arrival(at(100), B, Duration::from_millis(round_trip), 9);
        }
        (0..).take_while(|&in_flight| pacer.has_room(in_flight)).count()
    };
    assert_eq!([(false, 1), (true, 1), (true, 40)].map(room), [9, 4, 9]);
}
