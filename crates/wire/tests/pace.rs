//! A paced transport leaves the network to others, and no peer can keep it from the rest.

use std::time::Duration;

use baton_model::{CopyId, LocalTime, NodeId};
use baton_wire::{Packet, ReliableTransport};

const A: NodeId = NodeId::Copy(CopyId(0));
const B: NodeId = NodeId::Copy(CopyId(1));
const C: NodeId = NodeId::Copy(CopyId(2));

fn at(millis: u64) -> LocalTime {
    LocalTime::default() + Duration::from_millis(millis)
}

fn sent_at(sender: &mut ReliableTransport<u8>, millis: u64) -> Vec<(NodeId, Packet)> {
    sender.handle_timeout(at(millis));
    std::iter::from_fn(|| sender.poll_packet(at(millis))).filter(|it| it.1.is_piece()).collect()
}

/// How many pieces go in each round, if their receipts take so long.
fn rounds(round_trips: &[u64]) -> Vec<usize> {
    let (mut sender, mut receiver) = (ReliableTransport::paced(), ReliableTransport::<u8>::paced());
    sender.send(at(0), B, 0, || vec![0; 200_000]);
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
    let mut sender = ReliableTransport::paced();
    sender.note_round_trip(at(0), B, Duration::from_secs(4));
    sender.send(at(0), B, 0, || vec![0; 9_000]);
    assert_eq!(sent_at(&mut sender, 400).len(), 1);
    sender.send(at(400), C, 0, || vec![0; 9_000]);
    assert!(sent_at(&mut sender, 800).iter().any(|&(to, _)| to == C));
}

#[test]
fn pieces_that_a_poll_has_overtaken_are_in_no_queue() {
    for is_answered in [false, true] {
        let (mut sender, mut receiver) =
            (ReliableTransport::paced(), ReliableTransport::<u8>::paced());
        sender.send(at(0), B, 0, || vec![0; 9_000]);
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
        let mut sender = ReliableTransport::paced();
        sender.send(at(0), B, 0, || vec![0; 9_000]);
        assert_eq!(sent_at(&mut sender, 0).len(), 2);
        sender.note_passage(at(10), Duration::from_millis(round_trip));
        assert_eq!(sent_at(&mut sender, 100).len(), 0);
    }
}
