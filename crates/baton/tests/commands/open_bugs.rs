//! Open bugs that a script shows on real processes, in a network namespace of its own. It exits with 3 if its bug shows.

use std::process::Command;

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
fn a_reseed_saves_half_a_batch() {
    if can_run() {
        assert_is_sound("a-reseed-saves-half-a-batch");
    }
}
