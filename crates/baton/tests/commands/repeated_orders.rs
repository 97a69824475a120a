//! A command that gets no answer goes on to another copy, but gives no order twice.

use std::sync::atomic::{AtomicBool, Ordering};

use baton_audit::LogEvent;

use crate::harness::{Plant, Relayed, block_on, eventually, text};

const COMMAND: &str = "R01-M206.CMD";
const START: &str = "set R01-M206.TRIP=0 R01-M206.CMD=1 --plant relayed";

/// Runs `instead` of passing on the first request that begins with `call`.
fn at_the_first(
    plant: &Plant,
    call: &'static str,
    instead: impl Fn(Relayed) + Send + Sync + 'static,
) {
    let is_first = AtomicBool::new(true);
    plant.relay(move |request| match request.is(call) && is_first.swap(false, Ordering::Relaxed) {
        true => instead(request),
        false => request.pass(),
    });
}

fn lose_the_answer_and_stop_the_motor(plant: &Plant) {
    let other = plant.client("b");
    at_the_first(plant, "POST /v1/write", move |request| {
        request.lose_answer();
        assert!(block_on(other.write(&[(COMMAND, 0.0)])).unwrap().saved);
    });
}

#[test]
fn a_start_whose_answer_is_lost_is_not_given_again_after_somebody_elses_stop() {
    let plant = Plant::start("");
    lose_the_answer_and_stop_the_motor(&plant);
    assert_eq!(plant.site.json(START)["repeat"], true);
    assert_eq!(plant.site.value(COMMAND), 0.0);
}

#[test]
fn a_restored_start_whose_answer_is_lost_is_not_given_again_after_somebody_elses_stop() {
    let plant = Plant::start("");
    plant.site.ok("set R01-M206.TRIP=0 R01-M206.CMD=1");
    plant.site.ok("backup backup.json");
    plant.site.ok(&format!("set {COMMAND}=0"));
    lose_the_answer_and_stop_the_motor(&plant);
    let restore = "restore backup.json --with-modes --plant relayed";
    assert_eq!(plant.site.json(restore)["saved"], true);
    assert_eq!(plant.site.value(COMMAND), 0.0);
}

#[test]
fn a_start_is_saved_once_whether_its_copy_dies_before_or_after_saving_it() {
    let plant = Plant::start("");
    let read = || plant.site.json(&format!("get {COMMAND}"))["points"][COMMAND].clone();
    at_the_first(&plant, "POST /v1/write", drop);
    assert_eq!(plant.site.json(START)["versions"][COMMAND], read()["version"]);

    plant.site.ok(&format!("set {COMMAND}=0"));
    let (other, (saved, first_version)) = (plant.client("b"), std::sync::mpsc::channel());
    at_the_first(&plant, "POST /v1/write", move |request| {
        request.lose_answer();
        let readings = block_on(other.read_confirmed(&[COMMAND])).unwrap();
        saved.send(readings.points[COMMAND].version.clone().unwrap()).unwrap();
    });
    assert_eq!(plant.site.json(START)["versions"][COMMAND], first_version.recv().unwrap());
    assert_eq!(read()["value"], 1.0);
}

#[test]
fn a_command_that_gets_no_verdict_says_so_though_later_copies_say_that_nothing_changed() {
    let (plant, is_first) = (Plant::start(""), AtomicBool::new(true));
    let problem = r#"{"title": "", "status": 503, "detail": "", "effect": "none"}"#;
    plant.relay(move |request| match request.is("POST /v1/write") {
        true if is_first.swap(false, Ordering::Relaxed) => request.lose_answer(),
        true => drop(request.answer(503, problem)),
        false => request.pass(),
    });
    plant.site.fails(START, "may or may not have taken effect");
}

#[test]
fn a_command_says_when_its_stop_is_in_effect_but_not_saved() {
    let plant = Plant::start("");
    let detail = baton_points::Error::HaltedUnsaved.to_string();
    let problem =
        serde_json::json!({"title": "", "status": 503, "detail": detail, "effect": "stops"})
            .to_string();
    plant.relay(move |request| match request.is("POST /v1/write") {
        true => drop(request.answer(503, &problem)),
        false => request.pass(),
    });
    plant.site.fails(&format!("set {COMMAND}=0 --plant relayed"), "its stops are in effect");
}

#[test]
fn a_request_that_a_proxy_delivers_after_its_command_gave_up_changes_nothing() {
    let (plant, (hold, held)) = (Plant::start(""), std::sync::mpsc::channel());
    plant.site.ok(&format!("set {COMMAND}=0"));
    let holder = plant.site.status()["holder"].clone();
    plant.relay(move |request| match request.is("GET") {
        true => request.pass(),
        false => hold.send(request).unwrap(),
    });
    let commands =
        [START, "act R01-DP401 80 --duration-ms 100 --plant relayed", "handover --plant relayed"];
    let running = commands.map(|command| plant.site.spawn(command));
    let (mut calls, mut first) =
        (vec!["POST /v1/write", "PUT /v1/actions", "POST /v1/handover"], Vec::new());
    while !calls.is_empty() {
        let request = held.recv().unwrap();
        if calls.extract_if(.., |call| request.is(call)).count() > 0 {
            first.push(request);
        }
    }
    first.iter().for_each(Relayed::await_hang_up);
    drop(running);

    first.iter().for_each(Relayed::lose_answer);
    assert_eq!(plant.site.value(COMMAND), 0.0);
    assert_eq!(plant.site.status()["holder"], holder);
    let mut log = [plant.log("g1"), plant.log("g2")].into_iter().flatten();
    assert!(!log.any(|event| matches!(event, LogEvent::Action { .. })));
}

#[test]
fn a_used_id_is_called_a_repeat_though_the_first_request_was_turned_away() {
    let plant = Plant::start("");
    let dose = "act R01-DP401 80 --duration-ms 100 --id batch-1 --wait";
    eventually(|| {
        Some(plant.site.json(dose)).filter(|it| it["state"] == "done").ok_or("done".into())
    });
    let relayed = format!("{dose} --plant relayed");
    for status in [429, 503] {
        let problem =
            format!(r#"{{"title": "", "status": {status}, "detail": "", "effect": "none"}}"#);
        at_the_first(&plant, "PUT", move |request| drop(request.answer(status, &problem)));
        assert_eq!(plant.site.json(&relayed)["repeat"], true, "after a {status}");
    }

    at_the_first(&plant, "PUT", drop);
    let said = text(plant.site.output(&relayed).stderr);
    assert!(said.contains("cannot tell whether batch-1 had been used before"), "{said}");
}
