//! What is not a number never passes for `FALSE`, or for zero.

use baton_logic::{Cause, Expression, Scalar};

use crate::Plc;

const CONDITIONS: [&str; 8] = [
    "10 * SQRT(X) < 50",
    "SQRT(X) <> 9",
    "MAX(0, SQRT(X)) < 5",
    "LIMIT(0, 4, 9) > MIN(3, LN(X))",
    "SQRT(X) ** 0 = 1",
    "TO_INT(SQRT(X)) < 5",
    "TRUNC(SQRT(X)) < 5",
    "TO_BOOL(SQRT(X))",
];

#[test]
fn an_expression_is_bad_if_any_step_is_not_a_number() {
    for text in CONDITIONS {
        let condition = Expression::compile(text, Scalar::Bool).unwrap();
        assert_eq!(
            [4.0, -0.02].map(|x| condition.evaluate([Some(x)])),
            [Some(1.0), None],
            "{text}"
        );
    }
}

#[test]
fn a_program_faults_before_it_decides_on_what_is_not_a_number() {
    for text in CONDITIONS {
        let mut plc = Plc::with("X : REAL := -0.02; Trip : BOOL;", &format!("Trip := {text};"));
        assert_eq!(plc.try_scan(&[]).map_err(|it| it.cause), Err(Cause::NotANumber), "{text}");
    }
    let asks = "Y := SQRT(X); Bad := Y <> Y AND NOT (Y = Y) AND X = X;";
    assert_eq!(Plc::with("X : REAL := -0.02; Y : REAL; Bad : BOOL;", asks).scan().get("Bad"), 1.0);
}

#[test]
fn a_program_faults_at_the_statement_that_gives_the_line_what_is_no_number() {
    for block in ["VAR_EXTERNAL", "VAR_OUTPUT"] {
        let scan = |body: &str| {
            let variables = format!("X : REAL := -1; END_VAR {block} Valve : REAL;");
            let mut plc = Plc::with(&variables, &format!("Valve := 1;\n{body}\nX := 0;"));
            plc.try_scan(&[]).map(|_| ()).map_err(|it| (it.cause, it.line))
        };
        assert_eq!(scan("Valve := SQRT(X);"), Err((Cause::NotANumber, 2)));
        assert_eq!(scan("Valve := EXP(-1000 * X);"), Err((Cause::NotANumber, 2)));
        assert_eq!(scan("Valve := SQRT(X); IF Valve <> Valve THEN Valve := 0; END_IF"), Ok(()));
    }
}

#[test]
fn tags_that_differ_only_in_case_are_two_inputs() {
    let condition = Expression::compile("dP > DP", Scalar::Bool).unwrap();
    assert_eq!(condition.evaluate([Some(9.0), Some(2.0)]), Some(1.0));
}

#[test]
fn a_long_expression_is_computed() {
    let roots = Vec::from_iter((0..500).map(|n| format!("SQRT(DP{n})")));
    let most = Expression::compile(&format!("MAX({})", roots.join(", ")), Scalar::Lreal).unwrap();
    assert_eq!(most.evaluate([Some(4.0); 500]), Some(2.0));
}
