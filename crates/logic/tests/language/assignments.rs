//! What a scan counts as having assigned, and which programs count as keeping time.

use super::{BUDGET, Plc};

const BLOCKS: &str = "
FUNCTION_BLOCK Inner VAR_INPUT Go : BOOL; END_VAR VAR_IN_OUT V : BOOL; END_VAR IF Go THEN V := TRUE; END_IF; END_FUNCTION_BLOCK
FUNCTION_BLOCK Outer VAR_INPUT Go : BOOL; END_VAR VAR_IN_OUT V : BOOL; END_VAR VAR I : Inner; END_VAR I(Go, V); END_FUNCTION_BLOCK
FUNCTION_BLOCK Waits VAR T : TON; END_VAR T(TRUE, T#1s); END_FUNCTION_BLOCK";

fn program(body: &str) -> Plc {
    Plc::of(&format!(
        "{BLOCKS} PROGRAM P VAR_EXTERNAL A, B : BOOL; END_VAR VAR_OUTPUT C : BOOL; END_VAR
        VAR O : Outer; W : Waits; END_VAR {body} END_PROGRAM"
    ))
}

#[test]
fn what_is_passed_in_and_out_is_assigned_only_if_the_callee_assigns_to_it() {
    for (body, expected) in [
        ("O(FALSE, A); O(FALSE, C);", [false; 3]),
        ("O(TRUE, A); O(FALSE, B);", [true, false, false]),
        ("B := TRUE; O(FALSE, B); O(TRUE, C);", [false, true, true]),
    ] {
        let Plc { program, kept, moment } = program(body);
        let mut run = program.begin(&kept);
        for it in program.externals().iter() {
            run.set(it, 1.0, true);
        }
        run.scan(moment, BUDGET).unwrap();
        let [a, b] = [0, 1].map(|at| run.assigned(&program.externals()[at]).is_some());
        assert_eq!([a, b, run.has_assigned(program.variable("C").unwrap())], expected, "{body}");
    }
}

#[test]
fn a_program_keeps_time_only_if_something_that_it_calls_reads_the_clock() {
    for (body, expected) in
        [("O(TRUE, A);", false), ("W();", true), ("C := CYCLE_TIME() > T#0s;", true)]
    {
        assert_eq!(program(body).program.keeps_time(), expected, "{body}");
    }
}
