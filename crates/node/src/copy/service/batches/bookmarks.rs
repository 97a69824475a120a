//! A change that replaces a book's bookmark, and is saved in one entry with its record.

use std::time::Instant;

use baton_api::State;
use baton_model::{Append, BookLine};
use baton_points::{Error, Key, Ledger};

use super::super::points::{enlist, wait_for};
use super::{PATIENCE, Refusal, Service, Terms};
use crate::copy::records::Remark;

impl Service {
    pub(super) fn bookmark(&self, book: &str) -> Result<Option<BookLine>, Refusal> {
        Ok(self.book_named(book)?.lines().next_back().cloned())
    }

    /// Saves what `draft` gives, unless the key has been used. If a rival or a revision comes first, it is drafted again.
    pub(in crate::copy::service) async fn save_bookmark(
        &self,
        terms: &Terms,
        key: Option<Key>,
        mut draft: impl FnMut(&Service) -> Result<(Append, Remark), Refusal>,
    ) -> Result<(), Refusal> {
        let began = Instant::now();
        while !self.is_repeat(key.as_ref())? {
            terms.check_deadline()?;
            if self.look(|thread, now| thread.state(now)) == State::Survivor {
                let words = "a survivor cannot save that: try again when a majority is back";
                return Err(Refusal::Conflict(words.into()));
            }
            // A copy that is behind must not refuse what the newest lines allow.
            self.latest().confirm(&[]).await?;
            if self.is_repeat(key.as_ref())? {
                break;
            }
            let service = self.latest();
            let (lines, remark) = draft(&service)?;
            let answer = service.change(|thread, now| {
                if !service.is_latest() {
                    return Err(Error::Revised);
                }
                let deadline = Some(terms.last_moment(&thread.clock, now.local));
                let note = remark.note(Ledger::Changes);
                let ticket =
                    thread.replica.handle_noted_append(now, lines, key.clone(), note, deadline)?;
                Ok(enlist(ticket, &mut thread.writes))
            });
            match wait_for(answer).await {
                Err(Error::Overtaken) if began.elapsed() < PATIENCE => {}
                Err(Error::Revised) if service.await_revision(began + PATIENCE).await => {}
                result => return result.map(drop).map_err(|error| self.refusal(error)),
            }
        }
        Ok(())
    }
}
