//! What is still known of a device's outputs under the next revision.

use super::Knowledge;
use crate::modbus::revision::Places;

impl Knowledge {
    /// Nothing is known of a new output, so one puts all in doubt.
    pub fn inherit(&mut self, old: Self, places: &Places) {
        *self = Self {
            longest_pause: self.longest_pause,
            quickest_watchdog: self.quickest_watchdog,
            wiring: std::mem::take(&mut self.wiring),
            outputs: places.keys(old.outputs.iter().copied()),
            attempted: places.keys(old.attempted),
            replaced: places.keys(old.replaced),
            seen_running: places.of(old.seen_running),
            has_left_rest: places.keys(old.has_left_rest),
            astray: places.of(old.astray),
            running_on: places.keys(old.running_on),
            evidence: places.keys(old.evidence),
            stuck: old.stuck.renumbered(places),
            ..old
        };
        if self.outputs.len() < self.wiring.len() {
            self.doubt();
        }
    }
}
