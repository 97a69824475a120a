//! What a stranger can do with datagrams that it has recorded.

use std::net::UdpSocket;
use std::thread::sleep;
use std::time::Duration;

use baton_model::Line;

use crate::harness::{Plant, block_on, eventually};

/// Several times what raises the filter.
const REPLAYS: u64 = 1000;

/// A greeting for copy a's lease plane, taken at that address while a is away.
fn record_greeting(plant: &Plant, line: &Line) -> Vec<u8> {
    plant.kill(&["a"]);
    let tap = eventually(|| UdpSocket::bind(line.copies[0].lease).map_err(|it| it.to_string()));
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
            stranger.send_to(&greeting, line.copies[0].lease).unwrap();
            // Slowly enough that no full buffer does the filter's work.
            sleep(Duration::from_micros(100));
        }
        let read = count_received(&plant) - before;
        if read < REPLAYS / 5 { Ok(()) } else { Err(format!("a filter; {read} were read")) }
    });
    plant.restart(&["b"]);
    plant.site.wait_for_health("healthy");
}
