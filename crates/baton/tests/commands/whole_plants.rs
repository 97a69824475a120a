//! A plant as one job: a template, lines that come and go, a backup of them all, and the plan of an edit.

use std::fs;
use std::path::PathBuf;

use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::harness::{Running, SMALL, Site, copy_tree, eventually, files_under};

const TANK: &str = include_str!("../../../../examples/tanks/tank.toml");

/// Writes `list.toml`, with a line `tN` for each number, and its template.
fn write_list(site: &Site, lines: &[u8], defaults: &str) {
    let line = |n: &u8| format!("[[line]]\nname = 't{n}'\nnet = '{}'\n", site.address(*n));
    let list = format!(
        "template = 'tank.toml'\n[defaults]\n{defaults}\n{}",
        String::from_iter(lines.iter().map(line))
    );
    fs::write(site.path("list.toml"), list).unwrap();
    fs::write(site.path("tank.toml"), TANK.replace("${net}.", "${net}")).unwrap();
}

const USUAL: &str = "setpoint = 60\nhottest = 110";

fn up(site: &Site, lines: &[u8]) -> Running {
    write_list(site, lines, USUAL);
    let up = site.spawn("up --from list.toml");
    up.wait_for("Under control");
    up
}

fn log(dir: PathBuf) -> Vec<Value> {
    let files =
        files_under(&dir).into_iter().filter(|it| it.extension().is_some_and(|it| it == "jsonl"));
    let text = String::from_iter(files.map(|it| fs::read_to_string(it).unwrap()));
    text.lines().flat_map(serde_json::from_str).collect()
}

#[test]
fn a_running_up_starts_an_added_line_and_stops_a_removed_one_safe_and_touches_no_other() {
    let site = Site::new();
    let mut up = up(&site, &[1, 2]);
    let first = site.node_pids();
    let token = |flags| {
        site.json(&format!("token add {flags} --role viewer"))["token"].as_str().unwrap().to_owned()
    };
    let tokens = [token("everywhere"), token("local --line t2")];

    write_list(&site, &[1, 2, 3], USUAL);
    assert_eq!(site.json("line add list.toml")["added"], json!(["t3"]));
    assert_eq!(site.json("line add list.toml")["added"], json!([]));
    assert!(site.ok("status --wait 1m").contains("3 lines: 3 healthy"));
    let reads = |token| {
        site.command("get --line t3 T1-TEMP")
            .env("BATON_TOKEN", token)
            .output()
            .unwrap()
            .status
            .success()
    };
    assert_eq!(tokens.map(reads), [true, false]);

    site.fails("line remove t1", "nothing was removed");
    site.ok("line remove t1 --yes");
    let events = log(site.path("plant/removed/t1.1/lines/t1/g1/log"));
    let last = events.iter().rfind(|it| it["kind"] == "cycle" || it["kind"] == "safe_state");
    assert_eq!(last.unwrap()["kind"], "safe_state");
    assert!(
        site.ok("status").contains("2 lines: 2 healthy")
            && site.manifest().console.contains(&site.address(21))
    );
    site.ok("check");
    assert_eq!(site.json("line add list.toml")["added"], json!(["t1"]));
    site.ok("status --wait 1m");
    site.ok("audit plant");

    fs::write(site.path("plant/processes.json"), "{").unwrap();
    up.wait_for("every process goes on");
    let pids = site.node_pids();
    assert_eq!((pids.len(), pids.iter().filter(|it| first.contains(it)).count()), (12, 4));
    assert!(up.stop(Signal::SIGINT).success());
    assert_eq!(site.node_pids(), [""; 0]);
}

#[test]
fn a_generated_plant_gains_its_next_line_with_tls_while_the_arbiters_key_is_elsewhere() {
    let site = Site::new();
    let up = site.spawn(&format!("up {SMALL} {} --tls", site.base()));
    up.wait_for("Under control");
    fs::remove_dir_all(site.path("plant/arbiter")).unwrap();
    site.ok("line add");
    assert!(site.ok("status --wait 1m").contains("2 lines: 2 healthy"));
    let arbiter = |line| {
        let keys = fs::read_to_string(site.path(&format!("plant/lines/{line}/public-keys.toml")));
        keys.unwrap().lines().find(|it| it.starts_with("arbiter")).unwrap().to_owned()
    };
    assert_eq!(arbiter("line-02"), arbiter("line-01"));
}

#[test]
fn a_line_that_cannot_be_added_or_removed_changes_nothing() {
    let site = Site::new();
    write_list(&site, &[1], USUAL);
    site.ok("init plant --from list.toml");
    let before = (site.manifest(), files_under(&site.path("plant")));
    site.fails("line add", "name the new line's file");
    site.fails("line remove t1 --yes", "only line");
    site.fails("line remove .. --yes", "there is no line");
    write_list(&site, &[1], "setpoint = 61\nhottest = 110");
    site.fails("line add list.toml", "another t1");
    let list = fs::read_to_string(site.path("list.toml")).unwrap();
    fs::write(site.path("list.toml"), list.replace("'t1'", "'twin'")).unwrap();
    site.fails("line add list.toml", "t1 and twin both use");
    site.fails("up --from list.toml", "baton line add");
    assert_eq!((site.manifest(), files_under(&site.path("plant"))), before);
}

#[test]
fn a_line_is_added_to_hosts_whose_shares_are_running() {
    let site = Site::new();
    write_list(&site, &[1], USUAL);
    site.ok("init plant --from list.toml --shares");
    let hosts = [11, 12, 13, 14].map(|host| site.address(host));
    let copy =
        |host: &String| copy_tree(&site.path(&format!("plant/hosts/{host}/.")), &site.path(host));
    let start = |host: &String| format!("up {host} --first-start plant/first-start/{host}");
    hosts.iter().for_each(copy);
    let running = hosts.each_ref().map(|host| site.spawn(&start(host)));
    site.ok("status --wait 1m");

    let text = fs::read_to_string(site.path("plant/lines/t1/line.toml")).unwrap();
    let ports = "lease_port = 7501, points_port = 7502, quiet_port = 7503, address";
    let text = text.replace("\"t1\"", "\"t2\"").replace("address", ports).replacen(
        "address",
        "http_port = 7500, address",
        3,
    );
    fs::write(site.path("second.toml"), text).unwrap();
    site.ok("line add second.toml");
    for (host, up) in hosts.iter().zip(&running) {
        copy(host);
        up.wait_for("waits for its first disk");
        site.ok(&start(host));
    }
    assert!(site.ok("status --wait 1m").contains("2 lines: 2 healthy"));
    site.fails("line remove t2 --yes", "t2 is running");
    drop(running);
    eventually(|| site.node_pids().is_empty().then_some(()).ok_or("all to end".into()));
    site.ok("line remove t2 --yes");
    let left = files_under(&site.path("plant/hosts"));
    assert!(
        left.iter().all(|it| !it.iter().any(|it| it == "t2")
            && !fs::read_to_string(it).unwrap().contains("\"t2\""))
    );
}

#[test]
fn a_whole_plant_is_backed_up_and_one_bad_file_restores_no_line() {
    let site = Site::new();
    let _up = up(&site, &[1, 2]);
    let setpoints = || {
        ["t1", "t2"].map(|it| {
            site.json(&format!("get --line {it} T1-TIC.SP"))["points"]["T1-TIC.SP"]["value"].clone()
        })
    };
    let set = |line, value| site.ok(&format!("set --line {line} T1-TIC.SP={value}"));
    set("t2", 44);
    site.fails("backup all.json", "name a folder");
    assert_eq!(site.json("backup nightly")["lines"][1]["line"], "t2");
    _ = [set("t1", 10), set("t2", 20)];

    let good = fs::read_to_string(site.path("nightly/t2.json")).unwrap();
    fs::write(site.path("nightly/t2.json"), good.replace("44.0", "444.0")).unwrap();
    site.fails("restore nightly", "nothing was restored, because of t2");
    let mut with_a_formula: Value = serde_json::from_str(&good).unwrap();
    with_a_formula["formulas"] = json!([baton_api::Formula::default()]);
    fs::write(site.path("nightly/t2.json"), with_a_formula.to_string()).unwrap();
    site.fails("restore nightly", "no longer fits");
    fs::write(site.path("nightly/t2.json"), good).unwrap();
    site.ok("restore nightly --dry-run");
    assert_eq!(setpoints(), [10.0, 20.0]);
    site.ok("restore nightly");
    assert_eq!(setpoints(), [60.0, 44.0]);

    for copy in site.status()["copies"].as_array().unwrap() {
        crate::harness::send(Signal::SIGKILL, copy["pid"].as_u64().unwrap() as u32);
    }
    site.fails("backup later", "t1 has no new backup");
    assert_eq!(files_under(&site.path("later")), [site.path("later/t2.json")]);
}

#[test]
fn a_dry_run_tells_a_saved_value_from_the_files_and_foresees_a_trip_on_a_running_plant() {
    let site = Site::new();
    let _up = up(&site, &[1, 2]);
    site.ok("set --line t1 T1-TIC.SP=60 T1-PUMP.CMD=1");
    let state =
        || site.json("get --line t1 T1-PUMP.STATE")["points"]["T1-PUMP.STATE"]["value"].clone();
    eventually(|| (state() == 1.0).then_some(()).ok_or("the pump to run".into()));
    let plan = || site.ok("apply plant list.toml --dry-run");
    assert!(plan().contains("t1, t2\nNothing changes"));

    write_list(&site, &[1, 2], "setpoint = 65\nhottest = 10");
    let (t1, t2) = eventually(|| {
        let text = plan();
        let parts = text.split_once("\nt2\n").filter(|(t1, _)| t1.contains("T1-PUMP: 100% -> 0%"));
        parts.map(|(t1, t2)| (t1.to_owned(), t2.to_owned())).ok_or(text.clone())
    });
    assert!(
        t1.contains("T1-TIC.SP: stays 60, although the file says 65") && !t1.contains("T1-HEATER"),
        "{t1}"
    );
    assert!(
        t2.contains("60 becomes the file's 65")
            && t2.contains("T1-HEATER")
            && !t2.contains("100% -> 0%"),
        "{t2}"
    );
    assert_eq!(state(), 1.0);
}

#[test]
fn simulated_racks_stay_listed_when_adapters_are_provided_and_an_added_line_has_its_own() {
    let site = Site::new();
    site.ok(&format!("init plant {SMALL} {} --paired", site.base()));
    _ = ["adapters", "line add"].map(|command| site.ok(command));
    assert_eq!(["line-01", "line-02"].map(|line| site.manifest().devices(line).count()), [2, 2]);
}
