//! Every changing route of the OpenAPI document, crossed with a delay, a repeat, a revision, a token and a restart.

use std::io::Write as _;
use std::net::TcpStream;

use baton_api::RecordQuery;
use serde_json::{Value, json};

use crate::batches::{KETTLE, put_kettle};
use crate::harness::{Plant, Site, block_on, eventually, text};

const LINE: &str = r#"
[[unit]]
name = "T"
gateways = ["g1"]
points = [{ name = "SP", span = [0, 100] }, { name = "HOT", span = [0, 9] }]
actuators = [
  { name = "DOSE", safe = 0, actions = true },
  { name = "V1", safe = 0 }, { name = "V2", safe = 0 }, { name = "M1", safe = 0 }, { name = "M2", safe = 0 },
]
motors = [{ actuator = "M1", interlocks = ["HOT > 5"] }, { actuator = "M2", interlocks = ["HOT > 5"] }]
"#;

/// These change nothing that a line keeps or does.
const ONLY_ASK: [&str; 9] = [
    "revisions/next",
    "read",
    "last-known",
    "watch",
    "records",
    "history",
    "history/feed",
    "history/mend",
    "adapters/{kind}",
];
/// What these carry is signed and numbered, so they need no key. Each is given with the place that shows the newest.
const SIGNED: [(&str, &str, &str); 2] =
    [("revisions", "/v1/revisions/running", "newest"), ("tokens", "/v1/tokens", "list")];
const TOKEN: &str = "arbiter/token";
/// It has no record, and its client is meant to repeat it.
const DRAIN: &str = "drain";

/// A route, its body, and a command that then undoes it.
type Case = (&'static str, Value, &'static str);

fn cases() -> [Case; 7] {
    [
        ("handover", json!({"to": "a"}), "handover --to b"),
        ("write", json!({"points": {"T-SP": 10}}), "set T-SP=20"),
        ("actions/{id}", json!({"actuator": "T-DOSE", "value": 9, "duration_ms": 100}), "status"),
        (
            "forces",
            json!({"subject": "T-V1", "value": 9, "duration_ms": 600_000}),
            "force release T-V1",
        ),
        ("forces/release", json!({"subject": "T-V2"}), "force set T-V2 8 --for 1h"),
        ("acknowledge", json!({"alarms": ["SYS-TRIP-T-M1"]}), "shelve SYS-TRIP-T-M1 --for 1s"),
        (
            "shelve",
            json!({"alarm": "SYS-TRIP-T-M2", "duration_ms": 600_000}),
            "shelve SYS-TRIP-T-M2 --for 0s",
        ),
    ]
}

fn cases_of_the_kettle() -> [Case; 3] {
    let formula = json!({"unit": "K1", "recipe": "UF", "name": "A", "amounts": {"Urea": 300}});
    [
        ("formulas", formula, "batch formula remove UF A"),
        ("batches/{unit}/{number}", json!({"order": "hold"}), "batch restart"),
        ("switch", json!({"to": "g1b"}), "switch --to g1"),
    ]
}

fn case_of_a_program() -> [Case; 1] {
    let values = json!({"time_ms": 0, "variables": {"Last": "5"}});
    [("retained", json!({"program": "T-P", "values": values}), "set T-SP=20")]
}

/// The whole answer to a case, from a client of its own.
fn send(plant: &Plant, copy: &str, (token, (route, body, _)): (&str, &Case), more: &str) -> String {
    let method = if route.starts_with("actions") { "PUT" } else { "POST" };
    let path = route.replace("{id}", "one").replace("{unit}/{number}", "K1/1");
    let (body, mut stream) = (body.to_string(), TcpStream::connect(plant.socket(copy)).unwrap());
    let head = format!("{more}authorization: Bearer {token}\r\ncontent-length: {}", body.len());
    let call = format!("{method} /v1/{path} HTTP/1.1\r\nconnection: close\r\nidempotency-key: k");
    stream.write_all(format!("{call}\r\n{head}\r\n\r\n{body}").as_bytes()).unwrap();
    std::io::read_to_string(stream).unwrap()
}

/// Sends it until the answer is no 503, as the guide says.
fn assert_status(plant: &Plant, copy: &str, case: (&str, &Case), more: &str, status: &str) {
    let answer = eventually(|| {
        let answer = send(plant, copy, case, more);
        if answer.starts_with("HTTP/1.1 503") { Err(answer) } else { Ok(answer) }
    });
    assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{}: {answer}", case.1.0);
}

fn assert_one_record(plant: &Plant, nth: impl std::fmt::Display) {
    let query = RecordQuery { who: Some(format!("client{nth}")), ..RecordQuery::default() };
    let records = eventually(|| {
        let found = block_on(plant.client("c").records(&query)).map_err(|it| it.to_string())?;
        Some(found.records).filter(|it| !it.is_empty()).ok_or(format!("the record of case {nth}"))
    });
    assert_eq!(records.len(), 1, "{records:?}");
}

fn insist(site: &Site, command: &str) {
    eventually(|| {
        let output = site.output(command);
        output.status.success().then_some(()).ok_or(format!("{command}: {}", text(output.stderr)))
    });
}

fn get(plant: &Plant, path: &str) -> Value {
    eventually(|| block_on(plant.client("c").get(path)).map_err(|it| it.to_string()))
}

fn assert_is_refused_when_late(plant: &Plant, case: (&str, &Case)) {
    for copy in ["b", "c"] {
        eventually(|| {
            let answer = send(plant, copy, case, "baton-deadline-ms: 1\r\n");
            answer.starts_with("HTTP/1.1 408").then_some(()).ok_or(answer)
        });
    }
}

fn cross(plant: &Plant, cases: &[Case], revision: (&str, &str)) {
    let site = &plant.site;
    let tokens =
        (0..cases.len()).map(|nth| site.ok(&format!("token add client{nth} --role engineer")));
    let tokens = Vec::from_iter(tokens);
    let cases = Vec::from_iter(tokens.iter().map(|it| it.trim()).zip(cases));
    for (nth, &case) in cases.iter().enumerate() {
        assert_is_refused_when_late(plant, case);
        assert_status(plant, "b", case, "", "200");
        assert_one_record(plant, nth);
        insist(site, case.1.2);
    }
    let disturbances: [&dyn Fn(); 4] = [
        &|| {},
        &|| site.apply_with(&[revision]),
        &|| {
            plant.kill(&["a", "b"]);
            site.wait_for_health("no_output");
            site.ok("arbiter grant plant --line line-01 --survivor c --yes");
        },
        &|| {
            plant.kill(&["c"]);
            plant.restart(&["a", "b", "c"]);
            site.wait_for_health("healthy");
        },
    ];
    for disturb in disturbances {
        disturb();
        for &case in &cases {
            // Its 200 would say that the force stands.
            assert_status(plant, "c", case, "", if case.1.0 == "forces" { "409" } else { "200" });
        }
        for nth in 0..cases.len() {
            assert_one_record(plant, nth);
        }
    }
}

#[test]
fn every_change_has_one_effect_and_one_record_whatever_comes_before_its_repeat() {
    let plant = Plant::of_units(LINE);
    let document: Value = block_on(plant.client("a").get("/openapi.json")).unwrap();
    let crossed = cases().into_iter().chain(cases_of_the_kettle()).chain(case_of_a_program());
    let crossed = crossed.map(|it| it.0);
    let known =
        Vec::from_iter(crossed.chain(SIGNED.map(|it| it.0)).chain([TOKEN, DRAIN]).chain(ONLY_ASK));
    for (path, methods) in document["paths"].as_object().unwrap() {
        let only_gets = methods.as_object().unwrap().keys().all(|it| it == "get");
        assert!(only_gets || known.contains(&&path["/v1/".len()..]), "{path} needs a case");
    }
    insist(&plant.site, "set T-M1.CMD=1 T-M2.CMD=1");
    for motor in ["T-M1", "T-M2"] {
        eventually(|| (plant.site.value(motor) == 100.0).then_some(()).ok_or(motor.into()));
    }
    insist(&plant.site, "set T-HOT=9");
    insist(&plant.site, "force set T-V2 7 --for 1h");
    plant.site.wait_for_row("records", &["SYS-TRIP-T-M1"]);
    plant.site.wait_for_row("records", &["SYS-TRIP-T-M2"]);
    cross(&plant, &cases(), ("[0, 100]", "[0, 80]"));
    assert_eq!(plant.site.value("T-SP"), 20.0);
}

#[test]
fn the_repeat_of_a_restore_does_not_put_retained_values_back_again() {
    let site = Site::new();
    let program = "PROGRAM P VAR_EXTERNAL SP : REAL; END_VAR VAR RETAIN Last : REAL; END_VAR
        IF SP > 0.0 THEN Last := SP; SP := 0.0; END_IF; END_PROGRAM";
    std::fs::write(site.path("p.st"), program).unwrap();
    site.init_units(
        &["a", "b", "c"],
        &format!("{LINE}programs = [{{ name = 'P', file = 'p.st' }}]"),
    );
    let plant = Plant::run(site);
    cross(&plant, &case_of_a_program(), ("[0, 100]", "[0, 80]"));
    eventually(|| {
        match get(&plant, "/v1/retained")["programs"]["T-P"]["variables"]["Last"].take() {
            last if last == "20.0" => Ok(()),
            last => Err(format!("20.0, and not {last}")),
        }
    });
}

#[test]
fn two_restores_of_one_program_that_come_at_once_are_both_saved() {
    let site = Site::new();
    let program = "PROGRAM P VAR_EXTERNAL SP : REAL; END_VAR VAR RETAIN Lots, Hours : DINT; END_VAR
        IF Lots < 0 OR Hours < 0 THEN SP := 0.0; END_IF; END_PROGRAM";
    std::fs::write(site.path("p.st"), program).unwrap();
    site.init_units(
        &["a", "b", "c"],
        &format!("{LINE}programs = [{{ name = 'P', file = 'p.st' }}]"),
    );
    let plant = &Plant::run(site);
    for value in ["1", "2", "3", "4", "5"] {
        std::thread::scope(|scope| {
            for (copy, name) in [("a", "Lots"), ("b", "Hours")] {
                let body = json!({"program": "T-P", "values": {"time_ms": 1000, "variables": {name: value}}});
                let key = format!("{name}{value}");
                scope.spawn(move || {
                    assert_eq!(crate::amounts::send(plant, copy, "retained", &body, &key), 200)
                });
            }
        });
        eventually(|| {
            let saved = get(plant, "/v1/retained")["programs"]["T-P"]["variables"].take();
            if saved == json!({"Lots": value, "Hours": value}) {
                Ok(())
            } else {
                Err(saved.to_string())
            }
        });
    }
}

#[test]
fn the_repeat_of_a_batchs_hold_does_not_hold_it_again() {
    let site = Site::new();
    put_kettle(&site);
    site.ok(&format!("init plant --from {KETTLE}"));
    for file in ["phases.st", "kettle.svg"] {
        std::fs::copy(site.path(KETTLE).with_file_name(file), site.path(file)).unwrap();
    }
    let plant = Plant::run(site);
    plant.site.ok("batch start UF");
    let unit =
        "[[unit]]\nname = 'T'\ngateways = ['g1']\npoints = [{ name = 'P', span = [0, 1] }]\n";
    cross(&plant, &cases_of_the_kettle(), ("[[unit]]\n", &format!("{unit}[[unit]]\n")));
}

#[test]
fn a_change_that_takes_no_key_is_not_made_again_by_its_repeat() {
    let plant = Plant::of_units(LINE);
    let site = &plant.site;
    let bearer = site.ok("token add client --role engineer");
    let bearer = bearer.trim();
    site.apply_with(&[("[0, 100]", "[0, 90]")]);
    let old = SIGNED.map(|(route, path, field)| (route, get(&plant, path)[field].clone(), ""));
    site.apply_with(&[("[0, 90]", "[0, 80]")]);
    site.ok("token add other --role viewer");
    let machine = &get(&plant, "/v1/status")["machines"][0]["name"];
    let drain = (DRAIN, json!({"machine": machine, "undo": true}), "");
    assert_is_refused_when_late(&plant, (bearer, &drain));
    let repeat = |of_a_revision| {
        for ((case, (_, path, field)), status) in old.iter().zip(SIGNED).zip([of_a_revision, 200]) {
            let newest = get(&plant, path)[field].clone();
            assert!(case.1.is_object() && case.1 != newest);
            eventually(|| {
                let answer = send(&plant, "c", (bearer, case), "");
                answer.starts_with(&format!("HTTP/1.1 {status}")).then_some(()).ok_or(answer)
            });
            assert_eq!(get(&plant, path)[field], newest);
        }
        assert_status(&plant, "c", (bearer, &drain), "", "200");
    };
    repeat(409);

    plant.kill(&["a", "b"]);
    site.wait_for_health("no_output");
    insist(site, "arbiter request plant --line line-01 --survivor c");
    site.ok("arbiter sign plant request.json --yes");
    let signed: Value =
        serde_json::from_slice(&std::fs::read(site.path("token.json")).unwrap()).unwrap();
    let token = (TOKEN, signed, "");
    for _ in 0..2 {
        assert_status(&plant, "c", (bearer, &token), "", "200");
    }
    repeat(503);

    plant.restart(&["a", "b"]);
    site.wait_for_health("healthy");
    assert_one_record(&plant, "");
    plant.kill(&["c"]);
    plant.restart(&["c"]);
    site.wait_for_health("healthy");
    assert_status(&plant, "c", (bearer, &token), "", "409");
    repeat(409);
    assert_one_record(&plant, "");
}

#[test]
fn the_repeat_of_an_acknowledgement_that_found_nothing_to_do_leaves_a_later_trip_alone() {
    assert_that_a_repeat_leaves_a_later_trip_alone(|_, acknowledge| acknowledge("a"));
}

#[test]
fn a_survivor_keeps_the_key_of_an_acknowledgement_that_found_nothing_to_do() {
    assert_that_a_repeat_leaves_a_later_trip_alone(|plant, acknowledge| {
        plant.kill(&["a", "b"]);
        plant.site.ok("arbiter grant plant --line line-01 --survivor c --yes");
        acknowledge("c");
        plant.kill(&["c"]);
        plant.restart(&["a", "b", "c"]);
        plant.site.wait_for_health("healthy");
    });
}

fn assert_that_a_repeat_leaves_a_later_trip_alone(first: impl Fn(&Plant, &dyn Fn(&str))) {
    let plant = Plant::of_units(LINE);
    let acknowledge = |copy: &str| {
        let client = plant.client(copy);
        eventually(|| {
            block_on(client.acknowledge(&["SYS-TRIP-T-M1"], "k")).map_err(|it| it.to_string())
        })
    };
    first(&plant, &|copy| _ = acknowledge(copy));
    insist(&plant.site, "set T-M1.CMD=1");
    eventually(|| (plant.site.value("T-M1") == 100.0).then_some(()).ok_or("a start".into()));
    insist(&plant.site, "set T-HOT=9");
    plant.site.wait_for_row("records", &["SYS-TRIP-T-M1"]);
    let trip = eventually(|| {
        let mut alarms = acknowledge("b").system_alarms.into_iter();
        alarms.find(|it| it.name == "SYS-TRIP-T-M1").ok_or("the trip".into())
    });
    assert!(!trip.acknowledged);
}
