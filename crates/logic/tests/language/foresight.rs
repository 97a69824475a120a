//! What is worked out about a scan, against what its runs do.

use baton_logic::{Assignee, Moment, Program, Source};
use fastrand::Rng;

const INPUTS: [&str; 3] = ["A", "B", "C"];
const USUAL: u64 = 2;
const OTHER: u64 = 4;

fn condition(dice: &mut Rng, depth: u32) -> String {
    let mut inner = || condition(&mut dice.fork(), depth.saturating_sub(1));
    let (one, two, three) =
        if depth == 0 { Default::default() } else { (inner(), inner(), inner()) };
    match dice.u8(if depth == 0 { 0..5 } else { 0..11 }) {
        0 | 1 => dice.choice(INPUTS).unwrap().into(),
        2 => format!("(State {} {})", dice.choice(["=", "<>", ">"]).unwrap(), dice.u8(2..5)),
        3 => dice.choice(["X", "Y", "Row[1]"]).unwrap().into(),
        4 => dice.choice(["TRUE", "FALSE"]).unwrap().into(),
        5 | 6 => format!("({one} AND {two})"),
        7 => format!("({one} OR {two})"),
        8 => format!("(NOT {one} XOR {two})"),
        9 => format!("SEL({one}, {two}, {three})"),
        _ => format!("Both({one}, {two})"),
    }
}

fn statements(dice: &mut Rng, depth: u32) -> String {
    let mut text = String::new();
    for _ in 0..dice.u8(1..3) {
        let mut inner =
            || if depth == 0 { ";".into() } else { statements(&mut dice.fork(), depth - 1) };
        let (one, two, test) = (inner(), inner(), condition(dice, 2));
        text += &match dice.u8(..9) {
            0..3 => format!("Out := {test};"),
            3 => format!(
                "{} := {test};",
                dice.choice(["X", "Y", "Row[1]", "Row[BOOL_TO_INT(A)]"]).unwrap()
            ),
            4 | 5 => format!("IF {test} THEN {one} END_IF;"),
            6 => format!("IF {test} THEN {one} ELSE {two} END_IF;"),
            7 => format!("CASE State OF {}: {one} ELSE {two} END_CASE;", dice.u8(2..5)),
            _ => format!("FOR I{depth} := 1 TO 2 DO {one} END_FOR;"),
        };
    }
    text
}

/// Whether a scan leaves `Out` assigned and true, with these inputs.
fn opens(program: &Program, state: u64, inputs: u8) -> bool {
    let mut kept = program.initial();
    kept[program.variable("State").unwrap().offset as usize] = state;
    let mut run = program.begin(&kept);
    for (bit, external) in program.externals()[..INPUTS.len()].iter().enumerate() {
        run.set(external, (inputs >> bit & 1).into(), true);
    }
    run.scan(Moment::default(), 100_000).unwrap();
    run.assigned(&program.externals()[INPUTS.len()]) == Some(1.0)
}

#[test]
fn what_only_the_other_scan_can_turn_on_is_found() {
    let (mut differ, mut needless, mut missed) = (0, 0, Vec::new());
    for seed in 0..3_000 {
        let body = statements(&mut Rng::with_seed(seed), 2);
        let text = format!(
            "FUNCTION Both : BOOL VAR_INPUT P, Q : BOOL; END_VAR Both := P AND Q; END_FUNCTION
            PROGRAM P VAR_EXTERNAL A, B, C, Out : BOOL; END_VAR VAR State : INT; END_VAR
            VAR_TEMP X, Y : BOOL; Row : ARRAY[0..1] OF BOOL; I0, I1, I2 : INT; END_VAR {body} END_PROGRAM"
        );
        let program = Program::compile("P", &[Source { name: "p.st", text: &text }]).unwrap();
        let all = program.assignments(&[("State", USUAL)], &[("State", OTHER)]).unwrap();
        let is_found = all.iter().any(|it| {
            it.to == Assignee::External(INPUTS.len()) && it.departs && it.value != Some(0.0)
        });
        let differs = (0..8).any(|it| opens(&program, OTHER, it) && !opens(&program, USUAL, it));
        differ += u32::from(differs);
        needless += u32::from(is_found && !differs);
        if differs && !is_found {
            missed.push(body);
        }
    }
    println!("{differ} differ, and {needless} more are taken to");
    missed.sort_by_key(String::len);
    assert!(
        missed.is_empty(),
        "{} are missed, such as {:#?}",
        missed.len(),
        &missed[..missed.len().min(6)]
    );
    assert!(
        differ > 100 && needless < 2 * differ,
        "{differ} differ, and {needless} more are taken to"
    );
}
