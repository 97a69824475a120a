//! A write's condition, key and deadline, as a client of the API or of `baton set` meets them.

use std::io::Write as _;
use std::net::TcpStream;
use std::thread;

use baton_admin::client::{CLOCK_HEADER, DEADLINE_HEADER, Error, Write};
use serde_json::{Value, json};

use crate::harness::{Plant, RECIPE, block_on};

const OTHER: &str = "R02-RCP001";

/// The whole answer, with its head.
fn ask(plant: &Plant, copy: &str, call: &str, headers: &str, body: &Value) -> String {
    let (token, body) = (plant.site.manifest().token, body.to_string());
    let head = format!("{headers}authorization: Bearer {token}\r\ncontent-length: {}", body.len());
    let mut stream = TcpStream::connect(plant.socket(copy)).unwrap();
    let request = format!("{call} HTTP/1.1\r\nconnection: close\r\n{head}\r\n\r\n{body}");
    stream.write_all(request.as_bytes()).unwrap();
    std::io::read_to_string(stream).unwrap()
}

/// The header for a deadline that is so far ahead at that copy.
fn deadline(plant: &Plant, copy: &str, ahead_ms: u64) -> String {
    let answer = ask(plant, copy, "POST /v1/read", "", &json!({"points": []}));
    let clock = answer.lines().find_map(|line| line.strip_prefix(&format!("{CLOCK_HEADER}: ")));
    format!("{DEADLINE_HEADER}: {}\r\n", clock.unwrap().parse::<u64>().unwrap() + ahead_ms)
}

#[track_caller]
fn assert_answer(answer: &str, status: u16, words: &str) {
    assert!(
        answer.starts_with(&format!("HTTP/1.1 {status}")) && answer.contains(words),
        "{answer}"
    );
}

fn version(plant: &Plant, point: &str) -> String {
    let reading = &plant.site.json(&format!("get {point}"))["points"][point];
    reading["version"].as_str().unwrap_or("null").into()
}

#[test]
fn a_stale_condition_changes_nothing_in_its_batch_and_names_its_point() {
    let plant = Plant::start("");
    let first = version(&plant, RECIPE);
    plant.site.ok(&format!("set {RECIPE}=1 --if {RECIPE}={first}"));
    let (present, refusal) = (version(&plant, OTHER), format!("{RECIPE} is not at the version"));
    for stale in [first.as_str(), "null", "17"] {
        let set = format!("set {RECIPE}=2 {OTHER}=2 --if {RECIPE}={stale} --if {OTHER}={present}");
        plant.site.fails(&set, &refusal);
    }
    plant.site.fails(&format!("set {OTHER}=2 --if R01-FT101={first}"), "only a written point");
    plant.site.fails(&format!("set {OTHER}=2 --if NOWHERE={first}"), "no point NOWHERE");
    plant.site.fails(&format!("set {OTHER}=2 --if {RECIPE}="), "--if POINT=VERSION");
    assert_eq!([RECIPE, OTHER].map(|point| plant.site.value(point)), [1.0, 50.0]);

    let claim = format!("set {OTHER}=3 --if {OTHER}=null");
    plant.site.ok(&claim);
    plant.site.fails(&claim, "is not at the version");
}

#[test]
fn of_writes_that_name_one_version_at_every_copy_at_once_exactly_one_is_saved() {
    let plant = Plant::start("");
    let mut present = version(&plant, RECIPE);
    for _ in 0..20 {
        let swap = |copy| {
            let write = Write::new(&[(RECIPE, 1.0)]).only_if([(RECIPE, Some(present.as_str()))]);
            match block_on(plant.client(copy).submit(&write)) {
                Err(Error::Refused { status: 412, .. }) => None,
                answer => answer.unwrap().versions.remove(RECIPE),
            }
        };
        let saved: Vec<_> = thread::scope(|scope| {
            let rivals = ["a", "b", "c"].map(|copy| scope.spawn(move || swap(copy)));
            rivals.into_iter().filter_map(|rival| rival.join().unwrap()).collect()
        });
        [present] = saved.try_into().unwrap();
    }
}

#[test]
fn a_key_answers_for_its_own_write_and_token_at_every_copy_and_after_a_restart() {
    let plant = Plant::start("");
    let set = format!("set {RECIPE}=1 --key batch-17");
    let first = plant.site.json(&set)["versions"].clone();
    plant.site.ok(&format!("set {RECIPE}=2"));
    plant.restart(&["a", "b", "c"]);
    plant.site.wait_for_health("healthy");

    let write = Write::new(&[(RECIPE, 1.0)]).with_key("batch-17");
    for copy in ["a", "b", "c"] {
        let answer = block_on(plant.client(copy).submit(&write)).unwrap();
        assert!(answer.repeat && json!(answer.versions) == first, "{answer:?}");
    }
    assert!(plant.site.ok(&set).contains("saved when this key was first given"));
    plant.site.fails(&format!("set {RECIPE}=3 --key batch-17"), "names a different write");
    plant.site.fails(&format!("{set} --if {OTHER}=null"), "names a different write");
    assert_eq!(plant.site.value(RECIPE), 2.0);

    let answer = block_on(plant.client_as("a", "ann --role operator").submit(&write)).unwrap();
    assert!(answer.saved && !answer.repeat, "{answer:?}");
    assert_eq!(plant.site.value(RECIPE), 1.0);
}

#[test]
fn no_change_is_made_under_a_deadline_that_has_passed_or_is_of_another_clock() {
    let plant = Plant::start("");
    let of_last_life = deadline(&plant, "c", 59_000);
    plant.restart(&["c"]);
    let before = plant.site.wait_for_health("healthy");
    let standby = if before["holder"] == "a" { "b" } else { "a" };
    let dose = json!({"actuator": "R01-DP401", "value": 80, "duration_ms": 100});
    let changes = [
        ("POST /v1/write", json!({"points": {RECIPE: 1}})),
        ("PUT /v1/actions/dose-1", dose.clone()),
        ("POST /v1/handover", json!({"to": standby})),
    ];
    for (header, words) in [
        (deadline(&plant, "c", 0), "deadline had passed"),
        (deadline(&plant, "c", 3_600_000), "over 60 s ahead"),
        (deadline(&plant, "a", 30_000), "not of this copy's clock"),
        (of_last_life, "not of this copy's clock"),
    ] {
        for (call, body) in &changes {
            assert_answer(&ask(&plant, "c", call, &header, body), 408, words);
        }
    }
    assert_eq!(plant.site.value(RECIPE), 50.0);
    assert_eq!(plant.site.status()["holder"], before["holder"]);
    let answer = ask(&plant, "c", "PUT /v1/actions/dose-1", &deadline(&plant, "c", 30_000), &dose);
    assert!(answer.starts_with("HTTP/1.1 200") && !answer.contains("repeat"), "{answer}");
}

#[test]
fn a_repeat_gets_the_first_answer_even_after_its_deadline() {
    let plant = Plant::start("");
    let write = |ahead_ms| {
        let headers = format!("Idempotency-Key: k\r\n{}", deadline(&plant, "b", ahead_ms));
        ask(&plant, "b", "POST /v1/write", &headers, &json!({"points": {RECIPE: 1}}))
    };
    assert_answer(&write(30_000), 200, r#""saved":true"#);
    assert_answer(&write(0), 200, r#""repeat":true"#);
}

#[test]
fn a_key_or_deadline_that_cannot_be_read_is_refused_and_so_are_too_many_conditions() {
    let plant = Plant::start("");
    let write = json!({"points": {RECIPE: 1}});
    for (header, words) in [
        (format!("Idempotency-Key: {}", "k".repeat(129)), "1 to 128"),
        ("Idempotency-Key: ".into(), "1 to 128"),
        ("Idempotency-Key: é".into(), "ASCII"),
        ("Idempotency-Key: a\r\nIdempotency-Key: b".into(), "only once"),
        (format!("{DEADLINE_HEADER}: 2s"), "a whole number"),
    ] {
        let answer = ask(&plant, "a", "POST /v1/write", &format!("{header}\r\n"), &write);
        assert_answer(&answer, 400, words);
    }
    let many: Value = (0..5_001).map(|number| (format!("P{number}"), Value::Null)).collect();
    let write = json!({"points": {RECIPE: 1}, "if": many});
    assert_answer(&ask(&plant, "a", "POST /v1/write", "", &write), 422, "5000 conditions");
    assert_eq!(plant.site.value(RECIPE), 50.0);
}

#[test]
fn a_survivor_refuses_conditions_and_makes_a_write_once_for_each_key() {
    let plant = Plant::start("");
    let present = version(&plant, RECIPE);
    plant.kill(&["a", "b"]);
    plant.site.wait_for_health("no_output");
    plant.site.ok("arbiter grant plant --line line-01 --survivor c --yes");
    plant.site.fails(&format!("set {RECIPE}=1 --if {RECIPE}={present}"), "survivor");

    let keyed = format!("set {RECIPE}=2 --key batch-17");
    plant.site.ok(&keyed);
    plant.site.ok(&format!("set {RECIPE}=3"));
    assert_eq!(plant.site.json(&keyed)["repeat"], true);
    plant.site.fails(&format!("set {RECIPE}=4 --key batch-17"), "names a different write");
    let shown = block_on(plant.client("c").read(&[RECIPE])).unwrap().points[RECIPE].latest();
    assert_eq!(shown, Some(3.0));
}
