//! Conditions and calculations that are written as expressions.

use baton_model::Line;

use crate::rig::Rig;

const LINE: &str = r#"
name = "line"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4" }, { name = "g2", address = "127.0.0.5" }]
[[unit]]
name = "U"
gateways = ["g1"]
points = [{ name = "LIMIT", span = [0, 9], initial = 5 }]
sensors = [{ name = "PT", span = [0, 10], simulate = { start = 2, noise_percent = 0 } }]
actuators = [{ name = "M", safe = 0 }]
motors = [{ actuator = "M", interlocks = ['PT > LIMIT AND "FAR-LT" > 80'] }]
calculations = [
  { name = "RATIO", value = '"FAR-LT" / PT', span = [0, 100] },
  { name = "SAFE", value = 'SEL(GOOD(RATIO), -1, RATIO * 2)', span = [-1, 200] },
]
[[unit]]
name = "FAR"
gateways = ["g2"]
sensors = [{ name = "LT", span = [0, 100], simulate = { start = 70, noise_percent = 0 } }]
alarms = [{ name = "XA", when = '"U-RATIO" >= 35 AND "U-M.CMD" <> 0', on_delay_s = 0, text = "Both" }]
"#;

fn running() -> Rig {
    let mut rig = Rig::of(Line::parse("line.toml", LINE).unwrap());
    rig.set("U-M.CMD", 1.0);
    rig.run(0.5);
    rig
}

#[test]
fn an_interlock_of_two_conditions_trips_only_when_both_hold() {
    let mut rig = running();
    assert_eq!(rig.get("FAR-XA.ACTIVE"), 1.0);
    for (pressure, level, output) in [(6.0, 70.0, 100.0), (4.0, 90.0, 100.0), (6.0, 90.0, 0.0)] {
        rig.force("U-PT", pressure);
        rig.force("FAR-LT", level);
        rig.run(0.1);
        assert_eq!(rig.output("U-M"), output);
    }
    let plate = rig.panel().motor(&rig.line.motors[0]);
    let text = r#"PT > LIMIT AND "FAR-LT" > 80"#;
    assert_eq!((plate.first_out, plate.blocked_by), (Some(text), vec![text]));
}

#[test]
fn bad_quality_passes_through_unless_the_expression_asks() {
    let mut rig = running();
    assert_eq!((rig.get("U-RATIO"), rig.get("U-SAFE")), (35.0, 70.0));
    for (sensor, reading) in [("U-PT", 0.0), ("FAR-LT", f32::NAN)] {
        rig.force(sensor, reading);
        rig.run(1.5);
        assert!(
            rig.get("U-RATIO").is_nan() && rig.get("U-SAFE") == -1.0 && rig.output("U-M") == 100.0
        );
        rig.release("U-PT");
    }
    rig.run(1.0);
    assert_eq!(rig.output("U-M"), 0.0, "an interlock that stays in doubt trips");
}

#[test]
fn a_mistake_in_an_expression_is_refused_with_its_place() {
    for (from, to, expected) in [
        (
            "PT > LIMIT AND",
            "PT > AND",
            "line.toml:11: unit[U].motors[M].interlocks: in `PT > AND \"FAR-LT\" > 80`, at character 6: expected a value",
        ),
        ("\"FAR-LT\" > 80", "FAR-LT > 80", "unit U has no point `FAR`"),
        ("PT > LIMIT AND", "TIME() > T#1s AND", "only a program can use this"),
        ("'PT > LIMIT AND \"FAR-LT\" > 80'", "'PT + 1'", "where BOOL is needed"),
        ("'PT > LIMIT AND \"FAR-LT\" > 80'", "'TRUE'", "names no point"),
        ("on_delay_s = 0", "deadband = 1", "an expression has no deadband"),
        ("/ PT", "/ SAFE", "U-SAFE is not worked out yet"),
    ] {
        let error = Line::parse("line.toml", &LINE.replacen(from, to, 1)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
