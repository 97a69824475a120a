//! The actuators of a gateway whose partner may be moving them.

use baton_model::{Cut, Found, LocalTime, stands_safe};

use super::Actuators;

impl Actuators {
    /// From now on they stand wherever they are found.
    pub fn stand_down(&mut self) {
        for actuator in &mut self.each {
            (actuator.is_upset, actuator.is_unchecked) = (true, false);
            (actuator.stays_safe, actuator.was_safe) = (false, false);
            (actuator.is_untold, actuator.is_retold) = (false, false);
            actuator.is_inherited = false;
        }
        (self.hold_until, self.controlled_from, self.latches) = (None, None, None);
        self.upsets = self.upsets.wrapping_add(1);
    }

    /// Takes a device's outputs as a gateway finds them that is not the writer. Only the holder can tell whether
    /// the partner put them there, or a watchdog.
    pub fn observe(&mut self, found: &[Found]) {
        let mut guarded = found.iter().filter_map(|it| Some((it, self.each[it.position].safe?)));
        let is_safe = guarded.clone().next().is_some()
            && guarded.all(|(found, safe)| stands_safe(found.value, safe));
        let mut is_news = false;
        for &Found { position, value, .. } in found {
            let actuator = &mut self.each[position];
            is_news |= actuator.is_lost || is_safe && !actuator.was_safe;
            if !actuator.takes_actions {
                actuator.commanded = if is_safe { actuator.safe.unwrap_or(value) } else { value };
            } else if let Some(safe) = actuator.safe.filter(|&safe| stands_safe(value, safe)) {
                (actuator.commanded, actuator.is_upset) = (safe, true);
            } else {
                // A force or the partner's dose may hold it there. The first command keeps the one, and ends the other.
                actuator.is_upset = false;
            }
            (actuator.was_safe, actuator.is_lost, actuator.is_untold) = (is_safe, false, false);
        }
        self.upsets = self.upsets.wrapping_add(is_news.into());
    }

    /// An idle spare reads no outputs, so a safe state that it once found says nothing of a device that is out of reach now.
    /// Control must then be told where that device stands when it is back.
    pub fn forget_observations(&mut self) {
        for actuator in &mut self.each {
            actuator.is_untold |= actuator.is_lost && actuator.was_safe;
            actuator.was_safe = false;
        }
    }

    /// They give the safe state. If commands return first, control goes on from where it was.
    pub fn leave_to_the_watchdogs(&mut self) {
        self.hold_until = None;
    }

    /// The positions of those that are in reach, and that only commands move.
    pub fn that_follow_commands(&self) -> impl Iterator<Item = usize> {
        (0..self.each.len()).filter(|&at| !self.each[at].is_lost && !self.each[at].takes_actions)
    }

    /// The positions of those that a writer has found as the one before it may have left them, since the last command.
    pub fn inherited(&self) -> Vec<u16> {
        self.positions(|actuator| actuator.is_inherited)
    }

    pub fn stop(&self, position: usize) -> f32 {
        self.stops[position]
    }

    pub fn has_doses(&self) -> bool {
        !self.doses.is_empty()
    }

    /// The positions of the doses that are open, as far as the last scan knew.
    pub fn running_doses(&self) -> impl Iterator<Item = usize> {
        self.held_doses().filter(|dose| !dose.is_lost).map(|dose| dose.position)
    }

    /// The partner has closed none of our doses, and will not before this time.
    pub fn cover_doses(&mut self, until: LocalTime) {
        let covered = self.doses.iter_mut().filter(|dose| dose.given_up.is_none());
        for dose in covered {
            dose.covered_until = dose.covered_until.max(Some(until));
        }
    }

    /// No permit will cover any more of them. Returns the moves back from those that still run.
    pub fn give_up_doses(&mut self, now: LocalTime, why: Cut) -> Vec<(usize, f32)> {
        for dose in self.doses.iter_mut() {
            dose.given_up.get_or_insert(why);
        }
        self.end(now, Some(why), |_| true)
    }

    pub fn lose_all_doses(&mut self) {
        for dose in self.doses.iter_mut() {
            dose.is_lost = true;
        }
    }
}
