//! Motors and on/off valves.

use baton_model::{Command, Motor, OnOff};

use crate::program::Scan;

/// It has no memory of its own: whether the motor runs is read from its output.
#[derive(Debug)]
pub struct MotorBlock {
    config: Motor,
}

impl MotorBlock {
    pub fn new(config: &Motor) -> Self {
        Self { config: config.clone() }
    }

    pub fn run(&self, scan: &mut Scan<'_>) {
        let Motor { actuator, auto, command, state, .. } = self.config;
        let was_on = scan.output(actuator) >= 50.0;
        let on = match (Command::of(scan.values.setting(command)), auto) {
            (Command::Run, _) => true,
            (Command::Auto, Some(auto)) => {
                scan.values.get(auto.pv).is_some_and(|reading| switch(auto, reading, was_on))
            }
            _ => false,
        };
        scan.drive(actuator, if on { 100.0 } else { 0.0 });
        scan.publish(state, u8::from(on).into());
    }
}

fn switch(OnOff { start, stop, .. }: OnOff, reading: f64, was_on: bool) -> bool {
    let toward_start = (reading - stop) / (start - stop);
    toward_start >= 1.0 || (was_on && toward_start > 0.0)
}
