//! A record has the true time, cause and author, and an answer that is not all says so.

use std::fs;

use baton_api::{Record, RecordKind, RecordQuery, Records};
use serde_json::{Value, json};

use super::COPIES;
use crate::harness::{Plant, block_on, eventually, text};
use crate::one_record::LINE;

const PUMP: &str = r#"{ actuator = "PUMP" }"#;

fn records(plant: &Plant, flags: &str) -> Records {
    serde_json::from_value(plant.site.json(&format!("records {flags}"))).unwrap()
}

/// Oldest first.
fn wait_for(plant: &Plant, flags: &str, count: usize) -> Vec<Record> {
    eventually(|| {
        let found = Vec::from_iter(records(plant, flags).records.into_iter().rev());
        if found.len() == count { Ok(found) } else { Err(format!("{count} records in {found:?}")) }
    })
}

/// A pump runs until `T-SP` is over 70. An alarm watches its trip's effect.
fn pumping() -> Plant {
    let alarm =
        r#"alarms = [{ name = "DRY", when = "PUMP.STATE = 5", text = "Dry", on_delay_s = 0 }]"#;
    let line = LINE.replace(PUMP, r#"{ actuator = "PUMP", interlocks = ["SP > 70"] }"#);
    let plant = Plant::of_units(&format!("{line}{alarm}"));
    run_the_pump(&plant);
    plant
}

fn run_the_pump(plant: &Plant) {
    eventually(|| {
        plant.site.output("set T-PUMP.TRIP=0 T-PUMP.CMD=1");
        (plant.site.value("T-PUMP") == 100.0).then_some(()).ok_or("the pump to run".into())
    });
}

#[test]
fn a_trip_has_one_record_which_comes_before_its_effects_and_keeps_its_cause() {
    let plant = pumping();
    plant.site.ok("set T-SP=80");
    let effect = wait_for(&plant, "T-DRY", 1).remove(0);
    assert_eq!(effect.alarm.as_ref().unwrap().words.as_deref(), Some("tripped"));
    plant.site.ok("acknowledge SYS-TRIP-T-PUMP");
    plant.site.apply_with(&[(r#"["SP > 70"]"#, r#"["OLD > 5", "SP > 70"]"#)]);
    eventually(|| {
        (plant.site.value("T-PUMP.TRIP") == 11.0).then_some(()).ok_or("its new number".into())
    });
    plant.site.wait_for_row("alarms", &["SYS-TRIP-T-PUMP", "has tripped: SP > 70"]);
    plant.site.ok("handover");
    plant.site.ok("set T-PUMP.TRIP=0");
    plant.site.wait_for_row("records T-PUMP.TRIP", &["SP > 70 → none"]);

    let trip = wait_for(&plant, "SYS-TRIP-T-PUMP --kind alarm", 2);
    assert!(trip[0].place() < effect.place(), "{trip:?} after {effect:?}");
    assert_eq!(trip[0].text, "raised: T-PUMP has tripped: SP > 70");
    assert!(trip[1].text.starts_with("cleared"), "{trip:?}");
}

#[test]
fn every_copy_shows_an_alarm_that_a_holder_with_a_full_archive_has_seen() {
    let story = super::Story { plant: pumping(), versions: [].into(), raised: 0, seen: Vec::new() };
    let plant = &story.plant;
    let holder = plant.site.wait_for_health("healthy")["holder"].as_str().unwrap().to_owned();
    let absent = COPIES.into_iter().find(|copy| *copy != holder).unwrap();
    story.fill_archive(&holder);
    plant.site.ok("set T-SP=80");
    plant.kill(&[absent]);
    plant.restart(&[absent]);
    for copy in COPIES {
        eventually(|| {
            let alarms = block_on(plant.client(copy).get::<Value>("/v1/alarms"))
                .map_err(|it| it.to_string())?;
            (alarms["journal"][0]["name"] == "T-DRY").then_some(()).ok_or(alarms.to_string())
        });
    }
}

#[test]
fn a_revision_is_on_the_record_of_the_token_that_applied_it() {
    let plant = Plant::of_units(LINE);
    let added = plant.site.json("token add eve --role engineer");
    let file = fs::read_to_string(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    fs::write(plant.site.path("new.toml"), file.replace("[0, 9]", "[0, 8]")).unwrap();
    let mut apply = plant.site.command("apply plant new.toml --yes --author mallory");
    assert!(apply.env("BATON_TOKEN", added["token"].as_str().unwrap()).status().unwrap().success());
    let revision = wait_for(&plant, "--who eve", 1).remove(0);
    assert_eq!((revision.kind, &*revision.subject), (RecordKind::Revision, "revision 2"));
    assert!(revision.text.ends_with("(author: mallory)"), "{revision:?}");
    assert_eq!(records(&plant, "--who mallory").records, []);
}

#[test]
fn a_heartbeat_pushes_out_no_operators_write_and_a_short_answer_says_so() {
    let plant = Plant::of_units(LINE);
    let scada = plant.client_as("a", "scada --role operator");
    for beat in 1..850 {
        block_on(scada.write(&[("T-R001", f64::from(beat % 2))])).unwrap();
        if beat == 250 {
            block_on(scada.write(&[("T-SP", 33.0)])).unwrap();
            let dose = json!({ "actuator": "T-DOSE", "value": 80, "duration_ms": 100 });
            block_on(scada.act("x1", &serde_json::from_value(dose).unwrap())).unwrap();
        }
    }
    assert_eq!(wait_for(&plant, "T-SP", 1)[0].points["T-SP"].value, 33.0);
    assert_eq!(wait_for(&plant, "T-DOSE", 1)[0].kind, RecordKind::Action);

    let shift = records(&plant, "T-R001 --since 8h");
    assert!(shift.records.len() >= 200 && !shift.truncated && shift.bulk_from_ms.is_none());
    let count = shift.records.len();
    for (limit, is_cut) in [(count - 1, true), (count, false)] {
        let query =
            RecordQuery { prefix: "T-R001".into(), limit: Some(limit), ..RecordQuery::default() };
        assert_eq!(block_on(scada.records(&query)).unwrap().truncated, is_cut, "{limit}");
    }
    let warnings = text(plant.site.output("records T-R001 --bulk").stderr);
    assert!(
        warnings.contains("only the newest 50") && warnings.contains("have been dropped"),
        "{warnings}"
    );
}

#[test]
fn an_alarm_that_takes_the_place_of_a_trips_record_gives_its_cause() {
    let alarm =
        r#"alarms = [{ name = "OFF", when = "PUMP.TRIP > 1", text = "No pump", on_delay_s = 0 }]"#;
    let line = LINE.replace(PUMP, r#"{ actuator = "PUMP", interlocks = ["SP > 70"] }"#);
    let plant = Plant::of_units(&format!("{line}{alarm}"));
    run_the_pump(&plant);
    plant.site.ok("set T-SP=80");
    plant.site.wait_for_row("records T-OFF", &["raised: No pump (", "SP > 70"]);
}
