//! Records of what was done without an entry of its own, such as a handover or a stop that could not be saved. They
//! wait here for a majority. Each has a key, and so lands once.

use std::collections::VecDeque;

use baton_model::Now;
use baton_os::random;
use baton_points::{Book, Key, Ledger, Note, Replica};

/// Beyond this many, the oldest go. The copy's own file of requests has them.
const MOST: usize = 2_048;
/// So many are repeated at a time, which leaves the log room for its clients.
const AT_ONCE: usize = 64;

#[derive(Default)]
pub struct Outbox(VecDeque<(Key, Note)>);

impl Outbox {
    /// Of all the notes that any copy gives under one `key`, the first counts.
    pub fn push(&mut self, now: Now, replica: &mut Replica, key: Option<Key>, note: Note) {
        let key = key.unwrap_or_else(|| Key { name: format!("{:x}", random::number()), digest: 0 });
        if self.0.iter().all(|it| it.0 != key) {
            if self.0.len() < AT_ONCE && replica.book(Ledger::Changes.name()).is_ok() {
                replica.handle_note(now, key.clone(), note.clone());
            }
            self.0.push_back((key, note));
            self.0.drain(..self.0.len().saturating_sub(MOST));
        }
    }

    /// When the note that waits under this key was made.
    pub fn time_of(&self, key: &Key) -> Option<u64> {
        self.0.iter().find(|it| it.0 == *key).map(|it| it.1.unix_ms)
    }

    /// Whether the log lacks this note, and has a majority that could save it.
    pub fn is_under_way(now: Now, replica: &Replica, key: Option<&Key>, note: &Note) -> bool {
        let book = replica.book(Ledger::Changes.name());
        !replica.status(now).cut_off
            && key.is_none_or(|key| replica.first_answer(key).is_none())
            && book.is_ok_and(|book| !is_in(&book, note))
    }

    /// Repeats those that the log still lacks. A busy line may forget a key before its line, or the other way round.
    pub fn repeat(&mut self, now: Now, replica: &mut Replica) {
        let Ok(book) = replica.book(Ledger::Changes.name()) else { return };
        self.0.retain(|(key, note)| replica.first_answer(key).is_none() && !is_in(&book, note));
        for (key, note) in self.0.iter().take(AT_ONCE) {
            replica.handle_note(now, key.clone(), note.clone());
        }
    }
}

fn is_in(book: &Book, note: &Note) -> bool {
    book.lines().any(|it| it.unix_ms == note.unix_ms && *it.body == *note.body)
}
