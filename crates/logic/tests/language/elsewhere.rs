//! What was written for CODESYS, TwinCAT or OpenPLC runs as it does there, or is refused at its place.

use baton_logic::{Cause, Origin, Program, Source};

use crate::Plc;
use crate::mistakes::mistakes;

fn text(before: &str, variables: &str, body: &str) -> String {
    format!("{before} PROGRAM P VAR R : LREAL; {variables} END_VAR {body} END_PROGRAM")
}

/// Each case is what stands before the program, its variables, its body, and `R` after three scans.
fn all_give(cases: &[(&str, &str, &str, f64)]) {
    for &(before, variables, body, expected) in cases {
        let mut plc = Plc::of(&text(before, variables, body));
        assert_eq!(plc.scan().scan().scan().get("R"), expected, "{before} {body}");
    }
}

fn all_are_refused(cases: &[(&str, &str, &str, &str)]) {
    for &(before, variables, body, words) in cases {
        let found = mistakes(&text(before, variables, body));
        assert!(matches!(&found[..], [only] if only.contains(words)), "{words}: {found:#?}");
    }
}

#[test]
fn a_conditional_pragma_is_obeyed() {
    let choice = "{IF defined (A) AND NOT (defined (B) OR FALSE)} R := 1;
        {ELSIF defined(B)} {IF defined (A)} R := 2; {ELSE} R := 3; {END_IF} {ELSE} R := 4; {END_IF}";
    all_give(&[
        ("", "", "R := 95; {IF defined (SIMULATION)} R := 20; no % code == {END_IF}", 95.0),
        (
            "",
            "{IF defined (SIMULATION)} X : INT := 1; {ELSE} X : INT := 2; {END_IF}",
            "R := X;",
            2.0,
        ),
        ("{define A}", "", choice, 1.0),
        ("{define A} {define B}", "", choice, 2.0),
        ("{define A} {define B} {undefine A}", "", choice, 3.0),
        ("{IF FALSE} {define A} {error 'no'} {END_IF}", "", choice, 4.0),
        ("FUNCTION F {define A} END_FUNCTION", "", choice, 4.0),
        ("{define A} FUNCTION F END_FUNCTION {define A}", "", choice, 1.0),
        ("", "{attribute 'pytmc' := 'pv: {x};'} X : INT := 5;", "{region 'a'} R := X;", 5.0),
    ]);
    all_are_refused(&[
        ("", "", "{IF defined (variable: R)} R := 1; {END_IF}", "only `defined (NAME)`"),
        ("", "", "{IF hasvalue (SITE, 'a')} R := 1; {END_IF}", "only `defined (NAME)`"),
        ("{define A} FUNCTION F END_FUNCTION", "", "{IF defined (a)} {END_IF}", "an earlier unit"),
        ("{define A} VAR_GLOBAL END_VAR", "", "{IF NOT defined (A)} {END_IF}", "an earlier unit"),
        ("", "", "{IF TRUE} R := 1;", "never ends"),
        ("", "", "{IF TRUE} {ELSE} {ELSE} {END_IF}", "follows its {ELSE}"),
        ("", "", "{END_IF}", "has no {IF}"),
        ("", "", "{IFDEF A}", "a conditional has only"),
        ("", "", "{error 'choose a site'}", "choose a site"),
        ("", "", "{__SET_VAR(data__->,R,,1)}", "never run"),
        ("", "{attribute 'TcLinkTo' := 'TIID'} X : INT;", "", "would do nothing"),
    ]);
}

#[test]
fn what_is_passed_in_and_out_is_the_variable_itself() {
    let units = "TYPE Vessel : STRUCT Most : REAL := 80; IsFull : BOOL; END_STRUCT END_TYPE
        VAR_GLOBAL G : INT; END_VAR
        FUNCTION_BLOCK Guard VAR_IN_OUT Data : Vessel; END_VAR VAR_OUTPUT Q : BOOL; END_VAR
            Q := 95 > Data.Most; Data.Most := 81; END_FUNCTION_BLOCK
        FUNCTION Both : INT VAR_IN_OUT A, B : INT; END_VAR A := A + 1; B := B * 2; Both := G; END_FUNCTION
        FUNCTION Flip VAR_IN_OUT A : BOOL; END_VAR A := NOT A; END_FUNCTION
        FUNCTION Inner VAR_IN_OUT L : ARRAY[1..3] OF INT; END_VAR VAR I : INT := 3; END_VAR
            Both(L[I], L[3]); END_FUNCTION
        FUNCTION_BLOCK Step VAR_INPUT Sp : INT; END_VAR VAR_IN_OUT X : INT; END_VAR
            X := X + 1; Sp := Sp * 2; END_FUNCTION_BLOCK
        FUNCTION Relay VAR_IN_OUT S : Step; X : INT; END_VAR S(X := X); END_FUNCTION
        FUNCTION Tick VAR_IN_OUT T : TON; END_VAR T(TRUE, T#1s); END_FUNCTION";
    all_give(&[
        (
            units,
            "T : Vessel; H : Guard;",
            "H(Q => T.IsFull, Data := T); R := T.Most + TO_INT(T.IsFull);",
            82.0,
        ),
        (units, "S : Step;", "S(X := S.Sp); R := S.Sp;", 14.0),
        (units, "S : Step;", "Relay(S, S.Sp); R := S.Sp;", 14.0),
        (
            units,
            "S : ARRAY[0..1] OF Step; I : INT;",
            "S[I](X := S[0].Sp); S[I](X := S[1].Sp); R := S[0].Sp * 10 + S[1].Sp;",
            843.0,
        ),
        (units, "X : INT;", "Both(X, X); R := X;", 14.0),
        (units, "X : INT;", "R := Both(G, X);", 3.0),
        (units, "W : WORD := 1;", "Flip(W.2); R := W;", 5.0),
        (units, "L : ARRAY[1..3] OF INT;", "Inner(L); R := L[3] + L[1];", 14.0),
        (units, "T : TON;", "Tick(T); R := TO_REAL(T.ET);", 200.0),
    ]);
}

#[test]
fn a_conversion_does_not_cut_its_argument() {
    let variables = "Raw : INT := 13824; U : UINT := 3;";
    all_give(&[
        ("", variables, "R := INT_TO_REAL(Raw * 100) / 27648.0;", 50.0),
        ("", variables, "R := INT_TO_DINT((Raw - 20000) * 10) + UINT_TO_REAL(U - 1);", -61758.0),
        ("", variables, "R := UINT_TO_WORD(U - 4);", 65535.0),
    ]);
}

#[test]
fn what_would_wrap_or_differ_between_systems_is_a_fault() {
    let variables =
        "Big : LINT := 9000000000000000; Days : INT := 30; U : UINT := 3; T : TIME; D : DT;";
    for body in [
        "T := T#1d * Big;",
        "T := T#1d * 1E30;",
        "T := T#1000000d * Days;",
        "T := T#1000000d; T := T + T;",
        "T := TO_TIME(Big);",
        "R := TO_DINT(T#1d * Days);",
        "R := TO_INT(T#2s * Days);",
        "D := D - T#1s;",
        "R := UINT_TO_REAL(U - 4);",
        "R := UINT_TO_REAL(U - 5 + 1);",
        "R := INT_TO_DINT(Days - -32760);",
        "R := STRING_TO_INT('40000');",
        "R := REAL_TO_INT(Days * 1500.0);",
        "R := TRUNC_INT(Days * 1500.0);",
        "R := REAL_TO_UINT(-0.1 * Days);",
        "Days := TRUNC(Days * 1500.0);",
        "Days := TO_DINT(Days) * 1500;",
        "R := Days * 86400000;",
        "IF Days * 86400000 / 1000 > 0 THEN END_IF",
        "R := MAX(-Days, TO_UDINT(U));",
        "T := TO_TIME(TO_DINT(Days * 86400000));",
        "T := TO_TIME(-0.5 * Days);",
        "R := BCD_TO_INT(Days);",
        "R := INT_TO_BCD(Days * 1000);",
    ] {
        let fault =
            Plc::of(&text("{attribute 'Baton'}", variables, body)).try_scan(&[]).expect_err(body);
        assert_eq!(fault.cause, Cause::OutOfRange, "{body}");
    }
}

#[test]
fn a_whole_number_is_cut_only_where_every_system_cuts_it() {
    let variables = "Days : INT := 50; U : UINT := 60000; B : BYTE := 200; D : DINT := 2147483646;
        Now : UDINT := 5; Last : UDINT := 4294967290;";
    all_give(&[
        ("{attribute 'Baton'}", variables, "R := TO_LREAL(DINT_TO_TIME(Days * 86400000));", 4.32e9),
        ("", variables, "R := U * U / 65535;", 54932.0),
        ("", variables, "D := D + 1; R := D;", -2_147_483_647.0),
        ("", variables, "B := (B + 100) XOR 1; R := B;", 245.0),
        ("", variables, "U := NOT 16#FF; R := U;", 65280.0),
        ("", variables, "R := ROL(B + 1, 1);", 147.0),
        ("", variables, "R := Now - Last;", 11.0),
        ("", variables, "R := TO_UDINT(Days) - Now + Last;", 39.0),
        ("", variables, "R := TO_UDINT(Days) - Last + Last;", 50.0),
        ("", variables, "R := (Last * 1103515245 + 12345) AND 16#FF;", 171.0),
    ]);
}

#[test]
fn a_timer_waits_for_a_year() {
    let mut plc =
        Plc::with("Days : INT := 366; T : TON;", "T(TRUE, T#1d * Days + T#400d - T#24h * 400);");
    plc.moment.elapsed_ms = 86_400_000;
    let days = (0..400).position(|_| plc.scan().get("T.Q") == 1.0);
    assert_eq!(days, Some(366));
}

#[test]
fn a_library_that_takes_the_clock_as_32_bits_is_right_across_their_wrap() {
    let clock = "{attribute 'Baton'} FUNCTION Ms : DWORD VAR T : TIME; END_VAR T := TIME(); Ms := TIME_TO_DWORD(T); END_FUNCTION";
    for (variables, body) in [
        ("Last : DWORD;", "R := Ms() - Last; Last := Ms();"),
        ("Last : DINT;", "R := TIME_TO_DINT(TIME()) - Last; Last := TIME_TO_DINT(TIME());"),
        ("Now, Last : TIME;", "Now := DWORD_TO_TIME(Ms()); R := TO_REAL(Now - Last); Last := Now;"),
        ("Last : TIME;", "R := TO_REAL(TIME() - Last); Last := TIME();"),
    ] {
        for wrap in [1 << 31, 1 << 32, 5 << 32] {
            let mut plc = Plc::of(&text(clock, variables, body));
            plc.moment.clock_ms = wrap - 250;
            plc.scan();
            assert_eq!([(); 3].map(|()| plc.scan().get("R")), [100.0; 3], "{body} at {wrap}");
        }
    }
}

#[test]
fn a_conversion_of_a_time_is_taken_only_where_milliseconds_are_meant() {
    let variables = "T : TIME := T#2s; N : INT := 3;";
    all_give(&[
        ("", variables, "R := TIME_TO_REAL(T) / 1000.0;", 2.0),
        ("", variables, "R := TO_REAL(INT_TO_TIME(N * 60000));", 180_000.0),
        ("", variables, "R := TIME_TO_REAL(CYCLE_TIME());", 100.0),
        ("{attribute 'Baton'}", variables, "R := TIME_TO_REAL(T);", 2000.0),
    ]);
    let integral = "FUNCTION Step : REAL VAR_INPUT C : TIME; END_VAR Step := 2 * TIME_TO_REAL(C); END_FUNCTION";
    all_are_refused(&[
        (integral, "", "R := Step(CYCLE_TIME()) / 1000.0;", "in seconds in OpenPLC"),
        ("", variables, "T := INT_TO_TIME(N);", "write TO_TIME"),
        ("", variables, "R := TIME_TO_REAL(T) * 1000.0;", "in seconds in OpenPLC"),
        ("", variables, "R := N * TIME_TO_REAL(T) / 1000.0;", "in seconds in OpenPLC"),
        ("", variables, "T := CYCLE_TIME() + INT_TO_TIME(N * 36000);", "in seconds in OpenPLC"),
        ("", variables, "R := TIME_TO_REAL(T) / 1000.0 * N;", "in seconds in OpenPLC"),
        ("", variables, "T := REAL_TO_TIME(R / N * 1000.0);", "in seconds in OpenPLC"),
        ("{attribute 'hide'}", variables, "T := REAL_TO_TIME(N);", "in seconds in OpenPLC"),
    ]);
    let phase = text("", variables, "R := TIME_TO_REAL(T);");
    Program::compile_phase("P", &[Source { name: "p.st", text: &phase }]).unwrap_err();
}

#[test]
fn a_file_that_names_its_system_runs_as_it_does_there() {
    let variables = "T : TIME := T#2.7s; X : REAL := -2.5; N : INT := 3; F : F_TRIG; C : CTU; D : CTUD_DINT; On : BOOL;";
    for (body, [ours, codesys, openplc]) in [
        ("R := TIME_TO_LREAL(T);", [2700.0, 2700.0, 2.7]),
        ("R := TIME_TO_INT(T);", [2700.0, 2700.0, 2.0]),
        (
            "R := TO_LREAL(INT_TO_TIME(N * 20000) + REAL_TO_TIME(-X));",
            [60_002.0, 60_003.0, 60_002_500.0],
        ),
        ("R := REAL_TO_INT(X);", [-2.0, -3.0, -2.0]),
        ("F(FALSE); R := R + TO_INT(F.Q);", [0.0, 0.0, 1.0]),
        (
            "On := NOT On; C(CU := On, PV := 1); D(CU := On, PV := 1); R := C.CV + D.CV;",
            [4.0, 4.0, 2.0],
        ),
    ] {
        all_give(&[
            ("{attribute 'Baton'}", variables, body, ours),
            ("{attribute 'CODESYS'}", variables, body, codesys),
            ("{attribute 'TwinCAT'}", variables, body, codesys),
            ("{attribute 'OpenPLC'}", variables, body, openplc),
        ]);
    }
    all_are_refused(&[("{attribute 'CODESYS'} {attribute 'OpenPLC'}", "", "", "another system")]);
}

#[test]
fn what_those_systems_do_otherwise_is_done_their_way_or_refused() {
    let times = "A : TIME := T#1s; B : TIME := T#2s;";
    let (codesys, openplc) = ("{attribute 'CODESYS'}", "{attribute 'OpenPLC'}");
    // Each digit is a scan.
    let digit = "R := 10 * R + TO_INT(T.Q);";
    for (timer, input, ours, theirs) in [
        ("T : TON;", "TRUE", 111.0, 11.0),
        ("T : TOF;", "R = 0", 100.0, 110.0),
        ("T : TP;", "TRUE", 0.0, 100.0),
    ] {
        let body = format!("T({input}, T#0s); {digit}");
        all_give(&[(codesys, timer, &body, ours), (openplc, timer, &body, theirs)]);
    }
    all_give(&[
        (codesys, times, "R := TO_LREAL(A - B);", 4_294_966_296.0),
        (codesys, times, "R := TO_LREAL(A - B + B);", 1000.0),
        (openplc, times, "R := TO_LREAL(A - B);", -1000.0),
        ("", times, "R := TO_LREAL(TIME() - A + (T#2s - T#1s));", 300.0),
        (codesys, "W : WORD := 255;", "R := TO_INT(WORD_TO_STRING(W) = '255');", 1.0),
        (openplc, "W : WORD := 255;", "R := TO_INT(ULINT_TO_STRING(W) = '255');", 1.0),
    ]);
    all_are_refused(&[
        (openplc, "W : WORD; S : STRING;", "S := WORD_TO_STRING(W);", "hexadecimal"),
        ("", "W : WORD; S : STRING;", "S := TO_STRING(W);", "hexadecimal"),
        ("", times, "R := TO_INT(A - B > B);", "can be negative; begin the file with"),
        ("", "X : REAL;", "R := REAL_TO_INT(X);", "how a half is rounded"),
        ("", "X : REAL;", "R := TO_DINT(X);", "how a half is rounded"),
        ("", "F : F_TRIG;", "F(FALSE);", "fires in its first scan"),
        ("", "C : CTUD_DINT;", "C();", "stops at PV"),
    ]);
}

#[test]
fn the_counters_of_codesys_are_taken() {
    all_give(&[
        (
            "{attribute 'CODESYS'}",
            "C : CTUD_UDINT;",
            "C(LOAD := R = 0, CU := R > 0, PV := 4000000000, QU => , RESET := ); R := C.CV;",
            4_000_000_001.0,
        ),
        (
            "{attribute 'CODESYS'}",
            "C : CTU; Most : WORD := 40000;",
            "C(CU := TRUE, PV := Most); R := TO_INT(C.Q);",
            0.0,
        ),
    ]);
}

#[test]
fn the_forms_of_other_systems_are_taken() {
    let bump =
        "FUNCTION Bump : BOOL VAR_STAT N : INT; END_VAR N := N + 1; Bump := N = 2; END_FUNCTION";
    let edges =
        "FUNCTION_BLOCK PUBLIC Edges VAR_INPUT Up : BOOL R_EDGE; Down : BOOL F_EDGE; END_VAR
        VAR_OUTPUT N : INT; END_VAR N := N + TO_INT(Up) + 10 * TO_INT(Down); END_FUNCTION_BLOCK";
    let record = "TYPE S : STRUCT A : BYTE; B : LREAL; C : STRING[2]; END_STRUCT END_TYPE";
    all_give(&[
        ("", "Füllstand : INT := 7;", "R := Füllstand + füllSTAND;", 14.0),
        (
            "TYPE E : (A, B := 70000) DINT; F : BYTE (C := 3, D); END_TYPE",
            "",
            "R := B + D;",
            70004.0,
        ),
        (bump, "", "IF R = 0 AND_THEN Bump() OR_ELSE FALSE THEN R := 5; END_IF", 5.0),
        (bump, "B : BOOL;", "B := TRUE OR_ELSE Bump(); R := R * 10 + TO_INT(Bump());", 10.0),
        (edges, "E : Edges; On : BOOL;", "On := NOT On; E(On, On); E(); R := E.N;", 12.0),
        ("", "W : WORD := 12;", "R := AND(W, 6, 7) + OR(W, 1) + XOR(W, 4) + MOD(W, 5);", 27.0),
        ("", "Zero : INT;", "R := 7 MOD Zero;", 0.0),
        (
            "VAR_GLOBAL CONSTANT Hot : INT := 3; END_VAR",
            "W : WORD;",
            "W.Hot := TRUE; W.%X1 := W.%x3; R := ANY_TO_REAL(W);",
            10.0,
        ),
        (
            "",
            "A : SR; B : RS;",
            "A(SET1 := TRUE, RESET := TRUE); B.SET := TRUE; B(RESET1 := TRUE); R := TO_INT(A.Q1) - TO_INT(B.Q1);",
            1.0,
        ),
        ("", "C : CTD;", "C(CD := TRUE); R := C.CV;", 0.0),
        (
            "",
            "W : WORD := 16#9876;",
            "R := BCD_TO_INT(W) + WORD_BCD_TO_UINT(UINT_TO_BCD_WORD(4));",
            9880.0,
        ),
        ("", "", "R := INT_TO_BCD(1234) + TRUNC_INT(-2.9);", f64::from(0x1232)),
        (
            record,
            "L : ARRAY[0..4] OF S;",
            "R := SIZEOF(L) / SIZEOF(L[0]) * 100 + SIZEOF(S);",
            524.0,
        ),
        ("", "A, B : BIT;", "A S= R = 0; B := TRUE; B R= A; R := 1 + TO_INT(A) + TO_INT(B);", 2.0),
        (
            "",
            "",
            "R := STRING_TO_REAL('12.5 kg') + STRING_TO_INT('-12.7') + STRING_TO_INT('kg');",
            0.5,
        ),
        ("", "", "R := STRING_TO_LREAL('-.5e1') + STRING_TO_INT('+3 x');", -2.0),
        ("", "", "R := TO_INT(TO_STRING(T#90.5s) = 'T#1m30s500ms');", 1.0),
        ("", "", "R := TO_INT(TO_STRING(DT#2028-02-29-07:05:09) = 'DT#2028-02-29-07:05:09');", 1.0),
        (
            "VAR_GLOBAL N : INT; END_VAR FUNCTION Less N := N - 1; END_FUNCTION",
            "I : INT;",
            "N := 6; FOR I := 1 TO N DO Less(); END_FOR; R := I;",
            4.0,
        ),
    ]);
}

#[test]
fn a_structure_has_the_size_that_its_pack_mode_and_its_bits_give_it() {
    let mixed = "TYPE S : STRUCT A : BYTE; B : DINT; C : BYTE; D : INT; END_STRUCT END_TYPE";
    for (mode, bytes) in [(0, 8.0), (1, 8.0), (2, 10.0), (4, 12.0), (8, 12.0)] {
        let packed = format!("{{attribute 'pack_mode' := '{mode}'}} {mixed}");
        all_give(&[(&packed, "", "R := SIZEOF(S);", bytes)]);
    }
    let earlier =
        format!("{{attribute 'pack_mode' := '1'}} FUNCTION_BLOCK F END_FUNCTION_BLOCK {mixed}");
    let flags =
        "TYPE S : STRUCT A, B, C, D, E, F, G, H, I : BIT; J : BOOL; K : BIT; END_STRUCT END_TYPE";
    all_give(&[(&earlier, "", "R := SIZEOF(S);", 12.0), (flags, "", "R := SIZEOF(S);", 4.0)]);
}

#[test]
fn what_systems_read_differently_is_refused() {
    let bump = "VAR_GLOBAL G : INT; END_VAR FUNCTION Bump : BOOL G := G + 1; END_FUNCTION
        FUNCTION Outer : BOOL Outer := Bump(); END_FUNCTION
        FUNCTION Pop : BOOL VAR_IN_OUT N : INT; END_VAR N := N - 1; END_FUNCTION";
    all_are_refused(&[
        (bump, "B : BOOL;", "B := B AND Outer();", "when they skip it"),
        (bump, "I : INT;", "IF R > 0 OR NOT Pop(I) THEN END_IF", "when they skip it"),
        (bump, "B : BOOL;", "B := SEL(B, Bump(), FALSE);", "when they skip it"),
        ("", "B : BOOL;", "B := B OR (B) XOR B;", "OR or XOR"),
        ("", "", "R := -R ** 2;", "the sign or `**`"),
        ("", "I, N : INT;", "FOR I := 1 TO N - 1 DO N := N - 1; END_FOR", "its own FOR"),
        ("TYPE E : (A := 1, B := 0, C) := A; END_TYPE", "", "", "`C` is 1"),
        ("TYPE E : (Failed := -1, Idle := 0); END_TYPE", "", "", "others at Idle"),
        ("TYPE E : (A := 255, B) BYTE; END_TYPE", "", "", "above 255"),
        ("TYPE E : (A, B); END_TYPE", "", "R := LEN(TO_STRING(A));", "a member's name"),
        ("", "T : TON;", "T.IN := TRUE; T.PT := T#1s;", "never called"),
        ("", "T : ARRAY[1..2] OF TON;", "R := TO_INT(T[1].Q);", "never called"),
        ("", "T : TIME := T#0.4ms;", "", "whole milliseconds"),
        ("", "A AT %IX0.0 : BOOL; B AT %ix0.0 : BOOL;", "", "share its address"),
        ("", "A AT %MX0.0 : BOOL; B AT %MW0 : WORD;", "", "share its address"),
        ("", "A AT %QX0.0 : BOOL := TRUE;", "", "initial value"),
        (
            "FUNCTION_BLOCK F VAR A AT %I* : BOOL; END_VAR END_FUNCTION_BLOCK",
            "",
            "",
            "can have an address",
        ),
        ("", "END_VAR VAR RETAIN A AT %QX0.0 : BOOL;", "", "RETAIN keeps nothing"),
        ("", "END_VAR VAR_EXTERNAL RETAIN A : BOOL;", "", "RETAIN keeps nothing"),
        (
            "VAR_GLOBAL A : BOOL; END_VAR",
            "END_VAR VAR_EXTERNAL RETAIN A : BOOL;",
            "",
            "after that VAR_GLOBAL",
        ),
        (
            "VAR_GLOBAL G : F; END_VAR FUNCTION_BLOCK F VAR_INPUT N : INT; END_VAR G.N := 1; END_FUNCTION_BLOCK",
            "",
            "G();",
            "the very instance",
        ),
        ("", "", "R := %IW3;", "needs a name"),
        ("FUNCTION_BLOCK F METHOD M END_FUNCTION_BLOCK", "", "", "no METHOD"),
        (
            "CONFIGURATION C RESOURCE S ON PLC PROGRAM I WITH T : P; END_RESOURCE END_CONFIGURATION",
            "",
            "",
            "no CONFIGURATION",
        ),
    ]);
}

#[test]
fn a_variable_with_an_address_or_a_tag_is_an_external_whatever_the_globals() {
    let plc = Plc::of(
        r#"VAR_GLOBAL Stop AT %IX0.1 : BOOL; Level, Trip : REAL; END_VAR
        FUNCTION Unused Trip := 1; END_FUNCTION
        PROGRAM P VAR Lamp AT %QX0.0 : BOOL; END_VAR VAR_EXTERNAL Level AT "LT" : REAL; Trip : REAL; END_VAR
        Lamp := Stop OR Level > Trip; END_PROGRAM"#,
    );
    let externals = plc.program.externals().iter().map(|it| (it.tag(), it.has_address));
    assert_eq!(Vec::from_iter(externals), [("Lamp", true), ("LT", false), ("Stop", true)]);
    let trip = plc.program.own_variables().iter().find(|it| it.name == "Trip").unwrap();
    let expected = (Origin::Global { is_external: true }, true, false);
    assert_eq!((trip.origin, trip.is_read, trip.is_assigned), expected);
}

#[test]
fn what_is_retained_is_marked_down_to_its_members() {
    let plc = Plc::of(
        "VAR_GLOBAL PERSISTENT G : INT; END_VAR
        FUNCTION_BLOCK F VAR A : INT; END_VAR VAR RETAIN B : INT; END_VAR VAR NON_RETAIN C : INT; END_VAR END_FUNCTION_BLOCK
        PROGRAM P VAR RETAIN X : F; L : ARRAY[1..1] OF INT; END_VAR VAR Y : F; END_VAR END_PROGRAM",
    );
    let retained = plc.program.variables().iter().filter(|it| it.is_retained).map(|it| &*it.name);
    assert_eq!(Vec::from_iter(retained), ["X.A", "X.B", "L[1]", "Y.B", "VAR_GLOBAL.G"]);
}

#[test]
fn a_phase_retains_nothing_and_says_so() {
    let compile = |body| {
        let text = text("VAR_GLOBAL RETAIN Batches : INT; END_VAR", "", body);
        Program::compile_phase("P", &[Source { name: "p.st", text: &text }]).map(|_| ())
    };
    assert_eq!(compile(""), Ok(()));
    assert!(compile("Batches := Batches + 1;").unwrap_err()[0].message.contains("remove RETAIN"));
}
