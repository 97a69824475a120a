//! Whether a copy that answers is one to rely on.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_api::{State, Wait};
use baton_model::{GatewayId, LocalTime, Now};

use super::waits;
use crate::copy::point_thread::PointThread;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// One slow sync, or a spell of loss, is no reason for an alarm or for clients to move.
const COUNTS_AFTER: Duration = Duration::from_secs(2);
/// A takeover or a switch leaves a section undriven for less than this.
const UNDRIVEN_AFTER: Duration = Duration::from_secs(1);

/// A disk that fails or hangs, or stale values at a copy that hears its majority.
#[derive(Default)]
pub struct Impairment {
    looked_at: LocalTime,
    /// Since when there has been one without a break, and what it is now.
    found: Option<(LocalTime, Wait)>,
    /// The sections that it has lately seen driven under its own epoch, and when it last did.
    driven: BTreeMap<GatewayId, LocalTime>,
}

impl Impairment {
    /// What is wrong, if it has lasted.
    pub fn lasting(&self) -> Option<&Wait> {
        let (since, wait) = self.found.as_ref()?;
        (self.looked_at - *since >= COUNTS_AFTER).then_some(wait)
    }

    pub fn sees_driven(&self, section: GatewayId) -> bool {
        self.driven.contains_key(&section)
    }

    pub fn sees_nothing_driven(&self) -> bool {
        self.driven.is_empty()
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
        (self.impairment.looked_at, self.impairment.found) = (now.local, found);
        for gateway in self.line.roster().gateway_ids() {
            if self.is_driven(gateway, now) {
                self.impairment.driven.insert(self.line.section_of(gateway), now.local);
            }
        }
        self.impairment.driven.retain(|_, seen_at| now.local - *seen_at < UNDRIVEN_AFTER);
    }
}
