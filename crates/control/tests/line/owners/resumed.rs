//! Phases that `baton check` accepts, and that do other than their text says in a hold or after it.

use baton_known::still_fails;

use super::*;

fn hold(rig: &mut Rig) {
    give(rig, "K-BATCH.HOLD", 1.0, 2.0);
    assert_eq!(state(rig), BatchState::Held);
}

#[test]
fn a_pump_that_a_phase_asks_for_only_in_a_hold_does_not_start_at_the_resume() {
    let body = "CASE State OF Starting, Restarting: ; Running: FEED := TRUE; Done := FALSE;
        ELSE Pump := TRUE; END_CASE;";
    let mut rig = started(body, &[]);
    hold(&mut rig);
    resume(&mut rig);
    rig.run(3.0);
    assert!(rig.output("K-FEED") > 0.0);
    still_fails("a-holds-pump-starts-at-the-resume", "the pump runs", || {
        assert_eq!(rig.output("D-PUMP"), 0.0, "the pump runs");
    });
}

#[test]
fn a_valve_that_a_phase_opens_in_a_hold_opens_unless_the_file_is_refused() {
    let mut rig =
        started("FEED := State = Held; IF State = Running THEN Done := FALSE; END_IF;", &[]);
    hold(&mut rig);
    still_fails("a-holds-logic-is-dropped-unnamed", "it is shut", || {
        assert!(rig.output("K-FEED") > 0.0, "it is shut");
    });
}

#[test]
fn a_wait_in_restarting_keeps_the_feed_shut_unless_the_file_is_refused() {
    let body = "IF State = Starting OR State = Restarting THEN Done := KG < 60.0; END_IF;
        FEED := State = Running;";
    let mut rig = started(body, &[]);
    assert!(rig.output("K-FEED") > 0.0);
    hold(&mut rig);
    rig.force("K-KG", 95.0);
    rig.run(1.0);
    resume(&mut rig);
    rig.run(2.0);
    still_fails("a-resume-skips-its-wait", "it feeds", || {
        assert_eq!(rig.output("K-FEED"), 0.0, "it feeds");
    });
}

#[test]
fn what_one_feed_of_a_phase_ran_over_is_not_taken_from_the_next() {
    let body = "IF State = Running THEN T(TRUE, T#4s); U(T.Q, T#6s);
        FEED := NOT T.Q; OPEN := T.Q AND NOT U.Q; Done := U.Q; END_IF;";
    let mut rig = started(body, &[]);
    rig.run(2.0);
    rig.restart();
    rig.run(2.0);
    // The first feed stayed open until its device's watchdog.
    assert!(doubt(&rig).is_some());
    say_what_was_fed(&mut rig, 6.2);
    resume(&mut rig);
    let second_s = seconds_on(&mut rig, "K-XV", 20);
    assert_eq!(state(&rig), BatchState::Complete);
    still_fails("an-overrun-is-taken-from-the-next-feed", "it is short", || {
        assert!(second_s > 5.5, "it is short: {second_s} s of 6");
    });
}

#[test]
fn a_pump_that_a_holds_phase_has_run_is_as_the_batch_left_it_after_the_resume() {
    let body = "IF State = Running THEN Done := FALSE; END_IF;";
    let steps = "steps = [{ name = 'FIRST' }, { name = \"P\" }]";
    let edits = [("steps = [{ name = \"P\" }]", steps)];
    let mut text = edited(&[UNIT, RECIPE].concat(), &edits);
    let phases = "phases = [{ name = 'FIRST', file = 'first.st' },
        { name = 'FLUSH', file = 'flush.st', on = ['hold'] }, ";
    text = text.replace("phases = [", phases);
    let sources = [
        ("k.st", program(body, true)),
        ("first.st", program("IF State = Running THEN Pump := FALSE; Done := TRUE; END_IF;", true)),
        (
            "flush.st",
            program(
                "IF State = Running THEN T(TRUE, T#3s); Pump := TRUE; Done := T.Q; END_IF;",
                true,
            ),
        ),
    ];
    let sources = Vec::from_iter(sources.iter().map(|(name, text)| (*name, text.as_str())));
    let mut rig = start(try_parse(&text, &sources).unwrap());
    rig.run(2.0);
    give(&mut rig, "K-BATCH.HOLD", 1.0, 2.0);
    assert!(rig.output("D-PUMP") > 0.0);
    rig.run(3.0);
    resume(&mut rig);
    rig.run(4.0);
    assert_eq!(state(&rig), BatchState::Running);
    still_fails("a-holds-order-outlasts-the-resume", "the pump runs", || {
        assert_eq!(rig.output("D-PUMP"), 0.0, "the pump runs");
    });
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
    still_fails("an-answer-stops-the-holds-stirrer", "it has stopped", || {
        assert!(rig.output("D-PUMP") > 0.0, "it has stopped");
    });
}
