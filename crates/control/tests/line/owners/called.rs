//! The phases that a hold, a stop or an abort calls.

use baton_model::BatchState::*;
use baton_model::HoldCause;

use super::*;
use crate::rig::assert_near;

const FLUSH: &str = "IF State = Running THEN T(TRUE, T#4s); Done := T.Q; Pump := NOT Done; END_IF;";
const QUENCH: &str =
    "IF State = Running THEN T(TRUE, T#4s); Done := T.Q; FEED := NOT Done; END_IF;";
const ENDS: [(&str, &str, BatchState); 2] =
    [("'abort'", "K-BATCH.ABORT", Aborted), ("'stop'", "K-BATCH.STOP", Stopped)];

/// A second into a step that never ends.
fn flushing_on(on: &str) -> Rig {
    start(line_with("", &[(on, FLUSH), (on, QUENCH)], &[]))
}

#[test]
fn a_phase_runs_once_for_each_hold_and_once_for_an_end() {
    let mut rig = start(line_with("", &[("'hold', 'stop', 'abort'", QUENCH)], &[]));
    for (order, dose_s) in
        [("HOLD", 4.0), ("HOLD", 0.0), ("RESTART", 0.0), ("HOLD", 4.0), ("STOP", 4.0)]
    {
        match order {
            "RESTART" => resume(&mut rig),
            _ => rig.set(&format!("K-BATCH.{order}"), 1.0),
        }
        let mut on_s = seconds_on(&mut rig, "K-FEED", 2);
        if order == "STOP" {
            rig.set("K-BATCH.ABORT", 1.0);
        }
        on_s += seconds_on(&mut rig, "K-FEED", 6);
        assert_near(on_s, dose_s, 0.01);
    }
    assert_eq!(state(&rig), Aborted);
}

#[test]
fn nothing_is_quenched_before_a_step_has_begun() {
    let mut rig = Rig::of(line_with("", &[("'abort'", QUENCH)], &[]));
    rig.loses_saves = true;
    give(&mut rig, "K-R.START", 1.0, 1.0);
    rig.set("K-BATCH.ABORT", 1.0);
    assert_eq!((seconds_on(&mut rig, "K-FEED", 2), state(&rig)), (0.0, Aborted));
}

#[test]
fn one_that_works_through_the_hold_does_not_keep_the_batch_from_its_resume() {
    let line = line_with("", &[("'hold'], through_hold = true, leaves = [", "Pump := TRUE;")], &[]);
    let mut rig = start(line);
    give(&mut rig, "K-BATCH.HOLD", 1.0, 1.0);
    assert_eq!((state(&rig), rig.output("D-PUMP")), (Held, 100.0));
    resume(&mut rig);
    assert_eq!((seconds_on(&mut rig, "D-PUMP", 1), state(&rig)), (0.0, Running));
}

#[test]
fn a_step_that_works_through_a_hold_stirs_until_the_quench_has_ended() {
    let mut rig = start(line_with("Pump := TRUE;", &[("'abort'", QUENCH)], &[THROUGH_HOLD]));
    rig.set("K-BATCH.ABORT", 1.0);
    assert_eq!(seconds_on(&mut rig, "D-PUMP", 4), 4.0);
    rig.run(0.5);
    assert_eq!((state(&rig), rig.output("D-PUMP")), (Aborted, 0.0));
}

#[test]
fn a_trip_suspends_only_its_own_phase_and_a_second_order_gives_the_rest() {
    for (on, order, end) in ENDS {
        for is_mended in [true, false] {
            let mut rig = flushing_on(on);
            rig.set(order, 1.0);
            let mut flushed_s = seconds_on(&mut rig, "D-PUMP", 1);
            rig.set("K-ODD", 2.0);
            assert_near(flushed_s + seconds_on(&mut rig, "K-FEED", 9), 4.0, 0.01);
            assert!(state(&rig) == Held && has_held_for(&rig, "in vain for D-PUMP"));
            if is_mended {
                rig.set("K-ODD", 0.0);
                give(&mut rig, "D-PUMP.TRIP", 0.0, 0.5);
            }
            rig.set(order, 1.0);
            flushed_s += seconds_on(&mut rig, "D-PUMP", 6);
            assert_near(flushed_s, if is_mended { 4.0 } else { 0.9 }, 0.01);
            assert_eq!(state(&rig), if is_mended || end == Aborted { end } else { Held });
        }
    }
}

#[test]
fn no_end_starts_a_motor_that_an_operator_has_stopped_until_it_is_given_again() {
    for (on, order, end) in ENDS {
        let mut rig = flushing_on(on);
        give(&mut rig, "D-PUMP.CMD", 1.0, 1.0);
        give(&mut rig, "D-PUMP.CMD", 0.0, 1.0);
        rig.set(order, 1.0);
        assert_eq!((seconds_on(&mut rig, "D-PUMP", 6), state(&rig)), (0.0, Held));
        resume(&mut rig);
        assert_eq!((seconds_on(&mut rig, "D-PUMP", 6), state(&rig)), (4.0, end));
    }
}

#[test]
fn a_blackout_forgets_no_operators_stop_and_one_of_an_idle_motor_counts_for_nothing() {
    for (commands, flush_s) in [(&[1.0, 0.0, 0.0][..], 0.0), (&[0.0], 4.0), (&[1.0, 0.0, 1.0], 4.0)]
    {
        for has_blackout in [false, true] {
            let mut rig = flushing_on("'abort'");
            for &command in commands {
                give(&mut rig, "D-PUMP.CMD", command, 1.0);
            }
            if has_blackout {
                rig.restart();
                rig.run(3.0);
            }
            rig.set("K-BATCH.ABORT", 1.0);
            assert_eq!(seconds_on(&mut rig, "D-PUMP", 6), flush_s, "{commands:?} {has_blackout}");
        }
    }
}

#[test]
fn a_batch_that_ends_doses_no_more_after_a_blackout_until_it_is_told_again() {
    for (on, order, end) in ENDS {
        for resumes in [false, true] {
            let mut rig = start(line_with("", &[(on, QUENCH)], &[]));
            rig.set(order, 1.0);
            let mut on_s = seconds_on(&mut rig, "K-FEED", 2);
            for _ in 0..2 {
                rig.restart();
                assert_eq!((seconds_on(&mut rig, "K-FEED", 1), state(&rig)), (0.0, Held));
                assert_eq!(rig.get("K-BATCH.CAUSE"), f64::from(HoldCause::MemoryLost as u8));
            }
            if resumes {
                resume(&mut rig);
            } else {
                rig.set(order, 1.0);
            }
            on_s += seconds_on(&mut rig, "K-FEED", 5);
            assert!((3.99..5.05).contains(&on_s), "{on_s} s of 4");
            assert_eq!(state(&rig), end);
        }
    }
}

#[test]
fn a_blackout_repeats_no_holds_dose() {
    let mut rig = start(line_with("", &[("'hold'", QUENCH)], &[]));
    rig.set("K-BATCH.HOLD", 1.0);
    assert_eq!(seconds_on(&mut rig, "K-FEED", 9), 4.0);
    rig.restart();
    rig.run(1.0);
    rig.set("K-BATCH.HOLD", 1.0);
    assert_eq!(seconds_on(&mut rig, "K-FEED", 9), 0.0);
}

#[test]
fn a_survivors_stop_or_abort_doses_after_a_blackout_only_once_it_is_given_again() {
    for (on, order, end) in ENDS {
        for (has_blackout, is_merged_late) in [(true, false), (true, true), (false, false)] {
            let mut rig = flushing_on(on);
            has_blackout.then(|| rig.restart());
            rig.run(if is_merged_late { 2.0 } else { 0.0 });
            rig.merge(order, 1.0);
            if has_blackout {
                for _ in 0..2 {
                    assert_eq!(seconds_on(&mut rig, "K-FEED", 5), 0.0, "{order} {is_merged_late}");
                    assert_eq!((state(&rig), rig.get("K-BATCH-HELD.ACTIVE")), (Held, 1.0));
                    rig.restart();
                }
                rig.run(1.0);
                rig.set(order, 1.0);
            }
            assert_eq!((seconds_on(&mut rig, "K-FEED", 9), state(&rig)), (4.0, end));
        }
    }
}

#[test]
fn a_survivors_late_stop_or_abort_runs_if_it_was_given_after_the_blackout() {
    for (on, order, _) in ENDS {
        for (is_after, wanted_s) in [(true, 4.0), (false, 0.0)] {
            let mut rig = flushing_on(on);
            let before = rig.date();
            rig.restart();
            rig.run(2.0);
            let date = if is_after { rig.date() } else { before };
            rig.run(7.0);
            rig.merge_dated(order, 1.0, Some(date));
            assert_eq!(seconds_on(&mut rig, "K-FEED", 9), wanted_s);
        }
    }
}
