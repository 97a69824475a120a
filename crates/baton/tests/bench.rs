//! `baton bench` and `baton audit` on a real line. No speed is asserted, only that it is measured.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;

use baton_lab::bench::{self, Options};
use baton_lab::faults::Sandbox;
use clap::{Args, FromArgMatches};
use serde_json::Value;

/// Whether the command succeeded, and its report.
fn baton(arguments: &str, dir: &Path) -> (bool, Value) {
    let mut baton = Command::new(env!("CARGO_BIN_EXE_baton"));
    let output = baton.args(arguments.split(' ')).current_dir(dir).output().unwrap();
    let remarks = String::from_utf8_lossy(&output.stderr);
    (output.status.success(), serde_json::from_slice(&output.stdout).expect(&remarks))
}

#[test]
fn a_benchmark_measures_and_audits_one_run_and_a_forged_command_fails_that_audit() {
    let dir = tempfile::tempdir().unwrap();
    let (is_clean, report) = baton(
        "bench --case steady,kill --seconds 5 --rounds 1 --recipe-in-flight --json --dir plant --samples gaps.csv \
         --base-address 127.35.0.0",
        dir.path(),
    );
    assert!(is_clean, "{report:#}");
    for promise in ["G1", "G2", "G4", "G5", "G6", "G7", "Windows"] {
        assert_eq!(report["audit"]["verdicts"][promise]["status"], "held", "{promise}");
    }
    let (steady, kill) = (&report["cases"][0], &report["cases"][1]);
    for figure in ["/input_age_ms/p50", "/writes/saved_ms/p50", "/cost/cores", "/cost/pss_mib"] {
        assert!(steady.pointer(figure).and_then(Value::as_f64) > Some(0.0), "{figure}");
    }
    assert_eq!([&kill["gap_ms"]["count"], &kill["back_to_serving_ms"]["count"]], [1, 1]);
    assert!(kill["recipes"]["saved_ms"]["count"].as_u64() >= Some(1), "{kill:#}");
    assert_eq!(fs::read_to_string(dir.path().join("gaps.csv")).unwrap().lines().count(), 2);

    // The killed holder's first command comes once more, at the very end of a gateway's log.
    assert!(baton("audit plant --json", dir.path()).0);
    let files = fs::read_dir(dir.path().join("plant/lines/line-01/g1/log")).unwrap();
    let log = files.map(|file| file.unwrap().path()).max().unwrap();
    let text = fs::read_to_string(&log).unwrap();
    let stale = text.lines().find(|record| record.contains(r#""kind":"cycle""#)).unwrap();
    writeln!(File::options().append(true).open(log).unwrap(), "{stale}").unwrap();
    let (is_clean, audit) = baton("audit plant --json", dir.path());
    assert!(!is_clean);
    assert_eq!(audit["verdicts"]["G1"]["status"], "broken");
}

#[test]
fn a_line_is_driven_over_modbus_and_scraped_through_a_takeover_and_its_audit_is_clean() {
    let dir = tempfile::tempdir().unwrap();
    let (is_clean, report) = baton(
        "bench --modbus --scrape --case steady,kill --seconds 5 --rounds 1 --points 12000 --json \
         --base-address 127.43.0.0",
        dir.path(),
    );
    assert!(is_clean, "{report:#}");
    for count in ["/modbus/reads", "/modbus/writes", "/scrapes", "/cases/1/gap_ms/count"] {
        assert!(report.pointer(count).and_then(Value::as_u64) > Some(0), "{count}");
    }
}

#[test]
fn a_killed_writer_is_measured_at_its_rack_until_the_line_is_redundant_again() {
    let dir = tempfile::tempdir().unwrap();
    let (is_clean, report) = baton(
        "bench --paired --case writer-kill --rounds 1 --points 12000 --json --base-address 127.44.0.0",
        dir.path(),
    );
    assert!(is_clean, "{report:#}");
    assert_eq!(report["audit"]["verdicts"]["Writers"]["status"], "held");
    let case = &report["cases"][0];
    assert_eq!([&case["gap_ms"]["count"], &case["back_to_redundant_ms"]["count"]], [1, 1]);
    assert_eq!([&case["motor_stops"], &case["watchdog_trips"]], [0, 0]);
}

#[test]
fn a_killed_leader_gives_one_pause_in_writes_and_stays_out_of_the_gap_of_all_failures() {
    let dir = tempfile::tempdir().unwrap();
    let (is_clean, report) = baton(
        "bench --case leader-kill --rounds 1 --points 12000 --json --base-address 127.144.0.0",
        dir.path(),
    );
    assert!(is_clean, "{report:#}");
    assert_eq!(report["cases"][0]["write_pause_ms"]["count"], 1);
    assert!(report["failure_gap_ms"].is_null());
}

#[test]
fn no_case_begins_until_a_paired_line_whose_home_started_late_has_gone_home() {
    let dir = tempfile::tempdir().unwrap();
    let (plant, late) = (dir.path().join("plant"), dir.path().join("a-starts-late"));
    let baton = env!("CARGO_BIN_EXE_baton");
    let script = format!("#!/bin/sh\ncase $2 in */a) sleep 2; esac\nexec '{baton}' \"$@\"\n");
    fs::write(&late, script).unwrap();
    fs::set_permissions(&late, fs::Permissions::from_mode(0o755)).unwrap();
    let flags = "bench --paired --case steady --seconds 1 --points 12000 --base-address 127.45.0.0";
    let flags =
        Options::augment_args(clap::Command::new("bench")).get_matches_from(flags.split(' '));
    let options =
        Options { dir: Some(plant.clone()), ..Options::from_arg_matches(&flags).unwrap() };

    let report = bench::run(&Sandbox::enter(), &options, &late, &|step| {
        if step == "steady" {
            let log = fs::read_to_string(plant.join("output/line-01/a.log")).unwrap();
            assert!(log.contains("holds the line"), "the handover is yet to come:\n{log}");
        }
    });
    assert_eq!(report.unwrap().cases.len(), 1);
}
