//! The way to the log's [books](baton_log::Book), and back.

use std::sync::Arc;

use baton_log::{
    Book, Change, Effect, Key, LONGEST_WAIT, Ledger, Operation, Register, Request, Version,
};
use baton_model::{Append, BookLine, LocalTime, Now, OpenBooks, PointId};

use super::context::Context;
use super::{Replica, writes};
use crate::registers::Purpose;
use crate::{Error, Notice, Recorded, Written};

impl Replica {
    /// Begins to save some lines, which no leader takes after the `deadline`. No answer comes: their author repeats
    /// them until it finds them in the book.
    pub fn handle_append(&mut self, now: Now, lines: Append, deadline: LocalTime) {
        self.handle_append_once(now, None, lines, deadline);
    }

    /// The same, unless the key has been used.
    pub fn handle_append_once(
        &mut self,
        now: Now,
        key: Option<Key>,
        lines: Append,
        deadline: LocalTime,
    ) {
        self.take_input(now);
        _ = self.cx.log.submit(now, Request { key, ..Operation::Append(lines).into() }, deadline);
    }

    /// Begins to save some lines with their record. No leader takes them after the `deadline`. The answer is an
    /// [`Effect::Written`](crate::Effect::Written), which is [`Error::Overtaken`] if the book has those numbers already.
    pub fn handle_noted_append(
        &mut self,
        now: Now,
        lines: Append,
        key: Option<Key>,
        note: baton_log::Note,
        deadline: Option<LocalTime>,
    ) -> Result<crate::Ticket, Error> {
        self.take_input(now);
        self.opening.check_answering(&self.cx)?;
        if self.cx.is_surviving() {
            return Err(Error::ConditionAtSurvivor);
        }
        let (operation, revision) = (Operation::Append(lines), Some(self.cx.revisions.settled()));
        let request = Request { key, note: Some(note.into()), revision, ..operation.into() };
        self.writes.submit(&mut self.cx, request, deadline)
    }

    /// Begins to save the key of a change that has found nothing to do. No leader takes it after the `deadline`.
    /// A survivor keeps it with its writes.
    pub fn handle_key(&mut self, now: Now, key: Key, deadline: LocalTime) {
        self.take_input(now);
        if self.cx.is_surviving() {
            return self.survivor.keep_key(&mut self.cx, key);
        }
        let request = Request { key: Some(key), ..Operation::Confirm(Vec::new()).into() };
        _ = self.cx.log.submit(now, request, deadline);
    }

    /// Begins to save the key of a change that our revision refuses, unless the line has a later one. The answer is an
    /// [`Effect::Written`](crate::Effect::Written).
    pub fn handle_refusal(
        &mut self,
        now: Now,
        key: Key,
        deadline: LocalTime,
    ) -> Result<crate::Ticket, Error> {
        self.take_input(now);
        if self.cx.is_surviving() {
            return Err(Error::ConditionAtSurvivor);
        }
        let (key, revision) = (Some(key), Some(self.cx.revisions.settled()));
        let request = Request { key, revision, ..Operation::Confirm(Vec::new()).into() };
        self.writes.submit(&mut self.cx, request, Some(deadline))
    }

    /// What became of the first committed request under this key.
    pub fn first_answer(&self, key: &Key) -> Option<Result<Written, Error>> {
        let Self { cx, survivor, .. } = self;
        if let Some(first) = cx.log.state().verdict_under(key) {
            return Some(
                writes::accepted(cx, Ok(first)).map(|it| writes::written(cx, Some(key), it)),
            );
        }
        survivor.first_answer(cx, key)
    }

    /// The register by which a line of a book names a written point.
    pub fn register_of(&self, point: PointId) -> Option<Register> {
        self.cx.registers.of(Purpose::Point(point))
    }

    /// The name of a register's point, even if a revision has removed that.
    pub fn name_in(&self, register: Register) -> Option<String> {
        let present = self.point_in(register).map(|it| self.cx.line.catalog.name(it));
        present.or_else(|| Some(self.cx.log.state().names().find(|it| it.1 == register)?.0.into()))
    }

    /// The point that a line of a book names by its register, unless a revision has removed it.
    pub fn point_in(&self, register: Register) -> Option<PointId> {
        self.cx.registers.point(register)
    }

    /// The version of a written point's committed value, which readers may not have yet.
    pub fn saved_version(&self, point: PointId) -> Version {
        self.cx.cell(point).version
    }

    /// That value.
    pub fn saved_value(&self, point: PointId) -> f64 {
        self.cx.cell(point).value
    }

    /// Whether the last order that goes by this point, as a start goes by an amount, wrote it too.
    pub fn came_with_its_order(&self, point: PointId) -> bool {
        let orders =
            self.register_of(point).and_then(|it| self.cx.log.state().values_at_orders(it));
        let last = orders.and_then(|mut orders| orders.pop());
        last.is_some_and(|it| it.last_write.is_some_and(|write| write.position == it.order))
    }

    /// All the records that the log still has. They are committed, however far behind this copy is.
    pub fn latest_records(&self) -> impl Iterator<Item = (Ledger, &BookLine)> {
        let state = self.cx.log.state();
        let books = Ledger::KEPT.into_iter().filter_map(|it| Some((it, state.book(it.name())?)));
        books.flat_map(|(ledger, book)| book.lines().map(move |line| (ledger, line)))
    }

    /// The lines that keep the ledger of changes too heavy until an archive has them.
    pub fn awaiting_archive(&self) -> impl Iterator<Item = &BookLine> {
        self.cx.log.state().awaiting_archive(Ledger::Changes)
    }

    /// Of all that have been begun.
    pub fn names_of_books(&self) -> Vec<String> {
        self.cx.log.state().books().map(|it| it.0.into()).collect()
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

/// The state may be many entries further on, so this goes by what the entry itself says.
pub(super) fn announce_records(cx: &mut Context, change: &Change) {
    for (ledger, line) in change.entered.iter().filter(|it| Ledger::KEPT.contains(&it.0)) {
        cx.effects.push(crate::Effect::Recorded(Recorded::Line(*ledger, line.clone())));
    }
}

/// What control has been told of the books.
#[derive(Clone, Debug, Default)]
pub(super) struct Told(OpenBooks);

impl Told {
    pub fn follow(&mut self, cx: &mut Context, effects: &[Effect]) {
        let state = cx.log.state();
        let is_open = |book: &Arc<Book>| book.in_use().next().is_some();
        let is_news = |effect: &Effect| match effect {
            Effect::Applied(it) if let Some(book) = &it.book => [book, &Append::bookmark_of(book)]
                .iter()
                .any(|name| state.book(name).is_some_and(is_open)),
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
