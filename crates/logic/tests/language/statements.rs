use crate::Plc;

fn check(cases: &[(&str, f64)]) {
    let variables = "R, I, J : DINT; B : BYTE; Down : INT := -3; Short : STRING[3];
        Grid : ARRAY[1..2, -1..1] OF INT := [1, 2, 3, 2(7)];";
    for &(body, expected) in cases {
        assert_eq!(Plc::with(variables, body).scan().get("R"), expected, "{body}");
    }
}

#[test]
fn loops_count_and_leave_as_written() {
    check(&[
        ("FOR I := 1 TO 10 DO R := R + I; END_FOR;", 55.0),
        ("FOR I := 10 TO 1 BY -2 DO R := R + I; END_FOR;", 30.0),
        ("FOR I := 10 TO 1 BY Down DO R := R + I; END_FOR;", 22.0),
        ("FOR I := 2 TO Down DO R := 1; END_FOR;", 0.0),
        ("FOR B := 0 TO 255 DO R := R + 1; END_FOR;", 256.0),
        (
            "FOR I := 1 TO 3 DO FOR J := 1 TO 9 DO IF J > I THEN EXIT; END_IF R := R + 1; END_FOR END_FOR",
            6.0,
        ),
        (
            "WHILE I < 9 DO I := I + 1; IF I MOD 2 = 0 THEN CONTINUE; END_IF; R := R + I; END_WHILE;",
            25.0,
        ),
        ("REPEAT R := R + 4; UNTIL R > 9 OR I = 1 END_REPEAT;", 12.0),
        ("R := 1; RETURN; R := 2;", 1.0),
    ]);
}

#[test]
fn one_branch_runs() {
    let each = |inner| format!("FOR I := -1 TO 6 DO R := R * 10; {inner} END_FOR;");
    let case = "CASE I OF -1, 1: R := R + 1; 2..4, 6: R := R + 2; ELSE R := R + 3; END_CASE;";
    let branches =
        "IF I < 1 THEN R := R + 1; ELSIF I < 3 THEN R := R + 2; ELSE R := R + 3; END_IF;";
    check(&[(&each(case), 13122232.0), (&each(branches), 11223333.0)]);
}

#[test]
fn parts_of_variables_are_read_and_written_alone() {
    check(&[
        (
            "FOR I := 1 TO 2 DO FOR J := -1 TO 1 DO R := R * 10 + Grid[I, J]; END_FOR; END_FOR;",
            123770.0,
        ),
        ("I := 2; Grid[I][J].3 := TRUE; Grid[I, J].0 := FALSE; R := Grid[2, 0];", 14.0),
        ("Down.15 := FALSE; R := Down; Down.15 := TRUE; R := R + Down;", 32762.0),
        ("Short := 'kettle'; R := LEN(Short) + Grid[1, -1];", 4.0),
    ]);
}

#[test]
fn functions_start_afresh_and_blocks_remember() {
    let mut plc = Plc::of(
        "FUNCTION Scaled : INT VAR_INPUT A : INT; By2 : INT := 2; END_VAR VAR N : INT := 1; END_VAR
            VAR_OUTPUT Odd : BOOL; END_VAR
            N := N + 1; Scaled := A * By2 + N; Odd := A.0; END_FUNCTION
        FUNCTION Swap VAR_IN_OUT A, B : INT; END_VAR VAR T : INT; END_VAR T := A; A := B; B := T; END_FUNCTION
        FUNCTION_BLOCK Sum VAR_INPUT Step : INT; END_VAR VAR_OUTPUT Total : INT; END_VAR
            VAR_TEMP T : INT; END_VAR T := T + Step; Total := Total + T; Calls := Calls + 1; END_FUNCTION_BLOCK
        FUNCTION_BLOCK Pair VAR Each : ARRAY[0..1] OF Sum := [(Step := 1), (Step := 10)]; I : INT; END_VAR
            FOR I := 0 TO 1 DO Each[I](); END_FOR; END_FUNCTION_BLOCK
        VAR_GLOBAL Calls : INT; END_VAR
        PROGRAM P VAR R, Got : INT; Odd : BOOL; V : ARRAY[1..2] OF INT := [4, 5]; Two : Pair; One : Sum; END_VAR
            R := Scaled(Scaled(A := 1, Odd => Odd), Scaled(0, 0) + 1);
            Swap(V[1], V[R - 12]);
            Two(); One.Step := 3; One(Total => Got);
        END_PROGRAM",
    );
    plc.scan().scan().scan();
    let names =
        ["R", "Odd", "V[1]", "Two.Each[0].Total", "Two.Each[1].Total", "Got", "VAR_GLOBAL.Calls"];
    assert_eq!(names.map(|name| plc.get(name)), [14.0, 1.0, 5.0, 3.0, 30.0, 9.0, 9.0]);
}

#[test]
fn structures_and_enumerations_are_values() {
    let mut plc = Plc::of(
        "TYPE Phase : (Idle, Fill := 5, Heat) := Fill; Door : (Idle, Open);
            Dose : STRUCT Kg : REAL := 1.5; In : Phase; END_STRUCT; END_TYPE
        PROGRAM P VAR CONSTANT Last : INT := 1 + 1; END_VAR
            VAR Doses : ARRAY[1..Last] OF Dose := [(Kg := 4)]; Copy : Dose; I : INT := 2; R : INT; END_VAR
            Copy := Doses[I]; Copy.Kg := Copy.Kg + Doses[1].Kg;
            CASE Copy.In OF Idle: R := 1; Phase#Fill: Copy.In := Heat; Phase.Heat: R := 3; END_CASE;
            IF Copy.In <> Idle THEN R := R + Copy.In; END_IF;
        END_PROGRAM",
    );
    plc.scan();
    assert_eq!(["Copy.Kg", "Doses[2].Kg", "R"].map(|name| plc.get(name)), [5.5, 1.5, 6.0]);
}
