//! What a copy sees without a majority is recorded later, and what it misses then is declared.

use std::process::Command;
use std::thread::sleep;
use std::time::Duration;

use baton_api::{Overview, Quality, RecordQuery};

use crate::harness::{Plant, Site, block_on, eventually};
use crate::one_record::LINE;

#[test]
fn a_survivors_alarm_is_recorded_once_a_majority_is_back_and_awaits_an_operator() {
    let plant = Plant::of_units(LINE);
    plant.kill(&["a", "b"]);
    plant.site.ok("arbiter grant plant --line line-01 --survivor c --yes");
    // An alarm that lasts under 2 s may be missing.
    sleep(Duration::from_secs(5));
    plant.restart(&["a", "b"]);
    plant.site.wait_for_health("healthy");
    eventually(|| {
        let answer = block_on(plant.client("a").records(&RecordQuery::default()));
        let records = answer.map_err(|it| it.to_string())?.records;
        let its = records.iter().filter(|it| it.subject == "SYS-SURVIVOR");
        let changes = Vec::from_iter(its.filter_map(|it| it.text.split(':').next()));
        (changes == ["cleared", "raised"]).then_some(()).ok_or(format!("it, in {records:?}"))
    });
    let seen = block_on(plant.client("a").get::<Overview>("/v1/overview")).unwrap();
    assert!(seen.returned_alarms.iter().any(|it| it.name == "SYS-SURVIVOR"));
}

#[test]
fn a_survivors_alarm_outlasts_its_restart() {
    let plant = Plant::start("");
    plant.kill(&["a", "b"]);
    plant.site.ok("arbiter grant plant --line line-01 --survivor c --yes");
    plant.kill(&["g1"]);
    let file = plant.site.path("plant/lines/line-01/c/changes/unsaved-alarms");
    eventually(|| {
        let has_it = std::fs::read_to_string(&file).is_ok_and(|it| it.contains("SYS-GATEWAY-g1"));
        has_it.then_some(()).ok_or("the alarm on the survivor's disk".into())
    });
    let died_ms = now_ms();
    plant.kill(&["c"]);
    plant.restart(&["g1", "a", "b", "c"]);
    let (prefix, to_ms) = ("SYS-GATEWAY-g1".into(), Some(died_ms));
    let query = RecordQuery { prefix, to_ms, ..RecordQuery::default() };
    eventually(|| {
        let answer = block_on(plant.client("a").records(&query));
        let is_done = answer.is_ok_and(|it| !it.records.is_empty()) && !file.exists();
        is_done.then_some(()).ok_or("its record".into())
    });
}

/// The restart stands for a majority that stays away until the gateways no longer tell of the outage.
#[test]
fn an_outage_that_a_token_ends_is_recorded_once_however_long_the_majority_stays_away() {
    for restarts in [true, false] {
        let plant = Plant::start("");
        plant.site.wait_for_stops_to_be_cleared();
        sleep(Duration::from_secs(2));
        let from_ms = Some(now_ms() - 1_000);
        plant.kill(&["a", "b"]);
        sleep(Duration::from_secs(4));
        let (prefix, to_ms) = ("SYS-STOPPED".into(), Some(now_ms() - 2_000));
        plant.site.ok("arbiter grant plant --line line-01 --survivor c --yes");
        let file = plant.site.path("plant/lines/line-01/c/changes/unsaved-alarms");
        eventually(|| {
            let kept = std::fs::read_to_string(&file).unwrap_or_default();
            kept.contains("Output stopped for").then_some(()).ok_or(kept)
        });
        if restarts {
            plant.kill(&["c", "g1", "g2"]);
            plant.restart(&["c", "g1", "g2"]);
        }
        plant.restart(&["a", "b"]);
        eventually(|| (!file.exists()).then_some(()).ok_or("the survivor's alarms".into()));
        // A leader that would enter it again has had its turn.
        sleep(Duration::from_secs(2));
        let query = RecordQuery { prefix, from_ms, to_ms, ..Default::default() };
        eventually(|| {
            let answer = block_on(plant.client("a").records(&query));
            let records = answer.map_err(|it| it.to_string())?.records;
            let changes = Vec::from_iter(records.iter().filter_map(|it| it.text.split(':').next()));
            (changes == ["raised"]).then_some(()).ok_or(format!("its start, in {records:?}"))
        });
        plant.site.wait_for_row("alarms", &["returned", "SYS-STOPPED"]);
    }
}

fn now_ms() -> i64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}

#[test]
fn a_copy_that_hears_the_others_but_falls_behind_calls_its_records_incomplete() {
    Site::apart(|| {
        let plant = Plant::of_units(LINE);
        let is_incomplete =
            || block_on(plant.client("c").records(&RecordQuery::default())).unwrap().incomplete;
        eventually(|| (!is_incomplete()).then_some(()).ok_or("a whole answer".into()));
        let rules = format!(
            "add table t; add chain t c {{ type filter hook input priority 0; }}; \
             add rule t c ip saddr {} meta l4proto udp drop",
            plant.process("c").address
        );
        assert!(Command::new("nft").arg(rules).status().unwrap().success());
        eventually(|| {
            block_on(plant.client("a").write(&[("T-SP", 70.0)])).map_err(|it| it.to_string())?;
            let read = block_on(plant.client("c").read(&["T-OLD"])).map_err(|it| it.to_string())?;
            (read.points["T-OLD"].quality == Quality::Stale).then_some(()).ok_or("c to lag".into())
        });
        assert!(is_incomplete());
    });
}
