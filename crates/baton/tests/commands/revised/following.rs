//! Nothing keeps the revision with which it started.

use std::fs;

use serde_json::Value;

use super::{APPLY, Skid};
use crate::harness::{Plant, SMALL, block_on, eventually};

#[test]
fn a_machine_that_a_revision_has_named_can_be_drained() {
    let skid = Skid::start();
    skid.revise("name = \"a\",", "name = \"a\", host = \"edge1\",");
    skid.site().ok("handover --to a");
    skid.site().ok("drain edge1");
    assert_ne!(skid.site().status()["holder"], "a");
}

#[test]
fn a_copy_lists_its_own_line_as_it_runs_whatever_its_share_says() {
    let skid = Skid::start();
    let (path, root) =
        (skid.site().path("plant/plant.json"), format!("http://{}", skid.plant.socket("b")));
    let listed = fs::read_to_string(&path).unwrap();
    assert!(listed.contains(&root));
    fs::write(path, listed.replace(&root, &format!("http://{}:7400", skid.site().address(9))))
        .unwrap();
    let directory: Value = block_on(skid.plant.client("a").get("/v1/plant")).unwrap();
    assert_eq!(directory["lines"]["line-01"]["b"], root);
}

#[test]
fn a_watch_shows_new_units_outlasts_a_removed_point_and_calls_a_lost_line_stale() {
    let skid = Skid::start();
    let watch = skid.site().spawn("watch T-COOK T-FT T-SPAR*");
    watch.wait_for("0 °F");
    skid.edit("L/min", "m3/h");
    skid.revise("°F", "°C");
    watch.wait_for("0 °C");
    watch.wait_for("0 m3/h");
    skid.revise("SPARE", "SPARK");
    watch.wait_for("T-SPARK");
    skid.site().ok("set T-COOK=77");
    watch.wait_for("77 °C");
    skid.plant.kill(&["a", "b", "c"]);
    eventually(|| {
        let printed = watch.printed();
        let last = printed.lines().rfind(|it| it.contains("77 °C"));
        last.filter(|it| it.contains("stale")).map(drop).ok_or(printed.clone())
    });
}

#[test]
fn no_revision_makes_a_sensor_a_written_point_even_by_way_of_its_removal() {
    let skid = Skid::start();
    let sensor = "[\"g2\"]\nsensors = [{ name = \"LT\", span";
    let written = "[\"g2\"]\npoints = [{ name = \"LT\", span";
    let renamed = "[\"g2\"]\npoints = [{ name = \"BY-HAND\", span";
    skid.edit(sensor, written);
    skid.site().fails(APPLY, "U-LT would change between a written point");
    skid.revise(written, renamed);
    skid.edit(renamed, written);
    skid.site().fails(APPLY, "U-LT would change between a written point");
    skid.revise(written, sensor);
}

#[test]
fn the_versions_of_sensors_that_change_gateways_go_on_rising() {
    let skid = Skid::start();
    let versions = || {
        eventually(|| {
            let read = block_on(skid.plant.client("a").read(&["U-LT", "W-LT"])).unwrap().points;
            Option::<Vec<_>>::from_iter(read.into_values().map(|it| it.version))
                .ok_or("readings".into())
        })
    };
    let before = versions();
    skid.edit("\"U\"\ngateways = [\"g2", "\"U\"\ngateways = [\"g3");
    skid.edit("\"W\"\ngateways = [\"g3", "\"W\"\ngateways = [\"g2");
    skid.site().ok(APPLY);
    let after = versions();
    assert!(before.iter().zip(&after).all(|(was, now)| was < now), "{before:?} {after:?}");
}

#[test]
fn an_opc_ua_session_outlasts_any_revision_but_one_that_changes_a_unit() {
    Plant::start("--opcua --copies 4").play("revised.py", "opc_ua");
}

#[test]
fn a_sparkplug_host_is_told_a_new_unit_before_any_value_in_it_and_a_removed_point_is_no_trouble() {
    Plant::start_whole(|site| format!("{SMALL} --mqtt mqtt://{}:1883", site.address(1)))
        .play("revised.py", "sparkplug");
}
