//! Gateways in pairs, as an engineer handles them.

use std::fs;

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::harness::{Plant, block_on, eventually, files_under, id, send};

#[test]
fn a_pairs_writer_gives_way_when_asked_or_stopped_and_an_alarm_stands_while_it_has_no_spare() {
    let plant = Plant::start("--paired");
    let wait_for_alarm = |name: &str, stands: bool| {
        eventually(|| {
            let overview = block_on(plant.client("a").get::<Value>("/v1/overview")).unwrap();
            let alarms = overview["system_alarms"].to_string();
            (alarms.contains(name) == stands).then_some(()).ok_or(format!("{name} in {alarms}"))
        })
    };
    let times_relieved = || -> usize {
        let logs = files_under(plant.process("g1b").log.as_ref().unwrap());
        logs.iter().map(|it| fs::read_to_string(it).unwrap().matches("stood_down").count()).sum()
    };

    plant.site.wait_for_health("healthy");
    plant.site.ok("switch --to g1b");
    plant.wait_for_command("g1b", "a");

    let before = times_relieved();
    send(Signal::SIGTERM, plant.supervisor.pid(&id("g1b")).unwrap());
    wait_for_alarm("SYS-SPARE-g1", true);
    plant.wait_for_command("g1", "a");
    eventually(|| (times_relieved() > before).then_some(()).ok_or("g1b to stand down".into()));
    plant.restart(&["g1b"]);
    wait_for_alarm("SYS-SPARE-g1", false);

    plant.site.wait_for_health("healthy");
    plant.site.ok("handover --to b");
    wait_for_alarm("SYS-AWAY", true);
    plant.assert_audit_is_clean();
}
