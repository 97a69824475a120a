//! Records, such as a batch's. They are part of the state, so they outlive compaction, and a copy that has lost its
//! disk gets them with its snapshot. That is also why they have a bound: every snapshot carries them.
//!
//! See `journal/decisions/batches-on-the-log.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use baton_model::{Append, BatchUnit, BookLine};
use serde::{Deserialize, Serialize};

use super::{Change, Ledger, Refusal, State};

/// One book may weigh so many bytes. Beyond that, its oldest lines go, unless it is the record of a unit's batches.
/// That loses only what is [given up](Append::giving_up), and those who add to it keep it within bounds.
pub const BOOK_BYTES: usize = 256 << 10;

/// What a line's number, time and length add to its body, roughly.
const LINE_BYTES: usize = 10;

/// The newest lines of one record, in rising order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Book {
    lines: VecDeque<BookLine>,
    last: u64,
    keep_from: Option<u64>,
    weight: usize,
}

impl Book {
    /// All that it still has.
    pub fn lines(&self) -> impl DoubleEndedIterator<Item = &BookLine> + Clone {
        self.lines.iter()
    }

    /// Those after this number.
    pub fn after(&self, number: u64) -> impl DoubleEndedIterator<Item = &BookLine> + Clone {
        self.lines.range(self.lines.partition_point(|it| it.number <= number)..)
    }

    /// Those that are [in use](Append::keep_from).
    pub fn in_use(&self) -> impl Iterator<Item = &BookLine> {
        self.after(self.keep_from.map_or(self.last, |first| first.saturating_sub(1)))
    }

    /// What the lines weigh that are no longer in use, in bytes.
    pub fn spare_weight(&self) -> usize {
        let spare = self.lines.iter().take_while(|line| self.is_spare(line));
        spare.map(|line| line.body.len() + LINE_BYTES).sum()
    }

    /// The highest number that it has ever had.
    pub fn last(&self) -> u64 {
        self.last
    }

    /// A line that has gone, or was skipped, cannot be compared.
    fn contradicts(&self, line: &BookLine) -> bool {
        let at = self.lines.binary_search_by_key(&line.number, |it| it.number);
        at.is_ok_and(|at| self.lines[at].body != line.body)
    }

    /// Returns the line with its number.
    fn add(&mut self, line: BookLine, most_bytes: usize) -> BookLine {
        self.last = if line.number == 0 { self.last + 1 } else { line.number };
        self.weight += line.body.len() + LINE_BYTES;
        let line = BookLine { number: self.last, ..line };
        self.lines.push_back(line.clone());
        while self.weight > most_bytes && self.lines.len() > 1 && self.drop_oldest() {}
        line
    }

    fn is_spare(&self, line: &BookLine) -> bool {
        self.keep_from.is_none_or(|first| line.number < first)
    }

    fn give_up_before(&mut self, first: u64) {
        while self.lines.front().is_some_and(|line| line.number < first && self.is_spare(line)) {
            self.drop_oldest();
        }
    }

    fn drop_oldest(&mut self) -> bool {
        let Some(line) = self.lines.pop_front() else { return false };
        self.weight = self.weight.saturating_sub(line.body.len() + LINE_BYTES);
        true
    }
}

/// By name. Each is shared, since the state is copied whenever it changes during a snapshot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Books(BTreeMap<String, Arc<Book>>);

impl Books {
    pub fn weight(&self) -> usize {
        self.0.values().map(|it| it.weight).fold(0, usize::saturating_add)
    }

    /// Returns the lines that are new.
    pub fn append(&mut self, append: &Append) -> Result<Vec<BookLine>, Refusal> {
        let book = Arc::make_mut(self.0.entry(append.book.clone()).or_default());
        if append.lines.iter().any(|line| book.contradicts(line)) {
            return Err(Refusal::Contradicted);
        }
        if let ([], Some(first)) = (&*append.lines, append.keep_from) {
            book.give_up_before(first);
        }
        let most_bytes = match Ledger::named(&append.book) {
            Some(ledger) => ledger.bytes(),
            None if BatchUnit::owner_of(&append.book).is_some() => usize::MAX,
            None => BOOK_BYTES,
        };
        let mut added = Vec::new();
        for line in append.lines.iter().filter(|it| !it.is_bookmark()) {
            if line.number == 0 || line.number > book.last {
                added.push(book.add(line.clone(), most_bytes));
            }
        }
        if !added.is_empty() {
            book.keep_from = append.keep_from;
        }
        for mark in append.lines.iter().filter(|it| it.is_bookmark()) {
            let book = self.0.entry(Append::bookmark_of(&append.book)).or_default();
            if mark.number > book.last {
                let book = Arc::make_mut(book);
                added.push(book.add(mark.clone(), 0));
                book.keep_from = Some(mark.number);
            }
        }
        Ok(added)
    }

    /// The same for one line of a ledger, which every write has.
    pub fn enter(&mut self, ledger: Ledger, line: BookLine, change: &mut Change) {
        let book = Arc::make_mut(self.0.entry(ledger.name().into()).or_default());
        change.entered.push((ledger, book.add(line, ledger.bytes())));
        book.keep_from = None;
    }
}

impl State {
    /// A [first state](Self::first) that has these lines already.
    pub fn with_books(mut self, appends: &[Append]) -> Self {
        for append in appends {
            self.annex.books.append(append).expect("nothing is there to contradict them");
        }
        self
    }

    /// The book of this name, if it has been begun.
    pub fn book(&self, name: &str) -> Option<&Arc<Book>> {
        self.annex.books.0.get(name)
    }

    /// Every book, with its name.
    pub fn books(&self) -> impl Iterator<Item = (&str, &Arc<Book>)> {
        self.annex.books.0.iter().map(|(name, book)| (name.as_str(), book))
    }
}
