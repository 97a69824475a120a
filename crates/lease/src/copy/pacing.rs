//! How soon a copy may ask again. A deep queue loses nothing and only delays, so a needless repeat lengthens it.

use std::time::Duration;

use baton_model::LocalTime;

use super::Elector;
use crate::figures::{self, QUEUED_CYCLES};

impl Elector {
    /// How long our questions have lately taken to be answered, at the least.
    pub fn round_trip(&self, now: LocalTime) -> Duration {
        self.out.round_trip(now)
    }

    /// For how long a repeat would only lengthen a queue.
    pub fn least_retry(&self) -> Duration {
        self.out.least_retry
    }

    /// From now on, a question is taken to be on its way for this long, as the gateways say that a command is.
    pub fn set_in_flight_for(&mut self, span: Duration) {
        self.in_flight_for = span;
    }

    pub(super) fn allow_for_a_queue(&mut self, now: LocalTime) {
        let (is_quiet, is_lossy) = (self.detector.is_quiet(now), self.detector.is_lossy(now));
        let round_trip = self.round_trip(now).min(figures::LONGEST_QUEUE);
        self.detector.round_trip = round_trip;
        let cycle = self.out.timing.cycle;
        // The gateways' timeouts allow for a cycle at most, and for next to nothing if they find the network quiet.
        let is_queued = round_trip >= cycle * QUEUED_CYCLES;
        self.detector.queued = if is_quiet || is_queued { round_trip } else { Duration::ZERO };
        let is_in_flight = match is_lossy {
            true => is_queued,
            false => is_quiet || round_trip >= figures::lossless_queue(cycle),
        };
        // When nothing at all answers, and nothing is lost, a queue is forming. So the wait doubles.
        let unanswered = self.out.probed_at.filter(|_| !is_lossy).map(|at| now - at);
        let wait =
            unanswered.unwrap_or_default().max(self.in_flight_for).min(cycle * QUEUED_CYCLES);
        self.out.least_retry = if is_in_flight { wait.max(round_trip) } else { wait };
    }
}
