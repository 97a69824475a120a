//! Draining a machine, and what the status says of one more failure.

use serde_json::{Value, json};

use crate::console::in_a_browser;
use crate::harness::{Plant, RECIPE, block_on, eventually};

fn machine(plant: &Plant, name: &str) -> Value {
    plant.site.json("status")["machines"][name].take()
}

fn work_on(plant: &Plant, name: &str) -> u64 {
    let machine = machine(plant, name);
    ["holders", "leaders", "writers"].iter().map(|it| machine[it].as_u64().unwrap()).sum()
}

#[test]
fn each_machine_in_turn_gives_all_its_work_away_and_no_second_may_follow_meanwhile() {
    let plant = Plant::start("--paired");
    plant.site.fails("drain m4", "the machines are m1, m2, m3");
    for (name, next) in [("m1", "m2"), ("m2", "m3"), ("m3", "m1")] {
        plant.site.wait_for_health("healthy");
        assert!(plant.site.ok(&format!("drain {name}")).contains("may go down"));
        assert_eq!(work_on(&plant, name), 0);
        assert_eq!(plant.site.status()["health"], "degraded");
        plant.site.ok(&format!("set {RECIPE} 7"));
        plant.site.fails(&format!("drain {next} --wait 0s"), &format!("{name} is drained"));
        assert_eq!(machine(&plant, next)["drained"], 0);
        plant.site.ok(&format!("drain {name} --undo"));
    }
    plant.site.wait_for_health("healthy");
    plant.assert_audit_is_clean();
}

#[test]
fn a_drain_waits_for_a_dose_and_no_order_brings_the_work_back() {
    let plant = Plant::start("--paired");
    plant.site.wait_for_health("healthy");
    plant.site.ok("switch --to g1");
    let actuators = block_on(plant.client("a").catalog()).unwrap().actuators;
    let valve = &actuators.iter().find(|it| it.actions).unwrap().name;
    let dose = format!("act {valve} 80 --duration-ms 5000 --id charge");
    plant.site.ok(&dose);
    plant.site.fails("drain m2 --wait 1s", "g1 still has a dose running");
    plant.site.ok("drain m2");
    plant.site.fails("switch --to g1", "g1 is drained");
    plant.site.fails("handover --to b", "b did not take the line");
    plant.kill(&["b", "g1"]);
    assert_eq!(plant.site.json(&dose)["state"], "done");
}

#[test]
fn a_machine_whose_loss_would_stop_something_must_not_go_down() {
    let plant = Plant::start("--paired");
    let await_loss = |name, loss: Value| {
        eventually(|| {
            let found = machine(&plant, name)["loss"].take();
            (found == loss).then_some(()).ok_or(format!("{loss}, and not {found}"))
        })
    };
    plant.site.wait_for_health("healthy");
    await_loss("m2", json!({}));
    plant.kill(&["g1b"]);
    await_loss("m2", json!({"stops_actuators": ["line-01"]}));
    plant.site.fails("drain m2 --wait 0s", "no gateway elsewhere could take over from g1");
    plant.kill(&["c"]);
    await_loss("m1", json!({"stops_line": ["line-01"]}));
    await_loss("m2", json!({"stops_line": ["line-01"]}));
    plant.site.fails("drain m2 --wait 0s", "no majority of copies serves elsewhere");
}

#[test]
fn a_survivor_needs_the_machine_of_every_gateway_that_its_token_covers() {
    let plant = Plant::start("--paired");
    plant.site.wait_for_health("healthy");
    plant.kill(&["b", "c"]);
    plant.site.wait_for_health("no_output");
    plant.site.ok("arbiter grant plant --survivor a --yes");
    for name in ["m2", "m3"] {
        eventually(|| {
            let loss = machine(&plant, name)["loss"].take();
            (loss == json!({"stops_line": ["line-01"]}))
                .then_some(())
                .ok_or(format!("more than {loss}"))
        });
    }
}

#[test]
fn a_writer_with_no_spare_needs_its_own_network() {
    let plant = Plant::start("--paired --networks 2");
    plant.site.wait_for_health("healthy");
    plant.kill(&["g1"]);
    eventually(|| {
        let status = block_on(plant.client("a").get::<Value>("/v1/status")).unwrap();
        let absent = &status["networks"][0]["absent"];
        (*absent == json!(["g1b"])).then_some(()).ok_or(format!("g1b in {absent}"))
    });
}

#[test]
fn the_console_shows_machines_pairs_and_what_one_more_failure_would_stop() {
    in_a_browser("machines.py", "one_more_failure", "--paired --networks 2");
}
