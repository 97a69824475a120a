//! Gateways in pairs, on real processes: against pymodbus, and against the simulated racks.

use std::fs;

use baton_audit::{DeviceEvent, DeviceRecord, Promise, Status};
use baton_control::Trip;
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::guide;
use crate::harness::{Plant, Running, SMALL, Site, block_on, eventually, files_under, id};
use crate::modbus::{self, BALANCE, heater, start_device, wait_for_value, wait_for_writes, writes};

const GUIDE: &str = include_str!("../../../../docs/pairs.md");
const RUNBOOK: &str = include_str!("../../../../docs/runbooks/gateway-pair.md");

/// The tank of the guide to Modbus, with the gateways of the guide to pairs.
fn tank() -> (Plant, Running) {
    let site = Site::new();
    let (device, file) = (start_device(&site), guide::line_file(modbus::GUIDE, &site));
    let single = file.lines().find(|line| line.starts_with("gateway = [")).unwrap();
    fs::write(site.path("tank.toml"), file.replace(single, &guide::line_file(GUIDE, &site)))
        .unwrap();
    site.ok("init plant --from tank.toml");
    (Plant::run(site), device)
}

/// The writer of the first pair, once the line is whole.
fn writer(plant: &Plant) -> String {
    let gateways = plant.site.wait_for_health("healthy")["gateways"].clone();
    if gateways[0]["driven"] == true { "g1" } else { "g1b" }.into()
}

fn partner(gateway: &str) -> &'static str {
    if gateway == "g1" { "g1b" } else { "g1" }
}

/// Waits until the first rack has had ten more writes from a gateway, which must come from its own address.
fn wait_for_rack(plant: &Plant, gateway: &str) {
    let count = || {
        let files = files_under(plant.process("g1-rack").log.as_ref().unwrap());
        let text: String = files.iter().map(|file| fs::read_to_string(file).unwrap()).collect();
        let records =
            text.lines().filter_map(|line| serde_json::from_str::<DeviceRecord>(line).ok());
        let address = plant.process(gateway).address.to_string();
        records
            .filter(|it| matches!(&it.event, DeviceEvent::Write { from, .. } if *from == address))
            .count()
    };
    let wanted = count() + 10;
    eventually(|| (count() >= wanted).then_some(()).ok_or(format!("writes from {gateway}")));
}

#[test]
fn a_pymodbus_device_sees_no_bump_and_its_pump_runs_on_as_each_writer_is_killed_or_frozen() {
    let (plant, device) = tank();
    for signal in [Signal::SIGKILL, Signal::SIGSTOP, Signal::SIGSTOP, Signal::SIGKILL] {
        let old = writer(&plant);
        let commands = plant.cycles(partner(&old)).len();
        crate::harness::send(signal, plant.supervisor.pid(&id(&old)).unwrap());
        wait_for_writes(&device, 20);
        assert!(plant.cycles(partner(&old)).len() > commands);
        plant
            .supervisor
            .resume(&id(&old))
            .or_else(|_| plant.supervisor.restart(&id(&old)))
            .unwrap();
    }
    assert!(heater(&device).iter().all(|value| (value - BALANCE).abs() < 0.1), "a bump");
    assert!(writes(&device, "pump").iter().all(|is_on| is_on == true));
    assert!(writes(&device, "watchdog").is_empty());

    // Readings come from whichever writes.
    plant.kill(&[&writer(&plant)]);
    plant.site.ok("set T1-TIC.SP=70");
    wait_for_value(&plant.site, "T1-TEMP", 70.0);
    plant.assert_audit_is_clean();
}

#[test]
fn a_pair_that_nobody_commands_starves_the_watchdog_and_the_pump_then_stays_off() {
    let (plant, device) = tank();
    wait_for_writes(&device, 5);
    plant.kill(&["a", "b", "c"]);
    device.wait_for("watchdog");
    assert!(heater(&device).iter().all(|&value| value > 0.0), "a gateway wrote of its own accord");
    let before = writes(&device, "pump").len();
    plant.restart(&["a", "b", "c"]);
    wait_for_writes(&device, 10);
    assert!(writes(&device, "pump")[before..].iter().all(|is_on| is_on == false));
    assert_eq!(Trip::of(plant.site.value("T1-PUMP.TRIP").as_f64().unwrap()), Some(Trip::SafeState));
}

fn racks_that_admit(admits: &str) {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} --paired {}", site.base()));
    let path = site.path("plant/lines/line-01/line.toml");
    let key = format!("simulate = true\nadmits = \"{admits}\"");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("simulate = true", &key)).unwrap();
    let plant = Plant::run(site);
    for signal in [Signal::SIGKILL, Signal::SIGSTOP, Signal::SIGTERM] {
        let old = writer(&plant);
        wait_for_rack(&plant, &old);
        crate::harness::send(signal, plant.supervisor.pid(&id(&old)).unwrap());
        wait_for_rack(&plant, partner(&old));
        plant.restart(&[&old]);
    }
    let old = writer(&plant);
    let order = format!("switch --to {}", partner(&old));
    if admits == "one_connection" {
        plant.site.fails(&order, "reach as many devices");
        wait_for_rack(&plant, &old);
    } else {
        plant.site.ok(&order);
        wait_for_rack(&plant, partner(&old));
    }

    plant.supervisor.stop_all(Default::default());
    let report =
        baton_audit::audit_paths(&[plant.site.path("plant")], &Default::default()).unwrap();
    assert!(
        report.is_clean() && report.verdicts[&Promise::G12].status() == Status::Held,
        "{report}"
    );
    let logs = files_under(&plant.site.path("plant/lines/line-01/g1-rack/log"));
    assert!(logs.iter().all(|log| !fs::read_to_string(log).unwrap().contains("watchdog")));
}

#[test]
fn a_device_that_admits_one_connection_passes_from_one_gateway_to_the_other() {
    racks_that_admit("one_connection");
}

#[test]
fn a_device_that_admits_one_writer_passes_from_one_gateway_to_the_other() {
    racks_that_admit("one_writer");
}

#[test]
fn a_broken_spare_raises_an_alarm_and_each_copy_says_what_one_more_failure_would_stop() {
    let plant = Plant::start("--paired --machines 3");
    let wait_for_risks = |copy: &str, wanted: Value| {
        eventually(|| {
            let overview: Value =
                block_on(plant.client(copy).get("/v1/overview")).map_err(|it| it.to_string())?;
            (overview["status"]["risks"] == wanted)
                .then(|| overview["system_alarms"].to_string())
                .ok_or(format!("{wanted} in {overview}"))
        })
    };
    let risk =
        |failure: &str, gateways: &[&str]| json!({ "failure": failure, "gateways": gateways });
    assert!(!wait_for_risks("a", json!([risk("the network", &[])])).contains("SPARE"));

    plant.kill(&["g1b"]);
    for copy in ["a", "b", "c"] {
        let alarms =
            wait_for_risks(copy, json!([risk("machine m3", &["g1"]), risk("the network", &[])]));
        assert!(alarms.contains("SYS-SPARE-g1b") && !alarms.contains("SYS-GATEWAY"), "{alarms}");
        let metrics = block_on(plant.client(copy).metrics()).unwrap();
        for series in [
            "spare_broken{gateway=\"g1b\"} 1",
            "spare_broken{gateway=\"g2b\"} 0",
            "driven{gateway=\"g1b\"} 1",
        ] {
            assert!(metrics.contains(series), "{series} in {metrics}");
        }
    }
    plant.site.wait_for_health("degraded");
    plant.kill(&["b", "g2b"]);
    wait_for_risks(
        "a",
        json!([risk("machine m1", &[]), risk("machine m3", &[]), risk("the network", &[])]),
    );
}

#[test]
fn the_guide_and_the_runbook_are_followed_to_the_letter() {
    let site = Site::new();
    let _up = site.spawn(&format!("up plant {SMALL} --paired --machines 3 {}", site.base()));
    let follow = |text| {
        for (command, shown) in guide::steps(text) {
            let command = command.strip_prefix("baton ").unwrap();
            eventually(|| guide::check(crate::harness::text(site.output(command).stdout), shown));
        }
    };
    _up.wait_for("Under control");
    follow(GUIDE);
    follow(RUNBOOK.split_once("## To work on").unwrap().1);
    let spare = site.wait_for_health("healthy")["gateways"][2]["pid"].as_u64().unwrap();
    crate::harness::send(Signal::SIGKILL, spare as u32);
    follow(RUNBOOK.split_once("## To work on").unwrap().0);
}
