//! Reads that must show every write that was saved before they were asked for.
//!
//! A write is called saved before every copy shows it, and a copy that is cut off takes a while to
//! notice. So only a majority can say that nothing is missing.

use std::time::Duration;

use baton_api::State;
use baton_points::Error;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::points::open_state;
use super::{Refusal, Service};
use crate::copy::point_thread::PointThread;

/// It outlasts any write that is in flight, and ends before a client gives up.
const PATIENCE: Duration = Duration::from_secs(3);
/// Each quorum read has every other copy look through its points, so clients cannot have more than this.
const LEAST_INTERVAL: Duration = Duration::from_millis(50);
const POLL: Duration = Duration::from_millis(1);

/// The replica makes one quorum read at a time, and all who asked before it began share it.
#[derive(Default)]
pub(super) struct QuorumReads(Mutex<Option<Last>>);

#[derive(Clone, Copy)]
struct Last {
    began: Instant,
    /// Once it has ended: whether it had to count on a provisional copy.
    was_in_doubt: Option<bool>,
}

impl Service {
    /// Waits until this copy shows all that a majority has saved. A survivor has nobody to ask.
    pub(super) async fn confirm(&self) -> Result<(), Refusal> {
        let unconfirmed = || {
            let words = "no majority of the copies answers this one, so its values may be old";
            Refusal::Unavailable(words.into())
        };
        self.await_last_look().await;
        let standing = self.look(|thread, now| {
            Ok::<_, Error>((open_state(thread, now)?, thread.replica.status(now).cut_off))
        });
        match standing.map_err(|error| self.refusal(error))? {
            (State::Survivor, _) => Ok(()),
            (_, true) => Err(unconfirmed()),
            (_, false) => match timeout(PATIENCE, self.read_quorum()).await {
                Err(_) => Err(unconfirmed()),
                // A provisional copy's answer says itself that it is in doubt.
                Ok(true) if self.look(PointThread::state) == State::Serving => {
                    let words = "this copy's majority needs a provisional one, so it may lack a saved write";
                    Err(Refusal::Unavailable(words.into()))
                }
                Ok(_) => Ok(()),
            },
        }
    }

    /// Returns whether it had to count on a provisional copy.
    async fn read_quorum(&self) -> bool {
        let asked = Instant::now();
        let mut last = self.0.quorum_reads.0.lock().await;
        match *last {
            Some(Last { began, was_in_doubt: Some(was) }) if began > asked => return was,
            Some(Last { began, .. }) => sleep_until(began + LEAST_INTERVAL).await,
            None => {}
        }
        let last = last.insert(Last { began: Instant::now(), was_in_doubt: None });
        self.change(|thread, now| thread.replica.begin_quorum_read(now));
        let outcome = |PointThread { replica, .. }: &PointThread, _| {
            replica.has_read_quorum().then(|| replica.is_quorum_read_in_doubt())
        };
        loop {
            match self.look(outcome) {
                Some(was_in_doubt) => return *last.was_in_doubt.insert(was_in_doubt),
                None => sleep(POLL).await,
            }
        }
    }
}
