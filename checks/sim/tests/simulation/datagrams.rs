//! The simulated network is what it claims to be.

use baton_model::{BootId, CopyId, LocalTime, NodeId};
use baton_sim::{Conditions, Detail, Fault, Plane, Setup, World, datagram_sizes, ms};
use baton_wire::{ArbiterKey, Endpoint, Keyring, MAX_MESSAGE, NodeKey, PublicKeys};

const NAMES: [(NodeId, &str); 2] = [(NodeId::Copy(CopyId(0)), "a"), (NodeId::Copy(CopyId(1)), "b")];
const UDP_AND_IP: usize = 28;

/// An endpoint of the first copy that has a session with the second.
fn connected_endpoint() -> Endpoint {
    let secret = |at: usize| NodeKey::from_seed([at as u8; 32]);
    let nodes = [0, 1].map(|at| (NAMES[at].1.to_owned(), secret(at).public()));
    let keys = PublicKeys::first(ArbiterKey::from_seed([9; 32]).public(), nodes.into());
    let mut ends = [0, 1].map(|at| {
        let keyring = Keyring::new(NAMES[at].0, vec![secret(at)], NAMES, &keys).unwrap();
        Endpoint::new(&keyring, baton_wire::Plane::Lease, 0, BootId(at as u64))
    });
    for turn in 0..10 {
        ends[turn % 2].handle_timeout(LocalTime::default());
        while let Some(mut datagram) = ends[turn % 2].poll_datagram() {
            let _ = ends[1 - turn % 2].receive::<()>(
                LocalTime::default(),
                baton_model::Network::First,
                &mut datagram.bytes,
            );
        }
    }
    let [first, _] = ends;
    first
}

#[test]
fn messages_are_cut_into_the_datagrams_that_the_real_transport_sends() {
    let mut endpoint = connected_endpoint();
    for length in [0, 100, 1_169, 1_170, 1_171, 2_342, 2_343, 55_000, MAX_MESSAGE - 3] {
        let message = vec![0_u8; length];
        endpoint.send(LocalTime::default(), NAMES[1].0, &message).unwrap();
        let sent = std::iter::from_fn(|| endpoint.poll_datagram());
        let real: Vec<_> = sent.map(|datagram| datagram.bytes.len() + UDP_AND_IP).collect();
        let encoded = postcard::to_stdvec(&message).unwrap().len();
        assert_eq!(datagram_sizes(encoded, true).collect::<Vec<_>>(), real, "{length} bytes");
    }
}

#[test]
fn a_queue_that_is_too_slow_for_a_line_fills_to_its_depth_and_then_drops() {
    let mut world = World::new(Setup::default(), 0, Detail::Nothing);
    world.run_for(ms(3_000));
    world.inject(Fault::Network(Conditions::deep_queue(1_000.0)));
    world.run_for(ms(10_000));
    assert!((ms(4_500)..ms(6_500)).contains(&world.queueing()), "{:?}", world.queueing());
    assert!(world.take_traffic(Plane::Lease).overflowed > 0);
}
