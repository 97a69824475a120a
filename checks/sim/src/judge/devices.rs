//! Checks of what the devices did, which a gateway's log does not show.

use std::time::Duration;

use baton_audit::Time;
use baton_line::Record;
use baton_model::GatewayId;

use super::Judge;
use crate::ms;
use crate::setup::{MOTOR, PUMP};

/// How far the guide lets a dose that is `done` be from its time.
const ON_TIME: Duration = ms(200);

/// The last dose that a gateway accepted, as its pump saw it.
#[derive(Clone, Copy)]
pub(super) struct Pulse {
    asked_for: Duration,
    opened_at: Option<Time>,
    closed_at: Option<Time>,
}

impl Judge {
    /// A gateway or a watchdog has changed an output.
    pub fn device_moved(&mut self, t: Time, gateway: GatewayId, position: usize, value: f32) {
        if position == PUMP {
            self.pump_moved(t, gateway, value > 0.0);
        } else if position == MOTOR && value > 0.0 && self.line.motors.len() > gateway.index() {
            self.check_start(t, gateway);
        }
    }

    pub(super) fn watch_doses(&mut self, t: Time, gateway: GatewayId, record: &Record) {
        match record {
            Record::Action { action, .. } => {
                let pulse = Pulse { asked_for: action.duration, opened_at: None, closed_at: None };
                self.pulses.insert(gateway, pulse);
            }
            Record::ActionEnded { cut: None, id, .. } if !self.was_on_time(gateway) => {
                self.accuse(
                    t,
                    format!("G8: {} is done, but its pump did not run for its time", id.0),
                );
            }
            _ => {}
        }
    }

    fn pump_moved(&mut self, t: Time, gateway: GatewayId, is_open: bool) {
        match self.pulses.get_mut(&gateway) {
            Some(Pulse { opened_at: first @ None, .. }) if is_open => *first = Some(t),
            Some(Pulse { opened_at: Some(_), closed_at, .. }) if !is_open => {
                closed_at.get_or_insert(t);
            }
            _ if is_open => {
                let name = self.name(gateway);
                self.accuse(t, format!("G8: {name}'s pump opened again, or with no dose"));
            }
            _ => {}
        }
    }

    fn was_on_time(&self, gateway: GatewayId) -> bool {
        let Some(&Pulse { asked_for, opened_at: Some(opened), closed_at: Some(closed) }) =
            self.pulses.get(&gateway)
        else {
            return false;
        };
        let timing = &self.line.timing;
        let shortest = timing.least_on_another_clock(asked_for.saturating_sub(ON_TIME));
        let longest = timing.on_another_clock(asked_for + ON_TIME);
        (shortest..=longest).contains(&(closed - opened))
            || !self.clocks_have_kept_the_margin(closed, closed - opened)
    }
}
