//! The way to the log's [books](baton_log::Book), and back.

use std::sync::Arc;

use baton_log::{Book, Effect, LONGEST_WAIT, Operation, Register, Version};
use baton_model::{Append, Now, OpenBooks, PointId};

use super::Replica;
use super::context::Context;
use crate::{Error, Notice};

impl Replica {
    /// Begins to save some lines. No answer comes: their author repeats them until it finds them in the book.
    pub fn handle_append(&mut self, now: Now, lines: Append) {
        self.take_input(now);
        append(&mut self.cx, lines);
    }

    /// The point that a line of a book names by its register, unless a revision has removed it.
    pub fn point_in(&self, register: Register) -> Option<PointId> {
        self.cx.registers.point(register)
    }

    /// The version of a written point's committed value, which readers may not have yet.
    pub fn saved_version(&self, point: PointId) -> Version {
        self.cx.cell(point).version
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

/// What control has been told of the books.
#[derive(Clone, Debug, Default)]
pub(super) struct Told(OpenBooks);

impl Told {
    pub fn follow(&mut self, cx: &mut Context, effects: &[Effect]) {
        let state = cx.log.state();
        let is_open = |book: &Arc<Book>| book.in_use().next().is_some();
        let is_news = |effect: &Effect| match effect {
            Effect::Applied(it) => it.book.iter().any(|it| state.book(it).is_some_and(is_open)),
            _ => matches!(effect, Effect::Replaced),
        };
        if !effects.iter().any(is_news) {
            return;
        }
        let open = state.books().filter(|it| is_open(it.1));
        let books = Arc::new(
            open.map(|(name, it)| (name.into(), it.in_use().cloned().collect())).collect(),
        );
        if books != self.0 {
            self.0 = books;
            cx.effects.notify(Notice::Books(self.0.clone()));
        }
    }
}
