//! No revision changes what is told of the past.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use baton_api::{Record, RecordKind, RecordQuery};
use serde_json::Value;

use super::{APPLY, Skid};
use crate::harness::{Plant, block_on, eventually, id, text};
use crate::one_record::LINE;

const ALARM: &str = r#"alarms = [{ name = "HI", when = "SP > 50", text = "Too much", on_delay_s = 0, off_delay_s = 0 }]"#;
const REWORDED: [(&str, &str); 2] =
    [("\"HI\"", "\"TAH\""), ("\"Too much\"", "\"It boils\", priority = \"high\"")];

fn records(plant: &Plant, copy: &str, kind: RecordKind, count: usize) -> Vec<Record> {
    let query = RecordQuery { prefix: "T-".into(), kinds: vec![kind], ..RecordQuery::default() };
    eventually(|| {
        let answer = block_on(plant.client(copy).records(&query)).map_err(|it| it.to_string())?;
        let is_all = !answer.incomplete && answer.records.len() == count;
        is_all.then(|| answer.records.clone()).ok_or(format!("{count} records in {answer:?}"))
    })
}

fn journal(plant: &Plant, copy: &str, count: usize) -> Vec<Value> {
    eventually(|| {
        let answer = block_on(plant.client(copy).get::<Value>("/v1/alarms"));
        let rows = answer.map_err(|it| it.to_string())?["journal"].as_array().unwrap().clone();
        (rows.len() == count).then(|| rows.clone()).ok_or(format!("{count} entries in {rows:?}"))
    })
}

/// The first entry is made as the line starts.
#[test]
fn an_alarms_entries_keep_their_words_at_a_copy_that_was_away_and_in_the_journal() {
    let plant = Plant::of_units(&format!("{LINE}{ALARM}"));
    journal(&plant, "a", 1);
    plant.kill(&["a"]);
    plant.site.ok("set T-SP=0");
    let before = (journal(&plant, "b", 2), records(&plant, "b", RecordKind::Alarm, 2));
    for edit in REWORDED.into_iter().rev() {
        plant.site.apply_with(&[edit]);
        plant.restart(&["a"]);
        for copy in ["a", "b"] {
            assert_eq!(records(&plant, copy, RecordKind::Alarm, 2), before.1);
            assert_eq!(journal(&plant, copy, 2), before.0);
        }
        plant.kill(&["a"]);
    }
}

#[test]
fn a_survivors_alarms_are_recorded_as_they_were_though_the_majority_has_renamed_them() {
    let plant = Plant::of_units(&format!("{LINE}{}", ALARM.replace("50", "70")));
    ["a", "b"].into_iter().for_each(|it| plant.freeze(it));
    plant.site.ok("arbiter grant plant --line line-01 --survivor c --yes");
    for (count, value) in [(1, 80.0), (2, 0.0)] {
        eventually(|| {
            block_on(plant.client("c").write(&[("T-SP", value)])).map_err(|it| it.to_string())
        });
        journal(&plant, "c", count);
    }
    // Its disk has them by the time that it has a later write.
    sleep(Duration::from_secs(1));
    block_on(plant.client("c").write(&[("T-OLD", 1.0)])).unwrap();
    plant.kill(&["c"]);
    ["a", "b"].into_iter().for_each(|it| plant.supervisor.resume(&id(it)).unwrap());
    eventually(|| {
        block_on(plant.client("a").write(&[("T-R001", 1.0)])).map_err(|it| it.to_string())
    });
    plant.site.apply_with(&REWORDED);
    plant.restart(&["c"]);
    let found = records(&plant, "a", RecordKind::Alarm, 2);
    let told = Vec::from_iter(found.iter().map(|it| format!("{} {}", it.subject, it.text)));
    assert_eq!(told, ["T-HI cleared: Too much", "T-HI raised: Too much"]);
}

#[test]
fn a_batchs_record_is_listed_and_unchanged_when_its_unit_has_gone() {
    let skid = Skid::start();
    skid.site().ok("batch start GLUE");
    skid.site().ok("set T-SPARE=1");
    skid.site().ok("batch abort");
    let before = eventually(|| {
        let record = skid.site().json("batch record 1");
        let text = record.to_string();
        let is_whole = record["batch"]["state"] == "aborted" && !text.contains("doubt");
        (is_whole && text.contains("T-SPARE")).then_some(record).ok_or(text)
    });
    let renamed = skid.text("line.toml").replace("\"T\"", "\"K\"").replace("\"T-", "\"K-");
    fs::write(skid.site().path("line.toml"), renamed).unwrap();
    skid.site().ok(APPLY);
    assert!(skid.site().ok("batch list").contains("GLUE"));
    eventually(|| {
        let after = skid.site().json("batch record 1 --unit T");
        (after == before).then_some(()).ok_or(format!("{before}, and not {after}"))
    });
    assert_eq!(skid.site().json("batch status").as_array().unwrap().len(), 1);
}

#[test]
fn a_force_ends_on_record_when_it_did_and_not_when_a_majority_is_back() {
    let now_ms = || UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
    let plant = Plant::of_units(LINE);
    plant.site.ok("force set T-PUMP 100 --for 10m");
    plant.kill(&["a", "b"]);
    let asked_ms = now_ms();
    plant.site.ok("arbiter grant plant --line line-01 --survivor c --yes");
    sleep(Duration::from_secs(2));
    let returned_ms = now_ms();
    plant.restart(&["a", "b"]);
    let end = &records(&plant, "a", RecordKind::Force, 2)[0];
    assert!((asked_ms..returned_ms).contains(&end.unix_ms), "{end:?}, not by {returned_ms}");

    plant.site.wait_for_health("healthy");
    plant.site.ok("force set T-PUMP 100 --for 3s");
    plant.kill(&["a", "b"]);
    sleep(Duration::from_secs(5));
    plant.restart(&["a", "b"]);
    let found = records(&plant, "a", RecordKind::Force, 4);
    assert!(found[0].unix_ms <= found[1].unix_ms + 3_000, "{found:?}");
}

#[test]
fn history_keeps_the_names_that_values_had() {
    let motor = r#"{ actuator = "PUMP", interlocks = ["SP > 70"] }"#;
    let units = LINE.replace(r#"{ actuator = "PUMP" }"#, motor);
    let plant = Plant::of_units(&format!("\n[history]{units}"));
    let has = |words: &str| {
        let output = plant.site.output("history T-PUMP.TRIP --csv");
        let rows = text(output.stdout);
        rows.contains(words).then_some(()).ok_or(format!("{words} in {rows}"))
    };
    plant.site.ok("set T-PUMP.CMD=1");
    plant.site.ok("set T-SP=80");
    eventually(|| has("SP > 70"));
    plant.site.apply_with(&[("SP > 70", "SP > 75")]);
    eventually(|| has("SP > 75"));
    has("SP > 70").unwrap();
    assert_eq!(plant.site.json("history T-PUMP.TRIP").get("units"), None);
}
