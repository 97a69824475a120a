//! What operators and control have decided outlives the processes that knew it.

use std::fs;
use std::time::SystemTime;

use baton_admin::client::Overview;
use baton_audit::LogEvent;
use baton_control::AlarmState;
use baton_model::Line;
use serde_json::Value;

use crate::harness::{Plant, Site, block_on, eventually, files_under};

const COPIES: [&str; 3] = ["a", "b", "c"];

/// Waits until a point has a value that satisfies `wanted`.
#[track_caller]
fn wait_until(plant: &Plant, point: &str, wanted: impl Fn(f64) -> bool) -> f64 {
    eventually(|| {
        let output = plant.site.output(&format!("get {point} --json"));
        let answer: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let value = answer["points"][point]["value"].as_f64();
        value.filter(|&value| wanted(value)).ok_or(format!("{point} to change: {answer}"))
    })
}

#[track_caller]
fn wait_for(plant: &Plant, values: &[(&str, f64)]) {
    for &(point, wanted) in values {
        wait_until(plant, point, |value| value == wanted);
    }
}

fn line_of(plant: &Plant) -> Line {
    Line::load(plant.site.path("plant/lines/line-01/line.toml")).unwrap()
}

/// Where the first gateway was told to put an actuator, in each command that it has accepted.
fn positions(plant: &Plant, actuator: &str) -> Vec<f32> {
    let at = line_of(plant).actuator_named(actuator).unwrap().index();
    let position = |event| match event {
        LogEvent::Cycle { values, .. } => Some(values[at]),
        _ => None,
    };
    plant.log("g1").into_iter().filter_map(position).collect()
}

/// Kills the holder, and starts it again once another has the line.
pub fn kill_the_holder(plant: &Plant) {
    let holder = plant.site.wait_for_health("healthy")["holder"].as_str().unwrap().to_owned();
    plant.kill(&[&holder]);
    eventually(|| match plant.site.status()["holder"].as_str() {
        Some(successor) if successor != holder => Ok(()),
        _ => Err(format!("a successor to {holder}")),
    });
    plant.restart(&[&holder]);
    plant.site.wait_for_health("healthy");
}

fn black_out(plant: &Plant) {
    let safe_states =
        || plant.log("g1").iter().filter(|e| matches!(e, LogEvent::SafeState)).count();
    let before = safe_states();
    plant.kill(&COPIES);
    eventually(|| if safe_states() > before { Ok(()) } else { Err("the safe state".into()) });
    plant.restart(&COPIES);
    plant.site.wait_for_health("healthy");
}

/// An alarm's entries in the journal, oldest first, as the copies that run have them.
fn history(plant: &Plant, alarm: &str) -> Vec<AlarmState> {
    let answer = plant.site.json(&format!("records {alarm} --kind alarm"));
    let records = serde_json::from_value::<baton_api::Records>(answer).unwrap().records;
    let now_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    assert!(records.iter().all(|record| record.unix_ms.abs_diff(now_ms) < 3_600_000));
    records.into_iter().rev().map(|record| record.alarm.unwrap().state).collect()
}

#[test]
fn modes_latches_ramps_acknowledgements_and_shelves_survive_a_takeover_and_a_restart() {
    let plant = Plant::start("");
    // Locking the agitator out trips the drumming valve, and cuts off the initiator.
    plant.site.ok("set R01-XV405.TRIP=0 R01-XV405.CMD=1 R01-PIC304.MODE=0 R01-PIC304.MAN=33");
    wait_for(&plant, &[("R01-XV405.STATE", 1.0)]);
    plant.site.ok("set R01-M206.TRIP=1 R01-PAH204.SHELVE=1 R01-TIC201.RAMP=1.2 R01-TIC201.SP=88");
    wait_for(
        &plant,
        &[("R01-XV405.TRIP", 11.0), ("R01-XA206.ACKED", 0.0), ("R01-FIC103.MODE", 0.0)],
    );
    plant.site.ok("set R01-XA405.ACKED=1 R01-M206.TRIP=0 R01-M206.CMD=1");
    wait_for(&plant, &[("R01-M206.STATE", 1.0), ("R01-FIC103.ACTUAL", 0.0)]);
    let settled = positions(&plant, "R01-XV405").len();

    for upset in [kill_the_holder, black_out] {
        upset(&plant);
        let ramp = wait_until(&plant, "R01-TIC201.WSP", |_| true);
        assert!(wait_until(&plant, "R01-TIC201.WSP", |later| later > ramp) < 88.0);
        wait_for(&plant, &[("R01-PIC304.ACTUAL", 0.0), ("R01-FIC103.ACTUAL", 0.0)]);
        wait_for(&plant, &[("R01-XV405.STATE", 5.0), ("R01-XV405.TRIP", 11.0)]);
        wait_for(&plant, &[("R01-XA405.ACKED", 1.0), ("R01-XA206.ACKED", 0.0)]);
        wait_for(&plant, &[("R01-PAH204.SHELVE", 1.0)]);
    }

    for (actuator, position) in [("R01-XV405", 0.0), ("R01-SC103", 0.0), ("R01-PV304", 33.0)] {
        assert!(
            positions(&plant, actuator)[settled..].iter().all(|&p| p == position),
            "{actuator}"
        );
    }
    let story = [AlarmState::Unacknowledged, AlarmState::Acknowledged];
    assert!(history(&plant, "R01-XA405").ends_with(&story));
    // The other trains' valves were open until the safe state closed them.
    wait_for(&plant, &[("R03-XV405.TRIP", 2.0), ("R03-XV405.CMD", 0.0), ("R03-XA405.ACKED", 0.0)]);
    assert_eq!(positions(&plant, "R03-XV405").last(), Some(&0.0));
    plant.assert_audit_is_clean();
}

/// A line whose one gateway has so many alarms, all of them raised.
fn flooded(alarms: usize) -> Plant {
    let site = Site::new();
    let [a, b, c, g1] = [1, 2, 3, 4].map(|host| site.address(host));
    let alarm = |n| format!("{{ name = 'A{n}', when = 'S < 99', text = 'Low' }}");
    let list = (1..=alarms).map(alarm).collect::<Vec<_>>().join(", ");
    let file = format!(
        "name = 'line-01'
        copy = [{{ name = 'a', address = '{a}' }}, {{ name = 'b', address = '{b}' }}, {{ name = 'c', address = '{c}' }}]
        gateway = [{{ name = 'g1', address = '{g1}', simulate = true }}]
        [[unit]]
        name = 'T'
        gateways = ['g1']
        sensors = [{{ name = 'S', span = [0, 100] }}]
        actuators = [{{ name = 'V', safe = 0 }}]
        alarms = [{list}]"
    );
    fs::write(site.path("flood.toml"), file).unwrap();
    site.ok("init plant --from flood.toml");
    let plant = Plant::run(site);
    eventually(|| {
        let answer = plant.site.json("get T-A*.TAKEN");
        let points = answer["points"].as_object().unwrap().values();
        let raised = points.filter(|point| point["value"] == -1.0).count();
        (raised == alarms).then_some(()).ok_or(format!("more alarms than {raised}"))
    });
    plant
}

#[test]
fn after_a_blackout_the_gateways_log_says_which_acknowledgements_stand_among_many_alarms() {
    let (plant, nodes) = (flooded(300), ["g1", "a", "b", "c"]);
    plant.site.ok("set T-A200.ACKED=1 T-A300.ACKED=1");
    wait_for(&plant, &[("T-A200.TAKEN", 0.0), ("T-A300.TAKEN", 0.0)]);
    let cycles = plant.cycles("g1").len();
    eventually(|| (plant.cycles("g1").len() > cycles + 5).then_some(()).ok_or("cycles".into()));
    plant.kill(&nodes);
    // The saved points are alike for both, so only the log can tell them apart.
    for file in files_under(plant.process("g1").log.as_ref().unwrap()) {
        let log = fs::read_to_string(&file).unwrap();
        fs::write(file, log.replace(r#""T-A300":0.0"#, r#""T-A300":-1.0"#)).unwrap();
    }
    plant.restart(&nodes);
    wait_for(&plant, &[("T-A300.ACKED", 0.0), ("T-A200.ACKED", 1.0), ("T-A100.ACKED", 0.0)]);
}

#[test]
fn only_the_loss_of_a_gateway_together_with_the_holder_raises_the_alarm_for_lost_memory() {
    let plant = Plant::start("");
    let alarm = || {
        let seen: Overview = block_on(plant.client("c").get("/v1/overview")).ok()?;
        let raised = seen.system_alarms.into_iter().find(|alarm| alarm.name == "SYS-APPROXIMATE");
        raised.map(|alarm| alarm.text)
    };
    kill_the_holder(&plant);
    let holder = plant.site.wait_for_health("healthy")["holder"].as_str().unwrap().to_owned();
    assert_eq!(alarm(), None);

    plant.kill(&[&holder, "g2"]);
    plant.restart(&[&holder, "g2"]);
    let text = eventually(|| alarm().ok_or("the alarm".to_owned()));
    assert!(text.contains("at g2,") && !text.contains("g1") && !text.contains("g3"), "{text}");
}

#[test]
fn an_order_for_a_gateway_that_is_not_heard_is_refused_and_a_stop_is_saved() {
    let plant = Plant::start("");
    let line = line_of(&plant);
    let motor = &line.motors[0];
    let gateway = &line.gateways[line.actuators[motor.actuator.index()].gateway.index()].name;
    let [command, trip] = [motor.command, motor.trip].map(|id| line.catalog.point(id).name);
    plant.kill(&[gateway]);
    eventually(|| {
        let refusal = plant.site.output(&format!("set {command}=1")).stderr;
        let refusal = String::from_utf8_lossy(&refusal);
        refusal.contains("nothing was changed").then_some(()).ok_or(format!("a refusal: {refusal}"))
    });
    for write in [format!("{command}=0"), format!("{trip}=1"), format!("{trip}=0 {command}=0")] {
        assert!(plant.site.output(&format!("set {write}")).status.success(), "{write}");
    }
}

#[test]
fn a_stop_that_no_majority_can_save_is_carried_out_at_any_copy_and_saved_later() {
    let plant = Plant::start("");
    let line = line_of(&plant);
    let is_ours =
        |it: &&baton_model::Motor| line.actuators[it.actuator.index()].gateway.index() == 0;
    let name = |id| line.catalog.point(id).name;
    let runs = |it: &baton_model::Motor| {
        let last = positions(&plant, &line.actuators[it.actuator.index()].name).pop().unwrap();
        (last >= 50.0) != it.fails_open
    };
    let motors = Vec::from_iter(line.motors.iter().filter(is_ours).filter(|it| runs(it)).take(2));
    assert_eq!(motors.len(), 2);
    plant.kill(&["a", "c"]);
    plant.restart(&["c"]);
    plant.wait_for_command("g1", "b");
    for (motor, copy) in motors.iter().zip(["b", "c"]) {
        let said = block_on(plant.client(copy).write(&[(name(motor.command), 0.0)]))
            .unwrap_err()
            .to_string();
        assert!(
            said.contains("carried out, but is not saved") && !runs(motor),
            "at {copy}: {said}"
        );
    }
    plant.restart(&["a"]);
    for motor in motors.iter() {
        wait_for(&plant, &[(name(motor.command), 0.0)]);
    }
}
