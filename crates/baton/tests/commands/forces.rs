//! `baton force`, on lines that are running.

use std::fs;

use baton_api::ForceRequest;
use baton_api::client::Error;
use serde_json::json;

use crate::harness::{Plant, block_on};

#[test]
fn a_force_is_marked_listed_alarmed_and_recorded_and_outlasts_its_holder_and_a_revision() {
    let plant = Plant::start("");
    let site = &plant.site;
    site.ok("force set R01-FT101 12.5 --for 1h");
    site.ok("force set R01-FV101 80 --for 1h");
    site.ok("force bypass R01-M206.INTERLOCK1 --for 1h");
    site.ok("force set R01-IT206 58 --for 1h");
    let holder = site.status()["holder"].as_str().unwrap().to_owned();
    plant.kill(&[&holder]);
    plant.restart(&[&holder]);
    site.wait_for_health("healthy");
    let unit =
        "[[unit]]\nname = 'A'\ngateways = ['g1']\nactuators = [{ name = 'V', safe = 0 }]\n[[unit]]";
    let file = fs::read_to_string(site.path("plant/lines/line-01/line.toml")).unwrap();
    fs::write(site.path("new.toml"), file.replacen("[[unit]]", unit, 1)).unwrap();
    site.ok("apply plant new.toml --yes");
    site.wait_for_row("records", &["revision 2"]);

    site.wait_for_row("get R01-FIC101.OUT", &["80 %", "forced"]);
    site.wait_for_row("get R01-M206.STATE", &[" 1 ", "forced"]);
    let flow = &site.json("get R01-FT101")["points"]["R01-FT101"];
    assert_eq!((&flow["forced"], &flow["quality"]), (&json!(12.5), &json!("forced")));
    assert!(flow["value"].as_f64() > Some(40.0), "the true flow is {flow}");
    site.wait_for_row("force list", &["R01-M206.INTERLOCK1", "bypassed (IT206 > 55)"]);
    site.wait_for_row("alarms", &["SYS-FORCE-R01-FV101", "forced to 80%"]);
    site.wait_for_row("records --kind force", &["R01-FV101", "forced to 80% for 1h"]);

    site.ok("force release R01-FT101");
    site.wait_for_row("get R01-FT101", &["good"]);
    site.ok("force bypass R01-M206.INTERLOCK1 --for 1s");
    site.wait_for_row("records", &["R01-M206.INTERLOCK1", "ended: its time ran out"]);
    site.wait_for_row("alarms", &["R01-XA206", "The agitator has tripped"]);
    plant.kill(&["g1"]);
    plant.restart(&["g1"]);
    site.wait_for_row("records", &["R01-FV101", "ended: its gateway restarted"]);
    site.wait_for_row("force list", &["Nothing is forced"]);
    plant.assert_audit_is_clean();
}

#[test]
fn a_force_that_is_mistaken_forbidden_or_against_a_lock_out_is_refused_with_its_reason() {
    let plant = Plant::start("");
    let site = &plant.site;
    site.ok("set R01-M206.TRIP=1");
    for (arguments, complaint) in [
        ("set R01-M206 100 --for 1m", "a lock-out"),
        ("set R01-M206 40 --for 1m", "0 or 100"),
        ("set R01-FV101 101 --for 1m", "takes 0 to 100"),
        ("set R01-FV101 50 --for 25h", "from 1 s to 24 h"),
        ("set R01-FIC101.SP 50 --for 1m", "no sensor that control reads"),
        ("bypass R01-M206.INTERLOCK2 --for 1m", "no interlock"),
        ("bypass R01-FT101 --for 1m", "give the value"),
        ("release R01-FT101", "neither forced nor bypassed"),
    ] {
        site.fails(&format!("force {arguments}"), complaint);
    }
    let request = ForceRequest {
        subject: "R01-FV101".into(),
        value: Some(5.0),
        duration_ms: 60_000,
        meant: None,
    };
    let answer = block_on(plant.client_as("a", "ann --role operator").force(&request));
    assert!(matches!(answer, Err(Error::Refused { status: 403, .. })), "{answer:?}");
    assert_eq!(site.json("force list"), json!({"forces": []}));
}
