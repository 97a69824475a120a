//! What was recorded by a fast clock hides nothing that comes after it has been put right.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use baton_lab::faults::with_wrong_clock;

use super::COPIES;
use crate::harness::{Plant, block_on, eventually, id};
use crate::one_record::LINE;

/// From its next start. Each `hours` can be used once.
pub fn set_clock(plant: &mut Plant, copy: &str, hours: i64) {
    let dir = plant.site.path(&format!("clock-{copy}{hours}"));
    fs::create_dir(&dir).unwrap();
    plant.supervisor.set_launch(&id(copy), with_wrong_clock(&dir, hours * 3_600_000).unwrap());
}

#[test]
fn an_outage_under_fast_clocks_hides_no_later_one() {
    let mut plant = Plant::of_units(LINE);
    for hours in [2, 0] {
        plant.kill(&COPIES);
        for copy in COPIES {
            set_clock(&mut plant, copy, hours);
        }
        sleep(Duration::from_secs(3));
        plant.restart(&COPIES);
        plant.site.wait_for_row("alarms", &["returned", "SYS-STOPPED"]);
        plant.site.ok("acknowledge SYS-STOPPED");
    }
}

#[test]
fn an_acknowledged_stop_whose_end_is_not_on_record_hides_no_later_one() {
    let plant = Plant::of_units(LINE);
    let stops = plant.site.wait_for_stops_to_be_cleared();
    plant.kill(&["g1"]);
    eventually(|| {
        let now = plant.site.ok("records SYS-STOPPED");
        (now.matches("raised").count() > stops).then_some(()).ok_or(now)
    });
    plant.site.ok("acknowledge SYS-STOPPED");
    sleep(Duration::from_secs(3));
    let before = plant.cycles("g1").len();
    plant.restart(&["g1"]);
    eventually(|| (plant.cycles("g1").len() > before).then_some(()).ok_or("output".into()));
    plant.kill(&COPIES);
    sleep(Duration::from_secs(3));
    plant.restart(&COPIES);
    plant.site.wait_for_row("alarms", &["returned", "SYS-STOPPED"]);
}

#[test]
fn the_writes_of_a_fast_clock_hide_no_later_one() {
    let mut plant = Plant::of_units(LINE);
    plant.kill(&["b"]);
    set_clock(&mut plant, "b", 720);
    plant.restart(&["b"]);
    for (copy, value) in [("b", 61.0), ("b", 62.0), ("b", 63.0), ("a", 77.0)] {
        let client = plant.client(copy);
        eventually(|| block_on(client.write(&[("T-SP", value)])).map_err(|it| it.to_string()));
    }
    plant.site.wait_for_row("records T-SP -n 2 --since 10m", &["→ 77"]);
    plant.site.wait_for_row("records T-SP -n 1", &["→ 77"]);
    plant.site.wait_for_row("records T-SP", &["→ 61"]);
}

#[test]
fn the_write_of_a_slow_clock_is_among_the_latest_records() {
    let mut plant = Plant::of_units(LINE);
    plant.kill(&["b"]);
    set_clock(&mut plant, "b", -5);
    plant.restart(&["b"]);
    let client = plant.client("b");
    eventually(|| block_on(client.write(&[("T-SP", 61.0)])).map_err(|it| it.to_string()));
    plant.site.wait_for_row("records T-SP", &["→ 61"]);
    let latest = plant.site.ok("records T-SP --since 1h");
    assert!(latest.contains("→ 61"), "it is dated hours ago");
}
