//! The audit passes a plant only if it has read each gateway's log to its end.

use std::fs;
use std::path::PathBuf;

use rustix::fs::{XattrFlags, setxattr};

use crate::harness::{Plant, copy_tree, eventually, files_under, text};

fn newest_file(plant: &Plant) -> PathBuf {
    files_under(plant.process("g1").log.as_ref().unwrap()).pop().unwrap()
}

/// Gives g1's log one more file, and leaves g1 dead.
fn live_once_more(plant: &Plant) {
    let last = newest_file(plant);
    plant.restart(&["g1"]);
    eventually(|| {
        let file = newest_file(plant);
        let is_driven = file != last && fs::read_to_string(file).unwrap().contains(r#""cycle""#);
        is_driven.then_some(()).ok_or("a command in a new file".into())
    });
    plant.kill(&["g1"]);
}

fn plant_without_the_second_file_of_a_log() -> Plant {
    let plant = Plant::start("");
    plant.kill(&["g1"]);
    live_once_more(&plant);
    plant.site.ok("audit plant");
    fs::remove_file(newest_file(&plant)).unwrap();
    plant
}

fn misses_the_second_file(plant: &Plant, path: &str) -> bool {
    let audit = plant.site.output(&format!("audit {path}"));
    !audit.status.success() && text(audit.stdout).contains("the number 2")
}

#[test]
fn the_audit_fails_a_log_whose_newest_file_is_gone_also_after_the_next_start() {
    let plant = plant_without_the_second_file_of_a_log();
    let has_attributes =
        setxattr(plant.site.path("."), "user.any", b"", XattrFlags::empty()).is_ok();
    assert_eq!(misses_the_second_file(&plant, "plant"), has_attributes);
    live_once_more(&plant);
    assert_eq!(misses_the_second_file(&plant, "plant"), has_attributes);
}

#[test]
fn the_audit_fails_a_bare_copy_of_a_log_whose_newest_file_is_gone() {
    let plant = plant_without_the_second_file_of_a_log();
    copy_tree(plant.process("g1").log.as_ref().unwrap(), &plant.site.path("collected"));
    baton_known::still_fails("a-log-cut-short-passes-the-audit", "it passes", || {
        assert!(misses_the_second_file(&plant, "collected"), "it passes");
    });
}
