//! Open bugs that a script shows on real processes, in a network namespace of its own. It exits with 3 if its bug shows.

use std::process::Command;

use baton_known::still_fails;

use crate::harness::{Site, text};

/// A busy machine can keep a story from reaching its trigger.
const TRIES: usize = 3;

/// The scripts make their namespaces as root.
fn can_run() -> bool {
    let can_run =
        Command::new("unshare").args(["-n", "true"]).status().is_ok_and(|it| it.success());
    if !can_run {
        eprintln!("This checks nothing without root.");
    }
    can_run
}

fn assert_is_sound(script: &str) {
    let site = Site::new();
    for _ in 0..TRIES {
        let mut command = Command::new("python3");
        command.arg(format!("{}/tests/open/{script}.py", env!("CARGO_MANIFEST_DIR")));
        command.env("BATON", env!("CARGO_BIN_EXE_baton"));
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
fn a_reseed_hides_a_running_batch() {
    if can_run() {
        still_fails("a-reseed-hides-a-running-batch", "BUG:", || {
            assert_is_sound("a-reseed-hides-a-running-batch")
        });
    }
}

#[test]
fn no_batch_starts_after_a_reseed() {
    if can_run() {
        still_fails("no-batch-starts-after-a-reseed", "BUG:", || {
            assert_is_sound("no-batch-starts-after-a-reseed")
        });
    }
}

#[test]
fn a_reseed_saves_half_a_batch() {
    if can_run() {
        still_fails("a-reseed-saves-half-a-batch", "BUG:", || {
            assert_is_sound("a-reseed-saves-half-a-batch")
        });
    }
}

#[test]
fn a_saved_write_is_said_to_have_given_way() {
    if can_run() {
        still_fails("a-saved-write-is-said-to-have-given-way", "BUG:", || {
            assert_is_sound("a-saved-write-is-said-to-have-given-way")
        });
    }
}

#[test]
fn keyless_stops_push_out_keys() {
    if can_run() {
        still_fails("keyless-stops-push-out-keys", "BUG:", || {
            assert_is_sound("keyless-stops-push-out-keys")
        });
    }
}

#[test]
fn a_repeat_acknowledges_a_later_trip() {
    if can_run() {
        still_fails("a-repeat-acknowledges-a-later-trip", "BUG:", || {
            assert_is_sound("a-repeat-acknowledges-a-later-trip")
        });
    }
}
