//! Rest reaches the actuator at the end of a chain of loops, programs and gateways.

use baton_model::BatchState::*;

use super::*;

/// Each has `FIC` move this actuator through a loop `IN`, whose least setpoint would keep it open.
pub const CHAINS: [(&str, &[(&str, &str)]); 3] = [
    (
        "K-FV",
        &[(
            OWN_VALVE,
            "{ name = 'IN', pv = 'FT', actuator = 'FV', setpoint = 20, setpoint_limits = [20, 90], gain = 1, integral_s = 1 }, { name = 'FIC', pv = 'KG', cascade = 'IN', setpoint = 60",
        )],
    ),
    (
        "K-FV",
        &[(
            OWN_VALVE,
            "{ name = 'IN', pv = 'FT', actuator = 'FV', setpoint = 20, setpoint_limits = [20, 90], gain = 1, integral_s = 1, master = 'FIC' }, { name = 'FIC', pv = 'KG', setpoint = 60",
        )],
    ),
    (
        "FAR-FV",
        &[
            (OWN_VALVE, "{ name = 'FIC', pv = 'KG', setpoint = 60"),
            (
                FAR,
                "name = 'FAR'\nactuators = [{ name = 'FV', safe = 0 }]\nloops = [{ name = 'IN', pv = 'K-FT', actuator = 'FV', setpoint = 20, setpoint_limits = [20, 90], gain = 1, integral_s = 1, master = 'K-FIC' }]",
            ),
        ],
    ),
];
const OWN_VALVE: &str = r#"{ name = "FIC", pv = "FT", actuator = "FV", setpoint = 40"#;
const FAR: &str = "name = \"FAR\"";
const FAR_VALVE: (&str, &str) =
    (FAR, "name = 'FAR'\nactuators = [{ name = 'FV', safe = 0, follows = 'K-NOTE' }]");
const BY_MODE: &str = "IF State = Running THEN Mode := 1; END_IF;";

fn silence(rig: &mut Rig, seconds: f64) {
    rig.remote_age = rig.line.timing.hold;
    rig.run(seconds);
    rig.remote_age = Default::default();
}

#[test]
fn the_loops_below_one_at_rest_stay_shut_through_a_blackout_until_it_is_given_an_order() {
    for (valve, edits) in CHAINS {
        for order in [resume, |rig: &mut Rig| rig.set("K-FIC.MAN", 50.0)] {
            for blackouts in 0..3 {
                let mut rig = started(BY_MODE, edits);
                assert!(rig.output(valve) > 0.0);
                give(&mut rig, "K-BATCH.HOLD", 1.0, 0.2);
                for nth in 0..=blackouts {
                    (nth > 0).then(|| rig.restart());
                    for _ in 0..50 {
                        rig.run(0.1);
                        assert_eq!(rig.output(valve), 0.0, "after {nth} blackouts: {edits:?}");
                    }
                }
                order(&mut rig);
                rig.run(3.0);
                assert!(rig.output(valve) > 0.0, "after {blackouts} blackouts: {edits:?}");
            }
        }
    }
}

#[test]
fn a_loop_that_a_blackout_finds_at_work_goes_on_under_one_in_manual() {
    for (valve, edits) in CHAINS {
        let mut rig = started("IF State = Running THEN Man := 1.0; Done := TRUE; END_IF;", edits);
        let found = rig.output(valve);
        rig.restart();
        rig.run(4.0);
        assert!(rig.output(valve) > found, "{edits:?}");
    }
}

#[test]
fn a_blind_loop_below_an_aborts_setpoint_rests_until_it_sees_or_is_moved() {
    for (valve, edits) in CHAINS {
        for is_mended in [false, true] {
            let mut rig = started("Mode := 1; Sp := SEL(State = Running, 55.0, 60.0);", edits);
            rig.force("K-FT", f32::NAN);
            rig.run(3.0);
            assert!(rig.output(valve) > 0.0);
            give(&mut rig, "K-BATCH.ABORT", 1.0, 0.5);
            assert_eq!(rig.output(valve), 0.0, "{edits:?}");
            if is_mended {
                rig.release("K-FT")
            } else {
                rig.set(&valve.replace("FV", "IN.MAN"), 30.0)
            }
            rig.run(3.0);
            assert!(rig.output(valve) > 0.0, "{is_mended} {edits:?}");
        }
    }
}

#[test]
fn what_a_phase_has_opened_behind_another_gateway_shuts_once_the_phase_is_out_of_hearing() {
    for (body, edits) in [(BY_MODE, CHAINS[2].1), ("NOTE := 9.0;", &[FAR_VALVE])] {
        let mut rig = started(body, edits);
        silence(&mut rig, 1.5);
        assert!(rig.output("FAR-FV") > 0.0, "{body}");
        silence(&mut rig, 1.5);
        assert_eq!(rig.output("FAR-FV"), 0.0, "{body}");
        rig.run(1.0);
        assert_eq!(state(&rig), Held, "{body}");
        resume(&mut rig);
        rig.run(3.0);
        assert!(state(&rig) == Running && rig.output("FAR-FV") > 0.0, "{body}");
    }
}

#[test]
fn a_far_follower_shuts_if_its_phase_is_not_heard_after_a_blackout_but_a_plain_masters_holds() {
    for has_phases in [true, false] {
        let mut rig = if has_phases {
            started(BY_MODE, CHAINS[2].1)
        } else {
            let mut rig = Rig::of(line("", &[CHAINS[2].1, &[(RECIPE, "")]].concat()));
            give(&mut rig, "K-FIC.MODE", 1.0, 2.0);
            rig
        };
        rig.remote_age = rig.line.timing.hold;
        rig.restart();
        silence(&mut rig, 3.0);
        assert_eq!(rig.output("FAR-FV") == 0.0, has_phases);
        rig.run(1.0);
        has_phases.then(|| resume(&mut rig));
        rig.run(4.0);
        assert!(rig.output("FAR-FV") > 0.0, "{has_phases}");
    }
}

#[test]
fn a_timed_dose_holds_if_its_valve_behind_another_gateway_does_not_obey() {
    let upsets: [(fn(&mut Rig), _); 5] = [
        (|it| it.take_over(), Running),
        (|it| silence(it, 1.5), Running),
        (|it| silence(it, 3.0), Held),
        (|it| it.lose("FAR-FV", true), Held),
        (|it| it.impose("FAR-FV", 0.0, 1.0), Held),
    ];
    for (nth, (upset, end)) in upsets.into_iter().enumerate() {
        let mut rig = started(
            "IF State = Running THEN T(TRUE, T#9s); Done := T.Q; NOTE := 9.0; END_IF;",
            &[FAR_VALVE],
        );
        upset(&mut rig);
        rig.run(2.5);
        assert_eq!(state(&rig), end, "{nth}");
    }
}

/// Nothing in a line's file tells a lamp from a valve.
#[test]
fn a_timed_batch_waits_for_the_gateway_of_whatever_follows_it_and_then_goes_on() {
    let mut rig = started(
        "IF State = Running THEN T(TRUE, T#9s); Done := T.Q; NOTE := 9.0; END_IF;",
        &[FAR_VALVE],
    );
    silence(&mut rig, 5.0);
    assert_eq!((state(&rig), rig.get("K-BATCH-HELD.ACTIVE")), (Held, 1.0));
    rig.run(1.0);
    resume(&mut rig);
    rig.run(10.0);
    assert_eq!(state(&rig), Complete);
}

#[test]
fn a_dose_that_is_cut_behind_another_gateway_is_given_whole() {
    baton_known::still_fails("a-far-dose-is-out-by-seconds", "s of 9", || {
        let body = "IF State = Running THEN T(TRUE, T#9s); Done := T.Q; NOTE := SEL(Done, 9.0, 0.0); END_IF;";
        let mut rig = Rig::of(line(body, &[FAR_VALVE]));
        rig.set("K-R.START", 1.0);
        let mut on_s = seconds_on(&mut rig, "FAR-FV", 1);
        // Its device falls silent, and a watchdog as long as the hold shuts the valve.
        rig.lose("FAR-FV", true);
        rig.run(5.0);
        on_s += rig.line.timing.hold.as_secs_f64();
        rig.lose("FAR-FV", false);
        rig.run(1.0);
        resume(&mut rig);
        on_s += seconds_on(&mut rig, "FAR-FV", 12);
        assert_eq!(state(&rig), Complete);
        assert!((on_s - 9.0).abs() < 0.35, "{on_s} s of 9");
    });
}

#[test]
fn a_cascade_at_rest_stays_shut_through_a_blackout_after_its_phases_are_removed() {
    baton_known::still_fails("a-blackout-opens-an-orphaned-cascade", "feeds again", || {
        let (valve, edits) = CHAINS[0];
        let mut rig = started(BY_MODE, edits);
        give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
        let bare = edits.iter().fold(String::from(UNIT), |text, (from, to)| text.replace(from, to));
        rig.revise(parse(&bare, String::new()));
        rig.run(3.0);
        assert_eq!(rig.output(valve), 0.0);
        rig.restart();
        rig.run(3.0);
        assert_eq!(rig.output(valve), 0.0, "it feeds again");
    });
}

/// A second into a batch whose first step runs `phase`, beside a program. The second step never ends.
fn beside(phase: &str, program: &str, edits: &[(&str, &str)]) -> Rig {
    let text = [UNIT, RECIPE, "\nprograms = [{ name = 'EM', file = 'k.st' }]"].concat();
    let text = text.replace("{ name = \"P\" }", "{ name = 'P' }, { name = 'Q' }");
    let source = format!(
        r#"PROGRAM P VAR_EXTERNAL KG, NOTE : REAL; END_VAR VAR_OUTPUT Out : REAL; On, Direct : BOOL; END_VAR VAR T : TON; END_VAR
        IF State = Running THEN Done := KG > 90.0; END_IF; {phase} END_PROGRAM
        PROGRAM Q Done := Done; END_PROGRAM
        PROGRAM Em {EXTERNALS} VAR_EXTERNAL Out AT "P.Out" : REAL; Wanted AT "P.On" : BOOL; END_VAR VAR Sum : REAL; T : TON; END_VAR
        {program} END_PROGRAM"#
    );
    let text = text.replace("\"YV\",", "'YV', follows = 'P.Direct',");
    let text = edits.iter().fold(text, |text, (from, to)| text.replace(from, to));
    let mut rig = Rig::of(parse(&text, source));
    give(&mut rig, "K-R.START", 1.0, 1.0);
    rig
}

/// By this order, or else by completing the first step.
fn end_the_work(rig: &mut Rig, order: Option<&str>) {
    match order {
        Some(order) => rig.set(order, 1.0),
        None => rig.force("K-KG", 95.0),
    }
    rig.run(0.5);
}

#[test]
fn an_output_that_only_a_valve_follows_ends_with_its_work() {
    for order in [Some("K-BATCH.HOLD"), Some("K-BATCH.ABORT"), None] {
        let mut rig = beside("IF State = Running THEN Direct := TRUE; END_IF;", "Sum := 0.0;", &[]);
        assert!(rig.output("K-YV") > 0.0);
        end_the_work(&mut rig, order);
        assert_eq!(rig.output("K-YV"), 0.0, "after {order:?}");
    }
}

#[test]
fn a_program_sees_a_phases_outputs_as_it_left_them() {
    for order in [Some("K-BATCH.HOLD"), Some("K-BATCH.ABORT"), None] {
        let mut rig = beside(
            "IF State = Running THEN Out := 99.0; On := TRUE; NOTE := 2.0; END_IF;",
            "FEED := KG > Out OR NOT Wanted OR NOTE < 1.0;",
            &[],
        );
        end_the_work(&mut rig, order);
        assert_eq!(rig.output("K-FEED"), 0.0, "after {order:?}");
    }
}

#[test]
fn a_program_sees_them_so_though_they_rest_for_a_valve_that_follows_them() {
    for order in HALTS.map(Some).into_iter().chain([None]) {
        let phase = "IF State = Running THEN On := TRUE; END_IF;";
        let mut rig = beside(phase, "FEED := NOT Wanted;", &[("P.Direct", "P.On")]);
        assert_eq!(["K-YV", "K-FEED"].map(|it| rig.output(it)), [100.0, 0.0]);
        end_the_work(&mut rig, order);
        for has_blackout in [false, true] {
            has_blackout.then(|| rig.restart());
            rig.run(0.5);
            let [valve, feed] = ["K-YV", "K-FEED"].map(|it| rig.output(it));
            let valve_is_shut = || assert_eq!(valve, 0.0, "it stays open after {order:?}");
            let feed_is_off = || assert_eq!(feed, 0.0, "it feeds after {order:?}");
            // A blackout holds the batch.
            if order.is_some() || has_blackout {
                assert_ne!(state(&rig), Running);
                valve_is_shut();
                baton_known::still_fails(
                    "a-follower-zeroes-what-a-program-reads",
                    "it feeds",
                    feed_is_off,
                );
            } else {
                feed_is_off();
                baton_known::still_fails(
                    "a-complete-steps-valve-stays-open",
                    "stays open",
                    valve_is_shut,
                );
            }
        }
    }
}

#[test]
fn a_complete_steps_valve_shuts_though_a_program_reads_its_output_from_afar() {
    baton_known::still_fails("a-complete-steps-valve-stays-open", "still feeds", || {
        let panel = "name = 'FAR'\nactuators = [{ name = 'LAMP', safe = 0 }]\nprograms = [{ name = 'PANEL', file = 'k.st' }]";
        let program = r#"Sum := 0.0; END_PROGRAM
            PROGRAM Panel VAR_EXTERNAL Direct AT "K-P.Direct" : BOOL; LAMP : BOOL; END_VAR LAMP := Direct;"#;
        let mut rig = beside("Direct := TRUE;", program, &[(FAR, panel)]);
        end_the_work(&mut rig, None);
        assert_eq!(rig.output("K-YV"), 0.0, "it still feeds");
    });
}

/// Two seconds into a recipe with these steps. P is complete at once, Q is on for 3 s, and W never ends. YV follows `value`.
fn switched(value: &str, steps: &str) -> Rig {
    let gate = format!(
        "calculations = [{{ name = 'GATE', value = '{value}', span = [0, 1] }}]\nphases = [{{ name = 'W', file = 'k.st' }}, "
    );
    let text = [UNIT, RECIPE]
        .concat()
        .replace("phases = [", &gate)
        .replace("\"YV\",", "'YV', follows = 'GATE',")
        .replace("{ name = \"P\" }", steps);
    let source = "PROGRAM P VAR_OUTPUT On, Direct : BOOL; END_VAR On := TRUE; Direct := TRUE; Done := TRUE; END_PROGRAM
        PROGRAM Q VAR_OUTPUT On : BOOL; END_VAR VAR T : TON; END_VAR On := State = Running; T(On, T#3s); Done := T.Q OR NOT On; END_PROGRAM
        PROGRAM W Done := Done; END_PROGRAM";
    let mut rig = Rig::of(parse(&text, source.into()));
    give(&mut rig, "K-R.START", 1.0, 2.0);
    rig
}

#[test]
fn a_complete_steps_switch_stays_if_it_opens_a_valve_only_together_with_a_later_phases() {
    let check = |value, output| {
        let mut rig = switched(value, "{ name = 'P' }, { name = 'Q' }, { name = 'W' }");
        assert_eq!(rig.output("K-YV"), output, "{value} in the next step");
        rig.run(4.0);
        assert_eq!((state(&rig), rig.output("K-YV")), (Running, 0.0), "{value}");
    };
    check("MIN(P.On, P.Direct)", 0.0);
    baton_known::still_fails("a-verdict-is-erased-for-a-calculation", "in the next step", || {
        check("MIN(P.On, Q.On)", 100.0)
    });
}

#[test]
fn a_feed_ends_with_its_step_though_the_stirring_beside_it_runs_again_later() {
    let steps = "{ name = 'Q' }, { name = 'P', after = [] }, { name = 'BLEND', phase = 'Q', after = ['P', 'Q'] }";
    let mut rig = switched("MIN(P.On, Q.On)", steps);
    assert_eq!(rig.get("K-Q.On"), 1.0);
    assert_eq!(seconds_on(&mut rig, "K-YV", 5), 0.0);
}

#[test]
fn a_program_gives_no_steam_once_the_water_that_it_reads_is_shut() {
    for order in HALTS.map(Some).into_iter().chain([None]) {
        let phase = "IF State = Running THEN On := TRUE; END_IF;";
        let mut rig = beside(phase, "FEED := Wanted;", &[("P.Direct", "P.On")]);
        assert_eq!(["K-YV", "K-FEED"].map(|it| rig.output(it)), [100.0; 2]);
        end_the_work(&mut rig, order);
        let [water, steam] = ["K-YV", "K-FEED"].map(|it| rig.output(it));
        assert_eq!(steam, water, "after {order:?}");
        assert!(order.is_none() || water == 0.0, "after {order:?}");
    }
}

#[test]
fn a_complete_steps_output_stays_if_logic_reads_it_or_its_rest_could_open_a_valve() {
    let mut rig = beside("On := TRUE;", "FEED := NOT Wanted;", &[("P.Direct", "P.On")]);
    end_the_work(&mut rig, None);
    assert_eq!(rig.output("K-FEED"), 0.0);

    for value in ["KG > P.Out", "P.Direct < 1"] {
        let dump = format!(
            "calculations = [{{ name = 'DUMP', value = 'SEL({value}, 0, 1)', span = [0, 1] }}]\nphases"
        );
        let mut rig = beside(
            "Out := 99.0; Direct := TRUE;",
            "Sum := 0.0;",
            &[("P.Direct", "DUMP"), ("programs =", "#"), ("phases", &dump)],
        );
        end_the_work(&mut rig, None);
        assert_eq!(rig.output("K-YV"), 0.0, "{value}");
    }
}

#[test]
fn what_a_phase_asks_of_a_program_by_an_output_or_a_point_ends_with_its_work() {
    for (phase, program, actuator) in [
        ("On := TRUE;", "FEED := Wanted;", "K-FEED"),
        (
            "On := TRUE;",
            "T(Wanted, T#200ms); IF T.Q THEN Pump := TRUE; ELSE Pump := FALSE; END_IF;",
            "D-PUMP",
        ),
        ("Out := 60.0;", "Man := Sum; Sum := Out;", "K-FV"),
        ("NOTE := 2.0;", "FEED := NOTE > 1.0;", "K-FEED"),
    ] {
        for order in [Some("K-BATCH.HOLD"), Some("K-BATCH.ABORT"), None] {
            let mut rig = beside(&format!("IF State = Running THEN {phase} END_IF;"), program, &[]);
            assert!(rig.output(actuator) > 0.0, "{program}");
            end_the_work(&mut rig, order);
            let output = rig.output(actuator);
            if order.is_none() && phase.contains("NOTE") {
                assert!(output > 0.0, "a written point ended with its step");
                continue;
            }
            baton_known::still_fails(
                "an-abort-leaves-a-programs-valve-open",
                "still feeds",
                || {
                    assert_eq!(output, 0.0, "{program} still feeds after {order:?}");
                },
            );
        }
    }
}

/// The valve YV follows the calculation GATE, which has these keys.
fn behind_a_gate(phase: &str, keys: &str, edits: &[(&str, &str)]) -> Rig {
    let gate = format!("calculations = [{{ name = 'GATE', {keys}, span = [0, 1] }}]\nphases");
    let all = [&[("P.Direct", "GATE"), ("phases", &*gate)], edits].concat();
    beside(&format!("IF State = Running THEN {phase} END_IF;"), "Sum := 0.0;", &all)
}

const HALTS: [&str; 3] = ["K-BATCH.HOLD", "K-BATCH.STOP", "K-BATCH.ABORT"];

#[test]
fn a_hold_keeps_the_limit_by_which_a_calculation_opens_a_valve() {
    for (phase, keys) in [
        ("Out := 99.0;", "value = 'SEL(KG > P.Out, 0, 1)'"),
        ("Out := 3.0;", "value = 'SEL(KG > 48 + P.Out, 0, 1)'"),
        ("Out := 3.0;", "value = 'SEL(KG - FT > 38 + P.Out AND ODD = 0, 0, 1)'"),
        ("Out := 99.0;", "value = 'SEL(KG > P.Out, 0, 1)', lag_s = 0.1"),
        ("Out := 99.0;", "two_of_three = ['KG - P.Out > 0', 'FT - P.Out > 0', 'KG > 99']"),
        ("On := TRUE;", "value = '1 - P.On'"),
        ("Out := 20.0; NOTE := 4.0;", "value = 'SEL(KG > P.Out * NOTE, 0, 1)'"),
        ("NOTE := 9.0;", "value = 'SEL(KG > NOTE * 10, 0, 1)'"),
    ] {
        for order in HALTS {
            baton_known::still_fails("a-hold-resets-a-calculations-limit", " opens ", || {
                let mut rig = behind_a_gate(phase, keys, &[]);
                rig.run(3.0);
                rig.set(order, 1.0);
                for nth in 0..30 {
                    (nth == 20).then(|| rig.restart());
                    rig.run(0.1);
                    assert!(rig.output("K-YV") < 0.01, "{order} opens {keys} in scan {nth}");
                }
            });
        }
    }
}

#[test]
fn a_kept_limit_still_acts_and_may_be_behind_another_gateway() {
    baton_known::still_fails("a-hold-resets-a-calculations-limit", "it dumps", || {
        let far =
            (FAR, "name = 'FAR'\nactuators = [{ name = 'FV', safe = 0, follows = 'K-GATE' }]");
        let mut rig = behind_a_gate("Out := 80.0;", "value = 'SEL(KG > P.Out, 0, 1)'", &[far]);
        end_the_work(&mut rig, Some("K-BATCH.HOLD"));
        assert_eq!(rig.output("FAR-FV"), 0.0, "it dumps");
        rig.force("K-KG", 85.0);
        rig.run(0.5);
        assert_eq!(rig.output("FAR-FV"), 100.0);
    });
}

#[test]
fn a_request_rests_whatever_limits_stand_beside_it() {
    for (phase, value) in [
        ("Out := 80.0;", "SEL(KG < P.Out, 0, 1)"),
        ("Out := 1.0;", "SEL(KG > 90, P.Out, 0)"),
        ("Out := 0.5;", "SEL(P.Out > 0, NOTE, P.Out)"),
        ("Out := 10.0; On := TRUE;", "SEL(KG > P.Out, 0, P.On)"),
        ("Out := 2.0; NOTE := 9.0;", "SEL(P.Out < NOTE, 0, 1)"),
    ] {
        for order in HALTS {
            let mut rig = behind_a_gate(phase, &format!("value = '{value}'"), &[]);
            assert!(rig.output("K-YV") > 0.0, "{value}");
            end_the_work(&mut rig, Some(order));
            assert_eq!(rig.output("K-YV"), 0.0, "{order} {value}");
        }
    }
}

#[test]
fn a_request_rests_though_a_return_valve_takes_what_it_leaves() {
    let back = [
        (
            "calculations = [",
            "calculations = [{ name = 'BACK', value = '1 - P.Out', span = [0, 1] }, ",
        ),
        ("follows = \"OPEN\"", "follows = 'BACK'"),
    ];
    for order in HALTS {
        let keys = "value = 'SEL(FT > 5 AND FT < 15, 0, P.Out)'";
        let mut rig = behind_a_gate("Out := 0.5;", keys, &back);
        assert_eq!(rig.output("K-YV"), 50.0);
        end_the_work(&mut rig, Some(order));
        assert_eq!(rig.output("K-YV"), 0.0, "{order}");
    }
}

#[test]
fn a_hold_opens_no_dump_by_a_target_that_a_feed_follows_too() {
    baton_known::still_fails("a-hold-resets-a-shared-target", "it dumps", || {
        let feed = [
            (
                "calculations = [",
                "calculations = [{ name = 'LOW', value = 'SEL(KG < P.Out, 0, 1)', span = [0, 1] }, ",
            ),
            ("follows = \"OPEN\"", "follows = 'LOW'"),
        ];
        let mut rig = behind_a_gate("Out := 80.0;", "value = 'SEL(KG > P.Out + 5, 0, 1)'", &feed);
        end_the_work(&mut rig, Some("K-BATCH.HOLD"));
        assert_eq!(rig.output("K-XV"), 0.0);
        assert_eq!(rig.output("K-YV"), 0.0, "it dumps");
    });
}

#[test]
fn a_dose_goes_on_without_the_gateway_whose_program_only_reads_its_total() {
    let panel = "name = 'FAR'\nactuators = [{ name = 'LAMP', safe = 0 }]\nprograms = [{ name = 'PANEL', file = 'k.st' }]";
    let source = r#"PROGRAM P VAR_OUTPUT Out : REAL; END_VAR Out := TIME_TO_REAL(TIME()); Done := Done; END_PROGRAM
        PROGRAM Q Done := Done; END_PROGRAM
        PROGRAM Panel VAR_EXTERNAL Out AT "K-P.Out" : REAL; LAMP : BOOL; END_VAR LAMP := Out < 0.0; END_PROGRAM"#;
    let mut rig = Rig::of(parse(&[UNIT, RECIPE].concat().replace(FAR, panel), source.into()));
    give(&mut rig, "K-R.START", 1.0, 1.0);
    silence(&mut rig, 3.0);
    rig.run(1.0);
    assert_eq!(state(&rig), Running);
}

#[test]
fn a_silent_gateway_disturbs_no_master_that_a_program_has_left_in_automatic_or_a_phase_watches() {
    let program = [(RECIPE, "programs = [{ name = 'P', file = 'k.st' }]")];
    let mut rig = Rig::of(line("Mode := 1;", &[CHAINS[2].1, &program].concat()));
    rig.run(2.0);
    silence(&mut rig, 3.0);
    assert!(rig.output("FAR-FV") > 0.0);

    let mut rig = started("T(TRUE, T#9s); Mode := 1;", CHAINS[2].1);
    silence(&mut rig, 3.0);
    assert_eq!(state(&rig), Running);
}

#[test]
fn a_dose_does_not_count_while_a_program_or_a_cut_off_keeps_its_valve_shut() {
    let dose = "T(TRUE, T#4s); Done := T.Q; On := NOT Done;";
    let by_program = beside(
        &format!("IF State = Running THEN {dose} END_IF;"),
        "FEED := Wanted AND KG < 60.0;",
        &[],
    );
    let by_cut_off = behind_a_gate(dose, "value = 'SEL(KG > 60, P.On, 0)'", &[]);
    for (mut rig, valve) in [(by_program, "K-FEED"), (by_cut_off, "K-YV")] {
        baton_known::still_fails("a-dose-counts-behind-a-cut-off", "complete unfed", move || {
            rig.force("K-KG", 70.0);
            assert_eq!(seconds_on(&mut rig, valve, 5), 0.0);
            assert_ne!(BatchState::of(rig.get("K-P.STATE")), Complete, "it is complete unfed");
        });
    }
}
