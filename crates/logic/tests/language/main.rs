//! The language, from source text to values. Each test is a table of what is written and what it must give.

mod assignments;
mod blocks;
mod elsewhere;
mod faults;
mod foresight;
mod generated;
mod memory;
mod mistakes;
mod no_numbers;
mod statements;
mod values;

use baton_logic::{Fault, Moment, Program, Source};

const BUDGET: u32 = 100_000;

/// A program and its memory, scanned every 100 ms.
struct Plc {
    program: Program,
    kept: Vec<u64>,
    moment: Moment,
}

impl Plc {
    fn of(text: &str) -> Self {
        let program = Program::compile("P", &[Source { name: "p.st", text }]);
        let program = program.unwrap_or_else(|mistakes| panic!("{text}\n{mistakes:#?}"));
        let moment = Moment { clock_ms: 0, elapsed_ms: 100, has_lost_memory: false };
        Self { kept: program.initial(), program, moment }
    }

    fn with(variables: &str, body: &str) -> Self {
        Self::of(&format!(
            "{{attribute 'Baton'}} PROGRAM P VAR {variables} END_VAR {body} END_PROGRAM"
        ))
    }

    fn try_scan(&mut self, externals: &[Option<f64>]) -> Result<u32, Fault> {
        let mut run = self.program.begin(&self.kept);
        for (it, &value) in self.program.externals().iter().zip(externals) {
            run.set(it, value.unwrap_or(0.0), value.is_some());
        }
        self.moment.clock_ms += self.moment.elapsed_ms;
        run.scan(self.moment, BUDGET).inspect(|_| run.keep(&mut self.kept))
    }

    fn scan(&mut self) -> &mut Self {
        self.try_scan(&[]).unwrap();
        self
    }

    fn get(&self, name: &str) -> f64 {
        self.program.variable(name).expect(name).number(&self.kept).unwrap()
    }
}
