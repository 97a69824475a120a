//! What a stranger can do with datagrams that it has recorded.

use std::collections::HashSet;
use std::net::{SocketAddr, UdpSocket};
use std::thread::sleep;
use std::time::Duration;

use baton_admin::client::Link;
use baton_model::Line;

use crate::harness::{Plant, block_on, eventually};

/// Several times what raises the filter.
const REPLAYS: u64 = 1000;

/// A greeting for copy a's lease plane, taken at that address while a is away.
fn record_greeting(plant: &Plant, line: &Line) -> Vec<u8> {
    plant.kill(&["a"]);
    let tap =
        eventually(|| UdpSocket::bind(line.copies[0].lease.first()).map_err(|it| it.to_string()));
    tap.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    plant.restart(&["b"]);
    let mut bytes = [0; baton_wire::MAX_DATAGRAM];
    loop {
        let length = tap.recv(&mut bytes).unwrap();
        if baton_wire::is_greeting(&bytes[..length]) {
            return bytes[..length].into();
        }
    }
}

fn count_received(plant: &Plant) -> u64 {
    let name = r#"baton_datagrams_total{plane="lease",direction="received"} "#;
    let metrics = block_on(plant.client("a").metrics()).unwrap();
    metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap().parse().unwrap()
}

#[test]
fn a_stranger_who_repeats_a_recorded_greeting_is_filtered_out() {
    let plant = Plant::start("");
    let line = Line::load(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    let greeting = record_greeting(&plant, &line);
    plant.restart(&["a"]);
    plant.site.wait_for_health("healthy");

    let stranger = UdpSocket::bind((plant.site.address(200), 0)).unwrap();
    eventually(|| {
        let before = count_received(&plant);
        for _ in 0..REPLAYS {
            stranger.send_to(&greeting, line.copies[0].lease.first()).unwrap();
            // Slowly enough that no full buffer does the filter's work.
            sleep(Duration::from_micros(100));
        }
        let read = count_received(&plant) - before;
        if read < REPLAYS / 5 { Ok(()) } else { Err(format!("a filter; {read} were read")) }
    });
    plant.restart(&["b"]);
    plant.site.wait_for_health("healthy");
}

/// What the others go on sending to a node that has just died, apart from their greetings.
fn record_messages(plant: &Plant, node: &str, port: SocketAddr) -> Vec<Vec<u8>> {
    const ENOUGH: usize = 10;
    plant.kill(&[node]);
    let tap = eventually(|| UdpSocket::bind(port).map_err(|it| it.to_string()));
    tap.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let mut bytes = [0; baton_wire::MAX_DATAGRAM];
    let next = || tap.recv(&mut bytes).map(|length| bytes[..length].to_vec()).unwrap();
    std::iter::repeat_with(next).filter(|it| !baton_wire::is_greeting(it)).take(ENOUGH).collect()
}

#[test]
fn recorded_messages_show_nothing_and_are_not_believed_again() {
    let plant = Plant::start("");
    let line = Line::load(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    let port = line.copies[2].lease.first();
    let recorded = record_messages(&plant, "c", port);
    // They say much the same each time, which in the clear would show.
    let mut words = recorded.iter().flat_map(|it| it[it.len() / 2..].windows(8));
    let mut seen = HashSet::new();
    assert!(words.all(|word| seen.insert(word)), "two datagrams are alike");

    plant.kill(&["a", "b"]);
    plant.restart(&["c"]);
    let status = || block_on(plant.client("c").status()).map_err(|error| error.to_string());
    eventually(status);
    let pose_as = |at: usize| {
        eventually(|| UdpSocket::bind(line.copies[at].lease.first()).map_err(|it| it.to_string()))
    };
    let posing = [0, 1].map(pose_as);
    // For longer than a starting copy is silent.
    for datagram in recorded.iter().cycle().take(40) {
        for socket in posing.iter() {
            _ = socket.send_to(datagram, port);
        }
        sleep(line.timing.lease / 20);
        let peers = status().unwrap().peers;
        assert!(peers.iter().all(|peer| peer.link != Link::Up), "{peers:?}");
    }
}
