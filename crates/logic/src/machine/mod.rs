//! The machine. Its instructions name their operands by address, in one row of words.
//!
//! The compiler has checked every address, and [`Op::Index`] checks every offset, so a program can
//! reach nothing but its own memory. An instruction costs one of its budget, and a copy more.

mod arithmetic;
mod numerals;
mod text;

pub use arithmetic::{Binary, Unary};
pub use text::{Text, TextFunction, TextOp};

use crate::Scalar;

pub type Address = u32;
/// A position in the code.
pub type Label = u32;

/// The first words of memory are the machine's.
pub const CLOCK: Address = 0;
pub const CYCLE: Address = 1;
pub const MEMORY_LOST: Address = 2;
pub const RESERVED: usize = 3;

/// Copying so many words takes as long as one instruction.
const WORDS_FOR_ONE: u32 = 8;

#[derive(Clone, Copy, Debug)]
pub enum Op {
    Move {
        to: Address,
        from: Address,
    },
    Copy {
        to: Address,
        from: Address,
        words: u32,
    },
    /// These add the word at `offset` to `from`, or to `to`. For a `VAR_IN_OUT` that word has the variable's address.
    Load {
        to: Address,
        from: Address,
        offset: Address,
        words: u32,
    },
    Store {
        to: Address,
        from: Address,
        offset: Address,
        words: u32,
    },
    /// How far an element lies from the first.
    Index {
        to: Address,
        index: Address,
        low: i32,
        count: u16,
        stride: u16,
    },
    Convert {
        from: Scalar,
        into: Scalar,
        to: Address,
        a: Address,
    },
    Unary {
        op: Unary,
        on: Scalar,
        to: Address,
        a: Address,
    },
    Binary {
        op: Binary,
        on: Scalar,
        to: Address,
        a: Address,
        b: Address,
    },
    /// One of [`Code::texts`].
    Text(u32),
    Jump {
        to: Label,
    },
    JumpIf {
        a: Address,
        is: bool,
        to: Label,
    },
    /// Goes back to the top of a loop.
    Loop {
        to: Label,
    },
    /// One of [`Code::entries`].
    Call(u32),
    Return,
    Stop(Cause),
}

#[derive(Debug, Default)]
pub struct Code {
    pub ops: Vec<Op>,
    /// For each instruction, counted through all the sources in turn.
    pub lines: Vec<u32>,
    pub texts: Vec<TextOp>,
    /// Where each unit starts. The program is the first.
    pub entries: Vec<Label>,
}

/// What a scan knows of the world, apart from its variables.
#[derive(Clone, Copy, Debug, Default)]
pub struct Moment {
    /// `TIME()`, in milliseconds.
    pub clock_ms: u64,
    /// `CYCLE_TIME()`, in milliseconds.
    pub elapsed_ms: u64,
    /// `MEMORY_LOST()`: the program has run before, but starts again from its initial values.
    pub has_lost_memory: bool,
}

/// Why a scan was stopped, and where.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault {
    /// What went wrong.
    pub cause: Cause,
    /// The line, counted through all the sources in turn: see [`Program::locate`](crate::Program::locate).
    pub line: u32,
}

/// What can go wrong in a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::FromRepr)]
pub enum Cause {
    /// It has used up its budget. The line is that of the last loop that went round.
    #[strum(to_string = "too many instructions in one scan")]
    OutOfInstructions = 1,
    /// With `/`, on any type.
    #[strum(to_string = "division by zero")]
    DivisionByZero,
    /// Of an array, or of `MUX`.
    #[strum(to_string = "index out of range")]
    BadIndex,
    /// A real that is not a number was compared, converted to a type that cannot say so, or given to the line.
    #[strum(to_string = "a value that is not a number")]
    NotANumber,
    /// Of a time, or of a conversion or an overflow on whose result systems differ.
    #[strum(to_string = "a value that does not fit its type")]
    OutOfRange,
}

impl Code {
    /// Runs the program once, and gives the instructions that it spent.
    pub fn run(&self, memory: &mut [u64], budget: u32) -> Result<u32, Fault> {
        let (mut next, mut last_loop) = (self.entries[0] as usize, None);
        let (mut left, mut returns) = (i64::from(budget), Vec::with_capacity(self.entries.len()));
        // Its memory was copied for this scan.
        left -= memory.len() as i64 / i64::from(WORDS_FOR_ONE);
        let cause = loop {
            let op = &self.ops[next];
            next += 1;
            left -= 1;
            if left < 0 {
                next = last_loop.unwrap_or(next);
                break Cause::OutOfInstructions;
            }
            let word = |at: Address| memory[at as usize];
            match *op {
                Op::Move { to, from } => memory[to as usize] = word(from),
                Op::Copy { to, from, words } => left -= copy(memory, to, from, words),
                Op::Load { to, from, offset, words } => {
                    left -= copy(memory, to, from + word(offset) as Address, words);
                }
                Op::Store { to, from, offset, words } => {
                    left -= copy(memory, to + word(offset) as Address, from, words);
                }
                Op::Index { to, index, low, count, stride } => {
                    let position = word(index).wrapping_sub(low as u64);
                    if position >= count.into() {
                        break Cause::BadIndex;
                    }
                    memory[to as usize] = position * u64::from(stride);
                }
                Op::Convert { from, into, to, a } => match from.try_convert(word(a), into) {
                    Ok(result) => memory[to as usize] = result,
                    Err(cause) => break cause,
                },
                Op::Unary { op, on, to, a } => {
                    left -= op.extra_cost(on, word(a));
                    match op.apply(on, word(a)) {
                        Ok(result) => memory[to as usize] = result,
                        Err(cause) => break cause,
                    }
                }
                Op::Binary { op, on, to, a, b } => {
                    match op.apply(on, word(a), word(b), &mut left) {
                        Ok(result) => memory[to as usize] = result,
                        Err(cause) => break cause,
                    }
                }
                Op::Text(op) => match self.texts[op as usize].apply(memory) {
                    Ok(cost) => left -= cost,
                    Err(cause) => break cause,
                },
                Op::Jump { to } => next = to as usize,
                Op::JumpIf { a, is, to } if (word(a) != 0) == is => next = to as usize,
                Op::JumpIf { .. } => {}
                Op::Loop { to } => (last_loop, next) = (Some(next), to as usize),
                Op::Call(unit) => {
                    returns.push(next);
                    next = self.entries[unit as usize] as usize;
                }
                Op::Return => match returns.pop() {
                    Some(caller) => next = caller,
                    None => return Ok(budget - left as u32),
                },
                Op::Stop(cause) => break cause,
            }
        };
        Err(Fault { cause, line: self.lines[next - 1] })
    }
}

/// Gives its cost.
#[inline]
fn copy(memory: &mut [u64], to: Address, from: Address, words: u32) -> i64 {
    memory.copy_within(from as usize..(from + words) as usize, to as usize);
    (words / WORDS_FOR_ONE).into()
}
