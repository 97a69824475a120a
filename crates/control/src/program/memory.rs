//! A program's variables, as words of the state.

use std::marker::PhantomData;
use std::sync::Arc;

use baton_logic::Scalar;

use crate::State;
use crate::state::Cell;

/// Where a program's variables lie in a state. Each word holds its difference from the initial value's
/// bits, so that a blank state has the source's values.
#[derive(Clone, Debug)]
pub struct Memory {
    pub code: Arc<baton_logic::Program>,
    /// Whether the program ran in the last step, so that others may rely on its variables.
    pub has_run: Cell<bool>,
    first: u32,
    initial: Arc<[u64]>,
}

/// One of those variables, as a computed point.
#[derive(Clone, Copy, Debug)]
pub struct Variable {
    word: Cell<u64>,
    pub scalar: Scalar,
    /// As bytes, which need no padding.
    initial: [u8; 8],
}

impl Memory {
    /// Its words follow `has_run`.
    pub fn new(code: &Arc<baton_logic::Program>, has_run: Cell<bool>) -> Self {
        Self { code: code.clone(), has_run, first: has_run.0 + 1, initial: code.initial().into() }
    }

    pub fn load(&self, state: &State) -> Vec<u64> {
        self.words().map(|(word, initial)| state.get(word) ^ initial).collect()
    }

    pub fn store(&self, state: &mut State, kept: &[u64]) {
        for ((word, initial), new) in self.words().zip(kept) {
            state.set(word, new ^ initial);
        }
    }

    /// One of the program's variables, unless it is a string.
    pub fn variable(&self, variable: &baton_logic::Variable) -> Option<Variable> {
        let (word, initial) = self.words().nth(variable.offset as usize)?;
        Some(Variable { word, scalar: variable.kind.scalar()?, initial: initial.to_ne_bytes() })
    }

    /// Its value among the variables that a scan has `kept`, which need not have been stored.
    pub fn read_in(&self, kept: &[u64], variable: Variable) -> f64 {
        variable.scalar.number(kept[(variable.word.0 - self.first) as usize])
    }

    /// Its words, in the order of their offsets.
    pub fn cells(&self) -> impl Iterator<Item = Cell<u64>> {
        (self.first..).take(self.initial.len()).map(|at| Cell(at, PhantomData))
    }

    fn words(&self) -> impl Iterator<Item = (Cell<u64>, u64)> {
        self.cells().zip(self.initial.iter().copied())
    }
}

impl Variable {
    pub fn read(self, state: &State) -> f64 {
        self.scalar.number(state.get(self.word) ^ u64::from_ne_bytes(self.initial))
    }

    pub fn initial(self) -> f64 {
        self.scalar.number(u64::from_ne_bytes(self.initial))
    }

    pub fn write(self, state: &mut State, value: f64) {
        state.set(self.word, self.scalar.word(value) ^ u64::from_ne_bytes(self.initial));
    }
}
