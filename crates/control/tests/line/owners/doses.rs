//! A timed dose is given once and whole, or its record says why not. Nothing that a person stopped starts again.

use baton_model::BatchState::*;

use super::*;
use crate::rig::assert_near;

/// For how long an actuator is on in a whole batch, which is held for a time after its first second.
fn through_a_hold(body: &str, actuator: &str, held_s: u32) -> f64 {
    let body = format!("T(State <> Starting, T#6s); {body}");
    let mut rig = Rig::of(line(&body, &[("\"YV\",", "'YV', follows = 'P.On',")]));
    rig.set("K-R.START", 1.0);
    let mut on_s = seconds_on(&mut rig, actuator, 1);
    rig.set("K-BATCH.HOLD", 1.0);
    on_s += seconds_on(&mut rig, actuator, held_s);
    resume(&mut rig);
    on_s + seconds_on(&mut rig, actuator, 12)
}

#[test]
fn a_dose_that_ran_on_through_a_hold_is_not_repeated_for_the_sake_of_another_output() {
    for (body, actuator) in [
        ("FEED := NOT T.Q; IF State = Running THEN Pump := TRUE; Done := T.Q; END_IF;", "K-FEED"),
        ("FEED := NOT Once; Once := Once OR T.Q; Pump := State = Running;", "K-FEED"),
        ("Pump := NOT T.Q; FEED := State = Running;", "D-PUMP"),
        ("OPEN := NOT T.Q; Pump := State = Running;", "K-XV"),
        ("On := NOT T.Q; Pump := State = Running;", "K-YV"),
    ] {
        for held_s in [3, 12] {
            let on_s = through_a_hold(body, actuator, held_s);
            assert!((on_s - 6.0).abs() < 0.35, "{on_s} s with {body}");
        }
    }
}

#[test]
fn no_stage_ends_in_a_hold_that_has_stopped_its_dose() {
    for (body, actuator) in [
        ("FEED := State = Running AND NOT Once; Pump := TRUE;", "K-FEED"),
        (
            "FEED := State = Running AND NOT Once; U(State = Holding, T#9s); Done := U.Q OR State = Starting OR State = Restarting;",
            "K-FEED",
        ),
        ("On := State = Running AND NOT Once;", "K-YV"),
    ] {
        let on_s = through_a_hold(&format!("Once := Once OR T.Q; {body}"), actuator, 12);
        assert!((on_s - 6.0).abs() < 0.35, "{on_s} s with {body}");
    }
}

#[test]
fn a_hold_still_stops_what_it_would_some_time_after_a_stage() {
    let body = "Pump := NOT U.Q; U(Once, T#2s); Once := T.Q; FEED := State = Running AND NOT Once;";
    let mut rig = started(&format!("T(TRUE, T#6s); {body}"), &[]);
    rig.set("K-BATCH.HOLD", 1.0);
    assert_near(seconds_on(&mut rig, "D-PUMP", 30), 7.0, 0.5);
}

fn flushing_in(state: BatchState) -> Rig {
    let flush = "T(TRUE, T#4s); Done := T.Q; Pump := NOT Done; FEED := NOT Done;";
    started(&format!("IF State = {state} THEN {flush} END_IF;"), &[])
}

fn doubts_the_pump(rig: &Rig) -> bool {
    let says = |why: &str| why.contains("cannot time its work: D-PUMP");
    record(rig).iter().any(|it| matches!(&it.1, Entry::Cause { why, .. } if says(why)))
}

#[test]
fn an_abort_whose_pump_trips_goes_on_with_the_rest_and_says_that_its_dose_is_in_doubt() {
    for trips in [false, true] {
        let mut rig = flushing_in(Aborting);
        give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
        rig.set("K-ODD", if trips { 2.0 } else { 0.0 });
        assert_near(seconds_on(&mut rig, "K-FEED", 5), 3.0, 0.25);
        assert_eq!((state(&rig), doubts_the_pump(&rig)), (Aborted, trips));
    }
}

#[test]
fn an_abort_whose_pump_trips_beside_a_quench_can_give_the_rest() {
    baton_known::still_fails("a-trip-cuts-an-aborts-dose-short", "s of 4", || {
        let mut rig = flushing_in(Aborting);
        rig.set("K-BATCH.ABORT", 1.0);
        let mut on_s = seconds_on(&mut rig, "D-PUMP", 1);
        give(&mut rig, "K-ODD", 2.0, 9.0);
        rig.set("K-ODD", 0.0);
        give(&mut rig, "D-PUMP.TRIP", 0.0, 0.5);
        rig.set("K-BATCH.ABORT", 1.0);
        on_s += seconds_on(&mut rig, "D-PUMP", 6);
        assert!((on_s - 4.0).abs() < 0.35, "{on_s} s of 4");
    });
}

#[test]
fn a_hold_prolongs_neither_of_two_outputs_that_one_timer_ends() {
    baton_known::still_fails("a-shared-timer-prolongs-a-dose", "the pump", || {
        let body = "Pump := NOT T.Q; FEED := State = Running AND NOT T.Q;";
        assert_near(through_a_hold(body, "K-FEED", 3), 6.0, 0.35);
        let on_s = through_a_hold(body, "D-PUMP", 3);
        assert!((on_s - 6.0).abs() < 0.35, "the pump ran for {on_s} s of 6");
    });
}

#[test]
fn neither_an_abort_nor_a_stop_starts_a_motor_that_an_operator_has_stopped() {
    for (ending, order, end) in [(Aborting, "ABORT", Aborted), (Stopping, "STOP", Held)] {
        let mut rig = flushing_in(ending);
        give(&mut rig, "D-PUMP.CMD", 1.0, 1.0);
        give(&mut rig, "D-PUMP.CMD", 0.0, 1.0);
        rig.set(&format!("K-BATCH.{order}"), 1.0);
        assert_eq!(seconds_on(&mut rig, "D-PUMP", 6), 0.0);
        assert_eq!((state(&rig), doubts_the_pump(&rig)), (end, true));
        resume(&mut rig);
        assert_near(seconds_on(&mut rig, "D-PUMP", 6), if end == Held { 4.0 } else { 0.0 }, 0.35);
    }
}

#[test]
fn a_stop_of_an_idle_motor_does_not_keep_it_from_an_abort() {
    let mut rig = flushing_in(Aborting);
    give(&mut rig, "D-PUMP.CMD", 0.0, 1.0);
    rig.set("K-BATCH.ABORT", 1.0);
    assert_near(seconds_on(&mut rig, "D-PUMP", 6), 4.0, 0.35);
}

#[test]
fn a_blackout_forgets_no_operators_stop() {
    for (commands, quench_s) in
        [(&[1.0, 0.0, 0.0][..], 0.0), (&[0.0], 4.0), (&[1.0, 0.0, 1.0], 4.0)]
    {
        let mut rig = flushing_in(Aborting);
        commands.iter().for_each(|&it| give(&mut rig, "D-PUMP.CMD", it, 1.0));
        rig.restart();
        rig.run(3.0);
        give(&mut rig, "D-PUMP.TRIP", 0.0, 1.0);
        rig.set("K-BATCH.ABORT", 1.0);
        assert_near(seconds_on(&mut rig, "D-PUMP", 6), quench_s, 0.35);
    }
}

#[test]
fn the_kettle_is_not_held_again_for_a_thermometer_without_which_it_was_resumed() {
    let mut rig = kettle_in("CONDENSE");
    rig.force("K1-TEMP", f32::NAN);
    rig.run(4.0);
    let last = |rig: &Rig, is_it: fn(Entry) -> bool| {
        rig.books["batch/K1"].iter().rfind(|it| is_it(Entry::of(it).unwrap())).unwrap().number
            as f64
    };
    let held_at = last(&rig, |it| matches!(it, Entry::State { .. }));
    give(&mut rig, "K1-BATCH.RESTART", held_at, 4.0);
    assert_eq!(BatchState::of(rig.get("K1-BATCH.STATE")), Running);
    assert_eq!(rig.output("K1-STEAM"), 0.0);
    assert!(last(&rig, |it| matches!(it, Entry::Asked { .. })) > held_at);
}

fn kettle_in(step: &str) -> Rig {
    let (mut rig, point) = (kettle(), format!("K1-UF-{step}.STATE"));
    assert!((0..600).any(|_| (rig.run(0.1), BatchState::of(rig.get(&point)) == Running).1));
    rig
}

#[test]
fn the_kettle_holds_and_cools_if_its_stirrer_is_stopped_or_its_thermometer_fails() {
    let upsets: [fn(&mut Rig); 3] = [
        |it| it.set("K1-AGITATOR.CMD", 0.0),
        |it| it.impose("K1-AGITATOR", 0.0, 60.0),
        |it| it.force("K1-TEMP", f32::NAN),
    ];
    for (step, upset) in
        ["ACIDIFY", "CONDENSE"].iter().flat_map(|it| upsets.map(|upset| (it, upset)))
    {
        let mut rig = kettle_in(step);
        upset(&mut rig);
        rig.run(4.0);
        assert_eq!(BatchState::of(rig.get("K1-BATCH.STATE")), Held, "{step}");
        assert_eq!(["K1-STEAM", "K1-ACID"].map(|it| rig.output(it)), [0.0; 2], "{step}");
    }
}

#[test]
fn the_kettle_takes_caustic_though_its_thermometer_has_failed() {
    let mut rig = kettle_in("ALKALI");
    rig.force("K1-TEMP", f32::NAN);
    rig.run(9.0);
    assert_eq!(BatchState::of(rig.get("K1-UF-ALKALI.STATE")), Complete);
}

/// How long a dose of a minute feeds in all, if a blackout comes after so many seconds of it.
fn through_a_blackout(count: &str, after_s: u32, is_held_first: bool) -> f64 {
    let body = format!("IF State = Running THEN {count} FEED := NOT Done; END_IF;");
    let mut rig = Rig::of(line(&body, &[]));
    rig.set("K-R.START", 1.0);
    let mut on_s = seconds_on(&mut rig, "K-FEED", after_s);
    if is_held_first {
        give(&mut rig, "K-BATCH.HOLD", 1.0, 30.0);
    }
    for _ in 0..2 {
        rig.restart();
        on_s += seconds_on(&mut rig, "K-FEED", 5);
    }
    resume(&mut rig);
    on_s + seconds_on(&mut rig, "K-FEED", 90)
}

const BY_A_TIMER: &str = "T(TRUE, T#60s); Done := T.Q;";

#[test]
fn after_a_blackout_a_timed_dose_goes_on_from_its_last_second_however_it_counts() {
    for count in [
        BY_A_TIMER,
        "T(TRUE, T#60s); Done := T.Q; Out := TIME_TO_REAL(T.ET);",
        "Out := Out + TIME_TO_REAL(CYCLE_TIME()); Done := Out >= 6E4;",
        "IF NOT Once THEN U.PT := REAL_TO_TIME(Out); END_IF; Once := TRUE; T(TRUE, T#1h); Out := TIME_TO_REAL(U.PT + T.ET); Done := Out >= 6E4;",
        "IF NOT Once THEN U.PT := TIME(); END_IF; Once := TRUE; Done := TIME() - U.PT >= T#60s;",
    ] {
        for (is_held_first, most) in [(false, 61.05), (true, 60.35)] {
            let on_s = through_a_blackout(count, 44, is_held_first);
            assert!((59.65..most).contains(&on_s), "{on_s} s with {count}");
        }
    }
}

#[test]
fn after_a_blackout_a_dose_goes_on_whenever_its_timer_next_runs() {
    let dose = "T(TRUE, T#30s); FEED := NOT T.Q; Done := T.Q;";
    let total = "IF NOT Once THEN U.PT := REAL_TO_TIME(Out); END_IF; Once := TRUE; T(TRUE, T#1h);
        Out := TIME_TO_REAL(U.PT + T.ET); Done := Out >= 3E4; FEED := NOT Done;";
    let running = |it: &str| format!("IF State = Running THEN {it} Pump := TRUE; END_IF;");
    for (body, order) in [
        (running(&format!("IF Pump THEN {dose} END_IF;")), None),
        (running(&format!("IF Pump THEN {total} END_IF;")), None),
        (running("T(Pump, T#30s); FEED := Pump AND NOT T.Q; Out := TIME_TO_REAL(T.ET);"), None),
        (running("Pulse(TRUE, T#30s); FEED := Pulse.Q;"), None),
        ("T(State <> Starting, T#30s); FEED := NOT T.Q;".into(), Some("K-BATCH.HOLD")),
        (format!("IF State = Stopping THEN {dose} END_IF;"), Some("K-BATCH.STOP")),
        (format!("IF State = Aborting THEN {dose} END_IF;"), Some("K-BATCH.ABORT")),
    ] {
        let mut rig = Rig::of(line(&body, &[]));
        rig.set("K-R.START", 1.0);
        let mut on_s = seconds_on(&mut rig, "K-FEED", 1);
        order.into_iter().for_each(|it| rig.set(it, 1.0));
        on_s += seconds_on(&mut rig, "K-FEED", 21);
        for _ in 0..2 {
            rig.restart();
            on_s += seconds_on(&mut rig, "K-FEED", 1);
        }
        give(&mut rig, "D-PUMP.TRIP", 0.0, 0.2);
        resume(&mut rig);
        on_s += seconds_on(&mut rig, "K-FEED", 40);
        assert!((30.0..33.0).contains(&on_s), "{on_s} s with {body}");
    }
}

#[test]
fn an_abort_that_uses_a_doses_timer_afresh_is_not_cut_short_by_a_blackout() {
    let body = "IF State = Running THEN T(Pump, T#30s); Pump := TRUE; END_IF;
        IF State = Aborting THEN T(Once, T#5s); Once := TRUE; FEED := NOT T.Q; Done := T.Q; END_IF;";
    let mut rig = started(body, &[]);
    rig.run(21.0);
    rig.restart();
    rig.run(2.0);
    rig.set("K-BATCH.ABORT", 1.0);
    assert_near(seconds_on(&mut rig, "K-FEED", 9), 5.0, 0.35);
}

#[test]
fn a_later_stages_timer_is_not_recalled_to_run_out_while_an_earlier_stage_is_repeated() {
    let body = "IF State = Running THEN U(TRUE, T#9s); IF U.Q THEN T(TRUE, T#20s); FEED := NOT T.Q; END_IF; END_IF;";
    let mut rig = started(body, &[]);
    rig.run(21.0);
    rig.restart();
    rig.run(2.0);
    resume(&mut rig);
    assert!(seconds_on(&mut rig, "K-FEED", 40) >= 7.0);
}

#[test]
fn a_blackout_repeats_no_holds_dose() {
    let body = "IF State = Holding THEN T(TRUE, T#3s); Done := T.Q; FEED := NOT Done; END_IF;";
    let mut rig = Rig::of(line(body, &[]));
    give(&mut rig, "K-R.START", 1.0, 1.0);
    rig.set("K-BATCH.HOLD", 1.0);
    assert_near(seconds_on(&mut rig, "K-FEED", 9), 3.0, 0.35);
    rig.restart();
    assert_eq!(seconds_on(&mut rig, "K-FEED", 9), 0.0);
}

#[test]
fn a_blackout_repeats_no_part_of_a_dose() {
    assert_near(through_a_blackout(BY_A_TIMER, 48, false), 60.0, 1.0);
}

#[test]
fn a_survivors_stop_or_abort_doses_after_a_blackout_only_once_it_is_given_again() {
    for (ending, order, end) in
        [(Aborting, "K-BATCH.ABORT", Aborted), (Stopping, "K-BATCH.STOP", Stopped)]
    {
        for (has_blackout, is_merged_late) in [(true, false), (true, true), (false, false)] {
            let mut rig = flushing_in(ending);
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
            assert_near(seconds_on(&mut rig, "K-FEED", 9), 4.0, 0.35);
            assert_eq!(state(&rig), end);
        }
    }
}

#[test]
fn a_survivors_late_stop_or_abort_runs_if_it_was_given_after_the_blackout() {
    for (ending, order) in [(Aborting, "K-BATCH.ABORT"), (Stopping, "K-BATCH.STOP")] {
        for (is_after, wanted_s) in [(true, 4.0), (false, 0.0)] {
            let mut rig = flushing_in(ending);
            let before = rig.date();
            rig.restart();
            rig.run(2.0);
            let date = if is_after { rig.date() } else { before };
            rig.run(7.0);
            rig.merge_dated(order, 1.0, Some(date));
            assert_near(seconds_on(&mut rig, "K-FEED", 9), wanted_s, 0.35);
        }
    }
}

#[test]
fn a_blackout_repeats_nothing_that_was_dosed_while_nothing_could_be_saved() {
    baton_known::still_fails("a-blackout-repeats-what-a-survivor-dosed", "s of 60", || {
        let body = format!("IF State = Running THEN {BY_A_TIMER} FEED := NOT Done; END_IF;");
        let mut rig = Rig::of(line(&body, &[]));
        rig.set("K-R.START", 1.0);
        let mut on_s = seconds_on(&mut rig, "K-FEED", 2);
        rig.loses_saves = true;
        on_s += seconds_on(&mut rig, "K-FEED", 20);
        rig.loses_saves = false;
        rig.restart();
        on_s += seconds_on(&mut rig, "K-FEED", 5);
        let warns =
            |it: &Entry| matches!(it, Entry::Cause { why, .. } if why.contains("an unknown time"));
        assert!(
            state(&rig) == Held && record(&rig).iter().any(|it| warns(&it.1)),
            "it is not said"
        );
        resume(&mut rig);
        on_s += seconds_on(&mut rig, "K-FEED", 90);
        assert!(on_s < 61.05, "{on_s} s of 60");
    });
}

#[test]
fn a_dose_that_makes_up_for_a_blackout_by_itself_is_not_cut_short() {
    let count = "T(TRUE, T#1h); Out := TIME_TO_REAL(U.PT + T.ET); Done := Out >= 6E4; END_IF;
        IF MEMORY_LOST() THEN U.PT := REAL_TO_TIME(Out); END_IF; IF State = Running THEN";
    assert_near(through_a_blackout(count, 20, true), 60.0, 0.35);
}

#[test]
fn a_loop_stays_as_a_hold_has_left_it_through_a_blackout_unless_that_was_at_rest() {
    for (hold, stays) in
        [("Sp := 25.0;", true), ("Mode := 0; Man := 70.0;", true), ("N := 0.0;", false)]
    {
        let body =
            format!("CASE State OF Running: Mode := 1; Sp := 40.0; Holding: {hold} END_CASE;");
        let mut rig = started(&body, &[]);
        give(&mut rig, "K-BATCH.HOLD", 1.0, 3.0);
        for _ in 0..2 {
            rig.coast(5.0);
            rig.restart();
            rig.run(5.0);
            assert_eq!((state(&rig), rig.output("K-FV") > 0.0), (Held, stays), "{hold}");
        }
    }
}

#[test]
fn an_abort_that_a_trip_has_brought_to_a_stand_holds_and_then_gives_the_rest_or_ends_without_it() {
    for is_mended in [true, false] {
        let body = "IF State = Aborting THEN T(TRUE, T#4s); Done := T.Q; Pump := NOT Done; END_IF;";
        let mut rig = started(body, &[]);
        give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
        give(&mut rig, "K-ODD", 2.0, 9.0);
        assert_eq!((state(&rig), doubts_the_pump(&rig)), (Held, true));
        if is_mended {
            rig.set("K-ODD", 0.0);
            give(&mut rig, "D-PUMP.TRIP", 0.0, 0.5);
        }
        rig.set("K-BATCH.ABORT", 1.0);
        assert_near(seconds_on(&mut rig, "D-PUMP", 6), if is_mended { 3.0 } else { 0.0 }, 0.35);
        assert_eq!(state(&rig), Aborted);
    }
}

#[test]
fn the_record_says_when_a_hold_keeps_only_one_of_the_outputs_that_a_timer_ends() {
    for (pump, lines) in [("NOT T.Q", 1), ("TRUE", 0)] {
        let body = format!("T(TRUE, T#60s); Pump := {pump}; FEED := State = Running AND NOT T.Q;");
        let mut rig = started(&body, &[]);
        give(&mut rig, "K-BATCH.HOLD", 1.0, 3.0);
        resume(&mut rig);
        rig.run(1.0);
        let says =
            |it: &Entry| matches!(it, Entry::Upset { text, .. } if text.contains("runs longer"));
        assert_eq!(record(&rig).iter().filter(|it| says(&it.1)).count(), lines);
    }
}

/// Where a dose of 4 s ends up, if it makes this demand and its valve follows `value`.
fn end_of_a_gated_dose(value: &str, demand: &str) -> BatchState {
    let gate =
        format!("calculations = [{{ name = 'GATE', value = '{value}', span = [0, 1] }}]\nphases");
    let body = format!("IF State = Running THEN T(TRUE, T#4s); Done := T.Q; {demand} END_IF;");
    let mut rig = started(
        &body,
        &[
            ("\"YV\",", "'YV', follows = 'GATE',"),
            ("phases", &gate),
            ("points = [", "points = [{ name = 'PERMIT', span = [0, 1] }, "),
        ],
    );
    rig.run(4.0);
    state(&rig)
}

#[test]
fn a_dose_holds_behind_a_cut_off_that_its_phase_cannot_see() {
    let end = end_of_a_gated_dose("SEL(FT > 50, 0, P.On)", "On := TRUE;");
    baton_known::still_fails("a-dose-counts-behind-a-cut-off", "Complete unfed", || {
        assert_eq!(end, Held, "it is {end:?} unfed");
    });
}

#[test]
fn a_shut_follower_holds_a_batch_only_if_its_phase_asked_for_it_and_cannot_see_why() {
    for (value, demand, end) in [
        ("SEL(PERMIT > 0, 0, P.On)", "On := TRUE;", Held),
        ("SEL(FT < NOTE, 0, 1)", "NOTE := 5.0;", Complete),
        ("SEL(PERMIT > 0 AND P.Out = 2, 0, 1)", "Out := 2.0;", Held),
        ("SEL(PERMIT > 0 AND P.Out = 2, 0, 1)", "Out := 1.0;", Complete),
        ("SEL(KG > 90, 0, P.On)", "On := TRUE;", Complete),
    ] {
        assert_eq!(end_of_a_gated_dose(value, demand), end, "{value} {demand}");
    }
}
