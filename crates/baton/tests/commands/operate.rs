//! The commands of a shift: `status`, `get`, `set`, `watch`, `act` and `handover`.

use baton_audit::LogEvent;
use serde_json::Value;

use crate::harness::{Plant, RECIPE, Site, block_on, eventually, id, text};

#[test]
fn a_batch_is_saved_and_read_back_by_pattern_on_the_chosen_line_only() {
    let plant = Plant::start("--lines 2");
    let site = &plant.site;
    site.fails(&format!("get {RECIPE}"), "choose a line with --line");
    site.fails(&format!("get {RECIPE} --line 3"), "the plant has line-01, line-02");

    let written = site.json("set --line 2 R01-RCP001=11.25 R02-RCP001=22.5");
    let read = |line| site.json(&format!("get --line {line} R0?-RCP001"))["points"].clone();
    let points = eventually(|| {
        Some(read("line-02")).filter(|p| p[RECIPE]["value"] == 11.25).ok_or("the write".into())
    });
    assert_eq!(points.as_object().unwrap().len(), 9);
    assert_eq!(points["R02-RCP001"]["value"], 22.5);
    assert_eq!(points[RECIPE]["version"], written["versions"][RECIPE]);
    assert_ne!(read("1")[RECIPE]["value"], 11.25);
    let (points, actuators, counts_of_alarms) = (12_000, 400, 30);
    assert_eq!(
        site.ok("get --line 1 *").lines().count(),
        1 + points + actuators + counts_of_alarms
    );
}

#[test]
fn commands_find_a_live_copy_whichever_is_frozen() {
    let plant = Plant::start("");
    let watch = plant.site.spawn(&format!("watch {RECIPE} --json"));
    watch.wait_for(RECIPE);
    for (copy, value) in [("a", 10.5), ("b", 20.5), ("c", 30.5)] {
        plant.supervisor.pause(&id(copy)).unwrap();
        plant.site.ok(&format!("set {RECIPE}={value}"));
        watch.wait_for(&format!(r#""value":{value}"#));
        assert!(plant.site.ok("status").contains("no answer"));
        plant.supervisor.resume(&id(copy)).unwrap();
        plant.site.wait_for_health("healthy");
    }
    let changes: Vec<Value> = watch.printed().lines().flat_map(serde_json::from_str).collect();
    assert!(changes.len() >= 4 && changes.is_sorted_by_key(|change| change["version"].as_str()));
    assert_eq!(plant.site.value(RECIPE), 30.5);
}

#[test]
fn without_a_majority_a_write_fails_and_status_names_the_way_out() {
    let plant = Plant::start("");
    plant.kill(&["a", "b"]);
    let refused = plant.site.output(&format!("set {RECIPE}=1"));
    assert_eq!(refused.status.code(), Some(1), "{refused:?}");
    // Which of the two is true depends on whether c had noticed the loss by then.
    let said = text(refused.stderr);
    let is_in_doubt = said.contains("may or may not");
    assert!(is_in_doubt || said.contains("nothing was changed"), "{said}");
    plant.site.wait_for_health("no_output");
    let status = plant.site.ok("status");
    assert!(status.contains("NO OUTPUT") && status.contains("arbiter"), "{status}");

    plant.restart(&["a", "b"]);
    plant.site.wait_for_health("healthy");
    assert!(is_in_doubt || plant.site.value(RECIPE) != 1.0, "{said}");
    plant.kill(&["a", "b", "c"]);
    plant.site.fails("status", "baton up");
}

#[test]
fn an_action_repeated_after_a_handover_runs_once() {
    let plant = Plant::start("");
    let dose = "act R01-DP401 80 --duration-ms 300 --id batch-7.dose";
    assert_eq!(plant.site.json(dose)["state"], "done");
    plant.site.ok("handover");
    assert_eq!(plant.site.json(dose)["state"], "done");
    plant.site.fails(&dose.replace("80", "90"), "batch-7.dose");
    plant.site.fails(&dose.replace("R01-DP401", "NOTHING"), "NOTHING");

    let log = [plant.log("g1"), plant.log("g2")].concat();
    let actions: Vec<_> = log.iter().filter(|e| matches!(e, LogEvent::Action { .. })).collect();
    assert!(
        matches!(actions[..], [LogEvent::Action { value: 80.0, duration_ms: 300, .. }]),
        "{actions:?}"
    );
    plant.assert_audit_is_clean();
}

#[test]
fn a_handover_moves_the_line_to_each_copy_in_turn_and_never_to_a_dead_one() {
    let plant = Plant::start("");
    for to in ["b", "c", "a", "a"] {
        assert_eq!(plant.site.json(&format!("handover --to {to}"))["holder"], to);
        plant.wait_for_command("g1", to);
        plant.wait_for_command("g2", to);
    }
    plant.site.fails("handover --to z", "its copies are a, b, c");
    plant.kill(&["b"]);
    plant.site.fails("handover --to b", "baton status");
    plant.wait_for_command("g1", "a");
    assert_eq!(block_on(plant.client("a").status()).unwrap().holder.unwrap(), "a");
    plant.assert_audit_is_clean();
}

#[test]
fn completions_know_the_commands_and_their_flags() {
    let script = Site::new().ok("completions bash");
    assert!(script.contains("handover") && script.contains("--survivor"));
}
