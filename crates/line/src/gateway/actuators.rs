//! Where a gateway's actuators stand, and the three things that move them: commands, one-shot
//! actions and the safe state.

use std::time::Duration;

use baton_model::{GatewayId, Line, LocalTime};

use crate::{Outputs, Readback};

#[derive(Debug)]
pub(super) struct Actuators {
    safe: Vec<Option<f32>>,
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
            safe: actuators.iter().map(|actuator| actuator.safe).collect(),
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
            after_safe_state: self.after_safe_state,
        })
    }

    pub fn command(&mut self, now: LocalTime, Outputs { values, interlocked }: Outputs) {
        self.running.retain(|action| !interlocked.contains(&(action.position as u16)));
        (self.commanded, self.interlocked, self.is_controlled) = (values, interlocked, true);
        (self.hold_until, self.after_safe_state) = (Some(now + self.hold), false);
    }

    pub fn window_closed(&mut self) {
        self.is_controlled = false;
    }

    /// Whether an action may start at `position`, or `None` while the interlocks are unknown.
    pub fn is_free(&self, position: usize) -> Option<bool> {
        let is_interlocked = self.interlocked.contains(&(position as u16));
        let is_busy = self.running.iter().any(|action| action.position == position);
        self.is_controlled.then_some(!is_interlocked && !is_busy)
    }

    pub fn start_action(&mut self, position: usize, value: f32, until: LocalTime) {
        self.running.push(Running { position, value, until });
    }

    /// Returns whether any action has ended.
    pub fn end_actions(&mut self, now: LocalTime) -> bool {
        self.running.extract_if(.., |action| now >= action.until).count() > 0
    }

    /// Returns whether the outputs have just gone to their safe state.
    pub fn fall_safe(&mut self, now: LocalTime) -> bool {
        if self.hold_until.take_if(|until| now >= *until).is_none() {
            return false;
        }
        for (output, safe) in self.commanded.iter_mut().zip(&self.safe) {
            *output = safe.unwrap_or(*output);
        }
        self.running.clear();
        (self.is_controlled, self.after_safe_state) = (false, true);
        true
    }

    pub fn deadline(&self) -> Option<LocalTime> {
        self.running.iter().map(|action| action.until).chain(self.hold_until).min()
    }
}
