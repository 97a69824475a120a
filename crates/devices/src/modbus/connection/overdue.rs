//! The answers that a unit on a serial bus still owes.
//!
//! An answer there shows only its function and its length, and a bridge gives it the id of whichever request is
//! waiting. But a unit answers in order, if at all. So an answer is its request's if no overdue one could look like it.

use std::collections::VecDeque;

use tokio_modbus::Request;

/// No unit keeps more requests than this waiting.
const MOST_KEPT: usize = 8;

/// A function, and the bytes that a read gives.
type Shape = (u8, u16);

/// Oldest first. `None` stands for whatever an earlier process had asked.
#[derive(Default)]
pub struct Overdue(VecDeque<Option<Shape>>);

impl Overdue {
    pub fn unknown() -> Self {
        Self([None].into())
    }

    pub fn could_pass_for(&self, request: &Request<'_>) -> bool {
        self.0.iter().any(|it| it.is_none_or(|it| it == shape(request)))
    }

    pub fn note_sent(&mut self, request: &Request<'_>) {
        self.0.drain(..self.0.len().saturating_sub(MOST_KEPT - 1));
        self.0.push_back(Some(shape(request)));
    }

    /// It may be the answer to the oldest request that it fits, so all later ones stay overdue. A refusal has no length.
    pub fn note_answered(&mut self, request: &Request<'_>, is_refused: bool) {
        let asked = shape(request);
        let fits = |it: Shape| it == asked || is_refused && it.0 == asked.0;
        while self.0.pop_front().flatten().is_some_and(|it| !fits(it)) {}
    }
}

/// What a unit has made of markers. Some ignore every read that they ought to refuse.
#[derive(Default)]
pub struct Markers {
    pub missed: usize,
    pub were_answered: bool,
    pub are_reads_answered: bool,
}

impl Markers {
    /// There is none for a unit that has answered reads, but neither marker.
    pub fn next(&self, read: &Request<'_>) -> Option<Request<'static>> {
        let both = markers(read);
        let are_in_vain =
            self.missed >= both.len() && self.are_reads_answered && !self.were_answered;
        both.into_iter().nth(self.missed % 2).filter(|_| !are_in_vain)
    }
}

/// Two reads whose answers cannot pass for this one's: of another length, and of another table.
fn markers(read: &Request<'_>) -> [Request<'static>; 2] {
    use Request::*;
    let other = |count: u16, in_a_step: u16| if count > in_a_step { 1 } else { in_a_step + 1 };
    match *read {
        ReadCoils(at, count) => [ReadCoils(at, other(count, 8)), ReadDiscreteInputs(at, 1)],
        ReadDiscreteInputs(at, count) => {
            [ReadDiscreteInputs(at, other(count, 8)), ReadCoils(at, 1)]
        }
        ReadHoldingRegisters(at, count) => {
            [ReadHoldingRegisters(at, other(count, 1)), ReadInputRegisters(at, count)]
        }
        ReadInputRegisters(at, count) => {
            [ReadInputRegisters(at, other(count, 1)), ReadHoldingRegisters(at, count)]
        }
        _ => unreachable!("a write's answer names its addresses"),
    }
}

fn shape(request: &Request<'_>) -> Shape {
    use Request::*;
    let bytes = match *request {
        ReadCoils(_, count) | ReadDiscreteInputs(_, count) => count.div_ceil(8),
        ReadHoldingRegisters(_, count) | ReadInputRegisters(_, count) => count * 2,
        _ => 0,
    };
    (request.function_code().value(), bytes)
}
