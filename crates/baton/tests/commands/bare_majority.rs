//! A line that waits for an absent copy says so, and says what ends the wait. It does not wait for one that has long been dead.

use std::time::Duration;

use baton_admin::client::Overview;
use serde_json::json;

use crate::harness::{Plant, RECIPE, block_on, eventually};

fn wait_until_advised(plant: &Plant, copy: usize, advice: &[&str]) {
    eventually(|| {
        let waits = plant.site.status()["copies"][copy]["status"]["waiting"].to_string();
        advice.iter().all(|words| waits.contains(words)).then_some(()).ok_or(waits)
    });
}

#[test]
fn after_a_blackout_a_bare_majority_names_the_absent_copy_and_the_token_that_drives_meanwhile() {
    let plant = Plant::start("");
    plant.kill(&["a", "b", "c", "g1", "g2"]);
    plant.restart(&["a", "b", "g1", "g2"]);
    let grant = "--line line-01 --survivor a";
    wait_until_advised(&plant, 0, &["it needs the points of c", "with an empty one", grant]);
    plant.site.ok(&format!("arbiter grant plant {grant} --yes"));
    plant.restart(&["c"]);
    plant.site.wait_for_health("healthy");
    plant.assert_audit_is_clean();
}

#[test]
fn a_copy_that_cannot_stand_in_names_the_one_that_serves_as_the_survivor() {
    let plant = Plant::start("");
    plant.kill(&["a", "c", "g1", "g2"]);
    plant.restart(&["c", "g1", "g2"]);
    wait_until_advised(&plant, 2, &["it needs the points of a", "--survivor b"]);
}

#[test]
fn a_stand_in_says_that_its_time_runs_out() {
    let plant = Plant::start("");
    plant.kill(&["a", "c"]);
    plant.restart(&["c"]);
    wait_until_advised(&plant, 2, &["it lends its vote for", "the missing copies"]);
}

#[test]
fn a_copy_that_has_long_been_dead_is_named_and_no_restart_waits_for_it() {
    let plant = Plant::start("");
    let out_of_sync = || plant.site.status()["copies"][0]["status"]["log"]["out_of_sync"].clone();
    plant.kill(&["c"]);
    std::thread::sleep(Duration::from_secs(30));
    wait_until_advised(&plant, 0, &["has gone on without c", "needs 2 of a, b"]);
    assert_eq!(out_of_sync(), json!(["c"]));

    plant.site.ok(&format!("set {RECIPE}=1"));
    let all = ["a", "b", "g1", "g2"];
    let outages = [(&["b"][..], None), (&["b"], Some("b")), (&all, None), (&all, Some("a"))];
    for (saved, (nodes, emptied)) in (1..).zip(outages) {
        plant.kill(nodes);
        for it in emptied.iter() {
            std::fs::remove_dir_all(&plant.process(it).data).unwrap();
        }
        plant.restart(nodes);
        eventually(|| {
            let status = plant.site.status();
            let serves = |copy: usize| status["copies"][copy]["status"]["state"] == "serving";
            (serves(0) && serves(1)).then_some(()).ok_or(status.to_string())
        });
        let cycles = plant.cycles("g1").len();
        eventually(|| (plant.cycles("g1").len() > cycles).then_some(()).ok_or("output".into()));
        assert_eq!(plant.site.value(RECIPE), f64::from(saved));
        assert_eq!(plant.site.json(&format!("set {RECIPE}={}", saved + 1))["saved"], true);
    }
    let seen = block_on(plant.client("a").get::<Overview>("/v1/overview")).unwrap();
    assert!(seen.system_alarms.iter().any(|alarm| alarm.name == "SYS-OUT-OF-SYNC"));

    plant.restart(&["c"]);
    plant.site.wait_for_health("healthy");
    assert_eq!(out_of_sync(), json!([]));
    plant.assert_audit_is_clean();
}
