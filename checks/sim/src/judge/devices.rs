//! Checks of what the devices did, which a gateway's log does not show.

use std::time::Duration;

use baton_audit::Time;
use baton_line::Record;
use baton_model::{ActionId, GatewayId};

use super::Judge;
use crate::field::{Devices, Mover};
use crate::ms;
use crate::setup::{MOTOR, PUMP};

/// How far the guide lets a dose that is `done` be from its time.
const ON_TIME: Duration = ms(200);

/// The last dose that a gateway accepted, as its pump saw it.
#[derive(Clone, Copy, Default)]
pub(super) struct Pulse {
    asked_for: Duration,
    opened_at: Option<Time>,
    closed_at: Option<Time>,
    /// Whether a late write opened the pump. That may have been an earlier dose's, and this one's opening be yet to come.
    was_open: bool,
    /// Whether its gateway has sent an opening, or has found it open. On an open pump neither changes anything.
    is_begun: bool,
    /// Whether a late write closed it, and since when another has had it open again.
    was_interrupted: bool,
    resumed_at: Option<Time>,
    /// For how long it ran after such interruptions.
    ran_again: Duration,
}

impl Judge {
    /// An output has changed. What a late write does is nobody's choice: only what follows is judged.
    pub fn device_moved(&mut self, t: Time, gateway: GatewayId, change: (usize, f32, Mover)) {
        let (position, value, mover) = change;
        let is_motor = position == MOTOR && self.line.motors.len() > gateway.index();
        if position == PUMP {
            self.pump_moved(t, gateway, value > 0.0, mover);
        } else if is_motor && value > 0.0 && mover != Mover::LateWrite {
            self.check_start(t, gateway);
            self.use_up_order(t, gateway);
        }
        self.watch_machinery(t, gateway, change);
    }

    /// From now on, a watchdog's trip ends the dose for good.
    pub fn pump_may_be_open(&mut self, gateway: GatewayId) {
        self.pulses.entry(gateway).and_modify(|pulse| pulse.is_begun = true);
    }

    /// For how long a gateway may hold its pump open for the last dose that it accepted.
    pub(super) fn longest_dose(&self, gateway: GatewayId) -> Option<Duration> {
        self.pulses.get(&gateway).map(|pulse| pulse.asked_for + ON_TIME)
    }

    pub(super) fn watch_doses(
        &mut self,
        t: Time,
        gateway: GatewayId,
        record: &Record,
        devices: &Devices,
    ) {
        match record {
            Record::Action { action, .. } => {
                let was_open = devices.outputs[PUMP] > 0.0 && self.is_astray(gateway, PUMP);
                let (asked_for, opened_at) = (action.duration, was_open.then_some(t));
                let pulse = Pulse { asked_for, opened_at, was_open, ..Pulse::default() };
                self.pulses.insert(gateway, pulse);
                self.unconfirmed_doses.remove(&action.id);
            }
            // Another dose may have begun by the time that a copy confirms one, so it is judged when it ends.
            Record::ActionEnded { cut: None, id, .. } if self.unconfirmed_doses.contains(id) => {
                self.unconfirmed_doses.remove(id);
            }
            Record::ActionEnded { cut: None, id, .. } => self.check_on_time(t, gateway, id),
            Record::ActionUnconfirmed { id, .. } => {
                self.unconfirmed_doses.insert(id.clone());
                self.check_on_time(t, gateway, id);
            }
            _ => {}
        }
    }

    fn pump_moved(&mut self, t: Time, gateway: GatewayId, is_open: bool, mover: Mover) {
        match self.pulses.get_mut(&gateway) {
            Some(pulse @ Pulse { opened_at: None, .. }) if is_open => {
                (pulse.opened_at, pulse.was_open) = (Some(t), mover == Mover::LateWrite);
            }
            Some(pulse @ Pulse { was_open: true, .. }) if is_open && mover == Mover::Gateway => {
                *pulse =
                    Pulse { asked_for: pulse.asked_for, opened_at: Some(t), ..Pulse::default() };
            }
            Some(pulse @ Pulse { opened_at: Some(_), .. }) if !is_open => {
                pulse.was_open &= mover != Mover::Watchdog || !pulse.is_begun;
                let was_running = pulse.closed_at.is_none() || pulse.resumed_at.is_some();
                pulse.was_interrupted = was_running && mover == Mover::LateWrite;
                pulse.ran_again += pulse.resumed_at.take().map_or(Duration::ZERO, |at| t - at);
                pulse.closed_at.get_or_insert(t);
            }
            Some(pulse @ Pulse { was_interrupted: true, .. }) if mover == Mover::LateWrite => {
                pulse.resumed_at.get_or_insert(t);
            }
            _ if is_open && mover != Mover::LateWrite => {
                let name = self.name(gateway);
                self.accuse(t, format!("G8: {name}'s pump opened again, or with no dose"));
            }
            _ => {}
        }
    }

    fn check_on_time(&mut self, t: Time, gateway: GatewayId, id: &ActionId) {
        if !self.was_on_time(gateway) {
            self.accuse(t, format!("G8: {} is done, but its pump did not run for its time", id.0));
        }
    }

    fn was_on_time(&self, gateway: GatewayId) -> bool {
        let Some(&Pulse {
            asked_for,
            opened_at: Some(opened),
            closed_at: Some(closed),
            ran_again,
            ..
        }) = self.pulses.get(&gateway)
        else {
            return false;
        };
        let timing = &self.line.timing;
        let shortest = timing.least_on_another_clock(asked_for.saturating_sub(ON_TIME));
        let longest = timing.on_another_clock(asked_for + ON_TIME);
        (shortest..=longest).contains(&(closed - opened + ran_again))
            || !self.clocks_have_kept_the_margin(closed, closed - opened)
    }
}
