//! Generated plants whose racks are processes.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{SMALL, Site, files_under};

#[test]
fn a_paired_plant_lists_its_machines_and_racks_and_check_warns_only_of_four_copies() {
    let site = Site::new();
    site.ok(
        "init plant --points 12000 --paired --networks 2 --gateways 1 --lines 3 --copies mixed",
    );
    let manifest: Value =
        serde_json::from_slice(&fs::read(site.path("plant/processes.json")).unwrap()).unwrap();
    let processes = manifest["processes"].as_array().unwrap().iter();
    assert!(processes.clone().all(|it| it["addresses"][1].is_string()));
    let second = processes.filter(|it| it["line"] == "line-02");
    assert_eq!(
        Value::from_iter(second.map(|it| json!([it["kind"], it["id"], it["host"]]))),
        json!([
            ["copy", "a", "m2"],
            ["copy", "b", "m3"],
            ["copy", "c", "m1"],
            ["copy", "d", "m2"],
            ["gateway", "g1", "m3"],
            ["gateway", "g1b", "m1"],
            ["device", "g1-rack", null],
        ])
    );
    let report = site.json("check plant");
    let [warning] = &report["warnings"].as_array().unwrap()[..] else { panic!("{report}") };
    assert!(warning.as_str().unwrap().starts_with("line-02: m2 is the `host` of 2 of the 4"));
}

#[test]
fn a_racks_host_gets_a_share_with_its_lines_file_and_no_key() {
    let site = Site::new();
    let hosts = "--hosts 127.0.1.1,127.0.1.2,127.0.1.3 --rack-hosts 127.0.1.9";
    site.ok(&format!("init plant {SMALL} --paired {hosts}"));
    let files = files_under(&site.path("plant/hosts/127.0.1.9"));
    assert!(files.iter().any(|file| file.ends_with("line-01/line.toml")));
    assert!(files.iter().all(|file| file.extension().is_none_or(|it| it != "key")));
    site.ok("check plant");
    site.ok("check plant/hosts/127.0.1.9");
}
