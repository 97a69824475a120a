use baton_logic::{Cause, Program, Source};

use crate::Plc;

#[test]
fn a_fault_names_its_cause_and_its_line() {
    for (body, cause, line) in [
        ("\nWHILE TRUE DO\nT(IN := TRUE);\nEND_WHILE;", Cause::OutOfInstructions, 2),
        ("\n\nREPEAT UNTIL I = 1 END_REPEAT;", Cause::OutOfInstructions, 3),
        ("\nFOR I := 1 TO 2 BY I DO\nEND_FOR;", Cause::OutOfInstructions, 2),
        ("I := 1 +\n5 / I;", Cause::DivisionByZero, 2),
        ("\nI := 5 / 0;", Cause::DivisionByZero, 2),
        ("\nX := 1.0 / X;", Cause::DivisionByZero, 2),
        ("\n\nA[I] := 1;", Cause::BadIndex, 3),
        ("I := A[I + 4];", Cause::BadIndex, 1),
        ("\nI := MUX(I + 2, 1, 2);", Cause::BadIndex, 2),
    ] {
        let mut plc = Plc::with("I : INT; X : REAL; A : ARRAY[1..3] OF INT; T : TON;", body);
        let fault = plc.try_scan(&[]).unwrap_err();
        assert_eq!(
            (fault.cause, plc.program.locate(fault.line)),
            (cause, ("p.st", line)),
            "{body}"
        );
    }
}

#[test]
fn a_fault_in_a_library_names_the_library() {
    let main = "PROGRAM P VAR I : INT; END_VAR\nI := Inverse(I);\nEND_PROGRAM\n";
    let library =
        "FUNCTION Inverse : INT VAR_INPUT I : INT; END_VAR\nInverse := 1 / I; END_FUNCTION
        FUNCTION Unused VAR P : POINTER TO INT; END_VAR P^ := 1; END_FUNCTION";
    let sources = [Source { name: "p.st", text: main }, Source { name: "lib.st", text: library }];
    let program = Program::compile("P", &sources).unwrap();
    let fault = program.begin(&program.initial()).scan(Default::default(), 100).unwrap_err();
    assert_eq!(program.locate(fault.line), ("lib.st", 2));
}

#[test]
fn calls_that_multiply_are_stopped_though_nothing_loops() {
    let level = |n| format!("FUNCTION F{n} F{0}(); F{0}(); END_FUNCTION\n", n + 1);
    let text = (0..60).map(level).collect::<String>()
        + "FUNCTION F60 END_FUNCTION PROGRAM P F0(); END_PROGRAM";
    assert_eq!(Plc::of(&text).try_scan(&[]).unwrap_err().cause, Cause::OutOfInstructions);
}

#[test]
fn no_memory_makes_a_scan_panic() {
    let variables =
        "I, J : LINT; U : ULINT; X : REAL; D : DT; T : TON; S : ARRAY[0..3] OF STRING[9];";
    let body = "T(I.0, T.ET); J := ABS(I) / J - SHL(I, U) + ROL(I, J); X := X ** U; 
        S[U MOD 4] := REPLACE(S[1], TO_STRING(X), I, J); I := FIND(S[2], S[3]) + STRING_TO_LINT(S[0]);
        S[0] := TO_STRING(D); S[1] := TO_STRING(T.PT); IF I.1 AND J.1 THEN D := D + T.ET * X; END_IF;";
    let (mut plc, mut random) = (Plc::with(variables, body), fastrand::Rng::with_seed(1));
    let mut finished = 0;
    for _ in 0..20_000 {
        let extremes = [0, 1, u64::MAX, 1 << 63, random.u64(..), random.u64(..300)];
        plc.kept.fill_with(|| random.choice(extremes).unwrap());
        finished += u32::from(plc.try_scan(&[]).is_ok());
    }
    assert!(finished > 10_000);
}

#[test]
fn a_real_that_is_hard_to_round_is_paid_for() {
    let body = "FOR I := 1 TO 100 DO X := STRING_TO_LREAL(S); END_FOR;";
    let scan = |text| {
        Plc::with(&format!("I : INT; X : LREAL; S : STRING := '{text}';"), body).try_scan(&[])
    };
    assert_eq!(
        scan("2.4703282292062327208828439643e-324").unwrap_err().cause,
        Cause::OutOfInstructions
    );
    scan("2.470328").unwrap();
}
