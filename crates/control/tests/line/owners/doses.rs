//! A timed dose is given once and whole, or its record says why not. Nothing that a person stopped starts again.

use baton_model::BatchState::*;

use super::*;
use crate::rig::assert_near;

/// For how long an actuator is on in a whole batch, which is held for a time after its first second.
fn through_a_hold(body: &str, actuator: &str, held_s: u32, edits: &[(&str, &str)]) -> f64 {
    let body = format!("T(State <> Starting, T#6s); {body}");
    let follows: &[_] = if body.contains("On :=") { &[FOLLOWS_ON] } else { &[] };
    let mut rig = Rig::of(line(&body, &[edits, follows].concat()));
    rig.set("K-R.START", 1.0);
    let mut on_s = seconds_on(&mut rig, actuator, 1);
    rig.set("K-BATCH.HOLD", 1.0);
    on_s += seconds_on(&mut rig, actuator, held_s);
    resume(&mut rig);
    on_s + seconds_on(&mut rig, actuator, 12)
}

#[test]
fn a_hold_neither_prolongs_nor_shortens_any_output_that_a_timer_ends() {
    for (body, actuator) in [
        ("FEED := NOT T.Q; IF State = Running THEN Pump := TRUE; Done := T.Q; END_IF;", "K-FEED"),
        ("Once := Once OR T.Q; FEED := NOT Once; Pump := State = Running;", "K-FEED"),
        ("Once := Once OR T.Q; FEED := State = Running AND NOT Once; Pump := TRUE;", "K-FEED"),
        ("Pump := NOT T.Q; FEED := State = Running AND NOT T.Q;", "K-FEED"),
        ("Pump := NOT T.Q; FEED := State = Running AND NOT T.Q;", "D-PUMP"),
        ("OPEN := NOT T.Q; Pump := State = Running;", "K-XV"),
        ("On := NOT T.Q; Pump := State = Running;", "K-YV"),
    ] {
        let body = format!("{body} Done := Done OR State = Starting;");
        for edits in [&[][..], &[THROUGH_HOLD]] {
            for held_s in [3, 12] {
                let on_s = through_a_hold(&body, actuator, held_s, edits);
                assert!((on_s - 6.0).abs() < 0.15, "{on_s} s with {body} {edits:?}");
            }
        }
    }
}

#[test]
fn a_dose_may_pause_between_its_pulses_and_settle_after_them() {
    let body = "IF State = Running THEN T(TRUE, T#20s); Done := T.Q;
        FEED := T.ET < T#2s OR T.ET >= T#8s AND T.ET < T#10s; END_IF;";
    let mut rig = Rig::of(line(body, &[]));
    rig.set("K-R.START", 1.0);
    assert_eq!((seconds_on(&mut rig, "K-FEED", 21), state(&rig)), (4.0, Complete));
    assert_eq!(last_interval(&rig), [4.0, 4.0]);
}

#[test]
fn a_phase_that_never_reads_its_state_waits_neither_to_start_nor_to_go_on() {
    let mut rig = Rig::of(line("T(TRUE, T#4s); Done := T.Q; FEED := NOT Done;", &[]));
    rig.set("K-R.START", 1.0);
    let mut on_s = seconds_on(&mut rig, "K-FEED", 2);
    give(&mut rig, "K-BATCH.HOLD", 1.0, 5.0);
    resume(&mut rig);
    on_s += seconds_on(&mut rig, "K-FEED", 5);
    assert_near(on_s, 4.0, 0.01);
    assert_eq!(state(&rig), Complete);
}

#[test]
fn a_dose_whose_timer_would_run_out_while_it_is_starting_holds_and_says_so() {
    let mut rig = started("T(TRUE, T#1s); FEED := NOT T.Q; Done := T.Q; On := State = Held;", &[]);
    rig.run(3.0);
    assert!(state(&rig) == Held && has_held_for(&rig, "still `Starting`"));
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

/// How long a dose of a minute feeds in all, if two blackouts come after so many seconds of it.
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
    assert_eq!(doubt(&rig).is_none(), is_held_first);
    say_what_was_fed(&mut rig, on_s);
    resume(&mut rig);
    on_s + seconds_on(&mut rig, "K-FEED", 90)
}

const BY_A_TIMER: &str = "T(TRUE, T#60s); Done := T.Q;";

#[test]
fn after_a_blackout_a_timed_dose_gives_just_the_rest_however_it_counts() {
    for count in [
        BY_A_TIMER,
        "Out := Out + TO_REAL(CYCLE_TIME()); Done := Out >= 6E4;",
        "IF NOT Once THEN Since := TO_TIME(Out); END_IF; Once := TRUE; T(TRUE, T#1h); Out := TO_REAL(Since + T.ET); Done := Out >= 6E4;",
        "IF NOT Once THEN Since := TIME(); END_IF; Once := TRUE; Done := TIME() - Since >= T#60s;",
        "Pulse(TRUE, T#60s); Done := NOT Pulse.Q;",
        // It would make up for the blackout by itself.
        "IF MEMORY_LOST() THEN Since := TO_TIME(Out); END_IF; T(TRUE, T#1h); Out := TO_REAL(Since + T.ET); Done := Out >= 6E4;",
    ] {
        for (after_s, is_held_first) in [(1, false), (44, false), (44, true)] {
            let on_s = through_a_blackout(count, after_s, is_held_first);
            assert!((on_s - 60.0).abs() < 0.15, "{on_s} s after {after_s} with {count}");
        }
    }
}

/// How long a dose of 30 s feeds in all, if two blackouts come after 22 s. Its phase also starts a pump.
fn through_a_blackout_with_a_pump(dose: &str) -> f64 {
    let body = format!("IF State = Running THEN {dose} Pump := TRUE; END_IF;");
    let mut rig = Rig::of(line(&body, &[]));
    rig.set("K-R.START", 1.0);
    let mut on_s = seconds_on(&mut rig, "K-FEED", 22);
    for _ in 0..2 {
        rig.restart();
        on_s += seconds_on(&mut rig, "K-FEED", 1);
    }
    give(&mut rig, "D-PUMP.TRIP", 0.0, 0.2);
    say_what_was_fed(&mut rig, on_s);
    resume(&mut rig);
    on_s + seconds_on(&mut rig, "K-FEED", 40)
}

#[test]
fn after_a_blackout_a_dose_whose_timer_waits_for_its_pump_gives_just_the_rest() {
    for dose in [
        "IF Pump THEN T(TRUE, T#30s); FEED := NOT T.Q; Done := T.Q; END_IF;",
        "IF Pump THEN IF NOT Once THEN Since := TO_TIME(Out); END_IF; Once := TRUE; T(TRUE, T#1h);
            Out := TO_REAL(Since + T.ET); Done := Out >= 3E4; FEED := NOT Done; END_IF;",
        "T(Pump, T#30s); FEED := Pump AND NOT T.Q; Out := TO_REAL(T.ET);",
        "Pulse(TRUE, T#30s); FEED := Pulse.Q;",
    ] {
        let on_s = through_a_blackout_with_a_pump(dose);
        assert!((30.0..33.0).contains(&on_s), "{on_s} s with {dose}");
    }
}

#[test]
fn a_blackout_repeats_nothing_that_was_dosed_while_nothing_could_be_saved() {
    // It has two stages, and the record knows only the first.
    let body = "IF State = Running THEN U(TRUE, T#9s); IF NOT U.Q THEN OPEN := TRUE; ELSE
        OPEN := FALSE; T(TRUE, T#20s); Done := T.Q; FEED := NOT Done; END_IF; END_IF;";
    let mut rig = Rig::of(line(body, &[]));
    rig.set("K-R.START", 1.0);
    let mut on_s = seconds_on(&mut rig, "K-FEED", 2);
    rig.loses_saves = true;
    on_s += seconds_on(&mut rig, "K-FEED", 20);
    rig.loses_saves = false;
    rig.restart();
    rig.run(5.0);
    assert_eq!(last_interval(&rig)[1], f64::INFINITY);
    resume(&mut rig);
    assert_eq!((seconds_on(&mut rig, "K-XV", 5), state(&rig)), (0.0, Held), "nobody has said");
    say_what_was_fed(&mut rig, 9.0 + on_s);
    resume(&mut rig);
    assert_eq!(seconds_on(&mut rig, "K-XV", 10), 0.0);
    // The first feed could have run over for just as long.
    say_what_was_fed(&mut rig, on_s);
    resume(&mut rig);
    on_s += seconds_on(&mut rig, "K-FEED", 40);
    assert_near(on_s, 20.0, 0.15);
    assert_eq!(state(&rig), Complete);
}

#[test]
fn an_answer_outside_the_interval_settles_nothing_and_an_abort_needs_none() {
    let mut rig =
        started(&format!("IF State = Running THEN {BY_A_TIMER} FEED := TRUE; END_IF;"), &[]);
    rig.run(5.0);
    rig.restart();
    rig.run(1.0);
    let (line, least, _) = doubt(&rig).unwrap();
    rig.set_together(&[("K-BATCH.PROMPT", line as f64), ("K-BATCH.ANSWER", least - 1.0)], 0.0);
    rig.run(1.0);
    assert!(doubt(&rig).is_some());
    give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
    assert_eq!((state(&rig), last_interval(&rig)), (Aborted, [least, f64::INFINITY]));
}

#[test]
fn a_dose_that_may_have_overrun_before_the_safe_state_holds_and_says_so() {
    let mut rig = started(
        "IF State = Running THEN T(TRUE, T#2s); Done := T.Q; FEED := NOT Done; END_IF;",
        &[],
    );
    rig.coast(2.5);
    rig.run(1.0);
    assert!(state(&rig) == Held && has_held_for(&rig, "K-FEED may have overrun"));
    resume(&mut rig);
    assert_eq!((seconds_on(&mut rig, "K-FEED", 2), state(&rig)), (0.0, Complete));
    assert_near(last_interval(&rig)[0], 3.3, 0.15);
}

/// Where a dose of 4 s ends up, if it makes this demand and its valve follows `value`.
fn end_of_a_gated_dose(value: &str, demand: &str, clock: &str) -> BatchState {
    let gate =
        format!("calculations = [{{ name = 'GATE', value = '{value}', span = [0, 1] }}]\nphases");
    let body = format!("IF State = Running THEN T(TRUE, T#4s); Done := T.Q; {demand} END_IF;");
    let mut rig = started(
        &body,
        &[
            ("P_KEYS", &format!("owns = ['YV'], clock = [{clock}]")),
            ("Q_KEYS", "leaves = ['YV'], clock = []"),
            ("\"YV\",", "'YV', follows = 'GATE',"),
            ("phases", &gate),
            ("points = [", "points = [{ name = 'PERMIT', span = [0, 1] }, "),
        ],
    );
    rig.run(4.0);
    state(&rig)
}

#[test]
fn a_dose_holds_behind_a_cut_off_if_it_asks_for_its_valve_and_a_soak_goes_on() {
    for (value, demand, end) in [
        ("SEL(FT > 50, 0, P.On)", "On := TRUE;", Held),
        ("SEL(KG > 90, 0, P.On)", "On := TRUE;", Held),
        ("SEL(PERMIT > 0, 0, P.On)", "On := TRUE;", Held),
        ("SEL(FT < NOTE, 0, 1)", "NOTE := 5.0;", Held),
        ("SEL(PERMIT > 0 AND P.Out = 2, 0, 1)", "Out := 2.0;", Held),
        ("SEL(PERMIT > 0, 0, P.On)", "On := FALSE;", Complete),
        ("SEL(KG < 90, 0, P.On)", "On := TRUE;", Complete),
    ] {
        assert_eq!(end_of_a_gated_dose(value, demand, "'YV'"), end, "{value} {demand}");
        assert_eq!(end_of_a_gated_dose(value, demand, ""), Complete, "{value} {demand}");
    }
}

/// A hold, an abort, a dead probe or a blackout comes at each second of a batch.
#[test]
fn the_kettle_is_safe_in_every_state_and_makes_its_weight() {
    let upsets: [fn(&mut Rig); 5] = [
        |rig| rig.set("K1-BATCH.HOLD", 1.0),
        |rig| rig.set("K1-BATCH.ABORT", 1.0),
        |rig| rig.force("K1-PH", f32::NAN),
        |rig| rig.force("K1-TEMP", f32::NAN),
        Rig::restart,
    ];
    for second in 1..48 {
        for (kind, upset) in upsets.into_iter().enumerate() {
            let (mut rig, case) = (kettle(), format!("upset {kind} after {second} s"));
            operate_kettle(&mut rig, second);
            if kettles_state(&rig) != Running {
                continue;
            }
            let was_stirred = rig.output("K1-AGITATOR") > 0.0 && rig.get("K1-WEIGHT") > 400.0;
            upset(&mut rig);
            rig.run(if matches!(kind, 2 | 3) { 2.2 } else { 0.1 });
            let outputs = |tags: &[&str]| {
                Vec::from_iter(tags.iter().map(|it| rig.output(&format!("K1-{it}"))))
            };
            if kettles_state(&rig) != Running || kind == 3 {
                assert_eq!(outputs(&["STEAM", "WATER"]), [0.0, 100.0], "{case}");
            }
            if kettles_state(&rig) != Running {
                assert_eq!(
                    outputs(&["FORMALIN", "UREA", "CAUSTIC", "ACID", "DRAIN"]),
                    [0.0; 5],
                    "{case}"
                );
            }
            rig.run(3.0);
            if kind == 1 {
                assert_eq!((kettles_state(&rig), rig.output("K1-AGITATOR")), (Aborted, 0.0));
                continue;
            }
            assert!(kind != 0 || !was_stirred || rig.output("K1-AGITATOR") == 100.0, "{case}");
            rig.release("K1-PH");
            rig.release("K1-TEMP");
            rig.run(0.5);
            rig.set("K1-BATCH.RESTART", kettles_last(&rig, "state").unwrap().number as f64);
            operate_kettle(&mut rig, 100);
            assert_eq!(kettles_state(&rig), Complete, "{case}");
            assert_near(rig.get("K1-DISCHARGE.Yield"), 2_012.0, 18.0);
        }
    }
}

fn kettles_state(rig: &Rig) -> BatchState {
    BatchState::of(rig.get("K1-BATCH.STATE"))
}

fn kettles_last(rig: &Rig, kind: &str) -> Option<baton_model::BookLine> {
    let mut lines = rig.books.get("batch/K1")?.iter();
    lines.rfind(|line| <&str>::from(&Entry::of(line).unwrap()) == kind).cloned()
}

/// Its operator answers each question, until it is complete or so many seconds have passed.
fn operate_kettle(rig: &mut Rig, seconds: u32) {
    for _ in 0..seconds {
        rig.run(1.0);
        if kettles_state(rig) == Complete {
            return;
        }
        if let Some(line) = kettles_last(rig, "asked") {
            let is_sample = Entry::of(&line).unwrap().phase() == Some("CONDENSE");
            let answer = if is_sample { 16.0 } else { 1.0 };
            rig.set_together(
                &[("K1-BATCH.PROMPT", line.number as f64), ("K1-BATCH.ANSWER", answer)],
                0.0,
            );
        }
    }
}

#[test]
fn an_aborted_batchs_setpoint_does_not_heat_the_next_ones_empty_kettle() {
    let mut rig = kettle_in("REACT");
    give(&mut rig, "K1-TIC.SP", 90.0, 1.0);
    give(&mut rig, "K1-BATCH.ABORT", 1.0, 20.0);
    assert_eq!(rig.get("K1-TIC.SP"), 90.0);
    rig.set("K1-UF.START", 2.0);
    assert_eq!(seconds_on(&mut rig, "K1-STEAM", 3), 0.0);
}
