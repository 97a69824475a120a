//! What is known of outputs that a partner drives too.

use super::Knowledge;
use crate::modbus::evidence::Stuck;

impl Knowledge {
    /// Nobody here will look at the outputs for a while, so what was amiss with them is not kept.
    pub fn leave_to_another(&mut self) {
        self.doubt();
        self.stuck = Stuck::default();
        self.running_on.clear();
    }

    /// Takes every output as the partner has left it, which upsets nothing. Gives those that ran before.
    /// A reading that only lags behind this link's own write changes nothing, as after a takeover that keeps the writer.
    pub fn follow(&mut self, readings: &[(usize, Option<f32>)]) -> Vec<usize> {
        let (mut ran, lagging) = (Vec::new(), self.lagging(readings));
        for &(at, reading) in readings {
            ran.extend((self.is_running(at) || self.is_dosing(at)).then_some(at));
            if lagging.contains(&at) {
                continue;
            }
            let Some((found, value)) = reading.zip(self.value(at)) else { continue };
            // A dose of our own is judged by the readings that commands make, until it is found shut.
            let is_ours = self.evidence.contains_key(&at)
                && !(self.is_seen_running(at) && self.is_at_rest(at, value, found));
            if found != self.rounded(at, value) && self.is_believed(at, found) && !is_ours {
                let value = match self.safe(at) {
                    Some(safe) if self.is_safe(at, found) => safe,
                    _ => found,
                };
                self.note_move(at, value, self.seen_at);
            }
            self.notes[at].is_seen_running |= self.is_running(at) && !self.is_off(at, found);
        }
        ran
    }

    /// Whether to give `wanted` to an output that has run may undo what its device, or its watchdog, has
    /// done since. A loop's output comes and goes at its safe value, unless all the others are at theirs.
    pub fn would_restart(&self, position: usize, wanted: f32) -> bool {
        let may_have_tripped =
            self.wiring.iter().all(|&(at, _)| self.safe(at).is_none() || !self.is_running(at));
        let is_start = !self.is_running(position)
            && !self.is_off(position, self.rounded(position, wanted))
            || !self.is_dosing(position) && self.is_a_dose(position, wanted);
        is_start && (may_have_tripped || !self.modulates(position))
    }

    /// Whether a dose is open there, or a write may have opened one, or its end has yet to show.
    pub fn may_be_dosing(&self, position: usize) -> bool {
        let attempted = self.attempted.get(&position);
        self.is_dosing(position)
            || self.is_stopping(position)
            || attempted.is_some_and(|&value| self.is_a_dose(position, value))
    }
}
