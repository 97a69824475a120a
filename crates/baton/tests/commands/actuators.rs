//! Reading actuators, and the words that come with tags.

use std::fs;

use nix::sys::signal::Signal;

use crate::guide;
use crate::harness::{Plant, Site};
use crate::modbus::start_device;

#[test]
fn an_actuator_reads_as_it_stands_under_a_force_a_dose_a_revision_and_a_dead_gateway() {
    let plant = Plant::start("");
    let site = &plant.site;
    assert_eq!(site.json("get R01-FV101")["points"]["R01-FV101"]["quality"], "good");
    site.fails("set R01-FV101=5", "is an actuator");
    site.ok("force set R01-FV101 80 --for 1h");
    site.wait_for_row("get R01-FV101", &["80 %", "actuator", "forced"]);
    site.ok("act R01-DP401 37.5 --duration-ms 20000");
    site.wait_for_row("get R01-DP4*", &["R01-DP401", "37.5 %", "good"]);

    let unit = "[[unit]]\nname = 'A{1..2}'\ngateways = ['g1']\n\
        actuators = [{ name = 'V{001..300}', safe = 7, rest = 7, description = 'Vent' }]\n[[unit]]";
    let file = fs::read_to_string(site.path("plant/lines/line-01/line.toml")).unwrap();
    fs::write(site.path("new.toml"), file.replacen("[[unit]]", unit, 1)).unwrap();
    site.ok("apply plant new.toml --yes");
    site.wait_for_row("get A2-V300", &["7 %", "good", "Vent"]);
    site.wait_for_row("get R01-FV101", &["80 %", "forced"]);
    plant.kill(&["g1"]);
    site.wait_for_row("get A2-V300", &["7 %", "stale"]);
}

#[test]
fn a_trip_has_its_name_and_an_actuator_on_a_lost_device_is_bad() {
    let site = Site::new();
    let device = start_device(&site);
    let file = guide::line_file(include_str!("../../../../docs/modbus.md"), &site);
    let file =
        file.replace(r#"{ name = "PUMP","#, r#"{ name = "PUMP", description = "Sump pump","#);
    fs::write(site.path("tank.toml"), file).unwrap();
    site.ok("init plant --from tank.toml");
    let plant = Plant::run(site);
    let site = &plant.site;
    site.wait_for_row("get T1-PUMP", &["good"]);
    site.ok("set T1-PUMP.TRIP=1");
    site.wait_for_row("get T1-PUMP.TRIP", &["1 (locked out by hand)", "Sump pump"]);
    site.wait_for_row("records", &["T1-PUMP.TRIP", "(none → locked out by hand)"]);
    device.signal(Signal::SIGSTOP);
    site.wait_for_row("get T1-PUMP", &["bad"]);
    device.signal(Signal::SIGCONT);
    site.wait_for_row("get T1-PUMP", &["0 %", "good"]);
}
