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

/// A second into a batch whose first step runs `phase`, beside a program. The second step never ends.
fn beside(phase: &str, program: &str) -> Rig {
    let text = [UNIT, RECIPE, "\nprograms = [{ name = 'EM', file = 'k.st' }]"].concat();
    let text = text.replace("{ name = \"P\" }", "{ name = 'P' }, { name = 'Q' }");
    let source = format!(
        r#"PROGRAM P VAR_EXTERNAL KG, NOTE : REAL; END_VAR VAR_OUTPUT Out : REAL; On, Direct : BOOL; END_VAR VAR T : TON; END_VAR
        IF State = Running THEN Done := KG > 90.0; END_IF; {phase} END_PROGRAM
        PROGRAM Q Done := Done; END_PROGRAM
        PROGRAM Em {EXTERNALS} VAR_EXTERNAL Out AT "P.Out" : REAL; Wanted AT "P.On" : BOOL; END_VAR VAR Sum : REAL; T : TON; END_VAR
        {program} END_PROGRAM"#
    );
    let mut rig = Rig::of(parse(&text.replace("\"YV\",", "'YV', follows = 'P.Direct',"), source));
    give(&mut rig, "K-R.START", 1.0, 1.0);
    rig
}

#[test]
fn what_a_phase_asks_for_by_an_output_or_a_point_ends_with_its_work() {
    for (phase, program, actuator) in [
        ("Direct := TRUE;", "Sum := 0.0;", "K-YV"),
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
            let mut rig = beside(&format!("IF State = Running THEN {phase} END_IF;"), program);
            assert!(rig.output(actuator) > 0.0, "{program}");
            match order {
                Some(order) => rig.set(order, 1.0),
                None => rig.force("K-KG", 95.0),
            }
            rig.run(0.5);
            let stays = order.is_none() && phase.contains("NOTE");
            assert_eq!(rig.output(actuator) > 0.0, stays, "{program} after {order:?}");
        }
    }
}

#[test]
fn a_program_keeps_a_phases_results_and_what_the_abort_has_asked_of_it() {
    let mut rig = beside("Out := 7.0; NOTE := 2.0;", "FEED := KG < 90.0; Sum := Out + NOTE;");
    give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
    assert_eq!(rig.get("K-EM.Sum"), 9.0);

    let mut rig = beside("Out := KG;", "Man := Out;");
    rig.force("K-KG", 95.0);
    rig.run(1.0);
    assert_eq!(rig.output("K-FV"), 95.0);

    for (asks, program) in
        [("On := TRUE;", "FEED := Wanted;"), ("NOTE := 2.0;", "FEED := NOTE > 1.0;")]
    {
        for (phase, expected) in [
            (format!("IF State = Aborting THEN {asks} END_IF;"), 100.0),
            (
                format!("IF State = Aborting THEN {asks} T(TRUE, T#500ms); Done := T.Q; END_IF;"),
                0.0,
            ),
            (asks.into(), 0.0),
        ] {
            let mut rig = beside(&phase, program);
            give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
            assert_eq!(rig.output("K-FEED"), expected, "{phase}");
        }
    }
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
fn a_dribble_that_a_program_carries_out_is_not_the_aborts_own() {
    let mut rig = beside(
        "IF State = Running THEN T(TRUE, T#9s); END_IF; Out := 90.0 - TIME_TO_REAL(T.ET) / 1000.0;",
        "Man := Out;",
    );
    give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
    assert_eq!(rig.output("K-FV"), 0.0);
}
