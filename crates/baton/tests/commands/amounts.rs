//! A batch's amounts and number, by every route, and requests that are repeated after a refusal.

use std::fs;
use std::io::Write as _;
use std::net::TcpStream;

use serde_json::{Value, json};

use crate::harness::{Plant, Site, block_on, eventually};

const UNIT: &str = r#"
[[unit]]
name = "T"
gateways = ["g1"]
points = [{ name = "SP", span = [0, 100] }, { name = "WAIT", span = [0, 1] }, { name = "DOOR", span = [0, 1] }, { name = "N{001..150}", span = [0, 9] }]
actuators = [{ name = "V", safe = 0 }, { name = "M", safe = 0 }]
motors = [{ actuator = "M", interlocks = ["DOOR > 0.5"] }]
phases = [{ name = "P", file = "t.st" }]
[[unit.recipes]]
name = "R"
parameters = [{ name = "Kg", unit = "kg", span = [0, 500], initial = 100 }]
steps = [{ name = "P", with = { Amount = "Kg" } }]
"#;
const PHASE: &str = "PROGRAM P VAR_EXTERNAL WAIT : BOOL; END_VAR VAR_INPUT Amount : REAL; END_VAR
    IF State = Running THEN Done := NOT WAIT; END_IF; END_PROGRAM";

pub fn put_line(site: &Site) {
    let mut text = String::from("name = 'line-01'\n");
    for (host, (kind, name)) in
        (1..).zip([("copy", "a"), ("copy", "b"), ("copy", "c"), ("gateway", "g1")])
    {
        text += &format!("[[{kind}]]\nname = '{name}'\naddress = '{}'\n", site.address(host));
    }
    fs::write(site.path("line.toml"), text + "simulate = true\n" + UNIT).unwrap();
    fs::write(site.path("t.st"), PHASE).unwrap();
}

pub fn plant() -> Plant {
    let site = Site::new();
    put_line(&site);
    site.ok("init plant --from line.toml");
    Plant::run(site)
}

/// Applies an edit of the file, and gives the plan.
pub fn revise(plant: &Plant, from: &str, to: &str) -> String {
    let text = fs::read_to_string(plant.site.path("line.toml")).unwrap();
    assert!(text.contains(from));
    fs::write(plant.site.path("line.toml"), text.replace(from, to)).unwrap();
    plant.site.ok("apply plant line.toml --yes")
}

/// The record of a batch, once that is complete.
pub fn completed(plant: &Plant, number: u32) -> baton_api::BatchRecord {
    eventually(|| match block_on(plant.client("a").batch_record("T", number)) {
        Ok(record) if record.batch.state == "complete" => Ok(record),
        other => Err(format!("{other:?}")),
    })
}

/// The status of a keyed request, which is sent until that is no 503.
pub fn send(plant: &Plant, copy: &str, route: &str, body: &Value, key: &str) -> u16 {
    let (body, token) = (body.to_string(), plant.site.manifest().token);
    eventually(|| {
        let mut stream = TcpStream::connect(plant.socket(copy)).unwrap();
        let head = format!(
            "idempotency-key: {key}\r\nauthorization: Bearer {token}\r\ncontent-length: {}",
            body.len()
        );
        write!(stream, "POST /v1/{route} HTTP/1.1\r\nconnection: close\r\n{head}\r\n\r\n{body}")
            .unwrap();
        let answer = std::io::read_to_string(stream).unwrap();
        match answer[9..12].parse().unwrap() {
            503 => Err(answer),
            status => Ok(status),
        }
    })
}

#[test]
fn a_batch_gets_its_recipes_amount_or_its_own_by_any_route_and_numbers_go_on_after_a_backup() {
    let plant = plant();
    let amount = |number, command| {
        plant.site.ok(command);
        completed(&plant, number).batch.parameters["Kg"]
    };
    assert_eq!(amount(1, "batch start R Kg=310"), 310.0);
    assert_eq!(amount(2, "set T-R.START=2"), 100.0);
    plant.site.ok("set T-R.Kg=250");
    assert_eq!(amount(3, "batch start R"), 250.0);
    assert_eq!(amount(4, "batch start R"), 100.0);
    let plan = revise(&plant, "initial = 100", "initial = 300");
    assert!(plan.contains("100 becomes the file's 300"), "{plan}");
    assert_eq!(amount(5, "set T-R.START=5"), 300.0);
    assert_eq!(amount(6, "batch start R"), 300.0);
    plant.site.ok("backup last.json");

    let site = Site::new();
    put_line(&site);
    fs::copy(plant.site.path("last.json"), site.path("last.json")).unwrap();
    drop(plant);
    site.ok("init plant --from line.toml --backup last.json");
    let plant = Plant::run(site);
    plant.site.ok("batch start R");
    assert_eq!(completed(&plant, 7).batch.parameters["Kg"], 100.0);
}

#[test]
fn a_start_that_leaves_an_amount_out_is_not_taken_for_one_that_gave_another() {
    let plant = plant();
    plant.site.ok("set T-WAIT=1");
    let start = |parameters| json!({"order": "start", "recipe": "R", "parameters": parameters});
    assert_eq!(send(&plant, "a", "batches/T/1", &start(json!({"Kg": 4})), "first"), 200);
    assert_eq!(send(&plant, "b", "batches/T/1", &start(json!({})), "second"), 409);
}

#[test]
fn a_start_leaves_the_next_batchs_amount_to_control_and_can_be_repeated_once_that_is_used_up() {
    let plant = plant();
    plant.site.ok("set T-WAIT=1 T-R.Kg=250 T-R.START=0");
    let start = json!({"order": "start", "recipe": "R", "lot": "L"});
    assert_eq!(send(&plant, "a", "batches/T/1", &start, "first"), 200);
    eventually(|| {
        let readings =
            block_on(plant.client("b").read_confirmed(&["T-R.Kg"])).map_err(|it| it.to_string())?;
        if readings.points["T-R.Kg"].value == Some(100.0) { Ok(()) } else { Err("its use".into()) }
    });
    assert_eq!(send(&plant, "b", "batches/T/1", &start, "first"), 200);
    plant.site.ok("set T-WAIT=0");
    assert_eq!(completed(&plant, 1).batch.parameters["Kg"], 250.0);
}

#[test]
fn the_repeat_of_a_refused_request_changes_nothing_though_it_would_now_be_taken() {
    let plant = plant();
    let requests = [
        ("forces/release", json!({"subject": "T-V"}), 409),
        ("forces", json!({"subject": "T-W", "value": 9, "duration_ms": 600_000}), 422),
        ("shelve", json!({"alarm": "SYS-TRIP-T-M", "duration_ms": 600_000}), 409),
        ("batches/T/1", json!({"order": "abort"}), 409),
        ("write", json!({"points": {"T-SP": 150}}), 422),
    ];
    let send_all = |copy| {
        for (key, (route, body, status)) in requests.iter().enumerate() {
            assert_eq!(send(&plant, copy, route, body, &key.to_string()), *status, "{route}");
        }
    };
    send_all("a");
    revise(&plant, "span = [0, 100]", "span = [0, 200]");
    revise(&plant, "actuators = [", "actuators = [{ name = 'W', safe = 0 }, ");
    for command in
        ["force set T-V 80 --for 1h", "set T-WAIT=1 T-M.CMD=run", "batch start R", "set T-DOOR=1"]
    {
        plant.site.ok(command);
    }
    send_all("a");
    let forces = plant.site.ok("force list");
    assert!(forces.contains("T-V") && !forces.contains("T-W"), "{forces}");
    assert!(plant.site.ok("batch status").contains("running"));
    // A write's key is still free for a corrected body.
    assert_eq!(send(&plant, "b", "write", &json!({"points": {"T-SP": 15}}), "4"), 200);
}

#[test]
fn a_batchs_record_has_no_bypass_that_had_ended_and_owns_up_to_a_write_that_it_cuts_short() {
    let plant = plant();
    plant.site.ok("force bypass T-M.INTERLOCK1 --for 1h");
    revise(&plant, "interlocks = [", "interlocks = ['SP > 99', ");
    for command in ["force release T-M.INTERLOCK2", "set T-WAIT=1", "batch start R"] {
        plant.site.ok(command);
    }
    let points = serde_json::Map::from_iter((1..=150).map(|n| (format!("T-N{n:03}"), json!(5))));
    assert_eq!(send(&plant, "a", "write", &json!({"points": points}), "large"), 200);
    plant.site.ok("set T-WAIT=0");
    eventually(|| {
        let lines = format!("{:?}", completed(&plant, 1).lines);
        assert!(!lines.contains("INTERLOCK"), "{lines}");
        if lines.contains("50 more points") { Ok(()) } else { Err(lines) }
    });
}
