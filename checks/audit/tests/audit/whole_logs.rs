//! An audit that passes has read every log, on the right clock, to its end.

use std::os::unix::fs::symlink;
use std::time::Duration;

use baton_audit::{Options, Promise, audit_paths};
use serde_json::json;

use crate::files::{audit, cycle, directory, start};

fn driven(gateway: &str, seconds: std::ops::RangeInclusive<u64>) -> String {
    start("one", gateway) + &seconds.map(|second| cycle(second, "a", 1)).collect::<String>()
}

fn event(seconds: u64, kind: &str) -> String {
    let event = json!({"t": seconds * 1_000_000_000, "kind": kind, "epoch": 1, "holder": "a",
        "why": "expired"});
    format!("{event}\n")
}

fn is_within(seconds: u64, files: &[(&str, String)]) -> bool {
    let options = Options { max_gap: Some(Duration::from_secs(seconds)), ..Options::default() };
    audit_paths(&[directory(files)], &options).unwrap().is_clean()
}

#[test]
fn output_that_never_resumes_is_a_gap() {
    let lapsed = driven("g1", 1..=3) + &event(6, "window_closed");
    assert!(!is_within(2, &[("1.jsonl", lapsed.clone())]));
    let gap = audit(directory(&[("1.jsonl", lapsed.clone())])).lines.remove(0).longest_gap.unwrap();
    assert_eq!((gap.length(), gap.resumed), (Duration::from_secs(3), false));
    // A gateway logs nothing more in its safe state, however long that lasts.
    assert!(!is_within(60, &[("1.jsonl", lapsed + &event(7, "safe_state"))]));
}

#[test]
fn a_gateway_whose_log_ends_early_or_has_no_cycle_has_a_gap_while_the_others_go_on() {
    let beside_g1 = |g2| is_within(2, &[("g1/1.jsonl", driven("g1", 1..=9)), ("g2/1.jsonl", g2)]);
    assert!(!beside_g1(driven("g2", 1..=3)));
    assert!(!beside_g1(start("one", "g2")));
    assert!(beside_g1(driven("g2", 1..=8)), "a plant that is stopped in order has none");
}

#[test]
fn a_gap_after_the_end_of_a_recorded_run_is_still_over_the_limit() {
    let run = json!({"run": {"from": 0, "until": 2_000_000_000u64, "copies": ["a"],
        "gateways": ["g1"], "lease_ms": 1500, "action_deadline_ms": 5000, "restarts_count": true}});
    let history = format!("{}\n{run}\n", json!({"line": "one"}));
    let with = |log| is_within(2, &[("history.jsonl", history.clone()), ("log/1.jsonl", log)]);
    assert!(with(driven("g1", 1..=4)));
    assert!(!with(driven("g1", 1..=4) + &cycle(9, "a", 1)));
}

#[test]
fn wall_times_take_no_offset_that_was_measured_for_the_monotonic_clock() {
    let root = directory(&[
        ("east/1.jsonl", start("one", "g1") + &cycle(10, "b", 2)),
        ("west/1.jsonl", start("one", "g2") + &cycle(20, "a", 1)),
        ("west/clock.json", json!({"offset_ns": -15_000_000_000i64}).to_string()),
    ]);
    let by_wall = Options { wall_clock: true, ..Options::default() };
    assert_eq!(audit_paths(&[root], &by_wall).unwrap().broken().next(), Some(Promise::G2));
}

#[test]
fn a_history_on_a_monotonic_clock_is_not_judged_beside_wall_times() {
    let status = json!({"status": [{"copy": "a", "begun": 1, "ended": 2}, "serving"]});
    let root = directory(&[
        ("history.jsonl", format!("{}\n{status}\n", json!({"line": "one"}))),
        ("log/1.jsonl", driven("g1", 1..=2)),
    ]);
    assert!(audit(&root).is_clean());
    let by_wall = Options { wall_clock: true, ..Options::default() };
    let flaws = audit_paths(&[root], &by_wall).unwrap().flaws;
    assert!(flaws.iter().any(|flaw| flaw.contains("not on the wall clock")), "{flaws:?}");
}

#[test]
fn a_linked_log_is_read_once_and_on_the_clock_of_the_place_that_links_to_it() {
    let root = directory(&[
        ("plant/g1/log/1.jsonl", start("one", "g1") + &cycle(10, "b", 2)),
        ("plant/g2/clock.json", json!({"offset_ns": 15_000_000_000u64}).to_string()),
        ("disk/1.jsonl", start("one", "g2") + &cycle(5, "a", 1)),
    ]);
    let path = |relative| root.path().join(relative);
    symlink(path("disk"), path("plant/g2/log")).unwrap();
    symlink(path("plant"), path("plant/g2/loop")).unwrap();
    symlink(path("plant/g1/log/1.jsonl"), path("plant/a-latest.jsonl")).unwrap();
    for paths in [&["plant"][..], &["plant/g1", "plant/g2/log"]] {
        let paths = Vec::from_iter(paths.iter().copied().map(path));
        let report = audit_paths(&paths, &Options::default()).unwrap();
        assert_eq!((report.broken().next(), report.lines[0].commands), (Some(Promise::G2), 2));
    }
}

#[test]
fn a_link_that_leads_nowhere_may_hide_a_log_and_fails_the_audit() {
    let root = directory(&[("g1/1.jsonl", driven("g1", 1..=2))]);
    symlink(root.path().join("not mounted"), root.path().join("g2")).unwrap();
    assert!(audit(&root).flaws.iter().any(|flaw| flaw.contains("g2")));
}

fn flaws_of(files: &[(&str, String)]) -> Vec<String> {
    audit(directory(files)).flaws
}

#[test]
fn a_plant_fails_if_a_gateway_that_it_lists_has_no_log() {
    let process = |kind, id| json!({"line": "one", "kind": kind, "id": id, "address": "::1"});
    let all = [process("copy", "a"), process("gateway", "g1"), process("gateway", "g2")];
    let beside_g1 = |name, text| {
        let list = ("processes.json", json!({"token": "", "processes": all}).to_string());
        flaws_of(&[list, ("g1/log/1.jsonl", driven("g1", 1..=2)), (name, text)])
    };
    assert_eq!(beside_g1("collected/1.jsonl", driven("g2", 1..=2)), [""; 0]);
    for name in ["g2/log/1.jsonl", "g2/node.key"] {
        let [flaw] = &beside_g1(name, String::new())[..] else { panic!("g2 has no log") };
        assert!(flaw.contains("one/g2"), "{flaw}");
    }
}

#[test]
fn a_log_fails_if_it_lacks_a_file_after_its_oldest() {
    let with = |names: [&str; 2]| {
        flaws_of(&[
            (names[0], driven("g1", 1..=1)),
            (names[1], start_with("g1", json!({"t": 2_000_000_000_u64})) + &cycle(2, "a", 1)),
        ])
    };
    assert_eq!(with(["0000000007-T.jsonl.gz", "0000000008-T.jsonl"]), [""; 0]);
    assert!(with(["0000000007-T.jsonl.gz", "0000000009-T.jsonl"])[0].contains("number 8"));
    assert!(with(["0000000007-T.jsonl", "0000000008-T.jsonl.xz"])[0].contains("number 8"));
}

#[test]
fn a_log_that_ends_before_the_others_fails_unless_a_fault_on_record_says_why() {
    let beside_g1 = |g2, fault: &str| {
        let history = format!("{}\n{fault}\n", json!({"line": "one"}));
        let g1 = ("g1/1.jsonl", driven("g1", 1..=9));
        audit(directory(&[g1, ("g2/1.jsonl", g2), ("history.jsonl", history)]))
    };
    assert!(beside_g1(driven("g2", 1..=8), "").is_clean());
    let flaws = beside_g1(driven("g2", 1..=3), "").flaws;
    assert!(flaws[0].contains("g2's log ends at t=3000000000, 6.0 s before"), "{flaws:?}");
    // A later file may be missing.
    assert!(!beside_g1(driven("g2", 1..=3) + &event(4, "window_closed"), "").is_clean());

    let down =
        json!({"from": 3_100_000_000u64, "until": u64::MAX, "slack_ms": 0, "what": {"down": "g2"}});
    let report = beside_g1(driven("g2", 1..=3), &json!({"fault": down}).to_string());
    assert!(report.is_clean() && report.to_string().contains("not judged: one: g2's log ends"));
}

fn start_with(gateway: &str, more: serde_json::Value) -> String {
    let mut record: serde_json::Value = serde_json::from_str(&start("one", gateway)).unwrap();
    record.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    format!("{record}\n")
}

#[test]
fn a_file_that_was_emptied_or_has_lost_its_beginning_fails_the_audit() {
    let first = ("1.jsonl", driven("g1", 1..=2));
    let after_an_empty_file = |bytes: u64| {
        let third = start_with(
            "g1",
            json!({"boot": "third", "follows_bytes": bytes, "t": 3_000_000_000_u64}),
        );
        flaws_of(&[first.clone(), ("2.jsonl", String::new()), ("3.jsonl", third)]).len()
    };
    assert_eq!([0, 40].map(after_an_empty_file), [0, 1]);
    assert_eq!(flaws_of(&[first.clone(), ("2.jsonl", cycle(3, "a", 1))]).len(), 1);
}

#[test]
fn a_pair_whose_last_lease_has_run_out_has_a_gap_with_no_end() {
    let lapsed = ("g1/1.jsonl", driven("g1", 1..=3) + &event(4, "window_closed"));
    let spare = start_with("g1b", json!({"partner_of": "g1"}));
    let restarted =
        driven("g1", 1..=3) + &start_with("g1", json!({"boot": "next", "t": 4_000_000_000_u64}));
    assert!(!is_within(60, &[("g1/1.jsonl", restarted), ("g1b/1.jsonl", spare.clone())]));
    let idle = spare.clone() + &event(4, "window_closed");
    assert!(!is_within(60, &[lapsed.clone(), ("g1b/1.jsonl", idle)]));
    assert!(is_within(60, &[lapsed, ("g1b/1.jsonl", spare + &cycle(5, "a", 1))]));
}

#[test]
fn the_logs_of_a_gateways_two_machines_are_read_in_the_order_of_time() {
    let life = |second: u64, holder, epoch| {
        let wall = format!("2020-01-01T00:00:{second}Z");
        start_with("g1", json!({"boot": holder, "wall": wall})) + &cycle(second, holder, epoch)
    };
    let root = directory(&[("old/1.jsonl", life(10, "a", 1)), ("new/1.jsonl", life(20, "b", 2))]);
    assert_eq!(audit(&root).broken().next(), None);
}
