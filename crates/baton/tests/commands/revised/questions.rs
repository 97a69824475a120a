//! What `apply` and `rollback` do is what was asked, however long that takes.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use crate::amounts;
use crate::harness::{Plant, Site, eventually};

fn write_file(site: &Site, copies: &str, limit: u8) {
    let node = |name, host| format!("{{ name = '{name}', address = '{}' }}", site.address(host));
    let copies = Vec::from_iter(copies.chars().zip(1..).map(|(it, host)| node(it, host))).join(",");
    let file = format!(
        "name = 'line-01'
        copy = [{copies}]
        gateway = [{}]
        [[unit]]
        name = 'T'
        gateways = ['g']
        points = [{{ name = 'LEVEL', span = [0, 100], initial = 53 }}]
        actuators = [{{ name = 'PUMP', safe = 0 }}]
        motors = [{{ actuator = 'PUMP', interlocks = ['LEVEL > {limit}'] }}]",
        node('g', 9).replace('}', ", simulate = true }")
    );
    fs::write(site.path("line.toml"), file).unwrap();
}

fn tank(copies: &str) -> Plant {
    let site = Site::new();
    write_file(&site, copies, 55);
    site.ok("init plant --from line.toml");
    Plant::run(site)
}

#[test]
fn a_plan_is_not_applied_if_it_has_come_to_move_more_than_was_agreed() {
    let Plant { site, .. } = &tank("abc");
    write_file(site, "abc", 50);
    let (question, mut answer) = std::io::pipe().unwrap();
    let apply = site.background(site.command("apply plant line.toml").stdin(Stdio::from(question)));
    apply.wait_for("Apply this?");
    site.ok("set T-PUMP.CMD=run");
    eventually(|| (site.value("T-PUMP.STATE") == 1.0).then_some(()).ok_or("a start".into()));
    writeln!(answer, "yes").unwrap();
    apply.wait_for("would now move T-PUMP");
    assert_eq!(site.value("T-PUMP.STATE"), 1.0);
}

#[test]
fn a_rollback_that_is_run_again_is_finished_and_only_then_undone() {
    let plant @ Plant { site, .. } = &tank("abcd");
    let file = || fs::read_to_string(site.path("plant/lines/line-01/line.toml")).unwrap();
    write_file(site, "abc", 70);
    site.ok("apply plant line.toml --yes");
    plant.kill(&["d"]);
    site.ok("rollback --yes --no-wait");
    plant.restart(&["d"]);
    site.ok("rollback --yes");
    assert!(file().contains("> 55"), "{}", file());
    site.wait_for_health("healthy");
    site.ok("rollback --yes");
    assert!(file().contains("> 70"), "{}", file());
}

#[test]
fn a_batch_that_is_made_during_the_question_does_not_keep_the_old_amount() {
    let plant @ Plant { site, .. } = &amounts::plant();
    let file = fs::read_to_string(site.path("line.toml")).unwrap();
    fs::write(site.path("line.toml"), file.replace("initial = 100", "initial = 60")).unwrap();
    let (question, mut answer) = std::io::pipe().unwrap();
    let apply = site.background(site.command("apply plant line.toml").stdin(Stdio::from(question)));
    apply.wait_for("Apply this?");
    site.ok("batch start R Kg=50");
    amounts::completed(plant, 1);
    writeln!(answer, "yes").unwrap();
    apply.wait_for("runs revision 2");
    site.ok("batch start R");
    assert_eq!(amounts::completed(plant, 2).batch.parameters["Kg"], 60.0);
}
