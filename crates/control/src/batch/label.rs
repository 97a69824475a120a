//! Control keeps the running batch's [`Label`] without reading it, to put it back on the record after a reseed.

use super::Label;
use super::bytes::Bytes;
use crate::layout::Layout;
use crate::scan::Scan;
use crate::state::Cell;

/// A lot number, a formula's name and the names of 32 departures, each at its longest, in JSON.
const MOST_BYTES: usize = 1_664;

#[derive(Debug)]
pub struct KeptLabel {
    book: String,
    /// The index of the start's entry in the log, until its label has been seen.
    awaited: Cell<u64>,
    bytes: Bytes,
}

impl KeptLabel {
    pub fn new(layout: &mut Layout<'_>, unit: &str) -> Self {
        let (awaited, bytes) = (layout.cell(), Bytes::new(layout, MOST_BYTES));
        Self { book: Label::book_of(unit), awaited, bytes }
    }

    pub fn await_entry(&self, scan: &mut Scan<'_>, index: u64) {
        scan.set(self.awaited, index);
    }

    /// The books may be told of a label some steps after its start, and most starts have none.
    pub fn look(&self, scan: &mut Scan<'_>) {
        let (index, step) = (scan.get(self.awaited), scan.step);
        if index != 0
            && let Some(lines) = step.books.get(&self.book)
            && let Some(line) = lines.iter().find(|line| line.number == index)
        {
            self.keep(scan, &line.body);
        }
    }

    pub fn keep(&self, scan: &mut Scan<'_>, label: &[u8]) {
        scan.set(self.awaited, 0);
        self.bytes.store(scan, label);
    }

    /// A reseed can bring an index round again, so none is awaited after this.
    pub fn after_gap(&self, scan: &mut Scan<'_>) -> Option<Vec<u8>> {
        scan.set(self.awaited, 0);
        let label = self.bytes.load(&scan.next.state);
        (!label.is_empty()).then_some(label)
    }
}
