//! Where a gateway's actuators stand, and the three things that move them: commands, one-shot
//! actions and the safe state.

use std::time::Duration;

use baton_model::{GatewayId, Line, LocalTime};

use crate::{Outputs, Readback};

/// Two outputs this close, in percent, are the same but for a device's rounding.
const ROUNDING: f32 = 0.5;

#[derive(Debug)]
pub(super) struct Actuators {
    takes_actions: Vec<bool>,
    is_lost: Vec<bool>,
    was_found: Vec<bool>,
    safe: Vec<Option<f32>>,
    /// Those that went to the safe state, and that no command has moved since.
    stays_safe: Vec<bool>,
    hold: Duration,
    commanded: Vec<f32>,
    /// As of the last command.
    interlocked: Vec<u16>,
    /// Whether control has had its say in the open window.
    is_controlled: bool,
    running: Vec<Running>,
    /// When the safe state comes, unless a command does first.
    hold_until: Option<LocalTime>,
    after_safe_state: bool,
    /// Whether a device has gone to the safe state by itself since the last command.
    has_fallen: bool,
}

#[derive(Debug)]
struct Running {
    position: usize,
    value: f32,
    until: LocalTime,
}

impl Actuators {
    /// Takes the outputs as found, except that a dose cut off by a crash must not run on.
    pub fn new(line: &Line, gateway: GatewayId, found: &[f32], now: LocalTime) -> Self {
        let actuators = line.actuators_of(gateway);
        assert_eq!(found.len(), actuators.len(), "the I/O has other actuators than the line");
        let commanded = (actuators.iter().zip(found))
            .map(|(actuator, &found)| actuator.safe.filter(|_| actuator.actions).unwrap_or(found));
        Self {
            takes_actions: actuators.iter().map(|actuator| actuator.actions).collect(),
            is_lost: vec![false; found.len()],
            was_found: vec![false; found.len()],
            has_fallen: false,
            safe: actuators.iter().map(|actuator| actuator.safe).collect(),
            stays_safe: vec![false; found.len()],
            hold: line.timing.hold,
            commanded: commanded.collect(),
            interlocked: Vec::new(),
            is_controlled: false,
            running: Vec::new(),
            hold_until: Some(now + line.timing.hold),
            after_safe_state: false,
        }
    }

    pub fn fit(&self, outputs: &[f32]) -> bool {
        outputs.len() == self.commanded.len() && outputs.iter().all(|v| (0.0..=100.0).contains(v))
    }

    /// What the devices should be given.
    pub fn outputs(&self) -> Vec<f32> {
        let mut outputs = self.commanded.clone();
        self.running.iter().for_each(|action| outputs[action.position] = action.value);
        outputs
    }

    /// Where the actuators were left, unless control is in charge of them.
    pub fn readback(&self) -> Option<Readback> {
        (!self.is_controlled).then(|| Readback {
            outputs: self.commanded.clone(),
            interlocked: self.interlocked.clone(),
            after_safe_state: self.after_safe_state || self.has_fallen,
        })
    }

    /// Returns the moves back from the actions that it cuts short. Nothing else would end them if
    /// the command were withdrawn before it had left.
    pub fn command(&mut self, now: LocalTime, outputs: Outputs) -> Vec<(usize, f32)> {
        let Outputs { values, interlocked } = outputs;
        let is_cut = |action: &mut Running| interlocked.contains(&(action.position as u16));
        let cut = self.running.extract_if(.., is_cut);
        let moves = cut.map(|action| (action.position, values[action.position])).collect();
        for (at, stays_safe) in self.stays_safe.iter_mut().enumerate() {
            *stays_safe &= Some(values[at]) == self.safe[at];
        }
        (self.commanded, self.interlocked, self.is_controlled) = (values, interlocked, true);
        self.hold_until = Some(now + self.hold);
        (self.after_safe_state, self.has_fallen) = (false, false);
        moves
    }

    pub fn lose(&mut self, positions: &[usize]) {
        positions.iter().for_each(|&position| self.is_lost[position] = true);
    }

    /// Control is to go on from where a device has its actuators. If its watchdog has put them in
    /// their safe state, that counts as ours would: motors must not start again unasked.
    pub fn find(&mut self, found: &[(usize, f32)]) {
        let safe = found.iter().filter_map(|&(at, value)| Some((at, value, self.safe[at]?)));
        let is_near = |one: f32, other: f32| (one - other).abs() <= ROUNDING;
        let was_elsewhere =
            |at: usize, safe| !self.was_found[at] || !is_near(self.commanded[at], safe);
        self.has_fallen |= safe.clone().all(|(_, value, safe)| is_near(value, safe))
            && safe.clone().any(|(at, _, safe)| was_elsewhere(at, safe));
        for &(at, value) in found {
            (self.is_lost[at], self.was_found[at]) = (false, true);
            let is_kept_safe = self.stays_safe[at] || self.takes_actions[at];
            if !(is_kept_safe && self.safe[at].is_some()) {
                self.commanded[at] = value;
            }
        }
        self.is_controlled = false;
    }

    /// The moves for those that were found where they must not stay, such as a dose left running.
    pub fn corrections(&self, found: impl IntoIterator<Item = (usize, f32)>) -> Vec<(usize, f32)> {
        let is_idle = |at| self.running.iter().all(|action| action.position != at);
        let astray =
            found.into_iter().filter(|&(at, value)| value != self.commanded[at] && is_idle(at));
        astray.map(|(at, _)| (at, self.commanded[at])).collect()
    }

    pub fn window_closed(&mut self) {
        self.is_controlled = false;
    }

    /// Whether an action may start at `position`, or `None` while the interlocks are unknown.
    pub fn is_free(&self, position: usize) -> Option<bool> {
        let is_interlocked = self.interlocked.contains(&(position as u16));
        let is_busy = self.running.iter().any(|action| action.position == position);
        self.is_controlled.then_some(!is_interlocked && !is_busy && !self.is_lost[position])
    }

    pub fn start_action(&mut self, position: usize, value: f32, until: LocalTime) {
        self.running.push(Running { position, value, until });
    }

    /// Returns the moves back from the actions that have ended.
    pub fn end_actions(&mut self, now: LocalTime) -> Vec<(usize, f32)> {
        let ended = self.running.extract_if(.., |action| now >= action.until);
        ended.map(|action| (action.position, self.commanded[action.position])).collect()
    }

    /// Returns the moves to the safe state, if its time has just come.
    pub fn fall_safe(&mut self, now: LocalTime) -> Option<Vec<(usize, f32)>> {
        self.hold_until.take_if(|until| now >= *until)?;
        for (output, safe) in self.commanded.iter_mut().zip(&self.safe) {
            *output = safe.unwrap_or(*output);
        }
        self.stays_safe.fill(true);
        (self.is_controlled, self.after_safe_state) = (false, true);
        let ended = std::mem::take(&mut self.running);
        let moves = |at: usize| self.safe[at].is_some() || ended.iter().any(|a| a.position == at);
        Some(self.commanded.iter().copied().enumerate().filter(|&(at, _)| moves(at)).collect())
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.running.iter().map(|action| action.until).chain(self.hold_until).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_next_holder_is_told_which_outputs_the_last_one_left_forced() {
        let (line, now) = (baton_model::example(3), LocalTime::default());
        let mut actuators = Actuators::new(&line, GatewayId(0), &[0.0, 0.0], now);
        actuators.command(now, Outputs { values: vec![0.0, 0.0], interlocked: vec![1] });
        assert_eq!(actuators.readback(), None);
        actuators.window_closed();
        assert_eq!(actuators.readback().unwrap().interlocked, [1]);
        assert_eq!(actuators.is_free(0), None);
    }
}
