//! Whether a heartbeat register is being written by a gateway.
//!
//! A device may clear it, count it down, toggle it or keep a clock in it. Only a gateway counts it up by about one a cycle.

use std::time::Duration;

use baton_model::Deadline;
use baton_os::clock::{moment, since};

const RISES_OF_A_GATEWAY: u32 = 4;
/// A gateway's count is at most this many times quicker or slower than the cycle.
const PACE_WITHIN: u32 = 4;

#[derive(Default)]
pub struct Pulse {
    last: Option<(u16, Deadline)>,
    /// How often in a row it has risen at that pace, and in how many readings since it has not.
    rises: u32,
    still_for: u32,
}

impl Pulse {
    /// A run of rises ends with any other change, or after `patience` readings with none.
    pub fn note(&mut self, beat: Option<u16>, cycle: Duration, patience: u32) {
        let before = beat.and_then(|it| self.last.replace((it, moment())));
        self.still_for = self.still_for.saturating_add(1);
        match beat.zip(before) {
            Some((beat, (before, at))) if beat != before => {
                let cycles = since(at).div_duration_f32(cycle) as u16;
                let (cycles, step) = (u32::from(cycles), beat.wrapping_sub(before).into());
                let is_paced = (cycles / PACE_WITHIN..=(cycles + 1) * PACE_WITHIN).contains(&step);
                (self.rises, self.still_for) = (if is_paced { self.rises + 1 } else { 0 }, 0);
            }
            _ if self.still_for >= patience => self.rises = 0,
            _ => {}
        }
    }

    pub fn may_be_a_gateways(&self) -> bool {
        self.rises > 0
    }

    pub fn is_a_gateways(&self) -> bool {
        self.rises >= RISES_OF_A_GATEWAY
    }
}
