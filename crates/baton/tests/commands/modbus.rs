//! The line of `docs/modbus.md`, against a pymodbus device that records what it is told.

use std::fs;
use std::process::Command;
use std::time::Duration;

use baton_audit::LogEvent;
use baton_control::Trip;
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::guide;
use crate::harness::{Plant, Running, Site, block_on, eventually, peer};

const GUIDE: &str = include_str!("../../../../docs/modbus.md");
const DEVICE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../checks/peers/modbus_tank.py");
/// Where the device starts its heater.
const BALANCE: f64 = 37.0;

pub fn start_device(site: &Site) -> Running {
    let device = site.background(peer("python").args([DEVICE, &site.address(5), "5020"]));
    device.wait_for("listening");
    device
}

fn make_line(site: Site) -> Site {
    fs::write(site.path("tank.toml"), guide::line_file(GUIDE, &site)).unwrap();
    site.ok("init plant --from tank.toml");
    site
}

fn tank() -> (Plant, Running) {
    let site = Site::new();
    let device = start_device(&site);
    (Plant::run(make_line(site)), device)
}

/// Every value that the device has been given for one output.
fn writes(device: &Running, output: &str) -> Vec<Value> {
    let printed = device.printed();
    let records = printed.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    records.filter_map(|record| record.get(output).cloned()).collect()
}

fn heater(device: &Running) -> Vec<f64> {
    writes(device, "heater").iter().map(|value| value.as_f64().unwrap()).collect()
}

fn wait_for_writes(device: &Running, more: usize) {
    let wanted = heater(device).len() + more;
    eventually(|| (heater(device).len() >= wanted).then_some(()).ok_or("more writes".into()));
}

fn wait_for_value(site: &Site, point: &str, wanted: f64) {
    eventually(|| {
        let value = site.value(point);
        let is_there = value.as_f64().is_some_and(|value| (value - wanted).abs() < 0.3);
        is_there.then_some(()).ok_or(format!("{point} to go from {value} to {wanted}"))
    });
}

fn wait_for_quality(site: &Site, point: &str, wanted: &str) {
    eventually(|| {
        let quality = site.json(&format!("get {point}"))["points"][point]["quality"].clone();
        (quality == wanted).then_some(()).ok_or(format!("{point} to go from {quality} to {wanted}"))
    });
}

#[test]
fn a_loop_closes_through_a_real_device_and_survives_its_holder() {
    let (plant, device) = tank();
    close_the_loop_through_a_takeover(plant, device);
}

#[test]
fn a_loop_closes_over_a_serial_port_that_is_plugged_in_late() {
    let site = Site::new();
    let [ours, theirs] = ["ours", "theirs"].map(|end| site.path(end).display().to_string());
    let serial = guide::blocks(GUIDE, "toml").nth(1).unwrap().replace("/dev/ttyUSB0", &ours);
    let on_tcp = format!("address = \"{}\"\nport = 5020", site.address(5));
    fs::write(site.path("tank.toml"), guide::line_file(GUIDE, &site).replace(&on_tcp, &serial))
        .unwrap();
    site.ok("init plant --from tank.toml");
    let plant = Plant::run_until(site, r#""driven":true"#);
    assert_faulty(&plant, "is silent");

    let ends = [&ours, &theirs].map(|end| format!("pty,rawer,link={end}"));
    let cable = plant
        .site
        .background(Command::new("socat").args(["-d", "-d", "-lf/dev/stdout"]).args(ends));
    cable.wait_for("starting data transfer");
    let device = plant.site.background(peer("python").args([DEVICE, &theirs, "9600"]));
    close_the_loop_through_a_takeover(plant, device);
}

fn close_the_loop_through_a_takeover(plant: Plant, device: Running) {
    let site = &plant.site;
    wait_for_writes(&device, 10);
    assert!(heater(&device).iter().all(|value| (value - BALANCE).abs() < 0.1), "a bump at start");
    for (point, value) in [("T1-PT1", 2.0), ("T1-PT2", 4.0), ("T1-RUNS", 1.0)] {
        assert_eq!(site.value(point), value, "{point}");
    }
    wait_for_quality(site, "T1-PT3", "bad");

    site.ok("set T1-TIC.SP=75");
    wait_for_writes(&device, 5);
    let before = heater(&device).len();
    let (_, holder) = plant.cycles("g1").pop().unwrap();
    plant.kill(&[&holder]);
    eventually(|| match plant.cycles("g1").pop().unwrap() {
        (_, sender) if sender == holder => Err(format!("a successor to {holder}")),
        _ => Ok(()),
    });
    wait_for_value(site, "T1-TEMP", 75.0);

    let written = heater(&device);
    let steps = written[before..].windows(2).map(|pair| (pair[1] - pair[0]).abs());
    assert!(steps.fold(0.0, f64::max) < 10.0, "a bump at the takeover: {written:?}");
    assert!(writes(&device, "pump").iter().all(|is_on| is_on == true));
    let mut accepted = plant.log("g1").into_iter().filter_map(|event| match event {
        LogEvent::Cycle { values, .. } | LogEvent::Hold { values, .. } => {
            Some(f64::from(values[0]))
        }
        _ => None,
    });
    for value in written {
        assert!(accepted.any(|it| (it - value).abs() < 0.01), "{value} is out of the log's order");
    }
    plant.assert_audit_is_clean();
}

#[test]
fn a_frozen_device_has_bad_readings_and_stops_neither_cycles_nor_a_takeover() {
    let (plant, device) = tank();
    wait_for_writes(&device, 1);
    device.signal(Signal::SIGSTOP);
    wait_for_quality(&plant.site, "T1-TEMP", "bad");
    plant.site.ok("handover --to c");
    plant.wait_for_command("g1", "c");

    device.signal(Signal::SIGCONT);
    wait_for_quality(&plant.site, "T1-TEMP", "good");
    plant.site.ok("set T1-TIC.SP=65");
    wait_for_value(&plant.site, "T1-TEMP", 65.0);
    plant.assert_audit_is_clean();
}

#[test]
fn a_device_that_comes_late_is_taken_as_it_stands() {
    let plant = Plant::run_until(make_line(Site::new()), r#""driven":true"#);
    assert_faulty(&plant, "is silent");
    wait_for_quality(&plant.site, "T1-TEMP", "bad");
    let device = start_device(&plant.site);
    wait_for_writes(&device, 10);
    assert!(heater(&device).iter().all(|value| (value - BALANCE).abs() < 0.1), "a bump");
}

#[test]
fn a_dead_gateway_starves_the_devices_watchdog_and_the_pump_then_stays_off() {
    let (plant, device) = tank();
    wait_for_writes(&device, 5);
    plant.kill(&["g1"]);
    device.wait_for("watchdog");
    let before = writes(&device, "pump").len();
    plant.restart(&["g1"]);
    wait_for_writes(&device, 10);
    // A trip is shown only once it is saved, which takes as long as the disks do.
    let shown = || plant.site.value("T1-PUMP.TRIP").as_f64().and_then(Trip::of);
    assert_eq!(eventually(|| shown().ok_or("a trip".into())), Trip::SafeState);
    assert!(writes(&device, "pump")[before..].iter().all(|is_on| is_on == false));
}

#[test]
fn without_a_holder_the_safe_state_is_written_until_one_comes() {
    let (plant, device) = tank();
    wait_for_writes(&device, 1);
    plant.kill(&["a", "b", "c"]);
    eventually(|| (heater(&device).last() == Some(&0.0)).then_some(()).ok_or("safety".into()));
    let before = heater(&device).len();
    std::thread::sleep(Duration::from_secs(6));
    wait_for_writes(&device, 10);
    assert!(heater(&device)[before..].iter().all(|&value| value == 0.0));
    assert!(writes(&device, "watchdog").is_empty());
}

/// The line is degraded, and everything that an operator might look at says why.
fn assert_faulty(plant: &Plant, trouble: &str) {
    let words = format!("device rack1 behind g1 {trouble}");
    for copy in ["a", "b", "c"].map(|copy| plant.client(copy)) {
        eventually(|| {
            let overview: Value = block_on(copy.get("/v1/overview")).map_err(|e| e.to_string())?;
            let alarms = overview["system_alarms"].to_string();
            let is_raised = alarms.contains("SYS-DEVICE-rack1") && alarms.contains(&words);
            is_raised.then_some(()).ok_or(format!("an alarm that {words}: {alarms}"))
        });
        let metrics = block_on(copy.metrics()).unwrap();
        assert!(metrics.contains("baton_gateway_faulty_devices{gateway=\"g1\"} 1"), "{metrics}");
    }
    plant.site.wait_for_health("degraded");
    let status = plant.site.ok("status");
    assert!(status.contains(&words) && !status.contains("simulated"), "{status}");
    wait_for_quality(&plant.site, "T1-TIC.OUT", "bad");
}

fn assert_mended(plant: &Plant) {
    plant.site.wait_for_health("healthy");
    wait_for_quality(&plant.site, "T1-TIC.OUT", "good");
}

#[test]
fn a_silent_device_degrades_its_line_even_if_its_gateway_has_never_heard_it() {
    let (plant, device) = tank();
    device.signal(Signal::SIGSTOP);
    assert_faulty(&plant, "is silent");
    let commands = plant.cycles("g1").len();
    plant.restart(&["g1"]);
    eventually(|| (plant.cycles("g1").len() > commands + 30).then_some(()).ok_or("cycles".into()));
    assert_faulty(&plant, "is silent");
    device.signal(Signal::SIGCONT);
    assert_mended(&plant);
}

#[test]
fn a_device_that_refuses_writes_degrades_its_line_until_it_takes_them() {
    let (plant, device) = tank();
    wait_for_writes(&device, 5);
    device.signal(Signal::SIGUSR1);
    assert_faulty(&plant, "refuses writes");
    assert_eq!(plant.site.json("get T1-TEMP")["points"]["T1-TEMP"]["quality"], "good");
    device.signal(Signal::SIGUSR1);
    assert_mended(&plant);
    wait_for_writes(&device, 5);
    assert!(writes(&device, "pump").iter().all(|is_on| is_on == true), "its neighbour was upset");
}

/// The same tank behind a pair. The device is in Python, on a busy machine, so it has the longest timeout that a pair may.
fn paired_tank() -> (Plant, Running) {
    let site = Site::new();
    let device = start_device(&site);
    let partner = format!("{{ name = 'g1b', address = '{}', partner_of = 'g1' }}", site.address(6));
    let file = guide::line_file(GUIDE, &site)
        .replacen(" }]\n", &format!(" }}, {partner}]\n"), 1)
        .replace("heartbeat =", "timeout_ms = 100\nheartbeat =");
    fs::write(site.path("tank.toml"), file).unwrap();
    site.ok("init plant --from tank.toml");
    (Plant::run(site), device)
}

fn writer(plant: &Plant) -> &'static str {
    let counts = ["g1", "g1b"].map(|gateway| (gateway, plant.cycles(gateway).len()));
    let goes_on = |&(gateway, before): &(&str, usize)| plant.cycles(gateway).len() > before + 2;
    eventually(|| counts.into_iter().find(goes_on).ok_or("a writer".into())).0
}

#[test]
fn partners_take_a_real_device_from_each_other_with_no_bump_and_no_stop() {
    let (plant, device) = paired_tank();
    for _ in 0..2 {
        let old = writer(&plant);
        plant.kill(&[old]);
        assert_ne!(writer(&plant), old);
        wait_for_writes(&device, 5);
        plant.restart(&[old]);
        plant.site.wait_for_health("healthy");
    }
    assert!(heater(&device).iter().all(|value| (value - BALANCE).abs() < 0.1), "a bump");
    assert!(writes(&device, "pump").iter().all(|is_on| is_on == true));
    assert!(writes(&device, "watchdog").is_empty());

    plant.site.ok("set T1-TIC.SP=62");
    wait_for_value(&plant.site, "T1-TEMP", 62.0);
    plant.assert_audit_is_clean();
}

#[test]
fn without_a_holder_a_pair_leaves_the_safe_state_to_the_watchdog_and_the_pump_then_stays_off() {
    let (plant, device) = paired_tank();
    wait_for_writes(&device, 5);
    plant.kill(&["a", "b", "c"]);
    device.wait_for("watchdog");
    assert!(heater(&device).iter().all(|&value| value > 0.0), "a gateway gave the safe state");

    let before = writes(&device, "pump").len();
    plant.restart(&["a", "b", "c"]);
    wait_for_writes(&device, 10);
    let shown = || plant.site.value("T1-PUMP.TRIP").as_f64().and_then(Trip::of);
    assert_eq!(eventually(|| shown().ok_or("a trip".into())), Trip::SafeState);
    assert!(writes(&device, "pump")[before..].iter().all(|is_on| is_on == false));
}

#[test]
fn a_pair_stops_a_pump_that_a_revision_removes() {
    let (plant, device) = paired_tank();
    wait_for_writes(&device, 5);
    let file = fs::read_to_string(plant.site.path("tank.toml")).unwrap();
    let file = file.replace(r#", { name = "PUMP", safe = 0 }"#, "");
    let rest = Vec::from_iter(file.lines().filter(|it| !it.contains("PUMP")));
    fs::write(plant.site.path("new.toml"), rest.join("\n")).unwrap();
    plant.site.ok("apply plant new.toml --yes");
    let has_stopped = || writes(&device, "pump").last() == Some(&false.into());
    eventually(|| has_stopped().then_some(()).ok_or("the pump to stop".into()));
    assert!(writes(&device, "watchdog").is_empty());
}
