//! Repeats a write whose outcome is open, under its key, until some copy says what became of it.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::line::prompt_status;
use super::{CopyClient, Error, LineClient, State, Write, Written};

/// It outlasts an election, and with the wait for one copy is within the ten seconds for which the busiest line remembers a key.
const REPEAT_FOR: Duration = Duration::from_secs(6);
const PAUSE: Duration = Duration::from_millis(200);

const IN_DOUBT: &str = "this write may or may not have taken effect; look before you give it again";

impl LineClient {
    /// Has a write made once at most, through whichever copies answer.
    pub async fn write(&self, write: &Write<'_>) -> Result<Written> {
        let (began, is_open) = (Instant::now(), Cell::new(false));
        // That news must not wait for more rounds, nor be lost in them.
        let has_stopped = Cell::new(false);
        let attempt = async |copy: &CopyClient| {
            if is_open.get() {
                self.check_that_key_is_known(copy, began).await?;
            }
            let answer = copy.submit(write).await;
            is_open.update(|was| was || answer.as_ref().is_err_and(|it| !it.changed_nothing()));
            has_stopped.update(|had| had || answer.as_ref().is_err_and(Error::has_stopped_unsaved));
            answer
        };
        loop {
            let error = match self.any(attempt).await {
                Err(error) if is_open.get() && !error.downcast_ref().is_some_and(is_verdict) => {
                    error
                }
                settled => return settled,
            };
            if has_stopped.get() {
                return Err(error.context("its stops are in effect, but this write is NOT SAVED"));
            }
            if began.elapsed() > REPEAT_FOR || self.has_met_survivor() {
                return Err(error.context(IN_DOUBT));
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    /// A survivor does not know a majority's keys, nor a majority a survivor's.
    async fn check_that_key_is_known(
        &self,
        copy: &CopyClient,
        began: Instant,
    ) -> Result<(), Error> {
        if self.has_met_survivor()
            || prompt_status(copy).await?.state == State::Survivor
            || began.elapsed() > REPEAT_FOR
        {
            let detail = "not asked, since it might not know the write for a repeat".into();
            return Err(Error::Refused { status: 503, detail });
        }
        Ok(())
    }
}

/// Whether every request under the same key gets this refusal.
fn is_verdict(error: &Error) -> bool {
    matches!(error, Error::Refused { status: 409 | 412 | 422, .. })
}
