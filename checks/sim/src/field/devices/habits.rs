//! Devices that refuse one gateway's writes, or take only one of a pair's connections. Stories alone have them.

use baton_model::{Access, Duty, LocalTime, Proof, Sharing};

use super::{Device, Devices};
use crate::ms;

/// Each is by device, and outlasts the gateway's process.
#[derive(Default)]
pub(crate) struct Habits {
    pub is_cut_off: [bool; 2],
    pub refuses_writes: [bool; 2],
    pub has_one_connection: [bool; 2],
    pub is_connected: [bool; 2],
    pub connects_until: LocalTime,
    pub sharing: Sharing,
    pub commands_taken: [u64; 2],
}

impl Devices {
    /// Hangs up, or takes the connections that the partner has not. `now` is the gateway's time, if it runs.
    pub fn connect(&mut self, now: Option<LocalTime>, partners: [bool; 2]) -> [bool; 2] {
        let may_connect = |at| match self.is_spare() {
            true => now.is_some() && self.habits.sharing.retried.contains(&at),
            false => now.is_some_and(|it| it < self.habits.connects_until),
        };
        self.habits.is_connected =
            [0, 1].map(|at| may_connect(at) && !partners[at] && !self.habits.is_cut_off[at]);
        self.set_lost(self.habits.is_cut_off);
        self.habits.is_connected
    }

    pub(super) fn is_shut_out(&self, device: Device) -> bool {
        let (at, Some(shared)) = (device as usize, &self.shared) else { return false };
        self.is_kept_out(at) || self.habits.refuses_writes[at] && shared.duty == Duty::Writer
    }

    fn is_kept_out(&self, at: usize) -> bool {
        self.habits.has_one_connection[at] && !self.habits.is_connected[at]
    }

    /// What a paired gateway says of a device that takes no commands, unless that is simply silent.
    pub(super) fn excuse(&self, now: LocalTime, device: Device) -> Option<Access> {
        let (at, shared) = (device as usize, self.shared.as_ref()?);
        let is_new = shared.duty != Duty::Writer || now - shared.duty_since < ms(950);
        let (writes, reads) = match self.is_kept_out(at) {
            true if is_new || now >= self.habits.connects_until => (Proof::Untried, Proof::Untried),
            false if self.is_shut_out(device) && !self.habits.is_cut_off[at] => {
                (Proof::Failed, Proof::Proven)
            }
            _ => return None,
        };
        Some(Access { writes, reads, ..Access::default() })
    }
}
