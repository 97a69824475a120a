//! Reads that must show every write that was saved before they were asked for.
//!
//! A write is called saved before every copy shows it, and a copy that is cut off takes a while to
//! notice. So such a read goes through the log.

use baton_api::State;
use baton_model::PointId;
use baton_points::Error;

use super::points::{enlist, open_state, wait_for};
use super::{Refusal, Service};

impl Service {
    /// Waits until this copy shows all that a majority has saved. A survivor has nobody to ask.
    /// Returns false, having done nothing, if a revision has changed the ids.
    pub(super) async fn confirm(&self, points: &[PointId]) -> Result<bool, Refusal> {
        let unconfirmed = || {
            let words = "no majority of the copies answers this one, so its values may be old";
            Refusal::Unavailable(words.into())
        };
        self.await_last_look().await;
        if !self.is_latest() {
            return Ok(false);
        }
        let standing = self.look(|thread, now| {
            Ok::<_, Error>((open_state(thread, now)?, thread.replica.status(now).cut_off))
        });
        match standing.map_err(|error| self.refusal(error))? {
            (State::Survivor, _) => return Ok(true),
            (_, true) => return Err(unconfirmed()),
            (_, false) => {}
        }
        let answer = self.change(|thread, now| {
            Ok(enlist(thread.replica.handle_confirm(now, points)?, &mut thread.writes))
        });
        wait_for(answer).await.map_err(|error| match error {
            Error::TooLarge | Error::Busy => self.refusal(error),
            _ => unconfirmed(),
        })?;
        let save = self.look(|thread, _| thread.replica.save_to_show());
        self.await_own_disk().await;
        if self.look(|thread, _| save.is_some_and(|save| !thread.replica.has_saved(save))) {
            let words =
                "this copy's disk has not taken the newest writes, so its values may be old";
            return Err(Refusal::Unavailable(words.into()));
        }
        Ok(true)
    }
}
