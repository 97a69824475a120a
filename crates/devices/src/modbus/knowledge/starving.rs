//! A device that is slow to show its outputs is as slow to show that its watchdog has tripped.

use std::time::Duration;

use baton_model::modbus::Device;
use baton_model::{Deadline, SHOWN_WITHIN};
use baton_os::clock::{left_until, since};

use super::Knowledge;

#[derive(Clone, Copy)]
pub(super) struct Starving {
    watchdog: Option<Duration>,
    timeout: Duration,
    /// When this link last truly fed the watchdog, unless a partner may have since.
    fed_at: Option<Deadline>,
    /// By when a trip has shown, if the watchdog's time has run out.
    shown_by: Option<Deadline>,
}

impl Starving {
    pub fn of(device: &Device) -> Self {
        Self { watchdog: device.watchdog, timeout: device.timeout, fed_at: None, shown_by: None }
    }

    pub fn inherit(&mut self, old: &Self) {
        (self.fed_at, self.shown_by) = (old.fed_at, old.shown_by);
    }

    fn look_at_the_clock(&mut self) {
        if let Some((fed_at, watchdog)) = self.fed_at.zip(self.watchdog)
            && since(fed_at) >= watchdog
        {
            self.shown_by = Some(fed_at.later_by(watchdog + self.timeout + SHOWN_WITHIN));
        }
    }
}

impl Knowledge {
    /// The device has taken a request that its own watchdog counts.
    pub fn note_watchdog_fed(&mut self, sent: Deadline) {
        self.starving.look_at_the_clock();
        self.starving.fed_at = Some(sent);
    }

    pub fn leave_the_feeding_to_another(&mut self) {
        self.starving.fed_at = None;
    }

    /// Whether an output reads as running, though the watchdog's time has run out so lately that it would either way.
    pub(super) fn may_hide_a_trip(&mut self) -> bool {
        self.starving.look_at_the_clock();
        self.starving.shown_by.take_if(|by| left_until(*by).is_zero());
        self.starving.shown_by.is_some()
            && self.wiring.iter().any(|&(at, _)| self.safe(at).is_some() && self.is_running(at))
    }
}
