//! For how long an actuator has stood where control left it, when no command could reach it.

use std::time::Duration;

use baton_model::ActuatorId;

use crate::layout::Layout;
use crate::scan::Scan;
use crate::state::Cell;

/// An actuator that has a safe state.
#[derive(Clone, Copy, Debug)]
pub struct Guarded {
    pub actuator: Cell<f32>,
    pub safe: f32,
    /// These are its device's, if it has one.
    pub device: Option<Patience>,
    pub is_paired: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Patience {
    /// If the file does not say, it may have any, or none.
    pub watchdog: Option<Duration>,
    /// For so long it can have been dead before that is noticed.
    pub timeout: Duration,
}

impl Guarded {
    /// Unless it is behind another gateway, or its safe state is to hold.
    pub fn of(layout: &Layout<'_>, id: ActuatorId) -> Option<Self> {
        let line = layout.line;
        if !layout.has(id) {
            return None;
        }
        let safe = line.actuators[id.index()].safe?;
        let position = usize::from(layout.position(id));
        let mut devices = line.gateways[layout.gateway.index()].devices.iter();
        let device = devices.find(|it| it.outputs.iter().any(|&(at, _)| at == position));
        Some(Self {
            actuator: layout.output(id),
            safe,
            device: device.map(|it| Patience { watchdog: it.watchdog, timeout: it.timeout }),
            is_paired: line.partner(layout.gateway).is_some(),
        })
    }

    /// Whether the last step left it elsewhere than in its safe state.
    pub fn was_on(self, scan: &Scan<'_>) -> bool {
        !scan.is_start && scan.before.get(self.actuator) != self.safe
    }

    /// For how long it can stay on once nothing is heard of its device, if anything says so.
    pub fn longest_afterrun(self, scan: &Scan<'_>) -> Option<Duration> {
        match self.device {
            Some(device) => Some(device.watchdog?.max(scan.timing.hold)),
            None => Some(scan.timing.hold),
        }
    }

    /// Whether only its device's watchdog can have given it its safe state since the last step.
    pub fn was_left_to_its_watchdog(self, scan: &Scan<'_>) -> bool {
        let is_early = scan.gap < scan.timing.hold && scan.upset(self.actuator).was_safe;
        self.device.is_some() && (self.is_paired || is_early)
    }

    /// How soon after the last step it went to its safe state, if it has for want of commands. A watchdog that the
    /// file does not state is taken to be `hold_ms`, so that is no amount to go by.
    ///
    /// A gateway that runs gives that after `hold_ms`. A pair never does, and one that hung or was down has left it
    /// to the watchdog. After a restart it does not know that this has tripped.
    pub fn went_safe_after(self, scan: &Scan<'_>) -> Option<Duration> {
        let (upset, hold) = (scan.upset(self.actuator), scan.timing.hold);
        let life =
            scan.timing.cycle.saturating_mul(scan.step.sample.number.try_into().unwrap_or(!0));
        let lateness =
            scan.step.sample.readback.as_ref().and_then(|it| it.lateness(scan.upsets.len()));
        let absence = if scan.is_new_life { Some(scan.gap.saturating_sub(life)) } else { lateness };
        let after = match self.device.map(|device| device.watchdog.unwrap_or(hold)) {
            Some(watchdog) if self.was_left_to_its_watchdog(scan) => watchdog,
            Some(watchdog) => absence.map_or(hold, |late| watchdog.min(hold.saturating_add(late))),
            None => hold,
        };
        let is_found_safe = upset.is_moved && scan.get(self.actuator) == self.safe;
        let has_tripped =
            scan.gap > after && (is_found_safe || upset.is_lost && self.device.is_some());
        (self.was_on(scan) && (upset.was_safe || has_tripped)).then(|| after.min(scan.gap))
    }
}
