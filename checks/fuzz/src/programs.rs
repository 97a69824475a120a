//! Any text as a program, and as an expression. What is accepted must also run, from any memory, and give the same twice.

use baton_logic::{Expression, Moment, Program, Scalar, Source};

const BUDGET: u32 = 2_000;

/// Runs one case.
pub fn run(bytes: &[u8]) {
    let text = &*String::from_utf8_lossy(bytes);
    if let Ok(expression) = Expression::compile(text, Scalar::Lreal) {
        expression.evaluate([Some(1.0), Some(0.0), None]);
    }
    let program = match Program::compile("P", &[Source { name: "p.st", text }]) {
        Ok(program) => program,
        Err(mistakes) => {
            let lines = 1..=text.split('\n').count() as u32;
            let is_placed =
                |it: &baton_logic::Mistake| it.file != "p.st" || lines.contains(&it.line);
            return assert!(!mistakes.is_empty() && mistakes.iter().all(is_placed));
        }
    };
    let mut random = fastrand::Rng::with_seed(bytes.len() as u64);
    let mut kept = program.initial();
    for round in 0..4 {
        let input = random.choice([0.0, 1.0, -3.0, 1e30, f64::NAN]).unwrap();
        let first = scan(&program, &kept, input);
        assert_eq!(first, scan(&program, &kept, input));
        kept = first.unwrap_or(kept);
        if round > 0 {
            kept.fill_with(|| random.u64(..) >> random.u32(..64) ^ random.u64(..2).wrapping_neg());
        }
        for it in program.variables().iter() {
            assert!(it.number(&kept).is_some() != it.text(&kept).is_some());
        }
    }
}

fn scan(program: &Program, kept: &[u64], input: f64) -> Option<Vec<u64>> {
    let (mut run, mut next) = (program.begin(kept), kept.to_vec());
    for it in program.externals().iter() {
        run.set(it, input, !input.is_nan());
    }
    run.scan(Moment { clock_ms: u64::MAX, elapsed_ms: 100, has_lost_memory: false }, BUDGET)
        .ok()?;
    run.keep(&mut next);
    Some(next)
}
