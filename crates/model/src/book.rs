//! Records that are kept in the log's state. A *book* is a named run of numbered lines, which only its users can read.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::bounded;

/// The committed lines that are [in use](Append::keep_from), by the name of their book.
pub type OpenBooks = Arc<BTreeMap<String, Arc<[BookLine]>>>;

/// One line of a book.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookLine {
    /// Counted from 1. In an [`Append`], 0 asks for the next.
    #[serde(deserialize_with = "bounded::count")]
    pub number: u64,
    /// Since 1970, by its author's clock, or 0 if that is not known. It is for people, and decides nothing.
    pub unix_ms: u64,
    /// What it says.
    pub body: Arc<[u8]>,
}

/// Lines for a book, which is begun if there is none.
///
/// A line that has a number lands once, whoever sends it and however often. If the book has another body under
/// that number, none of the lines is added. Numbers that are skipped stay missing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    /// Its name.
    pub book: String,
    /// In order.
    pub lines: Vec<BookLine>,
    /// Lines from this number on are still in use. With `None`, none is.
    pub keep_from: Option<u64>,
}

impl BookLine {
    /// A line with this number or a higher one is a *bookmark*. It goes to [a book of its own](Append::bookmark_of),
    /// which keeps only the highest. So it is saved together with the lines before it, and uses up no room.
    pub const FIRST_BOOKMARK: u64 = 1 << 61;

    /// Whether it is one.
    pub fn is_bookmark(&self) -> bool {
        self.number >= Self::FIRST_BOOKMARK
    }
}

impl Append {
    /// One with no lines has a book drop those before this number, unless they are in use.
    pub fn giving_up(book: String, first_to_keep: u64) -> Self {
        Self { book, lines: Vec::new(), keep_from: Some(first_to_keep) }
    }

    /// The name of the book that has this one's bookmark.
    pub fn bookmark_of(book: &str) -> String {
        format!("bookmark/{book}")
    }

    /// Does to some books what the log would, for a trial that has none and so has only one author.
    pub fn add_to(mut self, books: &mut OpenBooks) {
        if let Some(mark) = self.lines.pop_if(|it| it.is_bookmark()) {
            let book = Arc::make_mut(books).entry(Self::bookmark_of(&self.book)).or_default();
            if book.iter().all(|it| it.number < mark.number) {
                *book = [mark].into();
            }
        }
        let book = Arc::make_mut(books).entry(self.book).or_default();
        let last = book.last().map_or(0, |it| it.number);
        let all = book.iter().cloned().chain(self.lines.into_iter().filter(|it| it.number > last));
        *book = all.filter(|it| self.keep_from.is_some_and(|first| it.number >= first)).collect();
    }
}
