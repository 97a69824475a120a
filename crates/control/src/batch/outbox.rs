//! The lines of a record that are not yet known to be saved. They are part of the state, so a successor has them.

use std::marker::PhantomData;
use std::ops::Range;

use baton_model::BatchUnit;

use super::Entry;
use crate::State;
use crate::layout::Layout;
use crate::scan::{Millis, Scan};
use crate::state::Cell;

/// With more unsaved lines than this, nothing happens that could wait.
const MOST_WITH_ROOM: usize = 32;
const LINES_OF_AN_ORDER: usize = 1 + BatchUnit::NAME_POINTS;
/// Its states, and its variables when it starts, is held and ends.
const LINES_OF_A_STEP: usize = 8 + 3 * BatchUnit::MOST_VARIABLES;
/// What cannot wait has a bound: every active step is held, stopped and aborted.
const LENGTH: usize =
    MOST_WITH_ROOM + 5 * LINES_OF_AN_ORDER + BatchUnit::MOST_ACTIVE * LINES_OF_A_STEP;
const WORDS_OF_A_LINE: u32 = 3;

#[derive(Clone, Copy, Debug)]
pub struct Outbox {
    /// How many lines there have ever been, and how many of them a majority has.
    lines: Cell<u64>,
    saved: Cell<u64>,
    first_word: u32,
}

impl Outbox {
    pub fn new(layout: &mut Layout<'_>) -> Self {
        let (lines, saved, first_word) = (layout.cell(), layout.cell(), layout.words);
        (0..LENGTH as u32 * WORDS_OF_A_LINE).for_each(|_| _ = layout.cell::<u64>());
        Self { lines, saved, first_word }
    }

    /// The number of the last line.
    pub fn lines(self, state: &State) -> u64 {
        state.get(self.lines)
    }

    pub fn is_saved(self, state: &State, line: u64) -> bool {
        state.get(self.saved) >= line
    }

    pub fn has_room(self, state: &State) -> bool {
        self.numbers(state).count() <= MOST_WITH_ROOM
    }

    /// Each line that is unsaved: its number, and when it was entered.
    pub fn unsaved(self, state: &State) -> impl Iterator<Item = (u64, Millis, Entry)> {
        self.numbers(state).filter_map(move |line| {
            let [what, value, at] = self.words(line).map(|word| state.get(word));
            Some((line, at, Entry::of(what, f64::from_bits(value))?))
        })
    }

    /// Returns its number.
    pub fn push(self, scan: &mut Scan<'_>, entry: Entry) -> u64 {
        let line = scan.get(self.lines).saturating_add(1);
        self.put(scan, line, [entry.what(), entry.value.to_bits(), scan.now]);
        scan.set(self.lines, line);
        line
    }

    /// A majority has every line up to this one. Blank words cost a snapshot nothing.
    pub fn confirm(self, scan: &mut Scan<'_>, saved: u64) {
        for line in self.numbers(&scan.next.state).take_while(|&line| line <= saved) {
            self.put(scan, line, [0; _]);
            scan.set(self.saved, line);
        }
    }

    /// Forgets what is unsaved, and goes on from a record of so many lines.
    pub fn go_on_from(self, scan: &mut Scan<'_>, lines: u64) {
        self.confirm(scan, u64::MAX);
        scan.set(self.lines, lines);
        scan.set(self.saved, lines);
    }

    fn numbers(self, state: &State) -> Range<u64> {
        let (lines, saved) = (state.get(self.lines), state.get(self.saved));
        saved.max(lines.saturating_sub(LENGTH as u64)).saturating_add(1)..lines.saturating_add(1)
    }

    fn put(self, scan: &mut Scan<'_>, line: u64, words: [u64; 3]) {
        self.words(line).into_iter().zip(words).for_each(|(cell, word)| scan.set(cell, word));
    }

    fn words(self, line: u64) -> [Cell<u64>; 3] {
        let first = self.first_word + (line % LENGTH as u64) as u32 * WORDS_OF_A_LINE;
        [0, 1, 2].map(|offset| Cell(first + offset, PhantomData))
    }
}
