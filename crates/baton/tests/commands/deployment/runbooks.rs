//! Brings about each runbook's trouble, and follows the runbook to the letter.

use std::fs;

use super::hosts::{Hosts, runbook};
use crate::harness::files_under;

/// The line is whole, and has the setpoint that it was given at its first start.
fn assert_recovered(hosts: Hosts) {
    hosts.site.wait_for_health("healthy");
    assert_eq!(hosts.site.value("T1-TIC.SP"), 72.0);
    hosts.assert_audit_is_clean();
}

#[test]
fn a_replaced_copy_can_stand_in_for_the_next_to_fail() {
    let mut hosts = Hosts::deployed();
    assert!(files_under(&hosts.site.path("plant/first-start")).is_empty());
    hosts.replace(2);
    hosts.follow(runbook!("replace-a-copy"));
    hosts.cut_power(1);
    hosts.site.ok("set T1-RCP1=1");
    hosts.boot(1);
    assert_recovered(hosts);
}

#[test]
fn a_line_that_has_grown_to_five_copies_can_lose_two() {
    let mut hosts = Hosts::deployed();
    let mut file = fs::read_to_string(hosts.site.path("tank.toml")).unwrap();
    for (name, host) in [("d", 5), ("e", 6)] {
        file = file.replace(
            "copy = [",
            &format!("copy = [{{ name = '{name}', address = '{}' }},", hosts.site.address(host)),
        );
        hosts.add(host);
    }
    fs::write(hosts.site.path("larger.toml"), file).unwrap();
    hosts.follow(runbook!("change-the-nodes"));
    for host in 1..=2 {
        hosts.cut_power(host);
    }
    hosts.site.ok("set T1-RCP1=1");
    for host in 1..=2 {
        hosts.boot(host);
    }
    assert_recovered(hosts);
}

#[test]
fn a_dead_machine_is_replaced_at_another_address() {
    let mut hosts = Hosts::deployed();
    hosts.cut_power(2);
    hosts.add(5);
    hosts.follow(runbook!("replace-a-machine"));
    hosts.cut_power(1);
    hosts.site.ok("set T1-RCP1=1");
    hosts.boot(1);
    assert_recovered(hosts);
}

#[test]
fn a_gateway_is_replaced() {
    let mut hosts = Hosts::deployed();
    hosts.replace(4);
    hosts.follow(runbook!("replace-a-gateway"));
    assert_recovered(hosts);
}

#[test]
fn an_upgrade_restarts_every_node_and_never_reaches_the_safe_state() {
    let mut hosts = Hosts::deployed();
    let pids =
        |hosts: &Hosts| hosts.services.values().map(|it| it.process.pid()).collect::<Vec<_>>();
    let before = pids(&hosts);
    hosts.follow(runbook!("upgrade"));
    assert!(pids(&hosts).iter().all(|pid| !before.contains(pid)));
    assert_eq!(hosts.site.value("T1-PUMP.STATE"), 1.0);
    assert_recovered(hosts);
}

/// `old_plants.rs` migrates gathered disks that do need it.
#[test]
fn a_line_that_needs_no_migration_is_unharmed_by_the_steps_of_one() {
    let mut hosts = Hosts::deployed();
    hosts.follow(runbook!("migrate"));
    assert_recovered(hosts);
}

fn lose_the_majority(disks_too: bool) {
    let (opening, endings) = runbook!("lost-majority").split_once("## When the copies").unwrap();
    let (with_disks, without) = endings.split_once("## When their disks").unwrap();
    let mut hosts = Hosts::deployed();
    // The survivor is not bound to have a saved write, so we make sure that it does.
    hosts.cut_power(1);
    hosts.site.ok("set T1-TIC.SP=72");
    hosts.cut_power(2);
    hosts.follow(opening);
    for host in [1, 2].into_iter().filter(|_| disks_too) {
        fs::remove_dir_all(hosts.root(host).join("var/lib/baton")).unwrap();
    }
    hosts.follow(if disks_too { without } else { with_disks });
    assert_eq!(hosts.site.value("T1-RCP1"), 12.0);
    assert_recovered(hosts);
}

#[test]
fn a_survivor_drives_until_the_others_return() {
    lose_the_majority(false);
}

#[test]
fn a_survivor_reseeds_copies_whose_disks_are_gone() {
    lose_the_majority(true);
}

#[test]
fn a_line_comes_back_from_a_blackout() {
    let mut hosts = Hosts::deployed();
    hosts.site.ok("backup nightly.json");
    for host in 1..=4 {
        hosts.cut_power(host);
    }
    for host in [4, 1, 2] {
        hosts.boot(host);
    }
    hosts.follow(runbook!("blackout"));
    assert_recovered(hosts);
}

#[test]
fn setpoints_are_restored_and_a_bad_backup_changes_nothing() {
    let mut hosts = Hosts::deployed();
    hosts.follow(runbook!("setpoints"));

    let site = &hosts.site;
    let write = |line, other| {
        let points = format!(r#"{{"T1-RCP1": 5, {other}}}"#);
        let backup = format!(r#"{{"line": "{line}", "taken": "", "points": {points}}}"#);
        fs::write(site.path("bad.json"), backup).unwrap();
    };
    for (line, other, complaint) in [
        ("line-01", r#""T1-RCP2": "#, "a backup"),
        ("line-02", r#""T1-RCP2": 5"#, "is of line-02"),
        ("line-01", r#""T1-RCP2": 101"#, "cannot be given T1-RCP2"),
        ("line-01", r#""T1-PUMP.TRIP": 0"#, "cannot be given T1-PUMP.TRIP"),
        ("line-01", r#""T1-GONE": 1"#, "--skip-unfit"),
    ] {
        write(line, other);
        site.fails("restore bad.json", complaint);
        assert_eq!(site.value("T1-RCP1"), 0.0);
    }
    assert_eq!(site.json("restore bad.json --skip-unfit")["changes"][0]["to"], 5.0);
    assert_recovered(hosts);
}
