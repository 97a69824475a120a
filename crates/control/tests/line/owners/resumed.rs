//! After a resume, equipment is as the batch and its steps had asked, whatever the hold has done with it.

use super::*;

fn hold(rig: &mut Rig) {
    give(rig, "K-BATCH.HOLD", 1.0, 2.0);
    assert_eq!(state(rig), BatchState::Held);
}

#[test]
fn an_answer_about_a_dose_leaves_the_stirrer_of_a_holds_phase_running() {
    let body = "IF State = Running THEN T(TRUE, T#20s); FEED := NOT T.Q; Pump := TRUE; Done := T.Q; END_IF;";
    let keeps = ("'hold'", "Pump := TRUE; IF State = Running THEN Done := FALSE; END_IF;");
    let mut rig = start(line_with(body, &[keeps], &[]));
    rig.run(2.0);
    rig.restart();
    rig.run(2.0);
    give(&mut rig, "D-PUMP.TRIP", 0.0, 0.5);
    give(&mut rig, "K-BATCH.HOLD", 1.0, 2.0);
    assert!(rig.output("D-PUMP") > 0.0 && doubt(&rig).is_some());
    say_what_was_fed(&mut rig, 6.0);
    rig.run(3.0);
    assert!(rig.output("D-PUMP") > 0.0, "it has stopped");
}

/// A complete step has given the `first` orders. P does nothing, and a hold calls a phase that gives its own for 3 s.
fn after_a_first_step(first: &str, in_the_hold: &str, edits: &[(&str, &str)]) -> Rig {
    let phases = "phases = [{ name = 'FIRST', file = 'first.st' },
        { name = 'FLUSH', file = 'flush.st', on = ['hold'], clock = [], FLUSH_KEYS }, ";
    let steps = ("steps = [{ name = \"P\" }]", "steps = [{ name = 'FIRST' }, { name = 'P' }]");
    let text =
        edited(&[UNIT, RECIPE].concat(), &[&[("phases = [", phases), steps], edits].concat());
    let running = |body: &str| program(&format!("IF State = Running THEN {body} END_IF;"), true);
    let sources = [
        ("k.st", &*running("Done := FALSE;")),
        ("first.st", &*running(&format!("{first} Done := TRUE;"))),
        ("flush.st", &*running(&format!("T(TRUE, T#3s); {in_the_hold} Done := T.Q;"))),
    ];
    start(try_parse(&text.replace(", FLUSH_KEYS", ""), &sources).unwrap())
}

#[test]
fn what_a_holds_phase_has_changed_is_as_the_batch_left_it_after_the_resume() {
    let of_the_unit =
        [("recipes =", "owns = ['FV', 'XV']\nrecipes ="), ("FLUSH_KEYS", "owns = ['FV', 'XV']")];
    let cases: [(_, _, &[_]); 7] = [
        ("Pump := FALSE;", "Pump := TRUE;", &[]),
        ("Pump := TRUE;", "Pump := NOT T.Q;", &[]),
        ("Man := 30.0;", "Man := 80.0;", &[]),
        ("Man := 30.0;", "Mode := 1;", &[]),
        ("Mode := 1; Sp := 90.0;", "Sp := 5.0;", &of_the_unit),
        ("Mode := 1; Sp := 90.0;", "Mode := 0; Man := 0.0;", &of_the_unit),
        ("OPEN := TRUE;", "", &of_the_unit),
    ];
    let values = |rig: &Rig| {
        let outputs = ["D-PUMP", "K-FV", "K-XV"].map(|it| rig.output(it));
        (outputs, ["K-FIC.SP", "K-FIC.MODE"].map(|it| rig.get(it)))
    };
    for (first, in_the_hold, edits) in cases {
        for has_blackout in [false, true] {
            let mut rig = after_a_first_step(first, in_the_hold, edits);
            rig.force("K-FT", 10.0);
            rig.run(5.0);
            let before = values(&rig);
            give(&mut rig, "K-BATCH.HOLD", 1.0, 5.0);
            if has_blackout {
                rig.restart();
                rig.run(1.0);
            }
            resume(&mut rig);
            rig.run(5.0);
            assert_eq!(
                (state(&rig), values(&rig)),
                (BatchState::Running, before),
                "{first} {in_the_hold}"
            );
        }
    }
}

#[test]
fn what_a_person_stops_or_sets_in_the_hold_stands_after_the_resume() {
    let of_the_unit = ("recipes =", "owns = ['FV']\nrecipes =");
    let owns = ("FLUSH_KEYS", "owns = ['FV', 'D-PUMP']");
    for has_blackout in [false, true] {
        let orders = "Pump := TRUE; Sp := 90.0;";
        let mut rig = after_a_first_step(orders, "Pump := TRUE; Sp := 5.0;", &[of_the_unit, owns]);
        give(&mut rig, "K-BATCH.HOLD", 1.0, 5.0);
        rig.set_together(&[("D-PUMP.CMD", 0.0), ("K-FIC.SP", 60.0)], 0.0);
        rig.run(1.0);
        if has_blackout {
            rig.restart();
            rig.run(1.0);
        }
        resume(&mut rig);
        assert_eq!((seconds_on(&mut rig, "D-PUMP", 2), rig.get("K-FIC.SP")), (0.0, 60.0));
    }
}

#[test]
fn what_a_step_assigns_once_in_a_hold_takes_effect_at_the_resume() {
    let body = "IF KG > 90.0 AND NOT Once THEN NOTE := 7.0; Once := TRUE; END_IF;";
    let mut rig = started(body, &[]);
    hold(&mut rig);
    rig.force("K-KG", 95.0);
    rig.run(2.0);
    rig.restart();
    rig.run(1.0);
    assert_eq!(rig.get("K-NOTE"), 0.0);
    resume(&mut rig);
    rig.run(1.0);
    assert_eq!(rig.get("K-NOTE"), 7.0);
}

#[test]
fn a_resume_starts_the_batchs_motor_that_the_safe_state_has_tripped_once_that_is_reset() {
    let mut rig = after_a_first_step("Pump := TRUE;", "", &[]);
    rig.coast(5.0);
    rig.run(5.0);
    give(&mut rig, "D-PUMP.TRIP", 0.0, 1.0);
    assert_eq!((state(&rig), rig.output("D-PUMP")), (BatchState::Held, 0.0));
    resume(&mut rig);
    rig.run(1.0);
    assert_eq!(rig.output("D-PUMP"), 100.0);
}

#[test]
fn the_batchs_motor_that_a_person_has_started_again_in_the_hold_runs_on() {
    let mut rig = after_a_first_step("Pump := TRUE;", "Pump := FALSE;", &[]);
    give(&mut rig, "D-PUMP.CMD", 0.0, 1.0);
    give(&mut rig, "K-BATCH.HOLD", 1.0, 5.0);
    give(&mut rig, "D-PUMP.CMD", 1.0, 1.0);
    resume(&mut rig);
    rig.run(1.0);
    assert_eq!(rig.output("D-PUMP"), 100.0);
}

#[test]
fn a_dose_whose_request_someone_else_takes_back_holds_and_is_not_complete() {
    let body = "IF State = Running THEN T(TRUE, T#6s); Done := T.Q; IF NOT Once THEN OPEN := TRUE; END_IF; Once := TRUE; END_IF;";
    let mut rig = started(body, &[]);
    give(&mut rig, "K-OPEN", 0.0, 9.0);
    assert!(state(&rig) == BatchState::Held && has_held_for(&rig, "in vain for K-XV"));
}

#[test]
fn what_a_step_does_while_it_works_through_the_hold_stands_after_the_resume() {
    let of_the_unit = ("recipes =", "owns = ['D-PUMP']\nrecipes =");
    let then_q = ("{ name = \"P\" }", "{ name = 'P' }, { name = 'Q' }");
    let idle_q = ("\"Q\", file = \"k.st\"", "'Q', file = 'c0.st'");
    for done in ["Once", "FALSE"] {
        let body = format!(
            "IF State = Running THEN IF (KG > 90.0) <> Once OR Out = 0.0 THEN Once := KG > 90.0; Pump := NOT Once; END_IF;
            Out := 1.0; Done := {done}; END_IF;"
        );
        let edits = [of_the_unit, then_q, idle_q, THROUGH_HOLD, (", Q_KEYS", "")];
        let mut rig = start(line_with(&body, &[("'stop'", "")], &edits));
        hold(&mut rig);
        assert_eq!(rig.output("D-PUMP"), 100.0);
        rig.force("K-KG", 95.0);
        rig.run(1.0);
        resume(&mut rig);
        assert_eq!((seconds_on(&mut rig, "D-PUMP", 3), state(&rig)), (0.0, BatchState::Running));
    }
}

#[test]
fn a_sequence_that_comes_to_its_end_in_a_hold_is_complete_at_the_resume() {
    let body = "IF Once THEN Done := TRUE; Once := FALSE; Out := KG; ELSE FEED := TRUE; Once := KG > Out + 60.0; END_IF;";
    let mut rig = started(body, &[]);
    hold(&mut rig);
    rig.force("K-KG", 70.0);
    rig.run(2.0);
    resume(&mut rig);
    assert_eq!((seconds_on(&mut rig, "K-FEED", 2), state(&rig)), (0.0, BatchState::Complete));
}

#[test]
fn a_stop_that_logic_gives_only_because_it_is_held_ends_with_the_hold() {
    for stop in
        ["IF Done THEN Pump := FALSE; END_IF;", "IF State <> Running THEN Pump := FALSE; END_IF;"]
    {
        let body = format!(
            "IF State = Running AND NOT Once THEN Pump := TRUE; Once := TRUE; END_IF; {stop}"
        );
        let mut rig = started(&body, &[]);
        hold(&mut rig);
        resume(&mut rig);
        rig.run(1.0);
        assert_eq!(rig.output("D-PUMP"), 100.0, "{stop}");
    }
}

#[test]
fn a_resume_that_fails_at_once_keeps_nothing_of_the_holds_phase() {
    let fails = "IF State = Running THEN Failed := NOTE = 1.0; END_IF;";
    let flushes = ("'hold'", "IF State = Running THEN Pump := TRUE; Done := TRUE; END_IF;");
    let edits = [THROUGH_HOLD, ("recipes =", "owns = ['D-PUMP']\nrecipes =")];
    let mut rig = start(line_with(fails, &[flushes], &edits));
    give(&mut rig, "K-NOTE", 1.0, 2.0);
    resume(&mut rig);
    rig.run(2.0);
    give(&mut rig, "K-NOTE", 0.0, 1.0);
    resume(&mut rig);
    assert_eq!((seconds_on(&mut rig, "D-PUMP", 3), state(&rig)), (0.0, BatchState::Running));
}

#[test]
fn a_holds_phase_starts_none_of_the_batchs_motors_that_it_does_not_ask_for() {
    let mut rig =
        after_a_first_step("Pump := TRUE;", "IF KG > 80.0 THEN Pump := TRUE; END_IF;", &[]);
    rig.set("K-BATCH.HOLD", 1.0);
    assert_eq!(seconds_on(&mut rig, "D-PUMP", 5), 0.0);
    resume(&mut rig);
    rig.run(1.0);
    assert_eq!(rig.output("D-PUMP"), 100.0);
}

#[test]
fn a_loop_that_a_holds_or_an_aborts_phase_has_put_in_manual_controls_again_for_the_next_batch() {
    for on in ["'hold'", "'abort'"] {
        let warms = "IF State = Running THEN Mode := 0; Man := 10.0; Done := TRUE; END_IF;";
        let mut rig = start(line_with(
            "Sp := 90.0;",
            &[(on, warms)],
            &[("mode = \"manual\"", "mode = 'auto'")],
        ));
        hold(&mut rig);
        give(&mut rig, "K-BATCH.ABORT", 1.0, 2.0);
        assert_eq!((rig.output("K-FV"), rig.get("K-FIC.MODE")), (0.0, 1.0), "{on}");
    }
}

#[test]
fn a_step_that_works_through_the_hold_has_its_motor_back_once_the_holds_phase_is_done() {
    let stops = "IF State = Running THEN T(TRUE, T#2s); Pump := FALSE; Done := T.Q; END_IF;";
    let mut rig = start(line_with("Pump := TRUE;", &[("'hold'", stops)], &[THROUGH_HOLD]));
    give(&mut rig, "K-BATCH.HOLD", 1.0, 1.0);
    assert_eq!(rig.output("D-PUMP"), 0.0);
    rig.run(2.0);
    assert_eq!(rig.output("D-PUMP"), 100.0);
}
