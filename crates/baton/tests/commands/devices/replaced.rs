//! A machine that was replaced while it was dead is repaired, and boots with all its old files.

use super::*;
use crate::harness::copy_tree;
use crate::members::Newcomers;

/// Moves a node that has died, and keeps its machine's files under `old`.
pub(super) fn replace<'a>(rig: &'a Rig, node: &str) -> Newcomers<'a> {
    let (site, mut newcomers) = (&rig.plant.site, Newcomers::of(&rig.plant));
    rig.plant.kill(&[node]);
    let line = "plant/lines/line-01";
    fs::create_dir_all(site.path(&format!("old/{line}"))).unwrap();
    copy_tree(&site.path(&format!("{line}/{node}")), &site.path(&format!("old/{line}/{node}")));
    for file in fs::read_dir(site.path(line)).unwrap().flatten().filter(|it| it.path().is_file()) {
        fs::copy(file.path(), site.path(&format!("old/{line}")).join(file.file_name())).unwrap();
    }
    let (old, new) = (rig.plant.process(node).address, site.address(20));
    let file = fs::read_to_string(site.path("rack.toml")).unwrap();
    let moved = file.replace(&format!("\"{old}\""), &format!("\"{new}\""));
    fs::write(site.path("new.toml"), moved).unwrap();
    newcomers.run("apply plant new.toml --yes --isolated");
    site.wait_for_health("healthy");
    newcomers
}

fn assert_that_it_stops_and_troubles_no_device(kind: &str, node: &str, is_rotated: bool) {
    let rig = Rig::idle();
    let (site, newcomers) = (&rig.plant.site, replace(&rig, node));
    if is_rotated {
        site.ok("rotate");
    }
    rig.start_pump();

    let boot = format!("{kind} old/plant/lines/line-01/{node}");
    let repaired = site.spawn(&boot);
    let stat = format!("/proc/{}/stat", repaired.pid());
    eventually(|| {
        assert_eq!((rig.rack.openings(PUMP), rig.rack.state().value(PUMP)), (1, 10_000));
        let has_ended = fs::read_to_string(&stat).unwrap().contains(") Z ");
        has_ended.then_some(()).ok_or(format!("the old {node} to stop:\n{}", repaired.printed()))
    });
    repaired.wait_for("taken off its line");
    rig.wait_for_commands(5);
    assert_eq!((rig.rack.openings(PUMP), rig.rack.state().value(PUMP)), (1, 10_000));

    // It needs nobody to tell it a second time.
    drop(newcomers);
    rig.plant.supervisor.stop_all(Duration::ZERO);
    site.fails(&boot, "was replaced or removed while it was away");
}

#[test]
fn a_replaced_gateway_that_boots_again_after_a_rotation_stops_and_leaves_the_pump_running() {
    assert_that_it_stops_and_troubles_no_device("gateway", "g1", true);
}

#[test]
fn a_replaced_copy_that_boots_again_is_told_so_and_stops() {
    assert_that_it_stops_and_troubles_no_device("copy", "c", false);
}

#[test]
fn a_farewell_does_not_stop_the_node_that_a_rollback_puts_at_the_same_address() {
    for (kind, node) in [("gateway", "g1"), ("copy", "c")] {
        let rig = Rig::idle();
        let (site, mut newcomers) = (&rig.plant.site, replace(&rig, node));
        site.spawn(&format!("{kind} old/plant/lines/line-01/{node}"))
            .wait_for("taken off its line");
        newcomers.run("rollback --yes");
        site.wait_for_health("healthy");
        newcomers.black_out();
        site.wait_for_health("healthy");
    }
}
