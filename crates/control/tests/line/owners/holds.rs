//! What a hold or an abort makes of loops and timers, and a timed dose of a loop that does not control.

use baton_model::BatchState::*;

use super::*;
use crate::rig::assert_near;

#[test]
fn an_abort_shuts_a_loops_valve_whatever_its_setpoint_and_changes_no_value() {
    for orders in ["Mode := 1; Sp := 90.0;", "Mode := 0; Man := 90.0;"] {
        let mut rig = started(orders, &[]);
        let values = |rig: &Rig| ["K-FIC.SP", "K-FIC.MODE"].map(|it| rig.get(it));
        let before = values(&rig);
        assert!(rig.output("K-FV") > 0.0);
        rig.set("K-BATCH.ABORT", 1.0);
        assert_eq!((seconds_on(&mut rig, "K-FV", 3), values(&rig)), (0.0, before), "{orders}");
    }
}

#[test]
fn an_owned_loop_that_lacks_its_measurement_is_safe_until_an_operator_moves_it() {
    for keys in ["", ", latch = true"] {
        let edit = ("mode = \"manual\"", &*format!("mode = 'auto'{keys}"));
        let mut rig = started("Sp := 40.0;", &[edit]);
        rig.force("K-FT", f32::NAN);
        rig.run(1.5);
        assert!(rig.output("K-FV") > 0.0, "{keys}");
        rig.run(1.0);
        assert_eq!(seconds_on(&mut rig, "K-FV", 3), 0.0, "{keys}");
        rig.set_together(&[("K-FIC.MODE", 0.0), ("K-FIC.MAN", 30.0)], 0.0);
        rig.run(1.0);
        assert_eq!(rig.output("K-FV"), 30.0, "{keys}");
    }
}

#[test]
fn a_dose_is_whole_whatever_its_phase_assigns_in_a_hold() {
    for outputs in [
        "Pump := TRUE; IF State = Running THEN FEED := NOT T.Q; END_IF;",
        "Pump := NOT T.Q; FEED := State = Running AND NOT T.Q;",
        "Pump := TRUE; FEED := NOT T.Q;",
        "Once := Once OR T.Q; FEED := State = Running AND NOT Once;",
    ] {
        for resumes_at in [30, 120] {
            let body = format!(
                "T(State <> Starting, T#6s); {outputs} IF State = Running THEN Done := T.Q; END_IF;"
            );
            let (mut rig, mut open_s) = (Rig::of(line(&body, &[])), 0.0);
            rig.set("K-R.START", 1.0);
            for cycle in 0..220 {
                if cycle == 10 {
                    rig.set("K-BATCH.HOLD", 1.0);
                } else if cycle == resumes_at {
                    resume(&mut rig);
                }
                rig.run(0.1);
                open_s += if rig.output("K-FEED") > 0.0 { 0.1 } else { 0.0 };
            }
            assert_near(open_s, 6.0, 0.25);
        }
    }
}

#[test]
fn a_timed_dose_holds_if_its_loop_does_not_control() {
    let upsets: [(_, fn(&mut Rig), _); 5] = [
        ("Mode := 1; Sp := 40.0;", |_| {}, Complete),
        ("Mode := 1; Sp := 40.0;", |it| it.force("K-FT", f32::NAN), Held),
        ("Mode := 1;", |it| it.set("K-NOTE", 3.0), Held),
        ("Sp := 40.0;", |_| {}, Held),
        ("Mode := 1; Sp := SQRT(-KG);", |_| {}, Held),
    ];
    for (orders, upset, end) in upsets {
        let body = format!(
            "IF State = Running THEN T(TRUE, T#4s); Done := T.Q; Out := TO_REAL(T.ET); {orders} END_IF;"
        );
        let mut rig = Rig::of(line(
            &body,
            &[("gain = 1", "gain = 1, track = { when = ['NOTE = 3'], output = 0 }")],
        ));
        upset(&mut rig);
        give(&mut rig, "K-R.START", 1.0, 6.0);
        assert_eq!((state(&rig), rig.get("K-P.Out") < 200.0), (end, end == Held), "{orders}");
    }
}

#[test]
fn an_element_can_be_asked_whether_it_is_a_number() {
    let source = "PROGRAM P VAR_EXTERNAL KG : REAL; FEED : BOOL; END_VAR VAR A : ARRAY[0..2] OF REAL; I : INT; END_VAR
        A[I + 1] := SQRT(-KG); FEED := A[I + 1] <> A[I + 1] AND A[I] = A[I]; Done := Done; END_PROGRAM";
    let mut rig = Rig::of(parse(&[UNIT, RECIPE].concat(), source.into()));
    give(&mut rig, "K-R.START", 1.0, 1.0);
    assert_eq!((state(&rig), rig.output("K-FEED")), (Running, 100.0));
}
