//! When a gateway that has just started may use its map of addresses.
//!
//! A heartbeat, the end of a dose and the safe state take no command, so nothing else checks that a revision has
//! not put another actuator there.

use std::time::Duration;

use baton_model::{Line, LocalTime};

use crate::Courier;

/// What a gateway knows of its earlier lives, while it has yet to trust its map. Any command that it obeys ends that too.
#[derive(Clone, Copy, Debug)]
pub struct MapDoubt {
    /// When it started.
    pub since: LocalTime,
    /// The revision of the last cycle in its log, and how long before that was.
    pub last_cycle: Option<(u64, Duration)>,
    /// Whether its data directory is whole.
    pub has_disk: bool,
}

impl MapDoubt {
    /// When the map of `line` is to be trusted, on what the copies have said so far.
    pub fn ends(&self, line: &Line, courier: &Courier) -> Option<LocalTime> {
        let logged = self.last_cycle.map_or(0, |(revision, _)| revision);
        if logged.max(courier.newest_known()) > line.revision.number {
            return None;
        }
        let (heard, roster, timing) = (courier.copies_heard(), line.roster(), line.timing);
        let wait = match self.last_cycle {
            _ if roster.voters.all().without(heard).is_empty() => Duration::ZERO,
            // A dose may be running, and the watchdogs may not have tripped yet.
            Some((_, age)) if age < timing.hold * 2 => timing.cycle,
            // A blank machine has only its file, of any age. The devices' watchdogs see to the outputs.
            None if !self.has_disk && !roster.voters.is_majority(heard) => return None,
            // The rest of its silence is for reading the devices.
            _ => timing.lease / 2,
        };
        Some(self.since + wait)
    }
}
