//! Conditions and calculations that are written as expressions.

use baton_model::Line;

use crate::rig::{Rig, assert_near};

const LINE: &str = r#"
name = "line"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4" }, { name = "g2", address = "127.0.0.5" }]
[[unit]]
name = "U"
gateways = ["g1"]
points = [{ name = "LIMIT", span = [0, 9], initial = 5, stops = false }]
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
    assert_eq!((plate.first_out.as_deref(), plate.blocked_by), (Some(text), vec![text]));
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
            "line.toml:11:43: in `PT > AND \"FAR-LT\" > 80`, at character 6: expected a value",
        ),
        ("\"FAR-LT\" > 80", "FAR-LT > 80", "unit U has no point `FAR`"),
        ("PT > LIMIT AND", "TIME() > T#1s AND", "only a program can use this"),
        ("'PT > LIMIT AND \"FAR-LT\" > 80'", "'PT + 1'", "where BOOL is needed"),
        ("'PT > LIMIT AND \"FAR-LT\" > 80'", "'TRUE'", "names no point"),
        ("on_delay_s = 0", "deadband = 1", "an expression has no deadband"),
        ("/ PT", "/ SAFE", "U-RATIO is worked out from itself"),
    ] {
        let error = Line::parse("line.toml", &LINE.replacen(from, to, 1)).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn one_step_carries_a_trip_through_blocks_of_every_kind_in_any_order_of_the_file() {
    let mut rig = Rig::unit(
        "actuators = [{ name = 'M{1..2}', safe = 0 }, { name = 'V', safe = 0 }]
        motors = [{ actuator = 'M1', command = 'run', interlocks = ['C2 = 1'] }, { actuator = 'M2', interlocks = ['S1 > 60'] }]
        calculations = [{ name = 'C2', value = 'C1', span = [0, 1] }, { name = 'C1', value = 'A.ACTIVE', span = [0, 2] }]
        loops = [{ name = 'L', pv = 'S2', actuator = 'V', setpoint = 50, gain = 1, track = { when = ['M2.STATE = 5'], output = 7 } }]
        alarms = [{ name = 'A', when = 'L.ACTUAL = 4', on_delay_s = 0, text = '' }]",
    );
    rig.set_together(&[("T-M1.TRIP", 0.0), ("T-M1.CMD", 1.0), ("T-M2.CMD", 1.0)], 0.0);
    rig.run(0.1);
    assert_eq!(rig.outputs(), [100.0, 100.0, 0.0]);
    rig.force("T-S1", 61.0);
    rig.run(0.1);
    assert_eq!(rig.outputs(), [0.0, 0.0, 7.0]);
}

#[test]
fn two_of_three_decide_and_so_does_their_median_while_one_is_bad() {
    let mut rig = Rig::unit(
        "calculations = [{ name = 'HOT', two_of_three = ['S1 > 60', 'S2 > 60', 'S3 > 60'], span = [0, 1] },
            { name = 'MID', median_of = ['S1', 'S2', 'S3'], span = [0, 100] }]",
    );
    let bad = f32::NAN;
    for (readings, expected) in [
        ([90.0, 10.0, 20.0], [0.0, 20.0]),
        ([90.0, 70.0, 20.0], [1.0, 70.0]),
        ([bad, 70.0, 80.0], [1.0, 75.0]),
        ([bad, 70.0, 20.0], [bad, 45.0]),
        ([bad, 70.0, bad], [bad, bad]),
    ] {
        for (it, to) in ["T-S1", "T-S2", "T-S3"].into_iter().zip(readings) {
            rig.force(it, to);
        }
        rig.run(0.1);
        let got = ["T-HOT", "T-MID"].map(|it| rig.get(it) as f32);
        assert_eq!(format!("{got:?}"), format!("{expected:?}"));
    }
}

#[test]
fn a_rate_of_change_is_that_of_a_ramp_through_takeovers() {
    let mut rig = Rig::unit(
        "calculations = [{ name = 'RISE', value = 'S1', lag_s = 2, rate = { per_s = 60 }, span = [-99, 99] }]",
    );
    for cycle in 0..300_u16 {
        rig.force("T-S1", 50.0 + f32::from(cycle) / 100.0);
        rig.take_over();
        rig.run(0.1);
    }
    assert_near(rig.get("T-RISE"), 6.0, 0.001);
}

#[test]
fn a_difference_that_is_shown_as_its_limit_is_not_above_it() {
    let mut rig = Rig::unit(
        "alarms = [{ name = 'OVER', when = 'S1 - S2 > 0.3', on_delay_s = 0, text = '' },
            { name = 'AT', when = 'S1 = 0.9 AND S2 != 0.7 AND S2 >= 0.6', on_delay_s = 0, text = '' }]",
    );
    rig.force("T-S1", 0.9);
    rig.force("T-S2", 0.6);
    rig.run(0.1);
    assert_eq!((rig.get("T-OVER.ACTIVE"), rig.get("T-AT.ACTIVE")), (0.0, 1.0));
}

#[test]
fn an_expression_on_a_motor_that_is_out_of_reach_is_bad() {
    let mut rig = Rig::unit(
        "actuators = [{ name = 'M', safe = 0 }]
        motors = [{ actuator = 'M' }]
        calculations = [{ name = 'C', value = 'M.STATE + 1', span = [0, 9] }]",
    );
    assert_eq!(rig.get("T-C"), 1.0);
    rig.lose("T-M", true);
    rig.run(0.1);
    assert!(rig.get("T-C").is_nan());
}

#[test]
fn a_valve_that_fails_open_is_shut_only_while_it_is_asked_to_be_and_nothing_trips_it() {
    let upsets: [(fn(&mut Rig), _); 3] = [
        (|rig| rig.set("T-V.CMD", 0.0), 0.0),
        (|rig| rig.force("T-S1", 99.0), 10.0),
        (|rig| rig.coast(9.0), 2.0),
    ];
    for (upset, trip) in upsets {
        let mut rig = Rig::unit(
            "actuators = [{ name = 'V', safe = 100 }]
            motors = [{ actuator = 'V', fails_open = true, interlocks = ['S1 > 90'] }]",
        );
        assert_eq!(rig.output("T-V"), 100.0);
        rig.set("T-V.CMD", 1.0);
        rig.run(0.1);
        rig.restart();
        rig.run(0.5);
        assert_eq!((rig.output("T-V"), rig.get("T-V.STATE")), (0.0, 1.0));
        upset(&mut rig);
        rig.run(0.1);
        assert_eq!((rig.output("T-V"), rig.get("T-V.TRIP")), (100.0, trip));
    }
}

#[test]
fn an_actuator_that_follows_a_calculation_goes_to_its_safe_state_if_that_stays_bad() {
    let mut rig = Rig::unit(
        "actuators = [{ name = 'V', safe = 5, follows = 'C' }]
        calculations = [{ name = 'C', value = 'S1', span = [0, 200] }]",
    );
    rig.force("T-S1", f32::NAN);
    for expected in [25.0, 5.0] {
        rig.run(1.5);
        assert_eq!(rig.output("T-V"), expected);
    }
}

#[test]
fn an_expression_that_would_not_mean_what_it_seems_to_is_refused() {
    let with = |value: &str| {
        let text = LINE.replacen(r#""FAR-LT" / PT"#, value, 1);
        let twins = "points = [{ name = 'FAR', span = [0, 9] }, { name = 'LT', span = [0, 9] }, ";
        Line::parse("line.toml", &text.replacen("points = [", twins, 1))
    };
    for (value, expected) in [
        ("PT * (9/5) + 32", "would drop the remainder"),
        ("SEL(PT > 1, 1, 3) / 2", "would drop the remainder"),
        ("PT // 2", "expected a value"),
        ("PT{1..3}", "has no meaning here"),
        ("2 * FAR-LT", "`FAR-LT` is a point"),
    ] {
        let error = with(value).expect_err(value).to_string();
        assert!(error.contains(expected), "{error}");
    }
    for value in ["PT * 9/5", "PT * (3600/60)", "FAR - LT", "PT-LT", r#""FAR-LT"-LT"#] {
        with(value).unwrap();
    }
}

#[test]
fn an_old_limit_trips_nothing_at_an_approximate_start() {
    let mut rig = running();
    let readings = [("U-PT", 0.5), ("FAR-LT", 90.0)];
    for (sensor, reading) in readings {
        rig.force(sensor, reading);
    }
    for limit in [1.0, 8.0] {
        rig.set("U-LIMIT", limit);
        rig.run(0.5);
    }
    rig.force("U-PT", 4.0);
    rig.restart_gateways();
    rig.last[0] = rig.sections[0].blank().into();
    rig.run(0.5);
    assert_eq!((rig.get("U-M.TRIP"), rig.output("U-M")), (0.0, 100.0));
}
