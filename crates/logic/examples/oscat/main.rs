//! Holds the compiler against code that we did not write.

mod corpus;
mod known;

use std::process::ExitCode;

use baton_logic::{Moment, Program, Source};

use corpus::Unit;

const BUDGET: u32 = 1_000_000;
const LEAST_COMPILED: usize = 400;

fn main() -> ExitCode {
    let path = std::env::args().nth(1).expect("give the path of oscat.st");
    // This copy has lost its accented letters to U+FFFD, which a string cannot hold.
    let library = String::from_utf8_lossy(&std::fs::read(path).unwrap()).replace('\u{fffd}', "?");
    let library = format!("{{attribute 'CODESYS'}} {library}");
    let units = corpus::units(&library);
    let safe: Vec<_> = units.iter().filter(|unit| !unit.needs_pointers).collect();
    println!("{} units, of which {} need no pointers", units.len(), safe.len());
    let compiled = safe.iter().filter(|unit| compiles(unit, &library)).count();
    println!("{compiled} compile, each with what it uses and a program that calls it");
    let agree = known::CASES.iter().filter(|case| agrees(case, &library)).count();
    println!("{agree} of {} results agree with values known from elsewhere", known::CASES.len());
    ExitCode::from(u8::from(compiled < LEAST_COMPILED || agree < known::CASES.len()))
}

fn compile(text: &str, library: &str) -> Option<Program> {
    let sources = [Source { name: "caller.st", text }, Source { name: "oscat.st", text: library }];
    let mistakes = |all: &Vec<_>| all.iter().for_each(|mistake| println!("  {mistake}"));
    Program::compile("Caller", &sources).inspect_err(mistakes).ok()
}

fn compiles(unit: &Unit, library: &str) -> bool {
    let is_compiled = compile(&unit.caller(), library).is_some();
    if !is_compiled {
        println!("{} does not compile", unit.name);
    }
    is_compiled
}

fn agrees(case: &known::Case, library: &str) -> bool {
    let known::Case { variables, body, scans, expected } = *case;
    let text = format!(
        "{{attribute 'CODESYS'}} PROGRAM Caller VAR R : LREAL; {variables} END_VAR {body}; END_PROGRAM"
    );
    let found = compile(&text, library).and_then(|program| {
        let mut kept = program.initial();
        for scan in 0..scans {
            let (mut run, clock_ms) = (program.begin(&kept), 1_000 + scan * 100);
            run.scan(Moment { clock_ms, elapsed_ms: 100, has_lost_memory: false }, BUDGET).ok()?;
            run.keep(&mut kept);
        }
        program.variable("R")?.number(&kept)
    });
    let tolerance = if expected.fract() == 0.0 { 1e-4 } else { 1e-4 * expected.abs() };
    let agrees = found.is_some_and(|found| (found - expected).abs() <= tolerance);
    if !agrees {
        println!("{body} gives {found:?}, and not {expected}");
    }
    agrees
}
