//! What has lost its owner goes to rest, and what a hold or an abort orders is reached.

use baton_model::BatchState::*;

use super::*;

const BY_LOOP: &str = "IF State = Running THEN Mode := 1; ELSE Mode := 0; Man := 0.0; END_IF;";
const IN_AUTO: (&str, &str) = ("mode = \"manual\"", "mode = 'auto'");
const TWO_STEPS: (&str, &str) = ("{ name = \"P\" }", "{ name = 'P' }, { name = 'Q' }");

#[test]
fn only_through_hold_keeps_anything_going_in_a_hold_and_nothing_outlasts_an_abort() {
    for (body, actuator) in [
        ("Pump := TRUE;", "D-PUMP"),
        ("Sp := 40.0; Mode := 1;", "K-FV"),
        ("Out := Out + 0.1; Man := Out;", "K-FV"),
        ("OPEN := TRUE;", "K-XV"),
        ("FEED := State = Running;", "K-FEED"),
    ] {
        let mut rig = started(body, &[]);
        give(&mut rig, "K-BATCH.HOLD", 1.0, 0.1);
        assert_eq!(rig.output(actuator), 0.0, "{body}");

        let mut rig = started(body, &[THROUGH_HOLD]);
        rig.set("K-BATCH.HOLD", 1.0);
        assert_eq!(seconds_on(&mut rig, actuator, 1), 1.0, "{body}");
        resume(&mut rig);
        assert_eq!(seconds_on(&mut rig, actuator, 1), 1.0, "{body}");
        give(&mut rig, "K-BATCH.ABORT", 1.0, 0.1);
        assert_eq!((state(&rig), rig.output(actuator)), (Aborted, 0.0), "{body}");
    }
}

#[test]
fn a_person_can_take_what_no_owner_is_using_until_the_next_order_or_a_blackout() {
    let outputs = |rig: &Rig| (rig.output("D-PUMP"), rig.output("K-FV"));
    let ends: [fn(&mut Rig); 3] = [|it| it.set("K-BATCH.ABORT", 1.0), Rig::restart, resume];
    for end in ends {
        let mut rig = started("IF NOTE = 5.0 THEN Pump := TRUE; Man := 30.0; END_IF;", &[]);
        give(&mut rig, "K-BATCH.HOLD", 1.0, 1.0);
        rig.set_together(&[("D-PUMP.CMD", 1.0), ("K-FIC.MAN", 20.0)], 0.0);
        rig.run(1.0);
        assert_eq!(outputs(&rig), (100.0, 20.0));
        end(&mut rig);
        for _ in 0..20 {
            rig.run(0.1);
            assert_eq!(outputs(&rig), (0.0, 0.0));
        }
    }
}

#[test]
fn a_holds_order_to_a_loop_outlasts_a_blackout_an_outage_and_a_force() {
    let mut rig = started(BY_LOOP, &[]);
    rig.restart();
    rig.run(3.0);
    assert_eq!((state(&rig), rig.output("K-FV")), (Held, 0.0));

    let mut rig = started(BY_LOOP, &[]);
    rig.lose("K-FV", true);
    give(&mut rig, "K-BATCH.HOLD", 1.0, 9.0);
    rig.lose("K-FV", false);
    rig.find("K-FV", 54.0);
    rig.run(0.2);
    assert_eq!(rig.output("K-FV"), 0.0);

    let mut rig = started(BY_LOOP, &[]);
    rig.impose("K-FV", 80.0, 2.0);
    give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
    assert_eq!(rig.output("K-FV"), 80.0);
    rig.run(2.0);
    assert_eq!(rig.output("K-FV"), 0.0);
}

#[test]
fn an_output_that_is_assigned_in_every_scan_counts_once_the_loop_is_in_manual() {
    let mut rig = started("Man := 5.0; Mode := BOOL_TO_INT(NOTE = 0.0);", &[]);
    give(&mut rig, "K-NOTE", 1.0, 1.0);
    assert_eq!(rig.output("K-FV"), 5.0);
}

#[test]
fn a_cascade_rests_at_a_hold_and_controls_again_at_a_resume() {
    let inner = "{ name = 'IN', pv = 'FT', actuator = 'FV', setpoint = 0, gain = 1, integral_s = 1 }, { name = 'FIC', pv = 'FT', cascade = 'IN'";
    let edits = [(r#"{ name = "FIC", pv = "FT", actuator = "FV""#, inner)];
    let mut rig = started("IF State = Running THEN Mode := 1; END_IF;", &edits);
    assert!(rig.output("K-FV") > 0.0);
    give(&mut rig, "K-BATCH.HOLD", 1.0, 0.2);
    rig.force("K-FT", 0.0);
    rig.run(5.0);
    assert_eq!(rig.output("K-FV"), 0.0);
    resume(&mut rig);
    rig.run(2.0);
    assert!(rig.output("K-FV") > 0.0);
}

#[test]
fn a_hold_a_stop_or_an_abort_in_any_scan_between_two_steps_calls_its_phase() {
    let body = "IF State = Running THEN Sp := 90.0; Done := NOTE = 0.0; NOTE := 1.0; END_IF;";
    let cools = [("'hold', 'stop', 'abort'", "Sp := 25.0; Done := TRUE;")];
    for order in HALTS {
        for scans in 0..6 {
            let mut rig = Rig::of(line_with(body, &cools, &[TWO_STEPS]));
            rig.set("K-R.START", 1.0);
            while rig.get("K-FIC.SP") != 90.0 {
                rig.run(0.1);
            }
            rig.run(f64::from(scans) / 10.0);
            give(&mut rig, order, 1.0, 1.0);
            assert_eq!(rig.get("K-FIC.SP"), 25.0, "{order} after {scans}");
            resume(&mut rig);
            rig.run(1.0);
            assert_eq!(rig.get("K-FIC.SP") == 90.0, order.ends_with("HOLD"));
        }
    }
}

#[test]
fn the_outputs_of_a_phase_that_cannot_run_are_bad_but_never_keep_it_from_running() {
    let mut rig = started("Out := KG;", &[]);
    rig.force("K-KG", f32::NAN);
    rig.run(0.1);
    assert!(rig.get("K-P.Out").is_nan());

    let source = r#"PROGRAM P VAR_EXTERNAL KG : REAL; Own AT "P.Out" : REAL; END_VAR VAR_OUTPUT Out : REAL; END_VAR
        Out := KG; IF State = Running THEN Done := Own > 90.0; END_IF; END_PROGRAM"#;
    let mut rig = Rig::of(parse(&[UNIT, RECIPE].concat(), source.into()));
    give(&mut rig, "K-R.START", 1.0, 1.0);
    for reading in [f32::NAN, 95.0] {
        rig.force("K-KG", reading);
        rig.run(1.0);
    }
    assert_eq!(state(&rig), Complete);
}

fn as_program(keys: &str) -> String {
    format!("programs = [{{ name = 'P', file = 'k.st'{keys} }}]")
}

#[test]
fn a_program_that_latches_waits_after_the_safe_state_of_a_valve_that_follows_it() {
    let edits = [(RECIPE, &*as_program(", latch = true")), ("\"YV\",", "'YV', follows = 'P.On',")];
    let mut rig = Rig::of(line("On := TRUE;", &edits));
    assert_eq!(rig.output("K-YV"), 100.0);
    rig.coast(6.0);
    rig.run(3.0);
    assert_eq!((rig.output("K-YV"), rig.get("K-P-FAULT.CODE")), (0.0, 2.0));
}

#[test]
fn a_program_that_faults_or_is_removed_leaves_nothing_on() {
    let outputs = |rig: &Rig| ["D-PUMP", "K-FV", "K-XV"].map(|it| rig.output(it));
    for end in [
        |rig: &mut Rig| rig.set("K-ODD", 1.0),
        |rig: &mut Rig| rig.revise(parse(UNIT, String::new())),
    ] {
        let mut rig = Rig::of(line(
            "Pump := TRUE; Man := 100.0; OPEN := TRUE;",
            &[(RECIPE, &as_program(""))],
        ));
        assert_eq!(outputs(&rig), [100.0; 3]);
        end(&mut rig);
        rig.run(0.1);
        assert_eq!(outputs(&rig), [0.0; 3]);
    }
}

const MOTOR: &str = r#"motors = [{ actuator = "PUMP", interlocks = ["K-ODD = 2"] }]"#;

#[test]
fn a_forced_pump_whose_block_is_removed_stops_when_the_force_ends() {
    let mut rig = Rig::of(parse(UNIT, String::new()));
    rig.impose("D-PUMP", 100.0, 2.0);
    rig.run(0.5);
    rig.revise(parse(&UNIT.replace(MOTOR, ""), String::new()));
    rig.run(3.0);
    assert_eq!(rig.output("D-PUMP"), 0.0);
}

#[test]
fn a_running_pump_whose_coil_becomes_a_spare_stops() {
    let rack = "[[modbus]]\nname = 'rack'\ngateway = 'g1'\naddress = '127.0.0.9'\noutputs = [{ tag = 'D-PUMP', table = 'coil', address = 0 }]";
    let text = [&UNIT[..UNIT.find("motors").unwrap()], "motors = [{ actuator = 'PUMP' }]\n", rack]
        .concat();
    let mut rig = Rig::of(parse(&text, String::new()));
    give(&mut rig, "D-PUMP.CMD", 1.0, 0.5);
    rig.revise(parse(&text.replace("motors", "#").replace("PUMP", "SPARE"), String::new()));
    rig.run(0.3);
    rig.find("D-SPARE", 100.0);
    rig.run(0.1);
    assert_eq!(rig.output("D-SPARE"), 0.0);
}

#[test]
fn a_batch_goes_on_through_a_revision_and_its_pump_stops_at_a_hold() {
    let body = "IF State = Running THEN T(TRUE, T#1h); Out := TO_REAL(T.ET); Pump := TRUE; END_IF;";
    for is_revised in [false, true] {
        let mut rig = Rig::of(line(body, &[]));
        give(&mut rig, "K-R.START", 1.0, 1.0);
        let before = rig.get("K-P.Out");
        if is_revised {
            rig.revise(line(body, &[]));
        }
        rig.run(1.0);
        assert_eq!(
            (state(&rig), rig.output("D-PUMP"), rig.get("K-P.Out")),
            (Running, 100.0, before + 1_000.0)
        );
        give(&mut rig, "K-BATCH.HOLD", 1.0, 0.1);
        assert_eq!(rig.output("D-PUMP"), 0.0);
    }
}

#[test]
fn a_hold_starts_no_pump_that_an_operator_has_stopped() {
    for (stops, expected) in [(false, 100.0), (true, 0.0)] {
        let mut rig = started("Pump := TRUE;", &[THROUGH_HOLD]);
        if stops {
            give(&mut rig, "D-PUMP.CMD", 0.0, 1.0);
        }
        give(&mut rig, "K-BATCH.HOLD", 1.0, 1.0);
        assert_eq!(rig.output("D-PUMP"), expected);
        resume(&mut rig);
        rig.run(1.0);
        assert_eq!(rig.output("D-PUMP"), 100.0);
    }
}

#[test]
fn a_loop_rests_if_the_phase_that_feeds_by_its_setpoint_is_removed() {
    let mut rig = started("Sp := 40.0;", &[IN_AUTO]);
    rig.revise(parse(&UNIT.replace(IN_AUTO.0, IN_AUTO.1), String::new()));
    rig.run(1.0);
    assert_eq!(rig.output("K-FV"), 0.0);
}

#[test]
fn an_order_to_a_device_that_is_out_of_reach_is_overruled_by_each_later_one() {
    let mut rig = Rig::of(parse(UNIT, String::new()));
    give(&mut rig, "K-FIC.MAN", 95.0, 0.1);
    rig.lose("K-FV", true);
    rig.run(1.0);
    for output in [0.0, 50.0] {
        give(&mut rig, "K-FIC.MAN", output, 0.1);
        assert_eq!(rig.output("K-FV"), output as f32);
    }
}

#[test]
fn a_program_that_latches_stops_when_the_pump_that_it_runs_is_out_of_reach() {
    let mut rig =
        Rig::of(line("Pump := TRUE; FEED := TRUE;", &[(RECIPE, &as_program(", latch = true"))]));
    rig.lose("D-PUMP", true);
    rig.run(3.0);
    assert_eq!((rig.output("K-FEED"), rig.get("K-P-FAULT.ACTIVE")), (0.0, 1.0));
}

#[test]
fn a_force_on_a_feed_ends_when_its_phase_ceases_to_run_and_can_then_be_given_again() {
    let mut rig = started("FEED := State = Running;", &[]);
    rig.impose("K-FEED", 30.0, 60.0);
    give(&mut rig, "K-ODD", 1.0, 1.0);
    assert_eq!(rig.output("K-FEED"), 0.0);
    rig.impose("K-FEED", 30.0, 60.0);
    rig.run(1.0);
    assert_eq!(rig.output("K-FEED"), 30.0);
}

#[test]
fn a_program_that_stops_changes_no_value_and_opens_nothing_when_it_goes_on() {
    let dump =
        "calculations = [{ name = 'OVER', value = 'SEL(KG > NOTE * 10, 0, 1)', span = [0, 1] }]\n";
    let program = [dump, &as_program(", leaves = ['YV']")].concat();
    let edits = [(RECIPE, &*program), ("\"YV\",", "'YV', follows = 'OVER',")];
    let mut rig =
        Rig::of(line("NOTE := 9.0; IF NOT Once THEN OPEN := TRUE; END_IF; Once := TRUE;", &edits));
    let outputs = |rig: &Rig| ["K-XV", "K-YV"].map(|it| rig.output(it));
    assert_eq!(outputs(&rig), [100.0, 0.0]);
    give(&mut rig, "K-ODD", 1.0, 0.1);
    assert_eq!((outputs(&rig), rig.get("K-OPEN")), ([0.0, 0.0], 1.0));
    rig.restart();
    assert_eq!(seconds_on(&mut rig, "K-XV", 2), 0.0);
    rig.set("K-ODD", 0.0);
    rig.set("K-P-FAULT.CODE", 0.0);
    rig.run(1.0);
    give(&mut rig, "K-ODD", 1.0, 1.0);
    rig.set("K-ODD", 0.0);
    rig.set("K-P-FAULT.CODE", 0.0);
    assert_eq!((seconds_on(&mut rig, "K-XV", 2), rig.get("K-P-FAULT.CODE")), (0.0, 0.0));
}

#[test]
fn a_follower_behind_another_gateway_shuts_when_its_program_stops() {
    let far = "name = 'FAR'\nactuators = [{ name = 'FV', safe = 0, follows = 'K-NOTE' }]";
    let edits = [(RECIPE, &*as_program("")), ("name = \"FAR\"", far)];
    let mut rig = Rig::of(line("NOTE := 9.0;", &edits));
    assert_eq!(rig.output("FAR-FV"), 100.0);
    give(&mut rig, "K-ODD", 1.0, 0.3);
    assert_eq!(rig.output("FAR-FV"), 0.0);
}

#[test]
fn a_revision_that_takes_the_last_owner_away_leaves_nothing_on_even_after_a_blackout() {
    for halt in [None, Some("K-BATCH.HOLD"), Some("K-BATCH.ABORT")] {
        let mut rig = started("Pump := TRUE; Mode := 1; OPEN := TRUE; FEED := TRUE;", &[]);
        if let Some(halt) = halt {
            give(&mut rig, halt, 1.0, 1.0);
        }
        rig.revise(parse(UNIT, String::new()));
        for scan in 0..40 {
            if scan == 20 {
                rig.restart();
            }
            rig.run(0.1);
            let outputs = ["D-PUMP", "K-FV", "K-XV", "K-FEED"].map(|it| rig.output(it));
            assert_eq!(outputs, [0.0; 4], "{halt:?} in scan {scan}");
        }
    }
}
