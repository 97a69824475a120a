//! Nothing that a person has stopped starts again by itself, and nothing starts long after its order.

use baton_model::BatchState::*;

use super::*;

const STOP: &str = "D-PUMP.CMD";
const RUNS: &str = "Pump := TRUE;";

#[test]
fn a_resume_undoes_only_the_stops_from_before_it() {
    let bodies = [RUNS, "IF State <> Restarting THEN Pump := TRUE; END_IF;"];
    for (body, is_through) in bodies.into_iter().flat_map(|body| [(body, false), (body, true)]) {
        for scans in -1..6 {
            let mut rig = started(body, if is_through { &[THROUGH_HOLD] } else { &[] });
            give(&mut rig, "K-BATCH.HOLD", 1.0, 1.0);
            if scans < 0 {
                rig.set(STOP, 0.0);
                resume(&mut rig);
            } else {
                resume(&mut rig);
                rig.run(f64::from(scans) / 10.0);
                rig.set(STOP, 0.0);
            }
            rig.run(1.0);
            assert_eq!(rig.output("D-PUMP") > 0.0, scans < 0, "{body} after {scans}");
        }
    }
}

#[test]
fn no_hold_or_abort_starts_a_pump_that_was_forced_off() {
    for (order, has_blackout) in
        [("K-BATCH.HOLD", false), ("K-BATCH.ABORT", false), ("K-BATCH.ABORT", true)]
    {
        let called = [("'hold', 'abort'", RUNS)];
        let mut rig =
            start(line_with("IF State = Starting THEN Pump := TRUE; END_IF;", &called, &[]));
        assert_eq!(rig.output("D-PUMP"), 100.0);
        rig.impose("D-PUMP", 0.0, 1.0);
        rig.run(2.0);
        has_blackout.then(|| rig.restart());
        rig.run(1.0);
        give(&mut rig, order, 1.0, 1.0);
        assert_eq!(rig.output("D-PUMP"), 0.0, "{order} {has_blackout}");
    }
}

#[test]
fn a_blackout_forgets_no_saved_stop_that_the_record_lacks() {
    for is_stopped in [false, true] {
        let mut rig = start(line_with(RUNS, &[("'abort'", RUNS)], &[]));
        is_stopped.then(|| rig.set(STOP, 0.0));
        for _ in 0..2 {
            rig.restart();
            rig.run(1.0);
        }
        give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
        assert_eq!(rig.output("D-PUMP") == 0.0, is_stopped);
    }
}

#[test]
fn a_stop_that_the_record_lacks_is_not_taken_for_an_earlier_one_of_the_idle_pump() {
    for is_stopped in [false, true] {
        let mut rig = start(line_with("Pump := NOTE > 0.0;", &[("'abort'", RUNS)], &[]));
        give(&mut rig, STOP, 0.0, 1.0);
        if is_stopped {
            give(&mut rig, "K-NOTE", 1.0, 1.0);
            assert_eq!(rig.output("D-PUMP"), 100.0);
            rig.set(STOP, 0.0);
        }
        rig.restart();
        rig.run(1.0);
        give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
        assert_eq!(rig.output("D-PUMP") == 0.0, is_stopped);
    }
}

#[test]
fn no_phase_of_a_hold_starts_a_pump_after_a_blackout_until_the_batch_is_resumed() {
    let mut rig = start(line_with("", &[("'hold'", RUNS)], &[]));
    rig.restart();
    rig.run(3.0);
    assert_eq!(rig.output("D-PUMP"), 0.0);
    resume(&mut rig);
    rig.run(1.0);
    give(&mut rig, "K-BATCH.HOLD", 1.0, 3.0);
    assert_eq!(rig.output("D-PUMP"), 100.0);
}

#[test]
fn a_stop_that_lacks_an_input_holds_until_it_is_given_again() {
    let mut rig = start(line_with("", &[("'stop'", RUNS)], &[]));
    rig.force("K-KG", f32::NAN);
    give(&mut rig, "K-BATCH.STOP", 1.0, 5.0);
    rig.release("K-KG");
    rig.run(1.0);
    assert_eq!(
        (state(&rig), rig.output("D-PUMP"), rig.get("K-BATCH-HELD.ACTIVE")),
        (Held, 0.0, 1.0)
    );
    give(&mut rig, "K-BATCH.STOP", 1.0, 1.0);
    assert_eq!(rig.output("D-PUMP"), 100.0);
}

#[test]
fn a_stop_is_carried_out_though_its_phase_has_failed() {
    let dose = "Failed := KG > 90.0; IF State = Running THEN T(TRUE, T#3s); Done := T.Q; FEED := NOT Done; END_IF;";
    let mut rig = start(line_with("Failed := KG > 90.0;", &[("'stop'", dose)], &[]));
    rig.force("K-KG", 95.0);
    rig.run(1.0);
    give(&mut rig, "K-BATCH.STOP", 1.0, 2.5);
    assert_eq!(rig.output("K-FEED"), 100.0);
    rig.run(1.0);
    assert_eq!(state(&rig), Stopped);
}
