//! The Debian package, and what systemd's own tools make of its units.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use tempfile::TempDir;

use crate::harness::{peer, text};

/// Built once, around the program under test.
pub static PACKAGE: LazyLock<PathBuf> = LazyLock::new(|| {
    let package = Path::new(env!("CARGO_TARGET_TMPDIR")).join("baton.deb");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/package");
    // A test that runs apart builds it again, while others read it.
    let draft = package.with_extension(format!("{}.deb", std::process::id()));
    succeed(Command::new(script).arg(env!("CARGO_BIN_EXE_baton")).arg(&draft));
    fs::rename(draft, &package).unwrap();
    package
});

/// Runs a program that must succeed, and returns all that it printed.
pub fn succeed(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let printed = text(output.stdout) + &text(output.stderr);
    assert!(output.status.success(), "{command:?}: {}\n{printed}", output.status);
    printed
}

pub fn unpack(package: &Path, root: &Path) {
    succeed(peer("dpkg-deb").arg("--extract").args([package, root]));
}

fn unpacked() -> TempDir {
    let root = tempfile::tempdir().unwrap();
    unpack(&PACKAGE, root.path());
    root
}

#[test]
fn the_package_has_a_program_that_runs_its_user_and_its_completions() {
    let root = unpacked();
    let path = |relative: &str| root.path().join(relative);
    let field = |name| succeed(peer("dpkg-deb").arg("--field").arg(&*PACKAGE).arg(name));
    let version = succeed(Command::new(path("usr/bin/baton")).arg("--version"));
    assert!(version.starts_with(&format!("baton {} (", field("Version").trim())), "{version}");
    for adapter in ["baton-opcua", "baton-sparkplug"] {
        let version = succeed(Command::new(path("usr/bin").join(adapter)).arg("--version"));
        assert_eq!(version, format!("{adapter} {}", field("Version")));
    }
    assert!(field("Depends").contains("libc6 (>= "));

    let completions = path("usr/share/bash-completion/completions/baton");
    let script =
        "source $0; COMP_WORDS=(baton hand) COMP_CWORD=1; _baton baton hand baton; echo $COMPREPLY";
    assert_eq!(succeed(peer("bash").args(["-c", script]).arg(completions)), "handover\n");
    for other in ["zsh/vendor-completions/_baton", "fish/vendor_completions.d/baton.fish"] {
        assert!(fs::read_to_string(path("usr/share").join(other)).unwrap().contains("handover"));
    }
    assert!(path("usr/share/doc/baton/runbooks/blackout.md").exists());
    let mut users = peer("systemd-sysusers");
    let users = succeed(users.arg("--dry-run").arg("--root").arg(root.path()).arg("baton.conf"));
    assert!(users.contains("Creating user 'baton'"), "{users}");
}

#[test]
fn systemd_finds_no_fault_in_the_units_and_little_exposure() {
    let root = unpacked();
    let analyze = |arguments: &str| {
        let mut command = peer("systemd-analyze");
        command.args(arguments.split(' ')).arg("--root").arg(root.path());
        command
    };
    let drop_ins = root.path().join("etc/systemd/system/baton-copy@.service.d");
    fs::create_dir_all(&drop_ins).unwrap();
    let verify = |unit| analyze(&format!("verify --recursive-errors=no {unit}"));
    let adapters = [
        "baton-adapter-opcua@line-01.a.service",
        "baton-adapter-sparkplug@line-01.a.service",
        "baton-adapter-history@line-01.a.service",
    ];
    for unit in ["baton-copy@line-01.a.service", "baton-gateway@line-01.g1.service"]
        .into_iter()
        .chain(adapters)
    {
        assert_eq!(succeed(&mut verify(unit)), "");
        succeed(&mut analyze(&format!("security --offline=yes --threshold=15 {unit}")));
    }
    let unit = "baton-copy@line-01.a.service";
    fs::copy(root.path().join("usr/share/baton/realtime.conf"), drop_ins.join("a.conf")).unwrap();
    assert_eq!(succeed(&mut verify(unit)), "");
    fs::write(drop_ins.join("b.conf"), "[Service]\nWatchdgoSec=1\n").unwrap();
    assert!(!verify(unit).output().unwrap().status.success(), "a misspelt key would pass");
}

#[test]
fn the_drop_in_for_real_time_lets_the_nodes_have_it_and_not_the_adapters() {
    let root = unpacked();
    let is_restricted = |unit: &str| {
        let mut command = peer("systemd-analyze");
        command.args(["security", "--offline=yes", "--json=short", "--root"]).arg(root.path());
        let report = command.arg(format!("baton-{unit}@line-01.a.service")).output().unwrap();
        let rows: Vec<serde_json::Value> = serde_json::from_slice(&report.stdout).unwrap();
        rows.iter().find(|row| row["name"] == "RestrictRealtime=").unwrap()["set"] == true
    };
    let units = ["copy", "gateway", "adapter-opcua", "adapter-sparkplug"];
    assert_eq!(units.map(is_restricted), [true; 4]);

    for node in ["copy", "gateway"] {
        let drop_ins = root.path().join(format!("etc/systemd/system/baton-{node}@.service.d"));
        fs::create_dir_all(&drop_ins).unwrap();
        let name = "realtime.conf";
        fs::copy(root.path().join("usr/share/baton").join(name), drop_ins.join(name)).unwrap();
    }
    assert_eq!(units.map(is_restricted), [false, false, true, true]);
}

#[test]
fn a_sites_own_unit_gets_none_of_the_packages_settings_whatever_its_name() {
    let root = unpacked();
    let report_on = |name: &str| {
        let unit = format!("{name}.service");
        let text = "[Service]\nType=oneshot\nUser=root\nExecStart=/usr/bin/baton backup\n";
        fs::write(root.path().join("lib/systemd/system").join(&unit), text).unwrap();
        let mut command = peer("systemd-analyze");
        command.args(["security", "--offline=yes", "--json=short", "--root"]).arg(root.path());
        succeed(command.arg(unit))
    };
    let untouched = report_on("nightly-backup");
    for name in ["baton-backup", "baton-adapter-backup", "baton-copy-off-site"] {
        assert_eq!(report_on(name), untouched, "{name}");
    }
}
