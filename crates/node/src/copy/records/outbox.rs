//! Records of what was done without an entry of its own, such as a handover or a survivor's write. They wait here
//! for a majority.

use baton_model::Append;
use baton_points::{Book, Ledger, Note};

/// Beyond this many, the oldest go. The copy's own file of requests has them.
const MOST: usize = 256;

#[derive(Default)]
pub struct Outbox(Vec<Note>);

impl Outbox {
    pub fn push(&mut self, note: Note) {
        self.0.push(note);
        self.0.drain(..self.0.len().saturating_sub(MOST));
    }

    /// Those that the book still lacks.
    pub fn owed_to(&mut self, book: &Book) -> Append {
        let is_in = |note: &Note| {
            book.lines().any(|it| it.unix_ms == note.unix_ms && *it.body == *note.body)
        };
        self.0.retain(|note| !is_in(note));
        super::numbered(Ledger::Changes, (book.last() + 1..).zip(self.0.iter().cloned()))
    }
}
