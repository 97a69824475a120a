//! Where a gateway's actuators stand, and the three things that move them: commands, one-shot
//! actions and the safe state.

use std::time::Duration;

use baton_model::{GatewayId, Line, LocalTime};

use crate::{Outputs, Readback};

/// Two outputs this close, in percent, are the same but for a device's rounding.
const ROUNDING: f32 = 0.5;

#[derive(Debug)]
pub(super) struct Actuators {
    /// By position.
    each: Vec<Actuator>,
    safe_state: Vec<(usize, f32)>,
    hold: Duration,
    /// As of the last command.
    interlocked: Vec<u16>,
    /// Whether control has had its say in the open window.
    is_controlled: bool,
    running: Vec<Running>,
    /// When the safe state comes, unless a command does first.
    hold_until: Option<LocalTime>,
    /// Whether we, or a device by itself, have gone to the safe state since the last command.
    after_safe_state: bool,
}

#[derive(Debug)]
struct Actuator {
    takes_actions: bool,
    /// Where its device's watchdog would put it.
    safe: Option<f32>,
    /// Where it stands, apart from any action.
    commanded: f32,
    /// Whether it went to the safe state, and no command has moved it since.
    stays_safe: bool,
    is_lost: bool,
    was_found: bool,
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
        let configs = line.actuators_of(gateway);
        assert_eq!(found.len(), configs.len(), "the I/O has other actuators than the line");
        let each = configs.iter().zip(found).map(|(config, &found)| Actuator {
            takes_actions: config.actions,
            safe: config.safe,
            commanded: config.fallback().filter(|_| config.actions).unwrap_or(found),
            stays_safe: false,
            is_lost: false,
            was_found: false,
        });
        Self {
            each: each.collect(),
            safe_state: line.safe_state(gateway),
            hold: line.timing.hold,
            interlocked: Vec::new(),
            is_controlled: false,
            running: Vec::new(),
            hold_until: Some(now + line.timing.hold),
            after_safe_state: false,
        }
    }

    pub fn fit(&self, outputs: &[f32]) -> bool {
        outputs.len() == self.each.len() && outputs.iter().all(|v| (0.0..=100.0).contains(v))
    }

    /// What the devices should be given.
    pub fn outputs(&self) -> Vec<f32> {
        let mut outputs = self.commanded();
        self.running.iter().for_each(|action| outputs[action.position] = action.value);
        outputs
    }

    /// Where the actuators were left, unless control is in charge of them.
    pub fn readback(&self) -> Option<Readback> {
        (!self.is_controlled).then(|| Readback {
            outputs: self.commanded(),
            interlocked: self.interlocked.clone(),
            after_safe_state: self.after_safe_state,
        })
    }

    /// Returns the moves back from the actions that it cuts short. Nothing else would end them if
    /// the command were withdrawn before it had left.
    pub fn command(&mut self, now: LocalTime, outputs: Outputs) -> Vec<(usize, f32)> {
        let Outputs { values, interlocked } = outputs;
        let is_cut = |action: &mut Running| interlocked.contains(&(action.position as u16));
        let cut = self.running.extract_if(.., is_cut);
        let moves = cut.map(|action| (action.position, values[action.position])).collect();
        for (actuator, value) in self.each.iter_mut().zip(values) {
            actuator.stays_safe &= actuator.safe == Some(value);
            actuator.commanded = value;
        }
        self.interlocked = interlocked;
        self.is_controlled = true;
        self.hold_until = Some(now + self.hold);
        self.after_safe_state = false;
        moves
    }

    pub fn lose(&mut self, positions: &[usize]) {
        positions.iter().for_each(|&position| self.each[position].is_lost = true);
    }

    /// Control is to go on from where a device has its actuators. If its watchdog has put them in
    /// their safe state, that counts as ours would: motors must not start again unasked.
    pub fn find(&mut self, found: &[(usize, f32)]) {
        self.after_safe_state |= self.watchdog_has_tripped(found);
        for &(position, value) in found {
            let actuator = &mut self.each[position];
            (actuator.is_lost, actuator.was_found) = (false, true);
            if !actuator.stays_safe && !actuator.takes_actions {
                actuator.commanded = value;
            }
        }
        self.is_controlled = false;
    }

    /// The moves for those that were found where they must not stay, such as a dose left running.
    pub fn corrections(&self, found: impl IntoIterator<Item = (usize, f32)>) -> Vec<(usize, f32)> {
        let is_astray =
            |&(at, value): &(usize, f32)| value != self.each[at].commanded && !self.is_running(at);
        found.into_iter().filter(is_astray).map(|(at, _)| (at, self.each[at].commanded)).collect()
    }

    pub fn window_closed(&mut self) {
        self.is_controlled = false;
    }

    /// Whether an action may start at `position`, or `None` while the interlocks are unknown.
    pub fn is_free(&self, position: usize) -> Option<bool> {
        let is_interlocked = self.interlocked.contains(&(position as u16));
        let is_free = !is_interlocked && !self.is_running(position) && !self.each[position].is_lost;
        self.is_controlled.then_some(is_free)
    }

    pub fn start_action(&mut self, position: usize, value: f32, until: LocalTime) {
        self.running.push(Running { position, value, until });
    }

    /// Returns the moves back from the actions that have ended.
    pub fn end_actions(&mut self, now: LocalTime) -> Vec<(usize, f32)> {
        let ended = self.running.extract_if(.., |action| now >= action.until);
        ended.map(|action| (action.position, self.each[action.position].commanded)).collect()
    }

    /// Returns the moves to the safe state, if its time has just come.
    pub fn fall_safe(&mut self, now: LocalTime) -> Option<Vec<(usize, f32)>> {
        self.hold_until.take_if(|until| now >= *until)?;
        for &(position, value) in &self.safe_state {
            let actuator = &mut self.each[position];
            (actuator.commanded, actuator.stays_safe) = (value, true);
        }
        self.running.clear();
        (self.is_controlled, self.after_safe_state) = (false, true);
        Some(self.safe_state.clone())
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.running.iter().map(|action| action.until).chain(self.hold_until).min()
    }

    fn commanded(&self) -> Vec<f32> {
        self.each.iter().map(|actuator| actuator.commanded).collect()
    }

    fn is_running(&self, position: usize) -> bool {
        self.running.iter().any(|action| action.position == position)
    }

    /// Whether a device has all its actuators in their safe state, where we did not leave them.
    fn watchdog_has_tripped(&self, found: &[(usize, f32)]) -> bool {
        let is_near = |one: f32, other: f32| (one - other).abs() <= ROUNDING;
        let mut any_has_moved = false;
        for &(position, value) in found {
            let Actuator { safe: Some(safe), commanded, was_found, .. } = self.each[position]
            else {
                continue;
            };
            if !is_near(value, safe) {
                return false;
            }
            any_has_moved |= !was_found || !is_near(commanded, safe);
        }
        any_has_moved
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
