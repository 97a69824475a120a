//! What is still known of a device's outputs under the next revision.

use baton_model::words::rounded;

use super::Knowledge;
use crate::modbus::revision::Places;

impl Knowledge {
    /// Nothing is known of a new output, so one puts all in doubt.
    pub fn inherit(&mut self, old: Self, places: &Places) {
        for (position, notes) in places.keys::<_, Vec<_>>(old.notes) {
            self.notes[position] = notes;
        }
        self.starving.inherit(&old.starving);
        *self = Self {
            starving: self.starving,
            longest_pause: self.longest_pause,
            quickest_watchdog: self.quickest_watchdog,
            wiring: std::mem::take(&mut self.wiring),
            outputs: places.keys(old.outputs.iter().copied()),
            attempted: places.keys(old.attempted),
            notes: std::mem::take(&mut self.notes),
            running_on: places.keys(old.running_on),
            evidence: places.keys(old.evidence),
            stuck: old.stuck.renumbered(places),
            ..old
        };
        for &(position, output) in self.outputs.iter() {
            let channel = &self.wiring[position].channel;
            self.notes[position].given = rounded(channel, output.last_move.value);
        }
        if self.outputs.len() < self.wiring.len() {
            self.doubt();
        }
    }
}
