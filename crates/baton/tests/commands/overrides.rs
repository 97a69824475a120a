//! A survivor that is lost as the majority returns leaves its values in use, and on a list.

use baton_admin::client::{Overview, Quality};
use serde_json::{Value, json};

use crate::harness::{Plant, block_on, eventually};

const KEPT: &str = "R01-FIC101.SP";
const DROPPED: &str = "LINE-BURST";

fn listed(plant: &Plant) -> Value {
    let all = plant.site.json("overrides")["overrides"].take();
    let row = |it: &Value| json!([it["point"], it["in_use"]["value"], it["saved"]["value"]]);
    all.as_array().unwrap().iter().map(row).collect()
}

fn wait_for_alarm(plant: &Plant, stands: bool) {
    for copy in ["a", "b"] {
        eventually(|| {
            let seen: Overview =
                block_on(plant.client(copy).get("/v1/overview")).map_err(|it| it.to_string())?;
            let is_raised = seen.system_alarms.iter().any(|it| it.name == "SYS-OVERRIDE");
            (is_raised == stands).then_some(()).ok_or(format!("the alarm at {copy}"))
        });
    }
}

#[test]
fn a_lost_survivors_values_are_listed_until_they_are_kept_or_dropped() {
    let plant = Plant::start("");
    let site = &plant.site;
    site.ok(&format!("set {KEPT}=30 {DROPPED}=1.25"));
    assert!(site.ok("overrides").contains("No override"));
    eventually(|| {
        let read = block_on(plant.client("c").read(&[KEPT])).map_err(|it| it.to_string())?;
        (read.points[KEPT].value == Some(30.0)).then_some(()).ok_or("c to have it".into())
    });
    plant.kill(&["a", "b"]);
    site.ok("arbiter grant plant --line line-01 --survivor c --yes");
    plant.wait_for_command("g1", "c");
    plant.wait_for_command("g2", "c");
    assert_eq!(site.json(&format!("set {KEPT}=35 {DROPPED}=1.5"))["saved"], false);

    // It has to help the others to start, and must not get its writes to them.
    plant.kill(&["c"]);
    std::fs::remove_dir_all(&plant.process("c").data).unwrap();
    plant.restart(&["a", "b", "c"]);
    wait_for_alarm(&plant, true);
    for copy in ["a", "b", "c"] {
        eventually(|| match block_on(plant.client(copy).overrides()) {
            Ok(listed) if listed.len() == 2 => Ok(()),
            other => Err(format!("{copy} to list both, and not {other:?}")),
        });
    }
    assert_eq!(listed(&plant), json!([[DROPPED, 1.5, 1.25], [KEPT, 35.0, 30.0]]));
    let reading = &block_on(plant.client("b").read_confirmed(&[KEPT])).unwrap().points[KEPT];
    assert_eq!((reading.value, reading.in_use), (Some(30.0), Some(35.0)));
    assert_eq!(reading.quality, Quality::Unsaved);
    assert!(site.wait_for_health("degraded").to_string().contains("baton overrides"));
    site.fails("backup backup.json", "baton overrides");
    assert!(
        block_on(plant.client("a").metrics())
            .unwrap()
            .lines()
            .any(|it| it.starts_with("baton_overrides") && it.ends_with(" 2"))
    );
    let file = std::fs::read_to_string(site.path("plant/lines/line-01/line.toml")).unwrap();
    std::fs::write(site.path("edited.toml"), file.replace("span = [1, 10]", "span = [1, 9]"))
        .unwrap();
    site.fails("apply plant edited.toml --yes", "baton overrides");
    site.fails("overrides --drop NO-SUCH-POINT", "has no override");

    site.ok(&format!("overrides --keep {KEPT}"));
    assert_eq!(listed(&plant), json!([[DROPPED, 1.5, 1.25]]));
    site.ok("overrides --drop");
    site.wait_for_health("healthy");
    wait_for_alarm(&plant, false);
    assert_eq!([KEPT, DROPPED].map(|it| site.value(it)), [json!(35.0), json!(1.25)]);
    site.ok("backup backup.json");
    plant.assert_audit_is_clean();
}
