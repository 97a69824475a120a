//! Gateways in pairs, as an engineer handles them.

use std::time::Duration;
use std::{fs, thread};

use baton_admin::supervisor::Supervisor;
use nix::sys::signal::Signal;
use serde_json::Value;

use crate::harness::{Plant, SMALL, Site, block_on, eventually, files_under, id, send};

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

#[test]
fn a_writer_that_has_a_devices_only_connection_and_no_spare_lives_through_a_freeze() {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} {} --paired", site.base()));
    let path = site.path("plant/lines/line-01/line.toml");
    let file = fs::read_to_string(&path).unwrap();
    assert!(file.contains("simulate = true"));
    fs::write(path, file.replacen("simulate = true", "simulate = true\none_connection = true", 1))
        .unwrap();
    let supervisor = Supervisor::new(site.manifest(), &site.path("plant/output"));
    let plant = Plant { supervisor, site };
    for node in ["a", "b", "c", "g1-rack", "g2-rack", "g1b", "g2", "g2b"] {
        plant.supervisor.start(&id(node)).unwrap();
    }
    let log = plant.process("g1b").log.as_ref().unwrap();
    eventually(|| log.exists().then_some(()).ok_or("g1b's log".into()));
    let wait_for_commands = || {
        let wanted = plant.cycles("g1b").len() + 20;
        eventually(|| (plant.cycles("g1b").len() >= wanted).then_some(()).ok_or("commands".into()))
    };

    wait_for_commands();
    plant.freeze_between_commands("g1b");
    thread::sleep(Duration::from_millis(1_200));
    plant.supervisor.resume(&id("g1b")).unwrap();
    // Nobody starts it again.
    wait_for_commands();
}

#[test]
fn a_survivor_drives_through_a_gateway_whose_partner_is_isolated_if_that_has_just_its_own_fence() {
    let plant = Plant::start("--paired");
    plant.site.wait_for_health("healthy");
    plant.kill(&["b", "c", "g1", "g1b", "g2", "g2b"]);
    let blank = plant.process("g1");
    fs::remove_dir_all(blank.log.as_ref().unwrap()).unwrap();
    let (fence, aside) = (blank.data.join("fence"), plant.site.path("fence"));
    plant.forget_all_but_the_fence("g1");
    fs::rename(&fence, &aside).unwrap();
    plant.restart(&["g1"]);
    let grant = "arbiter grant plant --line line-01 --survivor a --yes --isolated g1b,g2,g2b";
    eventually(|| {
        let refusal = String::from_utf8_lossy(&plant.site.output(grant).stderr).into_owned();
        refusal.contains("none has an epoch of its own").then_some(()).ok_or(refusal)
    });
    plant.kill(&["g1"]);
    fs::remove_dir_all(blank.log.as_ref().unwrap()).unwrap();
    plant.forget_all_but_the_fence("g1");
    fs::rename(&aside, &fence).unwrap();
    plant.restart(&["g1"]);
    eventually(|| {
        let output = plant.site.output(grant);
        output.status.success().then_some(()).ok_or(String::from_utf8_lossy(&output.stderr).into())
    });
    plant.wait_for_command("g1", "a");
}

#[test]
fn a_dead_new_rack_cuts_no_dose_on_its_neighbour_however_many_connections_it_takes() {
    let plant = Plant::start("--paired");
    plant.site.wait_for_health("healthy");
    let actuators = block_on(plant.client("a").catalog()).unwrap().actuators;
    let valve = &actuators.iter().find(|it| it.actions && it.gateway == "g1").unwrap().name;
    let mut text = fs::read_to_string(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    // A simulated rack must be its gateway's only one. This one runs on all the same.
    text = text.replacen("simulate = true", "", 1);
    for (host, has_one_connection) in [(40, true), (41, false)] {
        let address = plant.site.address(host);
        text += &format!(
            "\n[[unit]]\nname = 'NEW{host}'\ngateways = ['g1']\n\
             actuators = [{{ name = 'PUMP', safe = 0 }}]\nmotors = [{{ actuator = 'PUMP' }}]\n\
             [[modbus]]\nname = 'new-{host}'\ngateway = 'g1'\naddress = '{address}'\n\
             heartbeat = 100\none_connection = {has_one_connection}\n\
             outputs = [{{ tag = 'NEW{host}-PUMP', table = 'coil', address = 0 }}]\n"
        );
    }
    fs::write(plant.site.path("with-dead-racks.toml"), text).unwrap();
    let dose = format!("act {valve} 80 --duration-ms 8000 --id charge");
    plant.site.ok(&dose);
    plant.site.ok("apply plant with-dead-racks.toml --yes");
    eventually(|| {
        let dosing = block_on(plant.client("a").revisions()).unwrap().dosing;
        dosing.is_empty().then_some(()).ok_or("the dose to end".into())
    });
    assert_eq!(plant.site.json(&dose)["state"], "done");
}
