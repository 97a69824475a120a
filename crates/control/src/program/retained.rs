//! A program's `RETAIN` and `PERSISTENT` variables, which are saved in a bookmark, as a phase's checkpoint is.
//!
//! The state is the truth, and the bookmark follows it. A state takes from the bookmark only if that has a higher number
//! than any that the state has issued, as it has for a blank one. See `journal/decisions/retained-variables.md`.

use baton_logic::{Kind, Scalar};
use baton_model::{Append, BookLine, Program};
use serde::{Deserialize, Serialize};

use super::clock::Clock;
use super::packing::{Packed, Packing};
use super::{Memory, Variable};
use crate::State;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// Changes are saved this often, or if that is less, at a byte in each millisecond.
const PERIOD: Millis = 1_000;
/// A changed flag does not wait for that, but only keeps to so many bytes in each millisecond.
const URGENT_BYTES_PER_MS: Millis = 4;

/// What a program retains, as the body of its bookmark.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct RetainedValues {
    /// The program's own time, by which its timers count.
    time: Millis,
    variables: Packed,
}

/// Every program has one, so that a revision which drops `RETAIN` empties its bookmark.
#[derive(Debug)]
pub struct Retained {
    book: String,
    bookmark: String,
    packing: Packing,
    /// The `BOOL`s and the enumerations among them, such as a lock-out or a step.
    flags: Box<[Variable]>,
    /// That of the last bookmark which this state has issued or taken, or 0.
    number: Cell<u64>,
    is_unsaved: Cell<bool>,
    has_a_new_flag: Cell<bool>,
    compared_at: Cell<Millis>,
}

impl Retained {
    pub fn new(layout: &mut Layout<'_>, config: &Program, memory: &Memory) -> Self {
        let packing = Packing::new(&memory.code, |it| it.is_retained);
        let flags = packing
            .variables()
            .filter(|it| matches!(it.kind, Kind::Scalar(Scalar::Bool) | Kind::Enumeration(_)));
        let book = format!("retained/{}", config.name);
        Self {
            bookmark: Append::bookmark_of(&book),
            book,
            flags: flags.filter_map(|it| memory.variable(it)).collect(),
            packing,
            number: layout.cell(),
            is_unsaved: layout.cell(),
            has_a_new_flag: layout.cell(),
            compared_at: layout.cell(),
        }
    }

    /// Takes what is saved, if that is newer than the state. Gives whether it has.
    pub fn recall(&self, scan: &mut Scan<'_>, memory: &Memory, clock: Clock) -> bool {
        let number = scan.get(self.number);
        let Some(mark) = self.saved(scan) else { return false };
        if mark.number <= number {
            return false;
        }
        scan.set(self.number, mark.number);
        let saved = RetainedValues::of(mark);
        if self.packing.is_empty() {
            return false;
        }
        // A state that has never known the bookmark has another clock, by which none of its timers may go on.
        let mut kept =
            if number == 0 { memory.code.initial() } else { memory.load(&scan.next.state) };
        self.packing.unpack(&mut kept, &saved.variables);
        memory.store(&mut scan.next.state, &kept);
        clock.go_on_from(scan, saved.time);
        true
    }

    /// Call this at the end of each step. It issues a bookmark if the variables differ from the last, which must be saved first.
    pub fn note(&self, scan: &mut Scan<'_>, memory: &Memory) {
        let (mark, number) = (self.saved(scan), scan.get(self.number));
        if self.packing.is_empty() && mark.is_none() {
            return;
        }
        if self.flags.iter().any(|it| it.read(scan.before) != it.read(&scan.next.state)) {
            scan.set(self.has_a_new_flag, true);
        }
        let saved_number = mark.map_or(0, |it| it.number);
        scan.set(self.is_unsaved, saved_number < number);
        // Without a majority's word there may be a newer bookmark, whose number we would take for ours.
        if saved_number < number || !scan.step.is_confirmed {
            return;
        }
        let bytes = mark.map_or(0, |it| it.body.len() as Millis);
        let pause = match scan.get(self.has_a_new_flag) {
            true => bytes / URGENT_BYTES_PER_MS,
            false => PERIOD.max(bytes),
        };
        if scan.now < scan.get(self.compared_at).saturating_add(pause) {
            return;
        }
        scan.set(self.compared_at, scan.now);
        scan.set(self.has_a_new_flag, false);
        let variables = self.packing.pack(&memory.load(&scan.next.state));
        if variables != mark.map(RetainedValues::of).unwrap_or_default().variables {
            scan.set(self.number, number.saturating_add(1).max(BookLine::FIRST_BOOKMARK));
            scan.set(self.is_unsaved, true);
        }
    }

    /// The bookmark that the log may lack. The program's own clock is at this `time`.
    pub fn unsaved(&self, state: &State, memory: &Memory, time: Millis) -> Option<Append> {
        if !state.get(self.is_unsaved) {
            return None;
        }
        let saved = RetainedValues { time, variables: self.packing.pack(&memory.load(state)) };
        let body = postcard::to_stdvec(&saved).expect("variables are plain data");
        let line = BookLine { number: state.get(self.number), unix_ms: 0, body: body.into() };
        Some(Append { book: self.book.clone(), lines: vec![line], keep_from: None })
    }

    fn saved<'a>(&self, scan: &Scan<'a>) -> Option<&'a BookLine> {
        scan.step.books.get(&self.bookmark)?.last()
    }
}

impl RetainedValues {
    fn of(mark: &BookLine) -> Self {
        postcard::from_bytes(&mark.body).unwrap_or_default()
    }
}
