//! The alarms that nobody has to configure.

use std::time::Duration;
use std::{fs, thread};

use nix::sys::signal::Signal;

use crate::guide;
use crate::harness::{Plant, Site};
use crate::modbus::start_device;

fn with_a_bad_sensor(site: Site) -> Plant {
    // The device gives no value for that sensor.
    let file = guide::line_file(include_str!("../../../../docs/modbus.md"), &site);
    let file = file
        .replace(r#"{ actuator = "PUMP","#, r#"{ actuator = "PUMP", interlocks = ["PT3 > 5"],"#);
    fs::write(site.path("tank.toml"), file).unwrap();
    site.ok("init plant --from tank.toml");
    Plant::run(site)
}

#[test]
fn a_shelved_system_alarm_outlasts_its_copy_is_not_counted_and_comes_back_unacknowledged() {
    let site = Site::new();
    let _device = start_device(&site);
    let plant = with_a_bad_sensor(site);
    let site = &plant.site;
    site.wait_for_row("get SYS.TRIP", &[" 1  ", "good"]);
    site.ok("acknowledge SYS-TRIP-T1-PUMP");
    site.fails("shelve SYS-TRIP-T1-PUMP --for 25h", "24 h at most");
    site.fails("shelve SYS-TRIP-T1-FAN --for 1h", "no system alarm");
    site.ok("shelve SYS-TRIP-T1-PUMP --for 1h");
    plant.kill(&["a"]);
    site.wait_for_row("alarms", &["Redundancy is lost"]);
    site.fails("shelve SYS-REDUNDANCY --for 1h", "must stay in sight");
    site.wait_for_row("alarms", &["shelved", "SYS-TRIP-T1-PUMP"]);
    site.wait_for_row("get SYS.TRIP", &[" 0  ", "good"]);
    site.ok("shelve SYS-TRIP-T1-PUMP --for 1s");
    site.wait_for_row("alarms", &["unacknowledged", "SYS-TRIP-T1-PUMP"]);
    site.wait_for_row("records --kind shelving", &["SYS-TRIP-T1-PUMP", "shelved: for 1h"]);
    assert!(!site.ok("records SYS-TRIP").contains("cleared"));
}

#[test]
fn a_bad_sensor_a_tripped_motor_and_a_lost_device_raise_alarms_on_a_line_whose_file_has_none() {
    let site = Site::new();
    let device = start_device(&site);
    let plant = with_a_bad_sensor(site);
    let site = &plant.site;
    site.wait_for_row("alarms", &["high", "unacknowledged", "Sensor T1-PT3 is bad"]);
    site.wait_for_row(
        "alarms",
        &["medium", "T1-PUMP has tripped: a bad reading in the interlock PT3 > 5"],
    );
    site.ok("acknowledge SYS-SENSOR-T1-PT3");
    plant.kill(&[site.status()["holder"].as_str().unwrap()]);
    site.wait_for_row("alarms", &[" acknowledged", "SYS-SENSOR-T1-PT3"]);

    device.signal(Signal::SIGSTOP);
    site.wait_for_row("records", &["SYS-DEVICE", "raised"]);
    thread::sleep(Duration::from_secs(2));
    let listed = site.ok("alarms") + &site.ok("records");
    assert!(!listed.contains("SYS-SENSOR-T1-TEMP"), "the device's alarm stands for it:\n{listed}");
    device.signal(Signal::SIGCONT);
    site.wait_for_row("alarms", &["returned", "SYS-DEVICE"]);
    site.wait_for_row("records", &["SYS-DEVICE", "cleared"]);
}

#[test]
fn a_time_without_output_is_recorded_once_and_awaits_an_operator_though_no_copy_lived_through_it() {
    let plant = Plant::start("");
    let site = &plant.site;
    let before = site.wait_for_stops_to_be_cleared();
    plant.kill(&["a", "b", "c"]);
    thread::sleep(Duration::from_secs(3));
    plant.restart(&["a", "b", "c"]);
    site.wait_for_row("alarms", &["high", "returned", "SYS-STOPPED", "Output stopped for"]);
    site.ok("acknowledge SYS-STOPPED");
    site.ok("handover");
    site.wait_for_row("records", &["takeover", "handover"]);
    assert!(!site.ok("alarms").contains("SYS-STOPPED"));
    assert_eq!(site.ok("records SYS-STOPPED").matches("raised").count(), before + 1);
}

#[test]
fn an_acknowledgement_outlasts_a_handover_but_covers_no_later_trip_or_force() {
    let site = Site::new();
    let _device = start_device(&site);
    let plant = with_a_bad_sensor(site);
    let site = &plant.site;
    site.ok("force set T1-TEMP 40 --for 1h");
    site.wait_for_row("records SYS-TRIP", &["raised"]);
    site.wait_for_row("records SYS-FORCE", &["raised"]);
    site.ok("acknowledge SYS-TRIP-T1-PUMP SYS-FORCE-T1-TEMP");
    site.ok("handover");
    site.ok("force set T1-TEMP 50 --for 1h");
    site.wait_for_row("alarms", &["unacknowledged", "SYS-FORCE-T1-TEMP"]);
    site.wait_for_row("alarms", &[" acknowledged", "SYS-TRIP-T1-PUMP"]);
    site.ok("set T1-PUMP.TRIP=2");
    site.wait_for_row("alarms", &["unacknowledged", "SYS-TRIP-T1-PUMP"]);
}

#[test]
fn an_acknowledgement_covers_no_later_loss_of_memory() {
    let (plant, nodes) = (Plant::start(""), ["a", "b", "c", "g1", "g2"]);
    for _ in 0..2 {
        plant.kill(&nodes);
        plant.restart(&nodes);
        plant.site.wait_for_health("healthy");
        plant.site.wait_for_row("alarms", &["unacknowledged", "SYS-APPROXIMATE"]);
        plant.site.ok("acknowledge SYS-APPROXIMATE");
    }
}

fn of_one_unit(tables: &str) -> Plant {
    let site = Site::new();
    let node = |name, host| format!("{{ name = '{name}', address = '{}' }}", site.address(host));
    let (copies, gateway) = ([node("a", 1), node("b", 2), node("c", 3)].join(","), node("g1", 4));
    let file = format!("name = 'line-01'\ncopy = [{copies}]\ngateway = [{gateway}]\n[[unit]]\nname = 'T'\ngateways = ['g1']
        sensors = [{{ name = 'S', span = [0, 100], simulate = {{ start = 50, lag_s = 1 }} }}]
        points = [{{ name = 'P', span = [0, 100], initial = 50 }}]\n{tables}");
    fs::write(site.path("unit.toml"), file).unwrap();
    site.ok("init plant --from unit.toml");
    Plant::run(site)
}

#[test]
fn an_acknowledgement_of_an_alarm_that_many_share_covers_no_newcomer() {
    let motors = String::from_iter((1..=53).map(|it| format!("{{ actuator = 'M{it:02}' }},")));
    let plant = of_one_unit(&format!(
        "actuators = [{{ name = 'M{{01..53}}', safe = 0 }}]\nmotors = [{motors}]"
    ));
    let site = &plant.site;
    site.ok(&format!("set{}", String::from_iter((1..=52).map(|it| format!(" T-M{it:02}.TRIP=2")))));
    site.wait_for_row("records SYS-TRIPS", &["raised"]);
    site.ok("acknowledge SYS-TRIPS");
    let file = fs::read_to_string(site.path("unit.toml")).unwrap();
    fs::write(
        site.path("unit.toml"),
        file.replace("points = [", "points = [{ name = 'A', span = [0, 1] },"),
    )
    .unwrap();
    site.ok("apply plant unit.toml --yes");
    thread::sleep(Duration::from_secs(4));
    assert_eq!(site.ok("records SYS-TRIPS").matches("raised").count(), 1);
    site.ok("set T-M53.TRIP=2");
    site.wait_for_row("alarms", &["unacknowledged", "SYS-TRIPS"]);
}

#[test]
fn an_acknowledgement_covers_no_later_fault_of_a_loop() {
    let plant = of_one_unit(
        "actuators = [{ name = 'FV', safe = 0 }]
         calculations = [{ name = 'RATIO', value = '2500 / P', span = [0, 100] }]
         loops = [{ name = 'TIC', pv = 'RATIO', actuator = 'FV', setpoint = 60, gain = 1, integral_s = 5, derivative_s = 1 }]",
    );
    let site = &plant.site;
    site.ok("set T-P=1e-20");
    site.wait_for_row("records SYS-FAULT", &["raised"]);
    site.ok("set T-P=50");
    site.ok("acknowledge SYS-FAULT-T-TIC");
    site.ok("set T-TIC.MODE=1");
    site.wait_for_row("get T-TIC.ACTUAL", &["(auto)"]);
    site.ok("set T-P=1e-20");
    site.wait_for_row("alarms", &["unacknowledged", "SYS-FAULT-T-TIC"]);
}
