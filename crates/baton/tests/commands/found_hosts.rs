//! Hosts as they are found: with other users, empty volumes and wrong clocks.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use baton_lab::faults::with_wrong_clock;

use crate::harness::{Plant, SMALL, Site, copy_tree, eventually, id};

fn mode_of(path: &Path) -> u32 {
    fs::metadata(path).unwrap().permissions().mode() & 0o777
}

#[test]
fn other_users_can_read_no_data_or_log_even_of_a_plant_that_was_open() {
    let plant = Plant::start("");
    let (copy, gateway) = (plant.process("a").clone(), plant.process("g1").clone());
    for directory in [&copy.data, &gateway.data, gateway.log.as_ref().unwrap()] {
        assert_eq!(mode_of(directory), 0o700, "{}", directory.display());
    }
    plant.kill(&["a"]);
    fs::set_permissions(&copy.data, fs::Permissions::from_mode(0o755)).unwrap();
    plant.restart(&["a"]);
    plant.site.wait_for_health("healthy");
    assert_eq!(mode_of(&copy.data), 0o700);
}

#[test]
fn the_first_disks_go_into_empty_volumes() {
    let site = Site::new();
    let hosts = [1, 2, 3].map(|host| site.address(host));
    site.ok(&format!("init plant {SMALL} --hosts {}", hosts.join(",")));
    copy_tree(&site.path("plant/hosts"), &site.path("far"));
    let volumes = ["a/data", "b/data/lost+found", "c/data/lost+found"];
    for (host, volume) in hosts.iter().zip(volumes) {
        fs::create_dir_all(site.path(&format!("far/{host}/lines/line-01/{volume}"))).unwrap();
    }
    let start = |host| site.spawn(&format!("up far/{host} --first-start plant/first-start/{host}"));
    let _running = hosts.map(start);
    site.wait_for_health("healthy");
}

#[test]
fn a_history_whose_clock_is_a_month_slow_reaches_its_copy_over_tls() {
    Site::apart(|| {
        let plant = Plant::start("--history");
        let dials = plant.site.path("clock");
        fs::create_dir(&dials).unwrap();
        let month_ms = 30 * 24 * 3_600_000;
        plant.supervisor.set_launch(&id("c.history"), with_wrong_clock(&dials, -month_ms).unwrap());
        let wait_until = |plant: &Plant, is_down: bool| {
            eventually(|| {
                let status = String::from_utf8(plant.site.output("status").stdout).unwrap();
                let row = status.lines().find(|row| row.starts_with("c.history"));
                if row.is_some_and(|row| row.contains("down") == is_down) {
                    Ok(())
                } else {
                    Err(status)
                }
            })
        };
        wait_until(&plant, false);
        plant.kill(&["c.history"]);
        wait_until(&plant, true);
        plant.restart(&["c.history"]);
        wait_until(&plant, false);
    });
}

#[test]
fn a_token_for_30_capital_m_is_refused_and_both_meanings_are_named() {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} {}", site.base()));
    site.fails("token add visitor --role operator --expires-in 30M", "minutes or months");
}
