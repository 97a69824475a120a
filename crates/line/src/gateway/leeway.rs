//! Whether the network has room for the displays just now.
//!
//! Each command acknowledges a scan, so the gateway knows within a cycle when a queue begins to grow, long
//! before any copy can. It also knows when a takeover needs the room.

use std::time::Duration;

use baton_model::{LocalTime, Timing};
use baton_wire::QueueWatch;

use super::round_trip::RoundTrip;

/// A longer outage is no takeover, and operators then need their displays most.
const LONGEST_TAKEOVER: Duration = Duration::from_secs(2);
/// On a network that is not narrow, 99 takeovers of 100 are over in this time, however congested it is.
const USUAL_TAKEOVER: Duration = Duration::from_millis(1_200);

#[derive(Debug, Default)]
pub(super) struct Leeway {
    watch: QueueWatch,
    is_short: bool,
}

impl Leeway {
    /// Call this at each scan.
    pub fn look(&mut self, now: LocalTime, round_trip: &RoundTrip, timing: &Timing) {
        let unanswered = round_trip.unanswered();
        let longest = if round_trip.is_measured_narrow { LONGEST_TAKEOVER } else { USUAL_TAKEOVER };
        let Some(unanswered) = unanswered.filter(|&waited| waited < longest) else {
            return *self = Self::default();
        };
        let (shortest, longest) = round_trip.last_two();
        if unanswered <= longest + timing.cycle {
            self.watch.note(now, shortest);
        }
        // No line is driven from so far away.
        let is_too_late = shortest >= timing.max_input_age - timing.cycle / 2;
        let is_overdue =
            round_trip.is_narrow() && unanswered + timing.cycle / 10 > self.watch.limit();
        self.is_short = self.watch.has_queue() || is_too_late || is_overdue;
    }

    pub fn is_short(&self) -> bool {
        self.is_short
    }
}
