//! Programs among the other blocks.

use baton_control::AlarmState;
use baton_model::{GatewayId, Line, Mode, Stop};

use crate::rig::Rig;

const LINE: &str = r#"
name = "line"
copy = [{ name = "a", address = "127.0.0.1" }, { name = "b", address = "127.0.0.2" }, { name = "c", address = "127.0.0.3" }]
gateway = [{ name = "g1", address = "127.0.0.4" }, { name = "g2", address = "127.0.0.5" }]
[[unit]]
name = "U"
gateways = ["g1"]
points = [{ name = "Go", span = [0, 1] }, { name = "Divisor", span = [0, 9], initial = 1 }]
sensors = [{ name = "TT", span = [0, 100], simulate = { start = 20, noise_percent = 0 } }]
actuators = [{ name = "V", safe = 5 }, { name = "H", safe = "hold" }, { name = "W", safe = 0 }, { name = "FV", safe = 0 }, { name = "PV", safe = 0 }, { name = "M", safe = 0 }]
loops = [{ name = "TIC", pv = "TT", actuator = "FV", setpoint = 20, gain = 1 },
  { name = "PIC", pv = "TT", actuator = "PV", setpoint = 20, gain = 1, latch = true }]
motors = [{ actuator = "M" }]
programs = [{ name = "P", file = "p.st" }, { name = "SAW", file = "lib/saw.st" }]
[[unit]]
name = "FAR"
gateways = ["g2"]
sensors = [{ name = "LT", span = [0, 100], simulate = { start = 70, noise_percent = 0 } }]
alarms = [{ name = "HIGH", when = "U-SAW.N > 30", on_delay_s = 0, text = "Read from another section" }]
"#;

const SAW: &str = "PROGRAM Saw VAR_EXTERNAL W : REAL; END_VAR VAR_OUTPUT N : INT; END_VAR
    N := N + 1; W := N MOD 100; END_PROGRAM";

fn parse(line: &str, program: &str) -> Result<Line, String> {
    let files =
        [("p.st", program), ("lib/saw.st", SAW)].map(|(name, text)| (name.into(), text.into()));
    Line::parse_with("plant/line.toml", line, &files.into()).map_err(|error| error.to_string())
}

fn program(declarations: &str, body: &str) -> String {
    format!("PROGRAM P {declarations}\n{body}\nEND_PROGRAM")
}

/// It has run ten scans.
fn rig(declarations: &str, body: &str) -> Rig {
    Rig::of(parse(LINE, &program(declarations, body)).unwrap())
}

fn alarms(rig: &Rig) -> Vec<(String, AlarmState)> {
    rig.panel().alarms().into_iter().map(|row| (row.text.into(), row.state)).collect()
}

const DIVIDES: [&str; 2] = [
    "VAR_EXTERNAL V, H : REAL; Go : BOOL; divisor : INT; END_VAR VAR_OUTPUT Out : INT; END_VAR VAR Scans : INT; END_VAR",
    "Scans := Scans + 1; V := 50 + Scans; H := Scans; Go := Divisor = 0;\nOut := 10 / Divisor;",
];

#[test]
fn a_program_reads_and_writes_what_it_names() {
    let mut rig = rig(
        r#"VAR_INPUT Gain : REAL := 2; END_VAR VAR_OUTPUT Sum : REAL; END_VAR
        VAR_EXTERNAL TT, V : REAL; Level AT "FAR-LT" : INT; H, Go : BOOL; END_VAR"#,
        "Sum := TT * Gain + Level; V := Sum; H := Go;",
    );
    assert_eq!((rig.get("U-P.Sum"), rig.output("U-V"), rig.output("U-H")), (110.0, 100.0, 0.0));
    rig.set("U-P.Gain", 0.5);
    rig.set("U-Go", 1.0);
    rig.run(2.1);
    assert_eq!((rig.get("U-P.Sum"), rig.output("U-V"), rig.output("U-H")), (80.0, 80.0, 100.0));
    assert_eq!((rig.get("U-P.V"), rig.get("U-P.H")), (80.0, 100.0));
    assert_eq!((rig.get("U-SAW.N"), rig.get("FAR-HIGH.ACTIVE")), (31.0, 1.0));
}

#[test]
fn a_program_steers_loops_and_motors_as_an_operator_would() {
    let mut rig = rig(
        r#"VAR_EXTERNAL Go : BOOL; Mode AT "TIC.MODE" : INT; Manual AT "TIC.MAN" : REAL; Pump AT "M.CMD" : INT; END_VAR"#,
        "IF Go THEN Mode := 0; Manual := 140; Pump := 1; Go := FALSE; END_IF;",
    );
    rig.set("U-Go", 1.0);
    rig.run(0.1);
    assert_eq!((rig.output("U-FV"), rig.output("U-M"), rig.get("U-Go")), (100.0, 100.0, 0.0));
    assert_eq!(rig.modes("U-TIC"), (Mode::Manual, Mode::Manual));
    let batches = rig.batches;
    rig.run(1.0);
    assert_eq!(rig.batches, batches, "what does not change is not saved again");
}

#[test]
fn a_fault_discards_its_scan_stops_that_program_alone_and_names_the_line() {
    let mut rig = rig(DIVIDES[0], DIVIDES[1]);
    rig.set("U-Divisor", 0.0);
    rig.run(1.0);
    assert_eq!((rig.output("U-V"), rig.output("U-H"), rig.output("U-W")), (5.0, 10.0, 20.0));
    assert_eq!((rig.get("U-P.Scans"), rig.get("U-Go")), (10.0, 0.0));
    assert!(rig.get("U-P.Out").is_nan());
    let text = "Program U-P has stopped: division by zero at p.st:3";
    assert_eq!(alarms(&rig), [(text.into(), AlarmState::Unacknowledged)]);
    assert_eq!(rig.entries.last().unwrap().wording.text, text);

    rig.set("U-Divisor", 2.0);
    rig.write_issued(rig.id("U-P-FAULT.CODE"), 0.0, 1.0);
    rig.run(0.5);
    assert_eq!(rig.get("U-P.Scans"), 10.0, "a reset from before the fault does not answer it");
    rig.set("U-P-FAULT.CODE", 0.0);
    rig.run(0.1);
    assert_eq!((rig.get("U-P.Scans"), rig.get("U-P.Out"), rig.output("U-V")), (11.0, 5.0, 61.0));
}

#[test]
fn an_endless_loop_stays_stopped_through_a_blackout() {
    let mut rig =
        rig("VAR_EXTERNAL Go : BOOL; V : REAL; END_VAR", "V := 50;\nWHILE Go DO END_WHILE;");
    rig.set("U-Go", 1.0);
    rig.run(0.1);
    rig.set("U-Go", 0.0);
    rig.restart();
    rig.run(1.0);
    assert_eq!((rig.output("U-V"), rig.output("U-W")), (5.0, 10.0));
    assert_eq!(
        alarms(&rig)[0].0,
        "Program U-P has stopped: too many instructions in one scan at p.st:3"
    );
}

#[test]
fn a_bad_input_is_never_used_unless_the_program_asks() {
    let declarations = "VAR_EXTERNAL TT, V : REAL; END_VAR VAR_OUTPUT Out : REAL; END_VAR";
    let mut blind = rig(declarations, "V := TT + 1; Out := TT;");
    blind.force("U-TT", f32::NAN);
    blind.run(1.9);
    assert!(blind.get("U-P.Out").is_nan() && blind.output("U-V") == 21.0);
    blind.run(0.3);
    assert_eq!(blind.output("U-V"), 5.0);
    assert_eq!(alarms(&blind)[0].0, "Program U-P has stopped: TT has no good value");
    blind.release("U-TT");
    blind.run(0.1);
    assert_eq!((blind.get("U-P.Out"), blind.output("U-V")), (20.0, 21.0));
    assert_eq!(blind.get("U-P-FAULT.ACTIVE"), 0.0);

    let mut wary = rig(declarations, "V := SEL(GOOD(TT), 33, TT);");
    wary.force("U-TT", f32::NAN);
    wary.run(3.0);
    assert_eq!(wary.output("U-V"), 33.0);
}

const DOSES: [&str; 2] = [
    "VAR_EXTERNAL Go, V : BOOL; TT : REAL; END_VAR VAR Dose : TP; Lost : BOOL; END_VAR",
    "Dose(Go AND TT > 0, T#500ms); V := Dose.Q; Lost := Lost OR MEMORY_LOST();",
];

#[test]
fn a_dose_runs_its_length_through_a_takeover_and_is_not_repeated_after_a_blackout() {
    let mut rig = rig(DOSES[0], DOSES[1]);
    let open_scans = |rig: &mut Rig, scans| {
        (0..scans).filter(|_| (rig.run(0.1), rig.output("U-V") == 100.0).1).count()
    };
    rig.set("U-Go", 1.0);
    assert_eq!(open_scans(&mut rig, 2), 2);
    rig.take_over();
    assert_eq!((open_scans(&mut rig, 10), rig.get("U-P.Lost")), (3, 0.0));

    rig.force("U-TT", f32::NAN);
    rig.restart();
    rig.run(0.5);
    rig.release("U-TT");
    assert_eq!((open_scans(&mut rig, 10), rig.get("U-P.Lost")), (0, 1.0));
}

#[test]
fn a_program_of_a_plant_that_starts_from_a_backup_has_lost_its_memory() {
    let mut rig = Rig::unstarted(parse(LINE, &program(DOSES[0], DOSES[1])).unwrap());
    rig.set_together(&[("U-Go", 1.0), ("U-P-FAULT.CODE", Stop::MemoryLost.value())], 0.0);
    rig.run(1.0);
    rig.set("U-P-FAULT.CODE", 0.0);
    rig.run(0.2);
    assert_eq!((rig.get("U-P.Lost"), rig.output("U-V")), (1.0, 0.0));
}

fn lose_the_sensor(rig: &mut Rig) {
    rig.force("U-TT", f32::NAN);
    rig.run(9.0);
    rig.release("U-TT");
}

#[test]
fn a_programs_time_stands_still_while_its_actuators_are_in_their_safe_states() {
    let stop_by_hand = |rig: &mut Rig| {
        rig.set("U-P-FAULT.CODE", 1.0);
        rig.run(9.0);
        rig.set("U-P-FAULT.CODE", 0.0);
    };
    // For the first two seconds without its sensor, or three without a holder, its valve stays where it is.
    let halts: [(fn(&mut Rig), _); 3] =
        [(stop_by_hand, 100.0), (|rig| rig.coast(9.0), 3_000.0), (lose_the_sensor, 2_100.0)];
    for (halt, counted_ms) in halts {
        let mut rig = rig(
            "VAR_EXTERNAL V : BOOL; TT : REAL; END_VAR VAR Stir : TON; Summed : TIME; END_VAR",
            "Stir(TT > 0, T#20s); V := NOT Stir.Q; Summed := Summed + CYCLE_TIME();",
        );
        let times = |rig: &Rig| [rig.get("U-P.Stir.ET"), rig.get("U-P.Summed")];
        let before = times(&rig);
        halt(&mut rig);
        rig.run(0.1);
        assert_eq!(times(&rig), before.map(|ms| ms + counted_ms));
    }
}

#[test]
fn a_program_that_keeps_asking_for_a_motor_overrules_no_stop_and_no_trip() {
    let stop = |rig: &mut Rig| rig.set("U-M.CMD", 0.0);
    let black_out = |rig: &mut Rig| {
        rig.coast(9.0);
        rig.restart();
    };
    for upset in
        [stop, |rig: &mut Rig| rig.set("U-M.TRIP", 1.0), |rig: &mut Rig| rig.coast(9.0), black_out]
    {
        let mut rig =
            rig(r#"VAR_EXTERNAL Pump AT "M.CMD" : BOOL; TT : REAL; END_VAR"#, "Pump := TT > 10;");
        assert_eq!(rig.output("U-M"), 100.0);
        upset(&mut rig);
        rig.run(0.5);
        rig.set("U-M.TRIP", 0.0);
        rig.run(0.1);
        let batches = rig.batches;
        rig.run(1.0);
        assert_eq!((rig.output("U-M"), rig.batches), (0.0, batches));

        rig.force("U-TT", 0.0);
        rig.run(0.2);
        rig.set("U-M.CMD", 1.0);
        rig.run(0.2);
        assert_eq!(rig.output("U-M"), 0.0, "its own stop holds");
        rig.release("U-TT");
        rig.run(0.1);
        assert_eq!(rig.output("U-M"), 100.0);
    }
}

#[test]
fn a_program_that_latches_waits_for_an_operator() {
    let upsets: [(fn(&mut Rig), _); 3] = [
        (lose_the_sensor, "TT has no good value"),
        (Rig::restart, "its memory was lost"),
        (|rig| rig.coast(9.0), "its actuators went to their safe state"),
    ];
    for (upset, why) in upsets {
        let line = LINE.replace(r#""p.st""#, r#""p.st", latch = true"#);
        let mut rig = Rig::of(
            parse(&line, &program("VAR_EXTERNAL V, TT : REAL; END_VAR", "V := 30 + TT;")).unwrap(),
        );
        assert_eq!(rig.output("U-V"), 50.0);
        upset(&mut rig);
        rig.run(1.0);
        assert_eq!(
            (rig.output("U-V"), &alarms(&rig)[0].0),
            (5.0, &format!("Program U-P has stopped: {why}"))
        );
        rig.set("U-P-FAULT.CODE", 0.0);
        rig.run(0.1);
        assert_eq!(rig.output("U-V"), 50.0);
    }
}

#[test]
fn the_bound_on_a_patch_holds_when_every_variable_changes_most() {
    let mut rig = rig(
        "VAR A : ARRAY[1..250] OF INT; B : ARRAY[1..250] OF REAL := [250(1.0)]; C : ARRAY[1..250] OF BOOL; END_VAR
        VAR_TEMP I : INT; END_VAR",
        "FOR I := 1 TO 250 DO A[I] := -32768 - A[I]; B[I] := -B[I]; C[I] := NOT C[I]; END_FOR;",
    );
    rig.run(0.1);
    let (bound, other_blocks) = (rig.line.program_bytes(GatewayId(0)), 40);
    assert!(
        (bound..bound + other_blocks).contains(&rig.patch_bytes[0]),
        "{bound} {:?}",
        rig.patch_bytes
    );
}

#[test]
fn what_a_program_may_not_touch_is_refused_with_its_place() {
    for (declared, expected) in [
        ("X", "plant/p.st:1:24: unit U has no point or actuator `X`"),
        ("TT", "U-P cannot assign to U-TT"),
        (r#"X AT "M.TRIP""#, "U-P cannot assign to U-M.TRIP"),
        (r#"X AT "FAR-HIGH.ACKED""#, "U-P cannot assign to FAR-HIGH.ACKED"),
        (r#"X AT "PIC.MODE""#, "U-P cannot assign to U-PIC.MODE"),
        ("FV", "U-TIC and U-P both drive U-FV"),
        ("W", "plant/lib/saw.st:1:26: U-P and U-SAW both drive U-W"),
    ] {
        let name = declared.split(' ').next().unwrap();
        let text =
            program(&format!("VAR_EXTERNAL {declared} : REAL; END_VAR"), &format!("{name} := 1;"));
        let error = parse(LINE, &text).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    let large = program("VAR A : ARRAY[1..9000] OF REAL; END_VAR", "");
    for (from, to, text, expected) in [
        ("p.st", "none.st", "", "line.toml:14:34: cannot read `none.st`"),
        ("p.st", "../p.st", "", "is not in or below the folder"),
        (
            r#""p.st""#,
            r#""p.st", max_instructions = 10000000"#,
            &program("", ""),
            "instructions in a cycle",
        ),
        ("", "", &large, "could add 45000 bytes to one command"),
    ] {
        let error = parse(&LINE.replacen(from, to, 1), text).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
}

const PUMPS: [&str; 2] = [
    r#"VAR_EXTERNAL Pump AT "M.CMD" : BOOL; Go : BOOL; Divisor : INT; END_VAR VAR_TEMP N : INT; END_VAR"#,
    "N := 1 / Divisor; IF Go THEN Pump := TRUE; END_IF;",
];

#[test]
fn a_programs_start_yields_to_a_lock_out_an_interlock_a_permissive_and_a_stop_of_the_same_scan() {
    for (keys, write, expected) in [
        ("", ("U-Divisor", 2.0), 100.0),
        ("", ("U-M.TRIP", 1.0), 0.0),
        ("", ("U-M.CMD", 0.0), 0.0),
        (", interlocks = ['Divisor = 2']", ("U-Divisor", 2.0), 0.0),
        (", permissives = ['Divisor = 1']", ("U-Divisor", 2.0), 0.0),
    ] {
        let line = LINE.replace(r#"actuator = "M""#, &format!("actuator = 'M'{keys}"));
        let mut rig = Rig::of(parse(&line, &program(PUMPS[0], PUMPS[1])).unwrap());
        rig.set_together(&[("U-Go", 1.0), write], 0.0);
        rig.run(0.1);
        assert_eq!(rig.output("U-M"), expected, "{keys} {write:?}");
        rig.set_together(&[("U-M.TRIP", 0.0), ("U-Divisor", 1.0)], 0.0);
        rig.run(1.0);
        assert_eq!(rig.output("U-M"), expected, "its order does not lie in wait: {keys} {write:?}");
    }
}

#[test]
fn a_program_that_stops_takes_its_motors_to_their_safe_state_once_and_leaves_them_to_the_operator()
{
    for (safe, expected) in [("0", 0.0), ("'hold'", 100.0)] {
        let line = LINE.replace(r#""M", safe = 0"#, &format!("'M', safe = {safe}"));
        let mut rig = Rig::of(parse(&line, &program(PUMPS[0], PUMPS[1])).unwrap());
        rig.set("U-Go", 1.0);
        rig.run(0.5);
        rig.set("U-Divisor", 0.0);
        rig.run(0.1);
        assert_eq!(rig.output("U-M"), expected);
        rig.run(0.5);
        rig.set("U-M.CMD", 1.0);
        rig.run(0.5);
        assert_eq!(rig.output("U-M"), 100.0);
    }
}

#[test]
fn a_stop_by_hand_is_not_lost_beneath_a_reset_that_comes_too_late() {
    for resume in [Rig::take_over, Rig::restart] {
        let mut rig = rig(DIVIDES[0], DIVIDES[1]);
        rig.run(9.0);
        rig.write_issued(rig.id("U-P-FAULT.CODE"), 1.0, 8.0);
        rig.write_issued(rig.id("U-P-FAULT.CODE"), 0.0, 7.0);
        resume(&mut rig);
        rig.run(1.0);
        assert_eq!((rig.output("U-V"), rig.get("U-P-FAULT.CODE")), (5.0, 1.0));
    }
}

#[test]
fn a_program_takes_no_valve_or_motor_that_is_out_of_reach_for_the_truth() {
    let reader =
        [r#"VAR_EXTERNAL State AT "M.STATE" : INT; V : REAL; END_VAR"#, "V := 50 + State;"];
    for lost in ["U-M", "U-V"] {
        let mut rig = rig(reader[0], reader[1]);
        rig.lose(lost, true);
        rig.run(2.5);
        assert!(alarms(&rig)[0].0.ends_with("has no good value"), "{lost}");
    }
}

#[test]
fn a_reading_equals_the_constant_that_it_is_shown_as_in_either_type_of_real() {
    for real in ["REAL", "LREAL"] {
        let mut rig = rig(
            &format!("VAR_EXTERNAL TT, Divisor : {real}; END_VAR VAR_OUTPUT Same : BOOL; END_VAR"),
            "Same := TT = 2.3 AND NOT (TT < 2.3); Divisor := TT;",
        );
        rig.force("U-TT", 2.3);
        rig.run(0.1);
        assert_eq!((rig.get("U-P.Same"), rig.get("U-Divisor")), (1.0, 2.3), "{real}");
    }
}

#[test]
fn a_programs_source_is_in_the_fingerprint_but_its_line_ends_are_not() {
    let of = |text: &str| parse(LINE, text).unwrap().fingerprint();
    let text = program(DIVIDES[0], DIVIDES[1]);
    assert_eq!(of(&text), of(&text.replace('\n', "\r\n")));
    assert_ne!(of(&text), of(&text.replace("50", "51")));
}

#[test]
fn no_block_is_scaled_by_the_range_of_a_programs_number() {
    let follower = LINE.replacen("safe = 5", "safe = 5, follows = 'P.Out'", 1);
    let measurer = LINE.replacen(r#"pv = "TT""#, "pv = 'P.Out'", 1);
    let giving = |ty: &str| program(&format!("VAR_OUTPUT Out : {ty}; END_VAR"), "");
    for line in [&follower, &measurer] {
        for ty in ["REAL", "INT", "TIME"] {
            let error = parse(line, &giving(ty)).expect_err(ty);
            assert!(error.contains("`P.Out` has no span"), "{error}");
        }
    }
    assert_eq!(Rig::of(parse(&follower, &giving("BOOL := TRUE")).unwrap()).output("U-V"), 100.0);
}

#[test]
fn a_program_cannot_give_half_a_command_or_mode() {
    for tag in ["M.CMD", "TIC.MODE"] {
        let text = program(&format!(r#"VAR_EXTERNAL X AT "{tag}" : REAL; END_VAR"#), "X := 0.5;");
        let error = parse(LINE, &text).expect_err(tag);
        assert!(error.contains("takes only whole numbers"), "{error}");
    }
}

#[test]
fn a_program_never_lifts_a_clients_unsaved_stop() {
    let mut rig = rig(r#"VAR_EXTERNAL Go : BOOL; Pump AT "M.CMD" : BOOL; END_VAR"#, "Pump := Go;");
    let ask_anew = |rig: &mut Rig| {
        for go in [0.0, 1.0] {
            rig.set("U-Go", go);
            rig.run(1.0);
        }
        rig.output("U-M")
    };
    let stop = rig.go_round("U-M.CMD", 0.0);
    assert_eq!(ask_anew(&mut rig), 0.0);
    rig.end(&stop);
    assert_eq!(ask_anew(&mut rig), 100.0);
}
