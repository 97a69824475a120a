use baton_logic::{Program, Source};

pub fn mistakes(text: &str) -> Vec<String> {
    let refused = Program::compile("P", &[Source { name: "p.st", text }]).err();
    refused.iter().flatten().map(ToString::to_string).collect()
}

#[test]
fn every_mistake_is_reported_at_once_and_none_twice() {
    let text = "\
PROGRAM P
VAR
  I : INT := 40000;
  Lost : Nothing;
  X : REAL
  I2 : INT;
END_VAR
  I := X;
  Lost := Lost + 1;
  IF I > THEN
    Y := 1;
  END_IF;
  X := (1 + ;
  I2 := 'é' ? 2;
  X := SQRT(TRUE) + Z;
END_PROGRAM";
    let expected = [
        "p.st:3:14: 40000 does not fit in INT; use a wider type",
        "p.st:4:10: there is no type or function block `Nothing`",
        "p.st:6:3: expected `;`, found `I2`",
        "p.st:8:8: this is REAL, where INT is needed; convert it with TO_INT",
        "p.st:10:10: expected a value, found `THEN`",
        "p.st:11:5: there is no variable `Y`; declare it, in VAR_EXTERNAL if it is one of the unit's",
        "p.st:13:13: expected a value, found `;`",
        "p.st:14:9: this is STRING[1], where INT is needed",
        "p.st:14:13: this character has no meaning here; remove it",
        "p.st:15:8: `SQRT` does not apply to BOOL",
        "p.st:15:21: there is no variable `Z`; declare it, in VAR_EXTERNAL if it is one of the unit's",
    ];
    assert_eq!(mistakes(text), expected);
}

#[test]
fn a_habit_from_another_language_is_one_mistake_that_says_what_to_write() {
    let of = |body| mistakes(&format!("PROGRAM P VAR A, EndIf : BOOL; END_VAR {body} END_PROGRAM"));
    for (body, ours) in [
        ("IF A == TRUE THEN A := FALSE; END_IF;", "="),
        ("A := A != TRUE;", "<>"),
        ("A := A && A;", "AND"),
        ("A := A || A;", "OR"),
        ("A := !A;", "NOT"),
        ("IF A THEN A := FALSE; ENDIF; A := TRUE;", "END_IF"),
        ("IF A THEN A := FALSE; endif", "END_IF"),
        ("WHILE A DO A := FALSE; END WHILE;", "END_WHILE"),
    ] {
        let found = of(body);
        assert!(found.len() == 1 && found[0].ends_with(&format!("write `{ours}`")), "{found:?}");
    }
    assert_eq!(of("IF A THEN EndIf := EndIf; END_IF;"), [""; 0]);
}

#[test]
fn each_kind_of_mistake_is_refused_in_its_own_words() {
    let declared = "I : INT; T : TON; A : ARRAY[1..3] OF INT; END_VAR VAR CONSTANT C : INT := 1;";
    for (before, variables, body, expected) in [
        ("", "", "C := 2;", "is constant"),
        ("", "", "T.Q := TRUE;", "only a function block's inputs"),
        ("", "", "T(PV := 1);", "has no input `PV`"),
        ("", "", "T(PT := 5);", "a plain number, where TIME is needed"),
        ("", "", "TON(IN := TRUE);", "call an instance"),
        ("", "", "I := A[4];", "has no element 4"),
        ("", "", "I := I.16;", "has no bit 16"),
        ("", "", "IF I THEN END_IF;", "where BOOL is needed"),
        ("", "", "EXIT;", "not inside a loop"),
        ("", "", "CASE I OF 1..3: ; 2: ; END_CASE;", "an earlier case"),
        ("", "", "CASE I OF I: ; END_CASE;", "must be constant"),
        ("", "", "IF TRUE THEN", "expected `END_IF`"),
        ("", "", "I := LIMIT(1, 2);", "takes (MN, IN, MX)"),
        ("", "", "T.PT := T#5;", "write a TIME as in"),
        ("", "", "IF GOOD(I) THEN END_IF;", "only to a VAR_EXTERNAL"),
        ("", "", "I := MIN(I * 10, 7,5);", "a point for decimals"),
        ("", "", "I := MAX(I*1,5,0);", "a point for decimals"),
        ("", "", "I := MUX(I, 0,5, 1);", "a point for decimals"),
        ("", "", "IF 0 < I <= 1 THEN END_IF;", "join two comparisons with AND"),
        ("", "", "IF I > 5 AND I = 0 OR 1 THEN END_IF;", "repeat the comparison"),
        ("", "END_VAR VAR_INPUT Go : BOOL; END_VAR VAR", "Go := FALSE;", "only operators write"),
        ("", "END_VAR VAR_EXTERNAL V : REAL := 40; END_VAR VAR", "", "no initial value"),
        (
            r#"FUNCTION F VAR_EXTERNAL V AT "A" : REAL; END_VAR END_FUNCTION"#,
            r#"END_VAR VAR_EXTERNAL V AT "B" : REAL; END_VAR VAR"#,
            "",
            "another tag elsewhere",
        ),
        ("", "i : REAL;", "", "declared twice"),
        ("", "P : REF_TO INT;", "", "no pointers"),
        ("", "S : INT(0..5);", "", "subranges"),
        ("", "D : DATE := D#2023-02-29;", "", "write a DATE as in"),
        ("", "B : ARRAY[1..2] OF INT := [1, 2, 3];", "", "more values than elements"),
        ("", "B : ARRAY[1..9999, 1..9999] OF INT;", "", "too large"),
        ("", "END_VAR VAR_OUTPUT S : STRING; END_VAR VAR", "", "is a point"),
        ("FUNCTION F G(); END_FUNCTION FUNCTION G F(); END_FUNCTION", "", "", "would call itself"),
        ("FUNCTION_BLOCK F VAR Me : F; END_VAR END_FUNCTION_BLOCK", "", "", "made of itself"),
        (
            "FUNCTION F VAR_IN_OUT R : REAL; END_VAR END_FUNCTION",
            "",
            "F(I);",
            "must be exactly REAL",
        ),
        ("FUNCTION F VAR_IN_OUT R : REAL; END_VAR END_FUNCTION", "", "F();", "needs `R`"),
        ("TYPE E : (On, Off); F : (On, Up); END_TYPE", "", "I := On;", "several enumerations"),
    ] {
        let found = mistakes(&format!(
            "{before} PROGRAM P VAR {variables} {declared} END_VAR {body} END_PROGRAM"
        ));
        assert!(found.len() == 1 && found[0].contains(expected), "{expected}: {found:#?}");
    }
}

#[test]
fn no_depth_of_nesting_overflows_the_stack() {
    let program = |body: String| format!("PROGRAM P VAR I : INT; END_VAR {body} END_PROGRAM");
    let chain =
        |link: fn(u32) -> String| (0..5_000).map(link).collect::<String>() + &program("".into());
    for text in [
        program(format!("I := {}1;", "(".repeat(50_000))),
        program(format!("I := {}1;", "I + ".repeat(50_000))),
        program(format!("I := {}1;", "-INT#".repeat(50_000))),
        program(format!("I := I{};", "[1].a".repeat(50_000))),
        program("IF TRUE THEN ".repeat(5_000)),
        format!("TYPE T : {} INT; END_TYPE", "ARRAY[1..1] OF ".repeat(50_000)),
        chain(|n| format!("TYPE T{n} : ARRAY[1..1] OF T{}; END_TYPE\n", n + 1)),
        chain(|n| {
            format!("TYPE T{} : ARRAY[1..1] OF T{n}; END_TYPE\n", n + 1).replace("T0;", "INT;")
        }),
    ] {
        assert!(
            mistakes(&text).iter().any(|it| it.contains("nested too deeply")),
            "{}",
            &text[..80]
        );
    }
}

#[test]
fn what_only_resembles_a_slip_is_taken() {
    for body in [
        "I := MAX(I-1,0) + MUX(I,1,2,3) + MIN(I, 1, 5) + LIMIT(0,I,5);",
        "IF (I < 1) < (I < 2) OR I < 1 = I < 2 OR (I AND 1) = 1 THEN END_IF;",
    ] {
        let text = format!("PROGRAM P VAR I : INT; END_VAR {body} END_PROGRAM");
        assert_eq!(mistakes(&text), [""; 0]);
    }
}

#[test]
fn a_statement_that_would_not_do_what_it_says_is_refused() {
    let net =
        "FUNCTION Net : INT VAR_INPUT Gross, Tare : INT; END_VAR Net := Gross - Tare; END_FUNCTION";
    let of = |body| mistakes(&format!("{net} PROGRAM P VAR X : INT; END_VAR {body} END_PROGRAM"));
    for (body, words) in [
        ("X := Net(Gross := 500, 120);", "name it too"),
        ("X := LIMIT(0,5, X);", "in that order"),
        ("X := LIMIT(80, X, 20);", "in that order"),
        ("X := LIMIT(X, 80, 20);", "in that order"),
        ("X := MAX(1, 2, Other := 3);", "takes"),
        ("IF X = 0 THEN { X := 1; } END_IF;", "never run"),
        ("FOR X := 10 TO 1 DO END_FOR;", "never runs"),
        ("CASE X OF 5..1: X := 0; END_CASE;", "lower end first"),
    ] {
        assert!(matches!(&of(body)[..], [only] if only.contains(words)), "{body}: {:?}", of(body));
    }
    assert_eq!(
        of("X := Net(500, Tare := LIMIT(X, 20, 80)); FOR X := 10 TO 1 BY -1 DO END_FOR;"),
        [""; 0]
    );
}
