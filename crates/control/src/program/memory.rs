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
    first: usize,
    initial: Arc<[u64]>,
}

/// One of those variables, as a computed point.
#[derive(Clone, Copy, Debug)]
pub struct Variable {
    word: Cell<u64>,
    scalar: Scalar,
    /// As bytes, which need no padding.
    initial: [u8; 8],
    /// Whether the program ran in the last step.
    is_good: Cell<bool>,
}

impl Memory {
    pub fn new(code: &Arc<baton_logic::Program>, first: u32) -> Self {
        Self { code: code.clone(), first: first as usize, initial: code.initial().into() }
    }

    pub fn load(&self, state: &State) -> Vec<u64> {
        state.0[self.first..]
            .iter()
            .zip(&*self.initial)
            .map(|(word, initial)| word ^ initial)
            .collect()
    }

    pub fn store(&self, state: &mut State, kept: &[u64]) {
        let differences = kept.iter().zip(&*self.initial).map(|(word, initial)| word ^ initial);
        state.0[self.first..].iter_mut().zip(differences).for_each(|(word, new)| *word = new);
    }

    /// One of [`Program::variables`].
    pub fn variable(&self, variable: &baton_logic::Variable, is_good: Cell<bool>) -> Variable {
        let offset = variable.offset as usize;
        Variable {
            word: Cell((self.first + offset) as u32, PhantomData),
            scalar: variable.kind.scalar().expect("a point is a number"),
            initial: self.initial[offset].to_ne_bytes(),
            is_good,
        }
    }
}

impl Variable {
    pub fn read(self, state: &State) -> Option<f64> {
        state.get(self.is_good).then(|| self.as_left(state))
    }

    /// Whether it is good or not.
    pub fn as_left(self, state: &State) -> f64 {
        self.scalar.number(state.get(self.word) ^ u64::from_ne_bytes(self.initial))
    }
}
