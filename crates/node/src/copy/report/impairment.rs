//! Whether a copy that answers is one to rely on.

use std::time::Duration;

use baton_api::{State, Wait};
use baton_model::{LocalTime, Now};

use super::waits;
use crate::copy::point_thread::PointThread;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// One slow sync, or a spell of loss, is no reason for an alarm or for clients to move.
const COUNTS_AFTER: Duration = Duration::from_secs(2);

/// A disk that fails or hangs, or stale values at a copy that hears its majority.
#[derive(Default)]
pub struct Impairment {
    looked_at: LocalTime,
    /// Since when there has been one without a break, and what it is now.
    found: Option<(LocalTime, Wait)>,
}

impl Impairment {
    /// What is wrong, if it has lasted.
    pub fn lasting(&self) -> Option<&Wait> {
        let (since, wait) = self.found.as_ref()?;
        (self.looked_at - *since >= COUNTS_AFTER).then_some(wait)
    }
}

impl PointThread {
    pub fn note_impairment(&mut self, now: Now) {
        if now.local - self.impairment.looked_at < LOOK_EVERY {
            return;
        }
        let points = self.replica.status(now);
        let is_serving = self.fitness(&points) == State::Serving && !points.cut_off;
        let stale = || waits::for_stale_values(&points).filter(|_| is_serving);
        let since = self.impairment.found.take().map_or(now.local, |(since, _)| since);
        let found = waits::for_disk(&points).or_else(stale).map(|wait| (since, wait));
        self.impairment = Impairment { looked_at: now.local, found };
    }
}
