//! The lines of a record that are not yet known to be saved. They are part of the state, so a successor has them.

use baton_model::{BatchUnit, BookLine};

use super::Entry;
use super::bytes::Bytes;
use crate::State;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// With more unsaved bytes than this, nothing happens that could wait.
const MOST_WITH_ROOM: u64 = 1 << 10;

/// A plan before the batch's first step, or a halt that is repeated, may take the room that steps would need, up to this.
const MOST_WITH_ROOM_FOR_MORE: u64 = 10 << 10;

/// What cannot wait has a bound: each of six steps runs, is held and is aborted. That is three lines with twelve values
/// under the longest names and a dose's interval, of 610 bytes each, and some of 50. Orders and causes take the rest.
const BYTES: usize = 16 << 10;
/// A phase that is called for a hold, and again for an end, has four such lines.
const BYTES_OF_A_CALLED_PHASE: usize = 3 << 10;

/// When a line was entered, and its body.
type Unsaved = (Millis, Vec<u8>);

#[derive(Clone, Copy, Debug)]
pub struct Outbox {
    /// How many lines there have ever been, and how many of them the log has.
    lines: Cell<u64>,
    saved: Cell<u64>,
    bytes: Bytes,
}

impl Outbox {
    /// A hold enters `kept_bytes`, and a person may change as many just before.
    pub fn new(layout: &mut Layout<'_>, config: &BatchUnit, kept_bytes: usize) -> Self {
        let called = config.phases.iter().filter(|phase| !phase.on.is_empty()).count();
        let capacity = BYTES + called * BYTES_OF_A_CALLED_PHASE + 2 * kept_bytes;
        Self { lines: layout.cell(), saved: layout.cell(), bytes: Bytes::new(layout, capacity) }
    }

    /// The number of the last line that the log is known to have.
    pub fn saved(self, state: &State) -> u64 {
        state.get(self.saved)
    }

    /// The number of the last line that has been entered.
    pub fn last(self, state: &State) -> u64 {
        state.get(self.lines)
    }

    pub fn has_room(self, state: &State) -> bool {
        self.bytes.length(state) <= MOST_WITH_ROOM
    }

    pub fn has_room_for_more(self, state: &State) -> bool {
        self.bytes.length(state) <= MOST_WITH_ROOM_FOR_MORE
    }

    /// `date` gives the time of day for a time of the section's.
    pub fn unsaved(self, state: &State, date: impl Fn(Millis) -> u64) -> Vec<BookLine> {
        let line = |((at, body), nth): (Unsaved, u64)| BookLine {
            number: self.saved(state).saturating_add(nth),
            unix_ms: date(at),
            body: body.into(),
        };
        self.load(state).into_iter().zip(1..).map(line).collect()
    }

    /// When the first of the unsaved lines of this kind was entered.
    pub fn first_unsaved(self, state: &State, is_it: impl Fn(Entry) -> bool) -> Option<Millis> {
        let mut lines = self.load(state).into_iter();
        lines.find(|it| postcard::from_bytes(&it.1).is_ok_and(&is_it)).map(|it| it.0)
    }

    /// Returns its number, and its size.
    pub fn push(self, scan: &mut Scan<'_>, entry: &Entry) -> (u64, usize) {
        let body = postcard::to_stdvec(entry).expect("an entry is plain data");
        let (mut lines, size) = (self.load(&scan.next.state), body.len());
        lines.push((scan.now, body));
        self.store(scan, scan.get(self.saved), &lines);
        (scan.get(self.lines), size)
    }

    /// Drops the lines that the book has. Returns false if that has any which this state has not entered.
    pub fn confirm(self, scan: &mut Scan<'_>, book: &[BookLine]) -> bool {
        let saved = scan.get(self.saved);
        let news = &book[book.partition_point(|it| it.number <= saved)..];
        let Some(last) = news.last() else { return true };
        let lines = self.load(&scan.next.state);
        let is_ours = |line: &BookLine| {
            lines.get((line.number - saved - 1) as usize).is_some_and(|it| *it.1 == *line.body)
        };
        let agrees = news.iter().all(is_ours);
        if agrees {
            self.store(scan, last.number, &lines[(last.number - saved) as usize..]);
        }
        agrees
    }

    /// Forgets what is unsaved, and goes on from a record of so many lines.
    pub fn go_on_from(self, scan: &mut Scan<'_>, lines: u64) {
        self.store(scan, lines, &[]);
    }

    fn load(self, state: &State) -> Vec<Unsaved> {
        postcard::from_bytes(&self.bytes.load(state)).unwrap_or_default()
    }

    fn store(self, scan: &mut Scan<'_>, saved: u64, lines: &[Unsaved]) {
        self.bytes.store(scan, &postcard::to_stdvec(lines).expect("lines are plain data"));
        scan.set(self.saved, saved);
        scan.set(self.lines, saved.saturating_add(lines.len() as u64));
    }
}
