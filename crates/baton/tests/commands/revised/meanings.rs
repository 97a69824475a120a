//! No number comes to mean something else unnoticed.

use std::time::Duration;

use serde_json::json;

use super::{APPLY, Skid};
use crate::harness::{block_on, eventually};

#[test]
fn what_a_batch_a_program_or_a_force_relies_on_changes_only_once_it_is_out_of_use() {
    let skid = Skid::start();
    let site = skid.site();
    site.ok("set T-GLUE.START=1 T-GLUE.Kg=500 T-MIX.Feed=2");
    site.ok("force set T-FT 40 --for 1h");
    skid.wait_for("T-V", 100.0);
    for (from, to, subject, remedy) in [
        ("Acid, Base", "Water, Acid, Base", "T-MIX.Feed", "set T-MIX.Feed=0"),
        ("L/min", "m3/h", "T-FT is forced", "force release T-FT"),
        ("\"Kg\"", "\"AcidKg\"", "T-GLUE.Kg", "set T-BATCH.ABORT=1"),
    ] {
        skid.edit(from, to);
        site.fails(APPLY, subject);
        site.ok(remedy);
        skid.wait_for_cycles(10);
        site.ok(APPLY);
    }
}

#[test]
fn a_write_that_was_meant_in_the_old_unit_is_refused() {
    let skid = Skid::start();
    let seen = block_on(skid.plant.client("a").write(&[("T-COOK", 100.0)])).unwrap();
    let plan = skid.revise("°F", "°C");
    assert!(plan.contains("T-COOK: 100 °F IS NOT CONVERTED, and becomes 100 °C"), "{plan}");
    let points = json!({"T-COOK": 110});
    assert_eq!(skid.write(json!({"points": points, "if": seen.versions})), 412);
    assert_eq!(skid.write(json!({"points": points, "as": {"T-COOK": "°F"}})), 412);
    assert_eq!(skid.site().value("T-COOK"), 100.0);
    assert_eq!(skid.write(json!({"points": points, "as": {"T-COOK": "°C"}})), 200);

    skid.revise("Acid, Base", "Water, Acid, Base");
    let base = |number| json!({"points": {"T-MIX.Feed": number}, "as": {"T-MIX.Feed": "Base"}});
    assert_eq!([2, 3].map(|it| skid.write(base(it))), [412, 200]);
    let seen = block_on(skid.plant.client("a").write(&[("T-MIX.Feed", 0.0)])).unwrap();
    // Until the program has taken that, it still holds Base, and the revision is rightly refused.
    skid.wait_for_cycles(10);
    skid.revise("Water, Acid, Base", "Water, Base, Acid");
    assert_eq!(skid.write(json!({"points": {"T-MIX.Feed": 3}, "if": seen.versions})), 412);
}

#[test]
fn a_rollback_brings_back_no_value_that_did_not_fit_a_stopped_revision() {
    let skid = Skid::start();
    skid.revise("setpoint = 50", "setpoint = 40");
    skid.site().ok("set T-FIC.SP=90");
    skid.plant.supervisor.stop_all(Duration::ZERO);
    skid.edit("gain = 1", "gain = 1, setpoint_limits = [0, 60]");
    skid.site().ok(&format!("{APPLY} --stopped"));
    skid.edit("Acid, Base", "Base, Acid");
    skid.site().fails(&format!("{APPLY} --stopped"), "T-MIX.Feed");
    skid.plant.supervisor.start_all().unwrap();
    skid.site().wait_for_health("healthy");
    skid.site().ok("rollback --yes");
    assert_eq!(skid.site().value("T-FIC.SP"), 60.0);
}

#[test]
fn a_bypass_stays_with_its_interlock_when_another_is_put_before_it() {
    let skid = Skid::start();
    skid.site().ok("force bypass T-P1.INTERLOCK1 --for 1h");
    skid.site().ok("set T-P1.TRIP=0 T-P1.CMD=1");
    skid.wait_for("T-P1", 100.0);
    skid.revise("[\"TEMP", "[\"LEVEL < 5\", \"TEMP");
    // The table of forces is looked over once a second.
    skid.wait_for_cycles(25);
    assert_eq!(skid.site().value("T-P1"), 100.0);
    skid.site().fails("force release T-P1.INTERLOCK1", "neither forced nor bypassed");
    skid.site().ok("force release T-P1.INTERLOCK2");
    skid.wait_for("T-P1", 0.0);
}

impl Skid {
    /// A write of this point, on condition of the version that it has now.
    fn conditional(&self, point: &str) -> serde_json::Value {
        let read = block_on(self.plant.client("a").read(&[point])).unwrap();
        json!({"points": {point: 1}, "if": {point: read.points[point].version}})
    }
}

#[test]
fn a_value_that_has_been_away_comes_back_in_no_other_meaning_unnoticed() {
    let (skid, program) = (Skid::start(), r#"programs = [{ name = "MIX", file = "mix.st" }]"#);
    assert_eq!(skid.write(json!({"points": {"T-COOK": 110, "T-MIX.Feed": 2}})), 200);
    let meant = skid.conditional("T-COOK");
    skid.edit(program, "# out");
    skid.revise("COOK", "AWAY");
    skid.revise("°F", "°C");
    let plan = skid.revise("AWAY", "COOK");
    assert!(plan.contains("T-COOK: 110 °F IS NOT CONVERTED, and becomes 110 °C"), "{plan}");
    assert_eq!(skid.write(meant), 412);

    skid.edit("# out", program);
    skid.edit("Acid, Base", "Water, Acid, Base");
    skid.site().fails(APPLY, "T-MIX.Feed can hold Base");
    skid.revise("Water, Acid, Base", "Acid, Base, Water");
    assert_eq!(skid.site().value("T-MIX.Feed"), 2.0);
}

#[test]
fn a_condition_fails_after_a_change_of_unit_though_nobody_wrote_the_point_or_the_line_was_stopped()
{
    let skid = Skid::start();
    let meant = skid.conditional("T-COOK");
    skid.revise(r#""°F""#, r#""°C", initial = 38"#);
    assert_eq!(skid.write(meant), 412);
    let plan = skid.revise("initial = 38", "initial = 39");
    assert!(plan.contains("T-COOK: 38 becomes the file's 39"), "{plan}");
    assert_eq!(skid.site().value("T-COOK"), 39.0);
    let write_afresh = || {
        let status = || skid.write(skid.conditional("T-COOK"));
        eventually(|| (status() == 200).then_some(()).ok_or("a new version".into()))
    };
    write_afresh();

    let meant = skid.conditional("T-COOK");
    skid.plant.supervisor.stop_all(Duration::ZERO);
    skid.edit("°C", "K");
    let plan = skid.site().ok(&format!("{APPLY} --stopped"));
    assert!(plan.contains("in `°C` IS NOT CONVERTED, and will count in `K`"), "{plan}");
    skid.edit(r#""Kg", span"#, r#""Kg", unit = "lb", span"#);
    skid.site().fails(&format!("{APPLY} --stopped"), "T-GLUE.Kg");
    skid.plant.supervisor.start_all().unwrap();
    skid.site().wait_for_health("healthy");
    assert_eq!(skid.write(meant), 412);
    write_afresh();
}

#[test]
fn a_force_or_a_batch_that_was_meant_in_the_old_unit_is_refused() {
    let skid = Skid::start();
    skid.edit(r#""Kg", span"#, r#""Kg", unit = "lb", span"#);
    skid.revise("L/min", "m3/h");
    let force = |unit| json!({"subject": "T-FT", "value": 40, "duration_ms": 60_000, "as": unit});
    let forced = ["L/min", "m3/h"].map(|it| skid.post("/v1/forces", force(it)));
    assert_eq!(forced, [412, 200]);
    let start = |unit| json!({"order": "start", "recipe": "GLUE", "parameters": {"Kg": 500}, "as": {"Kg": unit}});
    let started = ["", "lb"].map(|it| skid.post("/v1/batches/T/1", start(it)));
    assert_eq!(started, [412, 200]);
}

#[test]
fn a_second_stopped_revision_revives_no_value() {
    let skid = Skid::start();
    skid.revise("setpoint = 50", "setpoint = 40");
    skid.site().ok("set T-FIC.SP=90");
    for (from, to) in [("gain = 1", "gain = 1, setpoint_limits = [0, 60]"), ("[0, 60]", "[0, 95]")]
    {
        skid.plant.supervisor.stop_all(Duration::ZERO);
        skid.edit(from, to);
        skid.site().ok(&format!("{APPLY} --stopped"));
        skid.plant.supervisor.start_all().unwrap();
        skid.site().wait_for_health("healthy");
    }
    assert_eq!(skid.site().value("T-FIC.SP"), 60.0);
    skid.site().ok("set T-FIC.SP=90");
    assert_eq!(skid.site().value("T-FIC.SP"), 90.0);
}
