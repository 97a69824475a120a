//! What a hold or an abort makes of loops and timers, and a timed dose of a loop that does not control.

use baton_model::BatchState::*;

use super::*;
use crate::rig::assert_near;

#[test]
fn a_setpoint_is_an_aborts_own_only_if_its_state_has_chosen_it() {
    for (rest, stays) in [
        ("Sp := 90.0 - Out;", false),
        ("Mode := 0; Man := 90.0 - Out;", false),
        ("IF State = Running THEN Sp := 40.0; ELSE Sp := 40.0; END_IF;", true),
        ("Sp := SEL(State = Running, 25.0, 90.0 - Out);", true),
    ] {
        let mut rig = started(
            &format!("IF State = Running THEN Out := Out + 0.1; Mode := 1; END_IF; {rest}"),
            &[],
        );
        give(&mut rig, "K-BATCH.ABORT", 1.0, 3.0);
        assert_eq!(rig.output("K-FV") > 0.0, stays, "{rest}");
    }
}

#[test]
fn a_loop_that_cannot_act_on_an_aborts_setpoint_rests_until_an_operator_moves_it() {
    for (keys, fails_first) in
        [("", true), ("", false), (", latch = true", true), (", latch = true", false)]
    {
        let edit = ("mode = \"manual\"", &*format!("mode = 'auto'{keys}"));
        let mut rig = started("Sp := SEL(State = Running, 25.0, 40.0);", &[edit]);
        rig.force("K-FT", if fails_first { f32::NAN } else { 10.0 });
        rig.run(3.0);
        assert!(rig.output("K-FV") > 0.0);
        give(&mut rig, "K-BATCH.ABORT", 1.0, 0.5);
        assert_eq!(rig.output("K-FV") == 0.0, fails_first);
        rig.force("K-FT", f32::NAN);
        rig.run(2.5);
        assert_eq!(rig.output("K-FV"), 0.0);
        give(&mut rig, "K-FIC.MAN", 30.0, 1.0);
        assert_eq!(rig.output("K-FV"), 30.0);
    }
}

#[test]
fn a_hold_can_wait_for_a_timer_that_began_before_it() {
    let mut rig = started("T(TRUE, T#5s); IF State = Holding THEN Done := T.Q; END_IF;", &[]);
    give(&mut rig, "K-BATCH.HOLD", 1.0, 3.0);
    assert_eq!(state(&rig), Holding);
    rig.run(2.0);
    assert_eq!(state(&rig), Held);
}

#[test]
fn a_dose_is_whole_whatever_stays_on_through_a_hold() {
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
        ("Mode := 1; FEED := TRUE;", |it| it.set("K-ODD", 3.0), Held),
        ("Sp := 40.0;", |_| {}, Held),
        ("Mode := 1; Sp := SQRT(-KG);", |_| {}, Held),
    ];
    for (orders, upset, end) in upsets {
        let body = format!(
            "IF State = Running THEN T(TRUE, T#4s); Done := T.Q; Out := TIME_TO_REAL(T.ET); {orders} END_IF;"
        );
        let mut rig = Rig::of(line(
            &body,
            &[("gain = 1", "gain = 1, track = { when = ['ODD = 3'], output = 0 }")],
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
