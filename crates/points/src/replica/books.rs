//! The way to the log's [books](baton_log::Book), and back.

use std::sync::Arc;

use baton_log::{Book, LONGEST_WAIT, Operation};
use baton_model::{Append, Now};

use super::Replica;
use super::context::Context;
use crate::Error;

impl Replica {
    /// Begins to save some lines. No answer comes: their author repeats them until it finds them in the book.
    pub fn handle_append(&mut self, now: Now, lines: Append) {
        self.take_input(now);
        append(&mut self.cx, lines);
    }

    /// The committed lines of a book. It has none if it has not been begun.
    pub fn book(&self, name: &str) -> Result<Arc<Book>, Error> {
        self.opening.check_answering(&self.cx)?;
        Ok(self.cx.log.state().book(name).cloned().unwrap_or_default())
    }
}

pub(super) fn append(cx: &mut Context, lines: Append) {
    _ = cx.log.submit(cx.now, Operation::Append(lines).into(), cx.now.local + LONGEST_WAIT);
}
