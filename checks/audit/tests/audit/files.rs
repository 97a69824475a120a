//! Records on disk.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use baton_audit::{FileError, Options, Promise, Report, audit_paths};
use flate2::Compression;
use flate2::write::GzEncoder;
use serde_json::json;
use tempfile::TempDir;

pub fn start(line: &str, gateway: &str) -> String {
    let start = json!({"t": 0, "wall": "2030-01-01T00:00:00Z", "kind": "start", "line": line,
        "gateway": gateway, "boot": 7, "actuators": ["valve"]});
    format!("{start}\n")
}

pub fn cycle(seconds: u64, holder: &str, epoch: u64) -> String {
    let cycle = json!({"t": seconds * 1_000_000_000, "wall": format!("2030-01-01T00:00:{seconds:02}.0Z"),
        "kind": "cycle", "epoch": epoch, "holder": holder, "cycle": seconds, "input_age_ms": 2,
        "values": [50]});
    format!("{cycle}\n")
}

pub fn directory(files: &[(&str, String)]) -> TempDir {
    let root = TempDir::new().unwrap();
    for (name, text) in files {
        let path = root.path().join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let file = fs::File::create(path).unwrap();
        let mut file: Box<dyn Write> = match name.ends_with(".gz") {
            true => Box::new(GzEncoder::new(file, Compression::fast())),
            false => Box::new(file),
        };
        file.write_all(text.as_bytes()).unwrap();
    }
    root
}

pub fn audit(path: impl AsRef<Path>) -> Report {
    audit_paths(&[path], &Options::default()).unwrap()
}

#[test]
fn a_breach_is_found_across_a_compressed_file_and_a_plain_one() {
    let report = audit(directory(&[
        ("g1/1.jsonl.gz", start("one", "g1") + &cycle(1, "b", 2)),
        ("g1/2.jsonl", start("one", "g1") + &cycle(2, "a", 1)),
    ]));
    assert_eq!(report.broken().next(), Some(Promise::G1));
}

#[test]
fn lines_are_judged_apart() {
    let report = audit(directory(&[
        ("one/g1/1.jsonl", start("one", "g1") + &cycle(1, "b", 2)),
        ("two/g1/1.jsonl", start("two", "g1") + &cycle(2, "a", 1)),
    ]));
    assert!(report.is_clean() && report.lines.len() == 2, "{report}");
}

#[test]
fn a_file_that_is_being_compressed_is_read_once() {
    let log = start("one", "g1") + &cycle(1, "a", 1);
    let report = audit(directory(&[("1.jsonl", log.clone()), ("1.jsonl.gz", log)]));
    assert_eq!(report.lines[0].commands, 1);
}

#[test]
fn a_file_that_was_collected_unfinished_does_not_hide_its_compressed_whole() {
    let early = start("one", "g1") + &cycle(1, "b", 2);
    let whole = early.clone() + &cycle(2, "a", 1);
    let report = audit(directory(&[("1.jsonl", early), ("1.jsonl.gz", whole)]));
    assert_eq!(report.broken().next(), Some(Promise::G1));
}

#[test]
fn a_log_that_names_no_line_fails_beside_others() {
    let (g1, g2) = (start("one", "g1") + &cycle(1, "b", 2), cycle(2, "a", 1));
    let root = directory(&[("g1/1.jsonl", g1), ("g2/1.jsonl", g2)]);
    assert!(audit(root.path().join("g2")).is_clean() && !audit(&root).is_clean());
}

#[test]
fn each_directory_that_is_named_must_have_records() {
    let log = start("one", "g1") + &cycle(1, "a", 1);
    let root = directory(&[("g1/1.jsonl", log), ("g2/notes", String::new())]);
    let is_clean = |names: [&str; 2]| {
        audit_paths(&names.map(|it| root.path().join(it)), &Options::default()).unwrap().is_clean()
    };
    assert!(is_clean(["g1", "g1"]) && !is_clean(["g1", "g2"]));
}

#[test]
fn half_a_record_is_forgiven_only_at_the_end_of_a_file() {
    let torn = start("one", "g1") + &cycle(1, "a", 1) + r#"{"t": 2000000000, "ki"#;
    let report = audit(directory(&[("1.jsonl", torn.clone())]));
    assert!(report.is_clean() && report.torn_files == 1, "{report}");
    let report = audit(directory(&[("1.jsonl", torn + "\n" + &cycle(3, "a", 1))]));
    assert!(!report.is_clean() && report.flaws[0].contains("record 3"), "{report}");
}

#[test]
fn a_log_fails_if_a_file_has_lost_its_end_and_that_life_goes_on_in_the_next() {
    let first = start("one", "g1") + &cycle(1, "a", 1);
    let start_at = |seconds: u64| {
        start("one", "g1").replace(r#""t":0"#, &format!(r#""t":{seconds}000000000"#))
    };
    let is_whole = |middle: &str, fields: &str| {
        let last = start_at(4).replace(r#""boot":7"#, fields) + &cycle(4, "a", 1);
        let files = [("1.jsonl", first.clone()), ("2.jsonl", middle.into()), ("3.jsonl", last)];
        audit(directory(&files)).flaws.is_empty()
    };
    let short = start_at(2) + &cycle(2, "a", 1);
    let whole = short.clone() + &cycle(3, "a", 1);
    let counted = r#""boot":7,"follows":3"#;
    assert!(is_whole(&whole, counted) && !is_whole(&short, counted));
    for damaged in ["", &whole[..whole.len() - 9]] {
        assert!(!is_whole(damaged, r#""boot":7"#), "{damaged}");
        assert!(is_whole(damaged, r#""boot":8"#), "{damaged}");
    }
}

#[test]
fn nothing_to_read_is_an_error_and_nothing_driven_a_failure() {
    let nothing = audit_paths(&[directory(&[])], &Options::default());
    assert!(matches!(nothing, Err(FileError::NothingFound)));
    assert!(!audit(directory(&[("1.jsonl", start("one", "g1"))])).is_clean());
    assert!(!audit(directory(&[("1.jsonl", "hello\n".into())])).is_clean());
}

#[test]
fn a_hosts_stated_offset_is_applied_before_times_are_compared() {
    let with_clock = |clock: serde_json::Value| {
        audit(directory(&[
            ("east/g1/1.jsonl", start("one", "g1") + &cycle(20, "a", 1)),
            ("west/g2/1.jsonl", start("one", "g2") + &cycle(10, "b", 2)),
            ("west/clock.json", clock.to_string()),
        ]))
    };
    assert!(with_clock(json!({"offset_ns": 11_000_000_000u64})).is_clean());
    assert!(!with_clock(json!({"offset_ns": 9_000_000_000u64})).is_clean());
    assert!(
        with_clock(json!({"offset_ns": 9_000_000_000u64, "error_ns": 1_000_000_000})).is_clean()
    );
}

#[test]
fn after_a_reboot_of_the_host_only_the_wall_clock_orders_the_log() {
    let rebooted = cycle(9, "b", 2).replace("\"t\":9000000000", "\"t\":1");
    let root = directory(&[("1.jsonl", start("one", "g1") + &cycle(5, "a", 1) + &rebooted)]);
    assert!(!audit(&root).is_clean());
    let by_wall = Options { wall_clock: true, ..Options::default() };
    assert!(audit_paths(&[&root], &by_wall).unwrap().is_clean());
}

#[test]
fn a_gap_over_a_stated_limit_fails_without_any_record_of_faults() {
    let root =
        directory(&[("1.jsonl", start("one", "g1") + &cycle(1, "a", 1) + &cycle(4, "b", 2))]);
    let limit =
        |seconds| Options { max_gap: Some(Duration::from_secs(seconds)), ..Options::default() };
    assert!(audit_paths(&[&root], &limit(3)).unwrap().is_clean());
    assert!(!audit_paths(&[&root], &limit(2)).unwrap().is_clean());
}

#[test]
fn a_history_is_judged_with_the_logs_of_its_line() {
    let done = json!({"action": {"call": {"copy": "a", "begun": 1, "ended": 2}, "id": "dose",
        "actuator": "valve", "value": 1, "duration_ms": 1, "answer": "done"}});
    let report = audit(directory(&[
        ("history/one.jsonl.gz", format!("{}\n{done}\n", json!({"line": "one"}))),
        ("log/1.jsonl", start("one", "g1") + &cycle(1, "a", 1)),
    ]));
    assert_eq!(report.broken().collect::<Vec<_>>(), [Promise::G8]);
}
