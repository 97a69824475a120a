//! How soon a copy may ask again. A deep queue loses nothing and only delays, so a needless repeat lengthens it.

use std::time::Duration;

use baton_model::{GatewayId, LocalTime, NodeId};
use baton_wire::Room;

use super::Elector;
use crate::figures::{self, QUEUED_CYCLES};

impl Elector {
    /// How long our questions have lately taken to be answered, at the least.
    pub fn round_trip(&self, now: LocalTime) -> Duration {
        self.out.round_trip(now)
    }

    /// When we asked the newest question that this gateway has answered.
    pub fn last_answered(&self, gateway: GatewayId) -> Option<LocalTime> {
        self.out.links.link(NodeId::from(gateway)).answered()
    }

    /// What the network can spare. Where it loses, the point plane's repeats are worth their bytes even in a queue.
    pub fn room(&self, now: LocalTime) -> Room {
        let is_narrow = self.out.links.is_narrow();
        let is_needed = self.queue_watch.has_queue() && !self.detector.is_lossy(now)
            || is_narrow && self.detector.has_just_missed_output(now);
        Room { is_narrow, is_needed }
    }

    /// For how long a repeat would only lengthen a queue.
    pub fn least_retry(&self) -> Duration {
        self.out.least_retry
    }

    /// From now on, a question is taken to be on its way for this long, as the gateways say that a command is.
    /// The slowest of them says `longest`.
    pub fn set_in_flight_for(&mut self, span: Duration, longest: Duration) {
        (self.in_flight_for, self.longest_in_flight) = (span, longest);
    }

    pub(super) fn allow_for_a_queue(&mut self, now: LocalTime) {
        self.detector.is_narrow = self.out.links.is_narrow();
        let (is_quiet, is_lossy) = (self.detector.is_quiet(now), self.detector.is_lossy(now));
        let round_trip = self.round_trip(now).min(figures::LONGEST_QUEUE);
        self.detector.round_trip = round_trip;
        self.detector.unanswered = self.out.probed_at.map(|at| now - at).unwrap_or_default();
        // A gateway allows for twice its round trip.
        self.queue_watch.note(now, self.round_trip(now).max(self.longest_in_flight / 2));
        let cycle = self.out.timing.cycle;
        // The gateways' timeouts allow for a cycle at most, and for next to nothing if they find the network quiet.
        let is_queued = round_trip >= cycle * QUEUED_CYCLES;
        self.detector.queued = if is_quiet || is_queued { round_trip } else { Duration::ZERO };
        let is_in_flight = match is_lossy {
            true => is_queued,
            false => is_quiet || round_trip >= figures::lossless_queue(cycle),
        };
        // When nothing at all answers, and nothing is lost, a queue is forming. So the wait doubles.
        let unanswered = if is_lossy { None } else { self.out.probed_at.map(|at| now - at) };
        let wait =
            unanswered.unwrap_or_default().max(self.in_flight_for).min(cycle * QUEUED_CYCLES);
        self.out.least_retry = match self.out.links.is_narrow() {
            true => wait.max(round_trip).max(figures::detection_cycle(cycle)),
            false if is_in_flight => wait.max(round_trip),
            false => wait,
        };
    }
}
