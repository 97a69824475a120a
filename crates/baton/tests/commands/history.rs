//! History, with real processes: what is kept, and that no failure of one machine leaves a hole.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::thread::sleep;
use std::time::{Duration, SystemTime};

use baton_admin::client::{
    CopyClient, Error, History, HistoryRequest, HistorySample, MendRequest, Method, Quality,
};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::harness::{Plant, RECIPE, Running, SMALL, Site, block_on, eventually, id, peer, text};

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
        // The next loss must find this one mended.
        eventually(|| {
            let files = fs::read_dir(&plant.process(&history).data).unwrap().flatten();
            let starts =
                files.filter_map(|it| it.file_name().to_str()?.split('-').next()?.parse().ok());
            starts.min().filter(|&first: &u64| first * 1000 <= from).ok_or("its first file".into())
        });
    }
    let window = from..=after(1) - 1000;
    for copy in ["a", "b", "c"] {
        assert_no_hole(&plant, copy, &window);
    }
    // And each has it on its own disk.
    after(5);
    plant.kill(&["b.history", "c.history"]);
    assert_no_hole(&plant, "a", &window);
    let epochs = ask(&plant.client("a"), "line:epoch", &window).unwrap();
    assert!(epochs.len() > 1, "a takeover is in the history: {epochs:?}");
}

#[test]
fn a_frozen_copy_or_history_leaves_no_hole_and_costs_no_cycle() {
    let plant = Plant::start_at(Site::alone(), "--history");
    let holder = plant.site.status()["holder"].as_str().unwrap().to_owned();
    let standby = if holder == "a" { "b" } else { "a" };
    let from = after(2);
    plant.assert_no_cycle_is_lost(|| {
        for process in [standby, &format!("{holder}.history")] {
            plant.supervisor.pause(&id(process)).unwrap();
            let until = after(4) - 1000;
            plant.supervisor.resume(&id(process)).unwrap();
            for copy in [standby, &holder] {
                assert_no_hole(&plant, copy, &(from..=until));
            }
        }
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
        Err(Error::Refused { status, detail }) => format!("{status} {detail}"),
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
    plant.kill(&["a.history"]);
    assert!(refusal("/v1/history", json!({})).contains("ask another copy"));
}

#[test]
fn a_full_disk_drops_the_oldest_and_says_so() {
    let plant = plant_with(Site::new(), "", "disk_mib = 1");
    let from = after(2);
    eventually(|| {
        let status = plant.site.ok("status");
        let says = |row: &str| {
            row.contains("a,b,c: its history adapter says that its disk is full")
                && row.contains("drops the oldest")
        };
        if status.lines().any(says) { Ok(()) } else { Err(status) }
    });
    let until = after(8) - 1000;
    plant.kill(&["b.history", "c.history"]);
    let samples = ask(&plant.client("a"), SENSOR, &(from..=until)).unwrap();
    assert!(samples[0].0 > from && samples.last().unwrap().0 == until, "{samples:?}");
    let files = fs::read_dir(&plant.process("a.history").data).unwrap().flatten();
    assert!(
        files.filter_map(|file| file.metadata().ok()).map(|it| it.len()).sum::<u64>() <= 1 << 20
    );
}

fn start_victoria_metrics(site: &Site) -> Running {
    let mut server = peer("victoria-metrics");
    server.arg(format!("-httpListenAddr={}:8428", site.address(9)));
    server.arg(format!("-storageDataPath={}", site.path("victoria").display()));
    site.background(server.args(["-dedup.minScrapeInterval=1s", "-memory.allowedBytes=300MB"]))
}

/// What the server has of one series, by time.
fn exported(site: &Site, selector: &str) -> BTreeMap<u64, f64> {
    let url = format!("http://{}:8428/api/v1/export", site.address(9));
    let curl = peer("curl")
        .args(["-s", "--noproxy", "*", &url, "-d", &format!("match[]={selector}")])
        .output();
    let rows = text(curl.unwrap().stdout);
    let samples = rows.lines().flat_map(|row| {
        let row: Value = serde_json::from_str(row).unwrap();
        let [times, values] =
            ["timestamps", "values"].map(|key| row[key].as_array().unwrap().clone());
        times
            .into_iter()
            .zip(values)
            .map(|(ms, value)| (ms.as_u64().unwrap(), value.as_f64().unwrap()))
    });
    samples.collect()
}

#[test]
fn victoria_metrics_gets_every_change_though_it_is_killed_and_the_holder_dies_meanwhile() {
    let site = Site::new();
    let mut server = start_victoria_metrics(&site);
    let export = format!("export = 'http://{}:8428'", site.address(9));
    let plant = plant_with(site, SMALL, &export);
    let (site, holder) = (&plant.site, plant.site.status()["holder"].as_str().unwrap().to_owned());
    let from = after(2);
    let has_mark = || exported(site, "baton_history_exported").values().any(|&mark| mark > 0.0);
    eventually(|| has_mark().then_some(()).ok_or("a mark".into()));

    // It loses what it has just acknowledged.
    server.stop(Signal::SIGKILL);
    eventually(|| {
        let status = site.ok("status");
        if status.contains("cannot export") { Ok(()) } else { Err(status) }
    });
    site.ok(&format!("set {RECIPE}=61.5"));
    plant.kill(&[&holder, &format!("{holder}.history")]);
    let window = from..=after(5) - 1000;
    let _server = start_victoria_metrics(site);

    let survivor = plant.client(if holder == "a" { "b" } else { "a" });
    for point in [SENSOR, RECIPE] {
        let kept = ask(&survivor, point, &window).unwrap();
        assert!(kept.iter().any(|sample| sample.1 != kept[0].1), "{point} has changed");
        eventually(|| {
            let theirs = exported(site, &format!("baton_point{{line='line-01',point='{point}'}}"));
            let in_force = |ms| theirs.range(..=ms).next_back().map(|(_, &value)| value);
            // Two copies can sample a sensor a scan apart, so its values are compared loosely.
            let is_there = |&(ms, value, _): &HistorySample| {
                in_force(ms).zip(value).is_some_and(|(theirs, ours)| (theirs - ours).abs() < 1.0)
            };
            let times: Vec<_> = theirs.range(window.clone()).map(|(&ms, _)| ms).collect();
            let is_dense =
                times.len() * 3 > kept.len() * 2 && times.is_sorted_by(|a, b| b - a <= 4000);
            let is_whole = kept.iter().all(is_there) && (point != SENSOR || is_dense);
            is_whole.then_some(()).ok_or(format!("{kept:?} in {theirs:?}"))
        });
    }
    let qualities = exported(site, &format!("baton_point_quality{{point='{SENSOR}'}}"));
    assert!(qualities.values().any(|&quality| quality == 0.0));
}
