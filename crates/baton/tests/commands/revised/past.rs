//! No revision changes what is told of the past.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use baton_api::{Record, RecordKind, RecordQuery};
use serde_json::Value;

use super::{APPLY, Skid};
use crate::harness::{Plant, Site, block_on, eventually, id, text};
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

/// Whether the journal's `count` entries are as they were, after a revision of these words.
fn keeps_its_words(plant: &Plant, count: usize) -> bool {
    let before = journal(plant, "a", count);
    plant.site.apply_with(&[("Too much", "It boils")]);
    journal(plant, "a", count) == before
}

#[test]
fn the_oldest_entries_of_alarms_with_long_texts_keep_their_words() {
    let long = format!("Too much{}", "!".repeat(900));
    let alarm = |it| {
        format!(r#"{{ name = "HI{it}", when = "SP > 50", text = "{long}", off_delay_s = 0 }}"#)
    };
    let alarms = Vec::from_iter((0..60).map(alarm)).join(", ");
    let plant = Plant::of_units(&format!("{LINE}alarms = [{alarms}]"));
    journal(&plant, "a", 60);
    plant.site.ok("set T-SP=0");
    let is_kept = keeps_its_words(&plant, 120);
    assert!(is_kept, "they have the new words");
}

/// Leaves copy c to drive without the `others`.
fn lose_the_majority(plant: &Plant, others: &[&str]) {
    for it in others.iter() {
        plant.freeze(it);
    }
    plant.site.ok("arbiter grant plant --line line-01 --survivor c --yes");
}

/// The `others` return only once the survivor has died.
fn lose_the_survivor(plant: &Plant, others: &[&str]) {
    plant.kill(&["c"]);
    for it in others.iter() {
        plant.supervisor.resume(&id(it)).unwrap();
    }
    eventually(|| {
        block_on(plant.client("a").write(&[("T-R001", 1.0)])).map_err(|it| it.to_string())
    });
}

/// A survivor has seen an alarm come and go, and is away.
fn with_an_absent_survivors_alarm() -> Plant {
    let plant = Plant::of_units(&format!("{LINE}{}", ALARM.replace("50", "70")));
    lose_the_majority(&plant, &["a", "b"]);
    for (count, value) in [(1, 80.0), (2, 0.0)] {
        eventually(|| {
            block_on(plant.client("c").write(&[("T-SP", value)])).map_err(|it| it.to_string())
        });
        journal(&plant, "c", count);
    }
    // Its disk has them by the time that it has a later write.
    sleep(Duration::from_secs(1));
    block_on(plant.client("c").write(&[("T-OLD", 1.0)])).unwrap();
    lose_the_survivor(&plant, &["a", "b"]);
    plant
}

#[test]
fn a_survivors_alarms_are_recorded_though_the_majority_has_removed_the_last_alarm() {
    let plant = with_an_absent_survivors_alarm();
    plant.site.apply_with(&[("alarms = ", "# ")]);
    plant.restart(&["c"]);
    plant.site.wait_for_row("records", &["T-OLD"]);
    // They would follow its writes at once.
    sleep(Duration::from_secs(2));
    let all = plant.site.ok("records");
    assert!(all.contains("raised: Too much"), "its changes are dropped");
}

#[test]
fn a_survivors_alarms_are_recorded_as_they_were_though_the_majority_has_renamed_them() {
    let plant = with_an_absent_survivors_alarm();
    plant.site.apply_with(&REWORDED);
    plant.restart(&["c"]);
    let kinds = vec![RecordKind::Alarm];
    let query = RecordQuery { prefix: "T-".into(), kinds, ..RecordQuery::default() };
    let told = eventually(|| {
        let answer = block_on(plant.client("a").records(&query)).map_err(|it| it.to_string())?;
        let mut told =
            Vec::from_iter(answer.records.iter().map(|it| format!("{} {}", it.subject, it.text)));
        // The next holder says this if it has driven for a second before the revision.
        told.retain(|it| it != "T-HI cleared: Too much (found so)");
        (!answer.incomplete && told.len() == 2).then_some(told).ok_or(format!("{answer:?}"))
    });
    assert_eq!(told, ["T-HI cleared: Too much", "T-HI raised: Too much"]);
}

/// A copy that has been away makes its record under a later revision.
#[test]
fn the_record_of_a_write_that_gave_way_to_an_initial_value_is_the_same_under_any_file() {
    let (site, others) = (Site::new(), ["a", "b", "d", "e"]);
    let path = site.path("mix.st");
    let write_program = |members: &str, initial: &str| {
        let program = format!(
            "TYPE Stuff : ({members}); END_TYPE
            PROGRAM Mix VAR_INPUT Feed : Stuff := {initial}; END_VAR
            VAR_OUTPUT Sour : BOOL; END_VAR Sour := Feed = Acid; END_PROGRAM"
        );
        fs::write(&path, program).unwrap();
    };
    write_program("Nothing, Acid", "Nothing");
    let programs = r#"programs = [{ name = "MIX", file = "mix.st" }]"#;
    site.init_units(&["a", "b", "c", "d", "e"], &format!("{LINE}{programs}"));
    let plant = Plant::run(site);
    let revise = |initial| {
        write_program("Nothing, Salt, Acid", initial);
        // It is rightly refused while control still has the lost survivor's value.
        eventually(|| {
            let output = plant.site.output(APPLY);
            let error = String::from_utf8_lossy(&output.stderr).into_owned();
            assert!(output.status.success() || error.contains("can hold Acid"), "{error}");
            output.status.success().then_some(()).ok_or(error)
        });
    };
    lose_the_majority(&plant, &others);
    eventually(|| {
        block_on(plant.client("c").write(&[("T-MIX.Feed", 1.0)])).map_err(|it| it.to_string())
    });
    // The gateway's state would keep that value in use, as an override.
    plant.kill(&["g1"]);
    lose_the_survivor(&plant, &others);
    plant.restart(&["g1"]);
    revise("Nothing");
    plant.kill(&["e"]);
    plant.restart(&["c"]);
    plant.site.wait_for_row("records", &["gave way"]);
    let words = |copy| {
        let query = RecordQuery { prefix: "T-MIX".into(), ..RecordQuery::default() };
        eventually(|| {
            let answer =
                block_on(plant.client(copy).records(&query)).map_err(|it| it.to_string())?;
            answer.records.first().map(|it| it.points.clone()).ok_or("its record".into())
        })
    };
    let before = words("a");
    revise("Acid");
    plant.restart(&["e"]);
    assert_eq!(words("e"), before);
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

fn now_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[test]
fn a_force_ends_on_record_when_it_did_though_its_gateway_has_restarted_since() {
    let plant = Plant::of_units(LINE);
    plant.site.ok("force set T-PUMP 100 --for 10m");
    plant.kill(&["a", "b"]);
    plant.site.ok("arbiter grant plant --line line-01 --survivor c --yes");
    plant.kill(&["c", "g1"]);
    let returned_ms = now_ms();
    plant.restart(&["a", "b", "c", "g1"]);
    let end = &records(&plant, "a", RecordKind::Force, 2)[0];
    assert!(end.unix_ms < returned_ms, "it is dated late");
}

#[test]
fn a_force_ends_on_record_when_it_did_and_not_when_a_majority_is_back() {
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
    // The standing trip was not by the new condition, and the next one is.
    eventually(|| has("an interlock that a revision has changed"));
    has("SP > 75").unwrap_err();
    plant.site.ok("set T-PUMP.TRIP=0 T-PUMP.CMD=1");
    eventually(|| has("SP > 75"));
    has("SP > 70").unwrap();
    assert_eq!(plant.site.json("history T-PUMP.TRIP").get("units"), None);
}

#[test]
fn history_does_not_name_a_trip_by_a_new_interlock_before_control_has_renumbered_it() {
    let motor = r#"{ actuator = "PUMP", interlocks = ["SP > 70"] }"#;
    let units = LINE.replace(r#"{ actuator = "PUMP" }"#, motor);
    let plant = Plant::of_units(&format!("\n[history]{units}"));
    let rows_with = |words: &str| {
        eventually(|| {
            let rows = text(plant.site.output("history T-PUMP.TRIP --csv").stdout);
            if rows.contains(words) { Ok(rows) } else { Err(format!("{words} in {rows}")) }
        })
    };
    plant.site.ok("set T-PUMP.CMD=1");
    plant.site.ok("set T-SP=80");
    rows_with("SP > 70");
    // With no scans, nothing is renumbered.
    plant.kill(&["g1"]);
    let file = fs::read_to_string(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    fs::write(plant.site.path("new.toml"), file.replace("SP > 70", "SP > 75")).unwrap();
    let _applying = plant.site.spawn("apply plant new.toml --yes");
    rows_with(r#","bad""#);
    // Nor does a read, even at copies that have not run the earlier revision in this life.
    for have_restarted in [false, true] {
        if have_restarted {
            plant.kill(&["a", "b", "c"]);
            plant.restart(&["a", "b", "c"]);
        }
        let read = eventually(|| {
            let read = text(plant.site.output("get T-PUMP.TRIP").stdout);
            if read.contains("a revision has changed") { Ok(read) } else { Err(read) }
        });
        assert!(read.contains("stale"), "{read}");
    }
    plant.restart(&["g1"]);
    let rows = rows_with("an interlock that a revision has changed");
    assert!(!rows.contains("SP > 75"), "{rows}");
}
