use std::net::{Ipv4Addr, UdpSocket};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, thread};

use super::{Block, Conditions, Network, Traffic};
use crate::faults::Sandbox;

const A: Ipv4Addr = Ipv4Addr::new(127, 9, 0, 1);
const B: Ipv4Addr = Ipv4Addr::new(127, 9, 0, 2);
const C: Ipv4Addr = Ipv4Addr::new(127, 9, 0, 3);

/// The test runner has threads, so without root the test runs again inside a user namespace.
fn in_own_network(story: fn(&Network, [UdpSocket; 3])) {
    if !nix::unistd::geteuid().is_root() {
        let mut again = Command::new("unshare");
        again.arg("--map-root-user").arg(env::current_exe().unwrap());
        again.args(["--exact", thread::current().name().unwrap()]);
        return assert!(again.status().unwrap().success());
    }
    let network = Sandbox::enter().network.unwrap();
    story(&network, [A, B, C].map(|address| UdpSocket::bind((address, 7000)).unwrap()));
}

/// Sends one datagram, which must never fail, and says whether it arrived.
fn reaches(from: &UdpSocket, to: &UdpSocket) -> bool {
    from.send_to(b"hello", to.local_addr().unwrap()).unwrap();
    arrives(from, to)
}

fn arrives(from: &UdpSocket, to: &UdpSocket) -> bool {
    to.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    to.recv_from(&mut [0; 8]).is_ok_and(|got| got == (5, from.local_addr().unwrap()))
}

#[test]
fn a_link_cut_twice_is_silent_one_way_until_it_is_mended_twice() {
    in_own_network(|network, [a, b, c]| {
        let link = Block::Link { from: A, to: B };
        network.block(link).unwrap();
        network.block(link).unwrap();
        assert!(reaches(&b, &a) && reaches(&a, &c));
        network.unblock(link).unwrap();
        assert!(!reaches(&a, &b));
        network.unblock(link).unwrap();
        assert!(reaches(&a, &b));
    });
}

#[test]
fn an_address_made_unreachable_twice_is_still_heard_and_must_be_mended_twice() {
    in_own_network(|network, [a, b, c]| {
        network.block(Block::Unreachable(B)).unwrap();
        network.block(Block::Unreachable(B)).unwrap();
        assert!(reaches(&b, &a) && reaches(&a, &c));
        network.unblock(Block::Unreachable(B)).unwrap();
        assert!(!reaches(&a, &b));
        network.unblock(Block::Unreachable(B)).unwrap();
        assert!(reaches(&a, &b));
    });
}

#[test]
fn plugging_a_node_back_in_leaves_its_cut_links_cut() {
    in_own_network(|network, [a, b, c]| {
        network.block(Block::Link { from: A, to: B }).unwrap();
        network.block(Block::Unplugged(A)).unwrap();
        assert!(!reaches(&a, &c));
        network.unblock(Block::Unplugged(A)).unwrap();
        assert!(reaches(&a, &c) && !reaches(&a, &b));
    });
}

#[test]
fn the_relay_delays_and_duplicates_and_then_leaves_the_path() {
    in_own_network(|network, [a, b, _]| {
        let bad = Conditions { delay_ms: 100.0, duplicate_percent: 100.0, ..Conditions::default() };
        network.impair(super::Weather::new(bad, Traffic::default(), 1)).unwrap();
        let sent = Instant::now();
        assert!(reaches(&a, &b) && arrives(&a, &b));
        assert!(sent.elapsed() >= Duration::from_millis(100));

        network.restore().unwrap();
        assert!(reaches(&a, &b) && !arrives(&a, &b));
        assert_eq!(network.traffic().datagrams, 1);
    });
}
