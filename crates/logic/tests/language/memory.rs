use baton_logic::Role;

use crate::Plc;

#[test]
fn the_table_lists_what_lasts_and_nothing_else() {
    let plc = Plc::of(
        "PROGRAM P VAR_INPUT A : INT; END_VAR VAR_OUTPUT B : REAL; END_VAR VAR_TEMP C : INT; END_VAR
        VAR_EXTERNAL D : BOOL; END_VAR VAR CONSTANT E : INT := 1; END_VAR VAR S : STRING[9]; F : R_TRIG; END_VAR
        END_PROGRAM",
    );
    let table: Vec<_> =
        plc.program.variables().iter().map(|it| (&*it.name, it.offset, it.role)).collect();
    let (seen, inner) = (Role::Visible, Role::Inner);
    let block = [("F.CLK", 5, inner), ("F.Q", 6, seen), ("F.M", 7, inner)];
    assert_eq!(
        table,
        [[("A", 0, Role::Input), ("B", 1, Role::Output), ("S", 2, seen)], block].concat()
    );
    assert_eq!(plc.program.words(), 8);
}

#[test]
fn variables_carry_over_by_name_and_type() {
    let mut old = Plc::with(
        "Same, Retyped, Dropped : INT; Phase : (Idle, Heat); V : ARRAY[1..2] OF INT; S : STRING[9]; T : TON;",
        "Same := 1; Retyped := 2; Phase := Heat; V[2] := 3; S := 'formalin'; T(TRUE, T#1s);",
    );
    old.scan().scan();
    let mut new = Plc::with(
        "Added : INT := 4; T : TON; S : STRING[4]; V : ARRAY[0..5] OF INT; Phase : (Idle, Fill, Heat);
        Retyped : REAL := 5; SAME : INT := 6;",
        "T(TRUE, T#1s);",
    );
    (new.kept, new.moment) = (new.program.carried(&old.program, &old.kept), old.moment);
    new.scan();
    let names = ["Same", "Retyped", "Added", "Phase", "V[2]", "T.ET"];
    assert_eq!(names.map(|name| new.get(name)), [1.0, 5.0, 4.0, 2.0, 3.0, 200.0]);
    assert_eq!(new.program.variable("S").unwrap().text(&new.kept).unwrap(), "form");
}

#[test]
fn the_compiler_says_what_is_done_with_each_external() {
    let mut plc = Plc::of(
        "PROGRAM P VAR_EXTERNAL A : REAL; B AT \"FIC1.SP\" : INT; C : BOOL; END_VAR VAR R : REAL; END_VAR
        IF GOOD(A) THEN R := A; ELSE R := A - 1; END_IF; B := 1; END_PROGRAM",
    );
    let uses = plc
        .program
        .externals()
        .iter()
        .map(|it| (it.tag(), it.is_read, it.is_assigned, it.is_guarded));
    let expected =
        [("A", true, false, true), ("FIC1.SP", false, true, false), ("C", false, false, false)];
    assert_eq!(Vec::from_iter(uses), expected);
    for (value, expected) in [(Some(2.5), 2.5), (None, -1.0)] {
        plc.try_scan(&[value]).unwrap();
        assert_eq!(plc.get("R"), expected);
    }
}

/// Nodes of two releases that speak one protocol share their states. If this changes, so must that number.
#[test]
fn a_programs_words_and_its_count_of_instructions_are_the_same_in_every_release() {
    let mut plc = Plc::of(
        "VAR_GLOBAL G : INT := 3; END_VAR PROGRAM P VAR_OUTPUT X : REAL := 1.5; END_VAR
        VAR T : TON; S : STRING[9] := 'ab'; I : INT; A : ARRAY[1..2] OF LREAL; END_VAR
        T(TRUE, T#1s); FOR I := 1 TO 2 DO A[I] := LN(X * G * I); END_FOR; S := CONCAT(S, 'c'); END_PROGRAM",
    );
    let instructions = plc.try_scan(&[]).unwrap();
    let (timer, logarithms) = ([1, 1000, 0, 0, 1, 100], [4609452581746376704, 4612130128783212544]);
    let words = [&[0x3fc0_0000][..], &timer, &[3, 0x63_6261, 0, 3], &logarithms, &[3]].concat();
    assert_eq!((instructions, plc.kept), (180, words));
}

#[test]
fn each_value_is_spelt_exactly_and_no_other_kind_takes_it() {
    let plc = Plc::of(
        "TYPE E : (Idle, Busy); END_TYPE PROGRAM P VAR
        A : BOOL := TRUE; B : LINT := -9007199254740993; C : REAL := 0.1; D : TIME := T#-2s;
        F : E := Busy; G : STRING[4] := 'a$'é'; H : DT := DT#1970-01-02-00:00:00; END_VAR END_PROGRAM",
    );
    let variables = plc.program.variables();
    let texts = Vec::from_iter(variables.iter().map(|it| it.spell(&it.pack(&plc.kept))));
    let expected = ["TRUE", "-9007199254740993", "0.1", "T#-2000ms", "Busy", "'a'é'", "DT#86400s"];
    assert_eq!(texts, expected);
    for (variable, own) in variables.iter().zip(&texts) {
        for text in &texts {
            let parsed = variable.parse(text);
            if text == own {
                assert_eq!(parsed, Some(variable.pack(&plc.kept)));
            } else {
                assert_eq!(parsed.is_some(), (&*variable.name, &**text) == ("C", expected[1]));
            }
        }
    }
}
