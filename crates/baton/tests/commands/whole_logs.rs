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
    eventually(|| {
        _ = fs::remove_dir_all(plant.site.path("collected"));
        fs::create_dir(plant.site.path("collected")).unwrap();
        for gateway in ["g1", "g2"] {
            let to = plant.site.path("collected").join(gateway);
            copy_tree(plant.process(gateway).log.as_ref().unwrap(), &to);
        }
        let audit = plant.site.output("audit collected");
        let said = text(audit.stdout);
        (!audit.status.success() && said.contains("g1's log ends at")).then_some(()).ok_or(said)
    });
    assert!(plant.site.ok("audit collected --allow-early-ends").contains("not judged"));
}

#[test]
fn the_audit_fails_a_log_that_has_lost_the_end_of_an_earlier_life() {
    let plant = Plant::start("");
    plant.kill(&["g1"]);
    let first = newest_file(&plant);
    live_once_more(&plant);
    plant.site.ok("audit plant --allow-early-ends");
    let whole = fs::read_to_string(&first).unwrap();
    fs::write(first, &whole[..=whole.trim_end().rfind('\n').unwrap()]).unwrap();
    let audit = plant.site.output("audit plant --allow-early-ends");
    assert!(!audit.status.success() && text(audit.stdout).contains("records are missing"));
}
