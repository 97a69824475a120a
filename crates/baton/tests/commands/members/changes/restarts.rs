//! Whatever runs after a change will start again, and a change that is half made says so.

use baton_admin::apply::unready_nodes;
use baton_admin::client::LineClient;

use super::*;
use crate::harness::block_on;

#[test]
fn a_lines_first_change_of_nodes_may_remove_either_gateway() {
    for (leaving, staying) in [("g1", "g2"), ("g2", "g1")] {
        let layout = north().with(0, staying);
        let mut works = Works::start(std::slice::from_ref(&layout));
        works.apply("plant", &layout.without(leaving)).unwrap();
        works.site.ok("status --wait 1m");
        works.restart();
        works.wait_until_open(0);
    }
}

#[test]
fn nodes_start_on_a_revision_that_reorders_them_and_beside_any_edit_of_their_file() {
    let (mut works, mut layout) = (Works::start(&[north()]), north());
    layout.copies.reverse();
    layout.gateways.reverse();
    works.apply("plant", &layout).unwrap();
    works.restart();
    works.site.ok("check plant");

    fs::write(works.site.path("plant/lines/north/line.toml"), "half an edit").unwrap();
    works.restart();
    works.site.fails("check plant", "line.toml");
}

#[test]
fn a_gateway_that_is_away_keeps_one_copy_that_it_knows() {
    let (mut works, mut layout) = (Works::start(&[north()]), north());
    works.supervisor.kill(&ProcessId::new("north", "g1")).unwrap();
    let mut replace = |place: usize, name: &str| {
        layout.copies[place] = (name.into(), 30 + place as u8);
        works.apply("plant", &layout)
    };
    replace(0, "d").and(replace(1, "e")).unwrap();
    assert_refused(replace(2, "f"), "does not hear g1");
}

#[test]
fn a_change_that_is_half_made_is_neither_applied_nor_healthy_until_it_is_run_again() {
    let (mut works, mut layout) = (Works::start(&[north()]), north());
    layout.copies[1].1 = 30;
    let command = format!("apply plant {} --yes --no-wait", works.file(&layout));
    let report = works.site.json(&command);
    let running = works.site.json("revisions")["lines"]["north"]["running"].take();
    assert_eq!(
        (&report["applied"], &report["lines"]["north"]["revision"]),
        (&false.into(), &running)
    );

    works.supervisor.change_to(works.site.manifest(), Duration::ZERO);
    works.supervisor.start_all().unwrap();
    let status = eventually(|| {
        let status = works.site.status();
        let serving = status.to_string().matches(r#""state":"serving""#).count();
        (serving == 3).then_some(status).ok_or("the new copy to serve".into())
    });
    assert_eq!(status["health"], "degraded");
    assert!(status.to_string().contains("is not finished, and b has no vote"), "{status:#}");
    assert_eq!(works.site.json(&command)["applied"], true);
    works.site.wait_for_health("healthy");
}

#[test]
fn a_revision_of_an_earlier_line_of_the_same_name_is_passed_over() {
    let mut earlier = Works::start(&[north()]);
    earlier.apply("plant", &north().without("g2")).unwrap();
    let revision = fs::read(earlier.site.path("plant/lines/north/revision")).unwrap();
    drop(earlier);

    let mut works = Works::made(&[north()]);
    fs::write(works.site.path("plant/lines/north/revision"), revision).unwrap();
    works.site.ok("check plant");
    works.restart();
}

#[test]
fn a_node_that_has_only_just_died_is_not_ready_for_an_upgrades_finish() {
    let works = Works::start(&[north()]);
    let line = LineClient::new(works.supervisor.manifest(), "north");
    for node in ["c", "g2"] {
        works.supervisor.kill(&ProcessId::new("north", node)).unwrap();
    }
    let unready = eventually(|| block_on(unready_nodes(&line)).map_err(|it| it.to_string()));
    assert_eq!(unready, ["c is not heard", "g2 is not heard"]);
}
