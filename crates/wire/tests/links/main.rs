//! Two nodes, and an adversary who owns the network between them.

mod networks;
mod probes;
mod releases;

use std::collections::BTreeSet;
use std::time::Duration;

use baton_model::{BootId, CopyId, GatewayId, LocalTime, Network, NodeId};
use baton_wire::{
    ArbiterKey, Datagram, Dropped, Endpoint, Fragment, KeyError, Keyring, LinkState, MAX_DATAGRAM,
    MAX_MESSAGE, NodeKey, Plane, PublicKeys, TooLarge,
};

const A: NodeId = NodeId::Copy(CopyId(0));
const G: NodeId = NodeId::Gateway(GatewayId(0));
const NAMES: [(NodeId, &str); 2] = [(A, "a"), (G, "g")];

fn secret(line: u8, node: NodeId) -> NodeKey {
    NodeKey::from_seed([2 * line + u8::from(node == G); 32])
}

fn public_keys(line: u8) -> PublicKeys {
    let nodes = NAMES.map(|(node, name)| (name.to_owned(), secret(line, node).public())).into();
    PublicKeys::first(ArbiterKey::from_seed([99; 32]).public(), nodes)
}

fn keyring(line: u8, node: NodeId) -> Keyring {
    Keyring::new(node, vec![secret(line, node)], NAMES, &public_keys(line)).unwrap()
}

fn other(node: NodeId) -> NodeId {
    if node == A { G } else { A }
}

type Received = Result<Option<(NodeId, Vec<u8>)>, Dropped>;

struct Pair {
    ends: [Endpoint; 2],
    now: LocalTime,
    boots: u64,
    /// All that was ever sent.
    wiretap: Vec<Datagram>,
}

impl Pair {
    fn new(line: u8, plane: Plane) -> Self {
        let ends = [A, G].map(|node| Endpoint::new(&keyring(line, node), plane, 7, BootId(0)));
        Self { ends, now: LocalTime::default(), boots: 0, wiretap: Vec::new() }
    }

    fn connected() -> Self {
        Self::new(0, Plane::Lease).settled()
    }

    fn settled(mut self) -> Self {
        self.settle();
        self
    }

    fn end(&mut self, node: NodeId) -> &mut Endpoint {
        &mut self.ends[usize::from(node == G)]
    }

    fn restart(&mut self, node: NodeId, fingerprint: u64) {
        self.boots += 1;
        let boot = BootId(self.boots);
        *self.end(node) = Endpoint::new(&keyring(0, node), Plane::Lease, fingerprint, boot);
    }

    fn sent(&mut self) -> Vec<Datagram> {
        let ends = self.ends.iter_mut();
        let sent: Vec<_> =
            ends.flat_map(|end| std::iter::from_fn(|| end.poll_datagram())).collect();
        self.wiretap.extend(sent.clone());
        sent
    }

    fn seal(&mut self, from: NodeId, message: &[u8]) -> Vec<Datagram> {
        let now = self.now;
        self.end(from).send(now, other(from), &message).unwrap();
        self.sent()
    }

    fn deliver(&mut self, datagram: &Datagram) -> Received {
        self.deliver_on(Network::First, datagram)
    }

    fn deliver_on(&mut self, network: Network, datagram: &Datagram) -> Received {
        let now = self.now;
        self.end(datagram.to).receive(now, network, &mut datagram.bytes.clone())
    }

    fn wait(&mut self, span: Duration) {
        self.now = self.now + span;
        for end in self.ends.iter_mut() {
            end.handle_timeout(self.now);
        }
    }

    /// Lets the timers fire, and delivers everything until nobody has more to say.
    fn settle(&mut self) {
        self.wait(Duration::from_secs(1));
        while let sent @ [_, ..] = &self.sent()[..] {
            for datagram in sent.iter() {
                _ = self.deliver(datagram);
            }
        }
    }

    fn carries(&mut self, from: NodeId) -> bool {
        let sent = self.seal(from, b"open");
        sent.iter().any(|d| self.deliver(d) == Ok(Some((from, b"open".to_vec()))))
    }

    fn states(&self) -> [LinkState; 2] {
        self.ends.each_ref().map(|end| end.links().next().unwrap().1)
    }
}

#[test]
fn an_open_link_carries_both_ways_and_needs_no_timer() {
    let mut pair = Pair::connected();
    assert_eq!(pair.ends.each_ref().map(Endpoint::deadline), [None, None]);
    assert!(pair.carries(A) && pair.carries(G));
}

#[test]
fn messages_of_any_size_arrive_whole_in_any_order_of_fragments() {
    let (mut pair, mut random) = (Pair::connected(), fastrand::Rng::with_seed(1));
    for size in (0..3).chain(1165..1175).chain(2338..2346).chain([MAX_MESSAGE - 3]) {
        let message: Vec<_> = (0..size).map(|_| random.u8(..)).collect();
        let mut sent = pair.seal(A, &message);
        assert!(sent.iter().all(|datagram| datagram.bytes.len() <= MAX_DATAGRAM));
        random.shuffle(&mut sent);
        let received: Vec<_> = sent.iter().filter_map(|d| pair.deliver(d).unwrap()).collect();
        assert_eq!(received, [(A, message)]);
    }
    let refused = pair.end(A).send(LocalTime::default(), G, &vec![0u8; MAX_MESSAGE]);
    assert_eq!(refused, Err(TooLarge(MAX_MESSAGE + 3)));
}

#[test]
fn any_datagrams_that_are_as_many_as_its_fragments_make_up_a_message_once_and_fewer_never_do() {
    let (mut pair, mut random) = (Pair::connected(), fastrand::Rng::with_seed(1));
    for size in (3_510..3_520).chain((4_000..MAX_MESSAGE).step_by(7_777)).chain([MAX_MESSAGE - 3]) {
        // It ends in zeros, as padding does.
        let message: Vec<_> =
            (0..size).map(|at| if at < size - 9 { random.u8(..) } else { 0 }).collect();
        let mut sent = pair.seal(A, &message);
        let count = Fragment::count_for(postcard::to_stdvec(&message).unwrap().len());
        random.shuffle(&mut sent);
        for (datagram, nth) in sent.iter().zip(1..) {
            let expected = (nth == count).then(|| (A, message.clone()));
            assert!(pair.deliver(datagram) == Ok(expected), "{nth} of {count}");
        }
    }
}

#[test]
fn spares_end_once_messages_come_whole_and_begin_again_when_a_fragment_is_lost() {
    let mut pair = Pair::connected();
    let mut datagrams_after = |messages, lost| {
        let sizes = (0..messages).map(|_| {
            let sent = pair.seal(A, &[7; 9_000]);
            for datagram in sent.iter().skip(lost) {
                _ = pair.deliver(datagram);
            }
            assert!(pair.carries(G));
            sent.len()
        });
        Vec::from_iter(sizes).pop().unwrap()
    };
    assert_eq!(
        [(1, 0), (12, 0), (4, 1), (40, 0)].map(|(n, lost)| datagrams_after(n, lost)),
        [10, 8, 10, 8]
    );
}

#[test]
fn incomplete_messages_are_forgotten_oldest_first() {
    let mut pair = Pair::connected();
    let messages: Vec<_> = (0..100).map(|_| pair.seal(A, &[0; 2000])).collect();
    for halves in messages.iter() {
        assert_eq!(pair.deliver(&halves[0]), Ok(None));
    }
    assert!(matches!(pair.deliver(&messages[99][1]), Ok(Some(_))));
    assert_eq!(pair.deliver(&messages[0][1]), Ok(None));
}

#[test]
fn a_datagram_counts_once_also_across_either_ends_restart() {
    for restarted in [A, G] {
        let mut pair = Pair::connected();
        let command = pair.seal(A, b"open the valve").remove(0);
        assert!(matches!(pair.deliver(&command), Ok(Some(_))));
        assert_eq!(pair.deliver(&command), Err(Dropped::Replayed));

        pair.restart(restarted, 7);
        pair.settle();
        for recorded in pair.wiretap.clone() {
            assert!(!matches!(pair.deliver(&recorded), Ok(Some(_))));
        }
        assert_eq!(pair.deliver(&command), Err(Dropped::OtherSession));
        pair.settle();
        assert!(pair.carries(A) && pair.carries(G));
    }
}

#[test]
fn replayed_greetings_do_not_disturb_a_session() {
    let mut pair = Pair::connected();
    for fingerprint in [7, 8, 7] {
        pair.restart(A, fingerprint);
        pair.settle();
    }
    for recorded in pair.wiretap.clone() {
        let in_flight = [A, G].map(|from| pair.seal(from, b"open").remove(0));
        drop(pair.deliver(&recorded));
        pair.settle();
        assert!(in_flight.iter().all(|datagram| matches!(pair.deliver(datagram), Ok(Some(_)))));
    }
}

#[test]
fn a_flood_of_one_greeting_is_answered_once_and_keeps_no_restarted_peer_waiting() {
    let mut pair = Pair::connected();
    let hello = pair.wiretap.iter().find(|datagram| datagram.to == A).unwrap().clone();
    pair.restart(G, 7);
    pair.wait(Duration::from_secs(1));
    let fresh = pair.sent();
    for _ in 0..1000 {
        _ = pair.deliver(&hello);
    }
    assert_eq!(pair.sent().len(), 1);

    let mut in_flight = fresh;
    while !in_flight.is_empty() {
        for datagram in in_flight.iter() {
            _ = pair.deliver(datagram);
        }
        in_flight = pair.sent();
    }
    assert!(pair.carries(A) && pair.carries(G));
}

#[test]
fn no_altered_or_shortened_datagram_is_taken() {
    let mut pair = Pair::connected();
    let command = pair.seal(A, b"open the valve").remove(0);
    for original in pair.wiretap.clone() {
        for bit in 0..original.bytes.len() * 8 {
            let (mut altered, mut shortened) = (original.clone(), original.clone());
            altered.bytes[bit / 8] ^= 1 << (bit % 8);
            shortened.bytes.truncate(bit / 8);
            assert!(pair.deliver(&altered).is_err() && pair.deliver(&shortened).is_err());
        }
    }
    assert!(matches!(pair.deliver(&command), Ok(Some(_))));
}

#[test]
fn datagrams_of_another_line_plane_or_direction_are_dropped() {
    let mut pair = Pair::connected();
    for mut stranger in [Pair::new(1, Plane::Lease), Pair::new(0, Plane::Points)].map(Pair::settled)
    {
        assert!(stranger.carries(A));
        assert!(stranger.wiretap.iter().all(|datagram| pair.deliver(datagram).is_err()));
    }
    let mut reflected = Datagram { to: A, ..pair.seal(A, b"open").remove(0) };
    assert_eq!(pair.deliver(&reflected), Err(Dropped::UnknownSender));
    reflected.bytes[1] = pair.seal(G, b"open")[0].bytes[1];
    assert_eq!(pair.deliver(&reflected), Err(Dropped::OtherSession));
}

#[test]
fn nodes_with_different_configurations_both_know_it_and_do_not_talk() {
    let mut pair = Pair::connected();
    pair.restart(G, 8);
    pair.settle();
    assert_eq!(pair.states(), [LinkState::OtherConfiguration; 2]);
    assert!(!pair.carries(A) && !pair.carries(G));

    pair.restart(G, 7);
    pair.settle();
    assert_eq!(pair.states(), [LinkState::Open; 2]);
}

#[test]
fn signatures_bind_the_signer_and_the_line() {
    let (signature, keys) = (keyring(0, A).sign(b"lease"), keyring(0, G));
    assert!(keys.verify(A, b"lease", &signature));
    assert!(!keys.verify(G, b"lease", &signature) && !keys.verify(A, b"other", &signature));
    assert!(!keyring(1, G).verify(A, b"lease", &signature));
    assert!(!keys.verify_arbiter(b"lease", &signature));
    assert!(keys.verify_arbiter(b"token", &ArbiterKey::from_seed([99; 32]).sign(b"token")));

    let stolen = Keyring::new(A, vec![secret(1, A)], NAMES, &public_keys(0));
    assert_eq!(stolen.unwrap_err(), KeyError::SomeoneElses("a".into()));
}

#[test]
fn under_loss_replay_and_restarts_nothing_arrives_twice_and_the_link_heals() {
    for seed in 0..300 {
        let (mut pair, mut random) = (Pair::new(0, Plane::Lease), fastrand::Rng::with_seed(seed));
        let mut received = BTreeSet::new();
        for step in 0..1000u32 {
            let node = if random.bool() { A } else { G };
            match random.u8(..100) {
                0 => pair.restart(node, 7),
                1..10 => pair.wait(Duration::from_millis(random.u64(..600))),
                10..30 => drop(pair.seal(node, &step.to_be_bytes())),
                _ => {
                    let reach = if random.u8(..10) == 0 { usize::MAX } else { 6 };
                    let recent = pair.wiretap.iter().rev().take(reach);
                    let Some(datagram) = random.choice(recent).cloned() else { continue };
                    if let Ok(Some(message)) = pair.deliver(&datagram) {
                        assert!(received.insert(message), "seed {seed}: delivered twice");
                    }
                }
            }
            pair.sent();
        }
        assert!(!received.is_empty(), "seed {seed}: nothing happened");
        pair.settle();
        assert!(pair.carries(A) && pair.carries(G), "seed {seed}: the link did not heal");
    }
}

/// The keys of line 0, on their way to becoming those that line 1 has in other tests.
fn rotating(node: NodeId, step: usize) -> Keyring {
    let edition = |number: u8| PublicKeys { edition: number.into(), ..public_keys(number) };
    let (used, also) = [(0, None), (0, Some(1)), (1, Some(0)), (1, None)][step];
    let public = PublicKeys { also: also.map(|also| edition(also).into()), ..edition(used) };
    Keyring::new(node, vec![secret(0, node), secret(1, node)], NAMES, &public).unwrap()
}

#[test]
fn a_rotation_loses_no_message_whichever_end_takes_each_step_first() {
    for seed in 0..200 {
        let (mut pair, mut random) = (Pair::connected(), fastrand::Rng::with_seed(seed));
        let (mut in_flight, mut lost) = (std::collections::VecDeque::new(), 0);
        for step in 1..=3 {
            let loads_at = [A, G].map(|node| (node, random.usize(..20)));
            for tick in 0..40 {
                for (node, _) in loads_at.iter().filter(|(_, at)| *at == tick) {
                    pair.end(*node).handle_keys(&rotating(*node, step));
                }
                pair.wait(Duration::from_millis(100));
                in_flight.extend([pair.seal(A, b"scan"), pair.seal(G, b"command")].concat());
                lost += 2;
                let held_back = if tick == 39 { 0 } else { random.usize(..6) };
                while in_flight.len() > held_back {
                    let received = pair.deliver(&in_flight.pop_front().unwrap());
                    lost -= i32::from(matches!(received, Ok(Some(_))));
                    in_flight.extend(pair.sent());
                }
            }
        }
        assert_eq!(lost, 0, "seed {seed}");
        assert_eq!(pair.ends.each_ref().map(Endpoint::deadline), [None; 2]);
    }
}

#[test]
fn a_retired_key_opens_no_session_keeps_none_and_signs_nothing() {
    let mut pair = Pair::connected();
    let signature = rotating(G, 0).sign(b"lease");
    for step in 1..=3 {
        pair.end(A).handle_keys(&rotating(A, step));
        assert_eq!(pair.carries(G), step < 3);
        assert_eq!(rotating(A, step).verify(G, b"lease", &signature), step < 3);
    }
    pair.restart(G, 7);
    pair.settle();
    assert!(!pair.carries(G) && !pair.carries(A));
}
