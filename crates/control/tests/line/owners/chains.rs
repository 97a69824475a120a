//! An owned actuator is safe at the end of any chain of loops, calculations and programs, and a hold opens no other.

use baton_model::BatchState::*;

use super::*;

/// Each has `FIC` move this actuator through a loop `IN`, whose least setpoint would keep it open.
const CHAINS: [(&str, &[(&str, &str)]); 2] = [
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
];
const OWN_VALVE: &str = r#"{ name = "FIC", pv = "FT", actuator = "FV", setpoint = 40"#;
const FAR: &str = "name = \"FAR\"";
const FAR_LOOP: [(&str, &str); 2] = [
    (OWN_VALVE, "{ name = 'FIC', pv = 'KG', setpoint = 60"),
    (
        FAR,
        "name = 'FAR'\nactuators = [{ name = 'FV', safe = 0 }]\nloops = [{ name = 'IN', pv = 'K-FT', actuator = 'FV', setpoint = 20, setpoint_limits = [20, 90], gain = 1, integral_s = 1, master = 'K-FIC' }]",
    ),
];
const BY_MODE: &str = "IF State = Running THEN Mode := 1; END_IF;";

fn silence(rig: &mut Rig, seconds: f64) {
    rig.remote_age = rig.line.timing.hold;
    rig.run(seconds);
    rig.remote_age = Default::default();
}

#[test]
fn a_cascade_stays_shut_through_a_hold_and_blackouts_until_it_is_resumed() {
    for (valve, edits) in CHAINS {
        for blackouts in 0..3 {
            let mut rig = started(BY_MODE, edits);
            rig.run(1.0);
            assert!(rig.output(valve) > 0.0);
            rig.set("K-BATCH.HOLD", 1.0);
            for nth in 0..=blackouts {
                (nth > 0).then(|| rig.restart());
                assert_eq!(seconds_on(&mut rig, valve, 5), 0.0, "after {nth} blackouts: {edits:?}");
            }
            resume(&mut rig);
            rig.run(3.0);
            assert!(rig.output(valve) > 0.0, "after {blackouts} blackouts: {edits:?}");
        }
    }
}

#[test]
fn a_person_takes_a_cascades_valve_only_by_moving_its_own_loop() {
    for (valve, edits) in CHAINS {
        let mut rig = started(BY_MODE, edits);
        for (point, value) in [("K-BATCH.ABORT", 1.0), ("K-FIC.MODE", 0.0), ("K-IN.MODE", 0.0)] {
            rig.set(point, value);
            assert_eq!(seconds_on(&mut rig, valve, 3), 0.0, "{point}");
        }
        give(&mut rig, "K-IN.MAN", 30.0, 0.5);
        assert_eq!(rig.output(valve), 30.0);
        rig.restart();
        assert_eq!(seconds_on(&mut rig, valve, 3), 0.0);
    }
}

#[test]
fn a_cascade_is_safe_while_any_of_its_loops_is_blind() {
    for (valve, edits) in CHAINS {
        for sensor in ["K-FT", "K-KG"] {
            let source = format!("PROGRAM P {EXTERNALS} {BY_MODE} Done := Done; END_PROGRAM");
            let mut rig = start(parse(&edited(&[UNIT, RECIPE].concat(), edits), source));
            rig.force(sensor, f32::NAN);
            rig.run(2.1);
            assert_eq!(seconds_on(&mut rig, valve, 2), 0.0, "{sensor} {edits:?}");
            rig.release(sensor);
            rig.run(3.0);
            assert!(rig.output(valve) > 0.0, "{sensor} {edits:?}");
        }
    }
}

#[test]
fn no_phase_owns_or_times_a_valve_behind_another_gateway() {
    let far_valve =
        [(FAR, "name = 'FAR'\nactuators = [{ name = 'FV', safe = 0, follows = 'K-NOTE' }]")];
    for (body, edits) in [(BY_MODE, &FAR_LOOP[..]), ("NOTE := 9.0;", &far_valve)] {
        for keys in ["P_KEYS", "owns = ['FAR-FV']", "leaves = ['FAR-FV'], clock = ['FAR-FV']"] {
            let text = edited(&[UNIT, RECIPE].concat(), edits).replace("P_KEYS", keys);
            let refusal =
                try_parse(&text, &[("k.st", &program(body, true))]).err().unwrap_or_default();
            let words = if keys.contains("clock") {
                "which it does not own"
            } else {
                "behind another gateway"
            };
            assert!(refusal.contains(words), "{keys}: {refusal}");
        }
    }
}

#[test]
fn a_silent_gateway_disturbs_no_master_that_a_program_has_left_in_automatic() {
    let program = [(RECIPE, "programs = [{ name = 'P', file = 'k.st' }]")];
    let mut rig = Rig::of(line("Mode := 1;", &[&FAR_LOOP[..], &program].concat()));
    rig.run(2.0);
    silence(&mut rig, 3.0);
    assert!(rig.output("FAR-FV") > 0.0);
}

#[test]
fn a_cascade_stays_shut_through_a_blackout_after_its_phases_are_removed() {
    for (valve, edits) in CHAINS {
        let mut rig = started(BY_MODE, edits);
        give(&mut rig, "K-BATCH.ABORT", 1.0, 1.0);
        rig.revise(parse(&edited(UNIT, edits), String::new()));
        assert_eq!(seconds_on(&mut rig, valve, 3), 0.0);
        rig.restart();
        assert_eq!(seconds_on(&mut rig, valve, 3), 0.0, "it feeds again");
    }
}

/// A unit in which YV follows the calculation GATE, XV follows LOW, and a program may drive the rest.
struct Chain<'a> {
    /// Those of P, and of Q, which comes next and never ends.
    keys: [&'a str; 2],
    gate: &'a str,
    low: &'a str,
    phase: &'a str,
    program: &'a str,
}

const PLAIN: Chain<'_> = Chain {
    keys: ["owns = []", "owns = []"],
    gate: "value = '0 * KG'",
    low: "0 * KG",
    phase: "",
    program: "Sum := 0.0;",
};

impl Chain<'_> {
    /// Two seconds into its batch. P is complete once ODD is 9.
    fn started(&self, edits: &[(&str, &str)]) -> Rig {
        let Self { keys: [first, second], gate, low, phase, program } = self;
        let tables = format!(
            "calculations = [{{ name = 'GATE', {gate}, span = [0, 1] }}, {{ name = 'LOW', value = '{low}', span = [0, 1] }}]
            programs = [{{ name = 'EM', file = 'k.st' }}]\nphases"
        );
        let own = [
            ("phases", &*tables),
            ("P_KEYS", first),
            ("Q_KEYS", second),
            ("{ name = \"P\" }", "{ name = 'P' }, { name = 'Q' }"),
            ("\"YV\",", "'YV', follows = 'GATE',"),
            ("follows = \"OPEN\"", "follows = 'LOW'"),
        ];
        let timer = |body: &str| if body.contains("T(") { "T : TON;" } else { "" };
        let (its, programs) = (timer(phase), timer(program));
        let source = format!(
            r#"PROGRAM P VAR_EXTERNAL KG, ODD, NOTE : REAL; END_VAR VAR_OUTPUT Out : REAL := 0.0; On : BOOL := FALSE; END_VAR VAR Spare : BOOL; {its} END_VAR
            IF State = Running THEN Done := ODD = 9.0; {phase} END_IF; END_PROGRAM
            PROGRAM Q VAR_OUTPUT On : BOOL := FALSE; END_VAR On := TRUE; Done := Done; END_PROGRAM
            PROGRAM Em {EXTERNALS} VAR_EXTERNAL Out AT "P.Out" : REAL; Wanted AT "P.On" : BOOL; END_VAR VAR Sum : REAL; {programs} END_VAR
            {program} END_PROGRAM"#
        );
        let mut rig =
            start(parse(&edited(&[UNIT, RECIPE].concat(), &[&own, edits].concat()), source));
        rig.run(1.0);
        rig
    }

    /// Just these are on while P works. Nothing is after a hold, a stop, an abort or its step's end, or a blackout then.
    #[track_caller]
    fn assert_that_all_ends_with_its_work(&self, on: &[&str]) {
        let all = ["K-FEED", "D-PUMP", "K-FV", "K-XV", "K-YV"];
        let are_on = |rig: &Rig| Vec::from_iter(all.into_iter().filter(|it| rig.output(it) > 0.01));
        let case = [self.gate, self.low, self.phase, self.program];
        for (point, value) in HALTS.map(|order| (order, 1.0)).into_iter().chain([("K-ODD", 9.0)]) {
            let mut rig = self.started(&[]);
            assert_eq!(are_on(&rig), on, "{case:?}");
            rig.set(point, value);
            for scan in 0..40 {
                if scan == 20 {
                    rig.restart();
                }
                rig.run(0.1);
                assert_eq!(are_on(&rig), [""; 0], "in scan {scan} after {point}: {case:?}");
            }
        }
    }
}

#[test]
fn a_hold_keeps_the_limit_by_which_a_calculation_opens_a_valve() {
    for (phase, gate) in [
        ("Out := 99.0;", "value = 'SEL(KG > P.Out, 0, 1)'"),
        ("Out := 3.0;", "value = 'SEL(KG > 48 + P.Out, 0, 1)'"),
        ("Out := 3.0;", "value = 'SEL(KG - FT > 38 + P.Out AND ODD < 10, 0, 1)'"),
        ("Out := 99.0;", "value = 'SEL(KG > P.Out, 0, 1)', lag_s = 0.1"),
        ("Out := 99.0;", "two_of_three = ['KG - P.Out > 0', 'FT - P.Out > 0', 'KG > 99']"),
        ("On := TRUE;", "value = '1 - P.On'"),
        ("Out := 20.0; NOTE := 4.0;", "value = 'SEL(KG > P.Out * NOTE, 0, 1)'"),
        ("NOTE := 9.0;", "value = 'SEL(KG > NOTE * 10, 0, 1)'"),
    ] {
        let keys = ["leaves = ['YV']", "owns = []"];
        Chain { keys, gate, phase, ..PLAIN }.assert_that_all_ends_with_its_work(&[]);
    }
}

#[test]
fn a_kept_limit_still_acts_and_may_be_behind_another_gateway() {
    let far = (FAR, "name = 'FAR'\nactuators = [{ name = 'FV', safe = 0, follows = 'K-GATE' }]");
    let (keys, gate) =
        (["leaves = ['YV', 'FAR-FV']", "owns = []"], "value = 'SEL(KG > P.Out, 0, 1)'");
    let mut rig = Chain { keys, gate, phase: "Out := 80.0;", ..PLAIN }.started(&[far]);
    give(&mut rig, "K-BATCH.HOLD", 1.0, 0.5);
    assert_eq!(rig.output("FAR-FV"), 0.0, "it dumps");
    rig.force("K-KG", 85.0);
    rig.run(0.5);
    assert_eq!(rig.output("FAR-FV"), 100.0);
}

#[test]
fn a_feed_shuts_whatever_limits_stand_beside_its_request() {
    for (phase, value) in [
        ("On := TRUE;", "P.On"),
        ("Out := 80.0;", "SEL(KG < P.Out, 0, 1)"),
        ("Out := 1.0;", "SEL(KG > 90, P.Out, 0)"),
        ("Out := 0.5;", "SEL(P.Out > 0, NOTE, P.Out)"),
        ("Out := 10.0; On := TRUE;", "SEL(KG > P.Out, 0, P.On)"),
        ("Out := 2.0; NOTE := 9.0;", "SEL(P.Out < NOTE, 0, 1)"),
    ] {
        let (keys, gate) = (["owns = ['YV']", "owns = []"], &*format!("value = '{value}'"));
        Chain { keys, gate, phase, ..PLAIN }.assert_that_all_ends_with_its_work(&["K-YV"]);
    }
}

#[test]
fn a_feed_shuts_though_a_return_valve_takes_what_it_leaves() {
    let gate = "value = 'SEL(FT > 5 AND FT < 15, 0, P.Out)'";
    let keys = ["owns = ['XV', 'YV']", "owns = []"];
    Chain { keys, gate, low: "1 - P.Out", phase: "Out := 0.5;", ..PLAIN }
        .assert_that_all_ends_with_its_work(&["K-XV", "K-YV"]);
}

#[test]
fn a_hold_opens_no_dump_by_a_target_that_a_feed_follows_too() {
    let (gate, low) = ("value = 'SEL(KG > P.Out + 5, 0, 1)'", "SEL(KG < P.Out, 0, 1)");
    let keys = ["owns = ['XV'], leaves = ['YV']", "owns = []"];
    Chain { keys, gate, low, phase: "Out := 80.0;", ..PLAIN }
        .assert_that_all_ends_with_its_work(&["K-XV"]);
}

#[test]
fn a_program_sees_a_phases_outputs_as_it_left_them_though_a_valve_that_follows_them_shuts() {
    Chain {
        keys: ["owns = ['YV'], leaves = ['FEED']", "owns = []"],
        gate: "value = 'P.On'",
        phase: "Out := 99.0; On := TRUE; NOTE := 2.0;",
        program: "FEED := KG > Out OR NOT Wanted OR NOTE < 1.0;",
        ..PLAIN
    }
    .assert_that_all_ends_with_its_work(&["K-YV"]);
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
        // Water follows the same output, and no steam may outlast it.
        let keys = [&*format!("owns = ['{actuator}', 'YV']"), "owns = []"];
        Chain { keys, gate: "value = 'MAX(P.On, 1)'", phase, program, ..PLAIN }
            .assert_that_all_ends_with_its_work(&[actuator, "K-YV"]);
    }
}

#[test]
fn a_verdict_stays_for_a_later_owner_and_a_feed_ends_with_its_own_step() {
    for (keys, later) in
        [(["leaves = ['YV']", "owns = ['YV']"], 100.0), (["owns = ['YV']", "leaves = ['YV']"], 0.0)]
    {
        let gate = "value = 'MIN(P.On, Q.On)'";
        let mut rig = Chain { keys, gate, phase: "On := TRUE;", ..PLAIN }.started(&[]);
        give(&mut rig, "K-ODD", 9.0, 1.0);
        assert_eq!(rig.output("K-YV"), later);
    }
}

#[test]
fn a_dose_goes_on_without_the_gateway_whose_program_only_reads_its_total() {
    let panel = "name = 'FAR'\nactuators = [{ name = 'LAMP', safe = 0 }]\nprograms = [{ name = 'PANEL', file = 'k.st' }]";
    let program = r#"Sum := 0.0; END_PROGRAM
        PROGRAM Panel VAR_EXTERNAL Out AT "K-P.Out" : REAL; LAMP : BOOL; END_VAR LAMP := Out < 0.0;"#;
    let (keys, phase) = (["leaves = ['FAR-LAMP']", "owns = []"], "Out := TIME_TO_REAL(TIME());");
    let mut rig = Chain { keys, phase, program, ..PLAIN }.started(&[(FAR, panel)]);
    silence(&mut rig, 3.0);
    rig.run(1.0);
    assert_eq!(state(&rig), Running);
}

#[test]
fn a_dose_does_not_count_while_a_program_or_a_cut_off_keeps_its_valve_shut() {
    for valve in ["K-FEED", "K-YV"] {
        let keys = format!("owns = ['FEED', 'YV'], clock = ['{valve}']");
        let chain = Chain {
            keys: [&keys, "owns = []"],
            gate: "value = 'SEL(KG > 60, P.On, 0)'",
            phase: "T(TRUE, T#4s); Done := T.Q; On := NOT Done;",
            program: "FEED := Wanted AND KG < 60.0;",
            ..PLAIN
        };
        let mut rig = chain.started(&[]);
        rig.force("K-KG", 70.0);
        assert_eq!((seconds_on(&mut rig, valve, 5), state(&rig)), (0.0, Held));
        rig.release("K-KG");
        resume(&mut rig);
        // It had fed for 1.8 s.
        crate::rig::assert_near(seconds_on(&mut rig, valve, 6), 2.2, 0.15);
    }
}
