//! The table of forces. It is the last line of a book, so a change that went by an older one is refused.

use baton_log::{Key, Ledger, Note};
use baton_model::{Append, BookLine, Force, ForcePhase, Forces, LocalTime, Now};

use super::context::Context;
use super::{Replica, books};
use crate::{Error, Notice, Ticket};

/// The table as control was last told it.
#[derive(Clone, Debug, Default)]
pub(super) struct ForceTable {
    line: Option<BookLine>,
    forces: Forces,
}

impl ForceTable {
    pub fn follow(&mut self, cx: &mut Context) {
        let last = cx.log.state().book(Ledger::Forces.name()).and_then(|it| it.lines().next_back());
        if last != self.line.as_ref() {
            self.line = last.cloned();
            self.forces =
                last.and_then(|it| postcard::from_bytes(&it.body).ok()).unwrap_or_default();
            cx.effects.notify(Notice::Forces(self.forces.clone()));
        }
    }

    /// Control says it again until it sees it, so this is not followed up.
    pub fn save_news(&self, cx: &mut Context, news: &[(u32, ForcePhase)]) {
        let mut next = self.forces.to_vec();
        for force in next.iter_mut().filter(|it| it.phase.is_open()) {
            let later = news.iter().find(|&&(id, phase)| id == force.id && phase > force.phase);
            force.phase = later.map_or(force.phase, |it| it.1);
        }
        if *next != *self.forces {
            books::append(cx, self.followed_by(&next));
        }
    }

    pub fn next_number(&self) -> u64 {
        self.line.as_ref().map_or(0, |it| it.number) + 1
    }

    fn followed_by(&self, next: &[Force]) -> Append {
        let body = postcard::to_stdvec(next).expect("our types encode").into();
        let number = self.next_number();
        let lines = vec![BookLine { number, unix_ms: 0, body }];
        Append { book: Ledger::Forces.name().into(), lines, keep_from: Some(number) }
    }
}

impl Replica {
    /// The committed table of forces. A survivor runs on none.
    pub fn forces(&self) -> &[Force] {
        if self.cx.is_surviving() { &[] } else { &self.control.forces.forces }
    }

    /// An id that no force has had.
    pub fn next_force_id(&self) -> u32 {
        self.control.forces.next_number() as u32
    }

    /// Begins to save the table that follows [ours](Self::forces). No leader takes it after the `deadline`. The answer is an
    /// [`Effect::Written`](crate::Effect::Written), which is [`Error::Overtaken`] if another has come first.
    pub fn handle_forces(
        &mut self,
        now: Now,
        next: &[Force],
        key: Option<Key>,
        note: Note,
        deadline: Option<LocalTime>,
    ) -> Result<Ticket, Error> {
        let lines = self.control.forces.followed_by(next);
        self.handle_noted_append(now, lines, key, note, deadline)
    }
}
