//! Open bugs that a script shows on real processes, in a network namespace of its own. It exits with 3 if its bug shows.

use std::path::Path;
use std::process::Command;

use baton_known::still_fails;

use crate::harness::{Site, text};
use crate::last_release::KEPT;

/// A busy machine can keep a story from reaching its trigger.
const TRIES: usize = 3;

/// The scripts make their namespaces as root, and some start the last release.
fn can_run() -> bool {
    let has_namespaces =
        Command::new("unshare").args(["-n", "true"]).status().is_ok_and(|it| it.success());
    let can_run = has_namespaces && Path::new(KEPT).exists();
    if !can_run {
        eprintln!("This checks nothing without root and `scripts/build-last-release`.");
    }
    can_run
}

fn assert_is_sound(script: &str) {
    let site = Site::new();
    for _ in 0..TRIES {
        let mut command = Command::new("python3");
        command.arg(format!("{}/tests/open/{script}.py", env!("CARGO_MANIFEST_DIR")));
        command.env("BATON", env!("CARGO_BIN_EXE_baton")).env("BATON_OLD", format!("{KEPT}/baton"));
        let ended = command
            .env("PYTHONDONTWRITEBYTECODE", "1")
            .current_dir(site.path(""))
            .output()
            .unwrap();
        let said = text(ended.stdout) + &text(ended.stderr);
        assert!(ended.status.code() != Some(3), "{said}");
        eprintln!("{said}");
    }
}

#[test]
fn a_remade_line_is_refused_by_its_rack() {
    if can_run() {
        still_fails("a-remade-line-is-refused-by-its-rack", "BUG:", || {
            assert_is_sound("networks/a-remade-line-is-refused-by-its-rack")
        });
    }
}

#[test]
fn a_late_answer_opens_a_lone_units_valve() {
    if can_run() {
        still_fails("a-late-answer-opens-a-lone-units-valve", "BUG:", || {
            assert_is_sound("racks/a-late-answer-opens-a-lone-units-valve")
        });
    }
}

#[test]
fn a_slow_written_neighbour_trips_a_pump() {
    if can_run() {
        still_fails("a-slow-written-neighbour-trips-a-pump", "BUG:", || {
            assert_is_sound("racks/a-slow-written-neighbour-trips-a-pump")
        });
    }
}

#[test]
fn a_short_stall_darkens_a_rack_for_15_s() {
    if can_run() {
        still_fails("a-short-stall-darkens-a-rack-for-15-s", "BUG:", || {
            assert_is_sound("racks/a-short-stall-darkens-a-rack-for-15-s")
        });
    }
}

#[test]
fn a_short_freeze_kills_the_only_gateway() {
    if can_run() {
        still_fails("a-short-freeze-kills-the-only-gateway", "BUG:", || {
            assert_is_sound("racks/a-short-freeze-kills-the-only-gateway")
        });
    }
}
