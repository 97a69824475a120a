//! The answers that a unit still owes, in case it is on a serial bus.
//!
//! An answer there shows only its function and its length, and a bridge gives it the id of whichever request is
//! waiting. But a unit answers in order, if at all. So an answer is its request's if no overdue one could look like it.
//!
//! See `journal/decisions/whose-answer-it-is.md`.

use std::collections::VecDeque;

use tokio_modbus::Request;

use crate::modbus::frames::shape;

/// No unit keeps more requests than this waiting, besides one batch.
const MOST_KEPT: usize = 8;

/// A function, and the bytes that a read gives.
type Shape = (u8, usize);

pub struct Overdue {
    /// Oldest first. `None` stands for whatever an earlier process, or the partner, had asked.
    shapes: VecDeque<Option<Shape>>,
    most: usize,
}

impl Overdue {
    pub fn unknown(reads_at_once: usize) -> Self {
        Self { shapes: [None].into(), most: MOST_KEPT + reads_at_once - 1 }
    }

    pub fn inherit(&mut self, old: Self) {
        self.shapes = old.shapes;
    }

    pub fn forget(&mut self) {
        self.shapes.clear();
    }

    pub fn could_pass_for(&self, request: &Request<'_>) -> bool {
        self.shapes.iter().any(|it| it.is_none_or(|it| it == shape(request)))
    }

    pub fn note_unknown(&mut self) {
        if !self.shapes.contains(&None) {
            self.shapes.push_back(None);
        }
    }

    pub fn note_sent(&mut self, request: &Request<'_>) {
        while self.shapes.len() >= self.most {
            self.shapes.pop_front();
        }
        self.shapes.push_back(Some(shape(request)));
    }

    /// It may be the answer to the oldest request that it fits, so all later ones stay overdue. A refusal has no length.
    pub fn note_answered(&mut self, request: &Request<'_>, is_refused: bool) {
        let asked = shape(request);
        let fits = |it: Shape| it == asked || is_refused && it.0 == asked.0;
        while self.shapes.pop_front().flatten().is_some_and(|it| !fits(it)) {}
    }
}

/// The reads that go ahead of one whose answer would be in doubt. A unit's usual ones do best,
/// since some ignore every read that they ought to refuse.
#[derive(Default)]
pub struct Markers {
    /// The two shortest whose answers differ.
    usual: Vec<Request<'static>>,
    /// Whether the unit is only ever given one read.
    has_one_read: bool,
    missed: usize,
    /// Whether the unit has answered one that was made up, and whether anything.
    takes_any: bool,
    pub has_been_heard: bool,
}

impl Markers {
    pub fn among(reads: impl Iterator<Item = Request<'static>>) -> Self {
        let mut usual = Vec::from_iter(reads);
        let has_one_read = usual.len() == 1;
        usual.sort_by_key(|it| (shape(it).1, shape(it).0));
        usual.dedup_by_key(|it| shape(it));
        usual.truncate(2);
        Self { usual, has_one_read, ..Self::default() }
    }

    pub fn inherit(&mut self, old: Self) {
        *self =
            Self { usual: std::mem::take(&mut self.usual), has_one_read: self.has_one_read, ..old };
    }

    /// Whether this is the unit's only read, and it has yet to answer. Only its first answer can be another read's.
    pub fn is_first_and_only(&self, read: &Request<'_>) -> bool {
        !self.has_been_heard && self.has_one_read && self.usual.contains(read)
    }

    /// There is none if the usual ones all look alike, and the unit answers only those.
    /// One that has never answered may be such a unit, and is tried once as such.
    pub fn next(&self, read: &Request<'_>) -> Option<Request<'static>> {
        let usual = self.usual.iter().find(|it| shape(it) != shape(read)).cloned();
        let both = made_up(read);
        let are_in_vain = match self.has_been_heard {
            true => self.missed >= both.len() && !self.takes_any,
            false => self.missed == both.len() && usual.is_none(),
        };
        let all =
            Vec::from_iter(usual.into_iter().chain(both.into_iter().filter(|_| !are_in_vain)));
        self.missed.checked_rem(all.len()).map(|turn| all[turn].clone())
    }

    /// A usual read whose answer could pass for none of these requests', unless it is the very same.
    pub fn ahead_of(&self, requests: &[Request<'_>]) -> Option<Request<'static>> {
        let is_apart = |it: &&Request<'static>| {
            requests.iter().all(|other| other == *it || shape(other) != shape(it))
        };
        self.usual.iter().find(is_apart).cloned()
    }

    /// Silence is no fault of a usual one. But a bridge may have lost only a part of what it serves.
    pub fn note_missed(&mut self, marker: Option<&Request<'_>>, is_from_bridge: bool) {
        let is_usual = marker.is_some_and(|it| self.usual.contains(it));
        self.missed += usize::from(is_from_bridge || !is_usual);
    }

    pub fn note_answered(&mut self, marker: &Request<'_>) {
        self.takes_any |= !self.usual.contains(marker);
    }
}

/// Two reads whose answers cannot pass for this one's: of another length, and of another table.
fn made_up(read: &Request<'_>) -> [Request<'static>; 2] {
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
