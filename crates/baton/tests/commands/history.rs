//! History, with real processes: what is kept, and that no failure of one machine leaves a hole.

use std::fs;
use std::ops::RangeInclusive;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use baton_api::client::{CopyClient, Error, Method};
use baton_api::{History, HistoryRequest, HistorySample, MendRequest, Quality};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::harness::{Plant, RECIPE, Remote, SMALL, Site, block_on, eventually, files_under, id};
use crate::members::Newcomers;

/// A sensor that is never still.
const SENSOR: &str = "R01-FT101";

/// The whole second that has just begun, in milliseconds, after a wait of so many more.
fn after(seconds: u64) -> u64 {
    sleep(Duration::from_secs(seconds));
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() * 1000
}

fn ask(
    copy: &CopyClient,
    point: &str,
    window: &RangeInclusive<u64>,
) -> Result<Vec<HistorySample>, Error> {
    let (from_ms, to_ms) = window.clone().into_inner();
    let request = HistoryRequest { points: vec![point.into()], from_ms, to_ms, max_samples: None };
    let mut answer: History = block_on(copy.call(Method::POST, "/v1/history", &request))?;
    Ok(answer.points.remove(point).unwrap())
}

/// It is asked only until it answers: the first answer must be whole.
#[track_caller]
fn assert_no_hole(plant: &Plant, copy: &str, window: &RangeInclusive<u64>) {
    let samples =
        eventually(|| ask(&plant.client(copy), SENSOR, window).map_err(|it| it.to_string()));
    let good =
        samples.iter().filter(|(_, value, quality)| value.is_some() && *quality == Quality::Good);
    let seconds: Vec<_> = good.map(|sample| sample.0).collect();
    assert_eq!(seconds, window.clone().step_by(1000).collect::<Vec<_>>(), "at {copy}");
    assert!(samples.iter().any(|sample| sample.1 != samples[0].1), "the sensor moves");
}

fn plant_with(site: Site, flags: &str, settings: &str) -> Plant {
    site.ok(&format!("init plant --history {flags} {}", site.base()));
    let file = site.path("plant/lines/line-01/line.toml");
    let line =
        fs::read_to_string(&file).unwrap().replace("[history]", &format!("[history]\n{settings}"));
    fs::write(file, line).unwrap();
    Plant::run(site)
}

#[test]
fn a_plain_up_keeps_history_that_any_copy_gives_and_that_outlives_a_stop() {
    let site = Site::new();
    let command = format!("up {SMALL} {}", site.base());
    let mut up = site.spawn(&command);
    up.wait_for("Under control");
    let from = after(2);
    for value in [12.345_678_9, 70.0] {
        site.ok(&format!("set {RECIPE}={value}"));
        after(2);
    }
    let window = from..=after(1) - 1000;
    assert!(up.stop(Signal::SIGINT).success());

    let up = site.spawn(&command);
    up.wait_for("Under control");
    let manifest = site.manifest();
    assert_eq!(manifest.adapters().count(), 3);
    for copy in manifest.copies("line-01") {
        let copy = CopyClient::new(copy, &manifest.token);
        let written =
            ask(&copy, RECIPE, &window).unwrap().into_iter().map(|sample| sample.1.unwrap());
        assert!(written.collect::<Vec<_>>().ends_with(&[12.345_678_9, 70.0]));
        assert_eq!(
            ask(&copy, SENSOR, &window).unwrap().len(),
            window.clone().step_by(1000).count()
        );
    }
}

#[test]
fn losing_each_machine_in_turn_with_its_disk_leaves_no_hole_at_any_copy() {
    let plant = Plant::start("--history");
    let from = after(2);
    for copy in ["a", "b", "c"] {
        let history = format!("{copy}.history");
        plant.kill(&[copy, &history]);
        fs::remove_dir_all(&plant.process(&history).data).unwrap();
        let until = after(4) - 1000;
        plant.restart(&[copy, &history]);
        plant.site.wait_for_health("healthy");
        assert_no_hole(&plant, copy, &(from..=until));
    }
    let window = from..=after(1) - 1000;
    for copy in ["a", "b", "c"] {
        assert_no_hole(&plant, copy, &window);
    }
    let epochs = ask(&plant.client("a"), "line:epoch", &window).unwrap();
    assert!(epochs.len() > 1, "a takeover is in the history: {epochs:?}");
}

#[test]
fn a_healthy_line_has_its_past_at_a_new_history_and_one_that_is_alone_says_what_it_lacks() {
    let plant = Plant::start("--history");
    let window = after(2)..=after(3) - 1000;
    let (from_ms, to_ms) = window.clone().into_inner();
    let request = HistoryRequest { points: vec![SENSOR.into()], from_ms, to_ms, max_samples: None };
    let answer = || -> History {
        let call = || block_on(plant.client("a").call(Method::POST, "/v1/history", &request));
        eventually(|| call().map_err(|it| it.to_string()))
    };
    let lose_disk = || {
        plant.kill(&["a", "a.history"]);
        fs::remove_dir_all(&plant.process("a.history").data).unwrap();
        plant.restart(&["a", "a.history"]);
    };
    lose_disk();
    plant.site.wait_for_health("healthy");
    plant.kill(&["b.history", "c.history"]);
    assert_no_hole(&plant, "a", &window);
    assert!(!answer().incomplete);
    lose_disk();
    assert!(answer().incomplete);
    eventually(|| {
        let output = plant.site.output(&format!("history {SENSOR}"));
        let words = String::from_utf8_lossy(&output.stderr).into_owned();
        if words.contains("this is incomplete") { Ok(()) } else { Err(words) }
    });
}

#[test]
fn a_history_trusts_the_authority_of_a_copy_that_came_later() {
    let Remote { hosts: [_first, dead, _third], site } = Remote::start("--history");
    drop(dead);
    site.wait_for_health("degraded");
    let (old, new) = (site.address(2), site.address(4));
    let command = site.spawn(&format!("replace plant {old} {new} --yes --isolated"));
    command.wait_for("Waiting for these to be started");
    let newcomers = site.manifest().process(&id("b")).unwrap().authority.clone().unwrap();
    let file = format!("plant/hosts/{}/adapters/line-01.a.history/adapter.json", site.address(1));
    let credentials: Value = serde_json::from_slice(&fs::read(site.path(&file)).unwrap()).unwrap();
    assert!(credentials["authority"].as_str().unwrap().contains(&newcomers));
}

#[test]
fn revisions_that_replace_every_copy_keep_the_past() {
    let plant = Plant::start("--history");
    let window = after(2)..=after(3) - 1000;
    let mut file = fs::read_to_string(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    let mut newcomers = Newcomers::of(&plant);
    for (old, new, host) in [("a", "d", 20), ("b", "e", 21), ("c", "f", 22)] {
        let (from, to) = (plant.process(old).address, plant.site.address(host));
        file = file.replace(&format!("name = \"{old}\""), &format!("name = \"{new}\""));
        file = file.replace(&format!("\"{from}\""), &format!("\"{to}\""));
        fs::write(plant.site.path("new.toml"), &file).unwrap();
        newcomers.run("apply plant new.toml --yes");
    }
    plant.site.wait_for_health("healthy");
    let manifest = plant.site.manifest();
    let last = CopyClient::new(manifest.process(&id("f")).unwrap(), &manifest.token);
    let samples = eventually(|| ask(&last, SENSOR, &window).map_err(|it| it.to_string()));
    assert!(samples.iter().map(|it| it.0).eq(window.step_by(1000)), "{samples:?}");
}

#[test]
fn a_frozen_copy_or_history_leaves_no_hole_and_costs_no_cycle() {
    let plant = Plant::start_at(Site::alone(), "--history");
    let holder = plant.site.status()["holder"].as_str().unwrap().to_owned();
    let standby = if holder == "a" { "b" } else { "a" };
    let from = after(2);
    let freeze = |process: &str| {
        plant.supervisor.pause(&id(process)).unwrap();
        let until = after(4) - 1000;
        plant.supervisor.resume(&id(process)).unwrap();
        for copy in [standby, &holder] {
            assert_no_hole(&plant, copy, &(from..=until));
        }
    };
    plant.assert_undisturbed_by(|| {
        freeze(&format!("{holder}.history"));
        let catalog = block_on(plant.client(&holder).catalog()).unwrap();
        let points: Vec<_> = catalog.points.into_iter().map(|point| point.name).collect();
        let all = HistoryRequest { points, from_ms: 0, to_ms: u64::MAX, max_samples: None };
        let answer: History =
            block_on(plant.client(&holder).call(Method::POST, "/v1/history", &all)).unwrap();
        assert!(
            all.points.iter().all(|point| !answer.points[point].is_empty()),
            "every point is kept"
        );
    });
    freeze(standby);
}

/// Applies the line's file with one piece of its text replaced.
fn revise(plant: &Plant, from: &str, to: &str) {
    let line = fs::read_to_string(plant.site.path("plant/lines/line-01/line.toml")).unwrap();
    assert!(line.contains(from));
    fs::write(plant.site.path("next.toml"), line.replace(from, to)).unwrap();
    plant.site.ok("apply plant next.toml --yes");
}

#[test]
fn a_revision_leaves_no_hole_and_points_keep_their_past_by_name() {
    let plant = Plant::start("--history");
    let from = after(2);
    plant.site.ok("set R01-RCP120=7");
    after(2);
    revise(&plant, r#"name = "RCP{001..120}""#, r#"name = "RCP{000..119}""#);
    plant.site.ok("set R01-RCP000=3");
    let window = from..=after(3) - 1000;
    for copy in ["a", "b", "c"] {
        assert_no_hole(&plant, copy, &window);
        let values = |point| {
            let samples = ask(&plant.client(copy), point, &window).unwrap();
            samples.into_iter().map(|sample| sample.1).collect::<Vec<_>>()
        };
        assert!(values("R01-RCP120").ends_with(&[Some(7.0), None]));
        assert!(values("R01-RCP000").ends_with(&[Some(3.0)]));
        assert_eq!(values("R01-RCP119"), [Some(50.0)]);
        assert_eq!(values("line:revision"), [Some(1.0), Some(2.0)]);
    }
}

#[test]
fn a_forced_value_is_kept_as_forced() {
    let plant = Plant::start("--history");
    let from = after(2);
    plant.site.ok(&format!("force set {SENSOR} 12.5 --for 4s"));
    let window = from..=after(8) - 1000;
    let samples = ask(&plant.client("b"), SENSOR, &window).unwrap();
    let forced = samples.iter().filter(|sample| sample.2 == Quality::Forced);
    assert!((1..=4).contains(&forced.clone().count()), "{samples:?}");
    assert!(forced.clone().all(|sample| sample.1 == Some(12.5)), "{samples:?}");
    assert_eq!(samples.last().unwrap().2, Quality::Good);
}

#[test]
fn a_bad_question_gets_a_clear_answer_and_only_a_history_may_mend() {
    let plant = Plant::start("--history");
    after(2);
    let refusal = |path, body: Value| match block_on(plant.client("a").call::<Value>(
        Method::POST,
        path,
        &body,
    )) {
        Err(Error::Refused { status, detail, .. }) => format!("{status} {detail}"),
        other => panic!("{other:?}"),
    };
    for (body, words) in [
        (
            json!({"points": ["NO-SUCH"], "from_ms": 0, "to_ms": 1}),
            "422 this line has no point NO-SUCH",
        ),
        (json!({"points": [SENSOR], "from_ms": 2, "to_ms": 1}), "422 from_ms is after to_ms"),
        (
            json!({"points": [SENSOR], "from_ms": 0, "to_ms": 1, "max_samples": 0}),
            "422 max_samples",
        ),
        (json!({"points": [SENSOR], "from_ms": 0}), "missing field `to_ms`"),
    ] {
        let refusal = refusal("/v1/history", body);
        assert!(refusal.contains(words), "{refusal}");
    }
    let mend = MendRequest { from: 0, until: 1, known: Vec::new(), points: None };
    assert!(refusal("/v1/history/mend", json!(mend)).starts_with("403"));
    assert!(refusal("/v1/history/feed", json!({})).starts_with("403"));
    plant.kill(&["a.history"]);
    assert!(
        refusal("/v1/history", json!({"points": [], "from_ms": 0, "to_ms": 1}))
            .contains("ask another copy")
    );
    let csv = plant.site.ok("history R01-FIC101.MOD? --since 1h --csv");
    assert!(csv.ends_with("\"R01-FIC101.MODE\",1,\"auto\",\"good\"\n"), "{csv}");
    plant.site.fails("history R01-FT101 --since yesterday", "give an age");
    plant.site.fails("history R01-FT101 --since 1m --until 1h", "later than --until");
}

#[test]
fn at_its_limit_a_history_drops_the_oldest_and_says_so() {
    let plant = plant_with(Site::new(), "", "disk_mib = 1");
    let from = after(2);
    plant.kill(&["b.history", "c.history"]);
    eventually(|| {
        // Each start saves every point afresh, which soon fills it.
        plant.kill(&["a.history"]);
        plant.restart(&["a.history"]);
        sleep(Duration::from_millis(1500));
        let status = plant.site.status().to_string();
        // The first file to go may be one second, fetched from a history that began sooner.
        let has_gone = ask(&plant.client("a"), SENSOR, &(from..=after(0)))
            .is_ok_and(|it| it.first().is_some_and(|it| it.0 > from));
        if status.contains("drops the oldest") && has_gone { Ok(()) } else { Err(status) }
    });
    let until = after(2) - 1000;
    let samples = ask(&plant.client("a"), SENSOR, &(from..=until)).unwrap();
    assert!(samples[0].0 > from && samples.last().unwrap().0 == until, "{samples:?}");
    let files = files_under(&plant.process("a.history").data);
    assert!(files.iter().flat_map(fs::metadata).map(|it| it.len()).sum::<u64>() <= 1 << 20);
}

#[test]
fn histories_that_are_all_killed_keep_their_past_even_if_one_file_is_torn_and_one_is_noise() {
    let (plant, all) = (Plant::start("--history"), ["a.history", "b.history", "c.history"]);
    let window = after(2)..=after(4) - 1000;
    plant.kill(&all);
    let [torn, noise, _] = all.map(|it| files_under(&plant.process(it).data).pop().unwrap());
    let bytes = fs::read(&torn).unwrap();
    fs::write(torn, &bytes[..bytes.len() * 4 / 5]).unwrap();
    fs::write(noise, &bytes[99..]).unwrap();
    plant.restart(&all);
    after(2);
    for copy in ["a", "b", "c"] {
        assert_no_hole(&plant, copy, &window);
    }
}

#[test]
fn what_only_a_copy_in_the_minority_saw_is_in_every_history_after_the_heal() {
    Site::apart(|| {
        let plant = Plant::start("--history");
        let nft = |rules: &str| assert!(Command::new("nft").arg(rules).status().unwrap().success());
        let set = |nodes: &[&str]| {
            Vec::from_iter(nodes.iter().map(|it| plant.process(it).address.to_string())).join(", ")
        };
        let (few, most) = (set(&["a", "g1", "g2"]), set(&["b", "c"]));
        nft("add table t; add chain t c { type filter hook input priority 0; }");
        for (from, to) in [(&few, &most), (&most, &few)] {
            let between = format!("ip saddr {{ {from} }} ip daddr {{ {to} }}");
            nft(&format!("add rule t c {between} meta l4proto udp drop"));
        }
        let from = after(4);
        let live_at = |copy, window: &RangeInclusive<u64>| {
            let mut samples = ask(&plant.client(copy), SENSOR, window).unwrap_or_default();
            samples.retain(|it| it.2 == Quality::Good);
            samples
        };
        let seen = eventually(|| {
            let seen = live_at("a", &(from..=after(0)));
            (seen.len() >= 2).then_some(seen).ok_or("live readings at a".into())
        });
        nft("flush ruleset");
        let window = seen[0].0..=seen[1].0;
        for copy in ["a", "b", "c"] {
            eventually(|| (live_at(copy, &window) == seen[..2]).then_some(()).ok_or(copy.into()));
        }
    });
}

#[test]
fn a_line_without_history_says_so_and_gains_one_by_a_revision() {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} --tls {}", site.base()));
    let up = site.spawn("up");
    up.wait_for("Under control");
    site.fails("history R01-FT101", "add [history] to its file");
    site.ok("init other --history --from plant/lines/line-01/line.toml");
    site.ok("apply plant other/lines/line-01/line.toml --yes");
    site.ok("adapters");
    eventually(|| {
        site.output("history R01-FT101").status.success().then_some(()).ok_or("history".into())
    });
}

#[test]
fn a_trend_opens_with_the_past_drawn_and_zooms_and_exports_it() {
    crate::console::in_a_browser("trends.py", "past", "--history");
}

#[test]
fn every_copy_shows_the_alarm_of_a_history_that_is_down() {
    let plant = Plant::start("--history");
    let shows = |copy| {
        let overview: Value = block_on(plant.client(copy).get("/v1/overview")).unwrap();
        overview["system_alarms"].to_string().contains("SYS-ADAPTER-a.history")
    };
    plant.kill(&["a.history"]);
    eventually(|| shows("a").then_some(()).ok_or("the alarm".into()));
    eventually(|| shows("b").then_some(()).ok_or("the alarm at b".into()));
    plant.site.ok("acknowledge SYS-ADAPTER-a.history");
}

#[test]
fn a_lone_history_with_a_wrong_clock_records_by_the_other_copies() {
    let mut plant = plant_with(Site::new(), SMALL, "");
    plant.kill(&["a.history", "b.history", "c.history"]);
    crate::lasting_records::wrong_clocks::set_clock(&mut plant, "a.history", -5);
    let from = after(0) + 2_000;
    plant.restart(&["a.history"]);
    eventually(|| {
        let samples = ask(&plant.client("a"), SENSOR, &(from..=after(0).max(from)));
        let samples = samples.map_err(|error| error.to_string())?;
        let is_dated = samples.iter().any(|(_, value, _)| value.is_some());
        is_dated.then_some(()).ok_or(format!("a value in {samples:?}"))
    });
}

#[test]
fn a_history_with_a_wrong_clock_and_no_other_copy_records_by_the_gateways() {
    let mut plant = plant_with(Site::new(), SMALL, "");
    plant.kill(&["a.history", "b.history", "c.history", "b", "c"]);
    crate::lasting_records::wrong_clocks::set_clock(&mut plant, "a.history", 5);
    plant.site.wait_for_health("no_output");
    // A copy passes on the others' clocks for 3 s after their last word.
    let from = after(4) + 2_000;
    plant.restart(&["a.history"]);
    let hours_ahead = eventually(|| {
        for hours in [0, 5] {
            let ahead = hours * 3_600_000;
            let window = from + ahead..=after(0).max(from) + ahead;
            let samples = ask(&plant.client("a"), SENSOR, &window).map_err(|it| it.to_string())?;
            if samples.iter().any(|(_, value, _)| value.is_some()) {
                return Ok(hours);
            }
        }
        Err("a value under either time".into())
    });
    baton_known::still_fails("a-lone-history-asks-no-gateway", "by its own clock", || {
        assert_eq!(hours_ahead, 0, "it records by its own clock");
    });
}
